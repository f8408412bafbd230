"""Senders of one TAP host that exceed its link lose nothing, and stop no other destination."""

import contextlib
import functools
import os
import re
import socket
import subprocess

import pytest

from graph_fabric import LINKS, SWITCHES, THREE_RACKS, start_graph, write_graph
from harness import SUVI, Fabric, wait_until
from namespace_hosts import REQUIRES_ROOT, add_namespaces, create_namespace, get_namespace, run_ip
from namespace_sockets import open_socket, open_udp_socket, receive_numbers, send_numbers
from tap_faults import (add_routed_container, assert_no_loss_is_counted, enable_masquerading,
                        read_qdiscs)

pytestmark = REQUIRES_ROOT
REQUIRES_TCX = pytest.mark.skipif(
    tuple(map(int, re.findall(r"\d+", os.uname().release)[:2])) < (6, 6),
    reason="a user's device gets no egress program")

USER_NAMESPACE_SCRIPT = """
set -e
mount -t tmpfs tmpfs /run && ip link set lo up
trap '"$0" down' EXIT
"$0" up "$1" && "$0" netns add 0 1
"$0" netns exec 0 ping -c1 -W30 198.18.1.2
"""


def connect_tcp(stack: contextlib.ExitStack, source: str, destination: str,
                address: str) -> tuple[socket.socket, socket.socket]:
    with open_socket(destination, socket.SOCK_STREAM) as listener:
        listener.bind((address, 0))
        listener.listen()
        client = stack.enter_context(open_socket(source, socket.SOCK_STREAM))
        client.connect(listener.getsockname())
        return client, stack.enter_context(listener.accept()[0])


def test_queue_holds_send_buffers_of_over_65536_packets(make_fabric) -> None:
    count = 80_000
    fabric = start_graph(make_fabric(), defaults={"link_rate": "1Gbit"})
    _, address = add_namespaces(fabric, 0, 1)
    with (open_socket(get_namespace(fabric, 0)) as sender,
          open_udp_socket(get_namespace(fabric, 1)) as receiver):
        fabric.run("fault", "pause", "tor-0")
        send_numbers(sender, address, range(count), size=4)
        fabric.run("fault", "resume", "tor-0")
        assert receive_numbers(receiver, count) == list(range(count))
    assert_no_loss_is_counted(fabric)


def test_forwarded_flood_in_a_tunnel_loses_only_its_own_packets(make_fabric) -> None:
    fabric = start_graph(make_fabric(), defaults={"link_rate": "50Mbit"})
    addresses = add_namespaces(fabric, 0, 1)
    namespaces = [get_namespace(fabric, host) for host in (0, 1)]
    for host, namespace in enumerate(namespaces):
        # All packets of the tunnel have the same ports, and so are one flow.
        run_ip(namespace, f"link add tunnel up type vxlan id 1 remote {addresses[1 - host]} "
               "dstport 4789 srcport 1000 1001", f"link set tunnel address 02:00:00:00:00:0{host}",
               f"address add 10.9.0.{1 + host}/24 dev tunnel",
               f"neighbor add 10.9.0.{2 - host} lladdr 02:00:00:00:00:0{1 - host} dev tunnel")
    with (add_routed_container(namespaces[0]) as container, open_socket(container) as flooder,
          open_socket(namespaces[0]) as sender,
          open_udp_socket(namespaces[1], "10.9.0.2") as receiver):
        fabric.run("fault", "pause", "tor-0")
        for number in range(100):
            for _ in range(800):
                flooder.sendto(bytes(100), ("10.9.0.2", 9))
            send_numbers(sender, "10.9.0.2", [number], size=4)
        assert read_qdiscs(namespaces[0])["root"]["qlen"] <= 65_536 + 4096 + 100
        fabric.run("fault", "resume", "tor-0")
        assert receive_numbers(receiver, 100) == list(range(100))

    # Each is accepted or refused, whether the ToR has discarded it or the kernel has dropped it.
    def count_packets() -> int:
        tor = fabric.query("stats")["switches"][0]
        return tor["accepted"] + tor["refused"]["tap_overflow"] + tor["refused"]["tap_kernel_drop"]

    wait_until(lambda: count_packets() >= 80_100)
    assert fabric.get_totals()["refused"]["tap_overflow"] > 0


