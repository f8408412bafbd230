"""A TAP host on a bridge loses and reorders nothing, whether or not its packets keep a socket."""

import contextlib
import functools
import socket
import subprocess
from collections.abc import Iterator

import pytest

from graph_fabric import write_graph
from harness import Fabric, wait_until
from namespace_hosts import REQUIRES_ROOT, add_namespaces, create_namespace, get_namespace, run_ip
from namespace_sockets import open_socket, open_udp_socket, receive_numbers, send_numbers
from tap_faults import assert_no_loss_is_counted, read_qdiscs

pytestmark = REQUIRES_ROOT


@contextlib.contextmanager
def start_bridged_fabric(fabric: Fabric, namespace: str,
                         has_existing_device: bool = False) -> Iterator[dict]:
    """Yields host 0, whose tap0 is the second port of br0, so that a flood gives it copies."""
    write_graph(fabric, taps=[{"host": 0, "device": "tap0"}], defaults={"link_rate": "1Gbit"})
    subprocess.run(["ip", "netns", "exec", namespace, "sh", "-c",
                    "echo 1 >/proc/sys/net/ipv6/conf/default/disable_ipv6"], check=True)
    run_ip(namespace, "link set dev lo up", "link add br0 up type bridge mcast_snooping 0",
           "link add first master br0 up type veth peer name idle", "link set dev idle up")
    if has_existing_device:
        run_ip(namespace, "tuntap add tap0 mode tap")
    fabric.run = functools.partial(fabric.run, prefix=("nsenter", f"--net=/run/netns/{namespace}"))
    try:
        fabric.run("up", fabric.topology)
        run_ip(namespace, "link set dev tap0 master br0 up")
        yield fabric.query("status")["hosts"][0]
    finally:
        fabric.stop()
        del fabric.run


def configure_host(namespace: str, device: str, host: dict) -> None:
    run_ip(namespace, f"link set dev {device} up",
           f"address add {host['ip']} peer {host['gateway_ip']} dev {device}",
           f"neighbor add {host['gateway_ip']} lladdr {host['gateway_mac']} dev {device}",
           f"route add default via {host['gateway_ip']}")


def run_bridge(namespace: str, arguments: str) -> str:
    return subprocess.check_output(["bridge", "-netns", namespace, *arguments.split()], text=True)


@pytest.mark.parametrize("is_container", [False, True])
def test_flow_stays_whole_when_its_bridge_begins_to_flood(make_fabric, is_container: bool) -> None:
    count = 20_000
    fabric = make_fabric()
    with (create_namespace() as namespace, create_namespace() as container,
          start_bridged_fabric(fabric, namespace) as host):
        run_ip(namespace,
               f"link add inner master br0 up type veth peer name eth0 netns {container}")
        run_ip(container, "link set dev eth0 addrgenmode none")
        source = container if is_container else namespace
        configure_host(source, "eth0" if is_container else "br0", host)
        address, = add_namespaces(fabric, 1)
        with open_socket(source) as sender, open_udp_socket(get_namespace(fabric, 1)) as receiver:
            send_numbers(sender, address, [0])
            assert receive_numbers(receiver, 1) == [0]
            fabric.run("fault", "pause", "tor-0")
            entry = f"{host['gateway_mac']} dev tap0 master"
            run_bridge(namespace, f"fdb replace {entry} static")
            send_numbers(sender, address, range(1000))
            run_bridge(namespace, f"fdb delete {entry}")
            send_numbers(sender, address, range(1000, count))
            fabric.run("fault", "resume", "tor-0")
            assert receive_numbers(receiver, count) == list(range(count))
        assert_no_loss_is_counted(fabric)


def test_socket_on_a_bridge_blocks_before_its_host_has_received_a_frame(make_fabric) -> None:
    fabric = make_fabric()
    with create_namespace() as namespace, start_bridged_fabric(fabric, namespace) as host:
        configure_host(namespace, "br0", host)
        wait_until(lambda: host["gateway_mac"] in run_bridge(namespace, "fdb show brport tap0"))
        address, = add_namespaces(fabric, 1)
        with open_socket(namespace) as sender:
            sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 100_000)
            sender.setblocking(False)
            fabric.run("fault", "pause", "tor-0")
            with pytest.raises(BlockingIOError):
                for _ in range(30_000):
                    sender.sendto(bytes(1000), (address, 9))
            fabric.run("fault", "resume", "tor-0")


def test_down_removes_the_bridge_entry_of_a_device_that_existed_before(make_fabric) -> None:
    with create_namespace() as namespace:
        with start_bridged_fabric(make_fabric(), namespace, has_existing_device=True) as host:
            wait_until(lambda: host["gateway_mac"] in run_bridge(namespace, "fdb show brport tap0"))
        assert host["gateway_mac"] not in run_bridge(namespace, "fdb show brport tap0")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing blocks a detached socket")
def test_socket_whose_packets_a_bridge_copies_loses_none_of_over_65536(make_fabric) -> None:
    fabric = make_fabric()
    with create_namespace() as namespace, start_bridged_fabric(fabric, namespace) as host:
        configure_host(namespace, "br0", host)
        address, = add_namespaces(fabric, 1)
        with open_socket(namespace) as sender:
            fabric.run("fault", "pause", "tor-0")
            # As in a second bridge, which has no static entry.
            entry = f"{host['gateway_mac']} dev tap0 master"
            run_bridge(namespace, f"fdb replace {entry} static")
            run_bridge(namespace, f"fdb delete {entry}")
            send_numbers(sender, address, range(66_000), size=4)
            discard_queue = read_qdiscs(namespace, "tap0")["5500:21"]
            fabric.run("fault", "resume", "tor-0")
        assert discard_queue["packets"] == 0
