"""Namespace hosts across `suvi apply` and `suvi restart`."""

import json
import subprocess
import sys
import time
from pathlib import Path

import pytest

from graph_fabric import THREE_RACKS, apply_graph, start_graph, wait_for_line, write_graph
from harness import TIMEOUT_S, Fabric, assert_delivery, format_settings, wait_until
from namespace_hosts import REQUIRES_ROOT, add_namespaces, get_namespace, run_in_host, run_ip
from namespace_sockets import open_udp_socket, receive_numbers, send_numbers
from tap_faults import read_link_speed

pytestmark = REQUIRES_ROOT

RESOLVER = """
import socket, sys
print(socket.gethostbyname("store"), flush=True)
sys.stdin.read()
print(socket.gethostbyname("store"))
"""


def write_hosts(fabric: Fabric, hosts: str, **shape: object) -> None:
    fabric.generate(**shape)
    with fabric.topology.open("a") as topology:
        topology.write(f"hosts: {hosts}\n")


def apply_topology(fabric: Fabric) -> None:
    fabric.run("apply", fabric.topology, *format_settings())


def test_running_program_resolves_the_applied_names(make_fabric) -> None:
    fabric = make_fabric()
    write_hosts(fabric, "[{host: 7, name: store}]")
    fabric.start()
    add_namespaces(fabric, 0)
    with fabric.spawn("netns", "exec", 0, sys.executable, "-c", RESOLVER, stdin=subprocess.PIPE,
                      stdout=subprocess.PIPE) as program:
        assert program.stdout.readline() == "198.18.3.3\n"
        write_hosts(fabric, "[{host: 1, name: store}]")
        apply_topology(fabric)
        assert program.communicate(timeout=TIMEOUT_S)[0] == "198.18.0.3\n"


def test_higher_rate_and_route_of_a_lost_prefix_follow_the_tor(make_fabric) -> None:
    fabric = make_fabric()
    write_hosts(fabric, "[{host: 0, prefixes: [192.0.2.0/24]}]", host_link_rate="5Mbit")
    fabric.start()
    add_namespaces(fabric, 0)
    namespace, old_pid = get_namespace(fabric, 0), fabric.get_switch("tor-0-0")["pid"]
    config_path = Path(fabric.query("status")["directory"], "tor-0-0.json")
    addresses = json.loads(config_path.read_text())["addresses"]

    def list_changes() -> list[bool]:
        return [read_link_speed(namespace) == 10, "192.0.2.0/24" in run_ip(namespace, "route")]

    write_hosts(fabric, "[{host: 7, prefixes: [192.0.2.0/24]}]", host_link_rate="10Mbit")
    with fabric.spawn("apply", fabric.topology, *format_settings()) as command:
        while command.poll() is None:
            has_rate, has_route = list_changes()
            assert not has_rate or fabric.get_switch("tor-0-0")["pid"] != old_pid
            assert not has_route or json.loads(config_path.read_text())["addresses"] != addresses
    assert command.returncode == 0
    wait_until(lambda: list_changes() == [True, True])


def test_packet_for_an_absent_host_does_not_block_a_prefix_move(make_fabric) -> None:
    fabric = make_fabric()
    settings = {"hold_timeout": "300s"}
    write_hosts(fabric, "[{host: 0, prefixes: [192.0.2.0/24]}]")
    fabric.start(settings=settings)
    add_namespaces(fabric, 0)
    fabric.connect_host(5).close()
    fabric.connect_host(2).send_udp(fabric.query("status")["hosts"][5]["ip"], b"held")
    wait_until(lambda: fabric.get_totals()["accepted"] > 0)
    write_hosts(fabric, "[{host: 7, prefixes: [192.0.2.0/24]}]")
    fabric.run("apply", fabric.topology, *format_settings(settings), "--timeout=300s")
    assert "192.0.2.0/24" in run_ip(get_namespace(fabric, 0), "route")
    assert fabric.connect_host(5).receive_udp() == b"held"


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_namespace_gets_no_route_to_a_prefix_whose_packets_are_on_their_way(
        make_fabric, is_interrupted: bool) -> None:
    fabric = make_fabric()

    def write_topology(owner: int) -> None:
        write_graph(fabric, hosts=[{"host": owner, "prefixes": ["192.0.2.0/24"]}])
        graph = json.loads(fabric.topology.read_text())
        graph["switches"][0]["host_link_rate"] = "4kbit"
        fabric.topology.write_text(json.dumps(graph))

    write_topology(0)
    fabric.run("up", fabric.topology)
    add_namespaces(fabric, 0)
    sender = fabric.connect_host(1)
    # They take 46 s on the link of host 0.
    for _ in range(16):
        sender.send_udp("192.0.2.1", bytes(1400))
    wait_until(lambda: fabric.get_totals()["accepted"] == 16)
    write_topology(1)
    with fabric.spawn("apply", fabric.topology, "--timeout", "300s" if is_interrupted else "1s",
                      stdout=subprocess.PIPE) as command:
        if is_interrupted:
            wait_for_line(command, "tor-0 updated")
            command.terminate()
        command.communicate(timeout=TIMEOUT_S)
    assert command.returncode != 0
    assert "192.0.2.0/24" not in run_ip(get_namespace(fabric, 0), "route")


