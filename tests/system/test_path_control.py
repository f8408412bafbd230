"""Timers, windows and queues follow each path's own round trip, whatever the probe period."""

import json
import random
import statistics
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from flow_runs import read_flows, read_summary
from harness import Fabric, assert_delivery, run_suvi, wait_until

# The round trip between pods is 10.7 us, and the probe period about 100 times that.
FAT_TREE = """
clos: {{pods: 4, tors_per_pod: 2, aggs_per_pod: 2, spines_per_plane: {spine_count},
        hosts_per_rack: 2, link_rate: 100Gbit, spine_link_rate: 100Gbit, link_delay: 1us}}
settings: {{probe_period: 1ms, host_mtu: 4114}}
"""
ROUND_TRIP_S = 10.7e-6
# After the hashing that follows a start.
START_S = 0.02


def simulate_flows(directory: Path, topology: str, flow_rows: list[str], fault_rows: str = "",
                   *options: str) -> tuple[dict[str, float], Any]:
    """Returns each flow's completion time in seconds, and the summary."""
    (directory / "fabric.yaml").write_text(topology)
    (directory / "input.csv").write_text(
        "flow_id,start_s,src_host,dst_host,size_bytes,rate_bps,packet_bytes,dscp\n"
        + "\n".join(flow_rows))
    (directory / "faults.csv").write_text("at_s,action,target,value\n" + fault_rows)
    run_suvi("simulate", "fabric.yaml", "--flows=input.csv", "--faults=faults.csv", "--jobs=1",
             "--output-dir=result", *options, cwd=directory)
    flows = read_flows(directory / "result")
    return ({name: float(row["fct_s"]) for name, row in flows.items()},
            read_summary(directory / "result"))


def make_step(rate_bps: int, size_bytes: int = 1_500_000) -> list[str]:
    """Each host of FAT_TREE sends to the next pod."""
    return [f"{host},{START_S},{host},{(host + 4) % 16},{size_bytes},{rate_bps},4086,"
            for host in range(16)]


@pytest.mark.parametrize("fault", ["cut,agg-0-0:spine-0-0,", "cut-one-way,agg-0-0:spine-0-0,",
                                   "kill,spine-0-0,", "pause,agg-1-0,"])
def test_failure_costs_round_trips_and_not_probe_periods(tmp_path: Path, fault: str) -> None:
    topology, flows = FAT_TREE.format(spine_count=2), make_step(40 * 10**9)
    healthy_s, _ = simulate_flows(tmp_path, topology, flows)
    failed_s, summary = simulate_flows(tmp_path, topology, flows, f"{START_S + 1e-4:.6f},{fault}")
    assert summary["switches"]["retransmitted"] > 0
    assert max(failed_s.values()) < max(healthy_s.values()) + 3 * ROUND_TRIP_S


def test_slightly_lossy_uplink_costs_no_more_than_a_cut_one(tmp_path: Path) -> None:
    topology = """
clos: {pods: 1, tors_per_pod: 2, aggs_per_pod: 4, spines_per_plane: 1, hosts_per_rack: 1,
       link_rate: 25Gbit, link_delay: 1us}
settings: {probe_period: 5ms}
"""
    flows = ["lone,0.06,0,1,20MB,,,"]
    cut_s, _ = simulate_flows(tmp_path, topology, flows, "0,cut,tor-0-0:agg-0-0,")
    lossy_s, summary = simulate_flows(tmp_path, topology, flows, "0,set-loss,tor-0-0:agg-0-0,1%")
    assert summary["switches"]["retransmitted"] > 0
    assert lossy_s["lone"] < 1.01 * cut_s["lone"]


def test_idle_remote_rack_delays_no_other_flow(tmp_path: Path) -> None:
    def measure_small_flows(remote_delay: str) -> float:
        topology = f"""
defaults: {{link_rate: 1Gbit, host_link_rate: 1Gbit, link_delay: 2us}}
switches: [{{name: a, hosts: 1}}, {{name: b, hosts: 1}}, {{name: c, hosts: 1}},
           {{name: sink, hosts: 3}}, {{name: remote, hosts: 1}}, {{name: spine}}]
links: [a:spine, b:spine, c:spine, sink:spine, {{link: "remote:spine", delay: {remote_delay}}}]
"""
        # They are too long to pass the queue.
        flows = [f"small-{index},{100 + 5 * index}ms,2,5,60KB,,," for index in range(10)]
        times_s, _ = simulate_flows(tmp_path, topology,
                                    ["a,0,0,3,10MB,,,", "b,0,1,4,10MB,,,", *flows])
        return statistics.median(times_s[f"small-{index}"] for index in range(10))

    assert measure_small_flows("5ms") < 1.2 * measure_small_flows("2us")


