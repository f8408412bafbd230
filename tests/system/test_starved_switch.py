"""A switch that runs often, but so briefly that one batch outlasts hold_timeout."""

import ctypes
import os
import socket
import time
from collections.abc import Callable

import pytest

from harness import Fabric, assert_delivery

HOLD_TIMEOUT_S = 2
PTRACE_DETACH, PTRACE_SYSCALL, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 24, 0x4206, 0x4207


def call_ptrace(request: int, pid: int) -> int:
    return ctypes.CDLL(None).ptrace(request, pid, None, None)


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
    # Bursts of keepalives would be over 1,500 datagrams.
    assert fabric.get_link("agg-0-0", "tor-0-0")["tx_datagrams"] < 750
    assert_delivery(fabric.connect_host(0), fabric.connect_host(4))
    assert sum(link["session_resets"] for link in fabric.query("stats")["links"]) == 0
