#!/usr/bin/env python3
"""Time a Redis SET of 1 KB and a WAIT for two replicas, sent together. The client, the primary and
the replicas are in four pods. Needs root, and the packages redis-server and iperf3."""

import contextlib
import socket
import statistics
import tempfile
import time
from collections.abc import Iterator

from elephants import run_elephants
from host_testbed import Host, open_tcp_socket, start_in_namespace
from networks import (FOUR_POD_RING, FOUR_PODS, FOUR_PODS_RATE_BPS, Network, compare_networks,
                      create_comparison_parser)

REDIS_PORT = 6379
REQUEST = b"SET key " + b"x" * 1000 + b"\r\nWAIT 2 0\r\n"
EXPECTED_REPLY = b"+OK\r\n:2\r\n"
DURATION_S = 3


def time_request(client: socket.socket) -> float:
    start_s = time.perf_counter()
    client.sendall(REQUEST)
    reply = client.recv(len(EXPECTED_REPLY), socket.MSG_WAITALL)
    if reply != EXPECTED_REPLY:
        raise RuntimeError(f"expected {EXPECTED_REPLY!r} from Redis, got {reply!r}")
    return time.perf_counter() - start_s


def time_requests(client: socket.socket, label: str) -> dict[str, float]:
    end_s = time.monotonic() + DURATION_S
    times_ms = []
    while time.monotonic() < end_s:
        times_ms.append(1e3 * time_request(client))
    return {f"{label}_p50_ms": statistics.median(times_ms),
            f"{label}_p99_ms": sorted(times_ms)[len(times_ms) * 99 // 100]}


def start_redis(stack: contextlib.ExitStack, host: Host, ready_text: str, *options: object) -> None:
    directory = stack.enter_context(tempfile.TemporaryDirectory())
    server = stack.enter_context(start_in_namespace(
        host, "redis-server", "--dir", directory, "--save", "", "--protected-mode", "no",
        "--repl-diskless-sync-delay", 0, *options))
    if not any(ready_text in line for line in server.stdout or ()):
        raise RuntimeError(f"redis-server in {host.namespace} ended before it was ready")


@contextlib.contextmanager
def connect_to_replicated_redis(network: Network) -> Iterator[socket.socket]:
    client_host, primary, *replicas = (network.hosts[index] for index in FOUR_POD_RING[:4])
    with contextlib.ExitStack() as stack:
        start_redis(stack, primary, "Ready to accept connections")
        for replica in replicas:
            start_redis(stack, replica, "Finished with success", "--replicaof", primary.address,
                        REDIS_PORT)
        client = stack.enter_context(open_tcp_socket(client_host.namespace))
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        client.connect((primary.address, REDIS_PORT))
        time_request(client)
        yield client


def measure(network: Network, _trial: int) -> dict[str, float]:
    ring = [network.hosts[index] for index in FOUR_POD_RING]
    with connect_to_replicated_redis(network) as client:
        figures = time_requests(client, "idle")
        for label, hosts in (("other_hosts", ring[4:]), ("same_hosts", ring[:4])):
            with run_elephants(list(zip(hosts, hosts[1:] + hosts[:1]))):
                figures |= time_requests(client, label)
    return figures


if __name__ == "__main__":
    compare_networks(create_comparison_parser(__doc__).parse_args(), FOUR_PODS, FOUR_PODS_RATE_BPS,
                     measure)
