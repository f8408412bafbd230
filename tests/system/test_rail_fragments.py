"""IPv4 fragments of one source address for two rails of a server."""

import socket
import struct

import pytest

from harness import StreamClient, compute_checksum, wait_until
from namespace_hosts import REQUIRES_ROOT, add_namespaces, get_namespace
from namespace_sockets import UDP_PORT, open_udp_socket

pytestmark = REQUIRES_ROOT

FRAGMENT_SIZE = 8
IP_MF = 0x2000


def build_fragments(client: StreamClient, address: str, number: int, count: int) -> list[bytes]:
    """Returns the `count` frames of a datagram whose identification and payload are `number`."""
    frame = client.build_udp_frame(address, number.to_bytes((count - 1) * FRAGMENT_SIZE, "big"),
                                   destination_port=UDP_PORT)
    fragments = []
    for index in range(count):
        header = bytearray(frame[14:34])
        header[2:8] = struct.pack("!3H", 20 + FRAGMENT_SIZE, number,
                                  index | (IP_MF if index < count - 1 else 0))
        header[10:12] = bytes(2)
        header[10:12] = struct.pack("!H", compute_checksum(bytes(header)))
        fragments.append(frame[:14] + header + frame[34 + index * FRAGMENT_SIZE:][:FRAGMENT_SIZE])
    return fragments


def receive_number(receiver: socket.socket) -> int:
    return int.from_bytes(receiver.recv(65535), "big")


@pytest.mark.parametrize("is_paused", [False, pytest.param(True, marks=pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="a ToR can stop within a datagram"))])
def test_paused_rail_loses_no_fragmented_datagram(start_fabric, is_paused: bool) -> None:
    fabric = start_fabric(rails=2)
    first_address, second_address = add_namespaces(fabric, "server-3")
    tor = fabric.query("status")["hosts"][5]["switch"]
    sender = fabric.connect_host(0)
    with open_udp_socket(get_namespace(fabric, 5)) as receiver:
        first_fragment, last_fragment = build_fragments(sender, first_address, 1, 2)
        sender.send_frame(first_fragment)
        wait_until(lambda: fabric.get_totals()["delivered"] == 1)
        if is_paused:
            fabric.run("fault", "pause", tor)
        sender.send_frame(last_fragment)
        numbers = [] if is_paused else [receive_number(receiver)]
        # Linux discards a datagram after 64 other fragments of its source.
        for fragment in build_fragments(sender, second_address, 2, 70):
            sender.send_frame(fragment)
        assert receive_number(receiver) == 2
        if is_paused:
            fabric.run("fault", "resume", tor)
        for fragment in build_fragments(sender, first_address, 3, 2):
            sender.send_frame(fragment)
        while 3 not in numbers:
            numbers.append(receive_number(receiver))
    if numbers != [1, 3]:
        pytest.fail(f"the first rail delivered the datagrams {numbers}")
