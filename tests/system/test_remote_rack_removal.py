"""`suvi apply` removes a rack, or hosts of a rack, that runs on another machine."""

from collections.abc import Callable
from typing import Any

import pytest

from graph_fabric import THREE_RACKS, apply_graph, start_graph, start_graph_on_two_machines
from harness import LOOPBACK_ADDRESSES, Fabric, assert_delivery, wait_until

LARGER_LAST_RACK = THREE_RACKS["switches"] | {"tor-2": 2}


def wait_for_routes(machine: Fabric) -> None:
    wait_until(lambda: machine.run("health", expected_status=None).returncode == 0)


def assert_removal_is_refused(machine: Fabric, machines: dict[str, str]) -> None:
    result = apply_graph(machine, "--timeout", "500ms", expected_status=3, machines=machines)
    assert "refusing to remove tor-2" in result.stderr


def test_remote_rack_is_removed_only_without_hosts_and_packets(
        make_fabric: Callable[[], Fabric]) -> None:
    first, second, graph = start_graph_on_two_machines(make_fabric, "tor-0", "agg-0")
    wait_for_routes(first)
    sender = second.connect_host(2)
    assert_delivery(sender, second.connect_host(1))
    assert_removal_is_refused(first, graph["machines"])
    sender.send_udp(first.query("status")["hosts"][0]["ip"], b"packet")
    sender.close()
    assert_removal_is_refused(first, graph["machines"])
    assert first.connect_host(0).receive_udp() == b"packet"
    for machine in (first, second):
        apply_graph(machine, machines=graph["machines"])


def test_machine_without_a_tor_asks_the_racks_tor(make_fabric: Callable[[], Fabric]) -> None:
    first, second, graph = start_graph_on_two_machines(make_fabric, "agg-0")
    wait_for_routes(first)
    client = second.connect_host(2)
    assert_removal_is_refused(first, graph["machines"])
    client.close()
    for machine in (first, second):
        apply_graph(machine, machines=graph["machines"])


@pytest.mark.parametrize("fault, repair", [("kill", "restart"), ("pause", "resume")])
def test_remote_rack_whose_tor_is_stopped_keeps_its_packets(make_fabric: Callable[[], Fabric],
                                                            fault: str, repair: str) -> None:
    first, second, graph = start_graph_on_two_machines(make_fabric, "tor-0", "agg-0")
    wait_for_routes(first)
    sender = second.connect_host(2)
    sender.send_udp(first.query("status")["hosts"][0]["ip"], b"packet")
    wait_until(lambda: second.get_totals()["accepted"] == 1)
    sender.close()
    second.run("fault", fault, "tor-2")
    assert_removal_is_refused(first, graph["machines"])
    second.run("fault", repair, "tor-2")
    assert first.connect_host(0).receive_udp() == b"packet"


@pytest.mark.parametrize("hold_timeout", ["2s", "60s"])
def test_dead_remote_rack_is_removed_after_hold_timeout_or_after_its_machine(
        make_fabric: Callable[[], Fabric], hold_timeout: str) -> None:
    settings = {"hold_timeout": hold_timeout}
    first, second, graph = start_graph_on_two_machines(make_fabric, "tor-0", "agg-0",
                                                       settings=settings)
    wait_for_routes(first)
    second.run("fault", "kill", "tor-2")
    for machine in [first] if hold_timeout == "2s" else [second, first]:
        apply_graph(machine, machines=graph["machines"], settings=settings)


def test_outdated_entry_of_a_dead_switch_does_not_prove_a_removal(
        make_fabric: Callable[[], Fabric]) -> None:
    first, second, graph = start_graph_on_two_machines(make_fabric, "tor-0", "agg-0")
    wait_for_routes(first)
    for machine in (second, first):
        apply_graph(machine, machines=graph["machines"])
    second.run("fault", "kill", "agg-1")
    for machine in (second, first):
        apply_graph(machine, **graph)
    assert_delivery(second.connect_host(2), first.connect_host(0))
    second.run("fault", "pause", "tor-2")
    assert_removal_is_refused(first, graph["machines"])


def start_with_larger_last_rack(make_fabric: Callable[[], Fabric],
                                *first_names: str) -> tuple[Fabric, Fabric, dict[str, Any]]:
    """The returned graph removes host 3, which is on the second machine."""
    first, second, graph = start_graph_on_two_machines(make_fabric, *first_names)
    for machine in (second, first):
        apply_graph(machine, **graph | {"switches": LARGER_LAST_RACK})
    wait_for_routes(first)
    return first, second, graph


