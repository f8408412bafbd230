"""A copy of a Suvi fabric made of Linux routers: namespaces, veth pairs, tbf and kernel ECMP.
Its links have no delay."""

import collections
import contextlib
import ipaddress
import random
from collections.abc import Iterator
from typing import Any

from host_testbed import Host, create_namespaces, run_batch, run_program

ROUTER_NETWORK = ipaddress.ip_network("198.19.0.0/16")
# As in `suvi netns add`.
BURST_S = 2e-3
# A large segment must fit the bucket, or tbf cuts it and exhausts the CPU.
LARGE_SEGMENT_S = 1e-3
FRAME_BITS = 1514 * 8
# Policy 1 would reuse the sender's socket hash at every hop. Policy 3 hashes these fields anew:
# both addresses, the protocol and both ports.
ECMP_SETTINGS = ["ip_forward=1", "fib_multipath_hash_policy=3", "fib_multipath_hash_fields=0x37"]

# For each node, the rate in bit/s toward each neighbor.
Graph = dict[str, dict[str, float]]


def find_next_hops(graph: Graph, destination: str) -> dict[str, list[str]]:
    """Return every other node's neighbors on the shortest paths to `destination`."""
    next_hops: dict[str, list[str]] = {destination: []}
    frontier = [destination]
    while frontier:
        layer = collections.defaultdict(list)
        for node in frontier:
            for neighbor in graph[node].keys() - next_hops.keys():
                layer[neighbor].append(node)
        next_hops.update(layer)
        frontier = sorted(layer)
    del next_hops[destination]
    return next_hops


def list_route_commands(graph: Graph, addresses: dict[str, str],
                        hosts: list[str]) -> dict[str, list[str]]:
    """Links are unnumbered: a next hop is the neighbor's one address, declared to be on link."""
    commands = collections.defaultdict(list)
    for host in hosts:
        for node, next_hops in find_next_hops(graph, host).items():
            hops = " ".join(f"nexthop via {addresses[hop]} dev {hop} onlink" for hop in next_hops)
            commands[node].append(f"route add {addresses[host]} {hops}")
    return commands


@contextlib.contextmanager
def start_kernel_fabric(status: Any, stats: Any, host_rate_bps: float) -> Iterator[list[Host]]:
    """Copy the fabric that `suvi status` and `suvi stats` describe, and return its hosts."""
    graph: Graph = collections.defaultdict(dict)
    for link in stats["links"]:
        graph[link["from"]][link["to"]] = link["rate_bps"]
    addresses = dict(zip(graph, map(str, ROUTER_NETWORK.hosts())))
    hosts = [f"host-{row['index']}" for row in status["hosts"]]
    for host, row in zip(hosts, status["hosts"]):
        graph[host][row["switch"]] = graph[row["switch"]][host] = host_rate_bps
        addresses[host] = row["ip"]
    route_commands = list_route_commands(graph, addresses, hosts)

    with create_namespaces(graph) as namespaces:
        run_batch("ip", None, [
            f"link add {neighbor} netns {namespaces[node]} type veth "
            f"peer name {node} netns {namespaces[neighbor]}"
            for node in graph for neighbor in graph[node] if node < neighbor])
        for node, namespace in namespaces.items():
            settings = [*ECMP_SETTINGS, f"fib_multipath_hash_seed={random.randrange(1, 2**31)}",
                        "conf.all.rp_filter=0",
                        *(f"conf.{neighbor}.rp_filter=0" for neighbor in graph[node])]
            run_program("ip", "netns", "exec", namespace, "sysctl",
                        *(f"net.ipv4.{setting}" for setting in settings))
            # MPI ignores the addresses of lo.
            address_device = next(iter(graph[node])) if node in hosts else "lo"
            segment_count = min(max(int(host_rate_bps * LARGE_SEGMENT_S / FRAME_BITS), 1), 65535)
            run_batch("ip", namespace, [
                f"address add {addresses[node]}/32 dev {address_device}", "link set lo up",
                *(f"link set {device} up gso_max_segs {segment_count}" for device in graph[node]),
                *route_commands[node]])
            run_batch("tc", namespace, [
                f"qdisc add dev {neighbor} root tbf rate {rate:.0f}bit latency 20ms "
                f"burst {rate * BURST_S / 8:.0f}" for neighbor, rate in graph[node].items()])
        yield [Host(namespaces[host], addresses[host]) for host in hosts]
