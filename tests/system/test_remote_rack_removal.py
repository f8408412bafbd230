"""`suvi apply` removes a rack that runs on another machine."""

from collections.abc import Callable

import pytest

from graph_fabric import apply_graph, start_graph_on_two_machines
from harness import Fabric, assert_delivery, wait_until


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


def test_machine_without_a_tor_applies_after_the_racks_machine(
        make_fabric: Callable[[], Fabric]) -> None:
    first, second, graph = start_graph_on_two_machines(make_fabric, "agg-0")
    wait_for_routes(first)
    assert_removal_is_refused(first, graph["machines"])
    for machine in (second, first):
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
