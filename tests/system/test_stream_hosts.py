"""Stream host ports, shaping and the switch process, as a host sees them."""

import concurrent.futures
import pathlib
import random
import socket
import struct
import time

import pytest

from harness import assert_delivery, wait_until

# Hosts 0 and 1 on tor-0-0, hosts 2 and 3 on tor-0-1, and one path through agg-0-0.
ONE_PATH = {"pods": 1, "aggs_per_pod": 1, "spines_per_plane": 0}
MAX_PAYLOAD_SIZE = 1472


def make_payloads(sizes):
    return [struct.pack("!I", index).ljust(size, b"x") for index, size in enumerate(sizes)]


def send_payloads(sender, receiver, payloads):
    sender.socket.sendall(b"".join(
        struct.pack("!I", len(frame)) + frame
        for frame in (sender.build_udp_frame(receiver.ip, payload) for payload in payloads)))


def assert_transfer(sender, receiver, payloads):
    with concurrent.futures.ThreadPoolExecutor() as executor:
        executor.submit(send_payloads, sender, receiver, payloads)
        assert [receiver.receive_udp() for _ in payloads] == payloads


def sum_counters(fabric, group, reason):
    return sum(row[group][reason] for row in fabric.query("stats")["switches"])


@pytest.mark.parametrize("host_mtu", [1500, 9000])
def test_packet_of_exactly_the_mtu_crosses_a_1500_byte_underlay(start_fabric, host_mtu):
    fabric = start_fabric(settings={"underlay_mtu": 1500, "host_mtu": host_mtu}, **ONE_PATH)
    sender, receiver = fabric.connect_host(0), fabric.connect_host(2)
    sender.send_udp(receiver.ip, bytes(host_mtu - 28 + 1))
    assert_transfer(sender, receiver, make_payloads([host_mtu - 28] * 5))
    assert fabric.get_totals()["dropped"]["too_big"] == 1


@pytest.mark.parametrize("udp_offload", ["true", "false"])
def test_mixed_sizes_keep_their_order_on_one_path(start_fabric, udp_offload):
    # Without the edge's ordering, only the sockets can keep the order.
    fabric = start_fabric(link_rate="100Mbit", **ONE_PATH, settings={
        "underlay_mtu": 1500, "udp_offload": udp_offload, "unsafe_disable_ordering": "true",
        "probe_period": "200ms"})
    generator = random.Random(1)
    sizes = [generator.choice([4, 64, 700, MAX_PAYLOAD_SIZE]) for _ in range(3000)]
    assert_transfer(fabric.connect_host(0), fabric.connect_host(2), make_payloads(sizes))


def test_invalid_lengths_are_counted_and_keep_the_framing(start_fabric):
    fabric = start_fabric(**ONE_PATH)
    sender, receiver = fabric.connect_host(0), fabric.connect_host(2)
    for size in (0, 1, 13, 1_000_000):
        sender.send_frame(bytes(size))
    assert_delivery(sender, receiver)
    assert sum_counters(fabric, "refused", "malformed") == 4


def test_frames_of_a_closed_connection_precede_those_of_the_next(start_fabric):
    fabric = start_fabric(link_rate="2Mbit", **ONE_PATH)
    receiver = fabric.connect_host(2)
    payloads = make_payloads([1000] * 150)
    for offset in range(0, len(payloads), 50):
        sender = fabric.connect_host(0)
        send_payloads(sender, receiver, payloads[offset:offset + 50])
        sender.close()
    assert [receiver.receive_udp() for _ in payloads] == payloads


def test_client_that_never_reads_stalls_nobody_else(start_fabric):
    fabric = start_fabric(link_rate="100Mbit", **ONE_PATH, settings={
        "hold_timeout": "60s", "ingress_buffer": 200, "egress_buffer": 200, "hold_buffer": 200})
    flooder, sender, stuck_receiver, receiver = map(fabric.connect_host, range(4))
    payloads = make_payloads([1400] * 5000)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        flood = executor.submit(send_payloads, flooder, stuck_receiver, payloads)
        wait_until(lambda: fabric.get_totals()["in_custody"] >= 200)
        assert_transfer(sender, receiver, payloads)
        assert not flood.done()
        assert fabric.get_totals()["in_custody"] <= 3 * 200
        assert [stuck_receiver.receive_udp() for _ in payloads] == payloads


