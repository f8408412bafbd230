"""Real DHCP clients on a TAP port. test_qemu_host.py has one on a stream port."""

import shutil

import pytest

from namespace_hosts import REQUIRES_ROOT, add_namespaces, get_namespace, run_in_host, run_ip

pytestmark = REQUIRES_ROOT


@pytest.mark.skipif(not shutil.which("busybox"), reason="needs BusyBox")
def test_udhcpc_gets_the_address_of_its_port(start_fabric, tmp_path):
    fabric = start_fabric(settings={"host_mtu": 9000})
    add_namespaces(fabric, 3)
    run_ip(get_namespace(fabric, 3), "address flush dev eth0")
    script = tmp_path / "script"
    script.write_text('#!/bin/sh\n[ "$1" != bound ] || echo "$ip/$mask $router $mtu"\n')
    script.chmod(0o755)
    result = run_in_host(fabric, 3, "busybox", "udhcpc", "-fqn", "-t30", "-T1", "-s", script)
    assert result.stdout == "198.18.1.3/24 198.18.1.1 9000\n"
    assert not any(fabric.get_totals()["refused"].values())
