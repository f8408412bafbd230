"""Traffic whose every packet is checked."""

import concurrent.futures
import contextlib
import itertools
import threading
import time

from harness import wait_until

PAYLOAD_SIZE = 1222  # A frame of 1,264 bytes; 100 a second are 1 Mbit/s.


def send_numbered_packets(sender, receiver, packets_per_second, stop_event):
    start_time = time.monotonic()
    for index in itertools.count():
        if stop_event.wait(start_time + index / packets_per_second - time.monotonic()):
            sender.send_udp(receiver.ip, b"end")
            return index
        sender.send_udp(receiver.ip, index.to_bytes(PAYLOAD_SIZE, "big"))


def receive_numbers(receiver):
    return [int.from_bytes(payload, "big") for payload in iter(receiver.receive_udp, b"end")]


@contextlib.contextmanager
def check_half_load(fabric, hosts=None):
    """Sends at half of 2 Mbit/s from every host to the other pod, and checks every packet."""
    hosts = hosts or [fabric.connect_host(index) for index in range(8)]
    pairs = [(host, hosts[(index + 4) % 8]) for index, host in enumerate(hosts)]
    stop_event = threading.Event()
    delivered_count = fabric.get_totals()["delivered"]
    with concurrent.futures.ThreadPoolExecutor(2 * len(pairs)) as pool:
        sent = [pool.submit(send_numbered_packets, *pair, 100, stop_event) for pair in pairs]
        received = [pool.submit(receive_numbers, receiver) for _, receiver in pairs]
        try:
            wait_until(lambda: fabric.get_totals()["delivered"] > delivered_count + 200)
            yield
        finally:
            stop_event.set()
    for packet_count, numbers in zip(sent, received):
        assert numbers.result() == list(range(packet_count.result()))
