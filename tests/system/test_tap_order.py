"""The queues of a namespace's device keep each flow in order."""

import collections
import socket
import struct

import pytest

from namespace_hosts import REQUIRES_ROOT, add_namespaces, get_namespace, ping, run_ip
from namespace_sockets import (UDP_PORT, open_socket, open_udp_socket, receive_numbers,
                               send_numbers)
from tap_faults import list_used_queues

pytestmark = REQUIRES_ROOT

SOURCE, PREFIX_SOURCE, DESTINATION = "198.18.0.2", "192.0.2.1", "198.18.3.3"
IP_MTU_DISCOVER, IP_PMTUDISC_DO = 10, 2
IP_DF, IP_MF = 0x4000, 0x2000


@pytest.fixture
def namespaces(make_fabric) -> tuple[str, str]:
    """The namespaces of SOURCE and PREFIX_SOURCE, and of DESTINATION."""
    fabric = make_fabric()
    fabric.generate()
    with fabric.topology.open("a") as topology:
        topology.write("hosts: [{host: 0, prefixes: [192.0.2.0/24]}]\n")
    fabric.start()
    add_namespaces(fabric, 0, 7)
    run_ip(get_namespace(fabric, 0), f"address add {PREFIX_SOURCE}/32 dev lo")
    ping(fabric, 0, DESTINATION)
    return get_namespace(fabric, 0), get_namespace(fabric, 7)


def test_flow_of_successive_sockets_stays_in_order(namespaces: tuple[str, str]) -> None:
    with open_udp_socket(namespaces[1]) as receiver:
        for index in range(10):
            with open_udp_socket(namespaces[0]) as sender:
                if index > 0:
                    sender.connect((DESTINATION, UDP_PORT))
                send_numbers(sender, DESTINATION, range(20 * index, 20 * index + 20),
                             size=(1400, 4000)[index % 2])
        assert receive_numbers(receiver, 200) == list(range(200))


@pytest.mark.parametrize("source", [SOURCE, PREFIX_SOURCE])
def test_flow_with_varying_ttl_stays_in_order(namespaces: tuple[str, str], source: str) -> None:
    with (open_udp_socket(namespaces[1]) as receiver,
          open_udp_socket(namespaces[0], source) as sender):
        for number in range(200):
            sender.setsockopt(socket.IPPROTO_IP, socket.IP_TTL, 64 - number % 2)
            send_numbers(sender, DESTINATION, [number])
        assert receive_numbers(receiver, 200) == list(range(200))


def test_outer_flows_of_a_tunnel_stay_in_order(namespaces: tuple[str, str]) -> None:
    run_ip(namespaces[0],
           f"link add tunnel0 type vxlan id 1 remote {DESTINATION} dstport {UDP_PORT} srcport 8 9",
           "link set dev tunnel0 arp off addrgenmode none", "link set dev tunnel0 up",
           "address add 203.0.113.1/24 dev tunnel0")
    numbers_by_source = collections.defaultdict(list)
    with open_udp_socket(namespaces[1]) as receiver:
        for first_number in range(0, 200, 20):
            with open_socket(namespaces[0]) as sender:
                send_numbers(sender, "203.0.113.2", range(first_number, first_number + 20))
        for _ in range(200):
            payload, source = receiver.recvfrom(2000)
            numbers_by_source[source].append(int.from_bytes(payload[-4:], "big"))
    assert all(numbers == sorted(numbers) for numbers in numbers_by_source.values())


@pytest.mark.parametrize("sizes", [(2000, 4000), (4000, 1000)])
def test_tcp_of_a_raw_socket_stays_in_order(namespaces: tuple[str, str],
                                            sizes: tuple[int, int]) -> None:
    with (open_socket(namespaces[0], socket.SOCK_RAW, socket.IPPROTO_TCP) as sender,
          open_socket(namespaces[1], socket.SOCK_RAW, socket.IPPROTO_TCP) as receiver):
        for number in range(100):
            payload = number.to_bytes(4, "big") * (sizes[number % 2] // 4)
            sender.sendto(b"\x00\x01\x00\x02" + bytes(16) + payload, (DESTINATION, 0))
        assert receive_numbers(receiver, 100) == list(range(100))


def build_tcp_packets(number: int, port: int, is_fragmented: bool) -> list[bytes]:
    """Returns the IP packets of a segment that ends with `number`."""
    segment = struct.pack("!HH16x", port, 2) + number.to_bytes(1380, "big")
    parts = ([(number + 1, IP_MF, segment[:800]), (number + 1, 800 // 8, segment[800:])]
             if is_fragmented else [(0, IP_DF, segment)])
    return [struct.pack("!BxxxHHBBxx4s4s", 0x45, identification, flags, 64, socket.IPPROTO_TCP,
                        socket.inet_aton(SOURCE), socket.inet_aton(DESTINATION)) + payload
            for identification, flags, payload in parts]


@pytest.mark.parametrize("flow_count, is_reversed", [(1, False), (1, True), (3, False)])
def test_fragments_of_a_raw_socket_that_began_like_the_kernels_stay_in_order(
        namespaces: tuple[str, str], flow_count: int, is_reversed: bool) -> None:
    with (open_socket(namespaces[0], socket.SOCK_RAW, socket.IPPROTO_TCP) as sender,
          open_socket(namespaces[1], socket.SOCK_RAW, socket.IPPROTO_TCP) as receiver):
        sender.setsockopt(socket.IPPROTO_IP, socket.IP_HDRINCL, 1)
        for number in range(100):
            datagrams = [build_tcp_packets(number * flow_count + port, port, number % 4 == 1)
                         for port in range(flow_count)]
            # The fragments of the flows alternate.
            for packets in list(zip(*datagrams))[::-1 if is_reversed else 1]:
                for packet in packets:
                    sender.sendto(packet, (DESTINATION, 0))
        numbers = receive_numbers(receiver, 100 * flow_count)
    for port in range(flow_count):
        assert [number // flow_count for number in numbers
                if number % flow_count == port] == list(range(100))


def test_last_first_fragments_of_a_raw_socket_with_several_flows_stay_in_order(
        namespaces: tuple[str, str]) -> None:
    with (open_socket(namespaces[0], socket.SOCK_RAW, socket.IPPROTO_TCP) as sender,
          open_socket(namespaces[1], socket.SOCK_RAW, socket.IPPROTO_TCP) as receiver):
        sender.setsockopt(socket.IPPROTO_IP, socket.IP_HDRINCL, 1)
        # The link needs 1.2 s for the backlog of port 0.
        for packet in (build_tcp_packets(0, 0, False) * 1000 + build_tcp_packets(1, 1, True)[::-1]
                       + build_tcp_packets(2, 1, False)):
            sender.sendto(packet, (DESTINATION, 0))
        assert [number for number in receive_numbers(receiver, 1002) if number > 0] == [1, 2]


def test_reset_of_the_kernels_raw_socket_follows_its_connection(
        namespaces: tuple[str, str]) -> None:
    with (open_socket(namespaces[1], socket.SOCK_STREAM) as listener,
          open_socket(namespaces[0], socket.SOCK_STREAM) as client,
          open_socket(namespaces[0], socket.SOCK_RAW, socket.IPPROTO_TCP) as control):
        listener.bind(("", 7))
        listener.listen()
        client.connect((DESTINATION, 7))
        used_queues = list_used_queues(namespaces[0])
        # Linux 6.1 sends its resets from such a socket.
        control.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO)
        control.sendto(struct.pack("!HH16x", client.getsockname()[1], 7), (DESTINATION, 0))
        assert list_used_queues(namespaces[0]) == used_queues
