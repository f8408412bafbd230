"""A signal reaches a command between its last check and its commit, or after its commit."""

import os
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from graph_fabric import (LINKS, SWITCHES, delay_reconfiguration, read_pid, spawn_apply,
                          start_graph, write_graph)
from harness import LOOPBACK_ADDRESSES, SUVI, Fabric, assert_delivery, wait_until
from test_failed_upgrade import REQUIRES_STRACE, MakeFabric

pytestmark = REQUIRES_STRACE

LEASE_DURATION_S = 2


@contextmanager
def spawn_traced(fabric: Fabric, options: list[object],
                 *arguments: object) -> Iterator[subprocess.Popen[str]]:
    """Runs a command as a child of this process, under strace with `options`."""
    command = ["strace", "--env=ASAN_OPTIONS=detect_leaks=0", "-DD", "-o",
               fabric.directory / "trace", *options, SUVI, *arguments]
    with subprocess.Popen(list(map(str, command)), env=fabric.environment, text=True,
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as process:
        try:
            yield process
        finally:
            process.kill()


def wait_for_lease_expiry(fabric: Fabric) -> None:
    path = fabric.directory / "trace"
    wait_until(lambda: path.exists() and "stopped by SIGSTOP" in path.read_text())
    time.sleep(LEASE_DURATION_S)


def list_stop_options(fabric: Fabric, file_name: str) -> list[object]:
    """Returns the options of strace that stop a command when it first opens that file."""
    path = Path(fabric.query("status")["directory"], file_name)
    return ["-P", path, "-e", "trace=openat", "-e", "inject=openat:signal=SIGSTOP:when=1"]


def resume_process(process: subprocess.Popen[str]) -> str:
    process.send_signal(signal.SIGCONT)
    return process.communicate()[0]


# The first file precedes the last wait before the handover of agg-0, and the second follows it.
@pytest.mark.parametrize("file_name", ["agg-0.next", "agg-0.permit"])
def test_suspended_apply_keeps_the_last_path(make_fabric: MakeFabric, file_name: str) -> None:
    fabric = start_graph(make_fabric())
    write_graph(fabric, links=[link for link in LINKS if link != "tor-0:agg-0"])
    with spawn_traced(fabric, list_stop_options(fabric, file_name), "apply",
                      fabric.topology) as process:
        wait_for_lease_expiry(fabric)
        fabric.run("fault", "kill", "agg-1")
        output = resume_process(process)
    assert process.returncode == 3 and "has its previous topology again" in output
    assert_delivery(fabric.connect_host(0), fabric.connect_host(1))


@pytest.mark.parametrize("file_name", ["agg-0.next", "agg-0.permit"])
def test_suspended_apply_finishes_beside_another_path(make_fabric: MakeFabric,
                                                      file_name: str) -> None:
    fabric = start_graph(make_fabric())
    write_graph(fabric, links=[link for link in LINKS if link != "tor-0:agg-0"])
    with spawn_traced(fabric, list_stop_options(fabric, file_name), "apply",
                      fabric.topology) as process:
        wait_for_lease_expiry(fabric)
        assert "tor-0 reconfigured" in resume_process(process)
    assert process.returncode == 0
    assert_delivery(fabric.connect_host(0), fabric.connect_host(1))


@pytest.mark.parametrize("is_last_path", [False, True])
def test_handover_after_lease_expiry_needs_another_check(make_fabric: MakeFabric,
                                                         is_last_path: bool) -> None:
    fabric = start_graph(make_fabric())
    owner_pid = fabric.get_switch("agg-0")["pid"]
    pid_path = delay_reconfiguration(fabric, "agg-0")
    with spawn_apply(fabric, links=[link for link in LINKS if link != "tor-0:agg-0"]) as process:
        try:
            successor_pid = read_pid(pid_path)
            process.send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, process.pid, os.WSTOPPED)
            time.sleep(LEASE_DURATION_S)
            if is_last_path:
                fabric.run("fault", "kill", "agg-1")
            pid_path.unlink()
            wait_until(lambda: not all(Path(f"/proc/{pid}").exists()
                                       for pid in (owner_pid, successor_pid)))
            assert fabric.get_switch("agg-0")["pid"] == owner_pid
            process.send_signal(signal.SIGCONT)
            output = process.communicate()[0]
        finally:
            process.kill()
    assert process.returncode == (3 if is_last_path else 0), output
    assert ("last working path" if is_last_path else "tor-0 reconfigured") in output
    assert_delivery(fabric.connect_host(0), fabric.connect_host(1))


