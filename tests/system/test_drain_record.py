"""`apply` removes a link only after the other machines know of its drain."""

from collections.abc import Callable
from typing import Any

import pytest

from graph_fabric import (THREE_RACKS, apply_graph, delay_reconfiguration, read_pid, spawn_apply,
                          start_graph, start_graph_on_two_machines)
from harness import LOOPBACK_ADDRESSES, Fabric, assert_delivery, wait_until
from test_last_path import cut_links, remove_link, wait_for_link_down

MakeFabric = Callable[[], Fabric]


def wait_until_healthy(*machines: Fabric) -> None:
    wait_until(lambda: all(machine.run("health", expected_status=None).returncode == 0
                           for machine in machines))


def separate_last_rack(first: Fabric, second: Fabric) -> None:
    cut_links(second, ["tor-2:agg-0", "tor-2:agg-1"])
    for name in ("agg-0", "agg-1"):
        wait_for_link_down(first, name, "tor-2")


def assert_last_link_is_kept(first: Fabric, graph: dict[str, Any]) -> None:
    assert "path" in first.run("drain", "tor-2:agg-0", expected_status=3).stderr
    assert "path" in apply_graph(first, expected_status=3,
                                 **remove_link(graph, "tor-2:agg-0")).stderr


@pytest.mark.parametrize("is_dead", [False, True])
def test_removal_at_a_silent_tor_outlasts_its_machine(make_fabric: MakeFabric,
                                                      is_dead: bool) -> None:
    first, second, graph = start_graph_on_two_machines(make_fabric, "tor-0", "tor-1", "agg-0")
    graph["machines"]["spine"] = second.address
    graph |= {"switches": graph["switches"] | {"spine": 0},
              "links": [*graph["links"], "agg-0:spine"]}
    for machine in (first, second):
        apply_graph(machine, **graph)
    wait_until_healthy(first, second)
    # Only the spine can then speak for the second machine.
    if is_dead:
        for name in ("tor-2", "agg-1"):
            second.run("fault", "kill", name)
    else:
        cut_links(second, ["tor-2:agg-0", "agg-1:tor-0", "agg-1:tor-1"])
    for source, destination in (("agg-0", "tor-2"), ("tor-0", "agg-1"), ("tor-1", "agg-1")):
        wait_for_link_down(first, source, destination)
    apply_graph(second, **remove_link(graph, "tor-2:agg-1"))
    cut_links(first, ["agg-0:spine"])
    assert_last_link_is_kept(first, graph)


@pytest.mark.parametrize("order", [(0, 1), (1, 0)])
def test_dead_switch_is_removed_in_any_order(make_fabric: MakeFabric,
                                             order: tuple[int, int]) -> None:
    *machines, graph = start_graph_on_two_machines(make_fabric, "tor-0", "tor-1", "agg-0")
    wait_until_healthy(*machines)
    machines[1].run("fault", "kill", "agg-1")
    graph |= {"switches": {name: count for name, count in graph["switches"].items()
                           if name != "agg-1"},
              "links": [link for link in graph["links"] if "agg-1" not in link]}
    for index in order:
        apply_graph(machines[index], **graph)
    wait_until_healthy(*machines)
    assert_delivery(machines[0].connect_host(0), machines[1].connect_host(2))


@pytest.mark.parametrize("is_undrained", [False, True])
def test_separated_machine_removes_only_a_drained_link(make_fabric: MakeFabric,
                                                       is_undrained: bool) -> None:
    first, second, graph = start_graph_on_two_machines(make_fabric, "tor-0", "tor-1", "agg-0",
                                                       "agg-1")
    wait_until_healthy(first, second)
    first.run("drain", "tor-2:agg-1")
    separate_last_rack(first, second)
    if is_undrained:
        first.run("undrain", "tor-2:agg-1")
    apply_graph(second, **remove_link(graph, "tor-2:agg-1"))
    assert_last_link_is_kept(first, graph)
    second.run("fault", "heal", "tor-2:agg-0")
    assert_delivery(first.connect_host(0), second.connect_host(2))


def test_separated_machine_without_a_tor_needs_force(make_fabric: MakeFabric) -> None:
    first, second, graph = start_graph_on_two_machines(make_fabric, "agg-1")
    wait_until_healthy(first, second)
    cut_links(first, [f"agg-1:tor-{rack}" for rack in range(3)])
    graph = remove_link(graph, "tor-2:agg-1")
    assert "reaches too few" in apply_graph(first, expected_status=3, **graph).stderr
    assert "agg-1 reconfigured" in apply_graph(first, "--force", **graph).stdout