@pytest.mark.parametrize("size", [4, 1400])
def test_routed_packets_outlast_a_pause_of_their_tor(make_fabric, size: int) -> None:
    count = 6000
    fabric = start_graph(make_fabric(), defaults={"link_rate": "50Mbit"},
                         hosts=[{"host": 0, "prefixes": ["10.0.0.0/24"]}])
    _, address = add_namespaces(fabric, 0, 1)
    with (add_routed_container(get_namespace(fabric, 0)) as container,
          open_socket(container) as sender, open_udp_socket(get_namespace(fabric, 1)) as receiver):
        fabric.run("fault", "pause", "tor-0")
        send_numbers(sender, address, range(count), size=size)
        fabric.run("fault", "resume", "tor-0")
        wait_until(lambda: (totals := fabric.get_totals())["accepted"]
                   + sum(totals["refused"].values()) >= count)
        assert_no_loss_is_counted(fabric)
        assert receive_numbers(receiver, count) == list(range(count))


def test_burst_behind_nat_above_the_link_rate_loses_nothing(make_fabric) -> None:
    count = 40_000
    fabric = start_graph(make_fabric(), defaults={"link_rate": "40Mbit"})
    _, address = add_namespaces(fabric, 0, 1)
    enable_masquerading(get_namespace(fabric, 0))
    with (add_routed_container(get_namespace(fabric, 0)) as container,
          open_socket(container) as sender, open_udp_socket(get_namespace(fabric, 1)) as receiver):
        send_numbers(sender, address, range(count), size=400)
        assert receive_numbers(receiver, count) == list(range(count))
    assert_no_loss_is_counted(fabric)


def test_routed_backlog_for_a_slow_destination_stops_no_other_after_a_pause(make_fabric) -> None:
    fabric = start_graph(make_fabric(), hosts=[{"host": 0, "prefixes": ["10.0.0.0/24"]}],
                         switches=THREE_RACKS["switches"],
                         links=[*LINKS, {"link": "tor-2:agg-0", "rate": "1Mbit"}])
    _, address, slow_address = add_namespaces(fabric, 0, 1, 2)
    with (add_routed_container(get_namespace(fabric, 0)) as container,
          open_socket(container) as sender, open_udp_socket(get_namespace(fabric, 2)),
          open_udp_socket(get_namespace(fabric, 1)) as receiver):
        fabric.run("fault", "pause", "tor-0")
        # The slow link would need 3 minutes.
        send_numbers(sender, slow_address, range(20_000))
        send_numbers(sender, address, [0])
        fabric.run("fault", "resume", "tor-0")
        assert receive_numbers(receiver, 1) == [0]


