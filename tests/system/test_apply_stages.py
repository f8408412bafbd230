"""One file with several kinds of change, and what a rollback or a killed `suvi apply` leaves."""

import json
import os
import signal
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from graph_fabric import (LINKS, RESTART_SETTINGS, SWITCHES, THREE_RACKS, apply_graph,
                          delay_reconfiguration, read_pid, spawn_apply, start_graph,
                          start_graph_on_two_machines, wait_for_line, write_graph)
from harness import Fabric, StreamClient, assert_delivery, wait_until

MakeFabric = Callable[[], Fabric]
PREFIX_ADDRESS = "10.1.0.1"
PAYLOADS = [b"packet %d" % index for index in range(20)]
LARGER_LAST_RACK: dict[str, Any] = {"switches": SWITCHES | {"tor-1": 2}}


def give_prefix(host: int) -> dict[str, Any]:
    return {"hosts": [{"host": host, "prefixes": ["10.1.0.0/16"]}]}


def send_to_prefix(fabric: Fabric, sender: StreamClient) -> None:
    for payload in PAYLOADS:
        sender.send_udp(PREFIX_ADDRESS, payload)
    wait_until(lambda: fabric.get_totals()["accepted"] >= len(PAYLOADS))


def wait_for_discarded_copy(fabric: Fabric) -> None:
    wait_until(lambda: any(row["discarded"]["host_disconnected"]
                           for row in fabric.query("stats")["switches"]))


def test_prefix_moves_before_the_handovers(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric(), **LARGER_LAST_RACK, **give_prefix(2))
    sender, owner = fabric.connect_host(0), fabric.connect_host(1)
    send_to_prefix(fabric, sender)
    pid_path = delay_reconfiguration(fabric, "tor-1")
    with spawn_apply(fabric, settings=RESTART_SETTINGS, **LARGER_LAST_RACK,
                     **give_prefix(1)) as process:
        read_pid(pid_path)
        try:
            assert [owner.receive_udp() for _ in PAYLOADS] == PAYLOADS
        finally:
            pid_path.unlink()
        process.communicate()
    assert process.returncode == 0


def test_prefix_moves_to_an_added_host_after_the_handovers(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric(), **give_prefix(0))
    former_owner, sender = fabric.connect_host(0), fabric.connect_host(1)
    pid_path = delay_reconfiguration(fabric, "tor-0")
    switches = SWITCHES | {"tor-0": 2}
    write_graph(fabric, switches=switches, **give_prefix(2))
    graph = json.loads(fabric.topology.read_text())
    graph["switches"][0]["host_indexes"] = {1: 2}
    fabric.topology.write_text(json.dumps(graph))
    with fabric.spawn("apply", fabric.topology) as process:
        # tor-1 has its new process.
        read_pid(pid_path)
        try:
            send_to_prefix(fabric, sender)
            assert [former_owner.receive_udp() for _ in PAYLOADS] == PAYLOADS
        finally:
            pid_path.unlink()
    assert process.returncode == 0
    owner = fabric.connect_host(2)
    sender.send_udp(PREFIX_ADDRESS, b"moved")
    assert owner.receive_udp() == b"moved"


@pytest.mark.parametrize("graph", [LARGER_LAST_RACK, THREE_RACKS], ids=["host", "rack"])
def test_packets_follow_the_prefix_of_a_removed_host(make_fabric: MakeFabric,
                                                     graph: dict[str, Any]) -> None:
    fabric = start_graph(make_fabric(), **graph, **give_prefix(2))
    sender, owner = fabric.connect_host(0), fabric.connect_host(1)
    send_to_prefix(fabric, sender)
    wait_for_discarded_copy(fabric)
    apply_graph(fabric, **give_prefix(1))
    assert not any(fabric.get_totals()["unconfirmed"].values())
    assert [owner.receive_udp() for _ in PAYLOADS] == PAYLOADS


@pytest.mark.parametrize("tor", ["tor-0", "tor-1"], ids=["sender", "owner"])
def test_owner_with_packets_is_not_removed_beside_a_dead_tor(make_fabric: MakeFabric,
                                                             tor: str) -> None:
    fabric = start_graph(make_fabric(), **LARGER_LAST_RACK, **give_prefix(2))
    sender, owner = fabric.connect_host(0), fabric.connect_host(1)
    send_to_prefix(fabric, sender)
    wait_for_discarded_copy(fabric)
    fabric.run("fault", "kill", tor)
    assert f"{tor} is dead" in apply_graph(fabric, "--timeout=3s", expected_status=3,
                                           **give_prefix(1)).stderr
    fabric.run("restart", tor)
    apply_graph(fabric, **give_prefix(1))
    assert [owner.receive_udp() for _ in PAYLOADS] == PAYLOADS


