"""A namespace's programs send and receive while its port is added, changed or released."""

import contextlib
import re
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Iterator

import pytest

from graph_fabric import start_graph
from harness import REPOSITORY, Fabric, wait_until
from namespace_hosts import (REQUIRES_ROOT, add_namespaces, create_namespace, get_namespace,
                             run_in_host, run_ip)
from namespace_sockets import UDP_PORT, open_socket, open_udp_socket, receive_numbers, send_numbers
from test_command_signals import resume_process, spawn_traced
from test_failed_upgrade import REQUIRES_STRACE
from test_namespace_lifetime import attach_container, start_container, wait_for_release

pytestmark = REQUIRES_ROOT

MakeFabric = Callable[[], Fabric]


@contextlib.contextmanager
def send_continuously(sender: socket.socket, address: str) -> Iterator[list[int]]:
    """Yields the numbers of the datagrams whose calls have succeeded."""
    numbers: list[int] = []
    is_finished = threading.Event()

    def send_datagrams() -> None:
        while not is_finished.wait(0.0005):
            with contextlib.suppress(OSError):
                send_numbers(sender, address, [len(numbers)], size=8)
                numbers.append(len(numbers))

    thread = threading.Thread(target=send_datagrams)
    thread.start()
    try:
        yield numbers
    finally:
        is_finished.set()
        thread.join()


def test_each_call_during_an_attachment_fails_or_delivers(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric())
    [address] = add_namespaces(fabric, 1)
    for _ in range(4):
        with (create_namespace() as namespace, open_udp_socket(namespace) as sender,
              open_udp_socket(get_namespace(fabric, 1)) as receiver):
            with send_continuously(sender, address) as numbers:
                fabric.run("netns", "add", 0, "--attach", namespace)
                wait_until(lambda: len(numbers) > 10)
            assert receive_numbers(receiver, len(numbers)) == numbers
            fabric.run("netns", "delete", 0)


@pytest.mark.parametrize("host, rp_filter, device", [
    ("0", 0, b""), ("server-0", 0, b""), ("0", 2, b""), ("server-0", 1, b""),
    pytest.param("0", 0, b"eth0", marks=pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="a socket with a device needs no route"))])
def test_each_call_during_a_deletion_fails_or_delivers(start_fabric, host: str, rp_filter: int,
                                                       device: bytes) -> None:
    # The sender is faster than its link.
    fabric = start_fabric(rails=2, host_link_rate="50kbit", settings={"hold_timeout": "2s"})
    [address] = add_namespaces(fabric, 5)
    source, *_ = add_namespaces(fabric, host)
    run_in_host(fabric, 0, "sysctl", f"net.ipv4.conf.all.rp_filter={rp_filter}")
    with (open_udp_socket(get_namespace(fabric, 0), source) as sender,
          open_udp_socket(get_namespace(fabric, 5)) as receiver):
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 100_000)
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, device)
        with send_continuously(sender, address) as numbers:
            wait_until(lambda: len(numbers) > 100)
            fabric.run("netns", "delete", 0)
        assert receive_numbers(receiver, len(numbers)) == numbers


def test_deletion_leaves_the_reverse_path_filters_as_they_were(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric())
    with create_namespace() as namespace:

        def run_sysctl(*arguments: str) -> str:
            return subprocess.check_output(["ip", "netns", "exec", namespace, "sysctl", *arguments],
                                           text=True)

        run_ip(namespace, "link add first type veth peer name second")
        run_sysctl("net.ipv4.conf.all.rp_filter=2", "net.ipv4.conf.default.rp_filter=0",
                   "net.ipv4.conf.first.rp_filter=1")
        filters = run_sysctl("--all", "--pattern", r"\.rp_filter")
        fabric.run("netns", "add", 0, "--attach", namespace)
        fabric.run("netns", "delete", 0)
        assert run_sysctl("--all", "--pattern", r"\.rp_filter") == filters