def test_tcp_backlog_for_a_slow_destination_stops_no_other_tcp(make_fabric) -> None:
    fabric = start_graph(make_fabric(), switches=SWITCHES | {"tor-0": 2},
                         defaults={"link_rate": "1Mbit", "host_link_rate": "100Mbit"},
                         settings={"ingress_buffer": "16"})
    _, near_address, far_address = add_namespaces(fabric, 0, 1, 2)
    namespace = get_namespace(fabric, 0)
    with contextlib.ExitStack() as stack:
        client, server = connect_tcp(stack, namespace, get_namespace(fabric, 1), near_address)
        # These stand for the initial windows of 2,000 connections. The uplinks need 2 minutes.
        sender = stack.enter_context(open_socket(namespace, socket.SOCK_RAW, socket.IPPROTO_TCP))
        for index in range(20_000):
            sender.sendto((index // 10).to_bytes(2, "big") + bytes(1400), (far_address, 0))
        for _ in range(10):
            client.sendall(b"x")
            assert server.recv(1) == b"x"
        assert read_qdiscs(namespace)["root"]["qlen"] > 0
    assert_no_loss_is_counted(fabric)


def start_with_existing_device(stack: contextlib.ExitStack, fabric: Fabric,
                               does_exist: bool = True) -> tuple[str, str, str]:
    """Returns the namespace of host 0's tap0, host 1's address, and that of the slow host 2."""
    write_graph(fabric, taps=[{"host": 0, "device": "tap0"}], defaults={"link_rate": "200Mbit"},
                hosts=[{"host": 0, "prefixes": ["10.0.0.0/24"]}], switches=THREE_RACKS["switches"],
                links=[*LINKS, {"link": "tor-2:agg-0", "rate": "1Mbit"}])
    namespace = stack.enter_context(create_namespace())
    run_ip(namespace, "link set dev lo up")
    if does_exist:
        run_ip(namespace, "tuntap add tap0 mode tap", "link set dev tap0 addrgenmode none",
               "link set dev tap0 up")
    prefix = ("nsenter", f"--net=/run/netns/{namespace}")
    fabric.run = functools.partial(fabric.run, prefix=prefix)
    stack.callback(delattr, fabric, "run")
    stack.callback(fabric.stop)
    fabric.run("up", fabric.topology)
    host = fabric.query("status")["hosts"][0]
    run_ip(namespace, f"address add {host['ip']} peer {host['gateway_ip']} dev tap0",
           f"route add default via {host['gateway_ip']}")
    address, slow_address = add_namespaces(fabric, 1, 2)
    return namespace, address, slow_address


@REQUIRES_TCX
def test_broadcast_of_a_device_that_existed_before_waits_behind_no_backlog(make_fabric) -> None:
    fabric = make_fabric()
    with contextlib.ExitStack() as stack:
        namespace, _, slow_address = start_with_existing_device(stack, fabric)
        stack.enter_context(open_udp_socket(get_namespace(fabric, 2)))
        # The slow link needs over a minute for those that the port does not take.
        send_numbers(stack.enter_context(open_socket(namespace)), slow_address, range(18_000))
        assert read_qdiscs(namespace, "tap0")["root"]["qlen"] > 6000
        announcer = stack.enter_context(
            open_socket(namespace, socket.SOCK_RAW, family=socket.AF_PACKET))
        announcer.sendto(b"\xff" * 6 + bytes(54), ("tap0", 0))
        # The ToR refuses it for its type.
        wait_until(lambda: any(fabric.get_totals()["refused"].values()))
        assert fabric.get_totals()["refused"]["tap_overflow"] == 0


@REQUIRES_TCX
@pytest.mark.parametrize("count, does_exist", [(6000, True), (12_000, True), (12_000, False)])
def test_backlog_of_a_device_that_existed_before_restores_no_former_address(
        make_fabric, count: int, does_exist: bool) -> None:
    fabric = make_fabric()
    with contextlib.ExitStack() as stack:
        namespace, _, slow_address = start_with_existing_device(stack, fabric, does_exist)
        stack.enter_context(open_udp_socket(get_namespace(fabric, 2)))
        host = fabric.query("status")["hosts"][0]
        # This station answers no ARP request, as if its answers waited in the ring.
        run_ip(namespace, "link add br0 address 02:00:00:00:01:07 arp off type bridge",
               "link set dev br0 addrgenmode none", "link set dev br0 up",
               "link set dev tap0 master br0")
        station = stack.enter_context(open_socket(
            namespace, socket.SOCK_RAW, socket.htons(0x800), socket.AF_PACKET))
        station.bind(("br0", 0x800))
        send_numbers(stack.enter_context(open_socket(namespace)), slow_address, range(count))
        mac, address = bytes.fromhex("020000000107"), socket.inet_aton(host["ip"])
        station.sendto(b"\xff" * 6 + mac + bytes.fromhex("0806 0001 0800 0604 0001")
                       + mac + address + bytes(6) + address, ("tap0", 0x806))
        sender = stack.enter_context(open_socket(get_namespace(fabric, 1)))

        def read_destination() -> bytes:
            send_numbers(sender, host["ip"], [0])
            return station.recv(2048)[:6]

        stack.enter_context(open_udp_socket(namespace))
        wait_until(lambda: read_destination() == mac)
        delivered_count = fabric.get_totals()["delivered"]
        while fabric.get_totals()["delivered"] < delivered_count + 300:
            assert read_destination() == mac
        # The announcement has passed the frames in the qdisc, which only now reach the switch.
        fabric.run("fault", "set-rate", "tor-2:agg-0", "20Mbit")
        while fabric.get_totals()["in_custody"] > 100:
            assert read_destination() == mac
        assert read_destination() == mac


@pytest.mark.parametrize("fault", [None, "restart"])
def test_slow_destination_stops_no_other_flow_of_a_device_that_existed_before(
        make_fabric, fault: str | None) -> None:
    fabric = make_fabric()
    with contextlib.ExitStack() as stack:
        namespace, address, slow_address = start_with_existing_device(stack, fabric)
        slow_receiver = stack.enter_context(open_udp_socket(get_namespace(fabric, 2)))
        receiver = stack.enter_context(open_udp_socket(get_namespace(fabric, 1)))
        # That is more than the port can store, and the slow link needs 8 minutes for it.
        send_numbers(stack.enter_context(open_socket(namespace)), slow_address, range(40_000))
        sender = stack.enter_context(open_socket(namespace))
        for numbers in (range(1000), range(1000, 2000)):
            send_numbers(sender, address, numbers)
            assert receive_numbers(receiver, len(numbers)) == list(numbers)
            if fault:
                fabric.run("fault", fault, "tor-0")
        assert read_qdiscs(namespace, "tap0")["root"]["qlen"] > 10_000
        fabric.run("fault", "set-rate", "tor-2:agg-0", "200Mbit")
        assert receive_numbers(slow_receiver, 40_000) == list(range(40_000))
        assert_no_loss_is_counted(fabric)


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="a lane is one FIFO for all classes")
def test_control_packet_passes_the_backlog_of_its_lane(make_fabric) -> None:
    fabric = make_fabric()
    with contextlib.ExitStack() as stack:
        namespace, _, slow_address = start_with_existing_device(stack, fabric)
        stack.enter_context(open_udp_socket(get_namespace(fabric, 2)))
        receiver = stack.enter_context(open_socket(get_namespace(fabric, 2)))
        receiver.bind(("", 9))
        send_numbers(stack.enter_context(open_socket(namespace)), slow_address, range(40_000))
        sender = stack.enter_context(open_socket(namespace))
        sender.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, 46 << 2)
        sender.sendto(b"control", (slow_address, 9))
        receiver.settimeout(3)
        receiver.recv(2048)


