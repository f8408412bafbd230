"""A handover that a command has given up never commits, and one that has committed goes on."""

import os
import signal
import subprocess
from collections.abc import Callable
from pathlib import Path

from graph_fabric import (RESTART_SETTINGS, delay_reconfiguration, delay_successor, read_pid,
                          spawn_apply, start_graph, start_installed_graph)
from harness import Fabric, assert_delivery, wait_until

MakeFabric = Callable[[], Fabric]


def test_paused_switch_keeps_its_configuration_after_a_rollback(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric(), hosts=[{"host": 1, "prefixes": ["10.1.0.0/16"]}])
    sender, receiver = fabric.connect_host(0), fabric.connect_host(1)
    owner_pid, pid_path = fabric.get_switch("tor-0")["pid"], delay_reconfiguration(fabric)
    with spawn_apply(fabric, "--timeout=3s", settings=RESTART_SETTINGS) as process:
        successor_pid = read_pid(pid_path)
        os.kill(owner_pid, signal.SIGSTOP)
        pid_path.unlink()
        assert "previous topology again" in process.communicate()[0]
    os.kill(owner_pid, signal.SIGCONT)
    wait_until(lambda: not all(Path(f"/proc/{pid}").exists() for pid in (owner_pid, successor_pid)))
    assert fabric.get_switch("tor-0")["pid"] == owner_pid
    sender.send_udp("10.1.2.3", b"by prefix")
    assert receiver.receive_udp() == b"by prefix"


def test_interrupted_restart_leaves_no_successor(make_fabric: MakeFabric) -> None:
    fabric, suvi = start_installed_graph(make_fabric())
    sender, receiver = fabric.connect_host(0), fabric.connect_host(1)
    owner_pid, pid_path = fabric.get_switch("tor-0")["pid"], delay_successor(suvi)
    with fabric.spawn("restart", "tor-0", stderr=subprocess.PIPE) as process:
        successor_pid = read_pid(pid_path)
        process.terminate()
        assert "interrupted" in process.communicate()[1]
    pid_path.unlink()
    wait_until(lambda: not all(Path(f"/proc/{pid}").exists() for pid in (owner_pid, successor_pid)))
    assert fabric.get_switch("tor-0")["pid"] == owner_pid
    assert_delivery(sender, receiver)
