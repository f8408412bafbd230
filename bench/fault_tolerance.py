#!/usr/bin/env python3
"""Check the promises under faults and load, and measure what the faults cost.

    bench/fault_tolerance.py                     every scenario, on the medium preset
    bench/fault_tolerance.py --scenarios failover,full-tables --preset small --seeds 1,2,3

The exit status is 1 if a target is missed.
"""

import contextlib
import json
import math
import random
import socket
import struct
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

from experiment import (Fault, FlowRow, Result, Testbed, compute_p99, create_parser,
                        get_completion_time)
from figures import Figure, FigureTable

HOLD_TIMEOUT_S = 5
# Hosts send to a dead destination at line rate for this long, which fills their hold buffers.
FLOOD_TIME_S = HOLD_TIMEOUT_S + 1


def judge_promises(case: str, result: Result, *exercised: str) -> Iterator[Figure]:
    """Count the promises that broke, and those of `exercised` that were not exercised."""
    summary = result.summary
    unexercised = [name for name in exercised if summary["promises"][name] == "not_exercised"]
    for problem in (result.describe_problems() if result.list_broken_promises() else []) + [
            f"{name} was not exercised" for name in unexercised]:
        print(f"{result.directory.name}: {problem}", file=sys.stderr)
    yield Figure(f"{case}: broken or unexercised promises",
                 len(result.list_broken_promises()) + len(unexercised), 0)
    if summary["cpu_limited"]:
        yield Figure(f"{case}: CPU-limited", 1)


def judge_failover(case: str, result: Result) -> Iterator[Figure]:
    failover = result.summary["failover"]
    yield Figure(f"{case}: slowest failover (periods)", failover["max_periods"], 10)
    yield Figure(f"{case}: slowest failover (ms)", 1e3 * failover["max_s"])
    yield Figure(f"{case}: longest delivery gap (ms)", 1e3 * failover["longest_delivery_gap_s"])


def count_missing(case: str, result: Result) -> Figure:
    return Figure(f"{case}: packets missing", result.summary["packets"]["missing"], 0)


def draw_faults(testbed: Testbed, seed: int, fault_count: int, duration_s: float,
                switches: Sequence[str]) -> list[Fault]:
    """Return `fault_count` faults of links and of `switches`, each with its later repair."""
    generator = random.Random(seed)
    faults = []
    for _ in range(fault_count):
        link = generator.choice(list(testbed.link_rates))
        switch = generator.choice(switches)
        rate_bps = testbed.link_rates[link]
        one_way_link = ":".join(generator.sample(link.split(":"), 2))
        fault, repair = generator.choice([
            (Fault(0, "kill", switch), Fault(0, "restart", switch)),
            (Fault(0, "kill", switch), Fault(0, "wipe", switch)),
            (Fault(0, "pause", switch), Fault(0, "resume", switch)),
            (Fault(0, "cut", link), Fault(0, "heal", link)),
            (Fault(0, "cut-one-way", one_way_link), Fault(0, "heal", link)),
            (Fault(0, "set-loss", link, generator.choice([0.01, 0.1, 0.5])),
             Fault(0, "set-loss", link, 0)),
            (Fault(0, "set-rate", link, rate_bps / 4), Fault(0, "set-rate", link, rate_bps)),
            (Fault(0, "set-delay", link, testbed.period_s / 2),
             Fault(0, "set-delay", link, 100e-6))])
        start_s = generator.uniform(0, duration_s)
        # From well below the dead interval to well above the time to resume balancing.
        length_s = testbed.period_s * math.exp(generator.uniform(math.log(2), math.log(200)))
        faults += [fault._replace(at_s=start_s), repair._replace(at_s=start_s + length_s)]
    return sorted(faults, key=lambda fault: fault.at_s)


def run_random_faults(testbed: Testbed, seed: int, name: str, switches: Sequence[str]) -> Result:
    fault_count = testbed.options.faults
    duration_s = 7 * fault_count * testbed.period_s
    flows = testbed.generate_flows("uniform", duration_s, seed, "--load=70%", "--flows-per-host=2",
                                   f"--period={100 * testbed.period_s:.9f}s")
    faults = draw_faults(testbed, seed, fault_count, duration_s, switches)
    return testbed.run(f"{name}-seed{seed}", flows, faults, {"wire_sample_interval": "16"},
                       seed=seed)


