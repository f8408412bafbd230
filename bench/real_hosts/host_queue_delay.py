#!/usr/bin/env python3
"""Ping from and to a host that sends or receives 32 TCP flows, and then let every host send one
flow for 8 s, which must cause no refusal. Needs root."""

import re
import time

from elephants import run_elephants
from host_testbed import Host, run_program
from networks import (FOUR_POD_RING, FOUR_PODS, FOUR_PODS_RATE_BPS, Network, compare_networks,
                      create_comparison_parser)


def measure_ping_p99_ms(source: Host, destination: Host) -> float:
    output = run_program("ip", "netns", "exec", source.namespace, "ping", "-c200", "-i0.01",
                         destination.address)
    times_ms = sorted(map(float, re.findall(r"time=([0-9.]+)", output)))
    return times_ms[len(times_ms) * 99 // 100]


def measure(network: Network, _trial: int) -> dict[str, float]:
    ring = [network.hosts[index] for index in FOUR_POD_RING]
    with run_elephants(list(zip(ring, ring[1:] + ring[:1]))):
        time.sleep(7)
    figures: dict[str, float] = {"refused_in_ring": network.count_refused_packets()}
    sender, receiver, idle_host = ring[:3]
    with run_elephants([(sender, receiver)], stream_count=32):
        return figures | {"sender_ping_p99_ms": measure_ping_p99_ms(sender, idle_host),
                          "receiver_ping_p99_ms": measure_ping_p99_ms(idle_host, receiver)}


if __name__ == "__main__":
    compare_networks(create_comparison_parser(__doc__).parse_args(), FOUR_PODS, FOUR_PODS_RATE_BPS,
                     measure)
