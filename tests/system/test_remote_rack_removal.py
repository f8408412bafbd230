"""`suvi apply` removes a rack that runs on another machine."""

from collections.abc import Callable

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