def test_packets_for_a_device_that_is_down_follow_their_prefix(make_fabric) -> None:
    fabric = start_graph(make_fabric(), hosts=[{"host": 0, "prefixes": ["192.0.2.0/24"]}],
                         **THREE_RACKS)
    add_namespaces(fabric, 0)
    sender, owner = fabric.connect_host(1), fabric.connect_host(2)
    run_ip(get_namespace(fabric, 0), "link set eth0 down")
    payloads = [b"packet %d" % index for index in range(20)]
    for payload in payloads:
        sender.send_udp("192.0.2.1", payload)
    wait_until(lambda: fabric.query("stats")["hosts"][0]["blocked_writes"] > 0)
    apply_graph(fabric, hosts=[{"host": 2, "prefixes": ["192.0.2.0/24"]}], **THREE_RACKS)
    assert [owner.receive_udp() for _ in payloads] == payloads


def test_server_sends_from_a_prefix_while_that_changes_the_port(make_fabric) -> None:
    fabric = make_fabric()
    write_hosts(fabric, "[{host: 2, prefixes: [10.1.0.0/24]}]", rails=2)
    fabric.start()
    add_namespaces(fabric, "server-0", 7)
    run_ip(get_namespace(fabric, 2), "address add 10.1.0.5/32 dev lo")
    with (open_udp_socket(get_namespace(fabric, 2), "10.1.0.5") as sender,
          open_udp_socket(get_namespace(fabric, 7))):
        for owner in (0, 2, 0):
            write_hosts(fabric, f"[{{host: {owner}, prefixes: [10.1.0.0/24]}}]", rails=2)
            with fabric.spawn("apply", fabric.topology, *format_settings()) as command:
                while command.poll() is None:
                    send_numbers(sender, "198.18.3.3", [0])
                    time.sleep(0.001)
            assert command.returncode == 0
    assert fabric.get_totals()["refused"]["invalid_source"] == 0


def test_restored_device_follows_a_later_rate(fabric: Fabric) -> None:
    add_namespaces(fabric, 0)
    run_in_host(fabric, 0, "ip", "link", "delete", "eth0")
    fabric.generate(host_link_rate="20Mbit")
    apply_topology(fabric)
    add_namespaces(fabric, 0)
    assert read_link_speed(get_namespace(fabric, 0)) == 20
    fabric.generate()
    apply_topology(fabric)
    wait_until(lambda: read_link_speed(get_namespace(fabric, 0)) == 10)


def test_packets_wait_for_a_device_that_was_deleted_before_a_tor_crash(start_fabric) -> None:
    fabric = start_fabric(settings={"hold_timeout": "30s"})
    [address] = add_namespaces(fabric, 0)
    run_in_host(fabric, 0, "ip", "link", "delete", "eth0")
    fabric.run("fault", "restart", "tor-0-0")
    with open_udp_socket(get_namespace(fabric, 0)) as receiver:
        fabric.connect_host(1).send_udp(address, b"\x05")
        assert not fabric.query("status")["hosts"][0]["is_connected"]
        add_namespaces(fabric, 0)
        assert receive_numbers(receiver, 1) == [5]


def test_restart_keeps_the_client_of_a_port_that_add_has_just_recorded(fabric: Fabric) -> None:
    sender, receiver = fabric.connect_host(0), fabric.connect_host(7)
    add_namespaces(fabric, 1)
    # As `suvi netns add 0` leaves it until the ToR has refused.
    record_path = fabric.run_directory / "fabric/h0.tap"
    record_path.write_text(record_path.with_name("h1.tap").read_text())
    try:
        fabric.run("restart", "tor-0-0")
    finally:
        record_path.unlink()
    assert_delivery(sender, receiver)


def test_restart_keeps_the_port_of_a_namespace_without_a_name(fabric: Fabric) -> None:
    [address] = add_namespaces(fabric, 0)
    with open_udp_socket(get_namespace(fabric, 0)) as receiver:
        subprocess.run(["ip", "netns", "delete", get_namespace(fabric, 0)], check=True)
        fabric.run("restart", "tor-0-0")
        fabric.connect_host(7).send_udp(address, b"\x05")
        assert receive_numbers(receiver, 1) == [5]


def test_packet_to_an_absent_rack_does_not_go_to_the_gateway_host(make_fabric) -> None:
    fabric = make_fabric()
    write_hosts(fabric, "[{host: 0, prefixes: [0.0.0.0/0, 198.18.3.128/25]}]", pods=1,
                tors_per_pod=3)
    fabric.start()
    gateway, sender = fabric.connect_host(0), fabric.connect_host(1)
    for address in ("198.18.3.2", "198.18.3.130", "198.18.4.2"):
        sender.send_udp(address, address.encode())
    assert {gateway.receive_udp() for _ in range(2)} == {b"198.18.3.130", b"198.18.4.2"}
    assert fabric.get_totals()["dropped"]["no_such_host"] == 1