def test_prefix_moves_between_lasting_ports_on_several_machines(make_fabric: MakeFabric) -> None:
    default_route = {"host": 1, "prefixes": ["0.0.0.0/0"]}
    first, _, graph = start_graph_on_two_machines(make_fabric, "tor-0", "agg-0",
                                                  hosts=[default_route, *give_prefix(2)["hosts"]])
    larger_graph = graph | {"switches": THREE_RACKS["switches"] | {"tor-2": 2}}
    assert "add the host first" in apply_graph(first, expected_status=3, **larger_graph,
                                               **give_prefix(3)).stderr
    for hosts in ([default_route], give_prefix(0)["hosts"]):
        assert "remove the prefix first" in apply_graph(
            first, expected_status=3, machines=graph["machines"], hosts=hosts).stderr


@pytest.mark.parametrize("graph", [LARGER_LAST_RACK, THREE_RACKS], ids=["host", "rack"])
def test_connected_host_of_a_dead_tor_stays(make_fabric: MakeFabric,
                                            graph: dict[str, Any]) -> None:
    fabric = start_graph(make_fabric(), **graph)
    tor = fabric.query("status")["hosts"][2]["switch"]
    client, receiver = fabric.connect_host(2), fabric.connect_host(0)
    assert_delivery(client, receiver)
    wait_until(lambda: fabric.get_totals()["in_custody"] == 0)
    fabric.run("fault", "kill", tor)
    assert "has a client" in apply_graph(fabric, expected_status=3).stderr
    fabric.run("restart", tor)
    assert_delivery(client, receiver)
    wait_until(lambda: fabric.get_totals()["in_custody"] == 0)
    fabric.run("fault", "kill", tor)
    client.close()
    apply_graph(fabric)


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_removed_switches_return_with_their_state(make_fabric: MakeFabric,
                                                  signal_number: int) -> None:
    graph: dict[str, Any] = {
        "switches": THREE_RACKS["switches"] | {"agg-2": 0, "agg-3": 0},
        "links": [*THREE_RACKS["links"], *(f"tor-{rack}:agg-{index}" for rack in (0, 1)
                                           for index in (2, 3))]}
    fabric = start_graph(make_fabric(), **graph)
    sender = fabric.connect_host(2)
    assert_delivery(sender, fabric.connect_host(0))
    sender.close()
    fabric.run("drain", "agg-2")
    fabric.run("fault", "kill", "agg-3")
    pid_path = delay_reconfiguration(fabric)
    with spawn_apply(fabric) as process:
        read_pid(pid_path)
        process.send_signal(signal_number)
        process.communicate()
    pid_path.unlink()
    if signal_number == signal.SIGKILL:
        apply_graph(fabric, **graph)
    assert fabric.get_switch("agg-2")["is_drained"]
    assert fabric.get_switch("agg-3")["state"] == "dead"
    assert fabric.get_totals()["accepted"] == len(PAYLOADS)
    sender = fabric.connect_host(2)
    assert_delivery(sender, fabric.connect_host(1))
    sender.close()
    wait_until(lambda: not fabric.query("status")["hosts"][2]["is_connected"])
    apply_graph(fabric)
    assert not list(Path(fabric.query("status")["directory"]).glob("agg-[23].*"))


def test_previous_file_follows_a_killed_addition_of_ipv6(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric())
    pid_path = delay_reconfiguration(fabric)
    with spawn_apply(fabric, network6="fd00:5::/48") as process:
        read_pid(pid_path)
        process.kill()
    pid_path.unlink()
    apply_graph(fabric)
    assert not fabric.query("status")["hosts"][0].get("ip6")
    assert_delivery(fabric.connect_host(0), fabric.connect_host(1))


def test_added_host_has_no_counts_of_a_removed_one(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric(), **LARGER_LAST_RACK)
    client, peer = fabric.connect_host(2), fabric.connect_host(0)
    assert_delivery(client, peer)
    assert_delivery(peer, client)
    client.close()
    wait_until(lambda: not fabric.query("status")["hosts"][2]["is_connected"])
    apply_graph(fabric)
    apply_graph(fabric, **LARGER_LAST_RACK)
    row = fabric.query("stats")["hosts"][2]
    assert (row["sent_frames"], row["received_frames"], row["class_sent_packets"]) == (0, 0, {})
    client = fabric.connect_host(2)
    fabric.run("fault", "restart", "tor-1")
    assert_delivery(client, peer)
    assert_delivery(peer, client)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="only a running ToR resets the counters of a port")
