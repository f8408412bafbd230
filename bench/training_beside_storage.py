#!/usr/bin/env python3
"""Measure a training job and its RPCs beside a checkpoint and a rebuild on the same hosts.

Each seed runs the job with its RPCs alone, then everything with the default DSCP values, and then
everything unmarked. The exit status is 1 if a target is missed.
"""

import math
import shlex
import statistics
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from experiment import Result, Testbed, compute_p99, create_parser, get_completion_time
from figures import Figure, FigureTable


class RunTimes(NamedTuple):
    median_step_s: float
    worst_step_s: float
    step_bound_s: float
    rpc_p99_s: float
    last_finish_s: float


def measure_times(result: Result) -> RunTimes:
    jobs = result.summary["jobs"]
    # A step that starts after the storage traffic has nothing beside it.
    storage_end_s = max((job["start_s"] + job["duration_s"] for job in jobs
                         if job["name"] in ("checkpoint", "rebuild")), default=math.inf)
    steps = [job for job in jobs
             if job["name"].startswith("step-") and job["start_s"] < storage_end_s]
    step_times = [job["duration_s"] for job in steps]
    # Each response follows its request in the file.
    rpc_times = [get_completion_time(flow) for flow in result.flows if flow["job"] == "rpc"]
    return RunTimes(statistics.median(step_times), max(step_times),
                    statistics.median(job["lower_bound_s"] for job in steps),
                    compute_p99(map(sum, zip(rpc_times[::2], rpc_times[1::2]))),
                    max(float(flow["finish_s"]) for flow in result.flows))


def measure_seed(testbed: Testbed, seed: int) -> Iterator[Figure]:
    options = testbed.options
    variants = {"alone": ["--beside=rpc"], "classes": ["--beside=checkpoint,rebuild,rpc"],
                "unmarked": ["--beside=checkpoint,rebuild,rpc", "--dscp=0"]}
    results = {
        name: testbed.run(f"{name}-seed{seed}", testbed.generate_flows(
            "training", options.duration, seed, *shlex.split(options.job), *arguments), seed=seed)
        for name, arguments in variants.items()}
    problems = [f"{name}, seed {seed}: {problem}"
                for name, result in results.items() for problem in result.describe_problems()]
    for problem in problems:
        print(problem, file=sys.stderr)
    yield Figure("broken promises and incomplete flows", len(problems), 0)
    yield Figure("CPU-limited runs", sum(run.summary["cpu_limited"] for run in results.values()))
    if not all(result.has_valid_times() for result in results.values()):
        return
    alone, classes, unmarked = map(measure_times, results.values())
    yield Figure("alone: median step (ms)", 1e3 * alone.median_step_s)
    yield Figure("alone: median step / bound", alone.median_step_s / alone.step_bound_s)
    yield Figure("alone: RPC p99 (ms)", 1e3 * alone.rpc_p99_s)
    for name, times, targets in (("classes", classes, (1.10, 1.25, 2)),
                                 ("unmarked", unmarked, (None, None, None))):
        yield Figure(f"{name}: median step / alone", times.median_step_s / alone.median_step_s,
                     targets[0])
        yield Figure(f"{name}: worst step / alone's median",
                     times.worst_step_s / alone.median_step_s, targets[1])
        yield Figure(f"{name}: RPC p99 / alone", times.rpc_p99_s / alone.rpc_p99_s, targets[2])
    yield Figure("classes: end of all work / unmarked",
                 classes.last_finish_s / unmarked.last_finish_s, 1.05)


def main() -> int:
    parser = create_parser(__doc__, "small")
    parser.add_argument("--job", default="--tp=2 --pp=4 --ep=2 --steps=4",
                        help="options of `suvi workload training` (default: %(default)s)")
    parser.add_argument("--duration", type=float, default=1, help="of the job alone, in seconds")
    options = parser.parse_args()
    table = FigureTable()
    with tempfile.TemporaryDirectory(prefix="suvi-classes-") as directory:
        testbed = Testbed(options, options.output_dir or Path(directory))
        for seed in options.seeds:
            table.add_figures(measure_seed(testbed, seed))
        print(testbed.describe_fabric(), table.format_header(), *table.format_lines(), sep="\n")
    return 1 if table.count_misses() else 0


if __name__ == "__main__":
    sys.exit(main())