def measure_core_faults(testbed: Testbed, seed: int) -> Iterator[Figure]:
    result = run_random_faults(testbed, seed, "core-faults",
                               testbed.list_switches("agg-") + testbed.list_switches("spine-"))
    yield from judge_promises("70% load", result, "failover", "fallback")
    yield Figure("70% load: packets sent", result.summary["packets"]["sent"])
    yield count_missing("70% load", result)
    yield from judge_failover("70% load", result)


def measure_tor_faults(testbed: Testbed, seed: int) -> Iterator[Figure]:
    result = run_random_faults(testbed, seed, "tor-faults", testbed.switch_names)
    yield from judge_promises("70% load", result, "failover", "fallback")
    yield Figure("70% load: packets missing", result.summary["packets"]["missing"])
    for kind in ("dropped", "unconfirmed"):
        yield Figure(f"70% load: packets {kind}", sum(result.summary["switches"][kind].values()))
    yield from judge_failover("70% load", result)


def measure_paused_spine(testbed: Testbed, seed: int) -> Iterator[Figure]:
    flows = testbed.generate_flows("permutation", 3, seed, "--inter-pod")
    faults = [Fault(0.5, "pause", "spine-0-0"), Fault(2.5, "resume", "spine-0-0")]
    result = testbed.run(f"pause-seed{seed}", flows, faults, seed=seed)
    yield from judge_promises("suvi", result, "failover")
    yield count_missing("suvi", result)
    yield Figure("suvi: packets reordered", result.summary["packets"]["reordered"], 0)
    plain = testbed.run(f"pause-plain-seed{seed}", flows, faults,
                        {"policy": "hula", "unsafe_disable_ordering": "true"}, seed=seed).summary
    yield Figure("hula without ordering: packets reordered", plain["packets"]["reordered"],
                 at_least=1)
    yield Figure("hula without ordering: order fails", plain["promises"]["order"] == "fail",
                 at_least=1)


