#!/usr/bin/env python3
"""Checks the faults that the report page names against control runs without them.

Each seed draws a fabric, a workload and one to three faults. For each fault, a control run leaves
out that fault and its repair. A row that names a fault is *confirmed* if its flow or job is faster
in that control run. A listed flow counts as *slowed* by a fault if the control run lacks half of
its delay. With --link-groups, a link's fault hits several links of its lower switch at once, and
counts as one. The exit status is 1 if under 95% of the flows' rows are confirmed.
"""

import argparse
import csv
import json
import random
import re
import subprocess
import sys
import tempfile
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from itertools import chain
from pathlib import Path
from typing import Any, NamedTuple

from experiment import DEFAULT_PROGRAM, Fault, Result

MIN_CONFIRMED_SHARE = 0.95
MIN_SLOWED_SHARE = 0.5
# The page attributes a time of up to this multiple of the ideal one to the flow's size.
MAX_SLOWDOWN_OF_SIZE = 1.1
LINK_DELAY_MS = 0.1


@dataclass
class Scenario:
    topology_options: list[str]
    workload_options: list[str]
    # Each is a fault, and its repair if it has one.
    episodes: list[list[Fault]]


class Row(NamedTuple):
    """One flow or job of a page."""

    seed: int
    name: str
    is_job: bool
    time_s: float
    ideal_s: float
    cause: str
    detail: str
    # For each fault, as `ACTION TARGET`: the time in the control run without it.
    control_times_s: dict[str, float]
    named_faults: list[str]

    def get_saved_share(self, fault: str) -> float:
        """Returns the share of the delay that the control run without `fault` lacks."""
        return (self.time_s - self.control_times_s[fault]) / max(self.time_s - self.ideal_s, 1e-9)

    def list_slowing_faults(self) -> list[str]:
        if self.time_s <= MAX_SLOWDOWN_OF_SIZE * self.ideal_s:
            return []
        return [fault for fault in self.control_times_s
                if self.get_saved_share(fault) >= MIN_SLOWED_SHARE]


def draw_episode(generator: random.Random, pod_count: int, plane_count: int,
                 rates_mbit: tuple[int, int], speedup: int) -> list[Fault]:
    """`rates_mbit` are those of a ToR's links and of a spine's."""
    pod, plane = generator.randrange(pod_count), generator.randrange(plane_count)
    tor, agg = f"tor-{pod}-{generator.randrange(2)}", f"agg-{pod}-{plane}"
    spine = f"spine-{plane}-{generator.randrange(2)}"
    link = generator.choice([f"{tor}:{agg}", f"{tor}:{agg}", f"{agg}:{spine}"])
    switch = generator.choice([tor, agg, spine])
    begin_s = round(generator.uniform(0, 0.7), 3)
    end_s = round(begin_s + generator.uniform(0.03, 0.6), 3) / speedup
    begin_s /= speedup
    slow_rate = f"{generator.choice([0.1, 0.3, 0.6]) * rates_mbit[0]:g}Mbit"
    fault, repair = generator.choice([
        (Fault(begin_s, "kill", switch), Fault(end_s, "restart", switch)),
        (Fault(begin_s, "pause", switch), Fault(end_s, "resume", switch)),
        (Fault(begin_s, "cut", link), Fault(end_s, "heal", link)),
        (Fault(begin_s, "set-rate", link, slow_rate),
         Fault(end_s, "set-rate", link, f"{rates_mbit[spine in link]}Mbit")),
        (Fault(begin_s, "set-delay", link, f"{generator.choice([1, 5, 20, 50]) / speedup:f}ms"),
         Fault(end_s, "set-delay", link, f"{LINK_DELAY_MS / speedup:f}ms")),
        (Fault(begin_s, "set-loss", link, generator.choice([0.01, 0.05, 0.3])),
         Fault(end_s, "set-loss", link, 0)),
    ])
    return [fault, repair] if fault.target == tor or generator.random() < 0.5 else [fault]


def spread_episode(generator: random.Random, episode: list[Fault], plane_count: int) -> list[Fault]:
    """Repeats a link's `episode` on two or more uplinks of its lower switch."""
    if ":" not in episode[0].target:
        return episode
    uplink_count = 2 if "spine" in episode[0].target else generator.randint(2, plane_count)
    return [fault._replace(target=f"{fault.target.rpartition('-')[0]}-{index}")
            for index in range(uplink_count) for fault in episode]


