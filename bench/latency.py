#!/usr/bin/env python3
"""Measure short steps, small flows and idle round trips, and what they must not cost.

    bench/latency.py                                  every row, on real processes
    bench/latency.py --rows idle-small,storage --baseline ../old/build/bin/suvi
    bench/latency.py --rows load-curve --preset medium     for plot_latency.py

With --baseline the two programs take turns for each seed. "client" figures come from
outside_client.py, and the others from `suvi run`. A run that breaks a promise or leaves a flow
incomplete has no time, and shows as nan. The exit status is 1 if a target is missed.
bench/reference_fabric.py measures the swing of 4 million flows.
"""

import argparse
import contextlib
import json
import math
import random
import statistics
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from experiment import (Fault, FlowRow, Result, Testbed, compute_p99, create_parser,
                        get_completion_time)
from figures import Figure, FigureTable
from outside_client import BULK_PAYLOAD_SIZE, HEADER_SIZE, measure_permutations, measure_round_trips

SMALL_FLOW_SIZE = 32_000
CURVE_LOADS_PERCENT = (0, 1, 5, 10, 20, 40, 60, 80, 90, 100)


class Trial:
    """The runs of one row with one program and one seed."""

    def __init__(self, testbed: Testbed, seed: int) -> None:
        self.testbed = testbed
        self.seed = seed
        self.random = random.Random(seed)
        # The switches' CPU time over the wall time, during the latest run.
        self.core_count = math.nan
        self.run_directory = f"--run-dir={testbed.directory / 'run'}"

    def get_status(self) -> Any:
        return json.loads(self.testbed.run_suvi("status", "--json", self.run_directory))

    @contextlib.contextmanager
    def start_fabric(self) -> Iterator[Any]:
        try:
            self.testbed.run_suvi("up", self.testbed.topology_path, self.run_directory,
                                  *(f"--set={key}={value}"
                                    for key, value in self.testbed.settings.items()))
            yield self.get_status()
        finally:
            self.testbed.run_suvi("down", self.run_directory)

    @contextlib.contextmanager
    def measure_cpu(self, _run_directory: str = "") -> Iterator[None]:
        process_ids = [switch["pid"] for switch in self.get_status()["switches"]]

        def get_cpu_times_s() -> dict[int, float]:
            times_s = {}
            for process_id in process_ids:
                with contextlib.suppress(OSError):
                    text = Path(f"/proc/{process_id}/schedstat").read_text()
                    times_s[process_id] = int(text.split()[0]) / 1e9
            return times_s

        start_time, start_times_s = time.monotonic(), get_cpu_times_s()
        yield
        self.core_count = sum(time_s - start_times_s[process_id] for process_id, time_s
                              in get_cpu_times_s().items()) / (time.monotonic() - start_time)

    def generate(self, workload: str, duration_s: float, *options: str) -> list[FlowRow]:
        return self.testbed.generate_flows(workload, duration_s, self.seed, *options)

    def run(self, flows: Sequence[FlowRow], faults: Sequence[Fault] = ()) -> Result:
        result = self.testbed.run(f"seed{self.seed}", flows, faults, seed=self.seed,
                                  during_run=self.measure_cpu)
        for problem in result.describe_problems():
            print(f"{self.testbed.directory.name}, seed {self.seed}: {problem}", file=sys.stderr)
        return result

    def run_with_pings(self, flows: Sequence[FlowRow],
                       duration_s: float) -> tuple[Result, list[float]]:
        """Also ping between the first and the last host, which `flows` must leave free."""
        round_trips_s: list[float] = []

        @contextlib.contextmanager
        def ping(_run_directory: str) -> Iterator[None]:
            hosts = self.get_status()["hosts"]

            def ping_under_load() -> list[float]:
                while json.loads(self.testbed.run_suvi("stats", "--json", self.run_directory))[
                        "totals"]["accepted"] == 0:
                    time.sleep(0.1)
                return measure_round_trips(hosts[0], hosts[-1], duration_s,
                                           2 * self.testbed.batch_interval_s)

            with self.measure_cpu(), ThreadPoolExecutor() as executor:
                future = executor.submit(ping_under_load)
                yield
                round_trips_s.extend(future.result())

        return self.testbed.run(f"seed{self.seed}", flows, during_run=ping), round_trips_s


def get_step_ratio(result: Result) -> float:
    """Return the steps' total time over their total bound."""
    steps = [job for job in result.summary["jobs"] if job["name"].startswith("step")]
    if not result.has_valid_times():
        return math.nan
    return float(sum(job["duration_s"] for job in steps)
                 / sum(job["lower_bound_s"] for job in steps))


def list_small_flow_times_ms(result: Result) -> list[float]:
    if not result.has_valid_times():
        return [math.nan]
    return [1e3 * get_completion_time(flow) for flow in result.flows
            if int(flow["size_bytes"]) < SMALL_FLOW_SIZE]


