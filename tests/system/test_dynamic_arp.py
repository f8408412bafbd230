"""Hosts whose MAC address, or whose gateway's, is known only through ARP."""

import struct
import time
from collections.abc import Callable

import pytest

from graph_fabric import start_graph, write_graph
from harness import Fabric, StreamClient, wait_until
from namespace_hosts import REQUIRES_ROOT, create_namespace, run_ip
from namespace_sockets import open_udp_socket, send_numbers

# For local experiments, in IEEE 802.
UNSUPPORTED_TYPE = 0x88B5


def receive_packet_and_answer_arp(receiver: StreamClient) -> bytes:
    while (frame := receiver.receive_frame())[12:14] == b"\x08\x06":
        if frame[21] == 1:  # An ARP request, which gets a reply.
            receiver.send_frame(frame[6:12] + receiver.mac + frame[12:21] + b"\x02"
                                + receiver.mac + frame[38:42] + frame[22:32])
    return frame


def test_silent_change_of_a_mac_address_is_found_after_one_second(
        make_fabric: Callable[[], Fabric]) -> None:
    fabric = start_graph(make_fabric())
    sender, receiver = fabric.connect_host(0), fabric.connect_host(1)
    receiver.mac = bytes.fromhex("020000000022")
    time.sleep(1)
    # The ToR's request precedes this packet, and the reply precedes the refused frame.
    sender.send_udp(receiver.ip, b"packet")
    receive_packet_and_answer_arp(receiver)
    receiver.send_frame(struct.pack("!6s6sH", b"\xff" * 6, receiver.mac, UNSUPPORTED_TYPE))
    wait_until(lambda: fabric.get_totals()["refused"]["unsupported_type"])
    sender.send_udp(receiver.ip, b"packet")
    assert receive_packet_and_answer_arp(receiver)[:6] == receiver.mac


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a ToR uses a MAC address until a frame from the host has another")
def test_stream_client_that_changes_its_mac_address_silently_keeps_receiving(
        make_fabric: Callable[[], Fabric]) -> None:
    fabric = start_graph(make_fabric())
    sender, receiver = fabric.connect_host(0), fabric.connect_host(1)
    receiver.mac = bytes.fromhex("020000000022")
    sender.send_udp(receiver.ip, b"packet")
    frame = receive_packet_and_answer_arp(receiver)
    assert frame[:6] == receiver.mac


@REQUIRES_ROOT
def test_first_datagrams_of_a_listed_tap_device_survive_a_tor_pause(
        make_fabric: Callable[[], Fabric]) -> None:
    fabric = make_fabric()
    write_graph(fabric, taps=[{"host": 0, "device": "tap0"}])
    with create_namespace() as namespace, open_udp_socket(namespace) as sender:
        run_ip(namespace, "link set dev lo up")
        fabric.run("up", fabric.topology, prefix=("nsenter", f"--net=/run/netns/{namespace}"))
        host, receiver = fabric.query("status")["hosts"][0], fabric.connect_host(1)
        run_ip(namespace, "link set dev tap0 up",
               f"address add {host['ip']} peer {host['gateway_ip']} dev tap0",
               f"route add default via {host['gateway_ip']}")
        fabric.run("fault", "pause", "tor-0")
        # The default unres_qlen_bytes holds the last 90 or so.
        send_numbers(sender, receiver.ip, range(300))
        assert "PERMANENT" in run_ip(namespace, "neighbor")
        fabric.run("fault", "resume", "tor-0")
        for number in range(300):
            assert int.from_bytes(receiver.receive_udp(), "big") == number


@REQUIRES_ROOT
def test_down_deletes_only_the_fabrics_neighbor_entries_of_an_existing_device(
        make_fabric: Callable[[], Fabric]) -> None:
    fabric = make_fabric()
    write_graph(fabric, taps=[{"host": 0, "device": "tap0"}])
    with create_namespace() as namespace:
        prefix = ("nsenter", f"--net=/run/netns/{namespace}")
        run_ip(namespace, "link set dev lo up", "tuntap add tap0 mode tap", "link set dev tap0 up",
               "neighbor add 192.0.2.1 lladdr 02:00:00:00:00:22 dev tap0")
        fabric.run("up", fabric.topology, prefix=prefix)
        assert run_ip(namespace, "neighbor").count("PERMANENT") == 2
        fabric.run("down", prefix=prefix)
        assert run_ip(namespace, "neighbor").split()[::6] == ["192.0.2.1"]
