"""Large TCP segments cross the fabric as runs, which hosts, counters and captures never see."""

import concurrent.futures
import hashlib
import random
import socket
import struct
import subprocess
import threading

import pytest

from graph_fabric import start_graph
from harness import TIMEOUT_S, Fabric, compute_checksum, wait_until
from namespace_hosts import REQUIRES_ROOT, add_namespaces, get_namespace
from namespace_sockets import open_socket

pytestmark = REQUIRES_ROOT

SOL_PACKET, PACKET_VNET_HDR = 263, 15
SEGMENT_SIZE, PACKET_COUNT, HEADER_SIZE = 1000, 50, 40
PAYLOAD = random.Random(1).randbytes(SEGMENT_SIZE * PACKET_COUNT - 300)


def start_fast_fabric(make_fabric) -> Fabric:
    return start_graph(make_fabric(), defaults={"link_rate": "10Gbit"},
                       settings={"hold_timeout": "30s"})


def send_large_segment(fabric: Fabric, destination: str, ttl: int = 64) -> None:
    """Sends PAYLOAD from host 0 as one segment, as its TCP would."""
    host = fabric.query("status")["hosts"][0]
    header = struct.pack("!BBHHHBBH4s4s", 0x45, 0, HEADER_SIZE + len(PAYLOAD), 7, 0x4000, ttl, 6,
                         0, socket.inet_aton(host["ip"]), socket.inet_aton(destination))
    with open_socket(get_namespace(fabric, 0), socket.SOCK_RAW, family=socket.AF_PACKET) as sender:
        sender.setsockopt(SOL_PACKET, PACKET_VNET_HDR, 1)
        sender.sendto(
            struct.pack("=BBHHHH", 1, 1, 54, SEGMENT_SIZE, 34, 16)
            + bytes.fromhex(host["gateway_mac"].replace(":", "")) + b"\x02" * 6 + b"\x08\x00"
            + header[:10] + struct.pack("!H", compute_checksum(header)) + header[12:]
            + struct.pack("!HHIIHHI", 1, 2, 0, 1, 0x5018, 500, 0) + PAYLOAD, ("eth0", 0x0800))


def assert_ordinary_packets(packets: list[bytes]) -> None:
    assert b"".join(packet[HEADER_SIZE:] for packet in packets) == PAYLOAD
    for index, packet in enumerate(packets):
        assert struct.unpack_from("!HH", packet, 2) == (len(packet), 7 + index)
        assert struct.unpack_from("!I", packet, 24)[0] == index * SEGMENT_SIZE
        assert packet[33] == (0x18 if index == PACKET_COUNT - 1 else 0x10)
        pseudo_header = packet[12:20] + struct.pack("!HH", 6, len(packet) - 20)
        assert compute_checksum(packet[:20]) == compute_checksum(pseudo_header + packet[20:]) == 0


def test_stream_host_and_counters_see_ordinary_packets(make_fabric) -> None:
    fabric = start_fast_fabric(make_fabric)
    add_namespaces(fabric, 0)
    receiver = fabric.connect_host(1)
    send_large_segment(fabric, receiver.ip)
    frames = (frame for frame in iter(receiver.receive_frame, None) if frame[12:14] == b"\x08\x00")
    assert_ordinary_packets([next(frames)[14:] for _ in range(PACKET_COUNT)])
    wait_until(lambda: fabric.get_totals()["in_custody"] == 0)
    totals = fabric.get_totals()
    assert totals["accepted"] == totals["confirmed"] == totals["delivered"] == PACKET_COUNT
    assert totals["accepted_bytes"] == len(PAYLOAD) + PACKET_COUNT * HEADER_SIZE
    send_large_segment(fabric, receiver.ip, ttl=1)
    wait_until(lambda: fabric.get_totals()["dropped"]["host_ttl"] == PACKET_COUNT)


