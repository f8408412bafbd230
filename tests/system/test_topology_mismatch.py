"""Machines whose topology files have different racks or hosts."""

import ipaddress
import json
from collections.abc import Callable

import pytest

from harness import LOOPBACK_ADDRESSES, Fabric, assert_delivery, wait_until

# A ToR's name, machine index and host count.
Rack = tuple[str, int, int]

COMMON_RACKS = [("tor-a", 0, 1), ("tor-b", 1, 1), ("tor-c", 2, 1)]
MACHINE_ADDRESSES = [str(ipaddress.ip_address(LOOPBACK_ADDRESSES[0]) - (1 << 22)),
                     *LOOPBACK_ADDRESSES]


def start_machines(make_fabric: Callable[[], Fabric], *rack_lists: list[Rack]) -> list[Fabric]:
    """Starts machine N with rack_lists[N]. Its ToRs link to agg-N, and that to agg-(N + 1)."""
    machines = [make_fabric() for _ in rack_lists]
    for machine, address, racks in zip(machines, MACHINE_ADDRESSES, rack_lists):
        aggs = [(f"agg-{index}", index, 0) for index in range(len(machines))]
        switches = [{"name": name, "machine": MACHINE_ADDRESSES[index],
                     "port": machines[0].base_port + offset} | ({"hosts": count} if count else {})
                    for offset, (name, index, count) in enumerate(aggs + racks)]
        links = [*(f"agg-{index - 1}:agg-{index}" for index in range(1, len(machines))),
                 *(f"{name}:agg-{index}" for name, index, _ in racks)]
        machine.topology.write_text(json.dumps({
            "version": 1, "defaults": {"link_rate": "10Mbit", "host_link_rate": "10Mbit"},
            "switches": switches, "links": links}))
        machine.start("--machine", address, "--no-wait", settings={"hold_timeout": "1s"})
    return machines


def wait_for_problem(machine: Fabric, cause: str, text: str) -> None:
    def has_problem() -> bool:
        health = json.loads(machine.run("health", "--json", expected_status=None).stdout)
        return any(problem["cause"] == cause and text in problem["detail"]
                   for problem in health["problems"])
    wait_until(has_problem)


def count_given_up(machine: Fabric, reason: str) -> int:
    totals = machine.get_totals()
    return totals["dropped"][reason] + totals["unconfirmed"][reason]


def test_another_rack_at_one_position_keeps_links_down(make_fabric: Callable[[], Fabric]) -> None:
    new_racks = [*COMMON_RACKS, ("tor-new", 1, 1), ("tor-last", 0, 1)]
    first, second, outdated = start_machines(
        make_fabric, new_racks, new_racks, [*COMMON_RACKS, ("tor-old", 2, 1)])
    for machine in (second, outdated):
        wait_for_problem(machine, "link_down", "switch_labels differs: the first 4 racks")
    assert_delivery(first.connect_host(0), second.connect_host(3), packet_count=200)


def test_racks_at_one_position_do_not_meet_through_a_machine_without_either(
        make_fabric: Callable[[], Fabric]) -> None:
    first, _, third = start_machines(make_fabric, [*COMMON_RACKS, ("tor-new", 0, 1)], COMMON_RACKS,
                                     [*COMMON_RACKS, ("tor-old", 2, 1)])
    pairs = [(first.connect_host(0), first.connect_host(3)),
             (third.connect_host(2), third.connect_host(3))]
    assert_delivery(pairs[0][0], pairs[1][0])
    for sender, receiver in 50 * pairs:
        assert_delivery(sender, receiver, packet_count=2)


def test_packets_from_a_rack_that_the_destination_lacks_are_counted(
        make_fabric: Callable[[], Fabric]) -> None:
    new_racks = [*COMMON_RACKS, ("tor-new", 0, 1)]
    first, second, outdated = start_machines(make_fabric, new_racks, new_racks, COMMON_RACKS)
    sender = first.connect_host(3)
    sender.send_udp(outdated.connect_host(2).ip, b"packet")
    wait_until(lambda: count_given_up(first, "hold_timeout") == 1)
    assert_delivery(sender, second.connect_host(1))
    wait_for_problem(first, "topology_mismatch", "another topology than agg-2")
    wait_for_problem(outdated, "topology_mismatch", "3 racks and 3 hosts here, 4 and 4 there")


def test_packets_to_a_host_that_its_tor_lacks_are_counted(
        make_fabric: Callable[[], Fabric]) -> None:
    new_racks = [*COMMON_RACKS[:2], ("tor-c", 2, 2)]
    first, _, outdated = start_machines(make_fabric, new_racks, new_racks, COMMON_RACKS)
    sender, receiver = first.connect_host(0), outdated.connect_host(2)
    assert_delivery(sender, receiver)
    sender.send_udp(str(ipaddress.ip_address(receiver.ip) + 1), b"packet")
    wait_for_problem(first, "topology_mismatch", "3 racks and 4 hosts here, 3 and 3 there")
    wait_until(lambda: count_given_up(first, "host_disconnected") == 1)


def assert_packets_are_given_up(source: Fabric, destination: Fabric) -> None:
    """Sends from host 1 of `source` to host 3, which `destination` must not deliver to."""
    sender, receiver = source.connect_host(1), destination.connect_host(3)
    for expected_count in range(1, 6):
        sender.send_udp(receiver.ip, b"packet")
        wait_until(lambda: count_given_up(source, "hold_timeout") == expected_count
                   or destination.get_totals()["delivered"])
        assert destination.get_totals()["delivered"] == 0


