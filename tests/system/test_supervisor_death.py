"""Stored packets and counters outlive the supervisor, and go only when an operator asks."""

import contextlib
import os
import signal
import subprocess

import pytest

from harness import REPOSITORY, format_settings, wait_until
from test_custody_file import SETTINGS, SHAPE, hold_packets


@contextlib.contextmanager
def start_supervisor(fabric, settings):
    with fabric.spawn("up", fabric.topology, "--foreground", *format_settings(settings),
                      stdout=subprocess.PIPE) as process:
        try:
            assert "switches" in process.stdout.readline()
            yield process
        finally:
            process.terminate()


def kill_switches(fabric):
    for row in fabric.query("status")["switches"]:
        os.kill(row["pid"], signal.SIGKILL)
    wait_until(lambda: all(row["state"] == "dead" for row in fabric.query("status")["switches"]))


@pytest.mark.parametrize("kills_switches", [False, True])
@pytest.mark.parametrize("changed_settings", [{}, {"policy": "ecmp"}], ids=["same", "changed"])
def test_next_supervisor_resumes_the_fabric(make_fabric, kills_switches, changed_settings):
    fabric = make_fabric()
    fabric.generate(**SHAPE)
    with start_supervisor(fabric, SETTINGS) as supervisor:
        hold_packets(fabric)
        supervisor.kill()
    if kills_switches:
        kill_switches(fabric)
    with start_supervisor(fabric, SETTINGS | changed_settings) as supervisor:
        assert fabric.get_totals()["accepted"] == 5
        assert "already up" in fabric.start("--foreground", expected_status=3).stderr
        wait_until(lambda: fabric.run("health", expected_status=None).returncode == 0)
        receiver = fabric.connect_host(2)
        assert [receiver.receive_udp() for _ in range(5)] == [b"held"] * 5
        fabric.run("restart", "tor-0-0")
    assert supervisor.returncode == 0
    fabric.run("status", expected_status=3)


def test_up_keeps_the_packets_of_dead_switches(start_fabric):
    fabric = start_fabric(settings=SETTINGS, **SHAPE)
    hold_packets(fabric)
    kill_switches(fabric)
    assert "hold 5 accepted packets" in fabric.start(expected_status=3).stderr
    assert fabric.get_totals()["in_custody"] == 5
    fabric.run("down")
    fabric.start()
    kill_switches(fabric)
    fabric.start()


def test_systemd_unit_leaves_the_fabric_to_the_next_supervisor():
    lines = (REPOSITORY / "packaging/suvi@.service.in").read_text().splitlines()
    assert "KillMode=process" in lines
    assert not any(line.startswith("ExecStop") for line in lines)