@pytest.mark.parametrize("target", ["0", "1", "tor-0:tor-1"])
def test_capture_shows_ordinary_packets(make_fabric, tmp_path, target: str) -> None:
    fabric = start_graph(make_fabric(), switches={"tor-0": 1, "tor-1": 1}, links=["tor-0:tor-1"],
                         defaults={"link_rate": "10Gbit"}, settings={"probe_period": "200ms"})
    add_namespaces(fabric, 0)
    receiver, path = fabric.connect_host(1), tmp_path / "capture.pcap"
    with fabric.spawn("capture", target, f"--count={PACKET_COUNT}", "--output", path,
                      stderr=subprocess.PIPE) as capture:
        assert "capturing" in capture.stderr.readline()
        send_large_segment(fabric, receiver.ip)
        assert capture.wait(TIMEOUT_S) == 0
    rest, packets = path.read_bytes()[24:], []
    while rest:
        size = struct.unpack_from("=I", rest, 8)[0]
        packets.append(rest[16 if ":" in target else 30:16 + size])
        rest = rest[16 + size:]
    # The ToR can send an ARP request first.
    packets = [packet for packet in packets if packet[0] == 0x45]
    assert len(packets) >= PACKET_COUNT - 1
    assert PAYLOAD.startswith(b"".join(packet[HEADER_SIZE:] for packet in packets))


def test_run_waits_for_its_host_through_a_crash_and_a_handover(make_fabric) -> None:
    fabric = start_fast_fabric(make_fabric)
    add_namespaces(fabric, 0)
    send_large_segment(fabric, fabric.query("status")["hosts"][1]["ip"])
    wait_until(lambda: fabric.get_totals()["in_custody"] == PACKET_COUNT)
    fabric.run("fault", "restart", "tor-0")
    fabric.run("restart", "tor-0")
    receiver = fabric.connect_host(1)
    frames = (frame for frame in iter(receiver.receive_frame, None) if frame[12:14] == b"\x08\x00")
    assert_ordinary_packets([next(frames)[14:] for _ in range(PACKET_COUNT)])
    wait_until(lambda: fabric.get_totals()["confirmed"] == PACKET_COUNT)
    assert fabric.get_totals()["delivered"] == PACKET_COUNT


def test_saturating_tcp_loses_no_packet_in_kills(make_fabric) -> None:
    fabric = start_fast_fabric(make_fabric)
    _, address = add_namespaces(fabric, 0, 1)
    stop_event, block = threading.Event(), random.Random(2).randbytes(1_000_003)

    def send_blocks() -> bytes:
        digest = hashlib.sha1()
        with open_socket(get_namespace(fabric, 0), socket.SOCK_STREAM) as sender:
            sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
            sender.settimeout(60)
            sender.connect((address, 2000))
            while not stop_event.is_set():
                sender.sendall(block)
                digest.update(block)
        return digest.digest()

    def receive_all(listener: socket.socket) -> bytes:
        with listener.accept()[0] as connection, connection.makefile("rb") as file:
            return hashlib.file_digest(file, "sha1").digest()

    with (open_socket(get_namespace(fabric, 1), socket.SOCK_STREAM) as listener,
          concurrent.futures.ThreadPoolExecutor(2) as pool):
        listener.bind(("", 2000))
        listener.listen()
        results = [pool.submit(send_blocks), pool.submit(receive_all, listener)]
        try:
            for cycle in range(16):
                count = fabric.get_totals()["delivered"]
                wait_until(lambda: fabric.get_totals()["delivered"] > count + 2000)
                fabric.run("fault", "restart", f"tor-{cycle % 2}")
        finally:
            stop_event.set()
        assert results[0].result() == results[1].result()
    wait_until(lambda: fabric.get_totals()["in_custody"] == 0)
    totals = fabric.get_totals()
    assert not any((totals["refused"] | totals["dropped"] | totals["unconfirmed"]).values())
    assert totals["delivered"] == totals["confirmed"] and totals["in_doubt"] == 0
