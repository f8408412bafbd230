#!/usr/bin/env python3
"""Runs a swing of 32 million flows with uneven racks on the large preset, under continual faults.

Each minute has ten link flaps, and one restart or pause of a switch; the first is a restart of the
busiest ToR, at its peak. One link always loses 2%. A plane dies in the middle of the first peak,
and stays dead. The default needs 32 cores, 8 GB of disk space and about 5 minutes. With --pods it
runs a slice of that shape.

Prints one JSON object. The exit status is 1 unless all flows complete and all five promises pass.

commands        the time and the peak memory of each command
peak_memory_gb  the greatest rise of the whole machine's used memory, so nothing else may run
"""

import argparse
import contextlib
import csv
import json
import random
import signal
import subprocess
import sys
import tempfile
import threading
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from experiment import DEFAULT_PROGRAM, Fault
from reference_fabric import Figures, ReferenceFabric

POD_COUNT = 64
TORS_PER_POD = 32
HOSTS_PER_RACK = 16
HOSTS_PER_POD = HOSTS_PER_RACK * TORS_PER_POD
PLANE_COUNT = 16
SPINES_PER_PLANE = 16
DEAD_PLANE = 1
LOSSY_LINK = "agg-0-0:spine-0-0"
HOLD_PERIODS = 32
PHASE_COUNT = 4
MINUTE_S = 60
FLAPS_PER_MINUTE = 10
OUTAGE_PERIODS = (2, 15)
SUMMARY_KEYS = ("duration_s", "flows", "packets", "promises", "cpu_limited", "failover",
                "violations")


