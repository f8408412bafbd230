#!/usr/bin/env python3
"""Measures what one failure costs the traffic that does not need the failed part.

An outside client sends mesh traffic through real processes. An unaffected flow has neither end
in a failed rack. Delay counts from a packet's due time, so that a blocked host is seen.

pause, cut-off   a ToR is paused, or loses all its links, for 3 s
killed, dead     a ToR is dead for 3 s, or for 10 s
crash-loop       a ToR is killed and restarted 8 times
long-pause       a ToR is paused for 4.5 s at 95% load
dead-pod         a pod is dead for 7 s at 95% load
link, agg, spine one of them fails for 3 s; every flow counts as unaffected

The client is the CMake target mesh-client. The exit status is 1 if a target is missed.
"""

import argparse
import contextlib
import json
import math
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from experiment import Fault, FlowRow, Testbed, create_parser
from figures import Figure, FigureTable
from mesh_traffic import (BIN_S, FRAME_OVERHEAD, GroupRecord, MeshRecord, generate_mesh_flows,
                          run_mesh_client)

FAULT_TIME_S = 2.0
# Groups of flows. Those to host N of a failed rack are in FIRST_FAILED_HOST_GROUP + N.
UNAFFECTED_GROUP, FROM_FAILED_RACK_GROUP, FIRST_FAILED_HOST_GROUP = range(3)
MAX_EXTRA_PERIODS = 10
PACKETS_PER_THREAD_S = 200_000
# Of all hosts together. More would take the cores that the switches of a large fabric need.
POLLS_PER_S = 160_000
# A TAP host takes a system call for each packet, and counts as this many stream hosts.
TAP_HOST_COST = 6


@dataclass
class Scenario:
    duration_s: float
    # Their times count from FAULT_TIME_S.
    faults: list[Fault] = field(default_factory=list)
    failed_tors: list[str] = field(default_factory=list)
    load: float = 0.7
    exceeds_hold_timeout: bool = False


def list_scenarios(testbed: Testbed) -> dict[str, Scenario]:
    def build_outage(targets: list[str], action: str, undo_action: str, duration_s: float,
                     start_s: float = 0) -> list[Fault]:
        return ([Fault(start_s, action, target) for target in targets]
                + [Fault(start_s + duration_s, undo_action, target) for target in targets])

    tors = ["tor-1-1"]
    uplinks = [link for link in testbed.link_rates if tors[0] in link.split(":")]
    pod_tors = testbed.list_switches("tor-1-")
    pod = pod_tors + testbed.list_switches("agg-1-")
    crashes = [fault for index in range(8)
               for fault in build_outage(tors, "kill", "restart", 0.1 * (index + 1), index)]
    return {
        "pause": Scenario(15, build_outage(tors, "pause", "resume", 3), tors),
        "cut-off": Scenario(15, build_outage(uplinks, "cut", "heal", 3), tors),
        "killed": Scenario(15, build_outage(tors, "kill", "restart", 3), tors),
        "dead": Scenario(18, build_outage(tors, "kill", "restart", 10), tors, 0.7, True),
        "crash-loop": Scenario(15, crashes, tors),
        "long-pause": Scenario(12, build_outage(tors, "pause", "resume", 4.5), tors, 0.95),
        "dead-pod": Scenario(12, build_outage(pod, "kill", "restart", 7), pod_tors, 0.95, True),
        "link": Scenario(7, build_outage(uplinks[:1], "cut", "heal", 3)),
        "agg": Scenario(7, build_outage(["agg-1-0"], "pause", "resume", 3)),
        "spine": Scenario(7, build_outage(["spine-0-0"], "kill", "restart", 3)),
    }


def read_private_memory(pid: int) -> int:
    with contextlib.suppress(OSError, IndexError):
        return 1024 * int(Path(f"/proc/{pid}/status").read_text().split("RssAnon:")[1].split()[0])
    return 0


def read_allocated_size(path: Path) -> int:
    with contextlib.suppress(OSError):
        return 512 * path.stat().st_blocks
    return 0


