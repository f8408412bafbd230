"""Linux hosts in network namespaces, on TAP ports."""

import contextlib
import fcntl
import json
import os
import pathlib
import re
import shutil
import signal
import socket
import statistics
import subprocess
import sys

import pytest

from harness import TIMEOUT_S, assert_delivery, wait_until
from namespace_hosts import (DATAGRAM_COUNTER, ECHO_CLIENT, ECHO_SERVER, REQUIRES_ROOT,
                             add_namespaces, get_namespace, ping, run_in_host, run_ip,
                             start_in_host, start_python)
from namespace_sockets import open_socket, send_numbers
from tap_faults import kill_tor, limit_hashed_queues

pytestmark = REQUIRES_ROOT

# Attaches to eth0 as a hypervisor does, with a longer virtio header and more offloads. The values
# are those of linux/if_tun.h.
OFFLOAD_ENABLER = """
import fcntl, struct
TUNSETIFF, IFF_TAP, IFF_NO_PI, IFF_VNET_HDR = 0x400454ca, 0x2, 0x1000, 0x4000
IFF_MULTI_QUEUE = 0x100
TUNSETOFFLOAD, TUN_F_CSUM, TUN_F_TSO4, TUN_F_TSO_ECN = 0x400454d0, 0x1, 0x2, 0x8
TUNSETVNETHDRSZ = 0x400454d8
with open("/dev/net/tun", "r+b", buffering=0) as device:
    request = struct.pack("16sH22x", b"eth0", IFF_TAP | IFF_NO_PI | IFF_VNET_HDR | IFF_MULTI_QUEUE)
    fcntl.ioctl(device, TUNSETIFF, request)
    fcntl.ioctl(device, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4 | TUN_F_TSO_ECN)
    fcntl.ioctl(device, TUNSETVNETHDRSZ, struct.pack("i", 12))
"""


def read_device_counters(fabric, host):
    output = run_in_host(fabric, host, "ip", "-json", "-stats", "link", "show", "eth0").stdout
    return json.loads(output)[0]["stats64"]


def test_tcp_and_udp_work_at_once_and_after_tor_restarts(fabric):
    _, server_address = add_namespaces(fabric, 0, 7)
    with start_in_host(fabric, 7, sys.executable, "-c", ECHO_SERVER) as server:
        server.stdout.readline()
        run_in_host(fabric, 0, sys.executable, "-c", ECHO_CLIENT, server_address)
        fabric.run("fault", "restart", "tor-1-1")
        run_in_host(fabric, 0, sys.executable, "-c", ECHO_CLIENT, server_address)


def test_restart_and_down_wait_until_a_killed_tor_has_released_its_devices(make_fabric):
    # An exit releases the lock first, and then sleeps for each device.
    host_count = 64
    fabric = make_fabric()
    fabric.generate(pods=1, hosts_per_rack=host_count)
    taps = [{"host": host, "device": f"suvi{os.getpid()}h{host}"} for host in range(host_count)]
    with fabric.topology.open("a") as topology:
        topology.write(f"taps: {json.dumps(taps)}\n")
    fabric.start()
    for command in 3 * [("fault", "restart", "tor-0-0")] + [("down",)]:
        wait_until(lambda: sum(host["connected"] for host in fabric.query("stats")["hosts"])
                   == host_count)
        os.kill(fabric.get_switch("tor-0-0")["pid"], signal.SIGKILL)
        with open(fabric.run_directory / "fabric/tor-0-0.lock") as lock_file:
            fcntl.lockf(lock_file, fcntl.LOCK_SH)
        fabric.run(*command)


def test_large_segments_cross_the_fabric_as_ordinary_frames(start_fabric):
    fabric = start_fabric(link_rate="1Gbit")
    _, server_address = add_namespaces(fabric, 0, 7)
    with start_in_host(fabric, 7, sys.executable, "-c", ECHO_SERVER) as server:
        server.stdout.readline()
        run_in_host(fabric, 0, sys.executable, "-c", ECHO_CLIENT, server_address)
    totals = fabric.get_totals()
    # 500,000 bytes need 346 segments of 1,448 in each direction.
    assert totals["delivered"] > 2 * 346
    assert not any((totals["refused"] | totals["dropped"]).values())
    for direction in ("tx", "rx"):
        counts = read_device_counters(fabric, 0)[direction]
        assert counts["bytes"] > 500_000 and counts["packets"] < 346


