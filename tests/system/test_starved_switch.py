"""Switches whose batches are slow, wait for a core, or hang."""

import contextlib
import ctypes
import os
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable

import pytest

from graph_fabric import delay_reconfiguration, read_pid
from harness import IS_SANITIZED, Fabric, assert_delivery, format_settings, wait_until

HOLD_TIMEOUT_S = 2
PTRACE_DETACH, PTRACE_SYSCALL, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 24, 0x4206, 0x4207
PTRACE_O_TRACEEXIT = 0x40


def call_ptrace(request: int, pid: int, options: int = 0) -> int:
    return ctypes.CDLL(None).ptrace(request, pid, None, ctypes.c_long(options))


def run_until_stop(request: int, pid: int) -> None:
    assert call_ptrace(request, pid) == 0
    os.waitpid(pid, 0)


def test_sessions_outlast_a_batch_longer_than_hold_timeout(
        make_fabric: Callable[[], Fabric]) -> None:
    fabric = make_fabric()
    fabric.generate()
    fabric.start(settings={"hold_timeout": f"{HOLD_TIMEOUT_S}s"})
    pid = fabric.get_switch("tor-0-0")["pid"]
    if call_ptrace(PTRACE_SEIZE, pid) != 0:
        pytest.skip("needs permission to trace the switch")
    run_until_stop(PTRACE_INTERRUPT, pid)
    try:
        # The backlog takes 200 receive calls, and each system call takes 20 ms.
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            for _ in range(400):
                sender.sendto(bytes(16), (fabric.address, fabric.base_port))
        end_time = time.monotonic() + HOLD_TIMEOUT_S + 1
        while time.monotonic() < end_time:
            run_until_stop(PTRACE_SYSCALL, pid)
            time.sleep(0.01)
    finally:
        call_ptrace(PTRACE_DETACH, pid)
    # A stream of heartbeats would be over 1,500 datagrams. The sanitizers' own system calls delay
    # the first heartbeat beyond the dead interval, after which the stream is right.
    assert IS_SANITIZED or fabric.get_link("agg-0-0", "tor-0-0")["tx_datagrams"] < 750
    assert_delivery(fabric.connect_host(0), fabric.connect_host(4))
    assert sum(link["session_resets"] for link in fabric.query("stats")["links"]) == 0


def start_with_heartbeat_thread(fabric: Fabric) -> int:
    """Returns the pid of tor-0-0."""
    fabric.generate()
    fabric.start(settings={"probe_period": "100ms", "hold_timeout": f"{HOLD_TIMEOUT_S}s"})
    pid = fabric.get_switch("tor-0-0")["pid"]
    wait_until(lambda: len(os.listdir(f"/proc/{pid}/task")) > 1)
    return pid


def test_switch_that_waits_for_a_core_keeps_its_links_up(
        make_fabric: Callable[[], Fabric]) -> None:
    fabric = make_fabric()
    pid = start_with_heartbeat_thread(fabric)
    core = {max(os.sched_getaffinity(0))}
    os.sched_setaffinity(pid, core)
    os.sched_setscheduler(pid, os.SCHED_IDLE, os.sched_param(0))
    loops = [subprocess.Popen([sys.executable, "-c", "while True: pass"]) for _ in range(3)]
    try:
        for loop in loops:
            os.sched_setaffinity(loop.pid, core)
        time.sleep(2.5)
    finally:
        for loop in loops:
            loop.kill()
            loop.wait()
    assert_delivery(fabric.connect_host(0), fabric.connect_host(4))
    assert sum(link["down_transitions"] for link in fabric.query("stats")["links"]) == 0


def test_low_weight_of_a_packed_tor_spares_its_heartbeats(
        make_fabric: Callable[[], Fabric]) -> None:
    base_nice = os.getpriority(os.PRIO_PROCESS, 0)
    if base_nice > 15:
        pytest.skip("needs room for higher nice values")
    fabric = make_fabric()
    fabric.generate(pods=1, tors_per_pod=16, aggs_per_pod=1, spines_per_plane=0, hosts_per_rack=1)
    fabric.start(prefix=["taskset", "-c", str(max(os.sched_getaffinity(0)))])
    pid = fabric.get_switch("tor-0-0")["pid"]
    wait_until(lambda: len(os.listdir(f"/proc/{pid}/task")) > 1)
    # The ToR has an eighth of the agg's ports.
    wait_until(lambda: os.getpriority(os.PRIO_PROCESS, pid) == min(base_nice + 9, 19))
    (thread_id,) = set(map(int, os.listdir(f"/proc/{pid}/task"))) - {pid}
    assert os.getpriority(os.PRIO_PROCESS, thread_id) <= base_nice + 3


def test_links_of_a_switch_whose_main_thread_hangs_are_removed(
        make_fabric: Callable[[], Fabric]) -> None:
    fabric = make_fabric()
    pid = start_with_heartbeat_thread(fabric)
    if call_ptrace(PTRACE_SEIZE, pid) != 0:
        pytest.skip("needs permission to trace the switch")
    # This stops only the one thread.
    run_until_stop(PTRACE_INTERRUPT, pid)
    try:
        wait_until(lambda: fabric.get_link("agg-0-0", "tor-0-0")["session_resets"] > 0)
        assert fabric.get_link("agg-0-0", "tor-0-0")["down_transitions"] == 1
    finally:
        call_ptrace(PTRACE_DETACH, pid)
    assert_delivery(fabric.connect_host(0), fabric.connect_host(4))


def test_rollback_restarts_an_owner_that_exits_later_than_its_successor(fabric: Fabric) -> None:
    owner_pid = fabric.get_switch("agg-1-0")["pid"]
    pid_path = delay_reconfiguration(fabric, "agg-1-0")
    fabric.generate(pods=3)
    with fabric.spawn("apply", fabric.topology, *format_settings(),
                      stderr=subprocess.PIPE) as process:
        successor_pid = read_pid(pid_path)
        if call_ptrace(PTRACE_SEIZE, owner_pid, PTRACE_O_TRACEEXIT) != 0:
            process.terminate()
            pytest.skip("needs permission to trace the switch")
        # The killed owner stops before it releases its lock, like one that waits for a core.
        os.kill(owner_pid, signal.SIGKILL)
        os.waitpid(owner_pid, 0)
        os.kill(successor_pid, signal.SIGKILL)
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(timeout=2)
        call_ptrace(PTRACE_DETACH, owner_pid)
        assert process.stderr and "previous topology again" in process.stderr.read()
    assert fabric.get_switch("agg-1-0")["pid"] not in (owner_pid, 0, None)
    wait_until(lambda: fabric.run("health", expected_status=None).returncode == 0)
