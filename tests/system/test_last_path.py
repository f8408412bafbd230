"""`drain`, `restart` and `apply` leave each rack a path that works."""

import json
import subprocess
from collections.abc import Callable

import pytest

from graph_fabric import LINKS, SWITCHES, apply_graph, spawn_apply, start_graph
from harness import LOOPBACK_ADDRESSES, Fabric, assert_delivery, wait_until

MakeFabric = Callable[[], Fabric]


def wait_for_link_down(fabric: Fabric, source: str, destination: str) -> None:
    wait_until(lambda: not fabric.get_link(source, destination)["up"])


def assert_last_path_is_kept(fabric: Fabric, **keywords: object) -> None:
    """Checks that neither `drain` nor `apply` takes the link tor-0:agg-1."""
    assert "last path" in fabric.run("drain", "tor-0:agg-1", expected_status=3).stderr
    links = [link for link in LINKS if link != "tor-0:agg-1"]
    assert "last working path" in apply_graph(fabric, expected_status=3, links=links,
                                              **keywords).stderr


@pytest.mark.parametrize("fault, value", [("set-loss", "99.99%"), ("set-delay", "10s")])
def test_link_that_is_down_is_no_path(make_fabric: MakeFabric, fault: str, value: str) -> None:
    fabric = start_graph(make_fabric())
    fabric.run("fault", fault, "tor-0:agg-0", value)
    wait_for_link_down(fabric, "tor-0", "agg-0")
    assert_last_path_is_kept(fabric)
    assert "last path" in fabric.run("restart", "agg-1", expected_status=3).stderr


def test_last_path_is_kept_while_it_is_cut(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric())
    fabric.run("drain", "tor-0:agg-0")
    fabric.run("fault", "cut", "tor-0:agg-1")
    assert_last_path_is_kept(fabric)


def test_failed_link_and_dead_rack_prevent_no_maintenance(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric())
    fabric.run("fault", "cut", "tor-0:agg-0")
    fabric.run("fault", "kill", "tor-1")
    fabric.run("drain", "tor-0:agg-0")
    fabric.run("restart", "agg-0", "tor-1")
    assert_delivery(fabric.connect_host(0), fabric.connect_host(1))


@pytest.mark.parametrize("command", ["drain", "apply"])
def test_command_fails_if_the_other_path_fails_while_it_waits(make_fabric: MakeFabric,
                                                              command: str) -> None:
    fabric = start_graph(make_fabric(), switches=SWITCHES | {"spine": 0},
                         links=[*LINKS, "agg-1:spine"])
    # The command then waits for 20 s, until the last packets have crossed this link.
    fabric.run("fault", "set-delay", "agg-1:spine", "10s")
    if command == "drain":
        process = fabric.spawn("drain", "agg-1", stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        wait_until(lambda: fabric.get_switch("agg-1")["is_drained"])
    else:
        process = spawn_apply(fabric, links=[link for link in LINKS if link != "tor-0:agg-1"])
        wait_until(lambda: '"spine"' not in json.dumps(fabric.query("status")["switches"]))
    fabric.run("fault", "cut", "tor-0:agg-0")
    assert "path between tor-0 and tor-1" in process.communicate()[0]
    assert process.returncode == 3
    assert_delivery(fabric.connect_host(0), fabric.connect_host(1))


@pytest.mark.parametrize("remote_command", [
    "drain tor-0:agg-0", "drain agg-0", "drain tor-1:agg-0", "fault cut tor-1:agg-0"])
def test_path_that_ends_on_another_machine_is_no_path(make_fabric: MakeFabric,
                                                      remote_command: str) -> None:
    local, remote = make_fabric(), make_fabric()
    remote.address, remote.base_port = LOOPBACK_ADDRESSES[1], local.base_port
    machines = dict.fromkeys(SWITCHES, remote.address) | {"tor-0": local.address}
    start_graph(remote, "--machine", remote.address, "--no-wait", machines=machines)
    start_graph(local, "--machine", local.address, machines=machines)
    wait_until(lambda: remote.run("health", expected_status=None).returncode == 0)
    wait_until(lambda: "agg-0" in local.run("show", "routes", "tor-0").stdout)
    remote.run(*remote_command.split())
    if "cut" in remote_command:
        wait_for_link_down(remote, "agg-0", "tor-1")
    wait_until(lambda: "agg-0" not in local.run("show", "routes", "tor-0").stdout)
    assert_last_path_is_kept(local, machines=machines)
