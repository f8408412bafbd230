"""A TAP port loses no packet while its bridge, its namespace or its ToR changes."""

import subprocess
import time

import pytest

from graph_fabric import apply_graph, start_graph, write_graph
from harness import wait_until
from namespace_hosts import REQUIRES_ROOT, add_namespaces, create_namespace, get_namespace, run_ip
from namespace_sockets import open_udp_socket, receive_numbers, send_numbers

pytestmark = REQUIRES_ROOT


def test_packets_wait_while_a_bridge_does_not_forward(make_fabric) -> None:
    fabric = make_fabric()
    write_graph(fabric, taps=[{"host": 0, "device": "tap0"}])
    with create_namespace() as namespace, open_udp_socket(namespace) as receiver:
        prefix = ("nsenter", f"--net=/run/netns/{namespace}")
        run_ip(namespace, "link set dev lo up")
        fabric.run("up", fabric.topology, prefix=prefix)
        address, sender = fabric.query("status")["hosts"][0]["ip"], fabric.connect_host(1)
        fabric.run("fault", "kill", "tor-0", prefix=prefix)
        # STP keeps the port listening for 30 s.
        run_ip(namespace, "link add br0 up type bridge stp_state 1 forward_delay 3000",
               "link set dev tap0 master br0", f"address add {address}/15 dev br0")
        fabric.run("fault", "restart", "tor-0", prefix=prefix)
        for number in range(20):
            sender.send_udp(address, number.to_bytes(4, "big"))
        fabric.run("restart", "tor-0", prefix=prefix)
        assert not fabric.query("status")["hosts"][0]["is_connected"]
        run_ip(namespace, "link set dev br0 type bridge stp_state 0", "link set dev br0 down",
               "link set dev br0 up")
        assert receive_numbers(receiver, 20) == list(range(20))


@pytest.mark.parametrize("has_bridge", [False, True])
def test_frames_that_are_sent_to_a_dead_tor_arrive_behind_a_bridge(make_fabric,
                                                                   has_bridge: bool) -> None:
    fabric = make_fabric()
    write_graph(fabric, taps=[{"host": 0, "device": "tap0"}])
    with create_namespace() as namespace, open_udp_socket(namespace) as sender:
        prefix = ("nsenter", f"--net=/run/netns/{namespace}")
        run_ip(namespace, "link set dev lo up")
        fabric.run("up", fabric.topology, prefix=prefix)
        host, destination = fabric.query("status")["hosts"]
        device, gateway = "br0" if has_bridge else "tap0", host["gateway_ip"]
        if has_bridge:
            run_ip(namespace, "link add br0 type bridge mcast_snooping 0",
                   "link set dev br0 addrgenmode none", "link set dev tap0 master br0",
                   "link set dev br0 up")
        run_ip(namespace, f"address add {host['ip']} peer {gateway} dev {device}",
               f"route add default via {gateway}",
               f"neighbor replace {gateway} lladdr {host['gateway_mac']} dev {device}")
        fabric.run("fault", "kill", "tor-0", prefix=prefix)
        send_numbers(sender, destination["ip"], range(50))
        fabric.run("fault", "restart", "tor-0", prefix=prefix)
        receiver = fabric.connect_host(1)
        assert [int.from_bytes(receiver.receive_udp(), "big") for _ in range(50)] == list(range(50))


def test_add_runs_again_while_a_bridge_does_not_forward(make_fabric) -> None:
    fabric = start_graph(make_fabric())
    add_namespaces(fabric, 0)
    run_ip(get_namespace(fabric, 0), "link add br0 up type bridge stp_state 1 forward_delay 3000",
           "link set dev eth0 master br0")
    wait_until(lambda: not fabric.query("status")["hosts"][0]["is_connected"])
    fabric.run("netns", "add", 0, expected_status=0)


