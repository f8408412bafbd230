"""`restart`, `drain` and `apply` beside failures of other machines and of earlier commands."""

import os
import signal
import socket
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from graph_fabric import (LINKS, RESTART_SETTINGS, SWITCHES, THREE_RACKS, apply_graph,
                          delay_reconfiguration, delay_successor, read_pid, spawn_apply,
                          start_graph, start_installed_graph)
from harness import LOOPBACK_ADDRESSES, TIMEOUT_S, Fabric, assert_delivery, wait_until
from installation import install_switch_script

MakeFabric = Callable[[], Fabric]


def start_machines(make_fabric: MakeFabric, **settings: str) -> tuple[Fabric, Fabric, Path]:
    """The second machine has agg-1 and tor-2. The path is that of the first one's suvi."""
    local, remote = make_fabric(), make_fabric()
    remote.address, remote.base_port = LOOPBACK_ADDRESSES[1], local.base_port
    machines = (dict.fromkeys(THREE_RACKS["switches"], local.address)
                | dict.fromkeys(["agg-1", "tor-2"], remote.address))
    graph = {"machines": machines, "settings": settings, **THREE_RACKS}
    start_graph(remote, "--machine", remote.address, "--no-wait", **graph)
    return local, remote, start_installed_graph(local, "--machine", local.address, **graph)[1]


def spawn_restart(fabric: Fabric, suvi: Path,
                  inject_faults: Callable[[], object]) -> subprocess.Popen[str]:
    """Restarts agg-0, and calls `inject_faults` between its drain and its handover."""
    install_switch_script(suvi, """
if [ "$3" = --take-over ]; then
  echo $$ >"$0.new" && mv "$0.new" "$0.pid"
  while [ -e "$0.pid" ]; do sleep 0.02; done
fi
exec "$0.real" "$@"
""")
    process = fabric.spawn("restart", "agg-0", "--timeout=40s")
    read_pid(suvi.with_name("suvi-switch.pid"))
    inject_faults()
    suvi.with_name("suvi-switch.pid").unlink()
    return process


def test_restart_does_not_wait_for_a_failed_machine(make_fabric: MakeFabric) -> None:
    local, remote, suvi = start_machines(make_fabric)
    assert spawn_restart(local, suvi, remote.stop).wait(TIMEOUT_S) == 0
    assert_delivery(local.connect_host(0), local.connect_host(1))


def test_restart_that_waits_for_a_link_releases_the_last_path(make_fabric: MakeFabric) -> None:
    local, remote, suvi = start_machines(make_fabric)
    process = spawn_restart(local, suvi, lambda: [remote.run("fault", "cut", link)
                                                  for link in ("tor-2:agg-0", "agg-1:tor-0")])
    assert_delivery(local.connect_host(0), local.connect_host(1))
    remote.run("fault", "heal", "tor-2:agg-0")
    assert process.wait(TIMEOUT_S) == 0


def test_repeated_apply_keeps_the_last_path(make_fabric: MakeFabric) -> None:
    # The drain lasts 2 s.
    settings = {"probe_period": "200ms"}
    fabric = start_graph(make_fabric(), settings=settings)
    graph = {"switches": {"tor-0": 1, "tor-1": 1, "agg-0": 0}, "settings": settings,
             "links": ["tor-0:agg-0", "tor-1:agg-0"]}
    manifest = fabric.run_directory / "fabric/fabric.manifest"
    with spawn_apply(fabric, **graph) as process:
        wait_until(lambda: "agg-1" not in manifest.read_text())
        process.kill()
    fabric.run("fault", "cut", "tor-0:agg-0")
    assert "last working path" in apply_graph(fabric, expected_status=3, **graph).stderr
    assert_delivery(fabric.connect_host(0), fabric.connect_host(1))
    fabric.run("fault", "heal", "tor-0:agg-0")
    wait_until(lambda: "agg-1 stopped" in apply_graph(fabric, expected_status=None, **graph).stdout)


def test_long_dead_rack_prevents_no_drain(make_fabric: MakeFabric) -> None:
    local, _, _ = start_machines(make_fabric, hold_timeout="2s")
    local.run("fault", "kill", "tor-1")
    time.sleep(3)
    wait_until(lambda: local.run("drain", "agg-0", expected_status=None).returncode == 0)


def test_long_cut_link_to_another_machine_is_a_last_path(make_fabric: MakeFabric) -> None:
    local, _, _ = start_machines(make_fabric, hold_timeout="2s")
    wait_until(lambda: local.run("drain", "agg-0", expected_status=None).returncode == 0)
    local.run("fault", "cut", "tor-0:agg-1")
    time.sleep(3)
    assert "last path" in local.run("drain", "tor-0:agg-1", expected_status=3).stderr


def test_restart_that_waits_for_a_successor_releases_the_last_path(make_fabric: MakeFabric) -> None:
    fabric, suvi = start_installed_graph(make_fabric())

    def fail_other_path() -> None:
        fabric.run("fault", "kill", "agg-1")
        assert_delivery(fabric.connect_host(0), fabric.connect_host(1))

    assert spawn_restart(fabric, suvi, fail_other_path).wait(TIMEOUT_S) == 0


