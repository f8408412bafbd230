"""Nothing of an earlier topology file outlasts `suvi apply` unless the manual says so."""

from collections.abc import Callable
from typing import Any

import pytest

from graph_fabric import (LINKS, SWITCHES, THREE_RACKS, apply_graph, delay_reconfiguration,
                          read_pid, spawn_apply, start_graph)
from harness import Fabric, assert_delivery, wait_until


def test_new_rack_has_no_events_of_a_removed_one(make_fabric: Callable[[], Fabric]) -> None:
    fabric = start_graph(make_fabric(), **THREE_RACKS)
    fabric.run("fault", "wipe", "tor-2")
    assert "wipe" in fabric.run("events", "tor-2").stdout
    apply_graph(fabric)
    apply_graph(fabric, switches=SWITCHES | {"tor-new": 1}, links=[*LINKS, "tor-new:agg-0"])
    assert "wipe" not in fabric.run("events", "tor-new").stdout


def test_max_probe_period_returns_to_auto(make_fabric: Callable[[], Fabric]) -> None:
    fabric = start_graph(make_fabric(), settings={"max_probe_period": "0s"})
    assert "~ max_probe_period: 0s -> " in apply_graph(fabric).stdout
    assert "no differences" in apply_graph(fabric).stdout


def test_max_probe_period_follows_a_delay_in_place(make_fabric: Callable[[], Fabric]) -> None:
    def make_links(delay: str) -> list[object]:
        return [{"link": LINKS[0], "delay": delay}, *LINKS[1:]]

    settings = {"probe_period": "20ms"}
    fabric = start_graph(make_fabric(), links=make_links("30ms"), settings=settings)
    output = apply_graph(fabric, links=make_links("24ms"), settings=settings).stdout
    assert "~ max_probe_period: 30ms -> 24ms" in output
    assert output.count(" updated\n") == len(SWITCHES) and "reconfigured" not in output


def add_switches(*names: str) -> dict[str, Any]:
    """Each added switch is linked to all of the other tier, and gets the next UDP port."""
    switches = SWITCHES | {name: int(name.startswith("tor")) for name in names}
    return {"switches": switches,
            "port_offsets": {name: index for index, name in enumerate(switches)},
            "links": [f"{tor}:{agg}" for tor in switches if switches[tor]
                      for agg in switches if not switches[agg]]}


@pytest.mark.parametrize("removed_name, kept_name", [("tor-2", "agg-2"), ("agg-2", "tor-2")])
def test_switch_of_a_killed_apply_gets_another_udp_port(
        make_fabric: Callable[[], Fabric], removed_name: str, kept_name: str) -> None:
    fabric = start_graph(make_fabric(), **add_switches())
    pid_path = delay_reconfiguration(fabric, "tor-0")
    with spawn_apply(fabric, **add_switches(removed_name, kept_name)) as process:
        read_pid(pid_path)
        process.kill()
    pid_path.unlink()
    wait_until(lambda: "link_up" in fabric.run("events", kept_name).stdout)
    receiver = fabric.connect_host(2 if kept_name == "tor-2" else 1)
    sender = fabric.connect_host(0)
    apply_graph(fabric, **add_switches(kept_name))
    wait_until(lambda: fabric.run("health", expected_status=None).returncode == 0)
    assert "no differences" in apply_graph(fabric, **add_switches(kept_name)).stdout
    assert_delivery(sender, receiver)
