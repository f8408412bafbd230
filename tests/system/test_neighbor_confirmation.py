"""Links between machines keep the kernel's ARP entries confirmed."""

import subprocess
import time
from collections.abc import Callable

import pytest

from harness import Fabric, assert_delivery, create_machines, wait_until
from test_machines import NAMESPACE_ADDRESSES, namespace_prefixes, write_key  # noqa: F401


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


def count_resets_after_carrier_losses(make_fabric: Callable[[], Fabric],
                                      prefixes: list[tuple[str, ...]],
                                      has_other_sender: bool = False,
                                      start_prefix: tuple[str, ...] = ()) -> int:
    """The first machine loses its carrier six times. Returns the second one's session resets."""
    def run_ip(arguments: str, index: int = 1) -> None:
        subprocess.run([*prefixes[index], "ip", *arguments.split()], check=True)

    # If both ends of a veth pair have one index, Linux handles a change of its carrier up to 1 s
    # late, and the bridge port forwards nothing between the outages.
    for arguments in ("link delete eth0",
                      "link add eth0 index 10 up type veth"
                      f" peer name eth0 index 11 netns {prefixes[1][-1]}",
                      f"address add {NAMESPACE_ADDRESSES[0]}/24 dev eth0"):
        run_ip(arguments, index=0)
    # Behind a bridge with a second port, the second machine keeps its carrier and its ARP entry.
    for arguments in ("link add bridge0 up type bridge", "link set eth0 up",
                      "link add veth0 up master bridge0 type veth peer name veth1",
                      "link set veth1 up", "link set eth0 master bridge0",
                      f"address add {NAMESPACE_ADDRESSES[1]}/24 dev bridge0"):
        run_ip(arguments)
    machines = create_machines(make_fabric, NAMESPACE_ADDRESSES)
    for machine, prefix, options in zip(machines, prefixes, (["--no-wait"], [])):
        write_key(machine, "0123456789abcdef")
        machine.start("--machine", machine.address, *options, prefix=(*prefix, *start_prefix),
                      settings={"hold_timeout": "300ms", "probe_period": "10ms"})
    # Each outage evicts the entry. A datagram in it loses a request, and starts a timer of 1 s.
    for state in 6 * ["down", "up"]:
        run_ip(f"link set eth0 {state}")
        if has_other_sender:
            subprocess.run([*prefixes[0], "bash", "-c",
                            f"sleep 0.05; echo > /dev/udp/{NAMESPACE_ADDRESSES[1]}/9"], check=True)
        time.sleep(0.2)
    time.sleep(1)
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
        start_prefix=("setpriv", "--bounding-set=-net_admin")) == 0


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
