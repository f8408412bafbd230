"""Linux hosts on a fabric with `network6`. Host N has the prefix fd00:5:0:<N // 2>0<N % 2>::/64."""

import concurrent.futures
import errno
import ipaddress
import random
import socket
import struct
import subprocess
import sys

import pytest

from flow_runs import read_summary
from graph_fabric import write_graph
from harness import SUVI, TIMEOUT_S, compute_checksum, wait_until
from namespace_hosts import (REQUIRES_ROOT, create_namespace, get_namespace, ping, run_in_host,
                             run_ip)
from namespace_sockets import (UDP_PORT, call_in_namespace, open_socket, receive_numbers,
                               send_numbers)

pytestmark = REQUIRES_ROOT

NETWORK6 = "fd00:5::/48"
TCP_PORT = 7
IPV6_RECVERR = 25
PADDING_OPTIONS = b"\x00\x00\x01\x04" + bytes(4)


@pytest.fixture
def fabric(start_fabric):
    return start_fabric(network6=NETWORK6, link_rate="100Mbit", settings={"hold_timeout": "60s"})


def add_namespaces(fabric, *hosts):
    """Returns the hosts' default IPv6 addresses."""
    return [row["ip6"] for row in fabric.query("netns", "add", *hosts)["namespaces"]]


def open_ipv6_socket(fabric, host, kind=socket.SOCK_DGRAM, port=0):
    result = open_socket(get_namespace(fabric, host), kind, family=socket.AF_INET6)
    result.bind(("", port))
    return result


def list_counted_problems(fabric):
    totals = fabric.get_totals()
    return {reason: count for reason, count in (totals["refused"] | totals["dropped"]).items()
            if count}


def read_counter(fabric, host, name):
    words = run_in_host(fabric, host, "cat", "/proc/net/snmp6").stdout.split()
    return int(words[words.index(name) + 1])


def transfer_tcp(fabric, source, destination, address, size, prepare=lambda sender: None,
                 interrupt=lambda: None):
    """Calls `interrupt` after a quarter of the bytes."""
    data = random.Random(1).randbytes(size)
    with (open_ipv6_socket(fabric, destination, socket.SOCK_STREAM, TCP_PORT) as listener,
          open_ipv6_socket(fabric, source, socket.SOCK_STREAM) as sender,
          concurrent.futures.ThreadPoolExecutor(1) as pool):
        listener.listen()
        prepare(sender)
        sender.settimeout(TIMEOUT_S)
        sender.connect((address, TCP_PORT))
        with listener.accept()[0] as receiver, receiver.makefile("rb") as stream:
            receiver.settimeout(TIMEOUT_S)
            pool.submit(sender.sendall, data)
            received = stream.read(size // 4)
            interrupt()
            assert received + stream.read(size - len(received)) == data


def test_hosts_reach_each_other_and_the_gateway(fabric):
    assert add_namespaces(fabric, 0, 1, 7) == ["fd00:5::2", "fd00:5:0:1::2", "fd00:5:0:301::2"]
    for address in ("fd00:5:0:1::2", "fd00:5:0:301::2", "fd00:5::1", "fe80::1%eth0"):
        ping(fabric, 0, address)
    assert "fd00:5:0:301::2" in ping(fabric, 0, "host-7.ipv6").stdout
    assert "198.18.3.3" in ping(fabric, 0, "host-7").stdout
    assert fabric.query("trace", 0, "fd00:5:0:301::77")["result"] == "reached"
    assert list_counted_problems(fabric) == {}


def test_tcp_uses_offloads_and_ecn_and_outlasts_a_tor_kill(start_fabric):
    fabric = start_fabric(network6=NETWORK6, link_rate="1Gbit", settings={"hold_timeout": "60s"})
    address = add_namespaces(fabric, 0, 7)[1]

    def restart_tors():
        for tor in ("tor-0-0", "tor-1-1"):
            fabric.run("fault", "restart", tor)

    transfer_tcp(fabric, 0, 7, address, 30_000_000, interrupt=restart_tors)
    # The kernel counts a large segment once.
    frame_count = fabric.get_totals()["delivered"]
    assert read_counter(fabric, 0, "Ip6OutRequests") < frame_count / 2
    assert read_counter(fabric, 7, "Ip6InReceives") < frame_count / 2
    assert read_counter(fabric, 7, "Ip6InECT0Pkts") > 0
    assert list_counted_problems(fabric) == {}


def test_large_segments_with_extension_headers_are_cut_correctly(fabric):
    address = add_namespaces(fabric, 0, 7)[1]
    transfer_tcp(fabric, 0, 7, address, 1_000_000, prepare=lambda sender: sender.setsockopt(
        socket.IPPROTO_IPV6, socket.IPV6_DSTOPTS, PADDING_OPTIONS))
    statistics = run_in_host(fabric, 7, "nstat", "-asz", "TcpInCsumErrors").stdout
    assert statistics.split()[-2] == "0"


def test_flow_stays_in_order_as_its_class_size_and_headers_change(fabric):
    address = add_namespaces(fabric, 0, 7)[1]
    generator, count = random.Random(1), 1500
    with (open_ipv6_socket(fabric, 7, port=UDP_PORT) as receiver,
          open_ipv6_socket(fabric, 0) as sender):
        fabric.run("fault", "pause", "tor-0-0")
        for number in range(count):
            sender.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_TCLASS,
                              generator.choice((0, 8, 34, 46)) << 2)
            sender.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_DSTOPTS,
                              generator.choice((b"", PADDING_OPTIONS)))
            send_numbers(sender, address, [number], size=generator.choice((100, 100, 1400, 5000)))
            if number == count // 2:
                fabric.run("fault", "resume", "tor-0-0")
        assert receive_numbers(receiver, count) == list(range(count))
    assert list_counted_problems(fabric) == {}


