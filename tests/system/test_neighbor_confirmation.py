"""Links between machines keep the kernel's ARP entries confirmed."""

import contextlib
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from harness import TIMEOUT_S, Fabric, assert_delivery, create_machines, wait_until
from test_machines import NAMESPACE_ADDRESSES, namespace_prefixes, write_key  # noqa: F401

FIRST_MAC = "02:00:00:00:00:01"


def set_sysctls(prefix: tuple[str, ...], directory: str, **values: int) -> None:
    for name, value in values.items():
        subprocess.run([*prefix, "tee", f"/proc/sys/net/ipv4/{directory}/eth0/{name}"],
                       input=str(value), text=True, check=True, stdout=subprocess.DEVNULL)


def test_working_link_needs_no_arp_reply(
        make_fabric: Callable[[], Fabric],
        namespace_prefixes: list[tuple[str, ...]]) -> None:  # noqa: F811
    first, second = machines = create_machines(make_fabric, NAMESPACE_ADDRESSES)
    for machine, prefix, options in zip(machines, namespace_prefixes, (["--no-wait"], [])):
        # An entry without a confirmation or a reply fails within 3.1 s.
        set_sysctls(prefix, "neigh", base_reachable_time_ms=500, delay_first_probe_time=2,
                    retrans_time_ms=100)
        write_key(machine, "0123456789abcdef")
        machine.start("--machine", machine.address, *options, prefix=prefix)
    for prefix in namespace_prefixes:
        set_sysctls(prefix, "conf", arp_ignore=8)
    time.sleep(4)
    assert "lladdr" in subprocess.check_output(
        [*namespace_prefixes[0], "ip", "neighbor", "show", second.address], text=True)
    assert_delivery(first.connect_host(0), second.connect_host(7))


def test_short_outage_that_evicts_arp_entries_ends_no_session(
        make_fabric: Callable[[], Fabric],
        namespace_prefixes: list[tuple[str, ...]]) -> None:  # noqa: F811
    machines = create_machines(make_fabric, NAMESPACE_ADDRESSES)
    for machine, prefix, options in zip(machines, namespace_prefixes, (["--no-wait"], [])):
        write_key(machine, "0123456789abcdef")
        machine.start("--machine", machine.address, *options, prefix=prefix,
                      settings={"hold_timeout": "300ms", "probe_period": "10ms"})
    # As in a loss of the carrier, the entries are evicted and the first request has no reply.
    for prefix in namespace_prefixes:
        set_sysctls(prefix, "conf", arp_ignore=8)
    start_s = time.monotonic()
    for prefix in namespace_prefixes:
        subprocess.run([*prefix, "ip", "neighbor", "flush", "dev", "eth0"], check=True)
        wait_until(lambda: b"INCOMPLETE" in subprocess.check_output([*prefix, "ip", "neighbor"]))
    for prefix in namespace_prefixes:
        set_sysctls(prefix, "conf", arp_ignore=0)
    if (outage_s := time.monotonic() - start_s) > 1:
        pytest.skip(f"the outage lasted {outage_s:.1f} s, so the second ARP request was lost too")
    time.sleep(1.5)
    assert sum(link["session_resets"] for link in machines[0].query("stats")["links"]) == 0


