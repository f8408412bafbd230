"""A ToR opens and closes TAP devices without harm to other hosts.

Those calls wait for the kernel's RTNL lock. Holding that would stall the whole machine, so strace
delays them instead.
"""

import contextlib
import shutil
import subprocess
from collections.abc import Iterator
from typing import IO

import pytest

from graph_fabric import SWITCHES, start_graph, start_installed_graph
from harness import Fabric, wait_until
from installation import install_switch_script
from namespace_hosts import REQUIRES_ROOT, add_namespaces, create_namespace, get_namespace, run_ip
from namespace_sockets import open_udp_socket, receive_numbers, send_numbers

pytestmark = REQUIRES_ROOT
REQUIRES_STRACE = pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")


@contextlib.contextmanager
def block_device_call(fabric: Fabric, system_call: str) -> Iterator[IO[bytes]]:
    """Blocks each `system_call` of tor-0 on a TAP device, and yields the trace."""
    with subprocess.Popen(["strace", "-f", "-P", "/dev/net/tun", "-e", f"trace={system_call}", "-e",
                           f"inject={system_call}:delay_enter=60s", "-p",
                           str(fabric.get_switch("tor-0")["pid"])],
                          stderr=subprocess.PIPE) as tracer:
        try:
            assert tracer.stderr
            tracer.stderr.readline()
            yield tracer.stderr
        finally:
            tracer.kill()


@REQUIRES_STRACE
@pytest.mark.parametrize("command, system_call", [("add", "ioctl"), ("delete", "close")])
def test_tor_forwards_while_a_device_call_blocks(make_fabric, command: str,
                                                 system_call: str) -> None:
    fabric = start_graph(make_fabric(), switches=SWITCHES | {"tor-0": 2})
    if command == "delete":
        add_namespaces(fabric, 0)
    sender, receiver = fabric.connect_host(2), fabric.connect_host(1)
    with block_device_call(fabric, system_call) as trace:
        process = fabric.spawn("netns", command, 0)
        output = b""
        while f"{system_call}(".encode() not in output:
            output += trace.read(1)
        sender.send_udp(receiver.ip, b"packet")
        assert receiver.receive_udp() == b"packet"
    assert process.wait() == 0
    wait_until(lambda: fabric.query("status")["hosts"][0]["is_connected"] == (command == "add"))


@REQUIRES_STRACE
def test_tor_that_opens_its_devices_slowly_is_not_given_up(make_fabric) -> None:
    fabric, suvi = start_installed_graph(make_fabric(), settings={"hold_timeout": "2s"})
    [address] = add_namespaces(fabric, 0)
    sender = fabric.connect_host(1)
    install_switch_script(suvi, """
[ -z "$3" ] || exec "$0.real" "$@"
exec strace -DD -o /dev/null -P /dev/net/tun -e trace=ioctl -e inject=ioctl:delay_enter=4s:when=1 \\
  "$0.real" "$@"
""")
    fabric.run("fault", "kill", "tor-0")
    for _ in range(10):
        sender.send_udp(address, b"packet")
    fabric.run("fault", "restart", "tor-0")
    wait_until(lambda: fabric.get_totals()["accepted"] >= 10
               and fabric.get_totals()["in_custody"] == 0)
    totals = fabric.get_totals()
    assert not any(totals["dropped"].values()) and not any(totals["unconfirmed"].values())


def test_second_add_replaces_a_device_that_the_host_has_moved(make_fabric) -> None:
    fabric = start_graph(make_fabric())
    _, address = add_namespaces(fabric, 0, 1)
    namespace = get_namespace(fabric, 0)
    with create_namespace() as other_namespace:
        run_ip(namespace, f"link set dev eth0 netns {other_namespace}")
        fabric.run("fault", "pause", "tor-0")
        fabric.run("netns", "add", 0, expected_status=3)
        fabric.run("fault", "resume", "tor-0")
        add_namespaces(fabric, 0)
        with (open_udp_socket(namespace) as sender,
              open_udp_socket(get_namespace(fabric, 1)) as receiver):
            send_numbers(sender, address, range(10))
            assert receive_numbers(receiver, 10) == list(range(10))
