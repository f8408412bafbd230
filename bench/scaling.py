#!/usr/bin/env python3
"""Measures how the start, the idle cost and the recovery from failures grow with a fabric.

Each fabric has the pods of the `large` preset, the probe period that `auto` gives it, and links
that carry 30 KB in a period. It loses a spine, then a pod, then a plane. Each failure is observed
until its links have been removed. The last column is the exponent of a least-squares fit to the
number of links. The default series needs 32 cores, 100 GB and about 10 minutes.
"""

import argparse
import ctypes
import json
import math
import os
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from experiment import DEFAULT_PROGRAM

LIBC = ctypes.CDLL(None)
TORS_PER_POD = 32
PLANE_COUNT = 16
LINKS_PER_POD = PLANE_COUNT * (TORS_PER_POD + 16)
PORTS_PER_POD = 2 * LINKS_PER_POD + 16 * TORS_PER_POD
PERIOD_BYTES = 30_000
HOLD_PERIODS = 32
SAMPLE_PERIODS = 4
# The floods of a start look like overload, whose effects last for 64 periods.
WARMUP_SAMPLE_COUNT = 18
IDLE_SAMPLE_COUNT = 4
FAILURE_SAMPLE_COUNT = 18
# A fabric has settled once its CPU use stays below this multiple of the idle use.
SETTLED_FACTOR = 1.25
FAILURES: dict[str, Callable[[str], bool]] = {
    "spine": lambda name: name == "spine-0-0",
    "pod": lambda name: name.startswith(("tor-1-", "agg-1-")),
    "plane": lambda name: name.startswith("spine-1-") or (name.startswith("agg-")
                                                          and name.endswith("-1")),
}


def get_cpu_clock(pid: int) -> int:
    clock = ctypes.c_int()
    if error := LIBC.clock_getcpuclockid(pid, ctypes.byref(clock)):
        raise OSError(error, f"clock_getcpuclockid({pid}): {os.strerror(error)}")
    return clock.value


class Fabric:
    def __init__(self, options: argparse.Namespace, pod_count: int, directory: Path) -> None:
        self.program: Path = options.suvi
        self.environment = os.environ | {"SUVI_RUN_DIR": str(directory / "run")}
        ports_per_core = pod_count * PORTS_PER_POD / len(os.sched_getaffinity(0))
        self.period_s = round(max(0.05 * ports_per_core / 512, 0.05), 3)
        self.topology_path = directory / "fabric.yaml"
        self.topology_path.write_text(self.run_suvi(
            "generate", "--preset=reference", f"--pods={pod_count}",
            f"--tors-per-pod={TORS_PER_POD}", f"--aggs-per-pod={PLANE_COUNT}",
            "--spines-per-plane=16", "--hosts-per-rack=16", f"--base-port={options.base_port}",
            f"--link-rate={8 * PERIOD_BYTES / self.period_s:.0f}bit",
            f"--set=hold_timeout={HOLD_PERIODS * self.period_s:.3f}s"))
        self.pids: dict[str, int] = {}

    def run_suvi(self, *arguments: object) -> str:
        return subprocess.run([self.program, *map(str, arguments)], env=self.environment,
                              stdout=subprocess.PIPE, text=True, check=True).stdout

    def read_json(self, command: str) -> Any:
        return json.loads(self.run_suvi(command, "--json"))

    def read_cpu_s(self) -> float:
        """Return the CPU time of all threads of the running switches."""
        return sum(map(time.clock_gettime, map(get_cpu_clock, self.pids.values())))

    def read_memory_mb(self, prefix: str) -> list[float]:
        """Return the anonymous memory of each switch whose name has `prefix`."""
        return [int(Path(f"/proc/{pid}/status").read_text().split("RssAnon:")[1].split()[0]) / 1e3
                for name, pid in self.pids.items() if name.startswith(prefix)]

    def read_file_gb(self) -> float:
        """Return the space of the run directory's files, which is RAM too."""
        usage = subprocess.check_output(["du", "-sLk", self.environment["SUVI_RUN_DIR"]], text=True)
        return int(usage.split()[0]) * 1024 / 1e9

    def sample_cpu(self, sample_count: int) -> list[float]:
        """Return the CPU seconds per period, for each SAMPLE_PERIODS."""
        start_s = time.monotonic()
        samples = [(start_s, self.read_cpu_s())]
        for index in range(1, sample_count + 1):
            time.sleep(max(start_s + index * SAMPLE_PERIODS * self.period_s - time.monotonic(), 0))
            samples.append((time.monotonic(), self.read_cpu_s()))
        return [(last[1] - first[1]) / (last[0] - first[0]) * self.period_s
                for first, last in zip(samples, samples[1:])]

    def count_down_transitions(self) -> int:
        return sum(link["down_transitions"] for link in self.read_json("stats")["links"]
                   if link["from"] in self.pids and link["to"] in self.pids)