def test_suspended_restart_keeps_the_last_path(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric())
    owner_pid = fabric.get_switch("agg-0")["pid"]
    with spawn_traced(fabric, list_stop_options(fabric, "agg-0.permit"), "restart",
                      "agg-0") as process:
        wait_for_lease_expiry(fabric)
        fabric.run("fault", "kill", "agg-1")
        output = resume_process(process)
    assert process.returncode == 3 and "last path" in output
    assert fabric.get_switch("agg-0")["pid"] == owner_pid


def test_suspended_drain_keeps_the_last_path(make_fabric: MakeFabric) -> None:
    local, remote = make_fabric(), make_fabric()
    remote.address, remote.base_port = LOOPBACK_ADDRESSES[1], local.base_port
    machines = dict.fromkeys(SWITCHES, remote.address) | {"tor-0": local.address}
    start_graph(remote, "--machine", remote.address, "--no-wait", machines=machines)
    start_graph(local, "--machine", local.address, machines=machines)
    wait_until(lambda: all(name in local.run("show", "routes", "tor-0").stdout
                           for name in ("agg-0", "agg-1")))
    # The second request is that of the last check. Its response is stale after the suspension.
    options: list[object] = ["-e", "trace=sendto", "-e", "inject=sendto:signal=SIGSTOP:when=2"]
    with spawn_traced(local, options, "drain", "tor-0:agg-0") as process:
        wait_for_lease_expiry(local)
        remote.run("drain", "agg-1")
        output = resume_process(process)
    assert process.returncode == 3 and "last path" in output
    assert_delivery(local.connect_host(0), remote.connect_host(1))


@pytest.mark.parametrize("signal_name", ["SIGINT", "SIGTERM", "SIGHUP"])
def test_drain_succeeds_despite_a_stop_signal_after_its_commit(make_fabric: MakeFabric,
                                                               signal_name: str) -> None:
    fabric = start_graph(make_fabric())
    options = ["-P", Path(fabric.query("status")["directory"], "fabric.transaction"),
               "-e", "trace=close", "-e", f"inject=close:signal={signal_name}"]
    with spawn_traced(fabric, options, "drain", "agg-0") as process:
        process.communicate()
    assert "close(" in (fabric.directory / "trace").read_text()
    assert process.returncode == 0 and fabric.get_switch("agg-0")["is_drained"]


def test_failed_drain_unblocks_stop_signals(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric())
    options: list[object] = ["-e", "trace=write,writev", "-e", "inject=write,writev:signal=SIGTERM"]
    with spawn_traced(fabric, options, "drain", "unknown") as process:
        process.communicate()
    assert process.returncode == -signal.SIGTERM


def test_up_succeeds_despite_a_stop_signal_during_its_summary(make_fabric: MakeFabric) -> None:
    fabric = make_fabric()
    write_graph(fabric)
    path = fabric.directory / "output"
    path.touch()
    fabric.run("up", fabric.topology, expected_status=0, prefix=(
        "strace", "--env=ASAN_OPTIONS=detect_leaks=0", "-o", os.devnull, "-P", path,
        "-e", "trace=write", "-e", "inject=write:signal=SIGTERM",
        "sh", "-c", f'exec "$@" >{path}', "sh"))
    assert "switches" in path.read_text()