def test_routed_flood_costs_a_slowed_socket_of_a_device_that_existed_before_no_packet(
        make_fabric) -> None:
    fabric = make_fabric()
    with contextlib.ExitStack() as stack:
        namespace, _, slow_address = start_with_existing_device(stack, fabric)
        receiver = stack.enter_context(open_udp_socket(get_namespace(fabric, 2)))
        sender = stack.enter_context(open_socket(namespace))
        flooder = stack.enter_context(open_socket(stack.enter_context(
            add_routed_container(namespace))))
        send_numbers(sender, slow_address, range(9000))
        # A FIFO of the device takes 262,144 packets.
        for _ in range(280_000):
            flooder.sendto(b"", (slow_address, 9))
        send_numbers(sender, slow_address, range(9000, 10_000))
        fabric.run("fault", "set-rate", "tor-2:agg-0", "200Mbit")
        assert receive_numbers(receiver, 10_000) == list(range(10_000))


@pytest.mark.parametrize("has_flood", [False, True])
def test_sockets_of_a_device_that_existed_before_lose_nothing(make_fabric, has_flood: bool) -> None:
    count = 25_000
    fabric = make_fabric()
    with contextlib.ExitStack() as stack:
        namespace, address, slow_address = start_with_existing_device(stack, fabric)
        receiver = stack.enter_context(open_udp_socket(get_namespace(fabric, 1)))
        sender = stack.enter_context(open_socket(namespace))
        container = stack.enter_context(add_routed_container(namespace))
        flooder = stack.enter_context(open_socket(container))
        fabric.run("fault", "pause", "tor-0")
        for _ in range(count * has_flood):
            flooder.sendto(bytes(1400), (slow_address, 9))
        send_numbers(sender, address, range(count))
        fabric.run("fault", "resume", "tor-0")
        assert receive_numbers(receiver, count) == list(range(count))
        refusals = fabric.get_totals()["refused"]
        # The flood's link would have needed 5 minutes for what was in front of the socket's frames.
        assert refusals.pop("tap_overflow") > 0 or not has_flood
        assert not any(refusals.values())


def test_tap_port_works_in_a_user_namespace(make_fabric) -> None:
    command = ["unshare", "--user", "--map-root-user", "--net", "--mount"]
    if subprocess.run([*command, "true"], capture_output=True).returncode != 0:
        pytest.skip("no user namespace can be created")
    fabric = make_fabric()
    write_graph(fabric)
    subprocess.run([*command, "sh", "-c", USER_NAMESPACE_SCRIPT, SUVI, fabric.topology],
                   env=fabric.environment, check=True, timeout=120)
