#!/usr/bin/env python3
"""Counts the instructions for each delivered packet in a short simulated swing.

Cachegrind's count does not depend on the machine's load, so it shows a change of 1% that CPU time
hides. The exit status is 1 if the count is over 3% above the recorded one.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from experiment import DEFAULT_PROGRAM

# For the release build with GCC 12 on x86-64. Raising it takes a line in
# journal/instruction-count.md.
RECORDED_INSTRUCTIONS_PER_PACKET = 30141
TOLERANCE = 0.03


def count_instructions_per_packet(suvi: Path, directory: Path) -> float:
    def write_output(name: str, *arguments: str) -> None:
        (directory / name).write_bytes(subprocess.check_output([suvi, *arguments], cwd=directory))

    write_output("fabric.yaml", "generate", "--preset=reference", "--pods=2",
                 "--set=probe_period=50ms", "--set=batch_interval=25ms",
                 "--set=max_probe_period=50ms")
    write_output("flows.csv", "workload", "swing", "--topology=fabric.yaml", "--duration=2s",
                 "--open-flows=10000", "--seed=1")
    # Cachegrind counts `rep movsb` once for each byte.
    environment = os.environ | {"GLIBC_TUNABLES": "glibc.cpu.x86_rep_movsb_threshold=1000000000"}
    subprocess.run(["valgrind", "--tool=cachegrind", "--cache-sim=no", "--log-file=valgrind.log",
                    "--cachegrind-out-file=counts", suvi, "simulate", "fabric.yaml",
                    "--flows=flows.csv", "--machine-model", "--jobs=1", "--output-dir=result"],
                   cwd=directory, env=environment, stdout=subprocess.DEVNULL, check=True)
    summary = json.loads((directory / "result/summary.json").read_text())
    if summary["flows"]["completed"] != summary["flows"]["total"]:
        sys.exit("the simulated swing left flows incomplete")
    instruction_count = int((directory / "counts").read_text().rpartition("summary:")[2])
    return instruction_count / int(summary["packets"]["received"])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--suvi", type=Path, default=DEFAULT_PROGRAM, help="the program to measure")
    parser.add_argument("--output-dir", type=Path, help="keeps `counts`, for cg_annotate")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = options.output_dir or Path(temporary_directory)
        directory.mkdir(parents=True, exist_ok=True)
        count = count_instructions_per_packet(options.suvi.resolve(), directory)
    increase = count / RECORDED_INSTRUCTIONS_PER_PACKET - 1
    print(f"{count:.0f} instructions for each delivered packet (simulated): {increase:+.1%} "
          f"against the recorded {RECORDED_INSTRUCTIONS_PER_PACKET}; the limit is {TOLERANCE:+.0%}")
    return int(increase > TOLERANCE)


if __name__ == "__main__":
    sys.exit(main())