def test_burst_into_a_slower_link_loses_nothing(start_fabric):
    fabric = start_fabric(link_rate="1Gbit", **ONE_PATH)
    fabric.run("fault", "set-rate", "agg-0-0:tor-0-1", "100Mbit")
    sender, receiver = fabric.connect_host(0), fabric.connect_host(2)
    payloads = make_payloads([1400] * 2000)
    start_time = time.monotonic()
    assert_transfer(sender, receiver, payloads)
    assert time.monotonic() - start_time > 0.95 * len(payloads) * 1400 * 8 / 100e6
    assert sum_counters(fabric, "discarded", "queue_full") == 0


@pytest.mark.parametrize(("receiver_index", "link_count"), [(1, 2), (2, 4)])
def test_no_packet_arrives_sooner_than_rate_and_delay_allow(start_fabric, receiver_index,
                                                            link_count):
    fabric = start_fabric(link_rate="2Mbit", link_delay="1ms", **ONE_PATH,
                          settings={"batch_interval": "25ms"})
    sender, receiver = fabric.connect_host(0), fabric.connect_host(receiver_index)
    for size, packet_count in ((4, 1), (300, 1), (MAX_PAYLOAD_SIZE, 1), (MAX_PAYLOAD_SIZE, 20)):
        # An idle link must earn no credit.
        time.sleep(0.06)
        start_time = time.monotonic()
        send_payloads(sender, receiver, make_payloads([size] * packet_count))
        for index in range(packet_count):
            receiver.receive_udp()
            wire_s = (link_count + index) * (28 + size) * 8 / 2e6 + (link_count - 2) * 1e-3
            assert time.monotonic() - start_time >= wire_s, f"packet {index} of {size} bytes"


def test_paused_switch_reports_its_stall_and_releases_no_burst(start_fabric):
    fabric = start_fabric(host_link_rate="100Mbit", **ONE_PATH)
    sender, receiver = fabric.connect_host(0), fabric.connect_host(2)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        transfer = executor.submit(assert_transfer, sender, receiver, make_payloads([1400] * 1500))
        wait_until(lambda: fabric.get_totals()["delivered"] > 0)
        fabric.run("fault", "pause", "tor-0-0")
        time.sleep(1)
        start_byte_count = fabric.get_link("tor-0-0", "agg-0-0")["tx_bytes"]
        start_time = time.monotonic()
        fabric.run("fault", "resume", "tor-0-0")
        while not transfer.done():
            link = fabric.get_link("tor-0-0", "agg-0-0")
            # A late batch may make up for one probe period, and the pause may have split a batch.
            allowed_s = time.monotonic() - start_time + 2 * 0.055
            assert link["tx_bytes"] - start_byte_count <= allowed_s * link["rate_bps"] / 8
        transfer.result()
    assert any(event["switch"] == "tor-0-0" and event["event"] == "stall"
               and event["details"]["duration_s"] >= 1
               for event in fabric.query("events")["events"])


def test_control_clients_cannot_stall_a_switch(start_fabric):
    fabric = start_fabric(**ONE_PATH)
    sender, receiver = fabric.connect_host(0), fabric.connect_host(2)
    with socket.socket(socket.AF_UNIX) as silent_client, socket.socket(socket.AF_UNIX) as client:
        for connection in (silent_client, client):
            connection.connect(str(pathlib.Path(sender.host["socket"]).with_name("c0.sock")))
        client.sendall(b'{"command": "capture", "link_port": -1}\n')
        assert b"link_port is -1" in client.recv(4096)
        assert_delivery(sender, receiver)