def test_host_that_is_added_to_a_dead_tor_has_no_counts(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric(), **LARGER_LAST_RACK)
    client = fabric.connect_host(2)
    assert_delivery(client, fabric.connect_host(0))
    client.close()
    wait_until(lambda: not fabric.query("status")["hosts"][2]["is_connected"])
    apply_graph(fabric)
    fabric.run("fault", "kill", "tor-1")
    apply_graph(fabric, **LARGER_LAST_RACK)
    if frame_count := fabric.query("stats")["hosts"][2]["sent_frames"]:
        pytest.fail(f"the added host has sent_frames={frame_count}")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="status does not ask the port holders")
def test_status_shows_the_connected_host_of_a_dead_tor(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric())
    clients = fabric.connect_host(0), fabric.connect_host(1)
    assert_delivery(*clients)
    fabric.run("fault", "kill", "tor-1")
    status = json.loads(fabric.run("status", "--json", expected_status=None).stdout)
    if not status["hosts"][1]["is_connected"]:
        pytest.fail("is_connected is false")


def test_dead_switch_has_no_queue_in_any_class(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric(), switches={"tor-0": 1, "tor-1": 1, "agg-0": 0},
                         links=["tor-0:agg-0", "agg-0:tor-1"])
    sender, receiver = fabric.connect_host(0), fabric.connect_host(1)
    fabric.run("fault", "set-rate", "agg-0:tor-1", "100kbit")
    for _ in range(50):
        sender.send_udp(receiver.ip, bytes(1400))
    wait_until(lambda: any(fabric.get_link("agg-0", "tor-1")["class_queue_bytes"].values()))
    fabric.run("fault", "kill", "agg-0")
    assert not any(fabric.get_link("agg-0", "tor-1")["class_queue_bytes"].values())


def test_applied_file_follows_each_change(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric())
    for graph in (THREE_RACKS, {"links": LINKS[1:]}):
        apply_graph(fabric, **graph)
        result = fabric.run("apply", fabric.run_directory / "applied.yaml", "--dry-run")
        assert "no differences" in result.stdout


def test_second_hangup_does_not_end_the_rollback(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric())
    pid_path = delay_reconfiguration(fabric)
    with spawn_apply(fabric, settings=RESTART_SETTINGS) as process:
        read_pid(pid_path)
        process.send_signal(signal.SIGHUP)
        wait_for_line(process, "rolling back")
        process.send_signal(signal.SIGHUP)
        assert "previous topology again" in process.communicate()[0]


def test_update_waits_for_a_slow_switch_until_the_timeout(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric(), **give_prefix(0))
    fabric.connect_host(0)
    pid = fabric.get_switch("tor-1")["pid"]
    # The command blocks in its write of this file, before it asks the switch.
    path = Path(fabric.query("status")["directory"], "tor-1.update")
    os.mkfifo(path)
    with spawn_apply(fabric, "--timeout=100s", **give_prefix(1)) as process:
        wait_for_line(process, "tor-0 updated")
        os.kill(pid, signal.SIGSTOP)
        text = path.read_text()
        path.unlink()
        path.write_text(text)
        time.sleep(6)
        os.kill(pid, signal.SIGCONT)
        assert "tor-1 updated" in process.communicate()[0]
    assert process.returncode == 0


def test_rollback_may_take_longer_than_the_timeout(make_fabric: MakeFabric) -> None:
    # Each of the three switches is watched for 2 s.
    settings = {"probe_period": "200ms"}
    fabric = start_graph(make_fabric(), settings=settings)
    pid_path = delay_reconfiguration(fabric)
    with spawn_apply(fabric, "--timeout=5s", settings=settings | RESTART_SETTINGS) as process:
        read_pid(pid_path)
        process.terminate()
        assert "previous topology again" in process.communicate()[0]


def test_packets_that_a_hung_client_has_not_taken_follow_their_prefix(
        make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric(), **THREE_RACKS, **give_prefix(0))
    former_owner, sender, owner = (fabric.connect_host(index) for index in range(3))
    payloads: list[bytes] = []
    while fabric.query("stats")["hosts"][0]["blocked_writes"] == 0:
        for _ in range(20):
            payloads.append(len(payloads).to_bytes(1400, "big"))
            sender.send_udp(PREFIX_ADDRESS, payloads[-1])
    apply_graph(fabric, **THREE_RACKS, **give_prefix(2))
    index = payloads.index(owner.receive_udp())
    assert [owner.receive_udp() for _ in payloads[index + 1:]] == payloads[index + 1:]
    sender.send_udp(former_owner.ip, b"end")
    assert list(iter(former_owner.receive_udp, b"end")) == payloads[:index]
