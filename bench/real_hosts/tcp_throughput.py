#!/usr/bin/env python3
"""Measure the total rate of 8 TCP hosts in 4 racks, each sending to another pod, on links that are
too fast to limit it. Needs root, and iperf3. Choose the cores with taskset."""

import time

from elephants import run_elephants
from host_testbed import Host, run_program
from networks import Network, compare_networks, create_comparison_parser

FOUR_RACKS = ("--pods 2 --tors-per-pod 2 --aggs-per-pod 2 --spines-per-plane 1 --hosts-per-rack 2 "
              "--link-rate 10Gbit")
DURATION_S = 4


def read_received_bytes(host: Host) -> tuple[float, int]:
    """Return the time, and the payload that the host's TCP connections have received in order."""
    words = run_program("ss", "--net", host.namespace, "--tcp", "--info").split()
    return time.monotonic(), sum(int(word.split(":")[1]) for word in words
                                 if word.startswith("bytes_received:"))


def measure(network: Network, _trial: int) -> dict[str, float]:
    with run_elephants(list(zip(network.hosts, network.hosts[4:] + network.hosts[:4]))):
        starts = [read_received_bytes(host) for host in network.hosts]
        time.sleep(DURATION_S)
        ends = [read_received_bytes(host) for host in network.hosts]
    rates = [8e-9 * (end[1] - start[1]) / (end[0] - start[0]) for start, end in zip(starts, ends)]
    return {"total_gbit_s": sum(rates), "slowest_gbit_s": min(rates)}


if __name__ == "__main__":
    compare_networks(create_comparison_parser(__doc__).parse_args(), FOUR_RACKS, 10e9, measure)