def find_busiest_tor(flow_path: Path) -> str:
    """Reads only the last phase, which ends the file."""
    lines = subprocess.check_output(["tail", "-n", str(POD_COUNT * HOSTS_PER_POD), flow_path],
                                    text=True).splitlines()
    rack_bytes: Counter[int] = Counter()
    for flow in csv.DictReader(lines, ["flow_id", "start_s", "src_host", "dst_host", "size_bytes",
                                       "rate_bps", "packet_bytes", "job"]):
        if flow["job"] == "plateau":
            rack_bytes[int(flow["src_host"]) // HOSTS_PER_RACK] += int(flow["size_bytes"])
    return "tor-{}-{}".format(*divmod(rack_bytes.most_common(1)[0][0], TORS_PER_POD))


def draw_faults(options: argparse.Namespace, busiest_tor: str) -> list[Fault]:
    generator = random.Random(options.seed)
    live_planes = [plane for plane in range(PLANE_COUNT) if plane != DEAD_PLANE]

    def draw_path() -> list[str]:
        pod, plane = generator.randrange(options.pods), generator.choice(live_planes)
        return [f"tor-{pod}-{generator.randrange(TORS_PER_POD)}", f"agg-{pod}-{plane}",
                f"spine-{plane}-{generator.randrange(SPINES_PER_PLANE)}"]

    def draw_outage(begin_s: float, actions: tuple[str, str], target: str) -> list[Fault]:
        end_s = begin_s + generator.uniform(*OUTAGE_PERIODS) * options.probe_period_s
        return [Fault(begin_s, actions[0], target), Fault(end_s, actions[1], target)]

    peak_s = 1.5 * get_phase_s(options)
    faults = [Fault(0, "set-loss", LOSSY_LINK, 0.02)]
    faults += [Fault(peak_s, "kill", f"agg-{pod}-{DEAD_PLANE}") for pod in range(options.pods)]
    faults += [Fault(peak_s, "kill", f"spine-{DEAD_PLANE}-{index}")
               for index in range(SPINES_PER_PLANE)]
    for index in range(options.duration_s * FLAPS_PER_MINUTE // MINUTE_S):
        begin_s = (index + generator.random()) * MINUTE_S / FLAPS_PER_MINUTE
        path, tier = draw_path(), generator.randrange(2)
        faults += draw_outage(begin_s, ("cut", "heal"), ":".join(path[tier:tier + 2]))
        minute, index_in_minute = divmod(index, FLAPS_PER_MINUTE)
        if index_in_minute == FLAPS_PER_MINUTE // 2:
            actions = ("pause", "resume") if minute % 2 else ("kill", "restart")
            path = [busiest_tor, *draw_path()[1:]]
            faults += draw_outage(begin_s, actions, path[minute % len(path)])
    return sorted(faults)


def get_phase_s(options: argparse.Namespace) -> float:
    return float(options.duration_s - options.plateau_s) / PHASE_COUNT


def read_used_gb() -> float:
    sizes = dict(line.split()[:2] for line in Path("/proc/meminfo").read_text().splitlines())
    return (int(sizes["MemTotal:"]) - int(sizes["MemAvailable:"])) * 1024 / 1e9


@contextlib.contextmanager
def record_peak_memory(figures: Figures) -> Iterator[None]:
    samples = [read_used_gb()]
    stop_event = threading.Event()

    def sample_memory() -> None:
        while not stop_event.wait(0.2):
            samples.append(read_used_gb())

    threading.Thread(target=sample_memory).start()
    try:
        yield
    finally:
        stop_event.set()
    figures["peak_memory_gb"] = round(max(samples) - samples[0], 1)


def measure_swing(fabric: ReferenceFabric) -> Figures:
    options = fabric.options
    commands = {"workload": fabric.generate_flows(
        "swing", f"--duration={options.duration_s}s", f"--plateau={options.plateau_s}s",
        f"--period={get_phase_s(options)}s", f"--skew={options.skew}",
        f"--open-flows={options.open_flows * options.pods // POD_COUNT}")}
    busiest_tor = find_busiest_tor(fabric.directory / "flows.csv")
    fault_path = fabric.directory / "faults.csv"
    fault_path.write_text("at_s,action,target,value\n" + "".join(
        f"{at_s:.3f},{action},{target},{value}\n"
        for at_s, action, target, value in draw_faults(options, busiest_tor)))
    figures: Figures = {}
    with record_peak_memory(figures), fabric.start(
            f"probe_period={options.probe_period_s}s",
            f"hold_timeout={HOLD_PERIODS * options.probe_period_s:.3f}s") as switch_figures:
        run = fabric.run_flows("swing", "--faults", fault_path)
    commands["run"] = run["runner"]
    commands["report"] = fabric.run_command("report", fabric.directory / "swing", "--output",
                                            fabric.directory / "report.html")
    return figures | switch_figures | {key: run[key] for key in SUMMARY_KEYS} | {
        "on_schedule_share": round(run["load"]["achieved_share"], 4),
        "mean_late_share": round(run["lateness"]["mean_late_share"], 4), "commands": commands}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--suvi", default=DEFAULT_PROGRAM)
    parser.add_argument("--pods", type=int, default=POD_COUNT)
    parser.add_argument("--open-flows", type=int, default=32_000_000, help="in all 64 pods")
    parser.add_argument("--link-rate", default="300kbit")
    parser.add_argument("--probe-period-s", type=float, default=0.8)
    parser.add_argument("--skew", type=float, default=0.2, help="of the racks' loads")
    parser.add_argument("--duration-s", type=int, default=180)
    parser.add_argument("--plateau-s", type=int, default=60, help="the swing's steady end")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--base-port", type=int, default=11000)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--output-dir", type=Path, help="keeps the result files")
    return parser.parse_args()


def main() -> int:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    options = parse_options()
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = options.output_dir or Path(temporary_directory)
        directory.mkdir(parents=True, exist_ok=True)
        figures = measure_swing(ReferenceFabric(options, directory, "large"))
    print(json.dumps(figures))
    return int(set(figures["promises"].values()) != {"pass"}
               or figures["flows"]["completed"] < figures["flows"]["total"])


if __name__ == "__main__":
    sys.exit(main())
