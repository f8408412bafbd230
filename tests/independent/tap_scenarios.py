"""Linux hosts on TAP ports, whose kernels witness order and loss. Needs root."""

import concurrent.futures
import contextlib
import ctypes
import itertools
import os
import random
import socket
import threading

from . import checks
from .checks import require, wait_until
from .crash_scenarios import CRASH_TORS, DAMAGES, damage_files, kill_and_restart, repeat_crashes
from .fabric import start_fabric
from .trial import TORS, configure_fabric, inject_random_faults

CLONE_NEWNET = 0x40000000
ETH_P_ALL, ETH_P_IP = 3, 0x0800
SOL_PACKET, PACKET_IGNORE_OUTGOING = 263, 23
SO_RCVBUFFORCE = 33
# A prime length, so that no repeated or missing segment leaves the stream intact.
PATTERN = random.Random(2).randbytes(65521)
SOCKET_TIMEOUT_S = 120


def can_use_tap_ports():
    return os.geteuid() == 0 and os.access("/dev/net/tun", os.W_OK)


def get_namespace(host):
    return f"check{os.getpid()}-{host.index}"


def attach_namespaces(fabric, hosts):
    for host in hosts:
        host.is_enabled = False
    indexes = [host.index for host in hosts]
    wait_until(lambda: not any(host.connections for host in hosts) and not any(
        port["connected"] for port in fabric.get_stats()["hosts"] if port["host"] in indexes),
        "disconnecting")
    for host in hosts:
        fabric.run_command("netns", "add", host.index, "--name", get_namespace(host))


def create_socket(host, *socket_arguments):
    def enter_and_create():
        with open(f"/run/netns/{get_namespace(host)}") as file:
            assert ctypes.CDLL(None).setns(file.fileno(), CLONE_NEWNET) == 0
        new_socket = socket.socket(*socket_arguments)
        new_socket.settimeout(SOCKET_TIMEOUT_S)
        return new_socket

    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        return executor.submit(enter_and_create).result()


def send_stream(tcp_socket, stop_event):
    byte_count = 0
    while not stop_event.is_set():
        tcp_socket.sendall(PATTERN)
        byte_count += len(PATTERN)
    tcp_socket.shutdown(socket.SHUT_WR)
    return byte_count


def receive_stream(tcp_socket):
    byte_count = 0
    with tcp_socket.makefile("rb") as stream:
        while data := stream.read(len(PATTERN)):
            require(data == PATTERN, f"order: a TCP stream differs after byte {byte_count}")
            byte_count += len(data)
    return byte_count


def read_host_counters(fabric, host):
    """Returns the kernel's protocol counters, and the mean size of the frames that it sent."""
    *lines, byte_count, frame_count = fabric.run_command_in_host(
        host.index, "cat", "/proc/net/netstat", "/proc/net/snmp",
        *(f"/sys/class/net/eth0/statistics/tx_{unit}" for unit in ("bytes", "packets"))
    ).splitlines()
    counters = {names.split()[0] + name: int(value)
                for names, values in zip(lines[::2], lines[1::2])
                for name, value in zip(names.split()[1:], values.split()[1:])}
    return counters, int(byte_count) / int(frame_count)


def check_tap_counters(fabric, hosts):
    """TCP would hide a loss or a reordering, but its counters show both. Returns a note."""
    totals = fabric.get_stats()["totals"]
    require(totals["accepted"] == totals["confirmed"] == totals["delivered"],
            f"accounting: packets of TAP hosts were lost: {totals}")
    refused_count = totals["refused"]["tap_overflow"] + totals["refused"]["tap_kernel_drop"]
    counters, frame_sizes = zip(*(read_host_counters(fabric, host) for host in hosts))
    for host, values in zip(hosts, counters):
        require(values["Tcp:InCsumErrors"] == values["Ip:InHdrErrors"] == 0,
                f"order: {host} received a wrong checksum")
        require(values["TcpExt:TCPOFOQueue"] == 0 or refused_count > 0,
                f"order: {host} received {values['TcpExt:TCPOFOQueue']} segments out of order")
    require(max(frame_sizes) > 1514, "offload: no host sent large segments")
    return f"{refused_count} frames refused, mean segments of up to {max(frame_sizes):.0f} bytes"


