"""A switch returns to its previous program if the installed one fails after it has taken over."""

import os
import shutil
import signal
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from graph_fabric import (SWITCHES, apply_graph, get_launcher_pid, spawn_apply, start_graph,
                          start_installed_graph, wait_for_line)
from harness import LOOPBACK_ADDRESSES, Fabric, assert_delivery, wait_until
from installation import install_switch_script

MakeFabric = Callable[[], Fabric]
REQUIRES_STRACE = pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
CHANGED_SETTINGS = {"hold_timeout": "70s"}


def install_upgrade(suvi: Path, injection: str) -> None:
    """Installs a copy of the program. strace applies `injection` to the successor of tor-0."""
    shutil.copy(suvi.with_name("suvi-switch"), suvi.with_name("suvi-switch.upgrade"))
    install_switch_script(suvi, f"""
[ "$2 $3" = "tor-0 --take-over" ] || exec "$0.upgrade" "$@"
exec strace -DD -o /dev/null -e trace={injection.split(":")[0]} -e inject={injection} \\
  "$0.upgrade" "$@"
""")


def assert_previous_programs(fabric: Fabric) -> None:
    assert {row["name"]: Path(f"/proc/{row['pid']}/exe").resolve().suffix
            for row in fabric.query("status")["switches"]} == dict.fromkeys(SWITCHES, ".real")
    assert "\n0 local switches" in apply_graph(fabric, "--dry-run").stdout


@REQUIRES_STRACE
def test_program_that_hangs_is_replaced_without_loss(make_fabric: MakeFabric) -> None:
    fabric, suvi = start_installed_graph(make_fabric())
    fabric.connect_host(0).send_udp(fabric.query("status")["hosts"][1]["ip"], b"held")
    wait_until(lambda: fabric.get_totals()["accepted"] == 1)
    install_upgrade(suvi, "ppoll:error=EINTR")
    result = fabric.run("restart", "tor-0", "--timeout=3s", expected_status=3)
    assert "runs its previous program again" in result.stderr
    assert_previous_programs(fabric)
    assert fabric.connect_host(1).receive_udp() == b"held"


@REQUIRES_STRACE
@pytest.mark.parametrize("injection", ["ppoll:error=EINTR", "recvmmsg:error=EAGAIN"])
def test_rack_is_not_left_cut_off_until_the_timeout(make_fabric: MakeFabric,
                                                    injection: str) -> None:
    fabric, suvi = start_installed_graph(make_fabric(), settings={"hold_timeout": "5s"})
    install_upgrade(suvi, injection)
    assert "runs its previous program again" in fabric.run(
        "restart", "tor-0", "--timeout=600s", expected_status=3, timeout=30).stderr


def test_apply_keeps_the_program_of_every_switch(make_fabric: MakeFabric) -> None:
    fabric, suvi = start_installed_graph(make_fabric())
    sender, receiver = fabric.connect_host(0), fabric.connect_host(1)
    install_switch_script(suvi, "exit 3")
    for settings in (CHANGED_SETTINGS, {}):
        assert apply_graph(fabric, settings=settings).stdout.count("reconfigured") == len(SWITCHES)
    assert_previous_programs(fabric)
    assert_delivery(sender, receiver)


@REQUIRES_STRACE
def test_timeout_that_expires_after_the_commit_leaves_the_successor_running(
        make_fabric: MakeFabric) -> None:
    fabric, suvi = start_installed_graph(make_fabric())
    sender, receiver = fabric.connect_host(0), fabric.connect_host(1)
    # The commit is after 2 s, and the start 2.5 s later.
    install_switch_script(suvi, """
[ "$3" = --take-over ] || exec "$0.real" "$@"
sleep 2
exec strace -DD -o "$0.trace" -e trace=rename -e inject=rename:delay_exit=2500ms:when=1 \\
  "$0.real" "$@"
""")
    fabric.run("restart", "tor-0", "--timeout=4s")
    assert "SIGSTOP" not in suvi.with_name("suvi-switch.trace").read_text()
    assert_delivery(sender, receiver)


@REQUIRES_STRACE
def test_restart_waits_for_links_to_other_machines(make_fabric: MakeFabric) -> None:
    local, remote = make_fabric(), make_fabric()
    remote.address, remote.base_port = LOOPBACK_ADDRESSES[1], local.base_port
    machines = dict.fromkeys(SWITCHES, remote.address) | {"tor-0": local.address}
    start_graph(remote, "--machine", remote.address, "--no-wait", machines=machines)
    _, suvi = start_installed_graph(local, "--machine", local.address, machines=machines)
    install_upgrade(suvi, "recvmmsg:error=EAGAIN")
    assert "runs its previous program again" in local.run("restart", "tor-0", "--timeout=3s",
                                                          expected_status=3).stderr


@REQUIRES_STRACE
def test_interrupted_restart_hands_back(make_fabric: MakeFabric) -> None:
    fabric, suvi = start_installed_graph(make_fabric())
    sender, receiver = fabric.connect_host(0), fabric.connect_host(1)
    install_upgrade(suvi, "recvmmsg:error=EAGAIN")
    with fabric.spawn("restart", "tor-0", stderr=subprocess.PIPE) as process:
        wait_until(lambda: "handover" in fabric.run("events", "tor-0").stdout)
        process.terminate()
        assert "runs its previous program again" in process.communicate()[1]
    assert_delivery(sender, receiver)


def test_restart_stops_at_a_program_that_dies_when_its_drain_ends(make_fabric: MakeFabric) -> None:
    # The command watches the new process for 10 probe periods.
    fabric, _ = start_installed_graph(make_fabric(), settings={"probe_period": "200ms"})
    other_pid = fabric.get_switch("agg-1")["pid"]
    with fabric.spawn("restart", "agg-0", "agg-1", stdout=subprocess.PIPE) as process:
        wait_until(lambda: "undrain" in fabric.run("events", "agg-0").stdout)
        os.kill(fabric.get_switch("agg-0")["pid"], signal.SIGKILL)
        assert process.communicate()[0] == "" and process.returncode == 3
    assert fabric.get_switch("agg-0")["state"] == "running"
    assert fabric.get_switch("agg-1")["pid"] == other_pid


def test_apply_starts_a_launcher_that_dies_meanwhile(make_fabric: MakeFabric) -> None:
    fabric, _ = start_installed_graph(make_fabric())
    pid = get_launcher_pid(fabric)
    with spawn_apply(fabric, settings=CHANGED_SETTINGS) as process:
        wait_for_line(process, "reconfigured")
        os.kill(pid, signal.SIGKILL)
        output = process.communicate()[0]
    # A death within a request fails that step.
    assert process.returncode == 0 or "previous topology again" in output
    settings = CHANGED_SETTINGS if process.returncode == 0 else {}
    assert "\n0 local switches" in apply_graph(fabric, "--dry-run", settings=settings).stdout