def test_link_that_a_rollback_may_remove_is_no_path(make_fabric: MakeFabric) -> None:
    first, second = make_fabric(), make_fabric()
    second.address, second.base_port = LOOPBACK_ADDRESSES[1], first.base_port
    graph = THREE_RACKS | {"machines": dict.fromkeys(THREE_RACKS["switches"], first.address)
                           | dict.fromkeys(["tor-0", "agg-1"], second.address)}
    previous_graph = remove_link(graph, "tor-2:agg-1")
    start_graph(first, "--machine", first.address, "--no-wait", **graph)
    start_graph(second, "--machine", second.address, "--no-wait", **previous_graph)
    wait_until(lambda: second.get_link("agg-1", "tor-1")["up"])
    pid_path = delay_reconfiguration(second)
    with spawn_apply(second, settings={"hold_timeout": "50s"}, **graph) as process:
        read_pid(pid_path)
        wait_until_healthy(first)
        cut_links(first, ["tor-1:agg-1", "tor-2:agg-1", "agg-0:tor-0", "tor-2:agg-0"])
        process.terminate()
        assert "rolling back" in process.communicate()[0]
    assert "may have removed" in first.run("drain", "tor-2:agg-0", expected_status=3).stderr


@pytest.mark.parametrize("restarted_names", [["tor-1"], ["tor-0", "tor-1"]])
def test_restart_in_a_partition_hides_no_drain(make_fabric: MakeFabric,
                                               restarted_names: list[str]) -> None:
    first, second, graph = start_graph_on_two_machines(make_fabric, "tor-0", "tor-1")
    wait_until_healthy(first, second)
    second.run("drain", "tor-0:agg-1")
    cut_links(first, [link for link in graph["links"] if "tor-2" not in link])
    for name in restarted_names:
        first.run("fault", "restart", name)
    assert "path" in apply_graph(first, expected_status=3,
                                 **remove_link(graph, "tor-0:agg-0")).stderr


def test_drain_that_only_another_local_switch_remembers_is_no_record(
        make_fabric: MakeFabric) -> None:
    first, second, graph = start_graph_on_two_machines(make_fabric, "agg-0", "agg-1")
    wait_until_healthy(first, second)
    second.run("drain", "tor-0:agg-0")
    cut_links(first, [f"agg-1:tor-{rack}" for rack in range(3)])
    second.run("undrain", "tor-0:agg-0")
    first.run("fault", "kill", "agg-0")
    assert "reaches too few" in apply_graph(first, expected_status=3,
                                            **remove_link(graph, "tor-0:agg-0")).stderr


def test_outdated_drain_from_another_separated_switch_is_no_record(
        make_fabric: MakeFabric) -> None:
    first, second, graph = start_graph_on_two_machines(make_fabric, "agg-0", "agg-1")
    graph["links"] = [*graph["links"], "agg-0:agg-1"]
    for machine in (first, second):
        apply_graph(machine, **graph)
    wait_until_healthy(first, second)
    second.run("drain", "tor-0:agg-0")
    cut_links(first, ["agg-0:agg-1", *(f"agg-1:tor-{rack}" for rack in range(3))])
    second.run("undrain", "tor-0:agg-0")
    wait_until(lambda: any(route["rack"] == route["next_hop"] == "tor-0"
                           for route in first.query("show", "routes", "agg-0")["routes"]))
    cut_links(first, [f"agg-0:tor-{rack}" for rack in range(3)])
    wait_for_link_down(first, "agg-0", "tor-0")
    first.run("fault", "restart", "agg-0")
    first.run("fault", "heal", "agg-0:agg-1")
    wait_until(lambda: first.get_link("agg-0", "agg-1")["up"])
    assert "reaches too few" in apply_graph(first, expected_status=3,
                                            **remove_link(graph, "tor-0:agg-0")).stderr


def test_link_that_is_added_again_in_a_partition_is_no_path(make_fabric: MakeFabric) -> None:
    first, second, graph = start_graph_on_two_machines(make_fabric, "tor-0", "tor-1", "agg-0",
                                                       "agg-1")
    wait_until_healthy(first, second)
    first.run("drain", "tor-2:agg-1")
    separate_last_rack(first, second)
    apply_graph(first, **remove_link(graph, "tor-2:agg-1"))
    apply_graph(first, **graph)
    apply_graph(second, **remove_link(graph, "tor-2:agg-1"))
    assert_last_link_is_kept(first, graph)