def measure_failover(testbed: Testbed, seed: int) -> Iterator[Figure]:
    plane_count = len(testbed.list_switches("agg-0-"))
    spines = testbed.list_switches("spine-0-")

    def list_uplinks(pod: int, planes: range) -> list[str]:
        return [f"tor-{pod}-0:agg-{pod}-{plane}" for plane in planes]

    other_planes = range(1, plane_count)
    cases = {
        "killed spine": ("kill", ["spine-0-0"]),
        "paused agg": ("pause", ["agg-0-0"]),
        "one-way cuts": ("cut-one-way", ["tor-0-0:agg-0-0", "agg-0-1:tor-0-0"]),
        "one uplink left": ("cut", list_uplinks(0, other_planes)),
        "no common plane": ("cut", list_uplinks(0, range(plane_count // 2))
                            + list_uplinks(1, range(plane_count // 2, plane_count))),
        "no common spine": (
            "cut", list_uplinks(0, other_planes) + list_uplinks(1, other_planes)
            + [f"agg-{index % 2}-0:{spine}" for index, spine in enumerate(spines)])}

    duration_s = 100 * testbed.period_s
    flows = testbed.generate_flows("uniform", duration_s, seed, "--load=50%")
    first, second = (testbed.get_rack_hosts(tor)[0] for tor in ("tor-0-0", "tor-1-0"))
    for source, destination in ((first, second), (second, first)):
        flows.append(dict(flow_id=f"from-{source}", start_s=0, src_host=source,
                          dst_host=destination, rate_bps=0.3 * testbed.host_rate_bps,
                          size_bytes=int(0.3 * testbed.host_rate_bps * duration_s / 8)))
    for case, (action, targets) in cases.items():
        faults = [Fault(0.4 * duration_s, action, target) for target in targets]
        result = testbed.run(f"{case.replace(',', '').replace(' ', '-')}-seed{seed}", flows, faults,
                             seed=seed)
        yield from judge_promises(case, result, "failover")
        yield from judge_failover(case, result)


def measure_full_tables(testbed: Testbed, seed: int) -> Iterator[Figure]:
    flow_count, packet_count, packet_bytes = 100_000, 4, 100
    generator = random.Random(seed)
    sources = testbed.get_rack_hosts("tor-0-0")
    # The slow flows take half of the rack's host links, and the elephants a quarter.
    frame_bits = 8 * flow_count * packet_count * (packet_bytes + 42)
    duration_s = frame_bits / (0.5 * testbed.host_rate_bps * len(sources))

    def make_flow(name: str, index: int, **columns: Any) -> FlowRow:
        return dict(flow_id=f"{name}-{index}", src_host=sources[index % len(sources)],
                    dst_host=generator.randrange(len(sources), testbed.host_count),
                    rate_bps=8 * columns["size_bytes"] / duration_s, **columns)

    flows = [make_flow("slow", index, start_s=generator.uniform(0, duration_s / packet_count),
                       size_bytes=packet_count * packet_bytes, packet_bytes=packet_bytes)
             for index in range(flow_count)]
    flows += [make_flow("elephant", index, start_s=0,
                        size_bytes=int(testbed.host_rate_bps * duration_s / 32))
              for index in range(len(sources))]
    faults = [Fault(0.3 * duration_s, "restart", "agg-0-0"),
              Fault(0.6 * duration_s, "wipe", "agg-0-1")]
    result = testbed.run(f"full-tables-seed{seed}", flows, faults, {"flowlet_table_size": "64"},
                         seed=seed)
    summary = result.summary
    yield from judge_promises("64 entries", result, "fallback")
    yield Figure("64 entries: concurrent flows", summary["flows"]["peak_sending"],
                 at_least=flow_count)
    yield count_missing("64 entries", result)
    for reason, count in summary["switches"]["hashed_packets"].items():
        yield Figure(f"64 entries: packets hashed for {reason}", count, at_least=1)
    yield Figure("64 entries: hashing after a restart or wipe (periods)",
                 result.evidence["fabric"]["longest_restart_fallback"] / 1e9 / testbed.period_s, 50)


def generate_background_flows(testbed: Testbed, seed: int,
                              excluded_hosts: set[int]) -> list[FlowRow]:
    """Return storage flows that outlast hold_timeout and avoid `excluded_hosts`."""
    flows = testbed.generate_flows("storage", HOLD_TIMEOUT_S + 2, seed, "--load=50%", "--skew=0")
    return [flow for flow in flows
            if excluded_hosts.isdisjoint((int(flow["src_host"]), int(flow["dst_host"])))]


def list_senders(testbed: Testbed) -> list[int]:
    """Return one host of every other rack, which will send to rack 0."""
    return list(range(testbed.hosts_per_rack, testbed.host_count, 2 * testbed.hosts_per_rack))


def compare_background_flows(case: str, healthy: Result, result: Result) -> Figure:
    before_s, after_s = (
        compute_p99(get_completion_time(flow) for flow in run.flows if flow["job"] == "storage")
        for run in (healthy, result))
    return Figure(f"{case}: rise of other hosts' p99 (%)", 100 * (after_s / before_s - 1), 10)


def measure_dead_rack(testbed: Testbed, seed: int) -> Iterator[Figure]:
    senders = list_senders(testbed)
    background = generate_background_flows(testbed, seed,
                                           {*testbed.get_rack_hosts("tor-0-0"), *senders})
    dead_rack_flows = [dict(flow_id=f"dead-rack-{host}", start_s=0.5, src_host=host, dst_host=0,
                            size_bytes=int(testbed.host_rate_bps * FLOOD_TIME_S / 8))
                       for host in senders]
    healthy = testbed.run(f"live-rack-seed{seed}", background, seed=seed)
    result = testbed.run(f"dead-rack-seed{seed}", background + dead_rack_flows,
                         [Fault(0.1, "kill", "tor-0-0")], seed=seed)
    yield from judge_promises("dead rack", result)
    yield compare_background_flows("dead rack", healthy, result)
    stall_s = max(float(flow["last_send_s"]) - float(flow["start_s"]) - FLOOD_TIME_S
                  for flow in result.flows if not flow["job"])
    yield Figure("dead rack: stall of its senders (s)", stall_s, HOLD_TIMEOUT_S)


def build_udp_frame(source: Any, destination: Any) -> bytes:
    """Return a full-sized frame with its length; the arguments are hosts of `suvi status`."""
    addresses = socket.inet_aton(source["ip"]) + socket.inet_aton(destination["ip"])
    header = struct.pack("!BBHIBB", 0x45, 0, 1428, 0, 64, socket.IPPROTO_UDP)
    checksum = -sum(struct.unpack("!9H", header + addresses)) % 0xFFFF
    frame = (bytes.fromhex(source["gateway_mac"].replace(":", "")) + b"\x02\x00" + addresses[:4]
             + b"\x08\x00" + header + struct.pack("!H", checksum) + addresses
             + struct.pack("!4H", 1000, 2000, 1408, 0) + bytes(1400))
    return struct.pack("!I", len(frame)) + frame


def measure_stuck_host(testbed: Testbed, seed: int) -> Iterator[Figure]:
    senders = list_senders(testbed)
    stalls_s: list[float] = []

    def send_flood(connection: socket.socket, frame: bytes) -> None:
        for _ in range(int(FLOOD_TIME_S * testbed.host_rate_bps / 8 / len(frame) / 20)):
            start_time = time.monotonic()
            connection.sendall(20 * frame)
            stalls_s.append(time.monotonic() - start_time)

    @contextlib.contextmanager
    def flood_stuck_host(run_directory: str) -> Iterator[None]:
        hosts = json.loads(testbed.run_suvi("status", "--json", run_directory))["hosts"]
        with contextlib.ExitStack() as stack:
            for host in [0, *senders]:
                connection = stack.enter_context(socket.socket(socket.AF_UNIX))
                connection.settimeout(4 * HOLD_TIMEOUT_S)
                connection.connect(hosts[host]["socket"])
                if host != 0:
                    thread = threading.Timer(0.5, send_flood,
                                             [connection, build_udp_frame(hosts[host], hosts[0])])
                    thread.start()
                    stack.callback(thread.join)
            yield

    background = generate_background_flows(testbed, seed, {0, *senders})
    healthy = testbed.run(f"no-stuck-host-seed{seed}", background)
    # The flood is no part of the flow file, so this run's accounting cannot balance.
    result = testbed.run(f"stuck-host-seed{seed}", background, during_run=flood_stuck_host)
    yield Figure("stuck host: order fails", result.summary["promises"]["order"] != "pass", 0)
    yield compare_background_flows("stuck host", healthy, result)
    yield Figure("stuck host: stall of its senders (s)", max(stalls_s), HOLD_TIMEOUT_S)


SCENARIOS: dict[str, Callable[[Testbed, int], Iterator[Figure]]] = {
    "core-faults": measure_core_faults, "tor-faults": measure_tor_faults,
    "paused-spine": measure_paused_spine, "failover": measure_failover,
    "full-tables": measure_full_tables, "dead-rack": measure_dead_rack,
    "stuck-host": measure_stuck_host}


def main() -> int:
    parser = create_parser(__doc__, "medium")
    parser.set_defaults(seeds=[1])
    parser.add_argument("--scenarios", default=",".join(SCENARIOS), help="default: %(default)s")
    parser.add_argument("--faults", type=int, default=300,
                        help="random faults, each with its repair (default: %(default)s)")
    options = parser.parse_args()
    names = options.scenarios.split(",")
    if unknown_names := set(names) - set(SCENARIOS):
        parser.error(f"unknown scenarios {sorted(unknown_names)}; expected some of {[*SCENARIOS]}")

    miss_count = 0
    with tempfile.TemporaryDirectory() as directory:
        testbed = Testbed(options, options.output_dir or Path(directory))
        print(f"{testbed.describe_fabric()}, seeds {options.seeds}\n{FigureTable.format_header()}")
        for name in names:
            if name == "stuck-host" and options.simulate:
                print(f"{name} needs real processes")
                continue
            table = FigureTable()
            for seed in options.seeds:
                table.add_figures(SCENARIOS[name](testbed, seed))
            print(name, *table.format_lines(), sep="\n", flush=True)
            miss_count += table.count_misses()
    print(f"{miss_count} targets missed")
    return 1 if miss_count else 0


if __name__ == "__main__":
    sys.exit(main())