def measure_idle(trial: Trial, target_ms: float) -> Iterator[Figure]:
    with trial.start_fabric() as status:
        time.sleep(0.5)
        with trial.measure_cpu():
            time.sleep(1.5)
        yield Figure("idle cores", trial.core_count)
        for name, pause_s in (("back to back", 0), ("spaced", 0.01)):
            times_s = measure_round_trips(status["hosts"][0], status["hosts"][-1], 1.5, pause_s)
            yield Figure(f"client, {name}: p50 (ms)", 1e3 * statistics.median(times_s), target_ms)
        yield Figure("client, spaced: p99 (ms)", 1e3 * compute_p99(times_s))
    host_count = trial.testbed.host_count
    flows = [dict(flow_id=index, start_s=0.05 + 0.0213 * index, size_bytes=56,
                  src_host=trial.random.randrange(host_count // 4),
                  dst_host=trial.random.randrange(host_count // 2, host_count))
             for index in range(50)]
    times_ms = list_small_flow_times_ms(trial.run(flows))
    yield Figure("p50 (ms)", statistics.median(times_ms), target_ms)


def measure_all_reduce(trial: Trial) -> Iterator[Figure]:
    yield Figure("step / bound", get_step_ratio(trial.run(trial.generate("all-reduce", 5))), 1.12)
    yield Figure("cores", trial.core_count)


def measure_short_permutations(trial: Trial) -> Iterator[Figure]:
    flows = trial.generate("permutation", 2, "--steps=100")
    yield Figure("step / bound", get_step_ratio(trial.run(flows)), 1.20)


def measure_client_permutations(trial: Trial) -> Iterator[Figure]:
    packet_s = 8 * (BULK_PAYLOAD_SIZE + HEADER_SIZE - 4) / trial.testbed.host_rate_bps
    packet_count = round(0.02 / packet_s)
    host_count = trial.testbed.host_count
    permutations = []
    for _ in range(25):
        ring = trial.random.sample(range(host_count), host_count)
        successors = dict(zip(ring, ring[1:] + ring[:1]))
        permutations.append([successors[host] for host in range(host_count)])
    with trial.start_fabric() as status:
        durations_s = measure_permutations(status["hosts"], permutations, packet_count, 0.06)
    yield Figure("client: step / serialization",
                 statistics.median(durations_s) / (packet_count * packet_s), 1.20)


def measure_long_steps(trial: Trial) -> Iterator[Figure]:
    flows = trial.generate("permutation", 3, "--steps=4")
    yield Figure("step / bound", get_step_ratio(trial.run(flows)), 1.05)
    yield Figure("cores", trial.core_count)


def measure_storage(trial: Trial) -> Iterator[Figure]:
    times_ms = list_small_flow_times_ms(trial.run(trial.generate("storage", 3, "--load=50%")))
    yield Figure("under 32 KB: p50 (ms)", statistics.median(times_ms), 3.2)
    yield Figure("under 32 KB: p99 (ms)", compute_p99(times_ms), 14.5)
    yield Figure("cores", trial.core_count)


def measure_training(trial: Trial) -> Iterator[Figure]:
    """Rings of 55% of the hosts run steps of 1.5 s, beside one-packet flows between any hosts."""
    step_s, step_count = 1.5, 4
    hosts = range(1, trial.testbed.host_count - 1)
    ring = trial.random.sample(hosts, round(0.55 * len(hosts)))
    step_size = int(step_s * trial.testbed.host_rate_bps / 8 * BULK_PAYLOAD_SIZE
                    / (BULK_PAYLOAD_SIZE + HEADER_SIZE - 4))
    flows: list[FlowRow] = [
        dict(start_s=0, src_host=source, dst_host=destination, size_bytes=step_size,
             job=f"step-{step}", after=f"@step-{step - 1}" if step else "")
        for step in range(step_count) for source, destination in zip(ring, ring[1:] + ring[:1])]
    for _ in range(2 * len(hosts)):
        source, destination = trial.random.sample(hosts, 2)
        flows.append(dict(start_s=f"{trial.random.uniform(0, step_count * step_s):.6f}",
                          src_host=source, dst_host=destination, size_bytes=1000, job="small"))
    flows = [flow | dict(flow_id=index) for index, flow in enumerate(flows)]
    result = trial.run(flows)
    times_ms = list_small_flow_times_ms(result)
    yield Figure("one packet: p50 (ms)", statistics.median(times_ms))
    yield Figure("one packet: p99 (ms)", compute_p99(times_ms), 110)
    yield Figure("step / bound", get_step_ratio(result), 1.09)
    yield Figure("cpu_limited", result.summary["cpu_limited"], 0)
    yield Figure("cores", trial.core_count)


def measure_spine_kill(trial: Trial, load_percent: int) -> Result:
    spine = trial.random.choice(trial.testbed.list_switches("spine-"))
    return trial.run(trial.generate("uniform", 2, f"--load={load_percent}%"),
                     [Fault(round(trial.random.uniform(0.9, 1.1), 6), "kill", spine)])


def measure_fast_probes(trial: Trial) -> Iterator[Figure]:
    result = measure_spine_kill(trial, 70)
    yield Figure("broken promises", len(result.describe_problems()), 0)
    yield Figure("cpu_limited", result.summary["cpu_limited"], 0)
    yield Figure("cores", trial.core_count)


def measure_failover_gap(trial: Trial) -> Iterator[Figure]:
    result = measure_spine_kill(trial, 80)
    gap_s = result.summary["failover"]["longest_delivery_gap_s"]
    yield Figure("longest delivery gap (periods)",
                 gap_s / trial.testbed.period_s if result.has_valid_times() else math.nan, 2.5)


def measure_saturation(trial: Trial) -> Iterator[Figure]:
    """Each host sends 150 MB, so `--shape link-rate=...` sets only the offered load."""
    flows = trial.generate("permutation", 8 * 150e6 / trial.testbed.host_rate_bps, "--inter-pod")
    result = trial.run(flows)
    bit_count = 8 * sum(int(flow["size_bytes"]) for flow in flows)
    is_complete = result.summary["flows"]["completed"] == len(flows)
    yield Figure("Gbit/s",
                 bit_count / result.summary["fct_s"]["max"] / 1e9 if is_complete else math.nan)
    yield Figure("packets for each choice of hop",
                 result.summary["switches"].get("packets_per_hop_choice", math.nan))


def measure_load_curve(trial: Trial) -> Iterator[Figure]:
    """Ping through uniform traffic that leaves out the two pinging hosts."""
    duration_s = max(2, 160 * trial.testbed.batch_interval_s)
    free_hosts = {"0", str(trial.testbed.host_count - 1)}
    for load in CURVE_LOADS_PERCENT:
        if load == 0:
            with trial.start_fabric() as status, trial.measure_cpu():
                times_s = measure_round_trips(status["hosts"][0], status["hosts"][-1], 1.5,
                                              2 * trial.testbed.batch_interval_s)
        else:
            flows = [flow for flow in trial.generate("uniform", duration_s, f"--load={load}%")
                     if free_hosts.isdisjoint((flow["src_host"], flow["dst_host"]))]
            _, times_s = trial.run_with_pings(flows, 0.75 * duration_s)
        yield Figure(f"{load}%: client p50 (ms)", 1e3 * statistics.median(times_s))
        yield Figure(f"{load}%: client p99 (ms)", 1e3 * compute_p99(times_s))
        yield Figure(f"{load}%: cores", trial.core_count)


# Each row has a preset, options of `suvi generate`, settings, and its measurement.
ROWS: dict[str, tuple[str, list[str], list[str], Callable[[Trial], Iterator[Figure]]]] = {
    "idle-small": ("small", [], [], lambda trial: measure_idle(trial, 1.6)),
    "idle-medium": ("medium", [], [], lambda trial: measure_idle(trial, 2.5)),
    "idle-reference": ("reference", [], [], lambda trial: measure_idle(trial, 8)),
    "all-reduce": ("small", [], [], measure_all_reduce),
    "permutations": ("small", [], [], measure_short_permutations),
    "client-permutations": ("small", [], [], measure_client_permutations),
    "storage": ("small", [], [], measure_storage),
    "training": ("reference", [], [], measure_training),
    "fast-probes": ("medium", [], ["probe_period=1ms"], measure_fast_probes),
    "failover-gap": ("small", [], [], measure_failover_gap),
    "long-steps": ("small", [], [], measure_long_steps),
    "saturation": ("small", ["link-rate=10Gbit"], [], measure_saturation),
    "load-curve": ("small", [], [], measure_load_curve),
}


def measure_row(options: argparse.Namespace, row: str, programs: dict[str, Path],
                directory: Path) -> dict[str, FigureTable]:
    preset, shape, settings, measure = ROWS[row]
    testbeds = {name: Testbed(argparse.Namespace(**vars(options) | dict(
        suvi=program, preset=options.preset or preset, shape=shape + options.shape,
        settings=settings + options.settings)), directory / f"{row}-{name}")
        for name, program in programs.items()}
    tables = {name: FigureTable() for name in programs}
    for seed in options.seeds:
        for name, testbed in testbeds.items():
            tables[name].add_figures(measure(Trial(testbed, seed)))
    return tables


def main() -> int:
    parser = create_parser(__doc__, "")
    parser.add_argument("--rows", type=lambda text: text.split(","), default=list(ROWS),
                        help=f"of {', '.join(ROWS)}")
    parser.add_argument("--baseline", type=Path, help="another suvi program to compare with")
    options = parser.parse_args()
    if unknown_rows := set(options.rows) - set(ROWS):
        parser.error(f"unknown --rows: {', '.join(sorted(unknown_rows))}")
    programs = {"baseline": options.baseline} if options.baseline else {}
    programs["suvi"] = options.suvi
    miss_count = 0
    print(FigureTable.format_header())
    with tempfile.TemporaryDirectory() as temporary_directory:
        for row in options.rows:
            tables = measure_row(options, row, programs,
                                 options.output_dir or Path(temporary_directory))
            for name, table in tables.items():
                print(f"{row}, {name}", *table.format_lines(), sep="\n", flush=True)
            miss_count += tables["suvi"].count_misses()
    return int(miss_count > 0)


if __name__ == "__main__":
    sys.exit(main())