@pytest.mark.parametrize("address, size, hop_limit, error_number, reason", [
    ("fd00:5:0:77::2", 10, 64, errno.EHOSTUNREACH, "no_such_host"),
    ("fd00:5:0:301::2", 10, 1, errno.EHOSTUNREACH, "host_ttl"),
    ("fd00:5:0:301::2", 1453, 64, errno.EMSGSIZE, "too_big"),
    ("fd00:5::1", 10, 64, errno.ECONNREFUSED, "unsupported_type")])
def test_linux_takes_the_gateways_error(fabric, address, size, hop_limit, error_number, reason):
    add_namespaces(fabric, 0)
    run_ip(get_namespace(fabric, 0), "link set eth0 mtu 1600")
    with open_ipv6_socket(fabric, 0) as sender:
        sender.setsockopt(socket.IPPROTO_IPV6, IPV6_RECVERR, 1)
        sender.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_UNICAST_HOPS, hop_limit)
        sender.connect((address, UDP_PORT))
        sender.send(bytes(size))
        with pytest.raises(OSError) as error:
            sender.recv(1)
    assert error.value.errno == error_number
    assert list_counted_problems(fabric) == {reason: 1}


def test_unconfigured_host_gets_an_address_a_route_and_the_mtu(make_fabric):
    fabric = make_fabric()
    fabric.generate(network6=NETWORK6)
    device = f"suvi{fabric.base_port}"
    with fabric.topology.open("a") as file:
        file.write(f"taps: [{{host: 1, device: {device}}}]\n")
    fabric.start(settings={"host_mtu": 4000})
    add_namespaces(fabric, 7)
    with create_namespace() as namespace:
        subprocess.run(["ip", "link", "set", device, "netns", namespace], check=True)
        run_ip(namespace, f"link set {device} mtu 9000 up")
        address = wait_until(lambda: run_ip(
            namespace, "address show scope global -tentative").partition("inet6 ")[2]).split("/")[0]
        assert ipaddress.ip_address(address) in ipaddress.ip_network("fd00:5:0:1::/64")
        assert "via fe80::1" in run_ip(namespace, "route get fd00:5:0:301::2")
        assert call_in_namespace(
            namespace, lambda: open(f"/proc/sys/net/ipv6/conf/{device}/mtu").read()) == "4000\n"
        # The host has no IPv4 address, and a wiped ToR must solicit for the one that it has chosen.
        fabric.run("fault", "wipe", "tor-0-0")
        with open_socket(namespace, socket.SOCK_STREAM, family=socket.AF_INET6) as listener:
            listener.bind(("", TCP_PORT))
            listener.listen()
            with open_ipv6_socket(fabric, 7, socket.SOCK_STREAM) as sender:
                sender.connect((address, TCP_PORT))