@REQUIRES_STRACE
def test_refused_deletion_restores_the_routes(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric(), network6="fd00:5::/48", settings={"hold_timeout": "1s"})
    _, address = add_namespaces(fabric, 0, 1)
    namespace = get_namespace(fabric, 0)
    run_in_host(fabric, 0, "sysctl", "net.ipv4.conf.all.rp_filter=0")
    run_ip(namespace, "route add 10.7.0.0/16 via 198.18.0.1 mtu 1400")
    routes = sorted(run_ip(namespace, "route show table all", "rule").splitlines())
    # The command stops before it changes the namespace, and then finds a paused ToR with packets.
    options = ["-P", "/proc/sys/net/ipv4/conf/all/rp_filter", "--inject=openat:signal=SIGSTOP"]
    with spawn_traced(fabric, options, "netns", "delete", 0) as process:
        trace_path = fabric.directory / "trace"
        wait_until(lambda: trace_path.exists() and "stopped by SIGSTOP" in trace_path.read_text())
        fabric.run("fault", "pause", "tor-0")
        with open_socket(namespace) as sender:
            send_numbers(sender, address, range(5))
        assert "yet to forward" in resume_process(process)
    assert sorted(run_ip(namespace, "route show table all", "rule").splitlines()) == routes


def test_delete_leaves_another_device_with_the_index_of_the_port(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric())
    with create_namespace() as namespace:
        fabric.run("netns", "add", 0, "--attach", namespace)
        index = run_ip(namespace, "link show eth0").split(":")[0]
        run_ip(namespace, "link delete eth0", f"link add other index {index} type bridge")
        fabric.run("netns", "delete", 0)
        assert "other" in run_ip(namespace, "link")


def test_packets_that_wait_for_a_down_device_outlast_its_repair(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric(), network6="fd00:5::/48")
    add_namespaces(fabric, 0, 1)
    namespace = get_namespace(fabric, 0)
    with (open_socket(get_namespace(fabric, 1), family=socket.AF_INET6) as sender,
          open_socket(namespace, family=socket.AF_INET6) as receiver):
        receiver.bind(("::", UDP_PORT))
        for changes in ([], ["address delete fd00:5::2/64 dev eth0"]):
            run_ip(namespace, *changes, "link set dev eth0 down")
            send_numbers(sender, "fd00:5::2", range(100), size=100)
            wait_until(lambda: fabric.get_totals()["in_custody"] == 100)
            add_namespaces(fabric, 0)
            assert receive_numbers(receiver, 100) == list(range(100))
            wait_until(lambda: fabric.get_totals()["in_custody"] == 0)


@pytest.mark.parametrize("address", ["198.18.1.2", "fd00:5:0:100::2"])
def test_change_of_the_mac_address_makes_no_packet_wait_for_the_tor(make_fabric: MakeFabric,
                                                                    address: str) -> None:
    fabric = start_graph(make_fabric(), network6="fd00:5::/48")
    add_namespaces(fabric, 0, 1)
    namespace = get_namespace(fabric, 0)
    with (open_socket(namespace, family=socket.AF_INET6) as sender,
          open_socket(get_namespace(fabric, 1), family=socket.AF_INET6) as receiver):
        receiver.bind(("::", UDP_PORT))
        destination = address if ":" in address else f"::ffff:{address}"
        fabric.run("fault", "pause", "tor-0")
        run_ip(namespace, "link set dev eth0 address 02:00:00:00:00:22")
        send_numbers(sender, destination, range(50), size=100)
        # Later packets would overtake those in the queue of an unresolved neighbor.
        assert "INCOMPLETE" not in run_ip(namespace, "neighbor")
        fabric.run("fault", "resume", "tor-0")
        with send_continuously(sender, destination) as numbers:
            for index in range(20):
                run_ip(namespace, f"link set dev eth0 address 02:00:00:00:01:{index:02x}")
        assert receive_numbers(receiver, 50 + len(numbers)) == [*range(50), *numbers]