def test_link_that_loses_nearly_everything_is_no_path(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric(), settings={"probe_period": "10ms"})
    fabric.run("fault", "set-loss", "tor-0:agg-1", "95%")
    time.sleep(2)
    for _ in range(6):
        assert "last path" in fabric.run("drain", "agg-0", expected_status=3).stderr


def test_one_of_two_equally_lossy_links_can_be_drained(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric(), settings={"probe_period": "10ms"})
    for link in ("tor-0:agg-0", "tor-0:agg-1"):
        fabric.run("fault", "set-loss", link, "45%")
    time.sleep(3)
    wait_until(lambda: fabric.run("drain", "tor-0:agg-0", expected_status=None).returncode == 0)


def test_paused_tor_drains_no_link_to_another_machine(make_fabric: MakeFabric) -> None:
    local, _, _ = start_machines(make_fabric)
    local.run("fault", "pause", "tor-0")
    assert "not running" in local.run("drain", "tor-0:agg-1", expected_status=3).stderr


def test_apply_stops_when_a_replaced_switch_dies(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric())
    pid_file = delay_reconfiguration(fabric, "agg-0")
    with spawn_apply(fabric, settings=RESTART_SETTINGS) as process:
        read_pid(pid_file)
        os.kill(fabric.get_switch("agg-1")["pid"], signal.SIGKILL)
        pid_file.unlink()
        output = process.communicate()[0]
    assert "agg-1 is not running" in output and "tor-0 re" not in output
    assert fabric.get_switch("agg-1")["state"] == "running"


def test_upgrade_stops_when_a_replaced_switch_dies(make_fabric: MakeFabric) -> None:
    fabric, suvi = start_installed_graph(make_fabric())
    # The new process of agg-1 dies when the command has gone on to agg-0.
    install_switch_script(suvi, """
[ "$2 $3" = "agg-1 --take-over" ] && echo $$ >"$0.pid"
[ "$2 $3" = "agg-0 --take-over" ] && kill -KILL "$(cat "$0.pid")"
exec "$0.real" "$@"
""")
    result = fabric.run("restart", "agg-1", "agg-0", "tor-0", expected_status=3)
    assert "agg-1 is not running" in result.stderr and "tor-0 re" not in result.stdout
    assert fabric.get_switch("agg-1")["state"] == "running"


def test_hung_successor_keeps_no_crashed_tor_dead(make_fabric: MakeFabric) -> None:
    fabric, suvi = start_installed_graph(make_fabric())
    pid_file, pid = delay_successor(suvi), fabric.get_switch("tor-0")["pid"]
    with fabric.spawn("restart", "tor-0", "--timeout=60s") as process:
        read_pid(pid_file)
        os.kill(pid, signal.SIGKILL)
        assert process.wait(30) == 3
    assert_delivery(fabric.connect_host(0), fabric.connect_host(1))


def test_rollback_keeps_a_new_switch_that_is_the_last_path(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric(), **THREE_RACKS)
    pid_file = delay_reconfiguration(fabric)
    links = [*THREE_RACKS["links"], *(f"tor-{rack}:agg-2" for rack in range(3))]
    with spawn_apply(fabric, switches=THREE_RACKS["switches"] | {"agg-2": 0},
                     links=links) as process:
        read_pid(pid_file)
        for name in ("agg-0", "agg-1"):
            fabric.run("fault", "kill", name)
        wait_until(lambda: fabric.get_link("agg-2", "tor-1")["up"])
        process.terminate()
        assert "last working path" in process.stdout.read()
    assert_delivery(fabric.connect_host(1), fabric.connect_host(2))


def test_abandoned_stop_request_ends_no_tor(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric())
    fabric.run("fault", "pause", "tor-0")
    with socket.socket(socket.AF_UNIX) as client:
        client.connect(fabric.query("status")["directory"] + "/c0.sock")
        client.sendall(b'{"command": "stop"}\n')
    fabric.run("fault", "resume", "tor-0")
    for _ in range(2):
        fabric.run("show", "routes", "tor-0")


def test_stalled_queue_blocks_no_drain(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric())
    sender, receiver = fabric.connect_host(0), fabric.connect_host(1)
    fabric.run("drain", "agg-0")
    # Below the rate of the probes.
    fabric.run("fault", "set-rate", "tor-0:agg-1", "4kbit")
    for _ in range(5):
        sender.send_udp(receiver.ip, bytes(1000))
    fabric.run("undrain", "agg-0")
    assert [receiver.receive_udp() for _ in range(5)] == [bytes(1000)] * 5
    fabric.run("drain", "agg-1", "--timeout=15s")


def test_links_that_a_killed_apply_has_added_count_as_paths(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric())
    directory = fabric.run_directory / "fabric"
    manifest = (directory / "fabric.manifest").read_text()
    switches, new_links = SWITCHES | {"agg-2": 0}, ["tor-0:agg-2", "tor-1:agg-2"]
    apply_graph(fabric, switches=switches, links=[*LINKS, *new_links])
    # A command that is killed after its last handover leaves this file.
    (directory / "fabric.previous").write_text(manifest)
    apply_graph(fabric, switches=switches, links=["tor-0:agg-0", "tor-1:agg-1", *new_links])
    assert_delivery(fabric.connect_host(0), fabric.connect_host(1))
