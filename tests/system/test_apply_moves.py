"""`suvi apply` moves a switch only on evidence, and with its packets. Moves and files have one
order."""

import os
import signal
from collections.abc import Callable
from typing import Any

import pytest

from graph_fabric import (LINKS, RESTART_SETTINGS, SWITCHES, THREE_RACKS, apply_graph,
                          delay_reconfiguration, read_pid, spawn_apply, start_graph)
from harness import LOOPBACK_ADDRESSES, Fabric, assert_delivery, wait_until

PAYLOADS = [b"packet %d" % index for index in range(20)]


class Machines:
    """THREE_RACKS on the loopback machines 0 to 2. Machine 0 has each switch that is not placed."""

    def __init__(self, make_fabric: Callable[[], Fabric]) -> None:
        self.fabrics = [make_fabric() for _ in LOOPBACK_ADDRESSES]
        for fabric, address in zip(self.fabrics, LOOPBACK_ADDRESSES):
            fabric.address, fabric.base_port = address, self.fabrics[0].base_port

    def __getitem__(self, index: int) -> Fabric:
        return self.fabrics[index]

    def start(self, graph: dict[str, Any], *indexes: int) -> None:
        for index in indexes:
            start_graph(self[index], "--machine", self[index].address, "--no-wait", **graph)

    def wait_until_healthy(self, *indexes: int) -> None:
        wait_until(lambda: all(self.run_health(index)[0] == 0 for index in indexes))

    def run_health(self, index: int) -> tuple[int, str]:
        result = self[index].run("health", expected_status=None)
        return result.returncode, result.stdout


def place(placement: dict[str, int], **sections: Any) -> dict[str, Any]:
    machines = {name: LOOPBACK_ADDRESSES[placement.get(name, 0)]
                for name in THREE_RACKS["switches"]}
    port_offsets = {name: index for index, name in enumerate(machines)}
    return THREE_RACKS | {"machines": machines, "port_offsets": port_offsets} | sections


@pytest.fixture(name="machines")
def create_machines(make_fabric: Callable[[], Fabric]) -> Machines:
    return Machines(make_fabric)


@pytest.mark.parametrize("first_index, settings", [(0, {}), (0, RESTART_SETTINGS), (1, {})],
                         ids=["sender", "sender_with_handovers", "old_machine"])
def test_packets_for_absent_hosts_follow_their_tor(machines: Machines, first_index: int,
                                                   settings: dict[str, str]) -> None:
    machines.start(place({"tor-2": 1, "agg-1": 1}), 0, 1)
    machines.wait_until_healthy(0, 1)
    sender, address = machines[0].connect_host(0), machines[1].query("status")["hosts"][0]["ip"]
    for payload in PAYLOADS:
        sender.send_udp(address, payload)
    wait_until(lambda: any(row["discarded"]["host_disconnected"]
                           for row in machines[1].query("stats")["switches"]))
    graph = place({"tor-2": 2, "agg-1": 1}, settings=settings)
    machines.start(graph, 2)
    for index in (first_index, 1 - first_index, 2):
        apply_graph(machines[index], **graph)
    machines.wait_until_healthy(0, 1, 2)
    receiver = machines[2].connect_host(2)
    assert receiver.receive_udp() == PAYLOADS[0]
    assert [receiver.receive_udp() for _ in PAYLOADS[1:]] == PAYLOADS[1:]


def test_tor_does_not_move_while_a_dead_one_holds_its_packets(machines: Machines) -> None:
    machines.start(place({"tor-2": 1}), 0, 1)
    machines.wait_until_healthy(0, 1)
    sender = machines[0].connect_host(0)
    sender.send_udp(machines[1].query("status")["hosts"][0]["ip"], b"packet")
    wait_until(lambda: machines[0].get_totals()["accepted"] == 1)
    machines[0].run("fault", "kill", "tor-0")
    assert "refusing to move tor-2" in apply_graph(machines[0], "--timeout=1s", expected_status=3,
                                                   **place({})).stderr
    machines[0].run("restart", "tor-0")
    assert machines[1].connect_host(2).receive_udp() == b"packet"
    assert_delivery(machines[0].connect_host(1), machines[1].connect_host(2))


def test_machine_without_a_tor_moves_one_first(machines: Machines) -> None:
    machines.start(place({"tor-2": 1, "agg-1": 2}), 0, 1, 2)
    machines.wait_until_healthy(0, 1, 2)
    client, graph = machines[1].connect_host(2), place({"agg-1": 2})
    assert "refusing to move tor-2" in apply_graph(machines[2], "--timeout=1s", expected_status=3,
                                                   **graph).stderr
    client.close()
    for index in (2, 0):
        apply_graph(machines[index], **graph)
    assert_delivery(machines[0].connect_host(0), machines[0].connect_host(2))


