#!/usr/bin/env python3
"""Simulates a fabric on many machines whose network has heavy-tailed delays, with faults.

The default delays were measured between 96 virtual machines. Each seed runs a permutation at a
steady load twice, without and with faults, and prints one JSON object for each run. The exit status
is 1 if a run breaks a promise, resets a session without a restart, resends 0.3% of its bytes, or
fills over 2% of a link with probes.

With --load-age, each seed runs a mesh at 70% instead, and the loads that ToRs hold may be at most
20 probe periods old at p99. That needs the build target load-age.
"""

import argparse
import itertools
import json
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from experiment import DEFAULT_PROGRAM, Result, write_inputs
from mesh_traffic import generate_mesh_flows

# Fractions of the duration. Each fault lasts far longer than 10 probe periods and far less than
# hold_timeout. The crash comes last, and the rest of the run is steady enough for `balance`.
FAULTS = [
    (0.10, "cut", "tor-0-1:agg-0-2"), (0.13, "pause", "spine-4-1"),
    (0.16, "cut-one-way", "agg-1-1:spine-1-6"), (0.19, "pause", "agg-2-0"),
    (0.22, "cut", "tor-3-5:agg-3-7"), (0.25, "kill", "agg-1-3"),
    (0.35, "heal", "tor-0-1:agg-0-2"), (0.35, "resume", "spine-4-1"),
    (0.35, "heal", "agg-1-1:spine-1-6"), (0.35, "resume", "agg-2-0"),
    (0.35, "heal", "tor-3-5:agg-3-7"), (0.35, "restart", "agg-1-3"),
]
# Each neighbor of the restarted aggregation switch ends one session: 16 ToRs and 8 spines.
RESTART_RESET_COUNT = 24
MAX_RESENT_SHARE = 0.003
MAX_PROBE_SHARE = 0.02
MAX_LOAD_AGE_PERIODS = 20
SETTINGS = ["probe_period=11ms", "batch_interval=2800us", "wire_sample_interval=4"]
# Of the reference preset.
HOSTS_PER_POD = 128
HOST_RATE_BPS = 5e6


def run_suvi(options: argparse.Namespace, *arguments: object) -> str:
    """Run suvi and return its output. A broken promise is a result, not an error."""
    process = subprocess.run([options.suvi, *map(str, arguments)], capture_output=True, text=True)
    if process.returncode not in (0, 1):
        sys.exit(f"suvi {arguments[0]} exited with {process.returncode}:\n{process.stderr}")
    return process.stdout


def write_topology(options: argparse.Namespace, path: Path) -> None:
    """Use three machines for each pod. No datagram goes to these addresses."""
    machines = ",".join(f"192.0.2.{index + 1}" for index in range(3 * options.pods))
    path.write_text(run_suvi(options, "generate", "--preset=reference", f"--pods={options.pods}",
                             f"--machines={machines}",
                             *(f"--set={setting}" for setting in SETTINGS + options.set)))


def measure_load_age(options: argparse.Namespace, directory: Path, seed: int) -> dict[str, Any]:
    directory /= f"seed-{seed}-load-age"
    write_inputs(directory, generate_mesh_flows(options.pods * HOSTS_PER_POD, HOST_RATE_BPS, 0.7,
                                                options.duration_s, seed), [])
    write_topology(options, directory / "topology.yaml")
    ages = json.loads(subprocess.check_output([
        Path(options.suvi).with_name("load-age"), directory / "topology.yaml",
        directory / "input/flows.csv", str(seed), f"{options.duration_s}s",
        *options.median_delay.split(","), *options.worst_delay.split(",")]))
    return {"simulated": True, "seed": seed, "load_age_periods": ages,
            "problems": ["p99 is too old"] if ages["p99"] > MAX_LOAD_AGE_PERIODS else []}


def simulate(options: argparse.Namespace, directory: Path, seed: int,
             has_faults: bool) -> dict[str, Any]:
    directory /= f"seed-{seed}-{'faults' if has_faults else 'no-faults'}"
    directory.mkdir(parents=True, exist_ok=True)
    topology, flows, faults = (directory / name
                               for name in ("topology.yaml", "flows.csv", "faults.csv"))
    write_topology(options, topology)
    flows.write_text(run_suvi(options, "workload", "permutation", "--inter-pod", f"--seed={seed}",
                              f"--topology={topology}", f"--load={options.load}",
                              f"--duration={options.duration_s}s"))
    faults.write_text("at_s,action,target\n" + "".join(
        f"{fraction * options.duration_s:.3f},{action},{target}\n"
        for fraction, action, target in FAULTS if has_faults))
    result = Result(directory / "result")
    run_suvi(options, "simulate", topology, f"--flows={flows}", f"--faults={faults}",
             f"--seed={seed}", "--jobs=1", f"--output-dir={result.directory}",
             f"--underlay-delay={options.median_delay}",
             f"--worst-underlay-delay={options.worst_delay}")
    summary = result.summary
    figures = {
        "unexplained_session_resets":
            summary["switches"]["session_resets"] - has_faults * RESTART_RESET_COUNT,
        "resent_share": summary["switches"]["retransmitted_byte_share"],
        "max_probe_share": summary["switches"]["max_probe_share"]}
    limits = zip(figures, (0, MAX_RESENT_SHARE, MAX_PROBE_SHARE))
    return {
        "simulated": True, "seed": seed, "has_faults": has_faults, **figures,
        "max_fct_s": summary["fct_s"]["max"],
        **{key: summary[key] for key in ("packets", "promises", "failover", "balance")},
        "problems": result.describe_problems() + [
            f"{name} exceeds {limit}" for name, limit in limits if figures[name] > limit]}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--suvi", default=DEFAULT_PROGRAM)
    parser.add_argument("--pods", type=int, choices=range(4, 33), default=32, metavar="4..32")
    parser.add_argument("--median-delay", default="3.3ms,33ms,126ms", metavar="P50,P99,LONGEST")
    parser.add_argument("--worst-delay", default="27ms,258ms,587ms", metavar="P50,P99,LONGEST")
    parser.add_argument("--load", type=float, default=0.55)
    parser.add_argument("--load-age", action="store_true")
    parser.add_argument("--duration-s", type=float, default=4)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--jobs", type=int, default=4, help="runs at a time")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--output-dir", type=Path, help="keeps the result files")
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    has_missed_target = False
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = options.output_dir or Path(temporary_directory)
        cases = itertools.product(options.seeds, (False, True))
        with ThreadPoolExecutor(options.jobs) as executor:
            runs = (executor.map(partial(measure_load_age, options, directory), options.seeds)
                    if options.load_age else
                    executor.map(lambda case: simulate(options, directory, *case), cases))
            for figures in runs:
                print(json.dumps(figures), flush=True)
                has_missed_target |= bool(figures["problems"])
    return int(has_missed_target)


if __name__ == "__main__":
    sys.exit(main())
