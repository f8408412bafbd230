#!/usr/bin/env python3
"""Measures the reference preset (832 switches, 4,096 hosts) on this machine.

startup      time of `up` and `down`, and the switches' memory
swing        4 million open flows and elephants, 20% to 95% load, faults, and a fault-free plateau
bursty       the same with flows that send in bursts, and flowlet tables small enough to fill
permutation  an inter-pod permutation under suvi and ecmp, and the probes' share under full load

With --pods it runs a slice of that shape; one pod for each core gives the same load per core.

Prints one JSON object for each measurement. The exit status is 1 if suvi broke a promise.
For the swings:

switch_cpu_s       the switches' CPU time from the start of the traffic until it has drained
cpu_s              the same for each tier, and for `suvi run`; restarted processes are left out
round_trip_ms      from a flow's last packet to its completion notice, as its source host saw it
on_schedule_share  the share of the offered bytes that had arrived when the offers ended
runner             the cost of `suvi run`; `after_traffic_s` counts from the end of the offers
"""

import argparse
import contextlib
import csv
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any, Callable, Iterator

from cpu_sampler import SAMPLE_INTERVAL_S, CpuSampler
from experiment import DEFAULT_PROGRAM, compute_p99

Figures = dict[str, Any]

# Fractions of the swinging part. With the default length the faults fall into 95% phases.
FAULTS = [
    (0.08, "kill", "spine-0-0"), (0.20, "restart", "spine-0-0"),
    (0.21, "cut", "tor-3-5:agg-3-2"), (0.32, "pause", "spine-4-1"), (0.36, "resume", "spine-4-1"),
    (0.44, "kill", "agg-7-3"), (0.45, "cut-one-way", "agg-9-1:spine-1-6"),
    (0.56, "wipe", "agg-7-3"), (0.57, "heal", "tor-3-5:agg-3-2"),
    (0.68, "heal", "agg-9-1:spine-1-6"), (0.69, "pause", "agg-20-0"), (0.73, "resume", "agg-20-0"),
]
POD_COUNT = 32
# One in this many open flows gives a round trip. It is prime, so that all hosts take part.
OPEN_FLOW_STRIDE = 31
BRIEF_KEYS = ("switch_cpu_s", "cpu_s", "round_trip_ms", "on_schedule_share", "cpu_limited",
              "mean_late_share", "longest_delivery_gap_s", "incomplete_flows", "promises",
              "switch_memory_mb", "runner")


