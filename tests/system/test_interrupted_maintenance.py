"""A command or the launcher stops in the middle of a maintenance step."""

import contextlib
import os
import select
import signal
import socket
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from graph_fabric import (RESTART_SETTINGS, get_launcher_pid, start_graph, start_installed_graph,
                          write_graph)
from harness import SUVI, Fabric, wait_until
from installation import install_switch_script
from namespace_hosts import REQUIRES_ROOT
from test_dead_switch_restart import supervised_fabric  # noqa: F401
from test_failed_upgrade import REQUIRES_STRACE, MakeFabric, install_upgrade

pytestmark = REQUIRES_STRACE


@pytest.mark.parametrize("signal_name", ["SIGTSTP", "SIGSTOP"])
def test_supervisor_works_while_a_suspended_command_holds_the_start_lock(
        supervised_fabric: Fabric, signal_name: str) -> None:  # noqa: F811
    fabric = supervised_fabric
    pid, trace_path = fabric.get_switch("tor-0")["pid"], fabric.directory / "trace"
    # The signal follows the command's own kill of the ToR. Linux discards SIGTSTP in an orphaned
    # process group, so the command gets its own.
    with subprocess.Popen(["strace", "--env=ASAN_OPTIONS=detect_leaks=0", "-DD", "-o", trace_path,
                           "-e", "trace=pidfd_send_signal",
                           "-e", f"inject=pidfd_send_signal:signal={signal_name}:when=1", SUVI,
                           "fault", "restart", "tor-0"], env=fabric.environment,
                          process_group=0) as process:
        try:
            wait_until(lambda: trace_path.exists() and "SIGKILL" in trace_path.read_text())
            wait_until(lambda: fabric.get_switch("tor-0")["pid"] not in (pid, None))
        finally:
            process.kill()


@pytest.mark.parametrize("command", ["apply", pytest.param("netns", marks=REQUIRES_ROOT)])
def test_supervisor_works_while_a_traced_command_holds_the_directory_lock(
        supervised_fabric: Fabric, command: str) -> None:  # noqa: F811
    fabric = supervised_fabric
    directory, pid = Path(fabric.query("status")["directory"]), fabric.get_switch("tor-0")["pid"]
    trace_path, log_path = fabric.directory / "trace", directory / "actions.jsonl"
    write_graph(fabric, settings=RESTART_SETTINGS)
    arguments = ["apply", fabric.topology] if command == "apply" else ["netns", "add", "0"]
    # strace holds the command, as at a breakpoint, when its first flock on the directory returns.
    with subprocess.Popen(["strace", "-o", trace_path, "-P", directory, "-e", "trace=flock",
                           "-e", "inject=flock:delay_exit=600s:when=1", SUVI, *arguments],
                          env=fabric.environment, process_group=0) as process:
        try:
            wait_until(lambda: trace_path.exists() and "DELAYED" in trace_path.read_text())
            os.kill(pid, signal.SIGKILL)
            wait_until(lambda: log_path.exists() and "respawn" in log_path.read_text())
            [child] = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split()
            assert "ShdPnd:\t0000000000000000" in Path(f"/proc/{child}/status").read_text()
        finally:
            os.killpg(process.pid, signal.SIGKILL)


@contextlib.contextmanager
def hold_restart(fabric: Fabric) -> Iterator[None]:
    """strace holds `fault restart tor-0`, as at a breakpoint, after its kill of the ToR."""
    with subprocess.Popen(["strace", "-o", os.devnull, "-e", "trace=pidfd_send_signal", "-e",
                           "inject=pidfd_send_signal:delay_exit=600s:when=1", SUVI, "fault",
                           "restart", "tor-0"], env=fabric.environment, process_group=0) as process:
        try:
            wait_until(lambda: fabric.get_switch("tor-0")["state"] == "dead")
            yield
        finally:
            os.killpg(process.pid, signal.SIGKILL)


def test_traced_restart_delays_no_other_switch(supervised_fabric: Fabric) -> None:  # noqa: F811
    fabric = supervised_fabric
    with hold_restart(fabric):
        os.kill(fabric.get_switch("tor-1")["pid"], signal.SIGKILL)
        wait_until(lambda: "respawn" in fabric.run("events", "tor-1").stdout)
    wait_until(lambda: fabric.get_switch("tor-0")["state"] == "running")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="the command holds the switch's start lock")