def append_to_topology(fabric, text):
    with fabric.topology.open("a") as file:
        file.write(text + "\n")


def add_local_address(namespace, address):
    """Returns once Linux has activated the address, which a work queue does."""
    run_ip(namespace, f"address add {address}/128 dev lo")
    wait_until(lambda: f"local {address} " in run_ip(namespace, "route show table all"))


def test_apply_adds_ipv6_and_moves_a_prefix(make_fabric):
    fabric = make_fabric()
    fabric.generate("--set=probe_period=50ms", "--set=batch_interval=2ms")
    fabric.start()
    fabric.run("netns", "add", 0, 4, 7)
    append_to_topology(fabric, f"network6: {NETWORK6}")
    base_text = fabric.topology.read_text()
    for owner in (4, 7):
        fabric.topology.write_text(
            base_text + f'hosts: [{{host: {owner}, prefixes: ["2001:db8:1::/64"]}}]\n')
        fabric.run("apply", fabric.topology)
        add_local_address(get_namespace(fabric, owner), "2001:db8:1::9")
        ping(fabric, 0, "2001:db8:1::9")
        ping(fabric, owner, "fd00:5::2", "-I", "2001:db8:1::9")
        run_ip(get_namespace(fabric, owner), "address delete 2001:db8:1::9/128 dev lo")
    assert list_counted_problems(fabric) == {}
    add_local_address(get_namespace(fabric, 4), "2001:db8:1::9")
    ping(fabric, 4, "fd00:5::2", "-I", "2001:db8:1::9", "-W0.1", expected_status=1)
    wait_until(lambda: list_counted_problems(fabric) == {"invalid_source": 1})
    for text in (base_text.replace(NETWORK6, "fd00:6::/48"),
                 base_text.replace(f"network6: {NETWORK6}", "")):
        fabric.topology.write_text(text)
        assert f"changing network6 from {NETWORK6} to " in fabric.run(
            "apply", fabric.topology, expected_status=3).stderr


def test_server_sends_by_source_address_and_by_rail(start_fabric):
    fabric = start_fabric(network6=NETWORK6, rails=2)
    addresses = add_namespaces(fabric, "server-0", "server-1", "server-3")
    for destination in addresses[2:]:
        for source in addresses[:2]:
            ping(fabric, "server-0", destination, "-I", source)
    for dead_rail in (0, 1):
        fabric.run("fault", "kill", f"tor-0-{dead_rail}")
        for destination in addresses[3 - dead_rail::2]:
            ping(fabric, "server-0", destination)
        fabric.run("fault", "restart", f"tor-0-{dead_rail}")
    assert fabric.get_totals()["refused"]["invalid_source"] == 0
    namespace = get_namespace(fabric, 0)
    fabric.run("netns", "delete", 2)
    # Only the kernel's two rules are left.
    assert len(subprocess.check_output(["ip", "-6", "-netns", namespace, "rule"]).splitlines()) == 2
    ping(fabric, 0, addresses[5])


def test_add_restores_the_address_and_the_routes(fabric):
    address = add_namespaces(fabric, 0, 7)[1]
    for command in ("link set eth0 down", "address delete fd00:5::2/64 dev eth0", "link del eth0"):
        run_ip(get_namespace(fabric, 0), command)
        add_namespaces(fabric, 0)
        ping(fabric, 0, address)


