"""Packets outlast hold_timeout unless their destination is known to be gone."""

import contextlib
import socket
import threading
import time
from collections.abc import Callable

import pytest

from graph_fabric import start_graph
from harness import Fabric, StreamClient, assert_delivery, wait_until
from namespace_hosts import REQUIRES_ROOT, add_namespaces, get_namespace
from namespace_sockets import open_socket, send_numbers

HOLD_TIMEOUT_S = 2
PAYLOADS = [b"packet %d" % index for index in range(20)]


def start_with_hosts(fabric: Fabric) -> tuple[StreamClient, StreamClient]:
    """Returns a host of tor-0-0 and one of tor-1-0."""
    fabric.generate()
    fabric.start(settings={"hold_timeout": f"{HOLD_TIMEOUT_S}s"})
    sender, receiver = fabric.connect_host(0), fabric.connect_host(4)
    assert_delivery(sender, receiver)
    wait_until(lambda: fabric.get_totals()["in_custody"] == 0)
    return sender, receiver


def send_into_custody(fabric: Fabric, sender: StreamClient, receiver: StreamClient) -> None:
    for payload in PAYLOADS:
        sender.send_udp(receiver.ip, payload)
    wait_until(lambda: fabric.get_totals()["in_custody"] == len(PAYLOADS))


def test_packets_wait_for_stopped_transit_switches(make_fabric: Callable[[], Fabric]) -> None:
    fabric = make_fabric()
    sender, receiver = start_with_hosts(fabric)
    for name in ("agg-1-0", "agg-1-1"):
        fabric.run("fault", "pause", name)
    send_into_custody(fabric, sender, receiver)
    wait_until(lambda: fabric.get_link("tor-1-0", "agg-1-0")["session_resets"] > 0)
    time.sleep(HOLD_TIMEOUT_S)
    for name in ("agg-1-0", "agg-1-1"):
        fabric.run("fault", "resume", name)
    assert [receiver.receive_udp() for _ in PAYLOADS] == PAYLOADS
    assert fabric.get_totals()["ignored_datagrams"]["source"] == 0


def test_tor_delivers_its_packets_after_a_long_downtime(make_fabric: Callable[[], Fabric]) -> None:
    fabric = make_fabric()
    sender, receiver = start_with_hosts(fabric)
    fabric.run("fault", "pause", "tor-1-0")
    send_into_custody(fabric, sender, receiver)
    fabric.run("fault", "kill", "tor-0-0")
    fabric.run("fault", "resume", "tor-1-0")
    time.sleep(1.5 * HOLD_TIMEOUT_S)
    fabric.run("fault", "restart", "tor-0-0")
    assert [receiver.receive_udp() for _ in PAYLOADS] == PAYLOADS
    wait_until(lambda: fabric.get_totals()["in_custody"] == 0)
    assert fabric.get_totals()["confirmed"] == fabric.get_totals()["accepted"]


def test_client_that_keeps_connecting_and_never_reads_stops_no_other_flow(
        make_fabric: Callable[[], Fabric]) -> None:
    fabric = start_graph(make_fabric(), switches={"tor-0": 2, "tor-1": 1}, links=["tor-0:tor-1"],
                         settings={"hold_timeout": "1s", "hold_buffer": "4000"})
    sender, bystander = fabric.connect_host(0), fabric.connect_host(1)
    host = fabric.query("status")["hosts"][2]
    frame = sender.build_udp_frame(host["ip"], bytes(1400))

    def send_frames() -> None:
        with contextlib.suppress(OSError):
            for payload in PAYLOADS:
                sender.send_udp(bystander.ip, payload)
                for _ in range(300):
                    sender.send_frame(frame)

    def is_given_up() -> bool:
        with contextlib.closing(StreamClient(host)):
            time.sleep(0.2)
        time.sleep(0.3)
        return bool(fabric.get_totals()["dropped"]["host_disconnected"])

    threading.Thread(target=send_frames, daemon=True).start()
    wait_until(is_given_up)
    assert [bystander.receive_udp() for _ in PAYLOADS] == PAYLOADS


