"""Stored packets and counters outlive the supervisor, and go only when an operator asks."""

import contextlib
import os
import shutil
import signal
import subprocess

import pytest

from harness import (LOOPBACK_ADDRESSES, REPOSITORY, SUVI, assert_delivery, create_machines,
                     format_settings, wait_until)
from installation import install_programs
from namespace_hosts import can_create_namespaces
from test_custody_file import SETTINGS, SHAPE, hold_packets


@contextlib.contextmanager
def start_supervisor(fabric, settings, program=SUVI, options=()):
    command = [program, "up", fabric.topology, "--foreground", *format_settings(settings), *options]
    with subprocess.Popen(command, env=fabric.environment, stdout=subprocess.PIPE,
                          text=True) as process:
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


def test_next_supervisor_uses_its_own_installation(make_fabric, tmp_path):
    fabric = make_fabric()
    fabric.generate(**SHAPE)
    (tmp_path / "old").mkdir()
    with start_supervisor(fabric, SETTINGS, install_programs(tmp_path / "old")) as supervisor:
        supervisor.kill()
    kill_switches(fabric)
    shutil.rmtree(tmp_path / "old")
    with start_supervisor(fabric, SETTINGS):
        wait_until(lambda: fabric.run("health", expected_status=None).returncode == 0)


def test_dead_fabric_without_packets_gets_the_new_key(make_fabric):
    fabric = make_fabric()
    fabric.generate(**SHAPE)
    key_file = fabric.directory / "other.key"
    key_file.touch(0o600)
    fabric.topology.write_text(fabric.topology.read_text() + f"key_file: {key_file}\n")
    configs = set()
    for digit in "12":
        key_file.write_text(digit * 64)
        with start_supervisor(fabric, SETTINGS) as supervisor:
            supervisor.kill()
        kill_switches(fabric)
        configs.add((fabric.run_directory / "fabric/tor-0-0.json").read_text())
    assert len(configs) == 2


@pytest.mark.parametrize("use", ["counters", "machines", pytest.param(
    "namespace", marks=pytest.mark.skipif(not can_create_namespaces(), reason="needs root"))])
def test_used_fabric_without_held_packets_is_resumed_despite_a_changed_setting(make_fabric, use):
    if use == "machines":
        fabric = create_machines(make_fabric, LOOPBACK_ADDRESSES[:2])[0]
        options = ["--machine", fabric.address]
    else:
        fabric, options = make_fabric(), []
        fabric.generate(**SHAPE)
    with start_supervisor(fabric, SETTINGS, options=options) as supervisor:
        if use == "counters":
            assert_delivery(fabric.connect_host(0), fabric.connect_host(2))
            wait_until(lambda: fabric.get_totals()["in_custody"] == 0)
        elif use == "namespace":
            wait_until(lambda: fabric.run("health", expected_status=None).returncode == 0)
            fabric.run("netns", "add", 0)
        supervisor.kill()
    kill_switches(fabric)
    config_path = fabric.run_directory / "fabric/tor-0-0.json"
    config = config_path.read_text()
    with start_supervisor(fabric, SETTINGS | {"policy": "ecmp"}, options=options):
        assert config_path.read_text() == config


@pytest.mark.parametrize("damage", ["invalid_file", "missing_file", "missing_key"])
def test_next_supervisor_resumes_despite_unusable_input(make_fabric, damage):
    fabric = make_fabric()
    fabric.generate(**SHAPE)
    key_file = fabric.directory / "other.key"
    key_file.touch(0o600)
    key_file.write_text("1" * 64)
    fabric.topology.write_text(fabric.topology.read_text() + f"key_file: {key_file}\n")
    with start_supervisor(fabric, SETTINGS) as supervisor:
        hold_packets(fabric)
        supervisor.kill()
    if damage == "invalid_file":
        fabric.topology.write_text("switches: [")
    else:
        (key_file if damage == "missing_key" else fabric.topology).unlink()
    kill_switches(fabric)
    with start_supervisor(fabric, SETTINGS):
        wait_until(lambda: fabric.run("health", expected_status=None).returncode == 0)
        receiver = fabric.connect_host(2)
        assert [receiver.receive_udp() for _ in range(5)] == [b"held"] * 5
        # The fabric has a supervisor, so the error is fatal.
        fabric.start("--foreground", expected_status=2, timeout=30)
    fabric.start("--foreground", expected_status=2, timeout=30)


def test_fabric_whose_stop_was_interrupted_is_not_resumed(make_fabric):
    fabric = make_fabric()
    fabric.generate(**SHAPE)
    with start_supervisor(fabric, SETTINGS) as supervisor:
        supervisor.kill()
    # The launcher gets the first signal, and a switch the second.
    injection = "inject=pidfd_send_signal:signal=KILL:when=3"
    fabric.run("down", prefix=("strace", "-o", os.devnull, "-e", injection), expected_status=None)
    assert "already up" in fabric.start("--foreground", expected_status=3, timeout=30).stderr


def test_up_replaces_a_dead_fabric_with_another_state_layout(start_fabric):
    fabric = start_fabric(**SHAPE)
    kill_switches(fabric)
    with open(fabric.run_directory / "fabric/tor-0-0.state", "r+b") as state_file:
        state_file.write(b"suvi\4")
    fabric.start()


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
