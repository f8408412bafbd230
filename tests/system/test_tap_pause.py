"""A TAP host that sends to a busy, paused or dead ToR loses nothing, wherever its device is."""

import concurrent.futures
import contextlib
import random
import socket
import subprocess
import time
from collections.abc import Callable

import pytest

from graph_fabric import SWITCHES, start_graph, write_graph
from harness import Fabric, wait_until
from namespace_hosts import (REQUIRES_ROOT, add_namespaces, create_namespace, get_namespace, ping,
                             run_ip)
from namespace_sockets import (call_in_namespace, open_socket, open_udp_socket, receive_numbers,
                               send_numbers)
from tap_faults import (assert_no_loss_is_counted, kill_tor, list_used_queues, read_link_speed,
                        read_qdiscs)

pytestmark = REQUIRES_ROOT


def open_blocking_socket(namespace: str) -> socket.socket:
    """Returns a UDP socket with the default send buffer."""
    sender = call_in_namespace(namespace, lambda: socket.socket(type=socket.SOCK_DGRAM))
    sender.settimeout(60)
    return sender


def test_incast_of_blocking_senders_loses_nothing(make_fabric) -> None:
    # Each sender's excess is more than the 4,096 frames of a port that cannot be paused.
    count = 7000
    fabric = start_graph(make_fabric(), switches=SWITCHES | {"tor-0": 3},
                         defaults={"link_rate": "100Mbit"}, settings={"ingress_buffer": "64"})
    *_, address = add_namespaces(fabric, 0, 1, 2, 3)
    with contextlib.ExitStack() as stack:
        receiver = stack.enter_context(open_udp_socket(get_namespace(fabric, 3)))
        senders = [stack.enter_context(open_blocking_socket(get_namespace(fabric, host)))
                   for host in range(3)]
        pool = stack.enter_context(concurrent.futures.ThreadPoolExecutor(3))
        for index, sender in enumerate(senders):
            pool.submit(send_numbers, sender, address, range(index, 3 * count, 3))
        numbers = receive_numbers(receiver, 3 * count)
    for index in range(3):
        assert [number for number in numbers if number % 3 == index] == list(
            range(index, 3 * count, 3))
    assert_no_loss_is_counted(fabric)


@pytest.mark.parametrize("fault, repair", [("pause", "resume"), ("kill", "restart")])
def test_socket_blocks_until_its_tor_returns(make_fabric, fault: str, repair: str) -> None:
    fabric = start_graph(make_fabric())
    _, address = add_namespaces(fabric, 0, 1)
    with (open_blocking_socket(get_namespace(fabric, 0)) as sender,
          open_udp_socket(get_namespace(fabric, 1)) as receiver):
        fabric.run("fault", fault, "tor-0")
        sender.settimeout(0.5)
        with pytest.raises(TimeoutError):
            for sent_count in range(4000):
                send_numbers(sender, address, [sent_count])
        fabric.run("fault", repair, "tor-0")
        assert receive_numbers(receiver, sent_count) == list(range(sent_count))
    assert_no_loss_is_counted(fabric)


def test_reads_and_writes_are_exact_across_kills_of_saturated_tors(make_fabric) -> None:
    fabric = start_graph(make_fabric(), defaults={"link_rate": "10Gbit"})
    _, address = add_namespaces(fabric, 0, 1)
    with (open_socket(get_namespace(fabric, 0)) as sender,
          open_udp_socket(get_namespace(fabric, 1)) as receiver):
        for cycle in range(10):
            numbers = range(20_000 * cycle, 20_000 * (cycle + 1))
            # The backlog saturates both ToRs from the start on.
            fabric.run("fault", "kill", "tor-0")
            send_numbers(sender, address, numbers, size=4)
            fabric.run("fault", "restart", "tor-0")
            fabric.run("fault", "restart", f"tor-{cycle % 2}")
            assert receive_numbers(receiver, len(numbers)) == list(numbers)
    assert_no_loss_is_counted(fabric)


def start_fabric_with_prefixes(make_fabric: Callable[[], Fabric], **graph: object) -> Fabric:
    """Host 0 sends. Its neighbor has all of 10.1.0.0/16, and host 2 in another rack 10.2.0.0/16."""
    fabric = start_graph(make_fabric(), switches=SWITCHES | {"tor-0": 2}, **graph, hosts=[
        {"host": host, "prefixes": [f"10.{host}.0.0/16"]} for host in (1, 2)])
    add_namespaces(fabric, 0, 1, 2)
    for host in (1, 2):
        run_ip(get_namespace(fabric, host), f"route add local 10.{host}.0.0/16 dev lo")
    return fabric