def test_supervisor_starts_the_switch_of_a_traced_restart(
        supervised_fabric: Fabric) -> None:  # noqa: F811
    with hold_restart(supervised_fabric):
        time.sleep(3)
        if supervised_fabric.get_switch("tor-0")["state"] == "dead":
            pytest.fail("tor-0 is still dead")


@REQUIRES_ROOT
def test_netns_add_waits_for_the_start_of_its_tor(supervised_fabric: Fabric) -> None:  # noqa: F811
    fabric = supervised_fabric
    with hold_restart(fabric):
        process = fabric.spawn("netns", "add", 0)
        time.sleep(1)
    assert process.wait() == 0
    wait_until(lambda: fabric.query("status")["hosts"][0]["is_connected"])


@REQUIRES_ROOT
def test_netns_add_succeeds_if_its_request_is_repeated(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric())
    trace_path = fabric.directory / "trace"
    # The command stops before its first request, when the device exists.
    with subprocess.Popen(["strace", "--env=ASAN_OPTIONS=detect_leaks=0", "-DD", "-o", trace_path,
                           "-e", "trace=connect",
                           "-e", "inject=connect:error=ECONNREFUSED:signal=SIGSTOP:when=1", SUVI,
                           "netns", "add", "0"], env=fabric.environment) as process:
        try:
            wait_until(lambda: trace_path.exists() and "stopped by" in trace_path.read_text())
            # As if the ToR had died between this request and its response.
            with socket.socket(socket.AF_UNIX) as connection:
                connection.connect(f"{fabric.query('status')['directory']}/c0.sock")
                connection.sendall(b'{"command": "reload_tap", "host_port": 0}\n')
                assert connection.recv(100) == b"{}\n"
            fabric.run("fault", "restart", "tor-0")
        finally:
            process.send_signal(signal.SIGCONT)
        assert process.wait() == 0
    wait_until(lambda: fabric.query("status")["hosts"][0]["is_connected"])


def test_previous_program_returns_after_the_launcher_died(make_fabric: MakeFabric) -> None:
    # Only SIGTERM ends the wait for the links of the upgrade, which receives no datagram.
    fabric, suvi = start_installed_graph(make_fabric(), settings={"hold_timeout": "1200s"})
    install_upgrade(suvi, "recvmmsg:error=EAGAIN")
    with (open(os.pidfd_open(get_launcher_pid(fabric)), "rb") as launcher,
          fabric.spawn("restart", "tor-0", "--timeout=600s") as process):
        try:
            wait_until(lambda: "handover" in fabric.run("events", "tor-0").stdout)
            signal.pidfd_send_signal(launcher.fileno(), signal.SIGKILL)
            select.select([launcher], [], [])
            # The next start of the upgrade works, so that the rollback ends with either program.
            suvi.with_name("suvi-switch").write_text('#!/bin/sh\nexec "$0.upgrade" "$@"\n')
        finally:
            process.terminate()
    assert Path(f"/proc/{fabric.get_switch('tor-0')['pid']}/exe").resolve().suffix == ".real"


def test_restart_succeeds_if_a_kill_ends_its_new_process(make_fabric: MakeFabric) -> None:
    fabric, suvi = start_installed_graph(make_fabric())
    install_switch_script(suvi, 'touch "$0.reached"; exec sleep 60')
    with fabric.spawn("fault", "wipe", "tor-0") as process:
        wait_until(suvi.with_name("suvi-switch.reached").exists)
        fabric.run("fault", "kill", "tor-0")
    assert process.returncode == 0 and fabric.get_switch("tor-0")["state"] == "dead"


def test_restart_succeeds_if_another_replaces_its_new_process(make_fabric: MakeFabric) -> None:
    fabric, suvi = start_installed_graph(make_fabric())
    install_switch_script(suvi, 'mkdir "$0.reached" && exec sleep 60; exec "$0.real" "$@"')
    with fabric.spawn("fault", "wipe", "tor-0") as process:
        wait_until(suvi.with_name("suvi-switch.reached").exists)
        # The delay keeps the switch dead for several polls of the first command.
        fabric.run("fault", "restart", "tor-0", prefix=(
            "strace", "--env=ASAN_OPTIONS=detect_leaks=0", "-o", os.devnull, "-e", "trace=waitid",
            "-e", "inject=waitid:delay_exit=300ms"))
    assert process.returncode == 0 and fabric.get_switch("tor-0")["state"] == "running"
