"""Kernel hosts of one rack overload a third with fragmented UDP in all classes, among faults."""

import concurrent.futures
import contextlib
import os
import random
import socket
import struct
import threading
import time

import pytest

from harness import Fabric
from namespace_hosts import REQUIRES_ROOT, add_namespaces, get_namespace, ping, run_in_host
from namespace_sockets import UDP_PORT, call_in_namespace, open_udp_socket

pytestmark = REQUIRES_ROOT

SENDERS, RECEIVER = (0, 1), 2
# EF, AF41, the default and CS1.
DSCP_VALUES = (46, 34, 0, 8)
LINK_RATE_MBIT = 20
# Longer runs: FRAGMENT_SEEDS="1 2 3" FRAGMENT_SECONDS=12.
SEEDS = [int(seed) for seed in os.environ.get("FRAGMENT_SEEDS", "0").split()]
DURATION_S = float(os.environ.get("FRAGMENT_SECONDS", "3"))


def send_datagrams(namespace: str, address: str, flow: int, stop: threading.Event) -> int:
    """Returns their number. All flows together offer 1.5 times the link rate."""
    generator = random.Random(flow)
    bytes_per_s = 1.5e6 * LINK_RATE_MBIT / 8 / len(SENDERS) / len(DSCP_VALUES)
    count = 0
    with call_in_namespace(namespace, lambda: socket.socket(type=socket.SOCK_DGRAM)) as sender:
        sender.setsockopt(socket.IPPROTO_IP, socket.IP_TOS,
                          DSCP_VALUES[flow % len(DSCP_VALUES)] << 2)
        while not stop.is_set():
            size = generator.choice((3000, 8000, 8000, 60000))
            sender.sendto(struct.pack("!II", flow, count).ljust(size), (address, UDP_PORT))
            count += 1
            stop.wait(size / bytes_per_s)
    return count


def inject_fault(fabric: Fabric, generator: random.Random) -> None:
    tor = generator.choice(("tor-0-0", "tor-0-0", "tor-0-1"))
    kind = generator.choice(("pause", "kill", "cut", "restart"))
    if kind == "restart":
        fabric.run("restart", tor)
        return
    targets = [f"{tor}:agg-0-{index}" for index in range(generator.randint(1, 2))]
    for target in targets if kind == "cut" else [tor]:
        fabric.run("fault", kind, target)
    time.sleep(generator.uniform(0, 0.8))
    for target in targets if kind == "cut" else [tor]:
        fabric.run("fault", {"pause": "resume", "kill": "restart", "cut": "heal"}[kind], target)


def count_reassembly_failures(fabric: Fabric) -> int:
    names, values = run_in_host(fabric, RECEIVER, "cat", "/proc/net/snmp").stdout.splitlines()[:2]
    return int(values.split()[names.split().index("ReasmFails")])


@pytest.mark.parametrize("seed", SEEDS)
def test_every_datagram_is_reassembled_in_order(start_fabric, seed: int) -> None:
    fabric = start_fabric(link_rate=f"{LINK_RATE_MBIT}Mbit",
                          settings={"probe_period": "5ms", "batch_interval": "1ms",
                                    "hold_timeout": "30s"})
    address = add_namespaces(fabric, *SENDERS, RECEIVER)[-1]
    for host in SENDERS:
        ping(fabric, host, address)
    generator, stop = random.Random(seed), threading.Event()
    flows = range(len(SENDERS) * len(DSCP_VALUES))
    numbers: list[list[int]] = [[] for _ in flows]
    with (open_udp_socket(get_namespace(fabric, RECEIVER)) as receiver,
          concurrent.futures.ThreadPoolExecutor(len(flows)) as pool):
        results = [pool.submit(send_datagrams,
                               get_namespace(fabric, SENDERS[flow // len(DSCP_VALUES)]), address,
                               flow, stop) for flow in flows]
        try:
            end_time = time.monotonic() + DURATION_S
            while time.monotonic() < end_time:
                time.sleep(generator.uniform(0, 0.7))
                inject_fault(fabric, generator)
        finally:
            stop.set()
        counts = [result.result() for result in results]
        with contextlib.suppress(TimeoutError):
            for _ in range(sum(counts)):
                flow, number = struct.unpack_from("!II", receiver.recv(65535))
                numbers[flow].append(number)
    assert count_reassembly_failures(fabric) == 0
    assert numbers == [list(range(count)) for count in counts]