def test_arp_frame_precedes_the_packets_that_wait_for_a_new_client(
        make_fabric: Callable[[], Fabric]) -> None:
    fabric = start_graph(make_fabric(), switches={"tor-0": 1, "tor-1": 1}, links=["tor-0:tor-1"],
                         settings={"hold_timeout": "60s", "hold_buffer": "4000"})
    sender, old_client = fabric.connect_host(0), fabric.connect_host(1)
    for _ in range(200):
        sender.send_udp(old_client.ip, bytes(1400))
    wait_until(lambda: fabric.query("stats")["hosts"][1]["blocked_writes"])
    # The batch that accepts the connection also finds the client's MAC address.
    fabric.run("fault", "pause", "tor-1")
    old_client.close()
    with socket.socket(socket.AF_UNIX) as client:
        client.settimeout(30)
        client.connect(old_client.host["socket"])
        frame = old_client.build_udp_frame(sender.ip, b"")
        client.sendall(len(frame).to_bytes(4, "big") + frame)
        fabric.run("fault", "resume", "tor-1")
        assert client.recv(18)[16:] == b"\x08\x06"


def test_client_that_reads_a_little_in_each_connection_is_not_given_up(
        make_fabric: Callable[[], Fabric]) -> None:
    fabric = start_graph(make_fabric(), switches={"tor-0": 2, "tor-1": 1}, links=["tor-0:tor-1"],
                         settings={"hold_timeout": f"{HOLD_TIMEOUT_S}s", "hold_buffer": "1000"})
    sender, bystander = fabric.connect_host(0), fabric.connect_host(1)
    host = fabric.query("status")["hosts"][2]
    frame = sender.build_udp_frame(host["ip"], bytes(1400))

    def send_frames() -> None:
        with contextlib.suppress(OSError):
            while True:
                sender.send_udp(bystander.ip, b"")
                for _ in range(300):
                    sender.send_frame(frame)

    threading.Thread(target=send_frames, daemon=True).start()
    for _ in range(16):
        with contextlib.closing(StreamClient(host)) as client:
            # The close follows the reads at once, and leaves frames unread.
            time.sleep(0.05)
            for _ in range(4):
                client.socket.recv(len(frame))
        time.sleep(HOLD_TIMEOUT_S / 8)
    totals = fabric.get_totals()
    assert totals["dropped"]["host_disconnected"] == totals["unconfirmed"]["host_disconnected"] == 0


@REQUIRES_ROOT
@pytest.mark.parametrize("is_tor_paused", [False, True])
def test_namespace_with_packets_for_a_stalled_destination_is_deleted(
        make_fabric: Callable[[], Fabric], is_tor_paused: bool) -> None:
    fabric = start_graph(make_fabric(), switches={"tor-0": 1, "tor-1": 1}, links=["tor-0:tor-1"],
                         settings={"hold_timeout": f"{HOLD_TIMEOUT_S}s", "hold_buffer": "500",
                                   "ingress_buffer": "500"})
    receiver = fabric.connect_host(1)
    add_namespaces(fabric, 0)
    if is_tor_paused:
        fabric.run("fault", "pause", "tor-1")
    with open_socket(get_namespace(fabric, 0)) as sender:
        send_numbers(sender, receiver.ip, range(1500))
    fabric.run("netns", "delete", 0)
    assert fabric.query("netns", "list")["namespaces"] == []


def test_permitted_source_gets_an_error_for_an_absent_host(
        make_fabric: Callable[[], Fabric]) -> None:
    fabric = start_graph(make_fabric(), hosts=[{"host": 0, "sources": ["10.9.0.0/16"]}],
                         settings={"hold_timeout": "300ms"})
    sender = fabric.connect_host(0)
    sender.ip, address = "10.9.0.1", fabric.query("status")["hosts"][1]["ip"]

    def is_dropped() -> bool:
        sender.send_udp(address, b"")
        return bool(fabric.get_totals()["dropped"]["host_disconnected"])

    wait_until(is_dropped)
    while (frame := sender.receive_frame())[12:14] != b"\x08\x00":
        pass
    assert frame[34:36] == b"\x03\x01"
