#!/usr/bin/env python3
"""Run one machine's part of a measurement on several machines.

Give every machine the same arguments but --machine, and the same key file:

    bench/one_machine.py training --machines 10.0.0.1,10.0.0.2 --machine 10.0.0.1 \\
        --key-file suvi.key --start-at 1800000000 --output-dir part

Each generates the same topology and flows, starts its switches, sends from --start-at on, and stops
them. Then copy every machine's part/result to one place, and print the figures:

    suvi report result-* --summary merged.json && bench/one_machine.py figures merged.json
"""

import argparse
import csv
import json
import random
import statistics
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from experiment import DEFAULT_PROGRAM, FLOW_COLUMNS, FlowRow
from figures import Figure, FigureTable

RING_SIZE = 128
# The share of the hosts that train, each at line rate.
TRAINING_LOAD = 0.55
STEP_S = 1.5
STEP_COUNT = 6
# Of a 1,442-byte frame.
PAYLOAD_SHARE = 1400 / 1442


def run_suvi(options: argparse.Namespace, *arguments: object, output: Path | None = None) -> None:
    """A broken promise is a result, not an error."""
    process = subprocess.run([str(word) for word in (options.suvi, *arguments)],
                             stdout=output.open("w") if output else None)
    if process.returncode not in (0, 1):
        sys.exit(f"suvi {arguments[0]} exited with {process.returncode}")


def list_training_flows(hosts: list[int], host_rate_bps: float, seed: int) -> Iterator[FlowRow]:
    """Yield independent rings, whose first steps start at random times within one step."""
    generator = random.Random(seed)
    training_hosts = generator.sample(hosts, round(TRAINING_LOAD * len(hosts)))
    ring_count = max(len(training_hosts) // RING_SIZE, 1)
    for ring_index in range(ring_count):
        ring = training_hosts[ring_index::ring_count]
        start_s = generator.uniform(0, STEP_S)
        for step in range(STEP_COUNT):
            for source, destination in zip(ring, ring[1:] + ring[:1]):
                yield dict(start_s=0 if step else f"{start_s:.6f}", src_host=source,
                           dst_host=destination, job=f"ring-{ring_index}-step-{step}",
                           size_bytes=int(STEP_S * host_rate_bps / 8 * PAYLOAD_SHARE),
                           after=f"@ring-{ring_index}-step-{step - 1}" if step else "")


def write_flows(options: argparse.Namespace, topology_path: Path, flow_path: Path) -> None:
    if options.workload == "swing":
        run_suvi(options, "workload", "swing", f"--topology={topology_path}", "--period=4s",
                 f"--duration={options.duration}", f"--plateau={options.plateau}",
                 f"--open-flows={options.open_flows}", f"--seed={options.seed}", output=flow_path)
        return
    # A permutation of one second names every host, and its sizes give the hosts' rate.
    run_suvi(options, "workload", "permutation", f"--topology={topology_path}", "--duration=1s",
             output=flow_path)
    with flow_path.open() as file:
        rows = list(csv.DictReader(file))
    flows = list_training_flows(sorted(int(row["src_host"]) for row in rows),
                                8 * int(rows[0]["size_bytes"]) / PAYLOAD_SHARE, options.seed)
    with flow_path.open("w", newline="") as file:
        writer = csv.DictWriter(file, FLOW_COLUMNS)
        writer.writeheader()
        writer.writerows(flow | dict(flow_id=index) for index, flow in enumerate(flows))


def run_part(options: argparse.Namespace) -> None:
    directory: Path = options.output_dir
    directory.mkdir(parents=True, exist_ok=True)
    topology_path, flow_path = directory / "fabric.yaml", directory / "flows.csv"
    run_suvi(options, "generate", f"--preset={options.preset}", f"--machines={options.machines}",
             f"--key-file={options.key_file.resolve()}", *(f"--{text}" for text in options.shape),
             *(f"--set={text}" for text in options.settings), output=topology_path)
    write_flows(options, topology_path, flow_path)
    run_directory, machine = f"--run-dir={directory / 'run'}", f"--machine={options.machine}"
    try:
        run_suvi(options, "up", topology_path, machine, run_directory, "--timeout=60s")
        run_suvi(options, "run", f"--flows={flow_path}", f"--output-dir={directory / 'result'}",
                 f"--start-at={options.start_at}", machine, run_directory,
                 *([f"--faults={options.faults}"] if options.faults else []))
    finally:
        run_suvi(options, "down", run_directory)


def list_figures(summary: Any) -> Iterator[Figure]:
    ratios = [job["duration_s"] / job["lower_bound_s"] for job in summary["jobs"]
              if job["name"].startswith("ring-") and job["duration_s"]]
    if ratios:
        yield Figure("step / bound, median", statistics.median(ratios), 1.12)
        yield Figure("step / bound, worst", max(ratios), 1.5)
    flows, switches = summary["flows"], summary["switches"]
    yield Figure("incomplete flows", flows["total"] - flows["completed"], 0)
    yield Figure("bytes resent (%)", 100 * switches["retransmitted_byte_share"], 0.3)
    # Release 0.1.0 ends a session whenever a link goes down.
    yield Figure("session resets", switches.get("session_resets", switches["link_down_count"]), 0)


def print_figures(options: argparse.Namespace) -> None:
    summary = json.loads(options.summary.read_text())
    table = FigureTable()
    table.add_figures(list_figures(summary))
    print(FigureTable.format_header(), *table.format_lines(), sep="\n")
    for key in ("promises", "probe_period_s", "batch_interval_s", "cpu_limited",
                "underlay_limited", "load"):
        print(f"  {key}: {summary.get(key)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="workload", required=True)
    commands.add_parser("figures").add_argument("summary", type=Path)
    for workload in ("training", "swing"):
        command = commands.add_parser(workload)
        command.add_argument("--machines", required=True, metavar="ADDRESS,...")
        command.add_argument("--machine", required=True, metavar="ADDRESS")
        command.add_argument("--key-file", required=True, type=Path)
        command.add_argument("--start-at", required=True, help="Unix time")
        command.add_argument("--output-dir", required=True, type=Path)
        command.add_argument("--preset", default="reference", help="default: %(default)s")
        command.add_argument("--shape", action="append", default=[], metavar="OPTION=VALUE",
                             help="an option of `suvi generate`, such as link-rate=10Mbit")
        command.add_argument("--set", action="append", default=[], metavar="KEY=VALUE",
                             dest="settings")
        command.add_argument("--faults", type=Path, help="a fault file")
        command.add_argument("--seed", type=int, default=1)
        command.add_argument("--suvi", type=Path, default=DEFAULT_PROGRAM)
        if workload == "swing":
            command.add_argument("--duration", default="32s", help="default: %(default)s")
            command.add_argument("--plateau", default="16s", help="default: %(default)s")
            command.add_argument("--open-flows", type=int, default=4_000_000)
    options = parser.parse_args()
    (print_figures if options.workload == "figures" else run_part)(options)


if __name__ == "__main__":
    main()
