"""What a TAP port does to its device: its queues, its speed and its offloads."""

import contextlib
import fcntl
import json
import os
import socket
import struct
import subprocess
from array import array

import pytest

from harness import wait_until
from namespace_hosts import (REQUIRES_ROOT, add_namespaces, create_namespace, get_namespace,
                             run_in_host, run_ip, start_python)
from tap_faults import list_used_queues, read_link_speed

pytestmark = REQUIRES_ROOT

SIOCETHTOOL = 0x8946
ETHTOOL_GTXCSUM = 0x16
FLOOD_DATAGRAM_COUNT = 10_000
FLOOD_SENDER = f"""
import socket, sys, time
udp = socket.socket(type=socket.SOCK_DGRAM)
udp.setsockopt(socket.IPPROTO_IP, socket.IP_TTL, int(sys.argv[2]))
udp.bind((sys.argv[3], 0))
for index in range({FLOOD_DATAGRAM_COUNT}):
    udp.sendto(bytes(1400), (sys.argv[1], 9))
    if index % 100 == 0:
        time.sleep(0.002)
print(flush=True)
"""


@contextlib.contextmanager
def create_tap_port(fabric, *options):
    """Yields the name of a new device, which is host 0's port in the topology of `fabric`."""
    name = f"suvi{os.getpid()}"
    fabric.generate()
    with fabric.topology.open("a") as topology:
        topology.write(f"taps: [{{host: 0, device: {name}}}]\n")
    subprocess.run(["ip", "tuntap", "add", name, "mode", "tap", *options], check=True)
    try:
        yield name
    finally:
        subprocess.run(["ip", "link", "delete", name], check=True)


def has_checksum_offload(device_name):
    value = array("I", [ETHTOOL_GTXCSUM, 0])
    with socket.socket() as control:
        fcntl.ioctl(control, SIOCETHTOOL,
                    struct.pack("16sP16x", device_name.encode(), value.buffer_info()[0]))
    return bool(value[1])


def test_down_disables_the_offloads_of_a_device_that_stays(make_fabric):
    fabric = make_fabric()
    with create_tap_port(fabric) as device_name:
        fabric.start()
        assert has_checksum_offload(device_name)
        fabric.stop()
        assert not has_checksum_offload(device_name)


@pytest.mark.parametrize("has_own_qdisc", [False, True])
def test_existing_device_keeps_its_own_qdisc_or_gets_its_default_back(
        make_fabric, has_own_qdisc: bool) -> None:
    def read_device() -> tuple[str, int]:
        [device] = json.loads(subprocess.check_output(["ip", "-json", "link", "show", device_name]))
        return device["qdisc"], device["txqlen"]

    fabric = make_fabric()
    with create_tap_port(fabric) as device_name:
        subprocess.run(["ip", "link", "set", device_name, "up", "txqueuelen", "700"], check=True)
        if has_own_qdisc:
            subprocess.run(["tc", "qdisc", "add", "dev", device_name, "root", "htb"], check=True)
        former_state = read_device()
        fabric.start()
        assert read_device() != former_state
        fabric.stop()
        assert read_device() == (("htb", 4096) if has_own_qdisc else former_state)


def test_multi_queue_device_is_refused_with_that_cause(make_fabric):
    fabric = make_fabric()
    with create_tap_port(fabric, "multi_queue"):
        assert "multi-queue" in fabric.start(expected_status=3).stderr


# With a TTL of 65, forwarded packets have the same TTL as those of the host's own sockets. With the
# host's own source address, they are like those behind NAT.
@pytest.mark.parametrize("ttl, source", [(64, "192.0.2.2"), (65, "192.0.2.2"), (65, "198.18.0.2")])
def test_every_datagram_of_a_forwarded_flood_is_counted(make_fabric, ttl, source):
    fabric = make_fabric()
    fabric.generate()
    with fabric.topology.open("a") as topology:
        topology.write("hosts: [{host: 0, prefixes: [192.0.2.0/24]}]\n")
    fabric.start()
    _, address = add_namespaces(fabric, 0, 7)
    with create_namespace() as outside:
        run_ip(get_namespace(fabric, 0),
               f"link add uplink up type veth peer name eth0 netns {outside}",
               "address add 192.0.2.1/24 dev uplink")
        run_ip(outside, "link set dev eth0 up", "address add 192.0.2.2/24 dev eth0",
               "route add default via 192.0.2.1")
        run_in_host(fabric, 0, "sh", "-c", "echo 1 >/proc/sys/net/ipv4/ip_forward")
        subprocess.run(["ip", "netns", "exec", outside, "ping", "-c1", "-W30", address], check=True)
        run_ip(outside, "address add 198.18.0.2/32 dev eth0")
        run_in_host(fabric, 0, "sh", "-c", "cd /proc/sys/net/ipv4/conf && echo 1 >all/accept_local "
                    "&& echo 0 | tee all/rp_filter >uplink/rp_filter")
        with start_python(outside, FLOOD_SENDER, address, ttl, source):
            pass
    # The ping has used the first queue.
    assert list_used_queues(get_namespace(fabric, 0)) == ["5500:1"]

    def count_datagrams():
        tor = fabric.query("stats")["switches"][0]
        return tor["accepted"] + tor["refused"]["tap_overflow"] + tor["refused"]["tap_kernel_drop"]

    wait_until(lambda: count_datagrams() == 1 + FLOOD_DATAGRAM_COUNT)


@pytest.mark.parametrize("rate, speed", [("100Kbit", 1), ("100Mbit", 100), ("400Gbit", 400_000)])
def test_device_reports_the_rate_of_its_link(start_fabric, rate: str, speed: int) -> None:
    fabric = start_fabric(host_link_rate=rate)
    add_namespaces(fabric, 0)
    assert read_link_speed(get_namespace(fabric, 0)) == speed