def test_slow_destination_delays_no_other_destination_or_protocol(make_fabric) -> None:
    fabric = start_fabric_with_prefixes(
        make_fabric, defaults={"link_rate": "1Mbit", "host_link_rate": "100Mbit"},
        settings={"ingress_buffer": "16"})
    namespace = get_namespace(fabric, 0)
    with (open_udp_socket(get_namespace(fabric, 2)),
          open_udp_socket(get_namespace(fabric, 1)) as receiver):
        # The uplinks need 2 minutes for them.
        for _ in range(50):
            with open_socket(namespace) as sender:
                send_numbers(sender, "10.2.0.1", range(400))
        with open_socket(namespace) as sender:
            for index in range(26):
                send_numbers(sender, f"10.1.0.{1 + index}", range(40))
                assert receive_numbers(receiver, 40) == list(range(40))
        ping(fabric, 0, "10.2.0.1")
        assert read_qdiscs(namespace)["root"]["qlen"] > 0
    assert_no_loss_is_counted(fabric)


@pytest.mark.parametrize("kill_count", [0, 4])
def test_flows_stay_in_order_while_their_destinations_change_queues(make_fabric,
                                                                    kill_count: int) -> None:
    fabric = start_fabric_with_prefixes(make_fabric, defaults={"link_rate": "200Mbit"})
    namespace = get_namespace(fabric, 0)
    thread_count, destination_count, burst_count = 4, 20, 300

    def send_bursts(seed: int) -> int:
        """A datagram's number is its position in the thread, above its flow's index."""
        generator, position = random.Random(seed), 0
        with open_blocking_socket(namespace) as sender:
            for _ in range(burst_count):
                index = generator.randrange(destination_count)
                for position in range(position + 1, position + generator.choice((2, 3, 40))):
                    send_numbers(sender, f"10.1.0.{1 + index}",
                                 [position << 8 | seed * destination_count + index],
                                 size=generator.choice((4, 1400, 3000)))
                time.sleep(generator.uniform(0, 0.008))
        return position

    with (open_udp_socket(get_namespace(fabric, 1)) as receiver,
          concurrent.futures.ThreadPoolExecutor(thread_count) as pool):
        counts = pool.map(send_bursts, range(thread_count))
        for _ in range(kill_count):
            time.sleep(0.2)
            fabric.run("fault", "restart", "tor-0")
        count = sum(counts)
        numbers = receive_numbers(receiver, count)
    assert len(numbers) == count
    for flow in range(thread_count * destination_count):
        flow_numbers = [number for number in numbers if number & 255 == flow]
        assert flow_numbers == sorted(set(flow_numbers))


def test_hosts_of_any_network_get_different_queues(make_fabric) -> None:
    fabric = start_graph(make_fabric(), switches=SWITCHES | {"tor-1": 4}, network="10.64.0.0/16")
    add_namespaces(fabric, 0)
    with open_socket(get_namespace(fabric, 0)) as sender:
        for host in fabric.query("status")["hosts"][1:]:
            send_numbers(sender, host["ip"], [0])
    assert len(list_used_queues(get_namespace(fabric, 0))) == 4


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_qdiscs_return_after_the_host_has_deleted_them(fabric: Fabric,
                                                       is_interrupted: bool) -> None:
    add_namespaces(fabric, 0)
    namespace = get_namespace(fabric, 0)
    qdiscs = {parent: qdisc["options"] for parent, qdisc in read_qdiscs(namespace).items()}
    if is_interrupted:
        fabric.run("fault", "kill", "tor-0-0")
    # A ToR that is killed as it restores them leaves only the root.
    subprocess.run(["tc", "-netns", namespace, "-batch", "-"], check=True, text=True,
                   input="qdisc delete dev eth0 root\n"
                   + "qdisc add dev eth0 root handle 5500: mq\n" * is_interrupted)
    if is_interrupted:
        fabric.run("fault", "restart", "tor-0-0")
    wait_until(lambda: qdiscs == {parent: qdisc["options"]
                                  for parent, qdisc in read_qdiscs(namespace).items()})


def test_tcp_of_an_attached_namespace_uses_ecn(fabric: Fabric) -> None:
    with create_namespace() as namespace:
        fabric.run("netns", "add", 0, "--attach", namespace)
        for host, address in zip((1, 7), add_namespaces(fabric, 1, 7)):
            with (open_socket(get_namespace(fabric, host), socket.SOCK_STREAM) as listener,
                  open_socket(namespace, socket.SOCK_STREAM) as client):
                listener.bind(("", 7))
                listener.listen()
                client.connect((address, 7))
                # TCPI_OPT_ECN in tcpi_options.
                assert client.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 8)[5] & 8


