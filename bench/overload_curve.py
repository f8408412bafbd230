#!/usr/bin/env python3
"""Measures goodput beyond the CPU capacity, and the recovery after a shortage of CPU time.

runner     uniform traffic of `suvi run`, in flows that are all open at once
outside    uneven traffic of bench/mesh_client, which never backs off
busy-one   the outside client at half of the capacity, with 10 s of busy loops on one core
busy-all   the same, with the busy loops on every core

The fabric is a slice of the reference preset, on the cores that this process may use (taskset).
The first two send the same bytes at each of --factors times the capacity. Goodput is the bytes that
hosts received over the time until the last one; a run that reaches its timeout is marked with *.
No fault is injected, so every link that went down was healthy.

After the busy loops, the delay is normal once it stays below twice its maximum before them.
`needed` is the time in which the spare capacity carries the backlog. That capacity is the best
goodput of `outside`, if it has run before, and otherwise the one of --capacity.

The exit status is 1 if a target is missed: beyond its peak a goodput above 90% of the best, under
1% resent, no link down, no packet missing, and a recovery within twice the needed time.
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from experiment import DEFAULT_PROGRAM
from mesh_traffic import BIN_S, FRAME_OVERHEAD, GroupRecord, generate_mesh_flows, run_mesh_client

HOSTS_PER_POD = 128
BYTES_PER_OPEN_FLOW = 14_000
# With fewer channels, a packet of the outside client costs half as much as one of `suvi run`.
PAYLOAD_SIZE = 700
BUSY_START_S = 4
BUSY_DURATION_S = 10
BUSY_LOOPS_PER_CORE = 6
RESULT_TIMEOUT_S = 30
MIN_GOODPUT_FRACTION = 0.9
MAX_RESENT_FRACTION = 0.01


@dataclass
class Measurement:
    goodput: float
    resent_fraction: float
    is_complete: bool
    link_failure_count: int
    custody_count: int
    description: str

    def meets_targets(self) -> bool:
        return (self.is_complete and self.resent_fraction < MAX_RESENT_FRACTION
                and self.link_failure_count == 0)


def count_link_failures(stats: Any) -> int:
    return sum(link["down_transitions"] for link in stats["links"])


class Benchmark:
    """Starts a new fabric for each measurement. Rates are in bytes per second."""

    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self.options = options
        self.directory = directory
        self.cores = sorted(os.sched_getaffinity(0))
        self.pod_count: int = options.pods or min(max(3 * len(self.cores) // 2, 2), 32)
        self.line_rate: float = options.link_rate * 1e6 / 8 * self.pod_count * HOSTS_PER_POD
        self.capacity: float = options.capacity * self.line_rate
        self.outside_capacity = self.capacity
        self.run_option = f"--run-dir={directory / 'run'}"
        self.topology = directory / "fabric.yaml"
        self.topology.write_text(self.run_suvi(
            "generate", "--preset=reference", f"--pods={self.pod_count}",
            f"--link-rate={options.link_rate}Mbit", f"--base-port={options.base_port}"))

    def run_suvi(self, *arguments: object) -> str:
        # A session has its own scheduler group, so the switches cannot starve the command.
        return subprocess.check_output([self.options.suvi, *map(str, arguments)], text=True,
                                       start_new_session=True)

    @contextlib.contextmanager
    def start_fabric(self) -> Iterator[Any]:
        """Yields the fabric's status."""
        settings = ["probe_period=50ms", "batch_interval=25ms", *self.options.set]
        try:
            self.run_suvi("up", self.topology, self.run_option,
                          *(f"--set={setting}" for setting in settings))
            status = json.loads(self.run_suvi("status", "--json", self.run_option))
            # Links can go down while the processes start.
            time.sleep(2)
            status["link_failure_count"] = count_link_failures(self.read_stats())
            yield status
        finally:
            self.run_suvi("down", self.run_option)

    def read_stats(self) -> Any:
        return json.loads(self.run_suvi("stats", "--json", self.run_option))

    def read_counters(self, status: Any, duration_s: float, is_complete: bool) -> Measurement:
        stats = self.read_stats()
        totals = stats["totals"]
        peak_kibibytes = ticks = 0
        for switch in status["switches"]:
            process = Path("/proc", str(switch["pid"]))
            peak_kibibytes += int((process / "status").read_text().split("VmHWM:")[1].split()[0])
            ticks += sum(map(int, (process / "stat").read_text().split()[13:15]))
        delivered_count = max(totals["delivered"], 1)
        goodput = sum(host["received_bytes"] for host in stats["hosts"]) / duration_s
        resent_fraction = totals["retransmitted"] / delivered_count
        failure_count = count_link_failures(stats) - status["link_failure_count"]
        return Measurement(
            goodput, resent_fraction, is_complete, failure_count, totals["in_custody"],
            f"{goodput / 1e6:.0f}{'' if is_complete else '*'} MB/s, {resent_fraction:.2%} resent, "
            f"{failure_count} down, {sum(totals['discarded'].values())} discarded, "
            f"{totals['ignored_datagrams']['socket_overflow']} overflowed, "
            f"{peak_kibibytes * 1024 / 1e9:.1f} GB, "
            f"{1e6 * ticks / os.sysconf('SC_CLK_TCK') / delivered_count:.1f} us/packet")

    def get_timeout(self, factor: float) -> float:
        return float(self.options.duration * max(self.options.timeout_factor, 1 / factor + 1))

    def get_offer_duration(self, factor: float) -> float:
        return float(self.options.duration / max(factor, 1))

    def measure_runner(self, factor: float) -> Measurement:
        flows, result = self.directory / "flows.csv", self.directory / f"result-{factor}"
        load, duration_s = factor * self.options.capacity, self.get_offer_duration(factor)
        flows.write_text(self.run_suvi(
            "workload", "uniform", f"--topology={self.topology}", f"--seed={self.options.seed}",
            f"--load={load}", f"--duration={1000 * duration_s:.0f}ms",
            f"--open-flows={load * duration_s * self.line_rate / BYTES_PER_OPEN_FLOW:.0f}"))
        with self.start_fabric() as status:
            start_time = time.time() + 1.5 + self.pod_count / 10
            with subprocess.Popen([self.options.suvi, "run", f"--flows={flows}", self.run_option,
                                   f"--output-dir={result}", f"--start-at={start_time:.3f}"],
                                  stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as runner:
                try:
                    runner.wait(start_time + self.get_timeout(factor) - time.time())
                except subprocess.TimeoutExpired:
                    measurement = self.read_counters(status, time.time() - start_time, False)
                    # Without packets in custody, the runner may only be writing its results.
                    with contextlib.suppress(subprocess.TimeoutExpired):
                        runner.wait(0 if measurement.custody_count else RESULT_TIMEOUT_S)
                    if runner.poll() is None:
                        runner.kill()
                        return measurement
            summary = json.loads((result / "summary.json").read_text())
            return self.read_counters(status, summary["duration_s"],
                                      summary["flows"]["completed"] == summary["flows"]["total"])

    def run_outside_client(self, status: Any, rate: float, duration_s: float,
                           start_time: float) -> GroupRecord:
        hosts = status["hosts"]
        flows = generate_mesh_flows(len(hosts), self.options.link_rate * 1e6, rate / self.line_rate,
                                    duration_s, self.options.seed, PAYLOAD_SIZE)
        return run_mesh_client(hosts, [host["ip"] for host in hosts], flows, start_time,
                               thread_count=len(self.cores), poll_interval_s=0.025,
                               idle_timeout_s=30).groups[0]

    def measure_outside_client(self, status: Any, rate: float, duration_s: float, start_time: float,
                               timeout_s: float) -> tuple[Measurement, GroupRecord | None]:
        """At the timeout, stops the fabric, which ends the client, and returns no record."""
        late_measurements = []

        def stop_fabric() -> None:
            late_measurements.append(self.read_counters(status, time.time() - start_time, False))
            self.run_suvi("down", self.run_option)

        timer = threading.Timer(start_time + timeout_s - time.time(), stop_fabric)
        timer.start()
        try:
            record = self.run_outside_client(status, rate, duration_s, start_time)
        finally:
            timer.cancel()
            timer.join()
        if late_measurements:
            return late_measurements[0], None
        return self.read_counters(status, len(record.bin_packet_counts) * BIN_S,
                                  record.lost_count == record.misordered_count == 0), record

    def measure_outside(self, factor: float) -> Measurement:
        with self.start_fabric() as status:
            return self.measure_outside_client(
                status, factor * self.capacity, self.get_offer_duration(factor), time.time() + 1.5,
                self.get_timeout(factor))[0]

    def measure_curve(self, name: str) -> bool:
        measure = self.measure_runner if name == "runner" else self.measure_outside
        points = []
        for factor in self.options.factors:
            points.append(measure(factor))
            print(f"{name} {factor * self.capacity / 1e6:.0f}: {points[-1].description}",
                  flush=True)
        goodputs = [point.goodput for point in points]
        best = max(goodputs)
        fraction = min(goodputs[goodputs.index(best):]) / best
        print(f"{name}: {fraction:.0%} of the best beyond the peak", flush=True)
        if name == "outside":
            self.outside_capacity = best
        return fraction > MIN_GOODPUT_FRACTION and all(map(Measurement.meets_targets, points))

    def measure_recovery(self, name: str) -> bool:
        rate = self.outside_capacity / 2
        busy_end_s = BUSY_START_S + BUSY_DURATION_S
        # At half of the capacity, the backlog needs at most BUSY_DURATION_S.
        duration_s = busy_end_s + 2 * BUSY_DURATION_S + 2
        with self.start_fabric() as status:
            start_time = time.time() + 1.5
            with start_busy_loops(self.cores[:1] if name == "busy-one" else self.cores,
                                  start_time + BUSY_START_S):
                measurement, record = self.measure_outside_client(status, rate, duration_s,
                                                                  start_time, duration_s + 10)
        if record is None:
            print(f"{name}: not recovered; {measurement.description}", flush=True)
            return False
        delays_s = record.bin_max_delays_s
        normal_delay_s = max(delays_s[:round(BUSY_START_S / BIN_S)])
        end_index = round(busy_end_s / BIN_S)
        recovery_s = BIN_S * max((index + 1 for index, delay_s in enumerate(delays_s[end_index:])
                                  if delay_s > 2 * normal_delay_s), default=0)
        backlog = rate * busy_end_s - (sum(record.bin_packet_counts[:end_index])
                                       * (PAYLOAD_SIZE + FRAME_OVERHEAD))
        needed_s = backlog / (self.outside_capacity - rate)
        print(f"{name}: normal after {recovery_s:.1f} s, needed {needed_s:.1f} s; delay "
              f"{normal_delay_s:.2f} to {max(delays_s):.1f} s; {measurement.description}",
              flush=True)
        return recovery_s <= 2 * needed_s and measurement.meets_targets()


@contextlib.contextmanager
def start_busy_loops(cores: Sequence[int], start_time: float) -> Iterator[None]:
    script = (f"sleep {start_time - time.time():.3f}; "
              f"exec timeout {BUSY_DURATION_S} sh -c 'while :; do :; done'")
    processes = [subprocess.Popen(["taskset", "-c", str(core), "sh", "-c", script],
                                  start_new_session=True)
                 for core in cores for _ in range(BUSY_LOOPS_PER_CORE)]
    try:
        yield
    finally:
        for process in processes:
            process.terminate()
            process.wait()


def main() -> int:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("measurements", nargs="+",
                        choices=["runner", "outside", "busy-one", "busy-all"])
    parser.add_argument("--pods", type=int, help="default: 1.5 for each core, and at most 32")
    parser.add_argument("--link-rate", type=float, default=22.5, metavar="MBIT")
    parser.add_argument("--capacity", type=float, default=0.175, metavar="LOAD",
                        help="the load of the host links that the cores just carry")
    parser.add_argument("--factors", default=[0.5, 1, 1.5, 2, 4], help="such as 0.5,1,4",
                        type=lambda text: [float(factor) for factor in text.split(",")])
    parser.add_argument("--duration", type=float, default=12, metavar="SECONDS",
                        help="of a run at the capacity")
    parser.add_argument("--timeout-factor", type=float, default=2.5, help="times --duration")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--base-port", type=int, default=11000, help="first UDP port")
    parser.add_argument("--suvi", type=lambda text: Path(text).resolve(), default=DEFAULT_PROGRAM,
                        help="the program to measure")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="overload") as directory:
        benchmark = Benchmark(options, Path(directory))
        results = [benchmark.measure_recovery(name) if name.startswith("busy")
                   else benchmark.measure_curve(name) for name in options.measurements]
    return int(not all(results))


if __name__ == "__main__":
    sys.exit(main())