class ScenarioRun:
    """Runs one scenario on a new fabric."""

    def __init__(self, testbed: Testbed, scenario: Scenario, seed: int) -> None:
        self.testbed = testbed
        self.scenario = scenario
        self.failed_hosts = {host for tor in scenario.failed_tors
                             for host in testbed.get_rack_hosts(tor)}
        payload_size = testbed.options.packet_bytes
        self.line_packets_per_s: float = testbed.host_rate_bps / 8 / (payload_size + FRAME_OVERHEAD)
        self.flows = generate_mesh_flows(testbed.host_count, testbed.host_rate_bps, scenario.load,
                                         scenario.duration_s, seed, payload_size)
        self.memory_samples: list[int] = []
        try:
            self.run_suvi("up", testbed.topology_path,
                          *(f"--set={key}={value}" for key, value in testbed.settings.items()))
            self.record = self.run_traffic()
            self.stats = json.loads(self.run_suvi("stats", "--json"))
            self.refused_count: int = sum(self.stats["totals"]["refused"].values())
        finally:
            self.run_suvi("down")

    def run_suvi(self, *arguments: object) -> str:
        return self.testbed.run_suvi(*arguments, f"--run-dir={self.testbed.directory / 'run'}")

    def get_group(self, flow: FlowRow) -> int:
        if flow["src_host"] in self.failed_hosts and flow["dst_host"] not in self.failed_hosts:
            return FROM_FAILED_RACK_GROUP
        if flow["dst_host"] not in self.failed_hosts:
            return UNAFFECTED_GROUP
        return FIRST_FAILED_HOST_GROUP + int(flow["dst_host"])

    def apply_faults(self, start_unix_s: float) -> None:
        for fault in self.scenario.faults:
            time.sleep(max(start_unix_s + FAULT_TIME_S + fault.at_s - time.time(), 0))
            self.run_suvi("fault", fault.action, fault.target)
        self.repair_time_s = time.time() - start_unix_s

    def measure_memory(self, switches: list[dict[str, Any]]) -> int:
        """Return the private bytes of the first processes, plus those of the fabric's files."""
        return (sum(read_private_memory(switch["pid"]) for switch in switches)
                + sum(map(read_allocated_size, (self.testbed.directory / "run/fabric").iterdir())))

    def run_traffic(self) -> MeshRecord:
        status = json.loads(self.run_suvi("status", "--json"))
        hosts = status["hosts"]
        if step := self.testbed.options.tap_every:
            added = self.run_suvi("netns", "add", "--json", *range(0, len(hosts), step))
            for entry in json.loads(added)["namespaces"]:
                hosts[entry["host"]]["namespace_path"] = f"/run/netns/{entry['namespace']}"
        client_load = self.line_packets_per_s * sum(
            TAP_HOST_COST if "namespace_path" in host else 1 for host in hosts)
        start_unix_s = time.time() + 0.5 + len(hosts) / 1000
        with ThreadPoolExecutor() as executor:
            faults = executor.submit(self.apply_faults, start_unix_s)
            client = executor.submit(
                run_mesh_client, hosts, [host["ip"] for host in hosts], self.flows, start_unix_s,
                self.get_group,
                poll_interval_s=max(self.testbed.period_s / 5, len(hosts) / POLLS_PER_S),
                thread_count=math.ceil(client_load / PACKETS_PER_THREAD_S))
            while not client.done():
                self.memory_samples.append(self.measure_memory(status["switches"]))
                time.sleep(0.5)
            faults.result()
            return client.result()

    def compute_drain_share(self, host: int) -> float:
        """Return the rate at which the host's backlog shrank, over what its link had spare.

        The time runs from 10 periods after the rack's return until half of the backlog is gone.
        """
        offered_per_bin: float = BIN_S * sum(flow["rate_bps"] / 8 / flow["packet_bytes"]
                                             for flow in self.flows if flow["dst_host"] == host)
        counts = self.record.groups[FIRST_FAILED_HOST_GROUP + host].bin_packet_counts
        first_bin = math.ceil((self.repair_time_s + MAX_EXTRA_PERIODS * self.testbed.period_s)
                              / BIN_S)
        backlog = first_bin * offered_per_bin - sum(counts[:first_bin])
        drained_count = spare_count = 0.0
        for count in counts[first_bin:int(self.scenario.duration_s / BIN_S)]:
            drained_count += count - offered_per_bin
            spare_count += BIN_S * self.line_packets_per_s - offered_per_bin
            if drained_count >= backlog / 2:
                break
        return drained_count / spare_count if spare_count else math.nan

    def list_figures(self, baseline_delay_s: float) -> Iterator[Figure]:
        unaffected = self.record.groups[UNAFFECTED_GROUP]
        total = sum(self.record.groups.values(), GroupRecord())
        yield Figure("misordered or damaged packets",
                     total.misordered_count + self.record.damaged_count, at_most=0)
        yield Figure("unaffected flows' lost packets", unaffected.lost_count, at_most=0)
        yield Figure("unaffected flows' longest delay, ms", 1e3 * unaffected.max_delay_s)
        if self.scenario.faults:
            yield Figure("that beyond the run without a fault, periods",
                         (unaffected.max_delay_s - baseline_delay_s) / self.testbed.period_s,
                         at_most=MAX_EXTRA_PERIODS if self.scenario.load <= 0.7 else None)
        if self.testbed.options.tap_every:
            yield Figure("frames refused at TAP ports", self.refused_count)
        if self.scenario.failed_tors:
            yield Figure("other lost packets", total.lost_count - unaffected.lost_count)
        if self.scenario.failed_tors and not self.scenario.exceeds_hold_timeout:
            yield Figure("accepted and not received",
                         self.stats["totals"]["accepted"] - total.received_count, at_most=0)
            yield Figure("lost and not refused", total.lost_count - self.refused_count, at_most=0)
            yield Figure("closed connections", self.record.disconnect_count, at_most=0)
            yield Figure("lateness of the last repair command, ms", 1e3 * (
                self.repair_time_s - FAULT_TIME_S - self.scenario.faults[-1].at_s))
            shares = list(map(self.compute_drain_share, self.failed_hosts))
            yield Figure("drain rate over the spare link rate", sum(shares) / len(shares),
                         at_least=0.9 if self.scenario.load <= 0.7 else None)
        yield Figure("switches' peak memory, MB", max(self.memory_samples) / 1e6)
        yield Figure("client's longest stall, ms", 1e3 * self.record.max_poll_interval_s)