@pytest.mark.parametrize("is_created_by_user", [False, True])
@pytest.mark.parametrize("fault", ["none", "handover", "crash", "crash_with_holders"])
def test_port_follows_a_device_that_has_moved_to_another_namespace(
        make_fabric: Callable[[], Fabric], fault: str, is_created_by_user: bool) -> None:
    fabric = make_fabric()
    write_graph(fabric, taps=[{"host": 0, "device": "tap0"}])
    with create_namespace() as namespace, create_namespace() as container:
        prefix = ("nsenter", f"--net=/run/netns/{namespace}")
        run_ip(namespace, "link set dev lo up",
               *["tuntap add tap0 mode tap"] * is_created_by_user)
        fabric.run("up", fabric.topology, prefix=prefix)
        host, peer = fabric.query("status")["hosts"][0], fabric.connect_host(1)
        # Another device takes the name.
        run_ip(namespace, f"link set dev tap0 netns {container}", "tuntap add tap0 mode tap")
        if fault == "handover":
            fabric.run("restart", "tor-0", prefix=prefix)
        elif fault != "none":
            kill_tor(fabric, "tor-0", fault == "crash_with_holders", prefix)
            fabric.run("fault", "restart", "tor-0", prefix=prefix)
        run_ip(container, "link set dev tap0 addrgenmode none", "link set dev tap0 up",
               f"address add {host['ip']} peer {host['gateway_ip']} dev tap0",
               f"route add default via {host['gateway_ip']}")
        wait_until(lambda: "PERMANENT" in run_ip(container, "neighbor"))
        assert read_link_speed(container, "tap0") == 10
        with open_udp_socket(container) as host_socket:
            # That is more than the kernel's default qdisc takes.
            send_numbers(host_socket, peer.ip, range(200))
            assert [int.from_bytes(peer.receive_udp(), "big") for _ in range(200)] == list(
                range(200))
            peer.send_udp(host["ip"], b"\x05")
            assert receive_numbers(host_socket, 1) == [5]
        fabric.run("down", prefix=prefix)
        assert ("tap0" in run_ip(container, "link show")) == is_created_by_user
        assert "suvi" not in run_ip(container, "link show")
        assert "tap0" in run_ip(namespace, "link show")


def move_device_beside_paused_tor(fabric: Fabric, namespace: str, container: str) -> list[dict]:
    """Starts `fabric` in `namespace`, configures tap0 in `container`, and returns the hosts."""
    run_ip(namespace, "link set dev lo up")
    fabric.run("up", fabric.topology, prefix=("nsenter", f"--net=/run/netns/{namespace}"))
    hosts = fabric.query("status")["hosts"]
    address, gateway = hosts[0]["ip"], hosts[0]["gateway_ip"]
    fabric.run("fault", "pause", "tor-0")
    run_ip(namespace, f"link set dev tap0 netns {container} up")
    run_ip(container, f"address add {address} peer {gateway} dev tap0",
           f"neighbor replace {gateway} lladdr {hosts[0]['gateway_mac']} dev tap0",
           f"route add default via {gateway}")
    return hosts


def test_device_that_is_moved_up_keeps_its_first_packets_and_regains_its_qdiscs(
        make_fabric) -> None:
    fabric = make_fabric()
    write_graph(fabric, taps=[{"host": 0, "device": "tap0"}], defaults={"link_rate": "100Mbit"})
    with (create_namespace() as namespace, create_namespace() as container,
          open_blocking_socket(container) as sender):
        move_device_beside_paused_tor(fabric, namespace, container)
        peer = fabric.connect_host(1)
        if read_qdiscs(container, "tap0")[":1"]["kind"] != "pfifo_fast":
            pytest.skip("the machine's default qdisc can drop a packet for its delay")
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            pool.submit(send_numbers, sender, peer.ip, range(2000), size=100)
            fabric.run("fault", "resume", "tor-0")
            for number in range(2000):
                assert int.from_bytes(peer.receive_udp(), "big") == number
        wait_until(lambda: "5500:20" in read_qdiscs(container, "tap0")
                   and read_qdiscs(container, "tap0")["5500:20"]["handle"] != "0:")


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a moved device has the kernel's default qdiscs until its ToR acts")
def test_device_that_is_moved_up_beside_a_paused_tor_holds_a_large_send_buffer(make_fabric) -> None:
    fabric = make_fabric()
    write_graph(fabric, taps=[{"host": 0, "device": "tap0"}])
    with (create_namespace() as namespace, create_namespace() as container,
          open_socket(container) as sender):
        _, destination = move_device_beside_paused_tor(fabric, namespace, container)
        send_numbers(sender, destination["ip"], range(30_000), size=4)
        assert read_qdiscs(container, "tap0")["root"]["qlen"] >= 30_000 - 16_384


