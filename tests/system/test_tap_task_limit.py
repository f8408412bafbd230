"""A ToR with a TAP port needs no new thread."""

import contextlib
import os
import subprocess

from harness import wait_until
from namespace_hosts import REQUIRES_ROOT, create_namespace, run_ip
from namespace_sockets import open_udp_socket, send_numbers

pytestmark = REQUIRES_ROOT

TASK_LIMIT = 32


def test_tor_at_its_task_limit_forwards_and_counts_kernel_drops(make_fabric) -> None:
    fabric = make_fabric()
    fabric.generate()
    with fabric.topology.open("a") as topology:
        topology.write("taps: [{host: 0, device: port0}]\n")
    # RLIMIT_NPROC does not apply to real user ID 0, nor with these capabilities.
    unprivileged = ["setpriv", f"--ruid={100_000 + os.getpid()}",
                    "--bounding-set=-sys_admin,-sys_resource"]
    with create_namespace() as namespace, contextlib.ExitStack() as other_tasks:
        run_ip(namespace, "link set dev lo up")
        fabric.start(prefix=["nsenter", f"--net=/run/netns/{namespace}", "prlimit",
                             f"--nproc={TASK_LIMIT}", *unprivileged])
        receiver = fabric.connect_host(1)
        run_ip(namespace, "address add 198.18.0.2/24 dev port0",
               f"neighbor replace {receiver.ip} dev port0 lladdr {receiver.host['gateway_mac']}")
        for _ in range(TASK_LIMIT):
            other_tasks.enter_context(subprocess.Popen(
                [*unprivileged, "sh", "-c", "echo; read line"], stdin=subprocess.PIPE,
                stdout=subprocess.PIPE)).stdout.readline()
        fabric.run("fault", "pause", "tor-0-0")
        with open_udp_socket(namespace) as sender:
            send_numbers(sender, receiver.ip, range(5000), size=4)
        fabric.run("fault", "resume", "tor-0-0")

        def count_datagrams() -> int:
            totals = fabric.get_totals()
            return totals["accepted"] + sum(totals["refused"].values())

        wait_until(lambda: count_datagrams() == 5000)
