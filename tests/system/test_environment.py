"""Limits, signal dispositions and system call errors that the environment imposes on commands."""

import contextlib
import os
import resource
import shutil
import signal
import socket
import subprocess
from pathlib import Path

import pytest

from harness import (REPOSITORY, SUVI, TIMEOUT_S, StreamClient, assert_delivery, format_settings,
                     wait_until)


def test_restart_does_not_depend_on_the_descriptor_limit_of_the_command(start_fabric):
    fabric = start_fabric(hosts_per_rack=64)
    for command in (("fault", "restart"), ("restart",)):
        fabric.run(*command, "tor-0-0", prefix=("prlimit", "--nofile=64:64"))
        assert_delivery(fabric.connect_host(63), fabric.connect_host(64))


def test_idle_control_clients_block_nobody_at_the_lowest_descriptor_limit(make_fabric):
    fabric = make_fabric()
    fabric.generate(pods=1, tors_per_pod=1, aggs_per_pod=1, spines_per_plane=1, hosts_per_rack=1)
    error = fabric.start(prefix=("prlimit", "--nofile=20:20"), expected_status=3).stderr
    limit = int(error.split("ulimit -n ")[1].split("`")[0])
    fabric.start(prefix=("prlimit", f"--nofile={limit}:{limit}"))
    status = fabric.query("status")
    with contextlib.ExitStack() as stack:
        stack.enter_context(contextlib.closing(StreamClient(status["hosts"][0])))
        for _ in range(40):
            idle_client = stack.enter_context(socket.socket(socket.AF_UNIX))
            idle_client.connect(f"{status['directory']}/c0.sock")
        fabric.run("show", "routes", "tor-0-0")
    fabric.generate(pods=1, tors_per_pod=1, aggs_per_pod=1, spines_per_plane=1, hosts_per_rack=2)
    assert "ulimit -n" in fabric.run("apply", fabric.topology, *format_settings(),
                                     expected_status=3).stderr


def test_compare_stops_its_fabric_when_its_output_pipe_closes(make_fabric, tmp_path):
    fabric = make_fabric()
    fabric.generate()
    flows = tmp_path / "flows.csv"
    flows.write_text("flow_id,start_s,src_host,dst_host,size_bytes\n0,60,0,7,1000\n")
    with fabric.spawn("compare", fabric.topology, "--flows", flows, "--policies=suvi",
                      "--output-dir", tmp_path / "result", "--run-dir", fabric.run_directory,
                      *format_settings(), stderr=subprocess.PIPE) as process:
        wait_until(lambda: fabric.run("status", expected_status=None).returncode == 0)
        process.stderr.close()
        assert process.wait(TIMEOUT_S) != 0
    assert "no fabric is up" in fabric.run("status", expected_status=3).stderr


def test_campaign_works_if_the_caller_ignores_sigchld(make_fabric):
    make_fabric().run("campaign", "--seeds=2", "--jobs=1",
                      preexec_fn=lambda: signal.signal(signal.SIGCHLD, signal.SIG_IGN))


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
def test_up_retries_an_interrupted_fallocate(make_fabric):
    """On tmpfs, Linux 6.1 fails the call if the process is stopped during it."""
    fabric = make_fabric()
    fabric.generate()
    # LeakSanitizer does not work under ptrace.
    result = fabric.start(prefix=("strace", "--env=ASAN_OPTIONS=detect_leaks=0",
                                  "--trace=fallocate", "--inject=fallocate:error=EINTR:when=1"))
    assert "INJECTED" in result.stderr


def limit_file_size(size):
    """Makes writes fail, or end early, as on a full file system."""
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (size, size))


def test_restart_keeps_the_switch_if_the_action_log_cannot_grow(fabric):
    switch = fabric.get_switch("tor-0-0")
    fabric.run("fault", "restart", "tor-0-0", preexec_fn=lambda: limit_file_size(0),
               expected_status=3)
    assert fabric.get_switch("tor-0-0") == switch


def test_partly_written_action_does_not_hide_later_ones(fabric):
    fabric.run("fault", "cut", "tor-0-0:agg-0-0")
    size = Path(fabric.query("status")["directory"], "actions.jsonl").stat().st_size + 10
    result = fabric.run("fault", "heal", "tor-0-0:agg-0-0",
                        preexec_fn=lambda: limit_file_size(size),
                        expected_status=None)
    fabric.run("fault", "pause", "spine-0-0")
    events = fabric.run("events").stdout
    assert "cut" in events and "pause" in events
    assert not fabric.get_link("tor-0-0", "agg-0-0")["cut"]
    assert result.returncode == 0 and "actions.jsonl" in result.stderr


@pytest.mark.parametrize("is_abstract", [False, True])
def test_foreground_notifies_systemd_once_ports_accept_clients(make_fabric, tmp_path, is_abstract):
    fabric = make_fabric()
    fabric.generate()
    name = f"@suvi-test-{os.getpid()}" if is_abstract else str(tmp_path / "notify")
    fabric.environment["NOTIFY_SOCKET"] = name
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind("\0" + name[1:] if is_abstract else name)
        manager.settimeout(30)
        with fabric.spawn("up", fabric.topology, "--foreground", *format_settings()) as process:
            try:
                assert manager.recv(64) == b"READY=1"
                fabric.connect_host(7)
            finally:
                process.terminate()
    assert process.returncode == 0


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="needs systemd")
def test_systemd_unit_is_valid_and_outlasts_an_oom_killed_switch(tmp_path):
    text = (REPOSITORY / "packaging/suvi@.service.in").read_text()
    unit = tmp_path / "suvi@.service"
    unit.write_text(text.replace("@SUVI_PROGRAM@", os.fspath(SUVI)))
    result = subprocess.run(["systemd-analyze", "verify", unit], capture_output=True, text=True)
    assert result.returncode == 0 and "suvi@" not in result.stderr, result.stderr
    assert "OOMPolicy=continue" in text.splitlines()