def test_delete_waits_for_a_closed_socket(fabric):
    address = add_namespaces(fabric, 0, 7)[1]
    with (open_ipv6_socket(fabric, 7, socket.SOCK_STREAM, TCP_PORT) as listener,
          open_ipv6_socket(fabric, 0, socket.SOCK_STREAM) as sender):
        listener.listen()
        sender.connect((address, TCP_PORT))
        sender.sendall(bytes(5_000_000))
        sender.close()
        fabric.run("netns", "delete", 0)
        with listener.accept()[0] as receiver, receiver.makefile("rb") as stream:
            receiver.settimeout(15)
            assert len(stream.read(5_000_000)) == 5_000_000


def test_record_names_the_largest_flow(start_fabric):
    fabric = start_fabric(network6=NETWORK6, settings={"wire_sample_interval": 1})
    address, directory = add_namespaces(fabric, 0, 7)[1], fabric.directory / "result"
    program = ("import socket; udp = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM); "
               f"udp.settimeout(60); udp.connect(('{address}', {UDP_PORT}))\n"
               "try: udp.send(bytes(1400)); udp.recv(1)\nexcept ConnectionRefusedError: pass")
    fabric.run("record", "--output-dir", directory, "--", SUVI, "netns", "exec", 0, sys.executable,
               "-c", program)
    flows = read_summary(directory)["largest_flows"]
    assert (f"[{address}]:{UDP_PORT}", "udp") in [(row["destination"], row["protocol"])
                                                  for row in flows]


def test_link_capture_shows_the_packets_of_a_run(start_fabric, tmp_path):
    fabric = start_fabric(network6=NETWORK6, link_rate="10Gbit", aggs_per_pod=1,
                          settings={"probe_period": "200ms"})
    address, path = add_namespaces(fabric, 0, 2)[1], tmp_path / "capture.pcap"
    with fabric.spawn("capture", "tor-0-0:agg-0-0", "--count=500", "--output", path,
                      stderr=subprocess.PIPE) as capture:
        assert "capturing" in capture.stderr.readline()
        transfer_tcp(fabric, 0, 2, address, 2_000_000)
        assert capture.wait(TIMEOUT_S) == 0
    rest, sizes = path.read_bytes()[24:], []
    while rest:
        size = struct.unpack_from("=I", rest, 8)[0]
        packet, rest = rest[16:16 + size], rest[16 + size:]
        assert struct.unpack_from("!HB", packet, 4) == (size - 40, socket.IPPROTO_TCP)
        pseudo_header_rest = struct.pack("!HH", socket.IPPROTO_TCP, size - 40)
        assert compute_checksum(pseudo_header_rest + packet[8:] + bytes(size % 2)) == 0
        sizes.append(size)
    assert max(sizes) == 1500


def test_guest_behind_a_bridge_that_snoops_finds_its_router(make_fabric):
    fabric = make_fabric()
    write_graph(fabric, network6="fd00:5::/48", taps=[{"host": 0, "device": "port0"}])
    with create_namespace() as namespace, create_namespace() as guest:
        run_ip(namespace, "link set dev lo up")
        fabric.run("up", fabric.topology, prefix=("nsenter", f"--net=/run/netns/{namespace}"))
        # The intervals are in hundredths of a second.
        run_ip(namespace, "link add bridge0 type bridge mcast_querier 1 mcast_query_interval 100 "
               "mcast_query_response_interval 50 mcast_startup_query_interval 100")
        subprocess.run(["ip", "netns", "exec", namespace, "sysctl", "-q",
                        "net.ipv6.conf.bridge0.accept_ra=0"], check=True)
        run_ip(namespace, "link set port0 master bridge0", "link set bridge0 up")
        wait_until(lambda: {"ff02::2", "ff02::1:ff00:1"} <= {
            word for row in subprocess.check_output(["bridge", "-netns", namespace, "mdb"],
                                                    text=True).splitlines()
            if "port port0" in row for word in row.split()})
        run_ip(namespace, f"link add guest0 up master bridge0 type veth peer eth0 netns {guest}")
        run_ip(guest, "link set eth0 up")
        wait_until(lambda: subprocess.run(["ip", "netns", "exec", guest, "ping", "-c1", "-W1",
                                           "fd00:5::1"], capture_output=True).returncode == 0)
        fabric.stop()
