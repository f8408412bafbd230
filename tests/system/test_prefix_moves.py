"""A prefix moves while the ToR of its previous owner is dead, or between two machines."""

import select
from collections.abc import Callable
from typing import Any

import pytest

from graph_fabric import (RESTART_SETTINGS, THREE_RACKS, apply_graph, delay_reconfiguration,
                          read_pid, spawn_apply, start_graph, start_graph_on_two_machines)
from harness import Fabric, wait_until

PREFIX_ADDRESS = "10.1.0.1"
PREVIOUS_HOSTS, MOVED_HOSTS = ([{"host": host, "prefixes": ["10.1.0.0/16"]}] for host in (0, 1))


def count_invalid_sources(fabric: Fabric) -> int:
    return fabric.get_totals()["refused"]["invalid_source"]


@pytest.mark.parametrize("restart_count", [0, 2])
def test_new_owner_can_reply_before_its_machine_applies(make_fabric: Callable[[], Fabric],
                                                        restart_count: int) -> None:
    first, second, graph = start_graph_on_two_machines(
        make_fabric, "tor-0", "tor-2", "agg-0", hosts=PREVIOUS_HOSTS)
    apply_graph(first, hosts=MOVED_HOSTS, **graph)
    client, owner = first.connect_host(2), second.connect_host(1)
    client.send_udp(PREFIX_ADDRESS, b"request")
    assert owner.receive_udp() == b"request"
    for _ in range(restart_count):
        second.run("restart", "tor-1")
    for owner.ip in ("10.1.0.2", PREFIX_ADDRESS):
        owner.send_udp(client.ip, owner.ip.encode())
    wait_until(lambda: count_invalid_sources(second) + second.get_totals()["accepted"] == 2)
    assert count_invalid_sources(second) == 1
    assert client.receive_udp() == PREFIX_ADDRESS.encode()


def test_prefix_can_reply_between_the_applies_of_two_machines(
        make_fabric: Callable[[], Fabric]) -> None:
    first, second, graph = start_graph_on_two_machines(
        make_fabric, "tor-0", "agg-0", hosts=PREVIOUS_HOSTS)
    apply_graph(first, hosts=MOVED_HOSTS, **graph)
    owners = {host.socket: host for host in (first.connect_host(0), second.connect_host(1))}
    client = second.connect_host(2)
    client.send_udp(PREFIX_ADDRESS, b"request")
    owner = owners[select.select(list(owners), [], [], 30)[0][0]]
    owner.ip = PREFIX_ADDRESS
    owner.send_udp(client.ip, owner.receive_udp())
    wait_until(lambda: count_invalid_sources(first) or select.select([client.socket], [], [], 0)[0])
    assert count_invalid_sources(first) == 0
    assert client.receive_udp() == b"request"


def test_previous_owner_is_updated_first_and_can_answer_an_earlier_packet(
        make_fabric: Callable[[], Fabric]) -> None:
    # The reply has 10 probe periods.
    settings = {"probe_period": "400ms"}
    fabric = start_graph(make_fabric(), settings=settings, hosts=MOVED_HOSTS)
    client, owner = fabric.connect_host(0), fabric.connect_host(1)
    client.send_udp(PREFIX_ADDRESS, b"request")
    assert owner.receive_udp() == b"request"
    owner.ip = PREFIX_ADDRESS
    with spawn_apply(fabric, settings=settings, hosts=PREVIOUS_HOSTS) as process:
        assert process.stdout
        updates = (line for line in process.stdout if line.endswith(" updated\n"))
        assert [next(updates), next(updates)] == ["tor-1 updated\n", "tor-0 updated\n"]
        fabric.run("status")
        owner.send_udp(client.ip, b"reply")
        assert client.receive_udp() == b"reply"
    owner.send_udp(client.ip, b"revoked")
    wait_until(lambda: count_invalid_sources(fabric) == 1)


def test_stored_input_of_a_dead_tor_outlasts_the_move_of_its_prefix(
        make_fabric: Callable[[], Fabric]) -> None:
    settings = {"ingress_buffer": "16", "hold_buffer": "16"}
    fabric = start_graph(make_fabric(), settings=settings, hosts=PREVIOUS_HOSTS)
    sender, receiver_ip = fabric.connect_host(0), fabric.query("status")["hosts"][1]["ip"]
    sender.ip = PREFIX_ADDRESS
    # The ToR stores all frames with one read, and accepts only those that fit its buffers.
    frame = sender.build_udp_frame(receiver_ip, b"packet")
    sender.socket.sendall(100 * (len(frame).to_bytes(4, "big") + frame))
    wait_until(lambda: fabric.get_totals()["accepted"] > 0)
    fabric.run("fault", "kill", "tor-0")
    apply_graph(fabric, settings=settings, hosts=MOVED_HOSTS)
    fabric.run("restart", "tor-0")
    receiver = fabric.connect_host(1)
    assert [receiver.receive_udp() for _ in range(100)] == 100 * [b"packet"]
    assert count_invalid_sources(fabric) == 0
    sender.close()
    sender = fabric.connect_host(0)
    sender.send_frame(frame)
    wait_until(lambda: count_invalid_sources(fabric) == 1)


