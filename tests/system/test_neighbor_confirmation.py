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
