"""`suvi fault`, as `status`, `stats` and `events` show it."""

import os
import signal

import pytest

from harness import assert_delivery, wait_until


def test_process_faults_are_in_effect_on_return(fabric):
    first_pid = fabric.get_switch("agg-0-0")["pid"]
    for action, expected_state in [
            ("pause", "paused"), ("pause", "paused"), ("resume", "running"), ("kill", "dead"),
            ("resume", "dead"), ("restart", "running"), ("pause", "paused"), ("wipe", "running")]:
        fabric.run("fault", action, "agg-0-0")
        assert fabric.get_switch("agg-0-0")["state"] == expected_state, action
    assert fabric.get_switch("agg-0-0")["pid"] != first_pid
    assert {row["name"]: row["starts"] for row in fabric.query("stats")["switches"]}["agg-0-0"] == 3


def test_restart_works_with_closed_standard_streams(fabric):
    fabric.run("fault", "restart", "agg-0-0", prefix=("sh", "-c", '"$@" <&- >&- 2>&-', "sh"))
    assert fabric.get_switch("agg-0-0")["state"] == "running"


def test_signals_from_outside_are_seen(fabric):
    pid = fabric.get_switch("spine-1-0")["pid"]
    os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: fabric.get_switch("spine-1-0")["state"] == "paused")
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: fabric.get_switch("spine-1-0")["state"] == "dead")
    assert not fabric.get_link("spine-1-0", "agg-0-1")["up"]


def test_cuts_isolate_switch_and_outlast_its_restart(fabric):
    fabric.run("fault", "cut", "tor-0-0:agg-0-0")
    fabric.run("fault", "cut-one-way", "agg-0-1:tor-0-0")
    assert fabric.get_link("agg-0-1", "tor-0-0")["cut"]
    assert not fabric.get_link("tor-0-0", "agg-0-1")["cut"]
    wait_until(lambda: fabric.get_switch("tor-0-0")["is_isolated"])
    assert "running, isolated" in fabric.run("status").stdout
    fabric.run("fault", "restart", "tor-0-0")
    fabric.run("fault", "heal", "tor-0-0:agg-0-1")
    assert_delivery(fabric.connect_host(0), fabric.connect_host(7))
    assert fabric.get_switch("tor-0-0")["up_link_count"] == 1


def test_link_settings_reach_both_ends(fabric):
    for action, value in [("set-rate", "2Mbit"), ("set-delay", "3ms"), ("set-loss", "1%")]:
        fabric.run("fault", action, "agg-1-0:spine-0-1", value)
    for ends in [("agg-1-0", "spine-0-1"), ("spine-0-1", "agg-1-0")]:
        link = fabric.get_link(*ends)
        assert (link["rate_bps"], link["delay_s"], link["loss_fraction"]) == (2e6, 0.003, 0.01)


def test_custody_outlives_a_kill_and_a_wipe_counts_it(start_fabric):
    fabric = start_fabric(settings={"hold_timeout": "60s"})
    sender, receiver = fabric.connect_host(0), fabric.connect_host(7)
    fabric.run("fault", "pause", "tor-1-1")
    for _ in range(10):
        sender.send_udp(receiver.ip, b"held")
    wait_until(lambda: fabric.get_totals()["in_custody"] == 10)
    for action, held_count in (("kill", 10), ("restart", 10), ("wipe", 0)):
        fabric.run("fault", action, "tor-0-0")
        totals = fabric.get_totals()
        assert (totals["accepted"], totals["in_custody"]) == (10, held_count)
        assert totals["unconfirmed"]["ingress_crash"] == 10 - held_count


@pytest.mark.parametrize("arguments", [
    ("explode", "tor-0-0"), ("kill", "tor-9-9"), ("cut", "tor-0-0:spine-0-0"),
    ("set-loss", "tor-0-0:agg-0-0", "2")])
def test_bad_fault_changes_nothing(fabric, arguments):
    assert fabric.run("fault", *arguments, expected_status=2).stderr
    assert all(event["source"] == "switch" for event in fabric.query("events")["events"])


def test_restart_kills_no_switch_of_another_release(fabric):
    pid = fabric.get_switch("tor-0-0")["pid"]
    with open(fabric.run_directory / "fabric/tor-0-0.state", "r+b", buffering=0) as file:
        layout_version = file.read(1)
        os.pwrite(file.fileno(), bytes([layout_version[0] - 1]), 0)
        assert "another release" in fabric.run("fault", "restart", "tor-0-0",
                                               expected_status=3).stderr
        os.pwrite(file.fileno(), layout_version, 0)
    assert fabric.get_switch("tor-0-0")["pid"] == pid