def test_stored_input_of_a_dead_tor_outlasts_a_rollback(make_fabric: Callable[[], Fabric]) -> None:
    settings = {"ingress_buffer": "16", "hold_buffer": "16"}
    fabric = start_graph(make_fabric(), settings=settings, hosts=PREVIOUS_HOSTS)
    sender, receiver_ip = fabric.connect_host(1), fabric.query("status")["hosts"][0]["ip"]
    sender.ip = PREFIX_ADDRESS
    pid_path = delay_reconfiguration(fabric)
    with spawn_apply(fabric, settings=settings | RESTART_SETTINGS, hosts=MOVED_HOSTS) as process:
        # tor-1 has the new file.
        read_pid(pid_path)
        frame = sender.build_udp_frame(receiver_ip, b"packet")
        sender.socket.sendall(100 * (len(frame).to_bytes(4, "big") + frame))
        wait_until(lambda: fabric.get_totals()["accepted"] > 0)
        fabric.run("fault", "kill", "tor-1")
        process.terminate()
        assert "previous topology again" in process.communicate()[0]
    fabric.run("restart", "tor-1")
    receiver = fabric.connect_host(0)
    wait_until(lambda: count_invalid_sources(fabric) + fabric.get_totals()["accepted"] == 100)
    assert count_invalid_sources(fabric) == 0
    assert [receiver.receive_udp() for _ in range(100)] == 100 * [b"packet"]
    sender = fabric.connect_host(1)
    sender.send_frame(frame)
    wait_until(lambda: count_invalid_sources(fabric) == 1)


def test_listed_source_is_permitted_wherever_it_is_routed(
        make_fabric: Callable[[], Fabric]) -> None:
    first, second, graph = start_graph_on_two_machines(make_fabric, "tor-0", "agg-0",
                                                       hosts=PREVIOUS_HOSTS)
    hosts, receiver = [first.connect_host(0), second.connect_host(1)], second.connect_host(2)
    prefixes = ["10.1.0.0/16"]
    for host in hosts:
        host.ip = PREFIX_ADDRESS
    for owner in (0, 1):
        for machine in (second, first):
            apply_graph(machine, **graph, hosts=[{"host": owner, "prefixes": prefixes},
                                                 {"host": 1 - owner, "sources": prefixes}])
            for host in hosts:
                host.send_udp(receiver.ip, b"permitted")
                assert receiver.receive_udp() == b"permitted"
    assert "sources: [10.1.0.0/16]" in (first.run_directory / "applied.yaml").read_text()
    assert "- source 10.1.0.0/16 of host 0" in apply_graph(first, hosts=MOVED_HOSTS, **graph).stdout
    hosts[0].send_udp(receiver.ip, b"revoked")
    wait_until(lambda: count_invalid_sources(first) == 1)


def test_source_covers_no_address_of_a_rack(make_fabric: Callable[[], Fabric]) -> None:
    fabric = start_graph(make_fabric(), hosts=[{"host": 0, "sources": ["0.0.0.0/0"]}])
    sender, receiver = fabric.connect_host(0), fabric.connect_host(1)
    for sender.ip in (receiver.ip, "127.0.0.1", "224.0.0.1", PREFIX_ADDRESS):
        sender.send_udp(receiver.ip, sender.ip.encode())
    assert receiver.receive_udp() == PREFIX_ADDRESS.encode()
    assert count_invalid_sources(fabric) == 3


@pytest.mark.parametrize("sender_index", [1, 2], ids=["new_owners_rack", "other_rack"])
def test_packets_for_a_disconnected_host_follow_its_prefix(make_fabric: Callable[[], Fabric],
                                                           sender_index: int) -> None:
    graph: dict[str, Any] = THREE_RACKS | {"switches": THREE_RACKS["switches"] | {"tor-1": 2}}
    fabric = start_graph(make_fabric(), hosts=PREVIOUS_HOSTS, **graph)
    sender, new_owner = fabric.connect_host(sender_index + 1), fabric.connect_host(1)
    former_ip = fabric.query("status")["hosts"][0]["ip"]
    payloads = [b"packet %d" % index for index in range(200)]
    for payload in payloads[:100]:
        sender.send_udp(PREFIX_ADDRESS, payload)
        sender.send_udp(former_ip, payload)
    wait_until(lambda: fabric.get_totals()["accepted"] == 200)
    apply_graph(fabric, hosts=MOVED_HOSTS, **graph)
    for payload in payloads[100:]:
        sender.send_udp(PREFIX_ADDRESS, payload)
    assert [new_owner.receive_udp() for _ in payloads] == payloads
    former_owner = fabric.connect_host(0)
    assert [former_owner.receive_udp() for _ in range(100)] == payloads[:100]
    wait_until(lambda: (totals := fabric.get_totals())["confirmed"] == totals["delivered"] == 300)
