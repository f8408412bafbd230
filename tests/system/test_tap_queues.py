"""The capacity and the shares of the queues between a namespace's sockets and its ToR."""

import contextlib
import socket
import struct

import pytest

from harness import Fabric, wait_until
from namespace_hosts import (REQUIRES_DROP_COUNTERS, REQUIRES_ROOT, add_namespaces, get_namespace,
                             ping, run_in_host)
from namespace_sockets import (UDP_PORT, open_socket, open_udp_socket, receive_numbers,
                               send_numbers)
from tap_faults import assert_kernel_drops, limit_hashed_queues, list_used_queues, read_qdiscs

pytestmark = REQUIRES_ROOT

ETH_P_IP = 0x0800
IP_MF = 0x2000
UDP_SEGMENT = 103
IP_MTU_DISCOVER, IP_PMTUDISC_DONT, IP_PMTUDISC_DO = 10, 0, 2


def test_jumbo_frames_that_the_device_holds_during_a_pause_arrive(start_fabric) -> None:
    fabric = start_fabric(link_rate="200Mbit", settings={"host_mtu": 9000, "hold_timeout": "30s"})
    _, address = add_namespaces(fabric, 0, 1)
    with (open_udp_socket(get_namespace(fabric, 0)) as sender,
          open_udp_socket(get_namespace(fabric, 1)) as receiver):
        ping(fabric, 0, address)
        fabric.run("fault", "pause", "tor-0-0")
        send_numbers(sender, address, range(3500), size=8900)
        fabric.run("fault", "resume", "tor-0-0")
        assert receive_numbers(receiver, 3500) == list(range(3500))


def test_qdiscs_hold_the_send_buffers_of_many_udp_sockets(fabric: Fabric) -> None:
    _, address = add_namespaces(fabric, 0, 1)
    namespace = get_namespace(fabric, 0)
    with open_udp_socket(get_namespace(fabric, 1)) as receiver:
        for first_number in range(0, 10_000, 200):
            with open_socket(namespace) as sender:
                send_numbers(sender, address, range(first_number, first_number + 200), size=100)
        assert read_qdiscs(namespace)["root"]["drops"] == 0
        assert sorted(receive_numbers(receiver, 10_000)) == list(range(10_000))


@pytest.mark.parametrize("is_paused", [False, True])
def test_fragmented_datagrams_of_many_sockets_are_reassembled(start_fabric,
                                                              is_paused: bool) -> None:
    fabric = start_fabric(link_rate="100Mbit", settings={"hold_timeout": "30s"})
    _, address = add_namespaces(fabric, 0, 1)
    with open_udp_socket(get_namespace(fabric, 1)) as receiver, contextlib.ExitStack() as stack:
        namespace = get_namespace(fabric, 0)
        senders = [stack.enter_context(open_socket(namespace)) for _ in range(40)]
        for sender in senders:
            sender.connect((address, UDP_PORT))
        if is_paused:
            fabric.run("fault", "pause", "tor-0-0")
        for number in range(160):
            send_numbers(senders[number % len(senders)], address, [number], size=8000)
        if is_paused:
            fabric.run("fault", "resume", "tor-0-0")
        assert sorted(receive_numbers(receiver, 160)) == list(range(160))


def test_fragmented_datagrams_of_three_protocols_are_reassembled(start_fabric) -> None:
    fabric = start_fabric(link_rate="200Mbit", settings={"hold_timeout": "30s"})
    _, address = add_namespaces(fabric, 0, 1)
    with contextlib.ExitStack() as stack:
        senders, receivers = [
            [stack.enter_context(open_socket(namespace, socket.SOCK_RAW, protocol))
             for protocol in (200, 201, 202)]
            for namespace in (get_namespace(fabric, 0), get_namespace(fabric, 1))]
        for number in range(30):
            for sender in senders:
                send_numbers(sender, address, [number], size=60_000)
        for receiver in receivers:
            assert receive_numbers(receiver, 30) == list(range(30))


@pytest.mark.parametrize("kind", ["protocols", "addresses", "raw_tcp_ports"])
def test_fragmented_datagrams_of_many_queues_are_reassembled(make_fabric, kind: str) -> None:
    fabric = make_fabric()
    fabric.generate(link_rate="100Mbit")
    with fabric.topology.open("a") as topology:
        topology.write("hosts: [{host: 1, prefixes: [192.0.2.0/24]}]\n")
    fabric.start()
    _, address = add_namespaces(fabric, 0, 1)
    run_in_host(fabric, 1, *"ip route add local 192.0.2.0/24 dev lo".split())
    protocols = {"protocols": range(200, 216), "addresses": [200],
                 "raw_tcp_ports": [socket.IPPROTO_TCP]}[kind]
    with contextlib.ExitStack() as stack:
        senders, receivers = [
            [stack.enter_context(open_socket(namespace, socket.SOCK_RAW, protocol))
             for protocol in protocols]
            for namespace in (get_namespace(fabric, 0), get_namespace(fabric, 1))]
        if kind == "raw_tcp_ports":
            senders[0].setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO)
            senders[0].sendto(bytes(20), (address, 0))
            receivers[0].recv(100)
            senders[0].setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DONT)
        for number in range(48):
            flow = number % 16
            senders[flow % len(senders)].sendto(
                (1 + flow).to_bytes(2, "big") + number.to_bytes(60_000, "big"),
                (f"192.0.2.{1 + flow}" if kind == "addresses" else address, 0))
        numbers = [number for receiver in receivers
                   for number in receive_numbers(receiver, 48 // len(receivers))]
    assert sorted(numbers, key=lambda number: number % 16) == [
        number for flow in range(16) for number in range(flow, 48, 16)]


def test_raw_tcp_datagrams_beside_fragments_without_known_ports_are_reassembled(
        start_fabric) -> None:
    fabric = start_fabric(link_rate="100Mbit", settings={"hold_timeout": "30s"})
    _, address = add_namespaces(fabric, 0, 1)
    namespace = get_namespace(fabric, 0)
    with (open_socket(namespace, socket.SOCK_RAW, socket.IPPROTO_TCP) as sender,
          open_socket(namespace, socket.SOCK_RAW, socket.IPPROTO_RAW) as fragment_sender,
          open_socket(get_namespace(fabric, 1), socket.SOCK_RAW, socket.IPPROTO_TCP) as receiver):
        sender.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO)
        sender.sendto(bytes(20), (address, 0))
        receiver.recv(100)
        sender.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DONT)
        fabric.run("fault", "pause", "tor-0-0")
        fragment_sender.sendto(struct.pack("!BxxxHHBB6x4s8x", 0x45, 1, 65_000 // 8, 64,
                                           socket.IPPROTO_TCP, socket.inet_aton(address)),
                               (address, 0))
        for number in range(64):
            sender.sendto((1 + number).to_bytes(2, "big") + number.to_bytes(60_000, "big"),
                          (address, 0))
        fabric.run("fault", "resume", "tor-0-0")
        wait_until(lambda: fabric.get_totals()["delivered"] >= 2 + 64 * 41)
        receiver.settimeout(1)
        assert sorted(receive_numbers(receiver, 64)) == list(range(64))


