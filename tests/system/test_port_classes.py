"""A full traffic class pauses no higher one at a host port, and no class change reorders a flow."""

import concurrent.futures
import contextlib
import fcntl
import random
import socket
import struct
import termios
import time

import pytest

from graph_fabric import SWITCHES, apply_graph, start_graph
from harness import Fabric, StreamClient, compute_checksum, wait_until
from namespace_hosts import REQUIRES_ROOT, add_namespaces, get_namespace
from namespace_sockets import (UDP_PORT, open_socket, open_udp_socket, receive_numbers,
                               send_numbers)
from tap_faults import read_qdiscs

CS1, AF41, EF = 8, 34, 46
BULK_PORT = 3000
BULK_RULE = {"bulk": {"match": [{"ports": [BULK_PORT]}]}}
# The uplinks need minutes for each test's bulk traffic.
SLOW_UPLINKS = {"defaults": {"link_rate": "1Mbit", "host_link_rate": "100Mbit"},
                "settings": {"ingress_buffer": "16"}}


def set_dscp(sender: socket.socket, dscp: int) -> None:
    sender.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, dscp << 2)


def count_losses(fabric: Fabric) -> int:
    totals = fabric.get_totals()
    return sum((totals["refused"] | totals["dropped"]).values())


@REQUIRES_ROOT
@pytest.mark.parametrize("protocol", [socket.IPPROTO_UDP, socket.IPPROTO_TCP], ids=["udp", "tcp"])
@pytest.mark.parametrize("marking", ["dscp", "topology", "applied_topology"])
def test_full_bulk_class_of_a_tap_host_pauses_no_other(make_fabric, protocol: int,
                                                       marking: str) -> None:
    fabric = start_graph(make_fabric(), **SLOW_UPLINKS,
                         **{"classes": BULK_RULE} if marking == "topology" else {})
    _, address = add_namespaces(fabric, 0, 1)
    namespace = get_namespace(fabric, 0)
    with (open_socket(namespace, socket.SOCK_RAW, protocol) as sender,
          open_socket(get_namespace(fabric, 1), socket.SOCK_RAW, protocol) as receiver):
        def send_packet(port: int, size: int) -> None:
            sender.sendto(struct.pack("!HH", port, port) + bytes(size), (address, 0))

        if marking == "applied_topology":
            apply_graph(fabric, **SLOW_UPLINKS, classes=BULK_RULE)
            # The device gets its new program within 100 ms.
            time.sleep(1)
        set_dscp(sender, CS1 if marking == "dscp" else 0)
        for _ in range(15_000):
            send_packet(BULK_PORT, 1400)
        set_dscp(sender, 0)
        for _ in range(20):
            send_packet(UDP_PORT, 16)
        receiver.settimeout(15)
        deadline, count = time.monotonic() + 30, 0
        while count < 20 and time.monotonic() < deadline:
            count += struct.unpack_from("!H", receiver.recv(2000), 20)[0] == UDP_PORT
        assert count == 20
    assert fabric.get_totals()["accepted"] < 5000
    assert count_losses(fabric) == read_qdiscs(namespace)["root"]["drops"] == 0


@REQUIRES_ROOT
@pytest.mark.parametrize("kill_count", [0, 3])
def test_tap_flows_that_change_their_dscp_stay_in_order(make_fabric, kill_count: int) -> None:
    fabric = start_graph(make_fabric(), switches=SWITCHES | {"tor-0": 2},
                         defaults={"link_rate": "200Mbit"})
    _, _, address = add_namespaces(fabric, 0, 1, 2)
    thread_count = 4

    def send_bursts(seed: int) -> int:
        generator, position = random.Random(seed), 0
        with open_socket(get_namespace(fabric, 0)) as sender:
            for _ in range(250):
                set_dscp(sender, generator.choice((0, CS1, AF41, EF)))
                for position in range(position + 1, position + generator.choice((2, 3, 40))):
                    send_numbers(sender, address, [position * thread_count + seed],
                                 size=generator.choice((4, 1400, 1400, 3000)))
                time.sleep(generator.uniform(0, 0.008))
        return position

    with (open_udp_socket(get_namespace(fabric, 2)) as receiver,
          concurrent.futures.ThreadPoolExecutor(thread_count) as pool):
        results = pool.map(send_bursts, range(thread_count))
        for _ in range(kill_count):
            time.sleep(0.2)
            fabric.run("fault", "restart", "tor-0")
        counts = list(results)
        numbers = receive_numbers(receiver, sum(counts))
    for seed, count in enumerate(counts):
        assert [number // thread_count for number in numbers
                if number % thread_count == seed] == list(range(1, count + 1))