@pytest.mark.parametrize("name", ["tor-2", "agg-0"])
def test_minority_moves_nothing(machines: Machines, name: str) -> None:
    settings = {"hold_timeout": "2s"}
    machines.start(place({"tor-1": 1}, settings=settings), 0, 1)
    machines.wait_until_healthy(0, 1)
    for link in ("tor-1:agg-0", "tor-1:agg-1"):
        machines[1].run("fault", "cut", link)
    graph = place({"tor-1": 1, name: 2}, settings=settings)
    wait_until(lambda: "too few of the racks" in apply_graph(
        machines[1], "--timeout=3s", expected_status=3, **graph).stderr)
    apply_graph(machines[1], "--force", **graph)


def test_minority_follows_the_moves_of_all_its_neighbors(machines: Machines) -> None:
    machines.start(place({"tor-2": 1}), 0, 1)
    machines.wait_until_healthy(0, 1)
    sender, receiver = machines[1].connect_host(2), machines[0].connect_host(0)
    for name in ("agg-0", "agg-1"):
        machines[1].run("fault", "cut", f"tor-2:{name}")
    graph = place({"tor-2": 1, "agg-0": 2, "agg-1": 2})
    machines.start(graph, 2)
    # The new instances run, but no majority has put the moves in force.
    wait_until(lambda: "too few of the racks" in apply_graph(
        machines[1], "--dry-run", expected_status=3, **graph).stderr)
    apply_graph(machines[0], "--force", **graph)
    apply_graph(machines[2], **graph)
    for name in ("agg-0", "agg-1"):
        machines[1].run("fault", "heal", f"tor-2:{name}")
    wait_until(lambda: apply_graph(machines[1], expected_status=None, **graph).returncode == 0)
    machines.wait_until_healthy(0, 1, 2)
    assert machines[1].query("health")["warnings"] == []
    assert_delivery(sender, receiver)


def test_repeated_apply_checks_the_moves_again(machines: Machines) -> None:
    machines.start(place({"tor-2": 1}), 0, 1)
    machines.wait_until_healthy(0, 1)
    graph = place({"tor-2": 2}, settings=RESTART_SETTINGS)
    pid_path = delay_reconfiguration(machines[0], "agg-1")
    with spawn_apply(machines[0], **graph) as process:
        read_pid(pid_path)
        process.kill()
    pid_path.unlink()
    client = machines[1].connect_host(2)
    assert "refusing to move tor-2" in apply_graph(machines[0], "--timeout=1s", expected_status=3,
                                                   **graph).stderr
    apply_graph(machines[0], **place({"tor-2": 1}))
    assert_delivery(client, machines[0].connect_host(0))


def test_host_that_returns_during_the_handovers_ends_the_move(machines: Machines) -> None:
    old_placement = {"tor-2": 1, "agg-0": 1, "agg-1": 1}
    machines.start(place(old_placement), 0, 1)
    machines.wait_until_healthy(0, 1)
    pid_path = delay_reconfiguration(machines[0])
    with spawn_apply(machines[0], **place(old_placement | {"tor-2": 2},
                                          settings=RESTART_SETTINGS)) as process:
        read_pid(pid_path)
        client = machines[1].connect_host(2)
        pid_path.unlink()
        assert "a host has connected to it again" in process.communicate()[0]
    assert_delivery(machines[0].connect_host(0), client)


def move_agg(machines: Machines) -> None:
    """Moves agg-1 from machine 0 to machine 2 in generation 1. Machine 1 has tor-2."""
    machines.start(place({"tor-2": 1}), 0, 1)
    machines.wait_until_healthy(0, 1)
    graph = place({"tor-2": 1, "agg-1": 2})
    machines.start(graph, 2)
    for index in (0, 1, 2):
        apply_graph(machines[index], **graph)
    machines.wait_until_healthy(0, 1, 2)


def test_move_after_restarts_with_another_file_outranks_the_first(machines: Machines) -> None:
    move_agg(machines)
    hosts = [{"host": 0, "name": "store"}]
    for index in (0, 1, 2):
        machines[index].run("down")
        machines.start(place({"tor-2": 1, "agg-1": 2}, hosts=hosts), index)
        machines.wait_until_healthy(0, 1, 2)
    machines[2].run("down")
    for index in (0, 1):
        apply_graph(machines[index], **place({"tor-2": 1, "agg-1": 1}, hosts=hosts))
    machines.wait_until_healthy(0, 1)


def test_move_does_not_outlive_its_file(machines: Machines) -> None:
    move_agg(machines)
    machines[2].run("down")
    graph = place({"tor-2": 1, "agg-1": 1})
    for index in (1, 0):
        machines[index].run("down")
        machines.start(graph, index)
        wait_until(lambda: "is fenced" in machines.run_health(1)[1])
    wait_until(lambda: apply_graph(machines[0], **graph) and machines.run_health(1)[0] == 0)


