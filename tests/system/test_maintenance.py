"""`suvi drain`, `undrain` and `restart`."""

import concurrent.futures
import contextlib
import itertools
import threading
import time

import pytest

from harness import assert_delivery, wait_until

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
def check_half_load(fabric):
    """Sends at half of 2 Mbit/s from every host to the other pod, and checks every packet."""
    hosts = [fabric.connect_host(index) for index in range(8)]
    pairs = [(host, hosts[(index + 4) % 8]) for index, host in enumerate(hosts)]
    stop_event = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(2 * len(pairs)) as pool:
        sent = [pool.submit(send_numbered_packets, *pair, 100, stop_event) for pair in pairs]
        received = [pool.submit(receive_numbers, receiver) for _, receiver in pairs]
        try:
            wait_until(lambda: fabric.get_totals()["delivered"] > 200)
            yield
        finally:
            stop_event.set()
    for packet_count, numbers in zip(sent, received):
        assert numbers.result() == list(range(packet_count.result()))


def count_packets(fabric, *names):
    """Counts the data packets on the links whose ends include all of `names`."""
    return sum(link["tx_data_packets"] for link in fabric.query("stats")["links"]
               if set(names) <= {link["from"], link["to"]})


@pytest.mark.parametrize("target", ["spine-0-0", "agg-0-1:spine-1-1"])
def test_drain_returns_when_traffic_has_left(start_fabric, target):
    fabric = start_fabric(link_rate="2Mbit")
    with check_half_load(fabric):
        fabric.run("drain", target)
        packet_count = count_packets(fabric, *target.split(":"))
        assert packet_count > 0
        delivered_count = fabric.get_totals()["delivered"]
        wait_until(lambda: fabric.get_totals()["delivered"] > delivered_count + 400)
        assert count_packets(fabric, *target.split(":")) == packet_count
        fabric.run("undrain", target)
        wait_until(lambda: count_packets(fabric, *target.split(":")) > packet_count)


def test_rolling_restart_loses_and_reorders_nothing(start_fabric):
    fabric = start_fabric(link_rate="2Mbit")
    with check_half_load(fabric):
        fabric.run("restart", "--transit")
    for row in fabric.query("stats")["switches"]:
        assert (row["starts"], row["drained"]) == (1 if "tor" in row["name"] else 2, False)


def test_drain_refuses_to_remove_last_path(fabric):
    fabric.run("fault", "pause", "agg-0-0")
    for arguments in [("drain", "agg-0-1"), ("drain", "tor-0-1:agg-0-1"), ("restart", "agg-0-1")]:
        assert "last path" in fabric.run(*arguments, expected_status=3).stderr
    fabric.run("fault", "resume", "agg-0-0")
    fabric.run("drain", "tor-0-1:agg-0-1")
    assert "tor-0-1" in fabric.run("drain", "agg-0-0", expected_status=3).stderr
    assert not any(row["is_drained"] for row in fabric.query("status")["switches"])
    assert_delivery(fabric.connect_host(2), fabric.connect_host(7))


def test_restart_keeps_drained_switch_drained(fabric):
    fabric.run("drain", "spine-0-0")
    fabric.run("restart", "spine-0-0")
    assert fabric.get_switch("spine-0-0")["is_drained"]


def test_tor_delivers_what_hosts_have_sent_before_its_restart(start_fabric):
    fabric = start_fabric(link_rate="1Mbit", host_link_rate="10Mbit")
    sender, receiver = fabric.connect_host(0), fabric.connect_host(7)
    payloads = [index.to_bytes(PAYLOAD_SIZE, "big") for index in range(300)]
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        received = pool.submit(lambda: [receiver.receive_udp() for _ in payloads])
        for payload in payloads:
            sender.send_udp(receiver.ip, payload)
        fabric.run("restart", "tor-0-0")
    assert received.result() == payloads
    wait_until(lambda: fabric.get_totals()["confirmed"] == len(payloads))
    assert_delivery(sender, receiver)