def test_port_finds_a_device_that_is_renamed_as_it_moves(make_fabric) -> None:
    fabric = make_fabric()
    write_graph(fabric, taps=[{"host": 0, "device": "tap0"}])
    with create_namespace() as first, create_namespace() as second:
        run_ip(first, "link set dev lo up")
        fabric.run("up", fabric.topology, prefix=("nsenter", f"--net=/run/netns/{first}"))
        # The port can look for the device under a name that it has just lost.
        for source, target in [(first, second), (second, first)] * 4:
            fabric.run("fault", "pause", "tor-0")
            run_ip(source, f"link set dev tap0 netns {target}")
            with concurrent.futures.ThreadPoolExecutor(1) as pool:
                resumption = pool.submit(fabric.run, "fault", "resume", "tor-0")
                run_ip(target, *["link set dev tap0 name tap1", "link set dev tap1 name tap0"] * 99)
                resumption.result()
            run_ip(target, "link set dev tap0 up")
            wait_until(lambda: "PERMANENT" in run_ip(target, "neighbor"))


def test_device_that_an_earlier_fabric_has_left_behind_is_taken_over(make_fabric) -> None:
    fabric = make_fabric()
    write_graph(fabric, taps=[{"host": 0, "device": "tap0"}])
    with create_namespace() as namespace, open_udp_socket(namespace) as sender:
        prefix = ("nsenter", f"--net=/run/netns/{namespace}")
        run_ip(namespace, "link set dev lo up")
        fabric.run("up", fabric.topology, prefix=prefix)
        host = fabric.query("status")["hosts"][0]
        run_ip(namespace, f"address add {host['ip']} peer {host['gateway_ip']} dev tap0",
               f"route add default via {host['gateway_ip']}")
        (fabric.run_directory / "fabric/h0.tap").unlink()
        fabric.run("down", prefix=prefix)
        fabric.run("up", fabric.topology, prefix=prefix)
        peer = fabric.connect_host(1)
        send_numbers(sender, peer.ip, range(200))
        assert [int.from_bytes(peer.receive_udp(), "big") for _ in range(200)] == list(range(200))
        assert_no_loss_is_counted(fabric)
        fabric.run("down", prefix=prefix)
        assert "tap0" not in run_ip(namespace, "link show")


def test_port_keeps_no_namespace_alive_to_which_its_device_has_moved(make_fabric) -> None:
    fabric = make_fabric()
    write_graph(fabric, taps=[{"host": 0, "device": "tap0"}])
    with create_namespace() as namespace:
        run_ip(namespace, "link set dev lo up")
        fabric.run("up", fabric.topology, prefix=("nsenter", f"--net=/run/netns/{namespace}"))
        with create_namespace() as container:
            run_ip(namespace, f"link set dev tap0 netns {container}")
            run_ip(container, "link set dev tap0 up")
            wait_until(lambda: "PERMANENT" in run_ip(container, "neighbor"))
            # The ToR checks the namespace once a second.
            time.sleep(1.5)
            assert fabric.query("status")["hosts"][0]["is_connected"]
        wait_until(lambda: not fabric.query("status")["hosts"][0]["is_connected"])


def test_lowest_descriptor_limit_for_tap_ports_permits_a_handover(make_fabric) -> None:
    fabric = make_fabric()
    fabric.generate(pods=1, tors_per_pod=1, aggs_per_pod=1, spines_per_plane=1, hosts_per_rack=2)
    limit = 64
    for hosts in (["0"], ["0", "1"]):
        fabric.start(prefix=("prlimit", f"--nofile={limit}:{limit}"))
        error = fabric.run("netns", "add", *hosts, expected_status=3).stderr
        limit = int(error.split(" needs ")[1].split()[0])
        fabric.run("down")
    fabric.start(prefix=("prlimit", f"--nofile={limit}:{limit}"))
    _, address = add_namespaces(fabric, 0, 1)
    fabric.run("restart", "tor-0-0")
    ping(fabric, 0, address)


@pytest.mark.parametrize("handle", ["1:", "7:", "10:"])
def test_host_can_replace_the_qdiscs_with_a_usual_handle(fabric: Fabric, handle: str) -> None:
    _, address = add_namespaces(fabric, 0, 1)
    subprocess.run(["tc", "-netns", get_namespace(fabric, 0), "qdisc", "replace", "dev", "eth0",
                    "root", "handle", handle, "htb"], check=True)
    ping(fabric, 0, address)
    assert read_qdiscs(get_namespace(fabric, 0))["root"]["kind"] == "htb"