def connect_class(client: StreamClient, name: str) -> socket.socket:
    connection = socket.socket(socket.AF_UNIX)
    connection.bind(f"\0{random.SystemRandom().getrandbits(64)}-suvi-class={name}")
    connection.connect(client.host["socket"])
    return connection


def encode_packet(sender: StreamClient, address: str, dscp: int, payload: bytes) -> bytes:
    frame = bytearray(sender.build_udp_frame(address, payload, source_port=1000 + dscp))
    frame[15], frame[24:26] = dscp << 2, bytes(2)
    struct.pack_into("!H", frame, 24, compute_checksum(bytes(frame[14:34])))
    return struct.pack("!I", len(frame)) + frame


def has_unread_bytes(connection: socket.socket) -> bool:
    return any(fcntl.ioctl(connection, termios.TIOCOUTQ, bytes(4)))


def test_full_bulk_connection_of_a_stream_host_pauses_no_other(make_fabric) -> None:
    fabric = start_graph(make_fabric(), **SLOW_UPLINKS | {
        "defaults": {"link_rate": "200Kbit", "host_link_rate": "100Mbit"}})
    sender, receiver = fabric.connect_host(0), fabric.connect_host(1)
    with connect_class(sender, "bulk") as bulk, connect_class(sender, "training") as training:
        bulk.settimeout(1)
        with pytest.raises(TimeoutError):
            bulk.sendall(20_000 * encode_packet(sender, receiver.ip, CS1, bytes(1400)))
        training.sendall(20 * encode_packet(sender, receiver.ip, AF41, b"training"))
        sender.send_udp(receiver.ip, b"default")
        wait_until(lambda: not has_unread_bytes(training) and not has_unread_bytes(sender.socket))
        assert has_unread_bytes(bulk)
    payloads: list[bytes] = []
    while len(payloads) < 21:
        payloads += [payload for payload in [receiver.receive_udp()] if any(payload)]
    assert sorted(payloads) == [b"default"] + 20 * [b"training"]


@pytest.mark.parametrize("command", [("fault", "restart"), ("restart",)], ids=["kill", "handover"])
def test_class_connections_keep_every_frame_through_restarts(make_fabric, command) -> None:
    fabric = start_graph(make_fabric(), defaults={"link_rate": "100Mbit"},
                         settings={"probe_period": "10ms"})
    sender, receiver = fabric.connect_host(0), fabric.connect_host(1)
    packet_count = 6000
    with contextlib.ExitStack() as stack:
        connections = {0: sender.socket} | {
            dscp: stack.enter_context(connect_class(sender, name))
            for dscp, name in ((EF, "control"), (AF41, "training"), (CS1, "bulk"))}
        pool = stack.enter_context(concurrent.futures.ThreadPoolExecutor(5))
        for dscp, connection in connections.items():
            pool.submit(connection.sendall, b"".join(
                encode_packet(sender, receiver.ip, dscp,
                              (number << 8 | dscp).to_bytes(4 + number * 37 % 1400, "big"))
                for number in range(packet_count)))
        result = pool.submit(lambda: [int.from_bytes(receiver.receive_udp(), "big")
                                      for _ in range(len(connections) * packet_count)])
        for _ in range(8):
            fabric.run(*command, "tor-0")
        numbers = result.result()
    for dscp in connections:
        assert [number >> 8 for number in numbers
                if number & 255 == dscp] == list(range(packet_count))
    assert count_losses(fabric) == 0
