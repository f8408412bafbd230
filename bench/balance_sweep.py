#!/usr/bin/env python3
"""Simulates random fabrics under steady load and faults, and counts the balance verdicts.

Each seed draws a fabric, constant-rate flows that last 600 probe periods, and one kind of fault. A
seed fails if it breaks any promise, leaves a flow incomplete, or crashes or hangs the simulator.
Its files are then kept, its replay command is printed, and the exit status is 1.

Families:
  clos     a Clos fabric with equal links
  delays   the same with unequal link delays
  detours  a Clos fabric in which two racks share no plane, so their traffic takes detours
  graphs   a connected graph with unequal link delays and rates
"""

import argparse
import itertools
import os
import random
import shlex
import shutil
import signal
import subprocess
import sys
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import NamedTuple

from experiment import DEFAULT_PROGRAM, Fault, FlowRow, Result, write_inputs

PROBE_PERIOD_MS = 10
DURATION_S = 6
FAULT_TIME_S = 0.5
# Cuts that could partition the fabric end then, well within hold_timeout.
PARTITION_END_S = 2
SIMULATION_TIMEOUT_S = 100
# A repeated name is drawn more often.
WORKLOADS = ["permutation", "permutation", "elephants", "incast", "lone-flow", "uniform"]
FAULT_KINDS = ["none", "pod-pause", "pod-pause", "agg-pause", "tor-pause", "spine-kill", "set-rate",
               "set-delay", "cut", "set-loss"]
GRAPH_FAULT_KINDS = ["none", "cut", "cut", "set-loss", "set-loss", "set-delay", "set-rate"]
LINK_DELAYS = ["100us", "100us", "100us", "1ms", "2ms", "5ms", "9ms"]
# Both remove a link from the usable paths. Only a cut link leaves the topology, after hold_timeout.
LINK_FAILURES: list[tuple[str, float | str]] = [("cut", ""), ("set-loss", 0.6)]


def format_settings(batch_interval_ms: int) -> str:
    return f"""settings:
  probe_period: {PROBE_PERIOD_MS}ms
  batch_interval: {batch_interval_ms}ms
"""


@dataclass(frozen=True)
class Fabric:
    pods: int
    tors_per_pod: int
    aggs_per_pod: int
    spines_per_plane: int
    hosts_per_rack: int
    link_rate_bps: int
    batch_interval_ms: int

    def format_topology(self) -> str:
        return f"""version: 1
clos:
  pods: {self.pods}
  tors_per_pod: {self.tors_per_pod}
  aggs_per_pod: {self.aggs_per_pod}
  spines_per_plane: {self.spines_per_plane}
  hosts_per_rack: {self.hosts_per_rack}
  link_rate: {self.link_rate_bps / 1e6:g}Mbit
  host_link_rate: {self.link_rate_bps / 1e6:g}Mbit
{format_settings(self.batch_interval_ms)}"""

    def list_links(self) -> list[str]:
        links = []
        for pod, plane in itertools.product(range(self.pods), range(self.aggs_per_pod)):
            agg = f"agg-{pod}-{plane}"
            links += [f"tor-{pod}-{index}:{agg}" for index in range(self.tors_per_pod)]
            links += [f"{agg}:spine-{plane}-{index}" for index in range(self.spines_per_plane)]
        return links


class Demand(NamedTuple):
    source: int
    destination: int
    rate_bps: float
    packet_bytes: int = 1400


class Scenario(NamedTuple):
    description: str
    topology: str
    flows: list[FlowRow]
    faults: list[Fault]


class Outcome(NamedTuple):
    # The balance verdict, or "error" if the simulation gave none.
    verdict: str
    # Empty unless the seed failed.
    failure_report: str


def draw_fabric(generator: random.Random) -> Fabric:
    aggs_per_pod = generator.choice([2, 3, 4])
    return Fabric(
        pods=generator.choice([2, 3, 4, 6]),
        tors_per_pod=generator.choice([2, 3, 4]),
        aggs_per_pod=aggs_per_pod,
        spines_per_plane=generator.choice([1, 2, 3]),
        hosts_per_rack=int(aggs_per_pod * generator.choice([0.5, 1, 1, 1, 2])),
        link_rate_bps=generator.choice([2, 4, 8, 16]) * 10**6,
        batch_interval_ms=generator.choice([1, 2, 5]))