def assert_host_removal_is_refused(machine: Fabric, graph: dict[str, Any]) -> None:
    result = apply_graph(machine, "--timeout", "500ms", expected_status=3, **graph)
    assert "refusing to remove hosts of tor-2" in result.stderr


def test_host_of_a_remote_rack_is_removed_only_without_a_client(
        make_fabric: Callable[[], Fabric]) -> None:
    first, second, graph = start_with_larger_last_rack(make_fabric, "tor-0", "agg-0")
    local_host, removed_host = first.connect_host(0), second.connect_host(3)
    kept_host = second.connect_host(2)
    assert_host_removal_is_refused(first, graph)
    assert_delivery(local_host, removed_host)
    local_host.close()
    wait_until(lambda: not first.query("status")["hosts"][0]["is_connected"])
    # A packet in the custody of a ToR that stays is no obstacle, and arrives.
    removed_host.send_udp(local_host.ip, b"packet")
    removed_host.close()
    for machine in (first, second):
        apply_graph(machine, **graph)
    local_host = first.connect_host(0)
    assert local_host.receive_udp() == b"packet"
    assert_delivery(local_host, kept_host)


@pytest.mark.parametrize("dead_tor", ["tor-0", "tor-2"])
def test_host_is_removed_after_its_machine_if_a_dead_tor_prevents_the_check(
        make_fabric: Callable[[], Fabric], dead_tor: str) -> None:
    first, second, graph = start_with_larger_last_rack(make_fabric, "tor-0", "agg-0")
    # Without a local ToR, a query asks tor-2.
    client = second.connect_host(3) if dead_tor == "tor-0" else None
    (first if dead_tor == "tor-0" else second).run("fault", "kill", dead_tor)
    assert_host_removal_is_refused(first, graph)
    if client:
        client.close()
        wait_until(lambda: not second.query("status")["hosts"][-1]["is_connected"])
    for machine in (second, first):
        apply_graph(machine, **graph)


def test_remote_host_stays_while_no_local_switch_runs(make_fabric: Callable[[], Fabric]) -> None:
    first, _, graph = start_with_larger_last_rack(make_fabric, "tor-0")
    first.run("fault", "kill", "tor-0")
    assert "no local switch answers" in apply_graph(first, expected_status=3, **graph).stderr


def test_machine_without_a_tor_removes_a_remote_host_first(
        make_fabric: Callable[[], Fabric]) -> None:
    first, second, graph = start_with_larger_last_rack(make_fabric, "agg-0")
    apply_graph(first, **graph)
    assert_delivery(second.connect_host(0), second.connect_host(3))


def test_stopped_machines_rack_is_removed_although_no_path_joins_the_local_switches(
        make_fabric: Callable[[], Fabric]) -> None:
    settings = {"hold_timeout": "2s"}
    first, second, graph = start_graph_on_two_machines(make_fabric, "tor-0", "tor-1",
                                                       settings=settings)
    wait_for_routes(first)
    second.run("down")
    apply_graph(first, "--timeout", "10s", machines=graph["machines"], settings=settings)


@pytest.mark.parametrize("crashed_names", [["agg-1"], ["agg-0", "agg-1"]])
def test_crash_of_a_local_switch_in_a_partition_proves_no_removal(
        make_fabric: Callable[[], Fabric], crashed_names: list[str]) -> None:
    first, second, graph = start_graph_on_two_machines(make_fabric, "agg-0", "agg-1")
    wait_for_routes(first)
    for link in graph["links"]:
        second.run("fault", "cut", link)
    for name in crashed_names:
        first.run("fault", "kill", name)
        first.run("fault", "restart", name)
    assert_removal_is_refused(first, graph["machines"])


def test_rack_that_has_never_run_is_removed_after_hold_timeout(
        make_fabric: Callable[[], Fabric]) -> None:
    fabric = make_fabric()
    graph: dict[str, Any] = {"machines": {"tor-2": LOOPBACK_ADDRESSES[1]},
                             "settings": {"hold_timeout": "2s"}}
    start_graph(fabric, "--machine", fabric.address, "--no-wait", **THREE_RACKS, **graph)
    apply_graph(fabric, "--timeout", "10s", **graph)
