#!/usr/bin/env python3
"""Measure how much the preset `small` carries on this machine's cores, with stream hosts.

`saturation` sends an inter-pod permutation on links that are too fast to limit it, and prints the
goodput. `storage` offers storage traffic at 80% load. A rate holds if the hosts receive 99% of the
load on schedule, the probes keep their period, and no promise fails.
"""

import argparse
import csv
import json
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from experiment import DEFAULT_PROGRAM, compute_p99, get_completion_time

HOST_COUNT = 64
MAX_SMALL_FLOW_BYTES = 32_000


def read_busy_seconds(process_ids: list[int]) -> float:
    return 1e-9 * sum(int(path.read_text().split()[0]) for process_id in process_ids
                      for path in Path(f"/proc/{process_id}/task").glob("*/schedstat"))


def run_workload(options: argparse.Namespace, rate: str, workload: list[str]) -> tuple[Any, float]:
    """Return the run's summary with `small_p99_s`, and the switches' CPU seconds."""
    def run_suvi(*arguments: object) -> str:
        result = subprocess.run([str(options.suvi), *map(str, arguments)], text=True,
                                capture_output=True, check=False)
        # A broken promise has status 1.
        if result.returncode not in (0, 1):
            raise RuntimeError(result.stderr)
        return result.stdout

    with tempfile.TemporaryDirectory(dir="/dev/shm") as name:
        directory = Path(name)
        topology, flows = directory / "topology.yaml", directory / "flows.csv"
        run_directory = f"--run-dir={directory / 'run'}"
        topology.write_text(run_suvi("generate", "--preset=small", f"--link-rate={rate}",
                                     *(f"--set={setting}" for setting in options.settings)))
        flows.write_text(run_suvi("workload", *workload, f"--topology={topology}",
                                  f"--packet-bytes={options.packet_bytes}"))
        try:
            run_suvi("up", topology, run_directory)
            status = json.loads(run_suvi("status", "--json", run_directory))
            process_ids = [switch["pid"] for switch in status["switches"]]
            start_s = read_busy_seconds(process_ids)
            run_suvi("run", f"--flows={flows}", f"--output-dir={directory / 'out'}", run_directory)
            busy_s = read_busy_seconds(process_ids) - start_s
            summary = json.loads((directory / "out/summary.json").read_text())
            with (directory / "out/flows.csv").open() as file:
                summary["small_p99_s"] = compute_p99(
                    get_completion_time(flow) for flow in csv.DictReader(file)
                    if int(flow["size_bytes"]) <= MAX_SMALL_FLOW_BYTES)
            return summary, busy_s
        finally:
            run_suvi("down", run_directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", choices=("saturation", "storage"))
    parser.add_argument("rates", nargs="+", metavar="LINK_RATE")
    parser.add_argument("--suvi", type=Path, default=DEFAULT_PROGRAM, help="the program to measure")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", dest="settings")
    parser.add_argument("--flow-mb", type=int, default=150, help="for saturation")
    parser.add_argument("--duration", default="2s", help="for storage")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--packet-bytes", type=int, default=1400)
    options = parser.parse_args()
    is_saturation = options.workload == "saturation"
    workload = (["permutation", "--inter-pod", f"--size={options.flow_mb}MB"] if is_saturation
                else ["storage", "--load=0.8", f"--duration={options.duration}"])
    for rate in options.rates:
        summary, busy_s = run_workload(options, rate, [*workload, f"--seed={options.seed}"])
        problems = [name for name, verdict in summary["promises"].items() if verdict == "fail"]
        problems += ["incomplete"] * (summary["flows"]["completed"] < summary["flows"]["total"])
        problems += ["cpu_limited"] * summary["cpu_limited"]
        times = summary["fct_s"]
        result = (f"{8e-3 * HOST_COUNT * options.flow_mb / times['max']:.1f}Gbit/s" if is_saturation
                  else f"on_schedule={summary['load']['achieved_share']:.3f} "
                  f"p50={1e3 * times['p50']:.2f}ms "
                  f"small_p99={1e3 * summary['small_p99_s']:.1f}ms")
        print(rate, *options.settings, result,
              f"{1e6 * busy_s / summary['packets']['sent']:.1f}us/packet", *problems, flush=True)


if __name__ == "__main__":
    main()
