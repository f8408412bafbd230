"""Frames that no port has lost are not in tap_kernel_drop."""

import subprocess
import time

import pytest

from graph_fabric import SWITCHES, write_graph
from harness import Fabric, wait_until
from namespace_hosts import REQUIRES_ROOT, create_namespace, run_ip
from namespace_sockets import open_udp_socket, send_numbers
from test_port_losses import send_to_other_reader

pytestmark = REQUIRES_ROOT

PEER_ADDRESS = "192.0.2.2"
CREATE_TAP_COMMANDS = ("link set dev lo up", "tuntap add tap0 mode tap user 0",
                       "link set dev tap0 addrgenmode none txqueuelen 4096", "link set dev tap0 up")


def configure_peer(namespace: str, device: str) -> None:
    run_ip(namespace, f"link set dev {device} up", f"address replace 192.0.2.1/24 dev {device}",
           f"neighbor replace {PEER_ADDRESS} dev {device} lladdr 02:00:00:00:00:01")


def build_unprivileged_prefix(namespace: str) -> list[str]:
    return ["nsenter", f"--net=/run/netns/{namespace}", "setpriv", "--bounding-set=-all"]


def assert_no_kernel_drops(fabric: Fabric) -> None:
    # A port updates its account asynchronously, and nothing signals an update without a loss.
    deadline = time.monotonic() + 3
    while time.monotonic() < deadline:
        assert fabric.get_totals()["refused"]["tap_kernel_drop"] == 0
        time.sleep(0.1)


@pytest.mark.parametrize("has_failed_apply", [False, True])
def test_frames_of_another_reader_are_not_counted_after_a_rollback(make_fabric,
                                                                   has_failed_apply: bool) -> None:
    fabric = make_fabric()
    tap = {"host": 2, "device": "tap0"}
    with create_namespace() as namespace, open_udp_socket(namespace) as sender:
        prefix = build_unprivileged_prefix(namespace)
        run_ip(namespace, *CREATE_TAP_COMMANDS, "link add tap1 type veth")
        write_graph(fabric)
        fabric.run("up", fabric.topology, prefix=prefix)
        if has_failed_apply:
            write_graph(fabric, switches=SWITCHES | {"tor-1": 3},
                        taps=[tap, {"host": 3, "device": "tap1"}])
            fabric.run("apply", fabric.topology, prefix=prefix, expected_status=None)
        configure_peer(namespace, "tap0")
        send_to_other_reader(namespace, sender, PEER_ADDRESS)
        write_graph(fabric, switches=SWITCHES | {"tor-1": 2}, taps=[tap])
        fabric.run("apply", fabric.topology, prefix=prefix)
        send_numbers(sender, PEER_ADDRESS, [1])
        assert_no_kernel_drops(fabric)


@pytest.mark.parametrize("index_offset", [50, 0])
def test_frames_of_a_device_with_the_index_of_a_moved_one_are_not_counted(
        make_fabric, index_offset: int) -> None:
    fabric = make_fabric()
    write_graph(fabric, taps=[{"host": 0, "device": "tap0"}])
    with create_namespace() as namespace, create_namespace() as other_namespace:
        run_ip(namespace, *CREATE_TAP_COMMANDS)
        fabric.run("up", fabric.topology, prefix=build_unprivileged_prefix(namespace))
        index = int(run_ip(namespace, "link show dev tap0").split(":")[0]) + index_offset
        run_ip(namespace, f"link set dev tap0 netns {other_namespace}",
               f"link add v0 index {index} type veth peer name v1 index 99", "link set dev v1 up")
        subprocess.run(["tc", "-netns", namespace, "qdisc", "add", "dev", "v0", "root", "pfifo"],
                       check=True)
        for sender_namespace, device, count in ((namespace, "v0", 100),
                                                (other_namespace, "tap0", 1)):
            configure_peer(sender_namespace, device)
            wait_until(lambda: "state UP" in run_ip(sender_namespace, f"link show dev {device}"))
            with open_udp_socket(sender_namespace) as sender:
                send_numbers(sender, PEER_ADDRESS, range(count))
        assert_no_kernel_drops(fabric)
