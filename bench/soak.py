#!/usr/bin/python3
"""Runs one fabric under load and random faults for a long time, and tracks its switches' memory.

Each round is one `suvi run` with a new seed. Only switches whose name ends in an odd digit are
killed, so the other processes live for the whole soak, and a leak in them accumulates. The exit
status is 1 if a round breaks a promise.
"""

import argparse
import json
import random
import re
import statistics
import subprocess
import sys
import time
from pathlib import Path

from experiment import DEFAULT_PROGRAM

SHAPE = ["--pods", "3", "--tors-per-pod", "2", "--aggs-per-pod", "2", "--spines-per-plane", "2",
         "--hosts-per-rack", "2", "--link-rate", "50Mbit", "--set", "probe_period=20ms"]
ROUND_S = 30
FAULT_INTERVAL_S = 1.0


def run_suvi(suvi: Path, *arguments: object) -> str:
    return subprocess.run([str(suvi), *map(str, arguments)], check=True, text=True,
                          stdout=subprocess.PIPE, timeout=120).stdout


def draw_faults(seed: int, switches: list[str], links: list[str]) -> str:
    """Returns a fault file in which each fault is repaired before the next one begins."""
    generator = random.Random(seed)
    restartable = [name for name in switches if int(name[-1]) % 2 == 1]
    choices = [(restartable, "kill,", "restart,"), (restartable, "kill,", "wipe,"),
               (switches, "pause,", "resume,"), (links, "cut,", "heal,"),
               (links, "cut-one-way,", "heal,"), (links, "set-loss,0.1", "set-loss,0"),
               (links, "set-delay,5ms", "set-delay,100us")]
    rows = ["at_s,target,action,value"]
    for index in range(1, int(ROUND_S / FAULT_INTERVAL_S)):
        targets, fault, repair = generator.choice(choices)
        target = generator.choice(targets)
        start_s = index * FAULT_INTERVAL_S
        repair_s = start_s + generator.uniform(0.05, 0.9) * FAULT_INTERVAL_S
        rows += [f"{start_s:.3f},{target},{fault}", f"{repair_s:.3f},{target},{repair}"]
    return "\n".join(rows) + "\n"


def read_resident_kib(pid: int) -> int:
    match = re.search(r"VmRSS:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())
    assert match is not None
    return int(match.group(1))


def format_memory(initial_pids: dict[str, int], current_pids: dict[str, int]) -> str:
    """Formats each tier's mean and maximum resident KiB, over the never-restarted processes."""
    columns = []
    for tier in ("tor", "agg", "spine"):
        sizes = [read_resident_kib(pid) for name, pid in current_pids.items()
                 if name.startswith(tier) and pid == initial_pids[name]]
        columns.append(f"{statistics.mean(sizes):.0f},{max(sizes)}")
    return ",".join(columns)


def run_soak(suvi: Path, directory: Path, duration_s: float) -> bool:
    """Prints one CSV row for each round, and returns whether all rounds kept the promises."""
    def get_pids() -> dict[str, int]:
        status = json.loads(run_suvi(suvi, "status", "--json", "--run-dir", directory))
        return {switch["name"]: switch["pid"] for switch in status["switches"]}

    stats = json.loads(run_suvi(suvi, "stats", "--json", "--run-dir", directory))
    links = [f"{link['from']}:{link['to']}" for link in stats["links"]]
    initial_pids = get_pids()
    start_time = time.monotonic()
    seed = 0
    has_passed = True
    print("elapsed_s,seed,exit_status,packets,tor_mean_kib,tor_max_kib,agg_mean_kib,agg_max_kib,"
          "spine_mean_kib,spine_max_kib")
    while time.monotonic() - start_time < duration_s:
        seed += 1
        flows, faults = directory / "flows.csv", directory / "faults.csv"
        flows.write_text(run_suvi(
            suvi, "workload", ("storage", "uniform")[seed % 2], "--topology",
            directory / "fabric.yaml", "--load", 0.5, "--duration", f"{ROUND_S}s", "--seed", seed))
        faults.write_text(draw_faults(seed, list(initial_pids), links))
        output_directory = directory / f"round-{seed}"
        result = subprocess.run(
            [suvi, "run", "--run-dir", directory, "--flows", flows, "--faults", faults,
             "--output-dir", output_directory], capture_output=True, text=True, timeout=600)
        if result.returncode != 0:
            has_passed = False
            print(result.stdout, result.stderr, file=sys.stderr, flush=True)
        summary = json.loads((output_directory / "summary.json").read_text())
        print(f"{time.monotonic() - start_time:.0f},{seed},{result.returncode},"
              f"{summary['packets']['sent']},{format_memory(initial_pids, get_pids())}", flush=True)
    return has_passed


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--suvi", type=Path, default=DEFAULT_PROGRAM)
    parser.add_argument("--output-dir", type=Path, default=Path("results/soak"))
    parser.add_argument("--minutes", type=float, default=30)
    parser.add_argument("--base-port", type=int, default=19500)
    options = parser.parse_args()
    directory = options.output_dir
    directory.mkdir(parents=True, exist_ok=True)
    topology = directory / "fabric.yaml"
    topology.write_text(
        run_suvi(options.suvi, "generate", *SHAPE, "--base-port", options.base_port))
    run_suvi(options.suvi, "up", topology, "--run-dir", directory)
    try:
        return 0 if run_soak(options.suvi, directory, options.minutes * 60) else 1
    finally:
        run_suvi(options.suvi, "down", "--run-dir", directory)


if __name__ == "__main__":
    sys.exit(main())
