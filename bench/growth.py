#!/usr/bin/env python3
"""Measures how the commands' CPU time and memory grow with their input, and how fast they refuse
input beyond the limits.

files    generate, validate and workload, for the reference input and ten times that
run      run and report on real switches, for 400,000 flows and ten times that
loading  validate for 4 million rows, plain and with every field quoted and textual ids
limits   input just beyond each limit

Prints a Markdown table for each measurement. The exit status is 1 if a target is missed.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

from experiment import DEFAULT_PROGRAM

# For ten times the input. The margin covers sorting, and tables that outgrow the caches.
MAX_GROWTH_FACTOR = 15
MAX_LOADING_S = 3
MAX_REFUSAL_S = 5
BAD_INPUT_STATUS = 2
FLOW_HEADER = "flow_id,start_s,src_host,dst_host,size_bytes\n"
# The reference fabric, and one with ten times its links and about ten times its hosts.
SHAPES = {1: "", 10: "--pods=64 --tors-per-pod=48 --aggs-per-pod=15 --spines-per-plane=16 "
                     "--hosts-per-rack=13"}


class Cost(NamedTuple):
    wall_s: float
    cpu_s: float
    peak_mb: float


class Bench:
    """Runs suvi with its files in `directory`."""

    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self.options = options
        self.directory = directory
        self.has_missed_target = False

    def run_suvi(self, *arguments: str, output_name: str = "command.out",
                 expected_status: int = 0) -> Cost:
        start_time = time.monotonic()
        error_path = self.directory / "command.err"
        with (self.directory / output_name).open("w") as output, error_path.open("w") as errors:
            process = subprocess.Popen([self.options.suvi.absolute(), *arguments],
                                       cwd=self.directory, stdout=output, stderr=errors)
            _, status, usage = os.wait4(process.pid, 0)
        if (exit_status := os.waitstatus_to_exitcode(status)) != expected_status:
            sys.exit(f"suvi {' '.join(arguments)} exited with {exit_status}, expected "
                     f"{expected_status}:\n{error_path.read_text()}")
        return Cost(time.monotonic() - start_time, usage.ru_utime + usage.ru_stime,
                    usage.ru_maxrss * 1024 / 1e6)

    def generate_open_flows(self, topology: str, flow_count: int, duration_s: int) -> Cost:
        return self.run_suvi("workload", "swing", f"--topology={topology}", "--period=1s",
                             f"--duration={duration_s}s", f"--open-flows={flow_count}",
                             output_name="flows.csv")

    def print_row(self, cells: list[str], is_met: bool) -> None:
        self.has_missed_target |= not is_met
        print("|", " | ".join([*cells, "met" if is_met else "**missed**"]), "|", flush=True)

    def print_growth(self, measure: Callable[[int], dict[str, Cost]]) -> None:
        """`measure` takes the scale of the input, and returns the cost of each command."""
        print_header("Command and usual input", "CPU, s", "At 10x", "Factor", "Memory, MB",
                     "At 10x", "Factor", f"At most {MAX_GROWTH_FACTOR}")
        usual_costs, large_costs = measure(1), measure(10)
        for label, usual in usual_costs.items():
            large = large_costs[label]
            cpu_factor, memory_factor = large.cpu_s / usual.cpu_s, large.peak_mb / usual.peak_mb
            self.print_row([label, f"{usual.cpu_s:.2f}", f"{large.cpu_s:.2f}", f"{cpu_factor:.1f}",
                            f"{usual.peak_mb:.0f}", f"{large.peak_mb:.0f}", f"{memory_factor:.1f}"],
                           max(cpu_factor, memory_factor) <= MAX_GROWTH_FACTOR)


def print_header(*titles: str) -> None:
    print("\n|", " | ".join(titles), "|\n" + "|---" * len(titles) + "|")


def measure_files(bench: Bench) -> None:
    def measure(scale: int) -> dict[str, Cost]:
        return {
            "`generate --explicit`, 6,144 links": bench.run_suvi(
                "generate", "--preset=reference", "--explicit", *SHAPES[scale].split(),
                output_name="fabric.yaml"),
            "`validate`, 6,144 links": bench.run_suvi("validate", "fabric.yaml"),
            "`workload swing`, 4,096 hosts and 4 million flows":
                bench.generate_open_flows("fabric.yaml", 4_000_000 * scale, 20),
            "`validate`, 4 million flows": bench.run_suvi("validate", "flows.csv"),
        }
    bench.print_growth(measure)


def measure_run(bench: Bench) -> None:
    def measure(scale: int) -> dict[str, Cost]:
        bench.run_suvi("generate", "--preset=small", f"--base-port={bench.options.base_port}",
                       "--link-rate=50Mbit", output_name="fabric.yaml")
        bench.run_suvi("workload", "bursts", "--topology=fabric.yaml", "--load=0.2",
                       "--period=800us", f"--duration={5 * scale}s", output_name="flows.csv")
        bench.run_suvi("up", "fabric.yaml", "--run-dir=run", "--set=probe_period=20ms")
        try:
            cost = bench.run_suvi("run", "--flows=flows.csv", "--output-dir=result",
                                  "--run-dir=run")
        finally:
            bench.run_suvi("down", "--run-dir=run")
        return {"`run`, 400,000 flows in 5 s": cost,
                "`report` of that run": bench.run_suvi("report", "result")}
    bench.print_growth(measure)


def measure_loading(bench: Bench) -> None:
    bench.run_suvi("generate", "--preset=reference", output_name="fabric.yaml")
    bench.generate_open_flows("fabric.yaml", 4_000_000, 20)
    with (open(bench.directory / "flows.csv") as rows,
          open(bench.directory / "quoted.csv", "w") as output):
        output.write(next(rows))
        output.writelines('"replica-' + row[:-1].replace(",", '","') + '"\n' for row in rows)
    print_header("4 million rows", "Wall time of three runs, s", f"Under {MAX_LOADING_S} s")
    for label, name in [("As generated", "flows.csv"), ("Quoted, with textual ids", "quoted.csv")]:
        times = [bench.run_suvi("validate", name).wall_s for _ in range(3)]
        bench.print_row([label, ", ".join(f"{time_s:.1f}" for time_s in times)],
                        max(times) < MAX_LOADING_S)


def format_chain(switch_count: int, rack_count: int) -> str:
    """Returns a topology file whose switches form one chain."""
    return "\n".join([
        "version: 1", "defaults: {link_rate: 1Mbit, host_link_rate: 1Mbit}", "switches:",
        *(f"- {{name: s{index}{', hosts: 1' * (index < rack_count)}}}"
          for index in range(switch_count)),
        "links:", *(f"- s{index - 1}:s{index}" for index in range(1, switch_count))])


def create_excessive_inputs(directory: Path) -> Iterator[tuple[str, list[str]]]:
    """Yields the name of each limit, and the arguments of a command that exceeds it."""
    for label, options in {
        "64 links of one switch": "--pods=65",
        "128 hosts of one rack": "--hosts-per-rack=129",
        "100 Tbit/s": "--link-rate=101Tbit",
        "10 s of link delay": "--link-delay=11s",
    }.items():
        yield label, ["generate", "--preset=small", *options.split()]
    for name, options in {
        "swing": "--open-flows=100000001 --duration=1h", "storage": "--duration=240h",
        "bursts": "--period=1ms --duration=25s", "uniform": "--period=1ms --duration=25s",
        "all-to-all": "--steps=200", "all-reduce": "--steps=24415",
        "permutation": "--steps=24415", "incast": "--steps=24421", "mixed": "--duration=240h",
    }.items():
        yield (f"100 million flows, `workload {name}`",
               ["workload", name, "--topology=fabric.yaml", *options.split()])

    def validate_text(name: str, *parts: str) -> list[str]:
        with open(directory / name, "w") as file:
            file.writelines(parts)
        return ["validate", name]

    for label, switch_count, rack_count in [("8,192 switches", 8193, 1),
                                            ("4,096 racks", 4097, 4097),
                                            ("15 links of a path", 17, 1)]:
        yield label, validate_text("large.yaml", format_chain(switch_count, rack_count))
    yield "8 MiB of topology", validate_text("large.yaml", "# comment\n" * (1 << 20))
    yield "10 days", validate_text("large.csv", FLOW_HEADER, "0,864001,0,1,1\n")
    yield "2^32 - 1 packets", validate_text("large.csv", FLOW_HEADER, f"0,0,0,1,{1400 << 32}\n")
    yield "100 million rows", validate_text("large.csv", FLOW_HEADER,
                                            *["10,0,0,1,1\n" * 100_000] * 1001)
    os.truncate(directory / "large.csv", (4 << 30) + 1)
    yield "4 GiB of CSV", ["validate", "large.csv"]


def measure_limits(bench: Bench) -> None:
    bench.run_suvi("generate", "--preset=reference", output_name="fabric.yaml")
    print_header("Limit", "Refused in, s", "Message", f"Under {MAX_REFUSAL_S} s")
    for label, arguments in create_excessive_inputs(bench.directory):
        wall_s = bench.run_suvi(*arguments, expected_status=BAD_INPUT_STATUS).wall_s
        message = (bench.directory / "command.err").read_text().partition("\n")[0]
        bench.print_row([label, f"{wall_s:.2f}", message], wall_s < MAX_REFUSAL_S)


MEASUREMENTS = {"files": measure_files, "run": measure_run, "loading": measure_loading,
                "limits": measure_limits}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--measure", nargs="+", choices=MEASUREMENTS, default=list(MEASUREMENTS))
    parser.add_argument("--suvi", type=Path, default=DEFAULT_PROGRAM)
    parser.add_argument("--base-port", type=int, default=11000)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        bench = Bench(options, Path(directory))
        for name in options.measure:
            MEASUREMENTS[name](bench)
    return int(bench.has_missed_target)


if __name__ == "__main__":
    sys.exit(main())
