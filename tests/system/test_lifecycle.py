"""`suvi up` and `suvi down`: whatever fails, nothing is left behind."""

import contextlib
import os
import signal
import socket
import stat
import subprocess
from pathlib import Path

import pytest

from harness import LOOPBACK_ADDRESSES, StreamClient, assert_delivery, format_settings, wait_until


def list_switch_pids(directory):
    """Finds the switches of a fabric directory by their command lines, independently of suvi."""
    pids = []
    for path in Path("/proc").glob("[0-9]*"):
        try:
            arguments = (path / "cmdline").read_bytes().split(b"\0")
        except OSError:
            continue
        if arguments[0].endswith(b"/suvi-switch") and os.fsencode(directory) in arguments:
            pids.append(int(path.name))
    return pids


def find_fabric_directory(make_fabric, fabric):
    """Returns the directory that `fabric` will use, which depends only on its run directory."""
    single_switch = make_fabric()
    single_switch.generate(pods=1, tors_per_pod=1, aggs_per_pod=1, spines_per_plane=1)
    fabric.run("up", single_switch.topology, "--no-wait")
    directory = Path(fabric.query("status")["directory"])
    assert list_switch_pids(directory)
    fabric.stop()
    return directory


def assert_nothing_left(fabric, directory):
    assert list_switch_pids(directory) == []
    assert not directory.exists()
    assert list(fabric.run_directory.iterdir()) == []


def test_up_reports_ready_fabric(make_fabric):
    fabric = make_fabric()
    fabric.generate()
    output = fabric.start().stdout
    assert "probe_period 50ms" in output and "batch_interval 2ms" in output
    status = fabric.query("status")
    assert (status["probe_period_s"], status["dead_interval_s"]) == (0.05, 0.25)
    assert status["underlay_mtu"] == 65535
    assert [row["state"] for row in status["switches"]] == ["running"] * 12
    assert {row["pid"] for row in status["switches"]} == set(list_switch_pids(status["directory"]))
    assert stat.S_IMODE(os.stat(status["directory"]).st_mode) == 0o700
    assert not any(row["in_restart_fallback"] for row in fabric.query("stats")["switches"])
    assert_delivery(fabric.connect_host(0), fabric.connect_host(7))


def test_down_stops_paused_switches_and_keeps_other_files(fabric):
    directory = Path(fabric.query("status")["directory"])
    fabric.run("fault", "pause", "spine-0-0")
    fabric.run("fault", "kill", "spine-0-1")
    notes = fabric.run_directory / "notes.txt"
    notes.write_text("mine")
    assert "11 switches" in fabric.run("down").stdout
    assert notes.read_text() == "mine"
    notes.unlink()
    assert_nothing_left(fabric, directory)
    assert "no fabric is up" in fabric.run("status", expected_status=3).stderr


def test_down_finds_switches_after_run_directory_is_deleted(fabric):
    directory = fabric.query("status")["directory"]
    (fabric.run_directory / "fabric").unlink()
    fabric.run_directory.rmdir()
    fabric.run("down")
    assert list_switch_pids(directory) == []


def test_second_up_leaves_first_fabric_running(fabric):
    assert "already up" in fabric.start(expected_status=3).stderr
    assert_delivery(fabric.connect_host(0), fabric.connect_host(7))


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_interrupted_up_is_cleaned_and_second_fabric_is_untouched(
        fabric, make_fabric, signal_number):
    other_switches = fabric.query("status")["switches"]
    interrupted = make_fabric()
    interrupted.generate(preset="small")
    directory = find_fabric_directory(make_fabric, interrupted)
    # Probes this slow keep `up` waiting, should it finish spawning before the signal.
    settings = format_settings({"probe_period": "1s"})
    process = interrupted.spawn("up", interrupted.topology, *settings)
    while len(list(directory.glob("*.lock"))) < 10:
        assert process.poll() is None
    process.send_signal(signal_number)
    assert process.wait() != 0
    if signal_number == signal.SIGKILL:
        interrupted.run("down")
    assert_nothing_left(interrupted, directory)
    interrupted.start()
    assert [row["pid"] for row in fabric.query("status")["switches"]] == [
        row["pid"] for row in other_switches]
    assert_delivery(fabric.connect_host(0), fabric.connect_host(7))


