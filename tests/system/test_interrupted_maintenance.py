"""A command or the launcher stops in the middle of a maintenance step."""

import contextlib
import fcntl
import os
import re
import select
import signal
import subprocess
from pathlib import Path

import pytest

from graph_fabric import get_launcher_pid, start_installed_graph, write_graph
from harness import SUVI, Fabric, wait_until
from installation import install_switch_script
from namespace_hosts import REQUIRES_ROOT
from test_dead_switch_restart import supervised_fabric  # noqa: F401
from test_failed_upgrade import REQUIRES_STRACE, MakeFabric, install_upgrade

pytestmark = REQUIRES_STRACE


@pytest.mark.parametrize("signal_name", ["SIGTSTP", "SIGSTOP"])
def test_supervisor_works_while_a_suspended_command_holds_the_directory_lock(
        supervised_fabric: Fabric, signal_name: str) -> None:  # noqa: F811
    fabric = supervised_fabric
    directory, pid = Path(fabric.query("status")["directory"]), fabric.get_switch("tor-0")["pid"]
    trace_path, log_path = fabric.directory / "trace", directory / "actions.jsonl"
    # The signal takes effect when the first flock on the directory has returned. Linux discards
    # SIGTSTP in an orphaned process group, so the command gets its own.
    with subprocess.Popen(["strace", "-DD", "-o", trace_path, "-P", directory, "-e", "trace=flock",
                           "-e", f"inject=flock:signal={signal_name}:when=1", SUVI, "fault",
                           "restart", "agg-0"], env=fabric.environment, process_group=0) as process:
        try:
            wait_until(lambda: trace_path.exists() and signal_name in trace_path.read_text())
            os.kill(pid, signal.SIGKILL)
            wait_until(lambda: log_path.exists() and "respawn" in log_path.read_text())
        finally:
            process.kill()


def test_supervisor_works_while_a_traced_command_holds_the_directory_lock(
        supervised_fabric: Fabric) -> None:  # noqa: F811
    fabric = supervised_fabric
    directory, pid = Path(fabric.query("status")["directory"]), fabric.get_switch("tor-0")["pid"]
    trace_path, log_path = fabric.directory / "trace", directory / "actions.jsonl"
    # strace holds the command, as at a breakpoint, when its first flock on the directory returns.
    with subprocess.Popen(["strace", "-o", trace_path, "-P", directory, "-e", "trace=flock",
                           "-e", "inject=flock:delay_exit=600s:when=1", SUVI, "fault", "restart",
                           "agg-0"], env=fabric.environment, process_group=0) as process:
        try:
            wait_until(lambda: trace_path.exists() and "DELAYED" in trace_path.read_text())
            os.kill(pid, signal.SIGKILL)
            wait_until(lambda: log_path.exists() and "respawn" in log_path.read_text())
        finally:
            os.killpg(process.pid, signal.SIGKILL)


@REQUIRES_ROOT
@pytest.mark.parametrize("version", [1, 2])
def test_supervisor_kills_the_holder_of_the_directory_lock_only_once_it_is_frozen(
        make_fabric: MakeFabric, version: int) -> None:
    fabric = make_fabric()
    write_graph(fabric)
    cgroup = fabric.directory / "cgroup"
    state_path, thawed_text, frozen_text = cgroup / "cgroup.events", "frozen 0\n", "frozen 1\n"
    if version == 1:
        if not (match := re.search(":freezer:/(.*)", Path("/proc/self/cgroup").read_text())):
            pytest.skip("needs the freezer of cgroup version 1")
        state_path = cgroup / "freezer" / match[1] / "freezer.state"
        thawed_text, frozen_text = "THAWED\n", "FROZEN\n"
    state_path.parent.mkdir(parents=True)
    state_path.write_text(thawed_text)
    with subprocess.Popen(["unshare", "--mount", "sh", "-c",
                           'mount --bind "$0" /sys/fs/cgroup && exec "$@"', cgroup, SUVI, "up",
                           fabric.topology, "--foreground"], env=fabric.environment,
                          stdout=subprocess.PIPE) as supervisor, contextlib.ExitStack() as stack:
        stack.callback(supervisor.terminate)
        assert supervisor.stdout and supervisor.stdout.readline()
        directory = Path(fabric.query("status")["directory"])
        holder = stack.enter_context(subprocess.Popen(
            ["flock", "--no-fork", directory, "sh", "-c", "echo; exec sleep 600"],
            stdout=subprocess.PIPE))
        stack.callback(holder.kill)
        assert holder.stdout and holder.stdout.readline()
        os.kill(fabric.get_switch("tor-0")["pid"], signal.SIGKILL)
        with pytest.raises(subprocess.TimeoutExpired):
            holder.wait(timeout=2)
        state_path.write_text(frozen_text)
        assert holder.wait(timeout=30) == -signal.SIGKILL
        wait_until(lambda: "respawn" in fabric.run("events", "tor-0").stdout)


def test_command_waits_while_a_supervisor_bypasses_the_directory_lock(fabric: Fabric) -> None:
    pid = fabric.get_switch("tor-0-0")["pid"]
    directory = os.open(fabric.query("status")["directory"], os.O_RDONLY)
    fcntl.lockf(directory, fcntl.LOCK_SH)
    with fabric.spawn("fault", "restart", "tor-0-0") as process:
        try:
            with pytest.raises(subprocess.TimeoutExpired):
                process.wait(timeout=1)
            assert fabric.get_switch("tor-0-0")["pid"] == pid
        finally:
            os.close(directory)
    assert process.returncode == 0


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
