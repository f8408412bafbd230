"""A prefix moves while the ToR of its previous owner is dead, or between two machines."""

import select
from collections.abc import Callable
from typing import Any

import pytest

from graph_fabric import THREE_RACKS, apply_graph, start_graph
from harness import LOOPBACK_ADDRESSES, Fabric, wait_until

PREFIX_ADDRESS = "10.1.0.1"
PREVIOUS_HOSTS, MOVED_HOSTS = ([{"host": host, "prefixes": ["10.1.0.0/16"]}] for host in (0, 1))


def count_invalid_sources(fabric: Fabric) -> int:
    return fabric.get_totals()["refused"]["invalid_source"]


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="the source permit ends with the `apply` of its own machine")
def test_prefix_can_reply_between_the_applies_of_two_machines(
        make_fabric: Callable[[], Fabric]) -> None:
    first, second = make_fabric(), make_fabric()
    second.address, second.base_port = LOOPBACK_ADDRESSES[1], first.base_port
    machines = (dict.fromkeys(["tor-0", "agg-0"], first.address)
                | dict.fromkeys(["tor-1", "tor-2", "agg-1"], second.address))
    graph: dict[str, Any] = {**THREE_RACKS, "machines": machines}
    start_graph(first, "--machine", first.address, "--no-wait", hosts=PREVIOUS_HOSTS, **graph)
    start_graph(second, "--machine", second.address, hosts=PREVIOUS_HOSTS, **graph)
    apply_graph(first, hosts=MOVED_HOSTS, **graph)
    owners = {host.socket: host for host in (first.connect_host(0), second.connect_host(1))}
    client = second.connect_host(2)
    client.send_udp(PREFIX_ADDRESS, b"request")
    owner = owners[select.select(list(owners), [], [], 30)[0][0]]
    owner.ip = PREFIX_ADDRESS
    owner.send_udp(client.ip, owner.receive_udp())
    wait_until(lambda: count_invalid_sources(first) or select.select([client.socket], [], [], 0)[0])
    assert count_invalid_sources(first) == 0
    assert client.receive_udp() == b"request"


def test_stored_input_of_a_dead_tor_outlasts_the_move_of_its_prefix(
        make_fabric: Callable[[], Fabric]) -> None:
    settings = {"ingress_buffer": "16", "hold_buffer": "16"}
    fabric = start_graph(make_fabric(), settings=settings, hosts=PREVIOUS_HOSTS)
    sender, receiver_ip = fabric.connect_host(0), fabric.query("status")["hosts"][1]["ip"]
    sender.ip = PREFIX_ADDRESS
    # The ToR stores all frames with one read, and accepts only those that fit its buffers.
    frame = sender.build_udp_frame(receiver_ip, b"packet")
    sender.socket.sendall(100 * (len(frame).to_bytes(4, "big") + frame))
    wait_until(lambda: fabric.get_totals()["accepted"] > 0)
    fabric.run("fault", "kill", "tor-0")
    assert "run `suvi restart tor-0` first" in apply_graph(
        fabric, expected_status=3, settings=settings, hosts=MOVED_HOSTS).stderr
    fabric.run("restart", "tor-0")
    receiver = fabric.connect_host(1)
    assert [receiver.receive_udp() for _ in range(100)] == 100 * [b"packet"]
    # Without stored input, a dead ToR prevents no move.
    fabric.run("fault", "kill", "tor-0")
    apply_graph(fabric, settings=settings, hosts=MOVED_HOSTS)
    assert count_invalid_sources(fabric) == 0