def draw_scenario(seed: int, speedup: int = 1, has_link_groups: bool = False) -> Scenario:
    generator = random.Random(seed)
    pod_count, plane_count = generator.choice([2, 3, 4]), generator.choice([2, 4])
    rate_mbit = generator.choice([10, 20, 50]) * speedup
    spine_rate_mbit = rate_mbit * generator.choice([1, 1, 2, 4])
    topology_options = [
        f"--pods={pod_count}", "--tors-per-pod=2", f"--aggs-per-pod={plane_count}",
        "--spines-per-plane=2", f"--hosts-per-rack={plane_count}", f"--link-rate={rate_mbit}Mbit",
        f"--spine-link-rate={spine_rate_mbit}Mbit", f"--link-delay={LINK_DELAY_MS / speedup:f}ms",
        f"--set=policy={generator.choice(['suvi'] * 4 + ['ecmp', 'letflow'])}"]
    if generator.random() < 0.25:  # The long intervals of the reference fabric.
        topology_options += [f"--set=probe_period={50 / speedup:f}ms",
                             f"--set=batch_interval={25 / speedup:f}ms"]
    load = f"--load={generator.choice([0.3, 0.5, 0.7, 0.85])}"
    steps = f"--steps={generator.choice([1, 2, 4])}"
    workload_options = generator.choice([
        ["storage", load], ["storage", load], ["uniform", load], ["bursts"], ["mixed"],
        ["permutation", steps], ["permutation", steps, "--inter-pod"], ["all-to-all"],
        ["incast", "--senders=3"], ["all-reduce", "--group-size=4"],
    ]) + [f"--duration={1 / speedup:f}s", f"--seed={seed}"]
    episodes: dict[str, list[Fault]] = {}
    for _ in range(generator.choice([1, 2, 2, 3])):
        episode = draw_episode(generator, pod_count, plane_count, (rate_mbit, spine_rate_mbit),
                               speedup)
        if has_link_groups:
            episode = spread_episode(generator, episode, plane_count)
        episodes.setdefault(episode[0].target, episode)
    return Scenario(topology_options, workload_options, list(episodes.values()))


def run_scenario(options: argparse.Namespace, directory: Path, name: str,
                 episodes: Sequence[Sequence[Fault]]) -> Result:
    def run_suvi(*arguments: str) -> None:
        process = subprocess.run([options.suvi, *arguments], cwd=directory, capture_output=True,
                                 text=True, check=False)
        # Status 1 is a broken promise, which a baseline policy or a lossy link can cause.
        if process.returncode > 1:
            sys.exit(f"suvi {' '.join(arguments)} failed in {directory}: {process.stderr}")

    with (directory / f"{name}.csv").open("w", newline="") as file:
        faults = sorted(fault for episode in episodes for fault in episode)
        csv.writer(file).writerows([Fault._fields, *faults])
    files = ["--flows=flows.csv", f"--faults={name}.csv", f"--output-dir={name}"]
    if not options.real:
        run_suvi("simulate", "fabric.yaml", "--jobs=1", *files, *options.simulate_option)
    else:
        run_directory = f"--run-dir={directory / 'fabric'}"
        run_suvi("up", "fabric.yaml", run_directory)
        try:
            run_suvi("run", *files, run_directory)
        finally:
            run_suvi("down", run_directory)
    if name == "run":
        run_suvi("report", name, f"--output={name}/report.html")
    return Result(directory / name)


def format_episode(episode: Sequence[Fault]) -> str:
    return f"{episode[0].action} {episode[0].target}"


def list_named_faults(record: dict[str, Any], episodes: Sequence[Sequence[Fault]]) -> list[str]:
    targets = {part["detail"].split()[1] for part in [record, *record.get("parts", [])]
               if part.get("cause") == "fault"}
    # A killed switch and its restart are one fault.
    return [format_episode(episode) for episode in episodes
            if any(fault.target in targets for fault in episode)]


