"""Under seeded senders and faults, each datagram of a blocking socket arrives once and in order."""

import concurrent.futures
import contextlib
import functools
import os
import random
import shutil
import socket
import struct
import threading
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from graph_fabric import apply_graph, start_graph
from harness import Fabric
from namespace_hosts import REQUIRES_ROOT, create_mount_namespace, create_namespace, run_ip
from namespace_sockets import (SO_SNDBUFFORCE, UDP_PORT, call_in_namespace, open_socket,
                               open_udp_socket)
from tap_faults import add_routed_container, enable_masquerading

pytestmark = REQUIRES_ROOT

# For a longer run, set SUVI_TAP_SEEDS to their number.
SEEDS = range(int(os.environ.get("SUVI_TAP_SEEDS", 4)))
THREAD_COUNT = 3
TCP_SIZE = 2_000_000
# The index of the socket, and the datagram's sequence number in it.
HEADER = struct.Struct("!II")
SERVICES = (0, 8 << 2, 34 << 2)
UDP_SEGMENT = 103


def send_datagrams(senders: dict[int, socket.socket], address: str, max_size: int,
                   seed: float) -> dict[int, int]:
    """Returns the number of datagrams that each socket has sent."""
    generator = random.Random(seed)
    counts = dict.fromkeys(senders, 0)
    indexes = list(senders)
    while sum(counts.values()) < (4000 if max_size > HEADER.size else 40_000):
        index = generator.choice(indexes)
        size = min(generator.choice((HEADER.size, 300, 1400)), max_size)
        senders[index].setsockopt(socket.IPPROTO_IP, socket.IP_TOS, generator.choice(SERVICES))
        for _ in range(generator.choice((1, 5, 50))):
            segment_count = generator.choice((1, 1, 1, 4))
            data = b"".join(HEADER.pack(index, counts[index] + offset).ljust(size)
                            for offset in range(segment_count))
            option = (socket.IPPROTO_UDP, UDP_SEGMENT, struct.pack("H", size))
            senders[index].sendmsg([data], [option], 0, (address, UDP_PORT))
            counts[index] += segment_count
    return counts


def flood(sender: socket.socket, address: str, stop: threading.Event) -> None:
    while not stop.wait(0.005):
        for _ in range(60):
            sender.sendto(bytes(1200), (address, 9))


def transfer_tcp(source: str, destination: str, address: str, segment_size: int) -> None:
    data = random.Random(segment_size).randbytes(TCP_SIZE)
    with (open_socket(destination, socket.SOCK_STREAM) as listener,
          open_socket(source, socket.SOCK_STREAM) as client):
        listener.bind((address, 0))
        listener.listen()
        listener.settimeout(120)
        client.settimeout(120)
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, segment_size)
        client.connect(listener.getsockname())
        client.sendall(data)
        with listener.accept()[0] as server:
            server.settimeout(120)
            assert server.makefile("rb").read(TCP_SIZE) == data


def list_faults(fabric: Fabric, graph: dict, namespace: str, filler: Path,
                generator: random.Random) -> list[Callable[[], object]]:
    def interrupt_tor(fault: str, repair: str) -> None:
        name = generator.choice(("tor-0", "tor-0", "tor-1"))
        fabric.run("fault", fault, name)
        time.sleep(generator.uniform(0, 0.4))
        fabric.run("fault", repair, name)

    def change_rules() -> None:
        apply_graph(fabric, **graph, classes={
            generator.choice(("bulk", "training")): {"match": [{"ports": [UDP_PORT]}]}})

    def change_device() -> None:
        run_ip(namespace, "link set dev eth0 " + generator.choice(
            ("promisc on", "promisc off", "alias port", "gso_max_size 8000", "gso_max_size 65536")))

    def fill_file_system() -> None:
        """Leaves less than the 2 MB from which packets may take space."""
        with filler.open("wb", buffering=0) as file:
            while shutil.disk_usage(filler.parent).free > 1500 << 10:
                file.write(bytes(256 << 10))
        interrupt_tor("pause", "resume")
        time.sleep(0.5)
        filler.unlink()

    return [lambda: interrupt_tor("pause", "resume"), lambda: interrupt_tor("kill", "restart"),
            lambda: fabric.run("restart", "tor-0"), change_rules, change_device, fill_file_system]


@pytest.mark.parametrize("seed", SEEDS)
def test_every_datagram_of_a_blocking_socket_arrives_once_and_in_order(make_fabric,
                                                                       seed: int) -> None:
    generator = random.Random(seed)
    graph = {"defaults": {"link_rate": generator.choice(("50Mbit", "200Mbit")),
                          "host_link_rate": generator.choice(("100Mbit", "1Gbit"))},
             "settings": {"host_mtu": generator.choice(("1500", "9000"))},
             "hosts": [{"host": 0, "prefixes": ["10.0.0.0/24"]}]}
    fabric = make_fabric()
    with contextlib.ExitStack() as stack:
        source, destination = (stack.enter_context(create_namespace()) for _ in range(2))
        prefix, root = stack.enter_context(create_mount_namespace(fabric, "256M"))
        fabric.run = functools.partial(fabric.run, prefix=prefix)
        stack.callback(delattr, fabric, "run")
        start_graph(fabric, **graph)
        for host, namespace in enumerate((source, destination)):
            fabric.run("netns", "add", host, "--attach", namespace)
        address = fabric.query("status")["hosts"][1]["ip"]
        if generator.randrange(2):
            enable_masquerading(source)
        container = stack.enter_context(add_routed_container(source))
        receiver = stack.enter_context(open_udp_socket(destination))
        receiver.settimeout(60)
        socket_count = generator.choice((3, 30, 600))
        senders = call_in_namespace(source, lambda: [
            stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            for _ in range(socket_count)])
        for sender in senders:
            sender.settimeout(120)
            sender.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE,
                              generator.choice((4096, 106_496, 4 << 20)))
        flooder, stop = stack.enter_context(open_socket(container)), threading.Event()
        pool = stack.enter_context(concurrent.futures.ThreadPoolExecutor(THREAD_COUNT + 3))
        stack.callback(stop.set)
        has_flood = generator.randrange(2)
        tasks = [pool.submit(flood, flooder, address, stop)] if has_flood else []
        tasks += [pool.submit(transfer_tcp, namespace, destination, address,
                              generator.choice((200, 536, 1400)))
                  for namespace in (source, container)]
        faults = list_faults(fabric, graph, source, Path(root, "dev/shm/filler"), generator)
        expected_counts = dict.fromkeys(range(socket_count), 0)
        max_size = generator.choice((HEADER.size, 1400))
        results = [pool.submit(send_datagrams, dict(list(enumerate(senders))[index::THREAD_COUNT]),
                               address, max_size, generator.random())
                   for index in range(THREAD_COUNT)]
        for fault in generator.sample(faults, 4):
            fault()
        stop.set()
        sent_counts = {index: count for result in results
                       for index, count in result.result().items()}
        while expected_counts != sent_counts:
            index, sequence = HEADER.unpack_from(receiver.recv(2000))
            assert sequence == expected_counts[index], f"socket {index}"
            expected_counts[index] += 1
        for task in tasks:
            task.result()
        totals = fabric.get_totals()
    assert has_flood or not any(totals["refused"].values())
    assert not any(totals["dropped"].values())
