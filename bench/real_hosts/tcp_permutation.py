#!/usr/bin/env python3
"""Time kernel TCP flows in an inter-pod permutation on the small preset, alternately through Suvi
and through Linux's own ECMP. Needs root, and Linux 6.11 for per-router hash seeds."""

import random
import statistics

from host_testbed import Host, create_parser, start_testbed
from kernel_fabric import start_kernel_fabric
from tcp_transfer import time_transfers

HOST_COUNT = 64
HOSTS_PER_POD = 16
LINK_RATE_BPS = 100e6
# A full frame, and its TCP payload with timestamps.
FRAME_BYTES = 1514
SEGMENT_BYTES = 1448


def draw_permutation(seed: int) -> list[int]:
    """Return each host's destination, which is in another pod."""
    generator = random.Random(seed)
    destinations = generator.sample(range(HOST_COUNT), HOST_COUNT)
    while local_hosts := [host for host, destination in enumerate(destinations)
                          if host // HOSTS_PER_POD == destination // HOSTS_PER_POD]:
        host, other = local_hosts[0], generator.randrange(HOST_COUNT)
        destinations[host], destinations[other] = destinations[other], destinations[host]
    return destinations


def run_trial(name: str, hosts: list[Host], seed: int, flow_bytes: int) -> float:
    """Print one row, and return the slowest flow's duration."""
    pairs = [(source, hosts[index]) for source, index in zip(hosts, draw_permutation(seed))]
    durations = time_transfers(pairs, flow_bytes)
    ideal_s = flow_bytes * FRAME_BYTES / SEGMENT_BYTES * 8 / LINK_RATE_BPS
    print(f"trial {seed} {name:<11} mean {statistics.mean(durations):.3f} s, slowest "
          f"{max(durations):.3f} s = {max(durations) / ideal_s:.3f} x ideal", flush=True)
    return max(durations)


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--flow-bytes", type=int, default=25_000_000)
    options = parser.parse_args()
    for trial in range(options.trials):
        with start_testbed(options, "--preset small") as testbed:
            hosts = testbed.add_namespaces(range(HOST_COUNT))
            suvi_s = run_trial("suvi", hosts, trial, options.flow_bytes)
            status, stats = testbed.read_json("status"), testbed.read_json("stats")
        with start_kernel_fabric(status, stats, LINK_RATE_BPS) as hosts:
            kernel_s = run_trial("kernel ECMP", hosts, trial, options.flow_bytes)
        print(f"trial {trial} speedup {kernel_s / suvi_s:.2f}", flush=True)


if __name__ == "__main__":
    main()
