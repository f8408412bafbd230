#!/usr/bin/env python3
"""Runs the main job on the preset `reference` with any release's programs, one line for each case.

step      a permutation, of 1 MB flows at 5 Mbit/s: its time over the links' bound
swing     a load between 20% and 95% beside slow open flows: the share that arrives on schedule
uneven    the swing with racks of Zipf weights
storage   replicated writes at 80% on uneven racks
probes    a uniform load of 50%, to try a short probe_period

With --slowdown N the links are N times slower, and all times N times longer. The batches then have
the same packets as at full speed, on an Nth of the cores.

`us` is the CPU time of all allowed cores for each packet, hosts included, from the start of the
traffic to its end. The tiers' parts follow as user+kernel. Run it in a network namespace of its
own, since the datagrams are that namespace's. The exit status is 1 if a promise failed or a flow
did not complete.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

from experiment import DEFAULT_PROGRAM

CASES = ("step", "swing", "uneven", "storage", "probes")
SAMPLE_INTERVAL_S = 0.2
# The swing has this many open flows for each pod and second: 4 million on 32 pods in 30 s.
OPEN_FLOW_RATE = 4_000_000 / 32 / 30
TICK_S = 1 / os.sysconf("SC_CLK_TCK")

Sample = tuple[float, dict[str, float]]


def build_workload(case: str, options: argparse.Namespace) -> list[str]:
    duration_s = options.duration_s * options.slowdown
    swing = ["swing", f"--duration={duration_s}s", f"--plateau={duration_s / 5}s",
             f"--open-flows={round(OPEN_FLOW_RATE * options.pods * options.duration_s)}"]
    return {"step": ["permutation", f"--size={options.mbit * 200:.0f}KB"],
            "swing": swing,
            "uneven": [*swing, "--skew=0.5"],
            "storage": ["storage", "--load=0.8", f"--duration={4 * options.slowdown}s"],
            "probes": ["uniform", "--load=0.5", f"--duration={4 * options.slowdown}s"]}[case]


def take_sample(groups: dict[int, str]) -> Sample:
    begin_time = time.time()
    values: dict[str, float] = defaultdict(float)
    names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    for row in map(str.split, Path("/proc/stat").read_text().splitlines()):
        if row[0] in names:
            values["busy"] += TICK_S * sum(int(row[column]) for column in (1, 2, 3, 6, 7))
            values["stolen"] += TICK_S * int(row[8])
    udp_rows = [line for line in Path("/proc/net/snmp").read_text().splitlines()
                if line.startswith("Udp:")]
    values["datagrams"] = int(udp_rows[1].split()[4])
    for pid, group in groups.items():
        descriptor = os.open(f"/proc/{pid}/stat", os.O_RDONLY)
        fields = os.read(descriptor, 1024).rpartition(b")")[2].split()
        os.close(descriptor)
        values["faults"] += int(fields[7])
        values[f"{group} user"] += TICK_S * int(fields[11])
        values[f"{group} kernel"] += TICK_S * int(fields[12])
    return (begin_time + time.time()) / 2, values


def interpolate_value(samples: list[Sample], key: str, unix_time: float) -> float:
    index = next((index for index in range(1, len(samples)) if samples[index][0] >= unix_time),
                 len(samples) - 1)
    (earlier_time, earlier), (later_time, later) = samples[index - 1:index + 1]
    fraction = min((unix_time - earlier_time) / (later_time - earlier_time), 1)
    return earlier[key] + fraction * (later[key] - earlier[key])


def read_heartbeat_seconds(pids: list[int]) -> float:
    return 1e-9 * sum(int((task / "schedstat").read_text().split()[0]) for pid in pids
                      for task in Path(f"/proc/{pid}/task").iterdir()
                      if (task / "comm").read_text() == "heartbeat\n")


def run_sampled(command: list[str], groups: dict[int, str]) -> list[Sample]:
    """Runs `command` as the group `hosts`, and samples all groups until it exits."""
    runner = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    groups = groups | {runner.pid: "hosts"}
    samples = [take_sample(groups)]
    is_stopped = threading.Event()

    def sample_until_stopped() -> None:
        # The samples must be on time on saturated cores.
        if os.geteuid() == 0:
            os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), -20)
        while not is_stopped.wait(SAMPLE_INTERVAL_S):
            samples.append(take_sample(groups))

    thread = threading.Thread(target=sample_until_stopped)
    thread.start()
    # The runner stays a zombie, so that its last sample can be read.
    os.waitid(os.P_PID, runner.pid, os.WEXITED | os.WNOWAIT)
    is_stopped.set()
    thread.join()
    samples.append(take_sample(groups))
    if runner.wait() not in (0, 1):
        sys.exit(f"suvi run exited with {runner.returncode}")
    return samples


def measure_case(case: str, options: argparse.Namespace, directory: Path) -> bool:
    """Prints the case's line. Returns whether all flows completed and no promise failed."""
    def run_suvi(*arguments: object) -> str:
        return subprocess.run([str(options.suvi), *map(str, arguments)], text=True, check=True,
                              stdout=subprocess.PIPE).stdout

    def query_json(*arguments: str) -> Any:
        return json.loads(run_suvi(*arguments, "--json", run_directory))

    run_directory = f"--run-dir={directory / 'run'}"
    topology, flows, faults = (directory / name
                               for name in ("topology.yaml", "flows.csv", "faults.csv"))
    settings = [f"probe_period={options.period_ms * options.slowdown}ms",
                f"batch_interval={options.period_ms * options.slowdown / 2}ms",
                f"hold_timeout={5 * options.slowdown}s"] * (options.slowdown != 1)
    settings += options.settings
    topology.write_text(run_suvi("generate", "--preset=reference", f"--pods={options.pods}",
                                 f"--link-rate={1e3 * options.mbit / options.slowdown:.0f}kbit",
                                 *(f"--set={setting}" for setting in settings)))
    flows.write_text(run_suvi("workload", *build_workload(case, options),
                              f"--topology={topology}", f"--seed={options.seed}"))
    # The time of this harmless fault relates the run's clock to the samples'.
    faults.write_text("at_s,action,target\n0,heal,tor-0-0:agg-0-0\n")
    try:
        run_suvi("up", topology, run_directory)
        groups = {switch["pid"]: switch["name"].split("-")[0]
                  for switch in query_json("status")["switches"]}
        # A switch starts its heartbeat thread within 2 s.
        time.sleep(2)
        heartbeat_s = -read_heartbeat_seconds(list(groups))
        samples = run_sampled([str(options.suvi), "run", f"--flows={flows}", f"--faults={faults}",
                               f"--output-dir={directory / 'out'}", run_directory], groups)
        heartbeat_s += read_heartbeat_seconds(list(groups))
        events = query_json("events")["events"]
    finally:
        run_suvi("down", run_directory)

    if options.output_dir:
        shutil.copytree(directory / "out", options.output_dir / case, dirs_exist_ok=True)
    summary = json.loads((directory / "out/summary.json").read_text())
    start_time = next(event["unix_time_s"] - summary["faults"][0]["at_s"]
                      for event in events if event["event"] == "heal")
    packet_count = summary["packets"]["sent"]

    def measure_change(key: str) -> float:
        return (interpolate_value(samples, key, start_time + summary["duration_s"])
                - interpolate_value(samples, key, start_time))

    def format_cost(seconds: float) -> str:
        return f"{1e6 * seconds / packet_count:.1f}"

    times = summary["fct_s"]
    bound_s = max(job["lower_bound_s"] or 0 for job in summary["jobs"])
    problems = [name for name, verdict in summary["promises"].items() if verdict == "fail"]
    problems += ["incomplete"] * (summary["flows"]["completed"] < summary["flows"]["total"])
    result = (f"{times['max']:.2f}s/bound={times['max'] / bound_s:.3f}" if case == "step" else
              f"on_schedule={100 * summary['load']['achieved_share']:.1f}% p99={times['p99']:.2f}s")
    print(case, result,
          f"resent={100 * summary['switches']['retransmitted_byte_share']:.3f}%",
          f"packets={packet_count / 1e6:.2f}M", f"us={format_cost(measure_change('busy'))}",
          *(f"{group}={format_cost(measure_change(f'{group} user'))}"
            f"+{format_cost(measure_change(f'{group} kernel'))}"
            for group in ("tor", "agg", "spine", "hosts")),
          f"heartbeats={format_cost(heartbeat_s)}",
          f"datagrams={measure_change('datagrams') / packet_count:.3f}",
          f"faults={measure_change('faults') / 1e3:.0f}k",
          f"down={sum(event['event'] == 'link_down' for event in events)}",
          f"late={summary['lateness']['mean_late_share']:.3f}",
          f"stolen={measure_change('stolen'):.1f}s",
          *["cpu_limited"] * summary["cpu_limited"], *problems, flush=True)
    return not problems


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--suvi", type=Path, default=DEFAULT_PROGRAM, help="the program to measure")
    parser.add_argument("--pods", type=int, default=32, help="one for each core keeps the load")
    parser.add_argument("--mbit", type=float, default=5, help="rate of the hosts' links")
    parser.add_argument("--slowdown", type=float, default=1)
    parser.add_argument("--period-ms", type=float, default=50, help="before --slowdown")
    parser.add_argument("--duration-s", type=float, default=30, help="of a swing")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--output-dir", type=Path, help="keep each case's results here")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", dest="settings")
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    has_passed = True
    for case in options.cases:
        with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
            has_passed &= measure_case(case, options, Path(directory))
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(main())
