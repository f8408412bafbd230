"""A stream host's packets cross the fabric as runs, which hosts and counters never see."""

import concurrent.futures
import contextlib
import struct
import threading
import time

import pytest

from graph_fabric import start_graph
from harness import Fabric, StreamClient, compute_checksum, wait_until
from namespace_hosts import REQUIRES_ROOT, add_namespaces, get_namespace
from namespace_sockets import open_udp_socket

BURST_SIZE = 50
ECT, CE = 2, 3
# Many round trips.
WAIT_S = 0.5


def build_burst(sender: StreamClient, address: str, first_number: int, ecn: int = 0) -> bytes:
    frame = bytearray(sender.build_udp_frame(address, bytes(1000)))
    frame[15], frame[24:26] = ecn, bytes(2)
    frame[24:26] = struct.pack("!H", compute_checksum(bytes(frame[14:34])))
    return b"".join(struct.pack("!I", len(frame)) + frame[:-4] + number.to_bytes(4, "big")
                    for number in range(first_number, first_number + BURST_SIZE))


def start_run_fabric(make_fabric) -> Fabric:
    return start_graph(make_fabric(), defaults={"link_rate": "1Gbit"},
                       settings={"hold_timeout": "30s", "max_run_packets": "21"})


def test_each_packet_of_a_run_gets_its_ttl_and_its_congestion_mark(make_fabric) -> None:
    fabric = start_run_fabric(make_fabric)
    sender = fabric.connect_host(0)
    address = fabric.query("status")["hosts"][1]["ip"]
    # The ToR sends no more to a host that it knows to be disconnected.
    sender.send_udp(address, b"first")
    wait_until(lambda: fabric.get_totals()["discarded"]["host_disconnected"] > 0)
    time.sleep(WAIT_S)
    sender.socket.sendall(build_burst(sender, address, 0, ECT))
    wait_until(lambda: fabric.get_totals()["in_custody"] == 1 + BURST_SIZE)
    time.sleep(WAIT_S)
    receiver = fabric.connect_host(1)
    assert receiver.receive_udp() == b"first"
    frames = (frame for frame in iter(receiver.receive_frame, None) if frame[12:14] == b"\x08\x00")
    for number in range(BURST_SIZE):
        packet = next(frames)[14:]
        assert (packet[1], packet[8], compute_checksum(packet[:20])) == (CE, 63, 0)
        assert packet[28:] == number.to_bytes(1000, "big")


@pytest.mark.parametrize("port_kind", ["stream", pytest.param("tap", marks=REQUIRES_ROOT)])
def test_runs_arrive_once_and_in_order_through_kills(make_fabric, port_kind: str) -> None:
    fabric = start_run_fabric(make_fabric)
    sender, address = fabric.connect_host(0), fabric.query("status")["hosts"][1]["ip"]
    stop_event = threading.Event()
    # Bounds the backlog in a TAP host's UDP socket.
    credits = threading.Semaphore(100)

    def send_bursts() -> int:
        count = 0
        while not stop_event.is_set() and credits.acquire(timeout=60):
            sender.socket.sendall(build_burst(sender, address, count))
            count += BURST_SIZE
        sender.send_udp(address, b"end")
        return count

    with contextlib.ExitStack() as stack, concurrent.futures.ThreadPoolExecutor(2) as pool:
        if port_kind == "tap":
            add_namespaces(fabric, 1)
            udp_socket = stack.enter_context(open_udp_socket(get_namespace(fabric, 1)))
            payloads = iter(lambda: udp_socket.recv(2000), b"end")
        else:
            payloads = iter(fabric.connect_host(1).receive_udp, b"end")

        def receive_numbers() -> list[int]:
            numbers = []
            for payload in payloads:
                numbers.append(int.from_bytes(payload[-4:], "big"))
                if len(numbers) % BURST_SIZE == 0:
                    credits.release()
            return numbers

        count, numbers = pool.submit(send_bursts), pool.submit(receive_numbers)
        try:
            for cycle in range(12):
                delivered_count = fabric.get_totals()["delivered"]
                wait_until(lambda: fabric.get_totals()["delivered"] > delivered_count + 2000)
                fabric.run("fault", "restart", f"tor-{min(cycle % 3, 1)}")
        finally:
            stop_event.set()
        assert numbers.result() == list(range(count.result()))
    wait_until(lambda: fabric.get_totals()["in_custody"] == 0)
    totals = fabric.get_totals()
    assert totals["delivered"] == totals["confirmed"] == count.result() + 1
    assert totals["in_doubt"] == 0
