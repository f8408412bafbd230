#!/usr/bin/env python3
"""Measure how far other hosts' traffic delays a host that stays within its share.

    incast       60 hosts send to one. Three more send it short flows.
    hold-buffer  Three hosts of a rack flood a host that does not read. The fourth sends it a
                 little, and measures its delay to a healthy host. Needs real processes.

The exit status is 1 if a target is missed.
"""

import contextlib
import json
import math
import random
import socket
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

from experiment import FlowRow, Testbed, compute_p99, create_parser, get_completion_time
from fault_tolerance import FLOOD_TIME_S, HOLD_TIMEOUT_S, build_udp_frame
from figures import Figure, FigureTable

INCAST_TIME_S = 4
SHORT_FLOW_BYTES = 16_000
SHORT_FLOW_COUNT = 30
# Fractions of the host link's rate.
FLOOD_LOAD = 0.84
LIGHT_LOAD = 0.06
SEND_INTERVAL_S = 0.01


def measure_incast(testbed: Testbed, seed: int) -> Iterator[Figure]:
    generator = random.Random(seed)
    hosts = generator.sample(range(1, testbed.host_count), testbed.host_count - 1)
    light_senders, senders = hosts[:3], hosts[3:]
    size_bytes = int(INCAST_TIME_S * testbed.host_rate_bps / 8 / len(senders))
    flows: list[FlowRow] = [dict(flow_id=f"incast-{host}", start_s=0, src_host=host, dst_host=0,
                                 size_bytes=size_bytes) for host in senders]
    # Each light sender stays below the share of an incast sender.
    flows += [dict(flow_id=f"short-{host}-{index}", src_host=host, dst_host=0,
                   start_s=f"{0.3 + 0.11 * index + 0.035 * offset:.3f}",
                   size_bytes=SHORT_FLOW_BYTES)
              for offset, host in enumerate(light_senders) for index in range(SHORT_FLOW_COUNT)]
    result = testbed.run(f"incast-seed{seed}", flows, seed=seed)
    incast_times, short_times = (
        [get_completion_time(flow) for flow in result.flows if flow["flow_id"].startswith(prefix)]
        for prefix in ("incast", "short"))
    yield Figure("broken promises and incomplete flows", len(result.describe_problems()), 0)
    yield Figure("short flows, p99 completion time (ms)", 1e3 * compute_p99(short_times), 20)
    yield Figure("highest sender's rate / lowest", max(incast_times) / min(incast_times), 1.25)


def send_at_rate(connection: socket.socket, frame: bytes, rate_bps: float) -> Iterator[float]:
    """Send a burst each SEND_INTERVAL_S, and yield the time at which it began."""
    burst = round(rate_bps * SEND_INTERVAL_S / 8 / len(frame)) * frame
    end_time = (send_time := time.monotonic()) + FLOOD_TIME_S
    while (now := time.monotonic()) < end_time:
        connection.sendall(burst)
        yield now
        send_time += SEND_INTERVAL_S
        time.sleep(max(send_time - time.monotonic(), 0))


def wait_for_ip_frame(stream: BinaryIO) -> None:
    while (frame := stream.read(int.from_bytes(stream.read(4), "big")))[12:14] != b"\x08\x00":
        if not frame:
            raise EOFError("the ToR closed the host port")


def measure_hold_buffer(testbed: Testbed, seed: int) -> Iterator[Figure]:
    light_sender, *flood_senders = testbed.get_rack_hosts("tor-1-0")
    stuck_host, healthy_host = testbed.get_rack_hosts("tor-0-1")[:2]
    delays_s: list[float] = []

    @contextlib.contextmanager
    def send_traffic(run_directory: str) -> Iterator[None]:
        hosts = json.loads(testbed.run_suvi("status", "--json", run_directory))["hosts"]
        with contextlib.ExitStack() as stack:
            connections = {}
            for host in [stuck_host, healthy_host, light_sender, *flood_senders]:
                connections[host] = stack.enter_context(socket.socket(socket.AF_UNIX))
                connections[host].settimeout(4 * HOLD_TIMEOUT_S)
                connections[host].connect(hosts[host]["socket"])

            def send_to_stuck_host(host: int, load: float) -> Iterator[float]:
                frame = build_udp_frame(hosts[host], hosts[stuck_host])
                return send_at_rate(connections[host], frame, load * testbed.host_rate_bps)

            stream = stack.enter_context(connections[healthy_host].makefile("rb"))
            probe = build_udp_frame(hosts[light_sender], hosts[healthy_host])
            # The first frame waits for address resolution.
            connections[light_sender].sendall(probe)
            wait_for_ip_frame(stream)
            for host in flood_senders:
                thread = threading.Thread(target=list, args=[send_to_stuck_host(host, FLOOD_LOAD)])
                thread.start()
                stack.callback(thread.join)
            for start_time in send_to_stuck_host(light_sender, LIGHT_LOAD):
                connections[light_sender].sendall(probe)
                wait_for_ip_frame(stream)
                delays_s.append(time.monotonic() - start_time)
        yield

    testbed.run(f"hold-buffer-seed{seed}",
                [dict(flow_id=0, start_s=0, src_host=0, dst_host=1, size_bytes=1)],
                during_run=send_traffic)
    yield Figure("longest delay to the healthy host (ms)", 1e3 * max(delays_s, default=math.nan),
                 100)


def main() -> int:
    options = create_parser(__doc__, "small").parse_args()
    scenarios = {"incast": measure_incast}
    if not options.simulate:
        scenarios["hold-buffer"] = measure_hold_buffer
    miss_count = 0
    with tempfile.TemporaryDirectory() as directory:
        testbed = Testbed(options, options.output_dir or Path(directory))
        print(f"{testbed.describe_fabric()}, seeds {options.seeds}\n{FigureTable.format_header()}")
        for name, measure in scenarios.items():
            table = FigureTable()
            for seed in options.seeds:
                table.add_figures(measure(testbed, seed))
            print(name, *table.format_lines(), sep="\n", flush=True)
            miss_count += table.count_misses()
    print(f"{miss_count} targets missed")
    return 1 if miss_count else 0


if __name__ == "__main__":
    sys.exit(main())
