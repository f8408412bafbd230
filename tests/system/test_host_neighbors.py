"""A namespace's packets never wait for the ToR to answer ARP."""

import pytest

from harness import Fabric, format_settings
from namespace_hosts import REQUIRES_ROOT, add_namespaces, get_namespace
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
        assert receive_numbers(receiver, 300) == list(range(300))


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
