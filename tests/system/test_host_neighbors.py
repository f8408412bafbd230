"""A namespace and its ToR lose no packet over each other's MAC addresses."""

import pytest

from harness import Fabric, format_settings, wait_until
from namespace_hosts import REQUIRES_ROOT, add_namespaces, get_namespace, ping, run_ip
from namespace_sockets import open_udp_socket, receive_numbers, send_numbers

pytestmark = REQUIRES_ROOT


def assert_delivery_after_pause(fabric: Fabric, tor: str, source: int, destination: int) -> None:
    [address] = add_namespaces(fabric, destination)
    with (open_udp_socket(get_namespace(fabric, source)) as sender,
          open_udp_socket(get_namespace(fabric, destination)) as receiver):
        fabric.run("fault", "pause", tor)
        # The default unres_qlen_bytes holds about 90 of them.
        send_numbers(sender, address, range(300))
        fabric.run("fault", "resume", tor)
        for number in range(300):
            assert receive_numbers(receiver, 1) == [number]


@pytest.mark.parametrize("destination", [1, 7])
def test_first_datagrams_survive_a_tor_pause(fabric: Fabric, destination: int) -> None:
    add_namespaces(fabric, 0)
    assert_delivery_after_pause(fabric, "tor-0-0", 0, destination)


def test_first_datagrams_to_an_applied_host_survive_a_tor_pause(start_fabric) -> None:
    shape = {"pods": 1, "tors_per_pod": 1}
    fabric = start_fabric(**shape)
    add_namespaces(fabric, 0)
    fabric.generate(hosts_per_rack=3, **shape)
    fabric.run("apply", fabric.topology, *format_settings())
    assert_delivery_after_pause(fabric, "tor-0-0", 0, 2)


@pytest.mark.parametrize("backlog_count", [0, 500])
def test_host_that_changes_its_mac_address_keeps_receiving(fabric: Fabric,
                                                           backlog_count: int) -> None:
    sender_address, address = add_namespaces(fabric, 0, 7)
    namespace = get_namespace(fabric, 7)
    with (open_udp_socket(get_namespace(fabric, 0)) as sender,
          open_udp_socket(namespace) as receiver):
        ping(fabric, 0, address)
        # Those that wait in the qdisc keep the old source address.
        send_numbers(receiver, sender_address, range(backlog_count))
        run_ip(namespace, "link set dev eth0 address 02:00:00:00:00:22")
        assert receive_numbers(sender, backlog_count) == list(range(backlog_count))
        send_numbers(sender, address, range(20))
        assert receive_numbers(receiver, 20) == list(range(20))


@pytest.mark.parametrize("changes", [
    ["link set dev eth0 address 02:00:00:00:00:22"],
    ["link set dev eth0 down", "link set dev eth0 up"],
    ["address flush dev eth0", "address add 198.18.0.2/24 dev eth0"],
], ids=["address", "down", "flush"])
def test_neighbor_entries_return_after_a_change_of_the_device(fabric: Fabric,
                                                              changes: list[str]) -> None:
    add_namespaces(fabric, 0)
    namespace = get_namespace(fabric, 0)
    run_ip(namespace, *changes)
    wait_until(lambda: run_ip(namespace, "neighbor").count("PERMANENT") == 2)
    assert_delivery_after_pause(fabric, "tor-0-0", 0, 1)


def test_datagrams_wait_for_a_paused_tor_without_neighbor_entries(fabric: Fabric) -> None:
    _, address = add_namespaces(fabric, 0, 1)
    namespace = get_namespace(fabric, 0)
    with open_udp_socket(namespace) as sender:
        fabric.run("fault", "pause", "tor-0-0")
        # The resolution cannot fail, however long the machine stalls.
        run_ip(namespace, "neighbor flush dev eth0 nud permanent",
               "ntable change name arp_cache dev eth0 mcast_probes 1000")
        send_numbers(sender, address, range(300))
        fabric.run("fault", "resume", "tor-0-0")
        wait_until(lambda: fabric.get_totals()["delivered"] >= 300)


def test_add_restores_ecn_on_the_route_of_the_rack(fabric: Fabric) -> None:
    add_namespaces(fabric, 0)
    namespace = get_namespace(fabric, 0)
    routes = run_ip(namespace, "route")
    run_ip(namespace, "link set dev eth0 down", "link set dev eth0 up")
    add_namespaces(fabric, 0)
    assert run_ip(namespace, "route") == routes
    assert all("features ecn" in route for route in routes.splitlines())