def test_silent_host_gets_tcp_at_its_new_mac_address(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric())
    address, _ = add_namespaces(fabric, 0, 1)
    namespace = get_namespace(fabric, 0)
    with open_socket(namespace, socket.SOCK_STREAM) as listener:
        listener.bind((address, 7))
        listener.listen()
        for command in (["status"], ["restart", "tor-0"], ["fault", "wipe", "tor-0"]):
            run_ip(namespace, f"link set dev eth0 address 02:00:00:00:00:2{len(command)}")
            fabric.run(*command)
            with open_socket(get_namespace(fabric, 1), socket.SOCK_STREAM) as client:
                client.connect((address, 7))


@pytest.mark.parametrize("address", ["10.1.0.3", "fd00:5::77"])
def test_packets_for_an_unused_address_of_their_host_do_not_loop(make_fabric: MakeFabric,
                                                                 address: str) -> None:
    fabric = start_graph(make_fabric(), network6="fd00:5::/48",
                         hosts=[{"host": 0, "prefixes": ["10.1.0.0/24"]}])
    add_namespaces(fabric, 0)
    namespace = get_namespace(fabric, 0)
    run_in_host(fabric, 0, "sysctl", "net.ipv4.ip_forward=1", "net.ipv6.conf.all.forwarding=1",
                "net.ipv4.conf.eth0.accept_local=1", "net.ipv4.conf.all.rp_filter=0",
                "net.ipv4.conf.eth0.rp_filter=0")
    with open_socket(namespace, family=socket.AF_INET6) as sender:
        send_numbers(sender, address if ":" in address else f"::ffff:{address}", [0], size=100)
        wait_until(lambda: any(fabric.get_totals()["dropped"].values()))
    assert fabric.get_totals()["dropped"]["host_ttl"] == 0
    assert fabric.query("stats", "--hosts")["hosts"][0]["sent_frames"] < 20


@pytest.mark.parametrize("reference", ["descriptor", "socket"])
def test_namespace_that_an_outside_process_uses_keeps_its_port(make_fabric: MakeFabric,
                                                               reference: str) -> None:
    fabric = start_graph(make_fabric())
    [address] = add_namespaces(fabric, 1)
    with start_container() as container, open_udp_socket(get_namespace(fabric, 1)) as receiver:
        namespace = attach_container(fabric, 0, container)
        with (open_udp_socket(namespace) if reference == "socket"
              else open(f"/proc/{container.pid}/ns/net")):
            container.communicate()
            # The ToR checks once a second.
            time.sleep(2.5)
            with open_socket(namespace) as sender:
                send_numbers(sender, address, range(5))
            assert receive_numbers(receiver, 5) == list(range(5))
        wait_for_release(fabric, 0)


def test_sender_that_the_tor_cannot_see_gets_an_error_after_the_release(
        make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric())
    with start_container() as container:
        # No table of the namespace lists a socket that has no port yet.
        with open_socket(attach_container(fabric, 0, container)) as sender:
            container.communicate()
            wait_for_release(fabric, 0)
            with pytest.raises(OSError, match="unreachable"):
                send_numbers(sender, "198.18.1.2", [0])


def test_router_of_the_manual_returns_no_packet_to_the_outside(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric(), hosts=[{"host": 0, "prefixes": ["0.0.0.0/0"]}])
    add_namespaces(fabric, 0)
    namespace = get_namespace(fabric, 0)
    manual = (REPOSITORY / "docs/hosts.md").read_text()
    run_ip(namespace, "link add uplink type veth peer name outside", "link set outside up")
    run_in_host(fabric, 0, "sh", "-c", re.search("netns exec border sh -c '([^']*)'", manual)[1])
    assert "dev eth0" in run_ip(namespace, "route get 198.18.1.2")
    assert subprocess.run(["ip", "-netns", namespace, "route", "get", "198.19.0.1"]).returncode