def start_fast_fabric(suvi, generate_arguments):
    """A host sends large segments only on a link that carries several frames in a millisecond."""
    arguments = list(generate_arguments)
    if "--link-rate" in arguments:
        index = arguments.index("--link-rate")
        del arguments[index:index + 2]
    return start_fabric(suvi, [*arguments, "--link-rate", "100Mbit"])


@configure_fabric(start_fabric=start_fast_fabric)
def run_tap_tcp(trial):
    """One host of each rack has a TAP port. Two of them send TCP, during faults and handovers."""
    fabric = trial.fabric
    hosts = [trial.list_hosts(tor)[1] for tor in TORS]
    attach_namespaces(fabric, hosts)
    trial.start_lone_flow(0.02)
    stop_event = threading.Event()
    with contextlib.ExitStack() as stack:
        executor = stack.enter_context(concurrent.futures.ThreadPoolExecutor(8))
        stack.callback(stop_event.set)
        transfers = []
        for source, destination in ((0, 1), (0, 2), (3, 1), (3, 2)):
            listener, sender = [stack.enter_context(create_socket(hosts[index]))
                                for index in (destination, source)]
            listener.listen()
            sender.connect((hosts[destination].ip, listener.getsockname()[1]))
            receiver = stack.enter_context(listener.accept()[0])
            receiver.settimeout(SOCKET_TIMEOUT_S)
            transfers.append((executor.submit(send_stream, sender, stop_event),
                              executor.submit(receive_stream, receiver)))
        inject_random_faults(trial)
        fabric.run_command("restart", *TORS)
        stop_event.set()
        for sent, received in transfers:
            require(received.result() == sent.result(), "order: a TCP stream ended early")
    checks.drain_traffic(fabric, trial.traffic)
    checks.check_order(trial.traffic)
    checks.check_loss(trial.traffic.flows, may_lose=lambda flow: False)
    return (f"{sum(sent.result() for sent, _ in transfers)} bytes of TCP, "
            + check_tap_counters(fabric, hosts))


def connect_packet_socket(host):
    packet_socket = create_socket(host, socket.AF_PACKET, socket.SOCK_RAW)
    packet_socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 26)
    packet_socket.setblocking(False)
    packet_socket.setsockopt(SOL_PACKET, PACKET_IGNORE_OUTGOING, 1)
    packet_socket.bind(("eth0", ETH_P_ALL if host.ip6 else ETH_P_IP))
    host.connect_device(packet_socket)


def run_tap_kills(trial):
    """All hosts of the ToRs that are killed have TAP ports. Then their input files are damaged."""
    traffic = trial.traffic
    tap_hosts = [host for host in traffic.hosts if host.tor in CRASH_TORS]
    attach_namespaces(trial.fabric, tap_hosts)
    for host in tap_hosts:
        # An ARP reply would be a frame that is neither accepted nor refused.
        trial.fabric.run_command_in_host(host.index, "ip", "link", "set", "eth0", "arp", "off")
        connect_packet_socket(host)
    for source, destination in itertools.permutations(traffic.hosts, 2):
        traffic.add_flow(source, destination, "udp")
    traffic.set_rate(0.7 * trial.link_rate_bps)
    kill_counts = repeat_crashes(trial, kill_and_restart)
    trial.check_record()
    damage_files(trial, ["*.input"])
    trial.check_record()
    trial.check_recovery()
    totals = trial.fabric.get_stats()["totals"]
    require(totals["in_doubt"] == 0
            and sum(totals["refused"].values()) == totals["refused"]["input_lost"],
            f"accounting: the kills have cost {totals}")
    return f"{sum(kill_counts.values()) + 2 * len(DAMAGES)} kills"


TAP_SCENARIOS = (run_tap_tcp, run_tap_kills) if can_use_tap_ports() else ()