# The ring of the device's queue takes 10 datagrams, and its qdisc the rest of 1,000.
@pytest.mark.parametrize("count, is_sent_after_kill", [(1000, False), (1000, True), (10, True)])
def test_namespace_stays_while_its_dead_tor_has_yet_to_forward_its_packets(
        make_fabric, count: int, is_sent_after_kill: bool) -> None:
    fabric = start_graph(make_fabric())
    _, address = add_namespaces(fabric, 0, 1)
    namespace = get_namespace(fabric, 0)
    with (open_udp_socket(namespace) as sender,
          open_udp_socket(get_namespace(fabric, 1)) as receiver):
        fabric.run("fault", "pause", "tor-1")
        send_numbers(sender, address, range(0 if is_sent_after_kill else count))
        fabric.run("fault", "kill", "tor-0")
        send_numbers(sender, address, range(count if is_sent_after_kill else 0))
        with fabric.spawn("netns", "delete", 0) as deletion:
            with pytest.raises(subprocess.TimeoutExpired):
                deletion.wait(0.5)
            fabric.run("fault", "resume", "tor-1")
            fabric.run("fault", "restart", "tor-0")
            assert receive_numbers(receiver, count) == list(range(count))
        assert deletion.returncode == 0


def test_prefix_moves_away_from_a_host_that_keeps_sending(make_fabric) -> None:
    graph = {"switches": {"tor-0": 1, "tor-1": 1},
             "links": [{"link": "tor-0:tor-1", "rate": "1Mbit"}],
             "settings": {"ingress_buffer": "4"}}
    fabric = start_graph(make_fabric(), hosts=[{"host": 0, "prefixes": ["10.9.0.0/16"]}], **graph)
    _, address = add_namespaces(fabric, 0, 1)
    write_graph(fabric, hosts=[{"host": 1, "prefixes": ["10.9.0.0/16"]}], **graph)
    with open_udp_socket(get_namespace(fabric, 0)) as sender:
        # The link carries these in 2 s, and half of what follows.
        send_numbers(sender, address, range(170))
        with fabric.spawn("apply", fabric.topology, "--timeout", "4s") as command:
            while command.poll() is None:
                send_numbers(sender, address, range(8))
                time.sleep(0.05)
    subprocess.CompletedProcess(command.args, command.returncode).check_returncode()


def test_queued_frames_outlast_the_revocation_of_their_source(make_fabric) -> None:
    graph = {"switches": {"tor-0": 1, "tor-1": 1}, "links": ["tor-0:tor-1"],
             "settings": {"ingress_buffer": "4", "hold_buffer": "4"}}
    fabric = start_graph(make_fabric(), hosts=[{"host": 0, "sources": ["10.9.0.0/16"]}], **graph)
    add_namespaces(fabric, 0)
    run_ip(get_namespace(fabric, 0), "address add 10.9.0.1/32 dev lo")
    address = fabric.query("status")["hosts"][1]["ip"]
    with open_udp_socket(get_namespace(fabric, 0), "10.9.0.1") as sender:
        # The receiver is disconnected, so most of these stay in the sender's port.
        send_numbers(sender, address, range(60), size=4)
        apply_graph(fabric, **graph)
        assert fabric.get_totals()["accepted"] < 60
        receiver = fabric.connect_host(1)
        assert [int.from_bytes(receiver.receive_udp(), "big") for _ in range(60)] == list(range(60))
        assert fabric.get_totals()["refused"]["invalid_source"] == 0
        wait_until(lambda: fabric.get_totals()["in_custody"] == 0)
        send_numbers(sender, address, [60], size=4)
        wait_until(lambda: fabric.get_totals()["refused"]["invalid_source"] == 1)


def test_source_is_revoked_although_its_port_never_becomes_empty(make_fabric) -> None:
    graph = {"switches": {"tor-0": 1, "tor-1": 1},
             "links": [{"link": "tor-0:tor-1", "rate": "1Mbit"}],
             "settings": {"ingress_buffer": "4"}}
    fabric = start_graph(make_fabric(), hosts=[{"host": 0, "sources": ["10.9.0.0/16"]}], **graph)
    _, address = add_namespaces(fabric, 0, 1)
    run_ip(get_namespace(fabric, 0), "address add 10.9.0.1/32 dev lo")
    with open_udp_socket(get_namespace(fabric, 0), "10.9.0.1") as sender:
        send_numbers(sender, address, range(100))
        apply_graph(fabric, **graph)

        def send_until_refused() -> bool:
            # The link needs 0.5 s for these.
            send_numbers(sender, address, range(40))
            return fabric.get_totals()["refused"]["invalid_source"] > 0

        wait_until(send_until_refused)
    assert fabric.get_totals()["accepted"] >= 100