def parse_options() -> argparse.Namespace:
    parser = create_parser(__doc__, "small")
    parser.add_argument("--measure", nargs="+", metavar="SCENARIO", help="default: all")
    parser.add_argument("--packet-bytes", type=int, default=1400, help="UDP payload, at least 8")
    parser.add_argument("--tap-every", type=int, metavar="N",
                        help="put every Nth host on a TAP port; needs root")
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    miss_count = 0
    with tempfile.TemporaryDirectory() as directory:
        testbed = Testbed(options, options.output_dir or Path(directory))
        scenarios = list_scenarios(testbed)
        if options.simulate or not set(options.measure or []) <= set(scenarios):
            sys.exit(f"--measure takes {', '.join(scenarios)}, and all need real processes")
        scenarios = {name: scenarios[name] for name in options.measure or scenarios}
        # Each load's baseline is as long as its longest scenario.
        baselines = {f"no fault, {scenario.load:.0%} load":
                     Scenario(scenario.duration_s, load=scenario.load)
                     for scenario in sorted(scenarios.values(), key=lambda item: item.duration_s)}
        print(testbed.describe_fabric(), FigureTable.format_header(), sep="\n")
        baseline_delays_s: dict[tuple[float, int], float] = {}
        for name, scenario in (baselines | scenarios).items():
            table = FigureTable()
            for seed in options.seeds:
                run = ScenarioRun(testbed, scenario, seed)
                table.add_figures(run.list_figures(baseline_delays_s.setdefault(
                    (scenario.load, seed), run.record.groups[UNAFFECTED_GROUP].max_delay_s)))
            print(name, *table.format_lines(), sep="\n", flush=True)
            miss_count += table.count_misses()
    return int(miss_count > 0)


if __name__ == "__main__":
    sys.exit(main())
