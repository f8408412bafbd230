"""Namespaces with several host ports. Server N has hosts N % 2 + 4 * (N // 2), and that plus 2."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from harness import wait_until
from namespace_hosts import (ECHO_CLIENT, ECHO_SERVER, REQUIRES_ROOT, add_namespaces,
                             create_namespace, get_namespace, ping, run_in_host, run_ip,
                             start_python)

pytestmark = REQUIRES_ROOT


@pytest.fixture
def rails(start_fabric):
    return start_fabric(rails=2, link_rate="100Mbit")


def get_output_device(namespace, query):
    words = run_ip(namespace, f"route get {query}").split()
    return words[words.index("dev") + 1]


def list_devices(namespace):
    output = subprocess.check_output(["ip", "-json", "-netns", namespace, "link"])
    return [row["ifname"] for row in json.loads(output) if row["ifname"].startswith("eth")]


def count_rules(namespace):
    """Returns the number of routing rules beyond the kernel's three."""
    return len(run_ip(namespace, "rule").splitlines()) - 3


def assert_no_refusals(fabric):
    assert fabric.get_totals()["refused"]["invalid_source"] == 0


def test_each_address_of_a_server_exchanges_data_with_each_of_another(rails):
    addresses = add_namespaces(rails, "server-0", "server-3")
    assert [(row["host"], row["server"]) for row in rails.query("netns", "list")["namespaces"]] == [
        (0, "server-0"), (2, "server-0"), (5, "server-3"), (7, "server-3")]
    assert list_devices(get_namespace(rails, 0)) == ["eth0", "eth1"]
    for server in ("server-0", "server-3"):
        run_in_host(rails, server, "sh", "-c", "echo 1 >/proc/sys/net/ipv4/conf/all/rp_filter")
    with start_python(get_namespace(rails, 5), ECHO_SERVER):
        for destination in addresses[2:]:
            run_in_host(rails, "server-0", sys.executable, "-c", ECHO_CLIENT, destination)
            for source in addresses[:2]:
                ping(rails, "server-0", destination, "-I", source)
    assert_no_refusals(rails)
    assert run_in_host(rails, "server-3", "hostname").stdout == "server-3\n"
    ping(rails, "server-0", "server-3")


@pytest.mark.parametrize("dead_rail", [0, 1])
def test_dead_tor_stops_no_other_rail(rails, dead_rail):
    """The sockets are not bound, and the destinations are in the same pod and in another."""
    addresses = add_namespaces(rails, "server-0", "server-1", "server-2")
    rails.run("fault", "kill", f"tor-0-{dead_rail}")
    for destination in addresses[3 - dead_rail::2]:
        ping(rails, "server-0", destination)
    rails.run("fault", "restart", f"tor-0-{dead_rail}")
    for destination in addresses[2:]:
        ping(rails, "server-0", destination)
    assert_no_refusals(rails)


def test_add_restores_one_port_of_a_server(rails):
    addresses = add_namespaces(rails, "server-0", 7)
    namespace = get_namespace(rails, 2)
    for break_port in (lambda: run_ip(namespace, "link delete eth0"),
                       lambda: run_ip(namespace, "link set eth1 down"),
                       lambda: rails.run("netns", "delete", 0)):
        break_port()
        add_namespaces(rails, "server-0")
        assert sorted(list_devices(namespace)) == ["eth0", "eth1"]
        assert count_rules(namespace) == 3
        for address in addresses[:2]:
            ping(rails, 7, address)
    rails.run("netns", "delete", "server-0")
    assert [row["host"] for row in rails.query("netns", "list")["namespaces"]] == [7]
    assert not Path("/run/netns", namespace).exists()


def test_server_that_cannot_get_all_ports_gets_none(rails):
    rails.connect_host(2)
    rails.run("netns", "add", "server-0", expected_status=3)
    assert rails.query("netns", "list")["namespaces"] == []