def draw_demands(generator: random.Random, fabric: Fabric, workload: str) -> list[Demand]:
    hosts = range(fabric.pods * fabric.tors_per_pod * fabric.hosts_per_rack)
    # 30 to 75% of the host's link, or of its share of the rack's uplinks if that is less.
    host_rate_bps = (generator.uniform(0.3, 0.75) * fabric.link_rate_bps
                     * min(1, fabric.aggs_per_pod / fabric.hosts_per_rack))
    if workload == "lone-flow":
        return [Demand(hosts[0], hosts[-1], 0.98 * fabric.link_rate_bps)]
    if workload == "incast":
        receivers, senders = hosts[:fabric.hosts_per_rack], hosts[fabric.hosts_per_rack:]
        return [Demand(source, destination, host_rate_bps / len(senders), packet_bytes=400)
                for source, destination in itertools.product(senders, receivers)]
    if workload == "uniform":
        return [Demand(source, (source + generator.choice(hosts[1:])) % len(hosts),
                       host_rate_bps / 10) for source in hosts for _ in range(8)]
    # One cycle through all hosts, so that none sends to itself.
    cycle = generator.sample(hosts, len(hosts))
    pairs = list(zip(cycle, cycle[1:] + cycle[:1]))
    if workload == "permutation":
        return [Demand(*pair, host_rate_bps) for pair in pairs]
    return [Demand(*pair, generator.choice([0.5, 0.95]) * fabric.link_rate_bps)
            for pair in generator.sample(pairs, len(pairs) // 2)]


def draw_flows(generator: random.Random, demands: list[Demand]) -> list[FlowRow]:
    flows = []
    for index, demand in enumerate(demands):
        # Flows of one rate that started together would send each packet together, as a burst.
        start_s = generator.uniform(0, 8 * demand.packet_bytes / demand.rate_bps)
        flows.append(dict(flow_id=index, start_s=f"{start_s:.6f}", src_host=demand.source,
                          dst_host=demand.destination, rate_bps=int(demand.rate_bps),
                          size_bytes=int(demand.rate_bps / 8 * DURATION_S),
                          packet_bytes=demand.packet_bytes))
    return flows


def draw_pauses(generator: random.Random, fabric: Fabric, kind: str, end_s: float) -> list[Fault]:
    # Pod 0 receives the incast, and sends the lone flow.
    pod = 0 if generator.random() < 0.7 else generator.randrange(fabric.pods)
    if kind == "tor-pause":
        resume_times = {f"tor-{pod}-0": end_s}
    else:
        # Plane 0 returns first, and attracts the whole backlog.
        delay_s = generator.choice([0, 0.05, 0.2, 0.6])
        resume_times = {f"agg-{pod}-{plane}": end_s + (delay_s if plane > 0 else 0)
                        for plane in range(fabric.aggs_per_pod)}
    if kind == "pod-pause":
        resume_times |= {f"tor-{pod}-{index}": end_s for index in range(fabric.tors_per_pod)}
    return [fault for name, resume_s in resume_times.items()
            for fault in (Fault(FAULT_TIME_S, "pause", name), Fault(resume_s, "resume", name))]


def draw_cuts(generator: random.Random, fabric: Fabric, end_s: float) -> list[Fault]:
    links = generator.sample(fabric.list_links(), generator.choice([1, 3, 6]))
    faults = [Fault(FAULT_TIME_S, "cut", link) for link in links]
    for link in links:
        if generator.random() < 0.5:
            faults.append(Fault(generator.uniform(FAULT_TIME_S, end_s), "heal", link))
        elif len(links) >= fabric.aggs_per_pod:
            faults.append(Fault(PARTITION_END_S, "heal", link))
    return faults


def draw_losses(generator: random.Random, fabric: Fabric) -> list[Fault]:
    links = fabric.list_links()
    lossy_links = generator.choice([
        generator.sample(links, generator.choice([1, 3, 6])),
        [link for link in links if link.startswith("agg-0-") and generator.random() < 0.8]])
    loss_fraction = generator.choice([0.05, 0.1, 0.15, 0.25])
    return [Fault(FAULT_TIME_S, "set-loss", link, loss_fraction) for link in lossy_links]


def draw_faults(generator: random.Random, fabric: Fabric, kind: str) -> list[Fault]:
    end_s = FAULT_TIME_S + generator.uniform(0.2, 1.2)
    if kind == "none":
        return []
    if kind.endswith("-pause"):
        return draw_pauses(generator, fabric, kind, end_s)
    if kind == "cut":
        return draw_cuts(generator, fabric, end_s)
    if kind == "set-loss":
        return draw_losses(generator, fabric)
    if kind == "spine-kill":
        faults = [Fault(FAULT_TIME_S, "kill", "spine-0-0"), Fault(end_s, "restart", "spine-0-0")]
        return faults[:generator.choice([1, 2])]
    values = (["2ms", "5ms", "15ms"] if kind == "set-delay" else
              [f"{factor * fabric.link_rate_bps / 1e6:g}Mbit" for factor in (0.1, 0.25, 0.5)])
    return [Fault(FAULT_TIME_S, kind, link, generator.choice(values))
            for link in generator.sample(fabric.list_links(), generator.choice([1, 3]))]


def draw_clos_scenario(generator: random.Random, has_unequal_delays: bool = False) -> Scenario:
    fabric = draw_fabric(generator)
    workload, fault_kind = generator.choice(WORKLOADS), generator.choice(FAULT_KINDS)
    flows = draw_flows(generator, draw_demands(generator, fabric, workload))
    faults = draw_faults(generator, fabric, fault_kind)
    topology = fabric.format_topology()
    if has_unequal_delays:
        topology += "links:\n" + "".join(
            f'  - {{link: "{link}", delay: {generator.choice(LINK_DELAYS)}}}\n'
            for link in fabric.list_links())
    return Scenario(f"{workload}, {fault_kind}, {fabric}", topology, flows, faults)


def draw_cycle_demands(generator: random.Random, host_count: int,
                       link_rate_bps: int) -> list[Demand]:
    cycle = generator.sample(range(host_count), host_count)
    pairs = list(zip(cycle, cycle[1:] + cycle[:1]))
    return [Demand(*pair, generator.uniform(0.1, 0.75) * link_rate_bps)
            for pair in generator.sample(pairs, generator.randint(2, host_count))]


def draw_detour_scenario(generator: random.Random) -> Scenario:
    plane_count, pod_count = generator.choice([2, 2, 3]), generator.choice([1, 1, 2])
    fabric = Fabric(pods=pod_count, tors_per_pod=generator.choice([4, 6]), aggs_per_pod=plane_count,
                    spines_per_plane=generator.choice([1, 2]), hosts_per_rack=2,
                    link_rate_bps=generator.choice([4, 8, 16]) * 10**6,
                    batch_interval_ms=generator.choice([1, 2, 5]))
    rack_count = pod_count * fabric.tors_per_pod
    racks = generator.sample(range(rack_count), rack_count)
    action, value = generator.choice(LINK_FAILURES)
    faults = []
    for plane in range(plane_count):
        pod, index = divmod(racks[plane % 2], fabric.tors_per_pod)
        faults.append(Fault(FAULT_TIME_S, action, f"tor-{pod}-{index}:agg-{pod}-{plane}", value))
    pairs = [(racks[0], racks[1]), (racks[1], racks[0])]
    for _ in range(generator.randint(1, rack_count // 2)):
        source, destination = generator.sample(racks[2:], 2)
        pairs.append((source, destination))
    demands = []
    for source, destination in dict(pairs).items():
        load = generator.uniform(0.2, 0.42 if source in racks[:2] else 0.85)
        demands += [Demand(2 * source + port, 2 * destination + port, load * fabric.link_rate_bps)
                    for port in range(2)]
    return Scenario(f"{action}, {fabric}", fabric.format_topology(),
                    draw_flows(generator, demands), faults)


def draw_graph_scenario(generator: random.Random) -> Scenario:
    switch_count = generator.randint(4, 12)
    tor_count = generator.randint(2, switch_count)
    link_rate_bps = generator.choice([4, 8, 16]) * 10**6
    # A random spanning tree. Only the other links fail, so the graph stays connected.
    order = generator.sample(range(switch_count), switch_count)
    tree = {tuple(sorted((order[index], generator.choice(order[:index]))))
            for index in range(1, switch_count)}
    other_pairs = [pair for pair in itertools.combinations(range(switch_count), 2)
                   if pair not in tree]
    extra_pairs = generator.sample(
        other_pairs, min(generator.randint(2, switch_count + 2), len(other_pairs)))
    links = [f"s{first}:s{second}" for first, second in extra_pairs + sorted(tree)]
    delays = generator.choice([LINK_DELAYS[:1], LINK_DELAYS])
    rate_factors = generator.choice([[1.0], [0.5, 1, 1, 2]])
    topology = "".join([
        f"version: 1\ndefaults: {{host_link_rate: {link_rate_bps / 1e6:g}Mbit}}\nswitches:\n",
        *(f"  - {{name: s{index}{', hosts: 2' if index < tor_count else ''}}}\n"
          for index in range(switch_count)),
        "links:\n",
        *(f'  - {{link: "{link}", delay: {generator.choice(delays)}, '
          f"rate: {generator.choice(rate_factors) * link_rate_bps / 1e6:g}Mbit}}\n"
          for link in links),
        format_settings(generator.choice([1, 2, 5]))])
    flows = draw_flows(generator, draw_cycle_demands(generator, 2 * tor_count, link_rate_bps))

    kind = generator.choice(GRAPH_FAULT_KINDS)
    actions: dict[str, list[tuple[str, float | str]]] = {
        "cut": LINK_FAILURES,
        "set-loss": [(kind, fraction) for fraction in (0.05, 0.1, 0.15)],
        "set-delay": [(kind, delay) for delay in ("5ms", "15ms", "30ms")],
        "set-rate": [(kind, f"{factor * link_rate_bps / 1e6:g}Mbit") for factor in (0.25, 0.5)]}
    faults = []
    if kind != "none":
        candidates = links[:len(extra_pairs)] if kind == "cut" else links
        for link in generator.sample(candidates, generator.choice([1, 2])):
            action, value = generator.choice(actions[kind])
            faults.append(Fault(FAULT_TIME_S, action, link, value))
    return Scenario(f"{kind}, {switch_count} switches, {len(links)} links", topology, flows, faults)


FAMILIES: dict[str, Callable[[random.Random], Scenario]] = {
    "clos": draw_clos_scenario,
    "delays": partial(draw_clos_scenario, has_unequal_delays=True),
    "detours": draw_detour_scenario,
    "graphs": draw_graph_scenario,
}


def run_simulation(command: list[str], directory: Path) -> tuple[str, list[str]]:
    """Return the balance verdict and all problems of the result in `directory`."""
    try:
        process = subprocess.run(command, capture_output=True, text=True,
                                 timeout=SIMULATION_TIMEOUT_S)
    except subprocess.TimeoutExpired:
        return "error", [f"no result within {SIMULATION_TIMEOUT_S} s"]
    if process.returncode not in (0, 1):
        return "error", [f"exit status {process.returncode}: {process.stderr.strip()}"]
    result = Result(directory)
    return result.summary["promises"]["balance"], result.describe_problems()


def run_seed(options: argparse.Namespace, seed: int) -> Outcome:
    scenario = FAMILIES[options.family](random.Random(seed))
    directory = options.output_dir / f"seed-{seed}"
    file_options = write_inputs(directory, scenario.flows, scenario.faults)
    topology_path = directory / "input/topology.yaml"
    topology_path.write_text(scenario.topology)

    command = [str(options.suvi), "simulate", str(topology_path), *file_options, "--jobs=1",
               "--machine-model",
               *(f"--set={setting}" for setting in options.settings)]
    verdict, problems = run_simulation(command, directory)
    if not problems:
        shutil.rmtree(directory)
        return Outcome(verdict, "")
    return Outcome(verdict, "\n  ".join([f"seed {seed}: {scenario.description}",
                                         *problems, f"replay: {shlex.join(command)}"]))


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seeds", type=int, default=1000, help="how many; default: %(default)s")
    parser.add_argument("--first-seed", type=int, default=1, help="default: %(default)s")
    parser.add_argument("--family", choices=FAMILIES, default="clos", help="default: %(default)s")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", dest="settings",
                        help="a setting of the fabric, such as wire_sample_interval=1")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)),
                        help="simultaneous simulations; default: the cores")
    parser.add_argument("--suvi", type=Path, default=DEFAULT_PROGRAM, help="the program to test")
    parser.add_argument("--output-dir", type=Path, default=Path("results/balance-sweep"),
                        help="keeps the files of each failing seed; default: %(default)s")
    options = parser.parse_args()
    if min(options.seeds, options.jobs) < 1:
        parser.error("--seeds and --jobs must be at least 1")
    if not shutil.which(options.suvi):
        parser.error(f"--suvi: {options.suvi} is not an executable file")
    return options


def main() -> int:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    options = parse_options()
    seeds = range(options.first_seed, options.first_seed + options.seeds)
    verdict_counts: Counter[str] = Counter()
    failure_count = 0
    with ThreadPoolExecutor(options.jobs) as executor:
        for outcome in executor.map(partial(run_seed, options), seeds):
            verdict_counts[outcome.verdict] += 1
            if outcome.failure_report:
                failure_count += 1
                print(outcome.failure_report, flush=True)
    print("balance:", ", ".join(f"{count} {name}" for name, count in verdict_counts.most_common()))
    print(f"{failure_count} of {len(seeds)} seeds failed")
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
