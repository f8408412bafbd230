#!/usr/bin/env python3
"""Shows where the time of the main job goes on real processes: training steps, then storage writes.

For each job it prints its time beside two lower bounds, and when half of the racks, 90% and all had
finished. Up to the 90%, it splits the cores' time and the switches' time by state. It then compares
the last tenth of the racks with the others.

The link bound counts serialization and delay. The CPU bound is the job's packets at --floor-us
each, on all cores.
"""

import contextlib
import json
import os
import statistics
import sys
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from experiment import (Fault, FlowRow, Result, Testbed, compute_p99, create_parser,
                        get_completion_time)

SAMPLE_INTERVAL_S = 0.2
# The columns of /proc/stat that make up each state.
CORE_STATES = {"user": (0, 1), "kernel": (2, 5, 6), "disk": (4,), "idle": (3,), "stolen": (7,)}


class Sample(NamedTuple):
    unix_time: float
    core_ticks: list[int]
    # By switch: the nanoseconds on a core, and those in a run queue.
    schedule_times: dict[str, tuple[int, int]]


class Recorder:
    """Samples the cores and the switches during a run, and notes when the traffic began."""

    def __init__(self, testbed: Testbed) -> None:
        self.testbed = testbed
        self.samples: list[Sample] = []
        self.start_unix_time = 0.0

    def take_sample(self, pids: dict[str, int]) -> None:
        names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
        rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
        ticks = [sum(int(row[column]) for row in rows if row[0] in names) for column in range(1, 9)]
        now, times = time.time(), {}
        for name, pid in pids.items():
            running, waiting, _ = Path(f"/proc/{pid}/schedstat").read_text().split()
            times[name] = int(running), int(waiting)
        self.samples.append(Sample(now, ticks, times))

    @contextlib.contextmanager
    def record(self, run_directory: str) -> Iterator[None]:
        status = json.loads(self.testbed.run_suvi("status", "--json", run_directory))
        pids = {switch["name"]: switch["pid"] for switch in status["switches"]}
        is_stopped = threading.Event()

        def sample_until_stopped() -> None:
            # The samples must be on time on saturated cores.
            with contextlib.suppress(PermissionError):
                os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), -20)
            while not is_stopped.wait(SAMPLE_INTERVAL_S):
                self.take_sample(pids)

        self.take_sample(pids)
        thread = threading.Thread(target=sample_until_stopped)
        thread.start()
        try:
            yield
        finally:
            is_stopped.set()
            thread.join()
        events = json.loads(self.testbed.run_suvi("events", "--json", run_directory))["events"]
        self.start_unix_time = next(event["unix_time_s"] for event in events
                                    if event["event"] == "heal")

    def find_sample(self, time_s: float) -> Sample:
        return min(self.samples,
                   key=lambda sample: abs(sample.unix_time - self.start_unix_time - time_s))


def describe_states(first: Sample, last: Sample) -> str:
    ticks = [after - before for before, after in zip(first.core_ticks, last.core_ticks)]
    cores = ", ".join(f"{state} {sum(ticks[column] for column in columns) / sum(ticks):.0%}"
                      for state, columns in CORE_STATES.items())
    running, waiting = (statistics.mean(get_share(first, last, name, index)
                                        for name in first.schedule_times) for index in (0, 1))
    return (f"cores: {cores}; switches: running {running:.1%}, waiting for a core {waiting:.0%}, "
            f"asleep {1 - running - waiting:.0%}")


def get_share(first: Sample, last: Sample, switch: str, index: int) -> float:
    nanoseconds = last.schedule_times[switch][index] - first.schedule_times[switch][index]
    return nanoseconds / 1e9 / (last.unix_time - first.unix_time)


def print_job(recorder: Recorder, result: Result, job: FlowRow, floor_us: float) -> None:
    testbed, start_s = recorder.testbed, job["start_s"]
    flows = [flow for flow in result.flows if flow["job"] == job["name"]]
    finish_times: dict[int, float] = defaultdict(float)
    send_times: dict[int, float] = defaultdict(float)
    byte_counts: dict[int, int] = defaultdict(int)
    for flow in flows:
        source, destination = (int(flow[key]) // testbed.hosts_per_rack
                               for key in ("src_host", "dst_host"))
        finish_times[source] = max(finish_times[source], float(flow["finish_s"]) - start_s)
        send_times[source] = max(send_times[source], float(flow["last_send_s"]) - start_s)
        for rack in (source, destination):
            byte_counts[rack] += int(flow["size_bytes"])
    racks = sorted(finish_times, key=finish_times.__getitem__)
    tail_index = len(racks) * 9 // 10
    half_s, most_s, last_s = (finish_times[racks[index]]
                              for index in (len(racks) // 2, tail_index, -1))
    packet_count = sum(int(flow["sent_packets"]) for flow in flows)
    cpu_bound_s = packet_count * floor_us / 1e6 / len(os.sched_getaffinity(0))
    times = [get_completion_time(flow) for flow in flows]
    print(f"{job['name']}: {last_s:.2f} s; bounds: links {job['lower_bound_s']:.2f}, CPU "
          f"{cpu_bound_s:.2f}; racks 50/90/100%: {half_s:.2f}/{most_s:.2f}/{last_s:.2f}; flows "
          f"p50/p99: {statistics.median(times):.3f}/{compute_p99(times):.3f}; resent "
          f"{result.summary['switches']['retransmitted_byte_share']:.2%}")
    first, last = recorder.find_sample(start_s), recorder.find_sample(start_s + most_s)
    if first is last:
        return
    print(" ", describe_states(first, last))
    groups = racks[:tail_index], racks[tail_index:]
    measures = {"MB": lambda rack: byte_counts[rack] / 1e6,
                "s after last send": lambda rack: finish_times[rack] - send_times[rack],
                "ToR running %": lambda rack: 100 * get_share(first, last,
                                                              testbed.switch_names[rack], 0),
                "ToR waiting %": lambda rack: 100 * get_share(first, last,
                                                              testbed.switch_names[rack], 1)}
    print("  others/last tenth:", ", ".join(
        f"{name} " + "/".join(f"{statistics.mean(map(measure, group)):.2f}" for group in groups)
        for name, measure in measures.items()))


def main() -> int:
    parser = create_parser(__doc__, "reference")
    parser.add_argument("--step-s", type=float, default=2, help="a step's ideal time")
    parser.add_argument("--steps", type=int, default=2)
    parser.add_argument("--storage-s", type=float, default=4, help="length of the storage writes")
    parser.add_argument("--floor-us", type=float, default=6.8,
                        help="CPU time in which bare relays carry a packet over six hops")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        testbed = Testbed(options, options.output_dir or Path(temporary_directory))
        print(testbed.describe_fabric())
        # The time of this harmless fault relates the run's clock to the samples'.
        marker = Fault(0, "heal", next(iter(testbed.link_rates)))
        for seed in options.seeds:
            for flows in (
                    testbed.generate_flows("all-reduce", options.step_s * options.steps, seed,
                                           f"--steps={options.steps}"),
                    testbed.generate_flows("storage", options.storage_s, seed, "--load=0.8")):
                recorder = Recorder(testbed)
                result = testbed.run(f"{flows[0]['job']}-{seed}", flows, [marker],
                                     during_run=recorder.record)
                if not result.has_valid_times():
                    sys.exit("; ".join(result.describe_problems()))
                # On saturated cores the marker can be late.
                recorder.start_unix_time -= result.summary["faults"][0]["at_s"]
                for job in result.summary["jobs"]:
                    print_job(recorder, result, job, options.floor_us)
    return 0


if __name__ == "__main__":
    sys.exit(main())
