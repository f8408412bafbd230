"""Faults and counts that the tests of TAP ports share."""

import contextlib
import json
import os
import select
import signal
import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path

from harness import Fabric, wait_until
from namespace_hosts import create_namespace, run_ip

# The handles of the qdiscs for protocols other than TCP and ICMP; see tap_queue_layout.h.
HASHED_QUEUE_PARENTS = [f"5500:{index + 1:x}" for index in range(6, 24)]


def kill_holders(fabric: Fabric) -> None:
    """Beside a dead ToR, that closes its devices: the holders' next processes hold nothing."""
    arguments = ["--holder", fabric.query("status")["directory"]]

    def list_holders() -> list[int]:
        pids = []
        for path in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError, UnicodeDecodeError):
                if (path / "cmdline").read_text().split("\0")[1:3] == arguments:
                    pids.append(int(path.name))
        return pids if len(pids) >= 2 else []

    # Those that an earlier call has killed return after a delay.
    processes = []
    for pid in wait_until(list_holders):
        with contextlib.suppress(ProcessLookupError):
            processes.append(os.pidfd_open(pid))
    for process in processes:
        signal.pidfd_send_signal(process, signal.SIGKILL)
    for process in processes:
        select.select([process], [], [])
        os.close(process)


def kill_tor(fabric: Fabric, name: str, kills_holders: bool, prefix: Sequence[str] = ()) -> None:
    fabric.run("fault", "kill", name, prefix=prefix)
    if kills_holders:
        kill_holders(fabric)


@contextlib.contextmanager
def add_routed_container(namespace: str, network: str = "10.0.0") -> Iterator[str]:
    """Yields a namespace with address 2 of the /24 `network`, whose router is `namespace`."""
    with create_namespace() as container:
        run_ip(namespace, f"link add inner up address 02:00:00:00:01:01 type veth "
               f"peer name eth0 netns {container}", f"address add {network}.1/24 dev inner")
        run_ip(container, "link set dev eth0 up", f"address add {network}.2/24 dev eth0",
               f"neighbor add {network}.1 lladdr 02:00:00:00:01:01 dev eth0",
               f"route add default via {network}.1")
        subprocess.run(["ip", "netns", "exec", namespace, "sh", "-c",
                        "echo 1 >/proc/sys/net/ipv4/ip_forward"], check=True)
        yield container


def enable_masquerading(namespace: str) -> None:
    """Translates the source of add_routed_container's default network."""
    subprocess.run(["ip", "netns", "exec", namespace, "nft",
                    "add table ip nat; add chain ip nat out { type nat hook postrouting priority "
                    "100; }; add rule ip nat out ip saddr 10.0.0.0/24 masquerade"], check=True)


def assert_no_loss_is_counted(fabric: Fabric) -> None:
    totals = fabric.get_totals()
    assert not any((totals["refused"] | totals["dropped"]).values()) and totals["in_doubt"] == 0


def assert_counted_frames(fabric: Fabric, frame_count: int) -> None:
    def count_frames() -> int:
        totals = fabric.get_totals()
        return totals["accepted"] + totals["refused"]["tap_kernel_drop"]

    wait_until(lambda: count_frames() >= frame_count)
    assert count_frames() == frame_count


def assert_kernel_drops(fabric: Fabric, frame_count: int) -> None:
    wait_until(lambda: fabric.get_totals()["refused"]["tap_kernel_drop"] >= frame_count)
    assert fabric.get_totals()["refused"]["tap_kernel_drop"] == frame_count


def read_qdiscs(namespace: str, device: str = "eth0") -> dict[str, dict]:
    """Returns the statistics of the device's qdiscs by their parent, which is "root" for one."""
    output = subprocess.check_output(
        ["tc", "-netns", namespace, "-s", "-json", "qdisc", "show", "dev", device], text=True)
    return {qdisc.get("parent", "root"): qdisc for qdisc in json.loads(output)}


def list_used_queues(namespace: str) -> list[str]:
    return [parent for parent, qdisc in read_qdiscs(namespace).items()
            if parent != "root" and qdisc["packets"] + qdisc["qlen"] > 0]


def limit_hashed_queues(namespace: str, packet_count: int) -> None:
    subprocess.run(["tc", "-netns", namespace, "-batch", "-"], check=True, text=True, input="".join(
        f"qdisc replace dev eth0 parent {parent} handle {100 + index}: pfifo limit {packet_count}\n"
        for index, parent in enumerate(HASHED_QUEUE_PARENTS)))


def read_link_speed(namespace: str, device: str = "eth0") -> int:
    """Returns the device's speed in Mbit/s."""
    return int(subprocess.check_output(
        ["ip", "netns", "exec", namespace, "cat", f"/sys/class/net/{device}/speed"]))