class ReferenceFabric:
    """The topology, run directory and results of one benchmark, all in `directory`."""

    def __init__(self, options: argparse.Namespace, directory: Path,
                 preset: str = "reference") -> None:
        self.options = options
        self.directory = directory
        self.environment = os.environ | {"SUVI_RUN_DIR": str(directory / "run")}
        self.cpu_sampler = CpuSampler()
        self.topology = directory / "topology.yaml"
        self.run_command("generate", f"--preset={preset}", f"--link-rate={options.link_rate}",
                         f"--pods={options.pods}", f"--base-port={options.base_port}",
                         output_name=self.topology.name)

    def run_command(self, *arguments: object, output_name: str = "command.out") -> Figures:
        """Runs suvi with its output in the file `output_name`, and returns what that cost."""
        start_time = time.monotonic()
        with open(self.directory / output_name, "w") as output:
            process = subprocess.Popen([self.options.suvi, *map(str, arguments)], stdout=output,
                                       env=self.environment)
            if arguments[0] == "run":
                self.cpu_sampler.groups[process.pid] = "runner"
            _, status, usage = os.wait4(process.pid, 0)
        # Status 1 is a broken promise, which the summary reports.
        if os.waitstatus_to_exitcode(status) not in (0, 1):
            sys.exit(f"suvi {arguments[0]} failed")
        return {"wall_s": round(time.monotonic() - start_time, 2),
                "cpu_s": round(usage.ru_utime + usage.ru_stime, 2),
                "peak_mb": usage.ru_maxrss * 1024 // 10**6}

    @contextlib.contextmanager
    def start(self, *settings: str) -> Iterator[Figures]:
        """Runs the fabric. The yielded figures are complete after the block."""
        assignments = [f"--set={setting}" for setting in [*settings, *self.options.set]]
        try:
            figures = {"up_s": self.run_command("up", self.topology, *assignments)["wall_s"]}
            yield figures
            figures |= self.measure_switches()
        finally:
            down_s = self.run_command("down")["wall_s"]
        figures["down_s"] = down_s

    def query_json(self, *arguments: str) -> Any:
        self.run_command(*arguments, "--json", output_name="query.json")
        return json.loads((self.directory / "query.json").read_text())

    def measure_switches(self) -> Figures:
        """Sums the CPU time and the peak proportional set sizes of the running switches."""
        status = self.query_json("status")
        kibibytes = ticks = 0
        for switch in status["switches"]:
            if switch["state"] == "dead":
                continue
            process = Path("/proc") / str(switch["pid"])
            kibibytes += int((process / "smaps_rollup").read_text().split("Pss:")[1].split()[0])
            status_lines = (process / "status").read_text().splitlines()
            sizes = dict(line.split(":", 1) for line in status_lines)
            kibibytes += int(sizes["VmHWM"].split()[0]) - int(sizes["VmRSS"].split()[0])
            ticks += sum(map(int, (process / "stat").read_text().split()[13:15]))
        return {"probe_period_s": status["probe_period_s"],
                "batch_interval_s": status["batch_interval_s"],
                "switch_memory_mb": kibibytes * 1024 // 10**6,
                "switch_lifetime_cpu_s": ticks / os.sysconf("SC_CLK_TCK")}

    def generate_flows(self, *arguments: str) -> Figures:
        return self.run_command("workload", *arguments, "--topology", self.topology,
                                f"--seed={self.options.seed}", output_name="flows.csv")

    def run_flows(self, name: str, *options: object) -> Figures:
        """Runs the generated flows, and returns the main figures of the summary."""
        cost = self.run_command("run", "--flows", self.directory / "flows.csv", "--output-dir",
                                self.directory / name, *options, output_name=f"{name}.txt")
        summary = json.loads((self.directory / name / "summary.json").read_text())
        switch_keys = ("peak_table_occupancy", "hashed_packets", "retransmitted_byte_share",
                       "max_probe_share", "probe_bytes_per_period")
        return {
            "runner": cost, "max_fct_s": summary["fct_s"]["max"],
            "job_bound_s": summary["jobs"][0]["lower_bound_s"],
            **{key: summary[key] for key in ("duration_s", "flows", "packets", "promises",
                                             "cpu_limited", "load", "lateness", "failover",
                                             "faults")},
            **{key: summary["switches"][key] for key in switch_keys},
            "violations": [text for details in summary["promise_details"].values()
                           for text in details["violations"][:3]]}


def wrap_pod_indexes(target: str, pod_count: int) -> str:
    """Maps a fault target of the whole fabric to one in its first `pod_count` pods."""
    return re.sub(r"(?<=tor-|agg-)\d+", lambda match: str(int(match[0]) % pod_count), target)


def measure_round_trips(flows_path: Path) -> Figures:
    """Open flows all end in the last third of the run, and elephants at the end of each phase."""
    samples: dict[str, list[float]] = {}
    with flows_path.open() as file:
        lines = (line for index, line in enumerate(file)
                 if index % OPEN_FLOW_STRIDE == 0 or ",open," not in line)
        for flow in csv.DictReader(lines):
            if flow["finish_s"]:
                samples.setdefault("open" if flow["job"] == "open" else "elephants", []).append(
                    1e3 * (float(flow["finish_s"]) - float(flow["last_send_s"])))
    return {kind: {"p50": round(statistics.median(values), 1), "p99": round(compute_p99(values), 1)}
            for kind, values in samples.items()}


def run_swing(fabric: ReferenceFabric, name: str, fault_path: Path) -> Figures:
    sampler = fabric.cpu_sampler = CpuSampler()
    sampler.groups = {switch["pid"]: switch["name"].split("-")[0]
                      for switch in fabric.query_json("status")["switches"]}
    with sampler.start():
        figures = fabric.run_flows(name, "--faults", fault_path)
        exit_time = time.time()
    # The first fault has both a Unix time and a time in the run.
    fault = figures.pop("faults")[0]
    start_time = next(event["unix_time_s"] - fault["at_s"]
                      for event in fabric.query_json("events", fault["target"])["events"]
                      if event["event"] == fault["action"])
    cpu_s = sampler.measure_interval(start_time, start_time + figures["duration_s"])
    del cpu_s["runner"]
    switch_cpu_s = sum(sum(modes.values()) for modes in cpu_s.values())
    # A later sample would include part of the evaluation.
    offer_end_time = start_time + fabric.options.duration_s
    cpu_s["runner"] = sampler.measure_interval(start_time,
                                               offer_end_time - SAMPLE_INTERVAL_S)["runner"]
    figures["runner"]["after_traffic_s"] = round(exit_time - offer_end_time, 2)
    return figures | {
        "switch_cpu_s": round(switch_cpu_s, 2), "cpu_s": cpu_s,
        "on_schedule_share": round(figures["load"]["achieved_share"], 4),
        "mean_late_share": round(figures["lateness"]["mean_late_share"], 4),
        "longest_delivery_gap_s": figures["failover"]["longest_delivery_gap_s"],
        "incomplete_flows": figures["flows"]["total"] - figures["flows"]["completed"]}


def measure_startup(fabric: ReferenceFabric) -> Figures:
    with fabric.start() as figures:
        return figures


def measure_swing(fabric: ReferenceFabric, is_bursty: bool = False) -> Figures:
    duration_s, plateau_s = fabric.options.duration_s, fabric.options.plateau_s
    name = "bursty" if is_bursty else "swing"
    generation = fabric.generate_flows(
        "swing", f"--duration={duration_s}s", f"--plateau={plateau_s}s",
        f"--open-flows={fabric.options.open_flows * fabric.options.pods // POD_COUNT}",
        f"--burst-packets={fabric.options.burst_packets if is_bursty else 1}")
    fault_path = fabric.directory / "faults.csv"
    fault_path.write_text("at_s,action,target\n" + "".join(
        f"{fraction * (duration_s - plateau_s):.3f},{action},"
        f"{wrap_pod_indexes(target, fabric.options.pods)}\n"
        for fraction, action, target in FAULTS))
    with fabric.start(*(["flowlet_table_size=64"] if is_bursty else [])) as figures:
        figures["generation"] = generation
        figures |= run_swing(fabric, name, fault_path)
    figures["round_trip_ms"] = measure_round_trips(fabric.directory / name / "flows.csv")
    return {key: figures[key] for key in BRIEF_KEYS} if fabric.options.brief else figures


def measure_permutation(fabric: ReferenceFabric) -> Figures:
    fabric.generate_flows("permutation", "--inter-pod", f"--duration={fabric.options.step_s}s")
    with fabric.start("policy=ecmp") as ecmp:
        ecmp |= fabric.run_flows("permutation-ecmp")
    with fabric.start("policy=suvi") as figures:
        figures |= fabric.run_flows("permutation-suvi")
    figures["ecmp"] = {key: ecmp[key] for key in ("max_fct_s", "flows", "promises", "cpu_limited")}
    if all(run["flows"]["completed"] == run["flows"]["total"] for run in (ecmp, figures)):
        figures["speedup_over_ecmp"] = round(ecmp["max_fct_s"] / figures["max_fct_s"], 2)
    return figures


MEASUREMENTS: dict[str, Callable[[ReferenceFabric], Figures]] = {
    "startup": measure_startup,
    "swing": measure_swing,
    "bursty": lambda fabric: measure_swing(fabric, is_bursty=True),
    "permutation": measure_permutation,
}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--measure", nargs="+", choices=MEASUREMENTS, default=list(MEASUREMENTS))
    parser.add_argument("--suvi", default=DEFAULT_PROGRAM)
    parser.add_argument("--link-rate", default="5Mbit")
    parser.add_argument("--open-flows", type=int, default=4_000_000, help="in all 32 pods")
    parser.add_argument("--pods", type=int, default=POD_COUNT)
    parser.add_argument("--burst-packets", type=int, default=4, help="of the bursty flows")
    parser.add_argument("--duration-s", type=int, default=60, help="of the swing")
    parser.add_argument("--plateau-s", type=int, default=10, help="the swing's fault-free end")
    parser.add_argument("--brief", action="store_true", help="only the swing's main figures")
    parser.add_argument("--step-s", type=int, default=8, help="ideal time of the permutation")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--base-port", type=int, default=11000)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--output-dir", type=Path, help="keeps the result files")
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    has_broken_promise = False
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = options.output_dir or Path(temporary_directory)
        directory.mkdir(parents=True, exist_ok=True)
        fabric = ReferenceFabric(options, directory)
        for name in options.measure:
            figures = MEASUREMENTS[name](fabric)
            print(json.dumps({"measurement": name} | figures), flush=True)
            has_broken_promise |= "fail" in figures.get("promises", {}).values()
    return int(has_broken_promise)


if __name__ == "__main__":
    sys.exit(main())