def test_datagram_without_its_last_fragment_arrives_and_delays_no_other_flow(start_fabric) -> None:
    fabric = start_fabric(link_rate="2Mbit")
    _, address = add_namespaces(fabric, 0, 1)
    ping(fabric, 0, address)
    with (open_socket(get_namespace(fabric, 0), socket.SOCK_RAW, socket.IPPROTO_RAW) as sender,
          open_socket(get_namespace(fabric, 1), protocol=socket.htons(ETH_P_IP),
                      family=socket.AF_PACKET) as receiver):
        # A first fragment, and a whole packet of another flow in the same queue.
        for port, flags in ((1, IP_MF), (2, 0)):
            sender.sendto(struct.pack("!BBHHHBBH4s4sHH4x", 0x45, 0, 0, port, flags, 64,
                                      socket.IPPROTO_UDP, 0, bytes(4), socket.inet_aton(address),
                                      port, UDP_PORT), (address, 0))
        assert [struct.unpack_from("!H", receiver.recv(100), 20)[0] for _ in range(2)] == [2, 1]


@REQUIRES_DROP_COUNTERS
def test_each_datagram_of_a_dropped_segmented_send_is_counted(fabric: Fabric) -> None:
    _, address = add_namespaces(fabric, 0, 1)
    limit_hashed_queues(get_namespace(fabric, 0), 0)
    with open_socket(get_namespace(fabric, 0)) as sender:
        sender.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, 100)
        send_numbers(sender, address, [0], size=1000)
    assert_kernel_drops(fabric, 10)


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="all UDP between two addresses shares one queue of the device")
def test_udp_flows_with_one_destination_use_several_queues(fabric: Fabric) -> None:
    _, address = add_namespaces(fabric, 0, 1)
    for _ in range(10):
        with open_socket(get_namespace(fabric, 0)) as sender:
            sender.connect((address, UDP_PORT))
            send_numbers(sender, address, [0])
    assert len(list_used_queues(get_namespace(fabric, 0))) > 1


@pytest.mark.parametrize("destination_count", [15, pytest.param(17, marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="protocols other than TCP share 15 queues"))])
def test_waiting_udp_flows_with_different_destinations_use_different_queues(
        fabric: Fabric, destination_count: int) -> None:
    add_namespaces(fabric, 0)
    fabric.run("fault", "pause", "tor-0-0")
    with open_socket(get_namespace(fabric, 0)) as sender:
        # All these addresses have the same first choice.
        for index in range(destination_count):
            send_numbers(sender, f"10.7.1.{2 + 14 * index}", [0])
    assert len(list_used_queues(get_namespace(fabric, 0))) == destination_count


@pytest.mark.parametrize("destination_count", [9, pytest.param(10, marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the TCP of a class shares 9 queues"))])
def test_waiting_tcp_flows_with_different_destinations_use_different_queues(
        fabric: Fabric, destination_count: int) -> None:
    add_namespaces(fabric, 0)
    fabric.run("fault", "pause", "tor-0-0")
    with open_socket(get_namespace(fabric, 0), socket.SOCK_RAW, socket.IPPROTO_TCP) as sender:
        for index in range(destination_count):
            sender.sendto(bytes(20), (f"10.7.1.{2 + index}", 0))
    assert len(list_used_queues(get_namespace(fabric, 0))) == destination_count


def test_burst_of_many_tcp_flows_delays_no_later_flow_in_the_host(start_fabric) -> None:
    fabric = start_fabric(link_rate="100Kbit", settings={"probe_period": "200ms"})
    add_namespaces(fabric, 0)
    namespace = get_namespace(fabric, 0)
    # The link needs 29 s for the first burst.
    with open_socket(namespace, socket.SOCK_RAW, socket.IPPROTO_TCP) as sender:
        for _ in range(2):
            for port in range(256):
                sender.sendto(port.to_bytes(2, "big") + bytes(1400), ("198.18.1.2", 0))
            wait_until(lambda: read_qdiscs(namespace)["root"]["qlen"] == 0, timeout_s=10)
