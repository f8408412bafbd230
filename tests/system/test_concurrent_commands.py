"""Commands that a handover or another command overtakes."""

import contextlib
import os
import signal
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest

from graph_fabric import delay_successor, read_pid, start_graph, start_installed_graph
from harness import SUVI, TIMEOUT_S, Fabric, wait_until
from namespace_hosts import REQUIRES_ROOT, add_namespaces, get_namespace
from test_failed_upgrade import REQUIRES_STRACE, MakeFabric
from test_namespace_lifetime import FORKING_CONTAINER, attach_container, start_container

pytestmark = REQUIRES_STRACE


@contextlib.contextmanager
def start_stopped_command(fabric: Fabric, strace_options: list[str],
                          *arguments: str) -> Iterator[subprocess.Popen[str]]:
    """Yields the command once a SIGSTOP that `strace_options` inject has stopped it."""
    trace_path = fabric.directory / "trace"
    # LeakSanitizer does not work under ptrace.
    with subprocess.Popen(["strace", "-D", "-o", trace_path, *strace_options, SUVI, *arguments],
                          env=fabric.environment | {"ASAN_OPTIONS": "detect_leaks=0"}, text=True,
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as command:
        try:
            wait_until(lambda: trace_path.exists() and "stopped by" in trace_path.read_text())
            yield command
        finally:
            command.kill()


def resume_command(command: subprocess.Popen[str], expected_status: int = 0) -> str:
    """Returns the output."""
    command.send_signal(signal.SIGCONT)
    output = command.communicate(timeout=TIMEOUT_S)[0]
    assert command.returncode == expected_status, output
    return output


def run_across_handover(fabric: Fabric, suvi: Path, connection_number: int,
                        *arguments: str) -> None:
    """The process of tor-0 exits in a handover just after that connection of the command."""
    owner_pid, pid_path = fabric.get_switch("tor-0")["pid"], delay_successor(suvi)
    options = ["--trace=connect", f"--inject=connect:signal=SIGSTOP:when={connection_number}"]
    with fabric.spawn("restart", "tor-0") as restart:
        read_pid(pid_path)
        with start_stopped_command(fabric, options, *arguments) as command:
            pid_path.unlink()
            wait_until(lambda: not Path(f"/proc/{owner_pid}").exists())
            resume_command(command)
        assert restart.wait(TIMEOUT_S) == 0


@pytest.mark.parametrize("arguments", [("show", "neighbors", "tor-0"), ("ping", "0", "1"),
                                       ("trace", "0", "1")], ids=lambda arguments: arguments[0])
def test_inspection_outlasts_a_handover(make_fabric: MakeFabric,
                                        arguments: tuple[str, ...]) -> None:
    run_across_handover(*start_installed_graph(make_fabric()), 1, *arguments)


@REQUIRES_ROOT
def test_namespace_is_added_during_a_handover(make_fabric: MakeFabric) -> None:
    fabric, suvi = start_installed_graph(make_fabric())
    run_across_handover(fabric, suvi, 1, "netns", "add", "0")
    wait_until(lambda: fabric.query("status")["hosts"][0]["is_connected"])


@REQUIRES_ROOT
def test_namespace_is_deleted_during_a_handover(make_fabric: MakeFabric) -> None:
    fabric, suvi = start_installed_graph(make_fabric())
    add_namespaces(fabric, 0)
    # The first connection is that of the wait for the host's packets.
    run_across_handover(fabric, suvi, 2, "netns", "delete", "0")
    assert not fabric.query("netns", "list")["namespaces"]
    fabric.connect_host(0)


def test_switch_is_not_dead_when_its_former_process_exits(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric())
    owner_pid = fabric.get_switch("tor-0")["pid"]
    lock_path = Path(fabric.query("status")["directory"], "tor-0.lock")
    # The command has read the owner's pid from the lock, but not yet the state of that process.
    options = [f"--trace-path={lock_path}", "--inject=close:signal=SIGSTOP:when=1"]
    with start_stopped_command(fabric, options, "show", "neighbors", "tor-0") as command:
        fabric.run("restart", "tor-0")
        wait_until(lambda: not Path(f"/proc/{owner_pid}").exists())
        assert "agg-0" in resume_command(command)


@REQUIRES_ROOT
def test_slower_add_leaves_the_container_of_the_faster_one(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric())
    directory = fabric.query("status")["directory"]
    # The command stops before the fabric's lock. Each listing of /proc is outdated, so no search
    # for a process of the forking container is conclusive.
    options = [f"--trace-path={directory}", "--inject=flock:error=EINTR:signal=SIGSTOP:when=1",
               "--trace-path=/proc", "--inject=getdents64:delay_exit=5ms"]
    with (start_container() as ended, start_container() as refused,
          subprocess.Popen([sys.executable, "-c", FORKING_CONTAINER], stdin=subprocess.PIPE,
                           stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as forking):
        forking_pid = int(forking.stdout.readline())
        attach_container(fabric, 0, ended)
        # A running ToR would release the namespace itself.
        fabric.run("fault", "pause", "tor-0")
        ended.communicate()
        with start_stopped_command(fabric, options, "netns", "add", "0", "--attach",
                                   str(refused.pid)) as command:
            fabric.run("fault", "resume", "tor-0")
            fabric.run("netns", "add", 0, "--attach", forking_pid)
            namespace_path = Path("/run/netns", get_namespace(fabric, 0))
            inode = namespace_path.stat().st_ino
            os.write(forking.stdin.fileno(), b"1")
            wait_until(lambda: not Path(f"/proc/{forking_pid}").exists())
            assert "already has namespace" in resume_command(command, expected_status=3)
        assert namespace_path.stat().st_ino == inode