def test_host_that_changes_its_mac_address_while_down_loses_no_datagram(fabric):
    [address] = add_namespaces(fabric, 7)
    sender = fabric.connect_host(0)
    ping(fabric, 7, "198.18.3.1")
    namespace = get_namespace(fabric, 7)
    with start_python(namespace, DATAGRAM_COUNTER, 5) as receiver:
        run_ip(namespace, "link set dev eth0 down address 02:00:00:00:00:99")
        for _ in range(5):
            sender.send_udp(address, b"x")
        wait_until(lambda: read_device_counters(fabric, 7)["rx"]["dropped"] > 0)
        run_ip(namespace, "link set dev eth0 up")
        assert receiver.wait() == 0


def test_jumbo_frames_fragments_and_path_mtu(start_fabric):
    fabric = start_fabric(settings={"host_mtu": 9000, "underlay_mtu": 1500})
    _, address = add_namespaces(fabric, 0, 7)
    ping(fabric, 0, "198.18.0.1")
    ping(fabric, 0, address, "-Mdo", "-s8972")
    ping(fabric, 0, address, "-s60000")
    run_in_host(fabric, 0, "ip", "link", "set", "eth0", "mtu", 9200)
    assert "mtu = 9000" in ping(fabric, 0, address, "-Mdo", "-s9100", expected_status=1).stdout
    ping(fabric, 0, address, "-s9100")


@pytest.mark.skipif(not shutil.which("iperf3"), reason="needs iperf3")
def test_iperf3_survives_a_killed_and_a_paused_spine(fabric):
    _, address, _, udp_address = add_namespaces(fabric, 0, 7, 2, 5)
    with contextlib.ExitStack() as stack:
        for host in (7, 5):
            server = start_in_host(fabric, host, "iperf3", "--server", "--forceflush")
            stack.enter_context(server).stdout.readline()
        client_options = ("iperf3", "--json", "--time=3", "--client")
        tcp_client = stack.enter_context(start_in_host(fabric, 0, *client_options, address))
        udp_client = stack.enter_context(start_in_host(
            fabric, 2, *client_options, udp_address, "--udp", "--bitrate=3M", "--window=200K"))
        wait_until(lambda: fabric.get_totals()["delivered"] > 500)
        fabric.run("fault", "kill", "spine-0-0")
        fabric.run("fault", "pause", "spine-1-0")
        tcp_result, udp_result = (json.loads(client.communicate(timeout=TIMEOUT_S)[0])
                                  for client in (tcp_client, udp_client))
    assert "error" not in tcp_result and tcp_result["end"]["sum_received"]["bytes"] > 0
    udp_stream = udp_result["end"]["streams"][0]["udp"]
    assert udp_stream["packets"] > 500
    assert (udp_stream["lost_packets"], udp_stream["out_of_order"]) == (0, 0)


@pytest.mark.skipif(not shutil.which("iperf3"), reason="needs iperf3")
def test_elephants_neither_delay_a_ping_nor_lose_packets(start_fabric):
    fabric = start_fabric(link_rate="5Mbit", host_link_rate="20Mbit",
                          settings={"batch_interval": "50us", "ingress_buffer": 64})
    _, neighbor_address, address = add_namespaces(fabric, 0, 1, 7)
    with start_in_host(fabric, 7, "iperf3", "--server", "--forceflush") as server:
        server.stdout.readline()
        with start_in_host(fabric, 0, "iperf3", "--client", address, "--parallel=32", "--time=0",
                           "--congestion=cubic"):
            wait_until(lambda: fabric.get_totals()["delivered"] > 1000)
            output = ping(fabric, 0, neighbor_address, "-c11", "-i0.05").stdout
            assert not any(fabric.get_totals()["refused"].values())
    # The flows' first windows alone take 390 ms on the uplinks.
    assert statistics.median(map(float, re.findall(r"time=([0-9.]+)", output))) < 100


