"""A gateway host whose port is never empty does not prevent a change of prefixes."""

import subprocess
import sys
from collections.abc import Callable

from graph_fabric import apply_graph, start_graph
from harness import Fabric, wait_until
from namespace_hosts import REQUIRES_ROOT, add_namespaces, get_namespace

SENDER = """
import socket, sys, time
udp = socket.socket(type=socket.SOCK_DGRAM)
while True:
    udp.sendto(bytes(1400), (sys.argv[1], 9))
    time.sleep(0.001)
"""


@REQUIRES_ROOT
def test_prefix_is_added_beside_a_busy_gateway(make_fabric: Callable[[], Fabric]) -> None:
    gateway = {"host": 0, "prefixes": ["0.0.0.0/0"]}
    graph = {"settings": {"hold_timeout": "1s"},
             "defaults": {"link_rate": "1Mbit", "host_link_rate": "10Mbit"}}
    fabric = start_graph(make_fabric(), hosts=[gateway], **graph)
    _, address = add_namespaces(fabric, 0, 1)
    with subprocess.Popen(["nsenter", f"--net=/run/netns/{get_namespace(fabric, 0)}",
                           sys.executable, "-c", SENDER, address]) as sender:
        try:
            wait_until(lambda: fabric.get_totals()["delivered"] > 500)
            apply_graph(fabric, "--timeout=10s", **graph,
                        hosts=[gateway, {"host": 1, "prefixes": ["192.0.2.0/24"]}])
        finally:
            sender.kill()