def test_remote_rack_behind_a_short_uplink_gets_the_line_rate(tmp_path: Path) -> None:
    topology = """
defaults: {link_rate: 1Gbit, host_link_rate: 1Gbit, link_delay: 2us}
switches: [{name: a, hosts: 1}, {name: remote, hosts: 1}, {name: spine}]
links: [a:spine, {link: "remote:spine", delay: 5ms}]
"""
    times_s, _ = simulate_flows(tmp_path, topology, ["far,0.1,0,1,10MB,,,"])
    # The transfer, one round trip in which the ToR measures the path, and the flow's own.
    assert times_s["far"] < 0.08 * 1.06 + 2 * 0.0102


def test_oversubscribed_step_is_balanced_between_probes(tmp_path: Path) -> None:
    size_bytes = 6_000_000
    times_s, summary = simulate_flows(tmp_path, FAT_TREE.format(spine_count=1),
                                      make_step(10**11, size_bytes))
    assert max(times_s.values()) < 1.05 * 2 * 8 * size_bytes / 1e11
    assert summary["switches"]["max_probe_share"] < 0.02


def test_short_flowlets_that_pass_an_incast_cause_no_retransmission(tmp_path: Path) -> None:
    flows = [f"{host},{START_S},{host},0,500KB,,4086," for host in range(2, 16)]
    _, summary = simulate_flows(tmp_path, FAT_TREE.format(spine_count=2), flows)
    assert summary["switches"]["retransmitted_byte_share"] < 0.002


def test_slow_flows_that_overload_a_link_starve_none_of_themselves(tmp_path: Path) -> None:
    topology = """
clos: {pods: 2, tors_per_pod: 3, aggs_per_pod: 1, spines_per_plane: 1, hosts_per_rack: 4,
       link_rate: 100Mbit, spine_link_rate: 400Mbit}
settings: {probe_period: 1ms}
"""
    # Each packet is a flowlet of its own. Together they offer 140% of the link into rack 0.
    flows = [f"{index},{97 * index}us,{4 + index // 4},{index % 4},131250,1750000,,"
             for index in range(80)]
    simulate_flows(tmp_path, topology, flows)
    evidence = json.loads((tmp_path / "result/evidence.json").read_text())
    assert evidence["hosts"]["longest_delivery_gap"] < 50e6


def test_spine_that_keeps_pausing_delays_packets_no_more_than_a_dead_one(tmp_path: Path) -> None:
    topology = """
clos: {pods: 2, tors_per_pod: 2, aggs_per_pod: 2, spines_per_plane: 2, hosts_per_rack: 2,
       link_rate: 10Mbit}
settings: {probe_period: 10ms}
"""
    flows = [f"{host},0,{host},{(host + 4) % 8},1500KB,6000000,," for host in range(8)]

    def measure_longest_wait(fault_rows: str) -> float:
        generator = random.Random(1)
        # After the second pause, which is the first sign of a repetition.
        small_flows = [f"small-{index},{generator.uniform(0.9, 1.8):.4f},{index % 8},"
                       f"{(index + 4) % 8},200,,," for index in range(400)]
        times_s, _ = simulate_flows(tmp_path, topology, flows + small_flows, fault_rows)
        return max(times_s[f"small-{index}"] for index in range(400))

    pauses = "".join(f"{200 + 300 * index}ms,pause,spine-0-0,\n"
                     f"{440 + 300 * index}ms,resume,spine-0-0,\n" for index in range(6))
    assert measure_longest_wait(pauses) < 1.5 * measure_longest_wait("200ms,pause,spine-0-0,")


def count_pidfds(pid: int) -> int:
    count = 0
    for path in Path(f"/proc/{pid}/fd").iterdir():
        try:
            count += "pidfd" in str(path.readlink())
        except FileNotFoundError:
            continue
    return count


def test_exit_of_a_local_neighbor_costs_no_packet(start_fabric: Callable[..., Fabric]) -> None:
    fabric = start_fabric(settings={"probe_period": "1s", "hold_timeout": "60s"})
    sender, receiver = fabric.connect_host(0), fabric.connect_host(2)
    for name in ("tor-0-0", "tor-0-1"):
        pid = fabric.get_switch(name)["pid"]
        wait_until(lambda: count_pidfds(pid) >= 2)
    fabric.run("fault", "kill", "agg-0-0")
    for source_port in range(1000, 1020):
        assert_delivery(sender, receiver, packet_count=1, source_port=source_port)
    assert fabric.get_totals()["retransmitted"] == 0


def test_watch_can_be_turned_off(start_fabric: Callable[..., Fabric]) -> None:
    fabric = start_fabric(settings={"watch_neighbors": "false"})
    sender, receiver = fabric.connect_host(0), fabric.connect_host(2)
    fabric.run("fault", "kill", "agg-0-0")
    for source_port in range(1000, 1020):
        assert_delivery(sender, receiver, packet_count=1, source_port=source_port)
    wait_until(lambda: fabric.get_link("tor-0-0", "agg-0-0")["down_transitions"] > 0)
    assert count_pidfds(fabric.get_switch("spine-1-0")["pid"]) == 0