def test_every_datagram_of_a_flood_is_accepted_or_counted(fabric):
    add_namespaces(fabric, 0)
    receiver = fabric.connect_host(1)
    # The ping fills the ARP cache, and the pause makes the kernel's queue overflow.
    ping(fabric, 0, "198.18.0.1")
    run_in_host(fabric, 0, "ip", "neighbor", "replace", receiver.ip, "dev", "eth0", "lladdr",
                receiver.host["gateway_mac"])
    limit_hashed_queues(get_namespace(fabric, 0), 1000)
    fabric.run("fault", "pause", "tor-0-0")
    # This socket's buffer is too large to block.
    with open_socket(get_namespace(fabric, 0)) as sender:
        send_numbers(sender, receiver.ip, range(10_000), size=2)
    fabric.run("fault", "resume", "tor-0-0")

    def count_datagrams():
        stats = fabric.query("stats")
        refused = stats["switches"][0]["refused"]
        return stats["totals"]["accepted"] + refused["tap_kernel_drop"] + refused["tap_overflow"]

    wait_until(lambda: count_datagrams() == 10_000)


def test_namespaces_are_removed_by_delete_and_by_down(fabric):
    rows = fabric.query("netns", "add", 0, 1)["namespaces"]
    assert fabric.query("netns", "list")["namespaces"] == rows
    paths = [pathlib.Path("/run/netns", row["namespace"]) for row in rows]
    fabric.run("netns", "delete", 0)
    assert [path.exists() for path in paths] == [False, True]
    assert_delivery(fabric.connect_host(0), fabric.connect_host(7))

    assert "stream client" in fabric.run("netns", "add", 0, expected_status=3).stderr
    fabric.run("netns", "add", 2, "--name", rows[1]["namespace"], expected_status=3)
    fabric.run("netns", "add", 2, "--name", "../x", expected_status=2)
    run_in_host(fabric, 0, "true", expected_status=3)
    assert [path.exists() for path in paths] == [False, True]

    with start_in_host(fabric, 1, "sh", "-c", "echo; exec sleep 100") as process:
        process.stdout.readline()
        fabric.run("fault", "kill", "tor-0-0")
        fabric.stop()
        assert not paths[1].exists()
        assert "eth0" not in pathlib.Path(f"/proc/{process.pid}/net/dev").read_text()


def test_netns_add_works_if_the_caller_ignores_sigchld(fabric):
    fabric.run("netns", "add", 0, preexec_fn=lambda: signal.signal(signal.SIGCHLD, signal.SIG_IGN))
    ping(fabric, 0, "198.18.0.1")


def test_offloads_that_an_earlier_user_left_on_the_device_are_replaced(fabric):
    _, server_address = add_namespaces(fabric, 0, 7)
    kill_tor(fabric, "tor-0-0", kills_holders=True)
    run_in_host(fabric, 0, sys.executable, "-c", OFFLOAD_ENABLER)
    fabric.run("fault", "restart", "tor-0-0")
    with start_in_host(fabric, 7, sys.executable, "-c", ECHO_SERVER) as server:
        server.stdout.readline()
        run_in_host(fabric, 0, sys.executable, "-c", ECHO_CLIENT, server_address)


def test_down_deletes_only_the_configured_devices_that_it_created(make_fabric):
    new_device, existing_device = (f"suvi{os.getpid()}{suffix}" for suffix in "ab")
    fabric = make_fabric()
    fabric.generate()
    with fabric.topology.open("a") as topology:
        topology.write(f"taps: [{{host: 0, device: {new_device}}}, "
                       f"{{host: 1, device: {existing_device}}}]\n")
    subprocess.run(["ip", "tuntap", "add", "dev", existing_device, "mode", "tap"], check=True)
    try:
        fabric.start()
        interface_index = socket.if_nametoindex(new_device)
        fabric.run("fault", "restart", "tor-0-0")
        assert socket.if_nametoindex(new_device) == interface_index
        assert new_device in fabric.run("netns", "add", 0, expected_status=3).stderr
        fabric.stop()
        devices = {name for _, name in socket.if_nameindex()}
        assert devices & {new_device, existing_device} == {existing_device}
    finally:
        subprocess.run(["ip", "link", "delete", "dev", existing_device], check=True)
