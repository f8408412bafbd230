#!/usr/bin/env python3
"""Time 64 kernel TCP flows in an inter-pod permutation on the small preset. Needs root."""

import random
import statistics

from networks import FRAME_BYTES_PER_BYTE, Network, compare_networks, create_comparison_parser
from tcp_transfer import time_transfers

HOST_COUNT = 64
HOSTS_PER_POD = 16
LINK_RATE_BPS = 100e6


def draw_permutation(seed: int) -> list[int]:
    """Return each host's destination, which is in another pod."""
    generator = random.Random(seed)
    destinations = generator.sample(range(HOST_COUNT), HOST_COUNT)
    while local_hosts := [host for host, destination in enumerate(destinations)
                          if host // HOSTS_PER_POD == destination // HOSTS_PER_POD]:
        host, other = local_hosts[0], generator.randrange(HOST_COUNT)
        destinations[host], destinations[other] = destinations[other], destinations[host]
    return destinations


def main() -> None:
    parser = create_comparison_parser(__doc__)
    parser.add_argument("--flow-bytes", type=int, default=25_000_000)
    options = parser.parse_args()
    ideal_s = options.flow_bytes * FRAME_BYTES_PER_BYTE * 8 / LINK_RATE_BPS

    def measure(network: Network, trial: int) -> dict[str, float]:
        destinations = [network.hosts[index] for index in draw_permutation(trial)]
        durations_s = time_transfers(list(zip(network.hosts, destinations)), options.flow_bytes)
        return {"mean_over_ideal": statistics.mean(durations_s) / ideal_s,
                "slowest_over_ideal": max(durations_s) / ideal_s}

    compare_networks(options, "--preset small", LINK_RATE_BPS, measure)


if __name__ == "__main__":
    main()