def test_port_in_use_is_named(make_fabric):
    fabric = make_fabric()
    fabric.generate()
    directory = find_fabric_directory(make_fabric, fabric)
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as occupant:
        occupant.bind((fabric.address, fabric.base_port + 7))
        error = fabric.start(expected_status=3).stderr
    assert f"{fabric.address}:{fabric.base_port + 7}" in error and "in use" in error
    assert_nothing_left(fabric, directory)


def test_timeout_names_missing_neighbor(make_fabric):
    fabric = make_fabric()
    fabric.generate(machines=",".join(LOOPBACK_ADDRESSES[:2]))
    directory = find_fabric_directory(make_fabric, fabric)
    error = fabric.start("--machine", fabric.address, "--timeout=1s", expected_status=3).stderr
    assert "has no link to" in error and LOOPBACK_ADDRESSES[1] in error
    assert_nothing_left(fabric, directory)


def test_small_preset_works_with_64_descriptors(make_fabric):
    fabric = make_fabric()
    fabric.generate(preset="small")
    prefix = ("prlimit", "--nofile=64:64")
    fabric.start(prefix=prefix)
    assert_delivery(fabric.connect_host(0), fabric.connect_host(63))
    assert "40 switches" in fabric.run("down", prefix=prefix).stdout


def test_descriptor_limit_that_error_names_is_sufficient(make_fabric):
    fabric = make_fabric()
    fabric.generate(hosts_per_rack=64)
    directory = find_fabric_directory(make_fabric, fabric)
    error = fabric.start(prefix=("prlimit", "--nofile=64:64"), expected_status=3).stderr
    assert_nothing_left(fabric, directory)
    limit = int(error.split("ulimit -n ")[1].split("`")[0])
    fabric.start(prefix=("prlimit", f"--nofile=64:{limit}"))
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(contextlib.closing(StreamClient(host)))
                   for host in fabric.query("status")["hosts"][:65]]
        assert_delivery(clients[63], clients[64])
        # A handover duplicates each host port's descriptors, in the old process.
        for _ in range(2):
            fabric.run("restart", "tor-0-0", prefix=("prlimit", f"--nofile=64:{limit}"))
        assert_delivery(clients[63], clients[64])


def test_socket_paths_fit_from_long_directory(make_fabric, tmp_path):
    fabric = make_fabric(tmp_path / ("long name " * 20))
    fabric.generate()
    fabric.start(cwd=fabric.directory)
    status = fabric.run("status", "--run-dir=./run/", cwd=fabric.directory).stdout
    paths = [host["socket"] for host in fabric.query("status")["hosts"]]
    assert all(path in status and len(os.fsencode(path)) <= 107 for path in paths)
    assert_delivery(fabric.connect_host(0), fabric.connect_host(7))


@pytest.mark.parametrize("stops_by_signal", [True, False])
def test_foreground_ends_with_its_fabric(make_fabric, stops_by_signal):
    fabric = make_fabric()
    fabric.generate()
    with fabric.spawn("up", fabric.topology, "--foreground", *format_settings(),
                      stdout=subprocess.PIPE) as process:
        try:
            assert "12 switches" in process.stdout.readline()
            directory = Path(fabric.query("status")["directory"])
            fabric.run("fault", "restart", "agg-0-0")
            assert process.poll() is None
        finally:
            process.terminate() if stops_by_signal else fabric.run("down")
    assert process.returncode == 0
    assert_nothing_left(fabric, directory)


def test_320_switches_start_on_two_cores(make_fabric):
    """The default timeout of `up`, 60 s, is the stated limit."""
    fabric = make_fabric()
    fabric.generate(pods=16, tors_per_pod=8, aggs_per_pod=8, spines_per_plane=8, hosts_per_rack=8,
                    link_rate="1Mbit")
    cpus = sorted(os.sched_getaffinity(0))[-2:]
    result = fabric.start(settings={"probe_period": "400ms", "batch_interval": "100ms"},
                          prefix=("taskset", "-c", ",".join(map(str, cpus))))
    assert "320 switches with 1024 host ports ready" in result.stdout
    assert "/320" in result.stderr, "no progress was shown"
    masks = {tuple(os.sched_getaffinity(row["pid"])) for row in fabric.query("status")["switches"]}
    assert masks == {(cpu,) for cpu in cpus}
    wait_until(lambda: all(link["up"] for link in fabric.query("stats")["links"]))


def test_each_switch_has_its_own_scheduler_autogroup(fabric):
    """The kernel makes one autogroup for each session."""
    pid = fabric.get_switch("agg-0-0")["pid"]
    assert os.getsid(pid) == pid