def test_added_switch_is_not_fenced_by_an_earlier_move(machines: Machines) -> None:
    move_agg(machines)
    switches = {name: count for name, count in THREE_RACKS["switches"].items() if name != "agg-1"}
    links = [link for link in THREE_RACKS["links"] if "agg-1" not in link]
    for graph in (place({"tor-2": 1}, switches=switches, links=links),
                  place({"tor-2": 1, "agg-1": 1})):
        for index in (0, 1):
            apply_graph(machines[index], **graph)
        machines[2].run("down")
    machines.wait_until_healthy(0, 1)
    assert_delivery(machines[0].connect_host(0), machines[1].connect_host(2))
    assert machines.run_health(1)[0] == 0


def test_neighbors_that_started_after_a_move_tell_the_old_instance(machines: Machines) -> None:
    old_graph, graph = place({"tor-2": 1}), place({"tor-2": 2})
    machines.start(old_graph, 0, 1)
    machines.wait_until_healthy(0, 1)
    machines.start(graph, 2)
    apply_graph(machines[0], **graph)
    machines.wait_until_healthy(0, 2)
    for index in (1, 0):
        machines[index].run("down")
    machines.start(graph, 0)
    machines.wait_until_healthy(0, 2)
    machines.start(old_graph, 1)
    wait_until(lambda: "has moved it to machine " + machines[2].address
               in machines.run_health(1)[1])


def test_drain_of_a_link_outlasts_the_move_of_its_switch(machines: Machines) -> None:
    machines.start(place({"tor-2": 1, "agg-1": 2}), 0, 1, 2)
    machines.wait_until_healthy(0, 1, 2)
    machines[2].run("drain", "agg-1:tor-0")
    graph = place({"tor-2": 1, "agg-1": 1})
    assert "drain of agg-1:tor-0" in apply_graph(machines[1], expected_status=3, **graph).stderr
    for index in (0, 1):
        apply_graph(machines[index], **graph)
    machines[2].run("down")
    machines.wait_until_healthy(0, 1)
    assert [warning["switch"] for warning in machines[0].query("health")["warnings"]
            if warning["cause"] == "drained"] == ["tor-0"]


def test_edit_of_the_applied_file_moves_a_switch_that_an_earlier_file_could_not(
        machines: Machines) -> None:
    two_racks = {"switches": SWITCHES, "links": LINKS}
    machines.start(place({"tor-1": 1}) | two_racks, 0, 1)
    machines.wait_until_healthy(0, 1)
    # A file that adds switches moves none.
    for placement in ({"agg-0": 1, "agg-1": 1}, {"agg-1": 1}):
        for index in (0, 1):
            apply_graph(machines[index], **place({"tor-1": 1} | placement))
    assert [row["name"] for row in machines[1].query("status")["switches"]] == ["tor-1", "agg-1"]
    machines.wait_until_healthy(0, 1)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="no side of a partition knows the other's numbers")
def test_two_sides_of_a_partition_give_their_files_different_generations(
        machines: Machines) -> None:
    graph = place({"tor-2": 1})
    machines.start(graph, 0, 1)
    machines.wait_until_healthy(0, 1)
    for link in ("tor-2:agg-0", "tor-2:agg-1"):
        machines[0].run("fault", "cut", link)
    for index in (0, 1):
        apply_graph(machines[index], **graph, hosts=[{"host": 0, "name": f"name-{index}"}])
    if machines[0].query("status")["generation"] == machines[1].query("status")["generation"]:
        pytest.fail("both files have one generation")


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="a drained link is no path")
def test_drained_link_carries_packets_once_all_other_paths_have_failed(machines: Machines) -> None:
    fabric = start_graph(machines[0])
    sender, receiver = fabric.connect_host(0), fabric.connect_host(1)
    fabric.run("drain", "tor-0:agg-0")
    fabric.run("fault", "cut", "tor-0:agg-1")
    receiver.socket.settimeout(3)
    assert_delivery(sender, receiver)


@pytest.mark.xfail(strict=True, raises=TimeoutError,
                   reason="the unreachable ToR may have written the packet")
def test_packet_that_was_sent_to_an_unreachable_tor_follows_its_prefix(machines: Machines) -> None:
    hosts = [{"host": 0, "prefixes": ["10.1.0.0/16"]}]
    fabric = start_graph(machines[0], **THREE_RACKS, hosts=hosts)
    sender, owner = fabric.connect_host(1), fabric.connect_host(2)
    pids = {row["name"]: row["pid"] for row in fabric.query("status")["switches"]}
    # A running ToR would return the packet, since its host is absent.
    os.kill(pids["tor-0"], signal.SIGSTOP)
    sender.send_udp("10.1.0.1", b"packet")
    wait_until(lambda: fabric.get_totals()["accepted"] == 1)
    fabric.run("fault", "kill", "tor-0")
    if not any(link["tx_data_packets"] for link in fabric.query("stats")["links"]):
        pytest.skip("the sender's ToR had noticed the pause, and kept the packet")
    apply_graph(fabric, **THREE_RACKS, hosts=[hosts[0] | {"host": 2}])
    owner.socket.settimeout(3)
    assert owner.receive_udp() == b"packet"
