#!/usr/bin/env python3
"""Measure the total rate of 8 TCP hosts in 4 racks, each sending to another pod, on links that are
too fast to limit it. Needs root. Choose the cores with taskset."""

from networks import Network, compare_networks, create_comparison_parser
from tcp_transfer import time_transfers

FOUR_RACKS = ("--pods 2 --tors-per-pod 2 --aggs-per-pod 2 --spines-per-plane 1 --hosts-per-rack 2 "
              "--link-rate 10Gbit")


def main() -> None:
    parser = create_comparison_parser(__doc__)
    parser.add_argument("--flow-bytes", type=int, default=500_000_000)
    options = parser.parse_args()

    def measure(network: Network, _trial: int) -> dict[str, float]:
        pairs = list(zip(network.hosts, network.hosts[4:] + network.hosts[:4]))
        duration_s = max(time_transfers(pairs, options.flow_bytes))
        return {"total_gbit_s": len(pairs) * options.flow_bytes * 8 / duration_s / 1e9}

    compare_networks(options, FOUR_RACKS, 10e9, measure)


if __name__ == "__main__":
    main()
