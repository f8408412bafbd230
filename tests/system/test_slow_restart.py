"""Commands wait for a process that is slow, and change no program by mistake."""

import contextlib
import os
import select
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from graph_fabric import (RESTART_SETTINGS, SWITCHES, apply_graph, delay_successor,
                          get_launcher_pid, read_pid, start_graph, start_installed_graph,
                          write_graph)
from harness import LOOPBACK_ADDRESSES, Fabric, assert_delivery, wait_until
from installation import install_programs
from namespace_hosts import REQUIRES_ROOT
from test_failed_upgrade import REQUIRES_STRACE, MakeFabric, install_upgrade
from test_port_holders import Holders


@contextlib.contextmanager
def starve_process(pid: int) -> Iterator[None]:
    """Gives the process next to no CPU time, although it stays runnable."""
    cores, threads = os.sched_getaffinity(pid), list(map(int, os.listdir(f"/proc/{pid}/task")))
    loops = [subprocess.Popen(["sh", "-c", "while :; do :; done"], start_new_session=True)
             for _ in range(6)]
    autogroup = Path(f"/proc/{pid}/autogroup")
    try:
        for task in [*threads, *(loop.pid for loop in loops)]:
            os.sched_setaffinity(task, {max(cores)})
        for thread in threads:
            os.sched_setscheduler(thread, os.SCHED_IDLE, os.sched_param(0))
        if autogroup.exists():
            autogroup.write_text("19")
        yield
    finally:
        for loop in loops:
            loop.kill()
            loop.wait()
        with contextlib.suppress(ProcessLookupError, FileNotFoundError):
            for thread in threads:
                os.sched_setaffinity(thread, cores)
                os.sched_setscheduler(thread, os.SCHED_OTHER, os.sched_param(0))
            autogroup.write_text("0")


def read_inode(fabric: Fabric, name: str) -> int:
    return Path(f"/proc/{fabric.get_switch(name)['pid']}/exe").stat().st_ino


@REQUIRES_ROOT
@REQUIRES_STRACE
def test_new_process_that_waits_for_a_core_is_not_killed(make_fabric: MakeFabric) -> None:
    # The command takes 1 s without a batch for a hang.
    fabric, suvi = start_installed_graph(make_fabric(), settings={"hold_timeout": "2s"})
    install_upgrade(suvi, "rename:signal=STOP:when=1")
    owner_pid = fabric.get_switch("tor-0")["pid"]
    with fabric.spawn("restart", "tor-0", "--timeout=100s") as process:
        wait_until(lambda: fabric.get_switch("tor-0")["state"] == "paused")
        pid = fabric.get_switch("tor-0")["pid"]
        with starve_process(pid):
            os.kill(pid, signal.SIGCONT)
            time.sleep(3)
    assert process.returncode == 0 and fabric.get_switch("tor-0")["pid"] == pid != owner_pid


@REQUIRES_STRACE
def test_handover_waits_for_a_successor_whose_check_is_slow(make_fabric: MakeFabric) -> None:
    fabric, suvi = start_installed_graph(make_fabric())
    sender, receiver = fabric.connect_host(0), fabric.connect_host(1)
    # Each of its answers to the owner takes as long as the check of millions of packets.
    install_upgrade(suvi, "sendmsg:delay_enter=400ms:when=1..6")
    fabric.run("restart", "tor-0", "--timeout=100s")
    assert read_inode(fabric, "tor-0") == suvi.with_name("suvi-switch.upgrade").stat().st_ino
    assert_delivery(sender, receiver)


@REQUIRES_ROOT
@pytest.mark.parametrize("is_restarted", [False, True])
def test_apply_keeps_the_programs_under_the_capabilities_of_the_unit(make_fabric: MakeFabric,
                                                                     is_restarted: bool) -> None:
    fabric = make_fabric()
    write_graph(fabric)
    suvi = install_programs(fabric.directory)
    subprocess.run(["setpriv", "--no-new-privs", "--inh-caps=-all",
                    "--bounding-set=-all,+net_admin,+sys_admin", suvi, "up", fabric.topology],
                   env=fabric.environment, check=True)
    program = suvi.with_name("suvi-switch")
    Path(shutil.copy(program, program.with_suffix(".new"))).rename(program)
    if is_restarted:
        fabric.run("restart", *SWITCHES)
    inodes = [read_inode(fabric, name) for name in SWITCHES]
    assert (inodes[0] == program.stat().st_ino) == is_restarted
    apply_graph(fabric, settings=RESTART_SETTINGS)
    assert [read_inode(fabric, name) for name in SWITCHES] == inodes


@pytest.mark.parametrize("is_neighbor_at_fault", [False, True])
def test_upgrade_that_loses_a_neighbor_without_another_path_is_undone(
        make_fabric: MakeFabric, is_neighbor_at_fault: bool) -> None:
    local, remote = make_fabric(), make_fabric()
    remote.address, remote.base_port = LOOPBACK_ADDRESSES[1], local.base_port
    graph = {"switches": {"tor-0": 1, "tor-1": 1, "agg-0": 0},
             "links": ["tor-0:agg-0", "tor-1:tor-0"], "machines": {
                 "tor-0": local.address, "agg-0": local.address, "tor-1": remote.address},
             "settings": {"hold_timeout": "8s"}}
    start_graph(remote, "--machine", remote.address, "--no-wait", **graph)
    _, suvi = start_installed_graph(local, "--machine", local.address, **graph)
    inode = read_inode(local, "tor-0")
    pid_path = delay_successor(suvi)
    shutil.copy(suvi.with_name("suvi-switch.real"), suvi.with_name("suvi-switch.new-real"))
    suvi.with_name("suvi-switch.new-real").rename(suvi.with_name("suvi-switch.real"))
    with local.spawn("restart", "tor-0") as process:
        # The link fails for as long as the first process of the upgrade runs.
        pid = read_pid(pid_path)
        suvi.with_name("suvi-switch").unlink()
        suvi.with_name("suvi-switch").symlink_to("suvi-switch.real")
        remote.run("fault", "cut", "tor-1:tor-0")
        with open(os.pidfd_open(pid), "rb") as upgrade:
            pid_path.unlink()
            wait_until(lambda: process.poll() is not None or select.select([upgrade], [], [], 0)[0])
        if not is_neighbor_at_fault:
            remote.run("fault", "heal", "tor-1:tor-0")
    assert process.returncode == (0 if is_neighbor_at_fault else 3)
    assert (read_inode(local, "tor-0") == inode) != is_neighbor_at_fault


@REQUIRES_ROOT
def test_holder_that_waits_for_a_core_is_not_killed(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric())
    sender, receiver, holders = fabric.connect_host(0), fabric.connect_host(1), Holders(fabric)
    holders.wait_for_ports(4)
    pid = holders.find_pid(0)
    with starve_process(pid):
        process = fabric.spawn("fault", "restart", "tor-0")
        # A ToR that has the other holder's copy takes 1 s without an answer for a hang.
        time.sleep(2)
    assert process.wait() == 0 and holders.find_pid(0) == pid
    assert_delivery(sender, receiver)


def test_timeout_limits_the_wait_for_the_launcher(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric())
    pid = get_launcher_pid(fabric)
    os.kill(pid, signal.SIGSTOP)
    with fabric.spawn("restart", "tor-0", "--timeout=100s") as process:
        time.sleep(11)
        os.kill(pid, signal.SIGCONT)
    assert process.returncode == 0