def measure_failure(fabric: Fabric, name: str, idle_s: float) -> dict[str, float]:
    for victim in [switch for switch in fabric.pids if FAILURES[name](switch)]:
        os.kill(fabric.pids.pop(victim), signal.SIGKILL)
    samples = fabric.sample_cpu(FAILURE_SAMPLE_COUNT)
    # The killed switches no longer count.
    idle_s = min(idle_s, statistics.median(samples[-IDLE_SAMPLE_COUNT:]))
    busy_count = max((index + 1 for index, sample in enumerate(samples)
                      if sample > SETTLED_FACTOR * idle_s), default=0)
    period_count = FAILURE_SAMPLE_COUNT * SAMPLE_PERIODS
    total_s = SAMPLE_PERIODS * sum(samples)
    return {f"{name.capitalize()} lost: CPU s in {period_count} periods": total_s,
            f"{name.capitalize()} lost: of that, above idle": total_s - period_count * idle_s,
            f"{name.capitalize()} lost: periods to settle": SAMPLE_PERIODS * busy_count}


def measure_fabric(fabric: Fabric, failures: list[str]) -> dict[str, float]:
    start_s = time.monotonic()
    fabric.run_suvi("up", fabric.topology_path, "--timeout=200s")
    results = {"Start, s": time.monotonic() - start_s}
    status = fabric.read_json("status")
    fabric.pids = {switch["name"]: switch["pid"] for switch in status["switches"]}
    fabric.period_s = status["probe_period_s"]
    results |= {"Start, CPU s": fabric.read_cpu_s(), "Probe period, s": fabric.period_s}
    fabric.sample_cpu(WARMUP_SAMPLE_COUNT)
    idle_s = statistics.median(fabric.sample_cpu(IDLE_SAMPLE_COUNT))
    results |= {"Idle CPU s per period": idle_s,
                "Idle CPU us per period and switch": 1e6 * idle_s / len(fabric.pids),
                "Memory, GB": sum(fabric.read_memory_mb("")) / 1e3,
                "Files, GB": fabric.read_file_gb()}
    for role in ("tor", "agg", "spine"):
        results[f"Memory of each {role}, MB"] = statistics.mean(fabric.read_memory_mb(role))
    for name in failures:
        results |= measure_failure(fabric, name, idle_s)
    return results | {"Down transitions of healthy links": fabric.count_down_transitions()}


def format_exponent(pod_counts: list[int], values: list[float]) -> str:
    if len(values) < 2 or min(values) <= 0:
        return ""
    fit = statistics.linear_regression(list(map(math.log, pod_counts)), list(map(math.log, values)))
    return f"{fit.slope:.2f}"


def print_table(columns: dict[int, dict[str, float]]) -> None:
    pod_counts = list(columns)
    print("| Racks |", *(f"{TORS_PER_POD * count} |" for count in pod_counts), "Exponent |")
    print("|---" * (len(columns) + 2) + "|")
    print("| Links |", *(f"{LINKS_PER_POD * count} |" for count in pod_counts), "|")
    for row in columns[pod_counts[0]]:
        values = [column[row] for column in columns.values()]
        print(f"| {row} |", *(f"{value:.3g} |" for value in values),
              format_exponent(pod_counts, values), "|")
    print(flush=True)


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--racks", type=int, nargs="+", default=[512, 1024, 2048, 4096],
                        help=f"multiples of {TORS_PER_POD}")
    parser.add_argument("--failures", nargs="*", choices=list(FAILURES), default=list(FAILURES))
    parser.add_argument("--base-port", type=int, default=11000, help="first UDP port")
    parser.add_argument("--suvi", type=Path, default=DEFAULT_PROGRAM, help="the program to measure")
    options = parser.parse_args()
    columns: dict[int, dict[str, float]] = {}
    for pod_count in (rack_count // TORS_PER_POD for rack_count in options.racks):
        with tempfile.TemporaryDirectory(prefix="suvi-scaling-") as directory:
            fabric = Fabric(options, pod_count, Path(directory))
            try:
                columns[pod_count] = measure_fabric(fabric, options.failures)
            finally:
                fabric.run_suvi("down")
        print_table(columns)


if __name__ == "__main__":
    main()
