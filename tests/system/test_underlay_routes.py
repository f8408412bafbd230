"""The kernel's route to another machine is missing, or has an MTU below 576."""

import os
import subprocess
from collections.abc import Callable, Iterator

import pytest

from harness import Fabric, assert_delivery, create_machines, wait_until
from test_machines import write_key

ADDRESSES = ["192.0.2.1", "198.51.100.1"]
GATEWAYS = ["192.0.2.2", "198.51.100.2"]


def run_ip(namespace: str, arguments: str) -> str:
    return subprocess.check_output(["ip", "-n", namespace, *arguments.split()], text=True)


@pytest.fixture
def namespaces() -> Iterator[list[str]]:
    """Two machines, and a router whose port N leads to machine N."""
    if os.geteuid() != 0:
        pytest.skip("needs root")
    *_, router = names = [f"suvi-routed-{os.getpid()}-{index}" for index in range(3)]
    try:
        for name in names:
            subprocess.run(["ip", "netns", "add", name], check=True)
        subprocess.run(["ip", "netns", "exec", router, "tee", "/proc/sys/net/ipv4/ip_forward"],
                       input=b"1", stdout=subprocess.DEVNULL, check=True)
        for index, (name, address, gateway) in enumerate(zip(names, ADDRESSES, GATEWAYS)):
            for arguments in (f"link add port{index} up type veth peer name eth0 netns {name}",
                              f"address add {gateway}/24 dev port{index}"):
                run_ip(router, arguments)
            for arguments in (f"address add {address}/24 dev eth0", "link set lo up",
                              "link set eth0 up", f"route add default via {gateway}"):
                run_ip(name, arguments)
        yield names
    finally:
        for name in names:
            subprocess.run(["ip", "netns", "delete", name])


def start_machines(make_fabric: Callable[[], Fabric], namespaces: list[str]) -> list[Fabric]:
    machines = create_machines(make_fabric, ADDRESSES, tors_per_pod=1, aggs_per_pod=1,
                               spines_per_plane=1, hosts_per_rack=1)
    for machine, name in zip(machines, namespaces):
        write_key(machine, "0123456789abcdef")
        machine.start("--machine", machine.address, "--no-wait",
                      prefix=("ip", "netns", "exec", name),
                      settings={"probe_period": "10ms", "hold_timeout": "60s"})
    return machines


def test_link_works_while_the_kernel_has_a_stale_path_mtu_below_576(
        make_fabric: Callable[[], Fabric], namespaces: list[str]) -> None:
    first, second = start_machines(make_fabric, namespaces)
    sender, receiver = first.connect_host(0), second.connect_host(1)
    assert_delivery(sender, receiver)
    # As after an ICMP error with a lower MTU. Some kernels cache no learned MTU below 1280.
    run_ip(namespaces[0], f"route add {ADDRESSES[1]} via {GATEWAYS[0]} mtu lock 552")
    sender.send_udp(receiver.ip, bytes(1400))
    wait_until(lambda: second.get_totals()["delivered"] == 21
               or "drops IP packets of 576 bytes" in first.run("status").stdout)
    assert second.get_totals()["delivered"] == 21
    assert receiver.receive_udp() == bytes(1400)


@pytest.mark.parametrize("route", [f"unreachable {ADDRESSES[1]}",
                                   f"{ADDRESSES[1]} via {GATEWAYS[0]} mtu 552"])
def test_machine_starts_without_a_usable_route_to_a_neighbor(
        make_fabric: Callable[[], Fabric], namespaces: list[str], route: str) -> None:
    run_ip(namespaces[0], f"route add {route}")
    first, second = start_machines(make_fabric, namespaces)
    sender, receiver = first.connect_host(0), second.connect_host(1)
    sender.send_udp(receiver.ip, bytes(1400))
    run_ip(namespaces[0], f"route delete {route}")
    assert receiver.receive_udp() == bytes(1400)
