#!/usr/bin/env python3
"""Simulates random Clos fabrics under steady load and faults, and counts the balance verdicts.

Each seed draws a fabric, constant-rate flows that last 600 probe periods, and one kind of fault. A
seed fails if it breaks any promise, leaves a flow incomplete, or crashes or hangs the simulator.
Its files are then kept, its replay command is printed, and the exit status is 1.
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
settings:
  probe_period: {PROBE_PERIOD_MS}ms
  batch_interval: {self.batch_interval_ms}ms
"""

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


def draw_flows(generator: random.Random, fabric: Fabric, workload: str) -> list[FlowRow]:
    flows = []
    for index, demand in enumerate(draw_demands(generator, fabric, workload)):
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


def run_seed(program: Path, output_directory: Path, seed: int) -> Outcome:
    generator = random.Random(seed)
    fabric = draw_fabric(generator)
    workload, fault_kind = generator.choice(WORKLOADS), generator.choice(FAULT_KINDS)
    directory = output_directory / f"seed-{seed}"
    file_options = write_inputs(directory, draw_flows(generator, fabric, workload),
                                draw_faults(generator, fabric, fault_kind))
    topology_path = directory / "input/topology.yaml"
    topology_path.write_text(fabric.format_topology())

    command = [str(program), "simulate", str(topology_path), *file_options, "--jobs=1"]
    verdict, problems = run_simulation(command, directory)
    if not problems:
        shutil.rmtree(directory)
        return Outcome(verdict, "")
    return Outcome(verdict, "\n  ".join([f"seed {seed}: {workload}, {fault_kind}, {fabric}",
                                         *problems, f"replay: {shlex.join(command)}"]))


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seeds", type=int, default=1000, help="how many; default: %(default)s")
    parser.add_argument("--first-seed", type=int, default=1, help="default: %(default)s")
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
        for outcome in executor.map(partial(run_seed, options.suvi, options.output_dir), seeds):
            verdict_counts[outcome.verdict] += 1
            if outcome.failure_report:
                failure_count += 1
                print(outcome.failure_report, flush=True)
    print("balance:", ", ".join(f"{count} {name}" for name, count in verdict_counts.most_common()))
    print(f"{failure_count} of {len(seeds)} seeds failed")
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