def measure_seed(options: argparse.Namespace, seed: int) -> list[Row]:
    scenario = draw_scenario(seed, options.speedup, options.link_groups)
    directory = options.output_dir / str(seed)
    directory.mkdir(parents=True, exist_ok=True)
    for name, arguments in (
            ("fabric.yaml", ["generate", *scenario.topology_options]),
            ("flows.csv", ["workload", *scenario.workload_options, "--topology=fabric.yaml"])):
        output = subprocess.check_output([options.suvi, *arguments], cwd=directory)
        (directory / name).write_bytes(output)
    page = run_scenario(options, directory, "run", scenario.episodes).directory / "report.html"
    [run] = json.loads(re.findall('application/json">(.*?)</script>', page.read_text())[0])["runs"]

    control_times_s: dict[tuple[bool, str], dict[str, float]] = {}
    for index, episode in enumerate(scenario.episodes):
        control = run_scenario(options, directory, f"control-{index}",
                               [other for other in scenario.episodes if other is not episode])
        times = [((False, flow["flow_id"]), flow["fct_s"]) for flow in control.flows]
        times += [((True, job["name"]), job["duration_s"]) for job in control.summary["jobs"]]
        for key, time_s in times:
            control_times_s.setdefault(key, {})[format_episode(episode)] = float(time_s or "inf")

    records = {(False, flow["id"]): (flow, flow["fct_s"], flow["ideal_fct_s"])
               for flow in run["longest_flows"] + run["most_delayed_flows"]}
    for job in run["jobs"]:
        if job.get("parts"):
            records[True, job["name"]] = (job, job["duration_s"], sum(
                part["time_s"] for part in job["parts"]
                if part["cause"] in ("its size", "between flows")))
    return [Row(seed, name, is_job, time_s, ideal_s, record["cause"], record["detail"],
                control_times_s[is_job, name], list_named_faults(record, scenario.episodes))
            for (is_job, name), (record, time_s, ideal_s) in records.items()]


def format_share(count: int, total: int) -> str:
    return f"{count} of {total} ({count / total:.1%})" if total else "none"


def print_accuracy(title: str, rows: Sequence[Row]) -> float:
    """Returns the share of the named faults that their control runs confirm."""
    shares = [row.get_saved_share(fault) for row in rows for fault in row.named_faults]
    slowed_rows = [row for row in rows if row.list_slowing_faults()]
    found_count = sum(bool(set(row.named_faults) & set(row.list_slowing_faults()))
                      for row in slowed_rows)
    confirmed_count = sum(share > 0 for share in shares)
    print(f"{title}: {len(rows)} rows")
    print(f"  named faults confirmed:            {format_share(confirmed_count, len(shares))}")
    print("  by a quarter of the delay or more: "
          + format_share(sum(share >= 0.25 for share in shares), len(shares)))
    print(f"  slowed rows that name their fault: {format_share(found_count, len(slowed_rows))}")
    causes = Counter(row.cause for row in rows).most_common()
    print("  causes: " + ", ".join(f"{count} {cause}" for cause, count in causes))
    return confirmed_count / len(shares) if shares else 1


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--suvi", type=Path, default=DEFAULT_PROGRAM, help="the program to measure")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seeds", type=int, default=200, help="the number of runs with faults")
    parser.add_argument("--jobs", type=int, help="seeds at a time (default: one for each core)")
    parser.add_argument("--real", action="store_true", help="run processes, one seed at a time")
    parser.add_argument("--link-groups", action="store_true", help="fail several links at once")
    parser.add_argument("--speedup", type=int, default=1,
                        help="multiplies the rates of 10 to 50 Mbit/s, and divides all times")
    parser.add_argument("--simulate-option", action="append", default=[],
                        help="an option for `suvi simulate`; repeatable")
    parser.add_argument("--output-dir", type=Path, help="keeps the runs, and each row in rows.json")
    options = parser.parse_args()
    options.suvi = options.suvi.resolve()
    with tempfile.TemporaryDirectory() as temporary_directory:
        options.output_dir = (options.output_dir or Path(temporary_directory)).resolve()
        seeds = range(options.first_seed, options.first_seed + options.seeds)
        with ProcessPoolExecutor(1 if options.real else options.jobs) as executor:
            rows = list(chain.from_iterable(executor.map(partial(measure_seed, options), seeds)))
        (options.output_dir / "rows.json").write_text(json.dumps([row._asdict() for row in rows]))
    print(f"Seeds {seeds[0]} to {seeds[-1]}, {'real processes' if options.real else 'simulated'}")
    confirmed_share = print_accuracy("Flows", [row for row in rows if not row.is_job])
    print_accuracy("Jobs", [row for row in rows if row.is_job])
    return int(confirmed_share < MIN_CONFIRMED_SHARE)


if __name__ == "__main__":
    sys.exit(main())