@pytest.mark.parametrize("hosts", [(0, 1), (0, 2, 4)], ids=["one_rack", "three_racks"])
def test_attached_namespace_keeps_its_own_routes_and_loses_the_rules(fabric, hosts):
    add_namespaces(fabric, 7)
    with create_namespace() as container:
        run_ip(container, "link add own0 up type veth peer name own1", "link set own1 up",
               "address add 192.0.2.2/24 dev own0", "route add default via 192.0.2.1")
        addresses = add_namespaces(fabric, *hosts, "--attach", container)
        for index, address in enumerate(addresses):
            ping(fabric, 7, address)
            assert get_output_device(container, f"203.0.113.1 from {address}") == "own0"
            assert get_output_device(container, f"198.18.3.3 from {address}") == f"eth{index}"
        fabric.run("netns", "delete", hosts[0])
        ping(fabric, 7, addresses[1])
        assert_no_refusals(fabric)
        fabric.stop()
        assert list_devices(container) == []
        assert count_rules(container) == 0


def test_prefix_leaves_by_the_port_that_has_it(make_fabric):
    fabric = make_fabric()
    fabric.generate(rails=2)
    text = fabric.topology.read_text()
    fabric.topology.write_text(text + "hosts: [{host: 2, prefixes: [10.1.0.0/24]}]\n")
    fabric.start()
    add_namespaces(fabric, "server-0", 7)
    namespace = get_namespace(fabric, 2)
    run_ip(namespace, "address add 10.1.0.5/32 dev lo")
    assert "10.1.0.0/24" not in run_ip(namespace, "route")
    ping(fabric, 7, "10.1.0.5")
    fabric.topology.write_text(text + "hosts: [{host: 0, prefixes: [10.1.0.0/24]}]\n")
    fabric.run("apply", fabric.topology)
    assert get_output_device(namespace, "198.18.3.3 from 10.1.0.5") == "eth0"
    assert count_rules(namespace) == 4
    ping(fabric, 7, "10.1.0.5")
    assert_no_refusals(fabric)
    fabric.run("netns", "delete", 0)
    assert get_output_device(namespace, "10.1.0.6") == "eth1"


def test_ended_container_releases_all_its_ports(rails):
    with create_namespace() as container:
        rows = rails.query("netns", "add", "server-0", "--attach", container)["namespaces"]
    wait_until(lambda: not any(Path("/run/netns", row["namespace"]).exists() for row in rows))


def test_prefix_is_reached_by_the_rail_of_its_owner(make_fabric):
    fabric = make_fabric()
    fabric.generate(rails=2)
    with fabric.topology.open("a") as topology:
        topology.write("hosts: [{host: 5, prefixes: [10.5.0.0/16]},\n"
                       "        {host: 7, prefixes: [10.7.0.0/16]}]\n")
    fabric.start()
    add_namespaces(fabric, "server-0")
    namespace = get_namespace(fabric, 0)
    assert [get_output_device(namespace, f"10.{host}.0.1") for host in (5, 7)] == ["eth0", "eth1"]
    fabric.run("netns", "delete", 2)
    assert "10.7.0.0/16" in run_ip(namespace, "route show dev eth0")


def test_port_that_may_use_all_sources_takes_no_other_rail(make_fabric):
    fabric = make_fabric()
    fabric.generate(rails=2, network6="fd00:5::/48")
    with fabric.topology.open("a") as topology:
        topology.write('hosts: [{host: 0, sources: [0.0.0.0/0, "::/0"]}]\n')
    fabric.start()
    add_namespaces(fabric, "server-0")
    namespace = get_namespace(fabric, 0)
    run_ip(namespace, "address add 10.9.0.1/32 dev lo", "address add 2001:db8::1/128 dev lo")
    for destination, source in (("198.18.3.3", "10.9.0.1"), ("fd00:5:0:301::2", "2001:db8::1")):
        assert get_output_device(namespace, destination) == "eth1"
        assert get_output_device(namespace, f"{destination} from {source}") == "eth0"
