"""A TAP port loses no packet while its bridge, its namespace or its ToR changes."""

import json
import subprocess

import pytest

from graph_fabric import start_graph, write_graph
from harness import wait_until
from namespace_hosts import (REQUIRES_ROOT, add_namespaces, create_namespace, get_namespace,
                             run_in_host, run_ip)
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


def test_add_runs_again_while_a_bridge_does_not_forward(make_fabric) -> None:
    fabric = start_graph(make_fabric())
    add_namespaces(fabric, 0)
    run_ip(get_namespace(fabric, 0), "link add br0 up type bridge stp_state 1 forward_delay 3000",
           "link set dev eth0 master br0")
    wait_until(lambda: not fabric.query("status")["hosts"][0]["is_connected"])
    fabric.run("netns", "add", 0, expected_status=0)


def test_namespace_stays_while_its_dead_tor_stores_its_packets(make_fabric) -> None:
    fabric = start_graph(make_fabric())
    _, address = add_namespaces(fabric, 0, 1)
    namespace = get_namespace(fabric, 0)
    with (open_udp_socket(namespace) as sender,
          open_udp_socket(get_namespace(fabric, 1)) as receiver):
        # Without a shaper or an uplink, most datagrams stay in the port's queue.
        subprocess.run(["tc", "-netns", namespace, "qdisc", "replace", "dev", "eth0", "root",
                        "pfifo"], check=True)
        fabric.run("fault", "pause", "tor-1")
        send_numbers(sender, address, range(1000))
        wait_until(lambda: json.loads(run_in_host(fabric, 0, "ip", "-s", "-json", "link", "show",
                                                  "eth0").stdout)[0]["stats64"]["tx"]["packets"]
                   == 1000)
        fabric.run("fault", "kill", "tor-0")
        with fabric.spawn("netns", "delete", 0) as deletion:
            with pytest.raises(subprocess.TimeoutExpired):
                deletion.wait(0.5)
            fabric.run("fault", "resume", "tor-1")
            fabric.run("fault", "restart", "tor-0")
            assert receive_numbers(receiver, 1000) == list(range(1000))
        assert deletion.returncode == 0
