#!/usr/bin/env python3
"""Runs fabrics without any fault on a machine that cannot keep up with them.

neighbors  the small preset on 5 cores beside 60 busy loops, at 1% load and saturated
one-core   the medium preset on one core, with an incast and with uniform traffic
overload   the reference swing, one pod for each core, at rising link rates
probes     the reference shape, one pod for each core, with 1 ms probes

A slow machine may cost time, and nothing else. The exit status is 1 if a run lost a packet, ended a
session, broke a promise, or exceeded its limit on the delivery gap or the resent share.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from experiment import DEFAULT_PROGRAM, Result

CPUS = sorted(os.sched_getaffinity(0))
# Under overload, the mean throughput must stay above this share of the best at any link rate.
MIN_THROUGHPUT_SHARE = 0.9


@dataclass
class Case:
    name: str
    shape: list[str]
    workload: list[str]
    core_count: int = len(CPUS)
    busy_loop_count: int = 0
    settings: list[str] = field(default_factory=list)
    max_gap_s: float = 2
    max_resent_share: float = 0.005


def list_cases(options: argparse.Namespace) -> dict[str, list[Case]]:
    duration = f"--duration={options.duration_s}s"
    reference = ["--preset=reference", f"--pods={len(CPUS)}"]
    return {
        "neighbors": [Case(name, ["--preset=small"], workload, core_count=5, busy_loop_count=60,
                           max_gap_s=1, max_resent_share=1)
                      for name, workload in [
                          ("light", ["uniform", "--load=0.01", duration]),
                          ("saturated", ["permutation", "--inter-pod", "--duration=0.2s"])]],
        "one-core": [Case(name, ["--preset=medium"], workload, core_count=1)
                     for name, workload in [
                         ("incast", ["incast", "--duration=2s"]),
                         ("uniform", ["uniform", "--load=0.5", "--duration=0.1s"])]],
        "overload": [Case(f"swing-{rate}", [*reference, f"--link-rate={rate}"],
                          ["swing", duration, f"--open-flows={125_000 * len(CPUS)}"])
                     for rate in options.link_rates],
        "probes": [Case("probes-1ms", reference, ["uniform", "--load=0.05", "--duration=1s"],
                        settings=["probe_period=1ms"], max_resent_share=1)],
    }


@contextmanager
def run_busy_loops(count: int, cpus: Sequence[int]) -> Iterator[None]:
    """Each loop has a session, and so a scheduler autogroup, of its own."""
    command = ["taskset", "-c", ",".join(map(str, cpus)), "setpriv", "--pdeathsig=KILL",
               "sh", "-c", "while :; do :; done"]
    processes = [subprocess.Popen(command, start_new_session=True) for _ in range(count)]
    try:
        yield
    finally:
        for process in processes:
            process.kill()
            process.wait()


def run_case(options: argparse.Namespace, case: Case, seed: int, directory: Path) -> Result:
    cpus = CPUS[:case.core_count]

    def run_suvi(*arguments: object) -> str:
        command = ["taskset", "-c", ",".join(map(str, cpus)), options.suvi, *map(str, arguments)]
        process = subprocess.run(command, capture_output=True, text=True)
        if process.returncode not in (0, 1):
            sys.exit(f"suvi {arguments[0]} exited with {process.returncode}:\n{process.stderr}")
        return process.stdout

    directory.mkdir(parents=True, exist_ok=True)
    topology, flows = directory / "topology.yaml", directory / "workload.csv"
    run_directory = f"--run-dir={directory / 'run'}"
    topology.write_text(run_suvi("generate", *case.shape, f"--base-port={options.base_port}"))
    flows.write_text(run_suvi("workload", *case.workload, f"--topology={topology}",
                              f"--seed={seed}"))
    try:
        run_suvi("up", topology, run_directory,
                 *(f"--set={setting}" for setting in case.settings + options.settings))
        with run_busy_loops(case.busy_loop_count, cpus):
            run_suvi("run", f"--flows={flows}", f"--output-dir={directory / 'result'}",
                     run_directory)
    finally:
        run_suvi("down", run_directory)
    return Result(directory / "result")


def summarize_run(case: Case, result: Result) -> dict[str, Any]:
    summary = result.summary
    switches = summary["switches"]
    figures = {
        "probe_period_s": summary["probe_period_s"],
        "lost": summary["packets"]["sent"] - summary["packets"]["received"],
        # Release 0.1 ends a session whenever a link goes down.
        "session_resets": switches.get("session_resets", switches["link_down_count"]),
        "links_down": switches["link_down_count"],
        "resent_share": round(switches["retransmitted_byte_share"], 5),
        "longest_gap_s": round(summary["failover"]["longest_delivery_gap_s"], 3),
        "duration_s": round(summary["duration_s"], 1),
        "achieved_mbps": round(summary["load"]["achieved_bps"] / 1e6),
        "peak_achieved_mbps": round(summary["load"]["peak_achieved_bps"] / 1e6),
        "peak_offered_mbps": round(summary["load"]["peak_offered_bps"] / 1e6)}
    limits = {"lost": 0, "session_resets": 0, "resent_share": case.max_resent_share,
              "longest_gap_s": case.max_gap_s}
    return figures | {"problems": result.describe_problems() + [
        f"{name} exceeds {limit}" for name, limit in limits.items() if figures[name] > limit]}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    names = ["neighbors", "one-core", "overload", "probes"]
    parser.add_argument("--measure", nargs="+", choices=names, default=names)
    parser.add_argument("--runs", type=int, default=3, help="of each case")
    parser.add_argument("--duration-s", type=float, default=6, help="of the paced workloads")
    parser.add_argument("--link-rates", nargs="+", default=["10Mbit", "20Mbit"],
                        help="of the overload, in rising order")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", dest="settings")
    parser.add_argument("--suvi", type=Path, default=DEFAULT_PROGRAM, help="the program to measure")
    parser.add_argument("--base-port", type=int, default=11000, help="first UDP port")
    parser.add_argument("--output-dir", type=Path, help="keep every run's files here")
    return parser.parse_args()


def main() -> int:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    options = parse_options()
    has_problem = False
    with tempfile.TemporaryDirectory() as temporary_directory:
        for measurement in options.measure:
            for seed in range(1, options.runs + 1):
                best_mbps = 0
                for case in list_cases(options)[measurement]:
                    directory = options.output_dir or Path(temporary_directory)
                    result = run_case(options, case, seed, directory / f"{case.name}-{seed}")
                    figures = summarize_run(case, result)
                    best_mbps = max(best_mbps, figures["achieved_mbps"])
                    if (measurement == "overload"
                            and figures["achieved_mbps"] < MIN_THROUGHPUT_SHARE * best_mbps):
                        figures["problems"].append(f"throughput fell from {best_mbps} Mbit/s")
                    print(json.dumps({"case": case.name, "seed": seed} | figures), flush=True)
                    has_problem |= bool(figures["problems"])
    return int(has_problem)


if __name__ == "__main__":
    sys.exit(main())
