"""`suvi drain`, `undrain` and `restart`."""

import concurrent.futures
import signal
import subprocess

import pytest

from harness import assert_delivery, wait_until
from numbered_traffic import PAYLOAD_SIZE, check_half_load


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


@pytest.mark.parametrize("command, signal_number", [
    ("restart", signal.SIGKILL), ("restart", signal.SIGTERM), ("drain", signal.SIGKILL)])
def test_drain_ends_with_an_unfinished_command(fabric, command, signal_number):
    # The command then waits for 20 s, until the last packets have crossed this link.
    fabric.run("fault", "set-delay", "agg-0-0:spine-0-0", "10s")
    with fabric.spawn(command, "spine-0-0") as process:
        try:
            wait_until(lambda: fabric.get_switch("spine-0-0")["is_drained"])
            process.send_signal(signal_number)
            assert process.wait(10) != 0
        finally:
            process.kill()
    wait_until(lambda: not fabric.get_switch("spine-0-0")["is_drained"])
    neighbors = fabric.query("show", "neighbors", "spine-0-0")["neighbors"]
    assert not any(row["is_drained"] for row in neighbors)


def test_overlapping_restarts_run_one_after_the_other(fabric):
    with fabric.spawn("restart", "agg-0-0") as first:
        wait_until(lambda: "drain" in fabric.run("events", "agg-0-0").stdout)
        fabric.run("restart", "agg-0-0")
    assert first.returncode == 0 and not fabric.get_switch("agg-0-0")["is_drained"]
    assert [row["event"] for row in fabric.query("events", "agg-0-0")["events"]
            if row["source"] != "switch"] == ["drain", "handover", "undrain"] * 2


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


def test_drain_fails_if_the_fabric_is_stopped_meanwhile(start_fabric):
    fabric = start_fabric(settings={"probe_period": "300ms"})
    with fabric.spawn("drain", "spine-0-0", stderr=subprocess.PIPE) as process:
        wait_until(lambda: fabric.get_switch("spine-0-0")["is_drained"])
        fabric.stop()
        assert "the fabric was stopped" in process.stderr.read()
    assert process.returncode == 3