@pytest.mark.parametrize("other_racks", [COMMON_RACKS, [("tor-a", 1, 1), ("tor-b", 1, 1),
                                                        ("tor-c", 1, 1)]],
                         ids=["beside_other_racks", "alone_on_its_machine"])
def test_tor_on_another_machine_than_in_the_senders_file_gets_no_packet(
        make_fabric: Callable[[], Fabric], other_racks: list[Rack]) -> None:
    new_racks = [*other_racks, ("tor-moved", 0, 1)]
    first, second, outdated = start_machines(make_fabric, new_racks, new_racks,
                                             [*other_racks, ("tor-moved", 2, 1)])
    first.run("fault", "kill", "tor-moved")
    assert_packets_are_given_up(second, outdated)
    wait_for_problem(second, "topology_mismatch", "on another machine than its file names")


def test_tors_on_distant_machines_with_other_racks_get_no_packet(
        make_fabric: Callable[[], Fabric]) -> None:
    racks = [*COMMON_RACKS, ("tor-d", 3, 1)]
    machines = start_machines(make_fabric, *([*racks, ("tor-moved", index, 1)]
                                             for index in (0, 0, 3, 3)))
    for machine in machines[1:3]:
        wait_for_problem(machine, "topology_mismatch", "two running instances of tor-moved")
    receivers = [machines[index].connect_host(4) for index in (0, 3)]
    for index in (1, 2):
        machines[index].connect_host(index).send_udp(receivers[0].ip, b"packet")
        wait_until(lambda: count_given_up(machines[index], "hold_timeout") == 1)
    assert [machine.get_totals()["delivered"] for machine in machines] == 4 * [0]


def start_tor_on_two_machines(make_fabric: Callable[[], Fabric]) -> list[Fabric]:
    """Machines 0 and 3 both run tor-moved and no other rack, as their neighbors' files say."""
    racks = [("tor-a", 1, 1), ("tor-b", 1, 1), ("tor-c", 2, 1)]
    return start_machines(make_fabric, *([*racks, ("tor-moved", index, 1)]
                                         for index in (0, 0, 3, 3)))


def test_tor_that_runs_on_two_machines_is_reported(make_fabric: Callable[[], Fabric]) -> None:
    first, second, _, outdated = machines = start_tor_on_two_machines(make_fabric)
    for machine in machines:
        wait_for_problem(machine, "topology_mismatch", "two running instances of tor-moved")
    outdated.run("fault", "kill", "tor-moved")
    wait_until(lambda: second.run("health", expected_status=None).returncode == 0)
    assert_delivery(second.connect_host(1), first.connect_host(3))


def test_second_machine_with_the_same_racks_gets_no_packet(
        make_fabric: Callable[[], Fabric]) -> None:
    first, second, _, outdated = start_tor_on_two_machines(make_fabric)
    first.run("fault", "kill", "tor-moved")
    assert_packets_are_given_up(second, outdated)
    wait_for_problem(second, "topology_mismatch", "on another machine than its file names")


def start_moved_machine(make_fabric: Callable[[], Fabric]) -> list[Fabric]:
    """Machines 0 and 3 both run tor-moved and agg-moved. Machine 1 names 0, and 2 names 3."""
    machines = [make_fabric() for _ in range(4)]
    for machine, address, moved_index in zip(machines, MACHINE_ADDRESSES, (0, 0, 3, 3)):
        placements = {"tor-a": 1, "tor-b": 2, "tor-moved": moved_index,
                      "agg-a": 1, "agg-b": 2, "agg-moved": moved_index}
        switches = [{"name": name, "machine": MACHINE_ADDRESSES[index],
                     "port": machines[0].base_port + offset} | ({"hosts": 1} if offset < 3 else {})
                    for offset, (name, index) in enumerate(placements.items())]
        links = ["tor-a:agg-a", "tor-b:agg-b", "tor-moved:agg-moved", "agg-a:agg-b",
                 "agg-a:agg-moved", "agg-b:agg-moved"]
        # On slow links, the two instances of agg-moved use up the map's budget.
        machine.topology.write_text(json.dumps({
            "version": 1, "defaults": {"link_rate": "1Mbit", "host_link_rate": "10Mbit"},
            "switches": switches, "links": links}))
        machine.start("--machine", address, "--no-wait",
                      settings={"hold_timeout": "1s", "probe_period": "20ms"})
    return machines


def test_machine_that_runs_at_two_addresses_gets_no_packet_until_one_stops(
        make_fabric: Callable[[], Fabric]) -> None:
    old, first, second, new = machines = start_moved_machine(make_fabric)
    for machine in (first, second):
        wait_for_problem(machine, "topology_mismatch", "two running instances of tor-moved")
    hosts = [machine.connect_host(host) for machine, host in zip(machines, (2, 0, 1, 2))]
    for pairs in ([(1, 0), (2, 0)], [(0, 1), (3, 1)]):
        for sender, receiver in 20 * pairs:
            hosts[sender].send_udp(hosts[receiver].ip, b"packet")
        for sender, _ in pairs:
            wait_until(lambda: (totals := machines[sender].get_totals())["accepted"] == 20
                       and totals["in_custody"] == 0)
            assert count_given_up(machines[sender], "hold_timeout") == 20, [
                machine.get_totals() for machine in machines]
    assert [machine.get_totals()["delivered"] for machine in machines] == 4 * [0]
    assert_delivery(hosts[1], hosts[2])

    old.run("down")
    wait_until(lambda: second.run("health", expected_status=None).returncode == 0
               and first.run("ping", "0", "2", expected_status=None).returncode == 0)
    assert_delivery(hosts[1], hosts[3], packet_count=100)