@contextlib.contextmanager
def pause_switches(machine: Fabric) -> Iterator[None]:
    pids = [row["pid"] for row in machine.query("status")["switches"]]
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        wait_until(lambda: all(") T " in path.read_text() for pid in pids
                               for path in Path(f"/proc/{pid}/task").glob("*/stat")))
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def count_resets_after_carrier_losses(make_fabric: Callable[[], Fabric],
                                      prefixes: list[tuple[str, ...]],
                                      has_other_sender: bool = False,
                                      start_prefix: tuple[str, ...] = (),
                                      resolution_timeout_s: float = TIMEOUT_S) -> int:
    """The first machine loses its carrier six times. Returns the second one's session resets.

    Asserts that the links work after each outage although the kernel never repeats an ARP request.
    """
    def run_ip(arguments: str, index: int = 1) -> str:
        return subprocess.check_output([*prefixes[index], "ip", *arguments.split()], text=True)

    def get_arp_entry() -> str:
        return run_ip(f"neighbor show {NAMESPACE_ADDRESSES[1]}", index=0)

    def count_refused_sends() -> int:
        return machines[0].get_totals()["ignored_datagrams"]["send_refused"]

    # If both ends of a veth pair have one index, Linux handles a change of its carrier up to 1 s
    # late, and the bridge port forwards nothing between the outages.
    for arguments in ("link delete eth0",
                      f"link add eth0 index 10 address {FIRST_MAC} up type veth"
                      f" peer name eth0 index 11 netns {prefixes[1][-1]}",
                      f"address add {NAMESPACE_ADDRESSES[0]}/24 dev eth0"):
        run_ip(arguments, index=0)
    # Behind a bridge with a second port, the second machine keeps its carrier and its ARP entry.
    for arguments in ("link add bridge0 up type bridge", "link set eth0 up",
                      "link add veth0 up master bridge0 type veth peer name veth1",
                      "link set veth1 up", "link set eth0 master bridge0",
                      f"address add {NAMESPACE_ADDRESSES[1]}/24 dev bridge0",
                      f"neighbor add {NAMESPACE_ADDRESSES[0]} lladdr {FIRST_MAC} dev bridge0"):
        run_ip(arguments)
    machines = create_machines(make_fabric, NAMESPACE_ADDRESSES)
    for machine, prefix, options in zip(machines, prefixes, (["--no-wait"], [])):
        write_key(machine, "0123456789abcdef")
        machine.start("--machine", machine.address, *options, prefix=(*prefix, *start_prefix),
                      settings={"hold_timeout": "600s", "probe_period": "10ms"})
    sender, receiver = machines[0].connect_host(0), machines[1].connect_host(7)
    assert_delivery(sender, receiver)
    # Each outage evicts the entry. A datagram in it loses a request, and starts this timer.
    set_sysctls(prefixes[0], "neigh", retrans_time_ms=3_600_000)
    for _ in range(6):
        refused_count = count_refused_sends()
        run_ip("link set eth0 down")
        wait_until(lambda: "lladdr" not in get_arp_entry()
                   and count_refused_sends() > refused_count)
        if has_other_sender:
            subprocess.run([*prefixes[0], "bash", "-c",
                            f"echo > /dev/udp/{NAMESPACE_ADDRESSES[1]}/9"], check=True)
            assert "INCOMPLETE" in get_arp_entry()
        # Linux enables the two ends and the bridge port in turn. A request in between is lost.
        with pause_switches(machines[0]):
            run_ip("link set eth0 up")
            wait_until(lambda: "state UP" in run_ip("link show eth0", index=0)
                       and "state forwarding" in run_ip("-details link show eth0"))
        wait_until(lambda: "lladdr" in get_arp_entry(), resolution_timeout_s)
        assert_delivery(sender, receiver)
    return sum(link["session_resets"] for link in machines[1].query("stats")["links"])


def test_repeated_short_carrier_losses_end_no_session(
        make_fabric: Callable[[], Fabric],
        namespace_prefixes: list[tuple[str, ...]]) -> None:  # noqa: F811
    assert count_resets_after_carrier_losses(make_fabric, namespace_prefixes) == 0


def test_carrier_losses_beside_another_sender_end_no_session(
        make_fabric: Callable[[], Fabric],
        namespace_prefixes: list[tuple[str, ...]]) -> None:  # noqa: F811
    assert count_resets_after_carrier_losses(make_fabric, namespace_prefixes,
                                             has_other_sender=True) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="deleting an unresolved ARP entry needs CAP_NET_ADMIN")
def test_carrier_losses_beside_another_sender_end_no_session_without_privileges(
        make_fabric: Callable[[], Fabric],
        namespace_prefixes: list[tuple[str, ...]]) -> None:  # noqa: F811
    assert count_resets_after_carrier_losses(
        make_fabric, namespace_prefixes, has_other_sender=True,
        start_prefix=("setpriv", "--bounding-set=-net_admin"), resolution_timeout_s=3) == 0


def test_links_follow_their_route_off_an_interface_without_a_carrier(
        make_fabric: Callable[[], Fabric],
        namespace_prefixes: list[tuple[str, ...]]) -> None:  # noqa: F811
    first, second = machines = create_machines(make_fabric, NAMESPACE_ADDRESSES)
    for machine, prefix, options in zip(machines, namespace_prefixes, (["--no-wait"], [])):
        write_key(machine, "0123456789abcdef")
        machine.start("--machine", machine.address, *options, prefix=prefix,
                      settings={"hold_timeout": "60s"})
    for index, arguments in [
            (0, f"link add eth1 up type veth peer name eth1 netns {namespace_prefixes[1][-1]}"),
            (1, "link set eth1 up"), (1, "link set eth0 down"),
            (0, f"route add {second.address} dev eth1"),
            (1, f"route add {first.address} dev eth1")]:
        subprocess.run([*namespace_prefixes[index], "ip", *arguments.split()], check=True)
    assert_delivery(first.connect_host(0), second.connect_host(7))


def test_dormant_interface_keeps_carrying_links(
        make_fabric: Callable[[], Fabric],
        namespace_prefixes: list[tuple[str, ...]]) -> None:  # noqa: F811
    first, second = machines = create_machines(make_fabric, NAMESPACE_ADDRESSES)
    for machine, prefix, options in zip(machines, namespace_prefixes, (["--no-wait"], [])):
        write_key(machine, "0123456789abcdef")
        machine.start("--machine", machine.address, *options, prefix=prefix,
                      settings={"hold_timeout": "60s"})
    subprocess.run([*namespace_prefixes[0], "ip", "link", "set", "eth0", "mode", "dormant",
                    "state", "dormant"], check=True)
    assert_delivery(first.connect_host(0), second.connect_host(7))
