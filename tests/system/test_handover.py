"""The handover of a ToR's hosts and packets to a new process, and failures in each of its steps."""

import concurrent.futures
import contextlib
import os
import resource
import shutil
import signal
import socket
import struct
import subprocess
import threading
import time
from pathlib import Path

import pytest

from harness import TIMEOUT_S, assert_delivery, wait_until
from installation import install_switch_script, start_installed_fabric
from namespace_hosts import REQUIRES_ROOT, add_namespaces, get_namespace, start_python

SHAPE = {"pods": 1, "aggs_per_pod": 1, "hosts_per_rack": 3, "link_rate": "20Mbit"}
# No stall of the machine makes a ToR give up on the slow reader.
SETTINGS = {"hold_timeout": "60s", "probe_period": "20ms"}
TORS = ("tor-0-0", "tor-0-1")
PAYLOAD_SIZE = 1222
REQUIRES_STRACE = pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")

# Each prints a line when it is ready. The sender stops once a file exists.
TCP_RECEIVER = """
import socket
listener = socket.create_server(("", 7))
print(flush=True)
connection = listener.accept()[0]
size = 0
while data := connection.recv(65536):
    size += len(data)
connection.sendall(b"%d" % size)
"""
TCP_SENDER = """
import os, socket, subprocess, sys
# Only a lost segment may cause a retransmission, and no stall of the machine.
with open("/proc/sys/net/ipv4/tcp_early_retrans", "w") as setting:
    setting.write("0")
subprocess.run(f"ip route change $(ip route show to match {sys.argv[1]} | tail -1) rto_min 5s",
               shell=True, check=True)
tcp = socket.create_connection((sys.argv[1], 7))
print(flush=True)
size = 0
while not os.path.exists(sys.argv[2]):
    size += tcp.send(bytes(30_000))
tcp.shutdown(socket.SHUT_WR)
assert int(tcp.recv(100)) == size
# tcpi_total_retrans of struct tcp_info.
print(int.from_bytes(tcp.getsockopt(socket.SOL_TCP, socket.TCP_INFO, 104)[100:], sys.byteorder))
"""


def make_payload(index):
    return index.to_bytes(PAYLOAD_SIZE, "big")


def send_until_stopped(sender, receiver, stop_event):
    """Returns the number of packets. A ToR that has crashed ends the sending too."""
    count = 0
    with contextlib.suppress(ConnectionError):
        while not stop_event.wait(0.002):
            sender.send_udp(receiver.ip, make_payload(count))
            count += 1
        sender.send_udp(receiver.ip, b"end")
    return count


def receive_until_end(receiver):
    indexes = []
    with contextlib.suppress(ConnectionError, EOFError):
        for payload in iter(receiver.receive_udp, b"end"):
            indexes.append(int.from_bytes(payload, "big"))
    return indexes


@contextlib.contextmanager
def check_traffic(fabric):
    """Sends between hosts 0 and 3, and checks that all arrives in order, on one connection."""
    hosts = fabric.connect_host(0), fabric.connect_host(3)
    stop_event = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        flows = [(pool.submit(send_until_stopped, sender, receiver, stop_event),
                  pool.submit(receive_until_end, receiver))
                 for sender, receiver in (hosts, hosts[::-1])]
        try:
            wait_until(lambda: fabric.get_totals()["delivered"] > 20)
            yield
        finally:
            stop_event.set()
    for sent, received in flows:
        assert received.result() == list(range(sent.result()))


def assert_exact_counters(fabric):
    wait_until(lambda: fabric.get_totals()["in_custody"] == 0)
    totals = fabric.get_totals()
    assert totals["accepted"] == totals["confirmed"] == totals["delivered"]
    assert not any(totals["refused"].values())
    assert "host_disconnected" not in [row["event"] for row in fabric.query("events")["events"]]


def test_hosts_do_not_notice_a_restart_beside_a_backlog_and_incomplete_frames(start_fabric):
    fabric = start_fabric(settings=SETTINGS, **SHAPE)
    sender, slow_reader = fabric.connect_host(1), fabric.connect_host(4)
    for index in range(600):
        sender.send_udp(slow_reader.ip, make_payload(index))
    frame = sender.build_udp_frame(slow_reader.ip, make_payload(600))
    sender.socket.sendall(struct.pack("!I", len(frame)) + frame[:100])
    with check_traffic(fabric):
        pids = [fabric.get_switch(name)["pid"] for name in TORS]
        fabric.run("restart", *TORS)
        assert fabric.get_totals()["in_custody"] > 400
        assert all(fabric.get_switch(name)["pid"] != pid for name, pid in zip(TORS, pids))
    sender.socket.sendall(frame[100:])
    assert [slow_reader.receive_udp() for _ in range(601)] == list(map(make_payload, range(601)))
    assert_exact_counters(fabric)


def test_owner_goes_on_if_successors_hang_or_die(start_fabric):
    fabric = start_fabric(settings=SETTINGS, **SHAPE)
    pid = fabric.get_switch(TORS[0])["pid"]
    control_path = Path(fabric.query("status")["hosts"][0]["socket"]).with_name("c0.sock")
    with check_traffic(fabric):
        for step in ("dies_at_once", "dies_after_ready", "hangs"):
            with socket.socket(socket.AF_UNIX) as successor:
                successor.connect(str(control_path))
                successor.sendall(b'{"command": "hand_over"}\n')
                if step == "dies_at_once":
                    continue
                assert successor.recv(1) == b"S"
                if step == "hangs":
                    assert successor.recv(1) == b""
                    continue
                successor.shutdown(socket.SHUT_RD)
                with contextlib.suppress(BrokenPipeError):
                    successor.send(b"R")
    assert fabric.get_switch(TORS[0])["pid"] == pid
    assert_exact_counters(fabric)


@pytest.fixture
def installed_fabric(make_fabric):
    return start_installed_fabric(make_fabric, SETTINGS, **SHAPE)[0]


def start_restart(fabric, system_call, injection, *options):
    """Restarts the first ToR, and returns the process of the command. strace applies `injection` to
    the successor's `system_call`."""
    install_switch_script(fabric.directory / "suvi", f"""
[ "$3" = --take-over ] || exec "$0.real" "$@"
echo $$ >'{fabric.directory}/successor.pid'
exec strace -DD -o '{fabric.directory}/trace' -e trace={system_call} \\
  -e inject={system_call}:{injection} "$0.real" "$@"
""")
    return fabric.spawn("restart", TORS[0], *options, stderr=subprocess.PIPE)


@contextlib.contextmanager
def pause_successor(fabric, system_call, *options):
    """Restarts the first ToR, and yields the pid of its successor, which has stopped after its
    first `system_call`, and the process of the command."""
    with start_restart(fabric, system_call, "signal=STOP:when=1", *options) as command:
        trace_path = fabric.directory / "trace"
        wait_until(lambda: trace_path.exists() and "stopped by SIGSTOP" in trace_path.read_text())
        yield int((fabric.directory / "successor.pid").read_text()), command
        command.wait(TIMEOUT_S)


# With the state and before its answer; and as the owner, before it has opened its links.
@REQUIRES_STRACE
@pytest.mark.parametrize("system_call", ["recvmsg", "rename"])
def test_paused_successor_loses_nothing(installed_fabric, system_call):
    fabric = installed_fabric
    with check_traffic(fabric), pause_successor(fabric, system_call) as (pid, command):
        # Longer than the owner waits.
        time.sleep(0.4)
        os.kill(pid, signal.SIGCONT)
    assert command.returncode == 0 and fabric.get_switch(TORS[0])["pid"] == pid
    assert_exact_counters(fabric)


@REQUIRES_STRACE
@pytest.mark.parametrize("system_call", ["recvmsg", "rename"])
def test_death_of_the_owner_in_a_handover_is_an_ordinary_crash(installed_fabric, system_call):
    fabric = installed_fabric
    sender, slow_reader = fabric.connect_host(0), fabric.connect_host(3)
    for index in range(200):
        sender.send_udp(slow_reader.ip, make_payload(index))
    wait_until(lambda: fabric.get_totals()["accepted"] == 200)
    with pause_successor(fabric, system_call) as (pid, command):
        owner_pid = fabric.get_switch(TORS[0])["pid"]
        assert (owner_pid == pid) == (system_call == "rename")
        os.kill(owner_pid, signal.SIGKILL)
        if owner_pid != pid:
            os.kill(pid, signal.SIGCONT)
    assert command.returncode == 3
    fabric.connect_host(0).send_udp(slow_reader.ip, b"end")
    indexes = receive_until_end(slow_reader)
    assert indexes == sorted(set(indexes))
    wait_until(lambda: fabric.get_totals()["in_custody"] == 0)
    totals = fabric.get_totals()
    assert totals["confirmed"] + totals["unconfirmed"]["ingress_crash"] == 201
    assert totals["confirmed"] <= len(indexes) + 1 == totals["delivered"]
    assert_delivery(fabric.connect_host(1), slow_reader)


@REQUIRES_STRACE
def test_successor_that_hangs_is_killed_at_the_timeout(installed_fabric):
    fabric = installed_fabric
    with (check_traffic(fabric),
          pause_successor(fabric, "recvmsg", "--timeout=2s") as (pid, command)):
        assert "is left as it is" in command.stderr.read()
    wait_until(lambda: not Path(f"/proc/{pid}").exists())
    assert_exact_counters(fabric)


@REQUIRES_STRACE
def test_successor_that_is_denied_the_descriptors_leaves_the_owner_running(installed_fabric):
    fabric = installed_fabric
    owner_pid = fabric.get_switch(TORS[0])["pid"]
    trace_path = fabric.directory / "trace"
    # The successor stops once it has sent its first 'R', and before it reads a descriptor.
    with check_traffic(fabric), pause_successor(fabric, "sendmsg") as (pid, command):
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (0, 0))
        os.kill(pid, signal.SIGCONT)
        assert "is left as it is" in command.stderr.read(), trace_path.read_text()
    assert fabric.get_switch(TORS[0])["pid"] == owner_pid
    assert_exact_counters(fabric)


@REQUIRES_STRACE
def test_successor_that_never_gets_a_link_hands_back_without_loss(installed_fabric):
    fabric = installed_fabric
    with check_traffic(fabric), start_restart(fabric, "recvmmsg", "error=EAGAIN",
                                              "--timeout=3s") as command:
        assert "runs its previous program again" in command.stderr.read()
    assert_exact_counters(fabric)


@REQUIRES_ROOT
def test_tcp_on_tap_ports_loses_no_segment(start_fabric, tmp_path):
    fabric = start_fabric(settings=SETTINGS, **SHAPE)
    _, address = add_namespaces(fabric, 0, 3)
    stop_path = tmp_path / "stop"
    with (start_python(get_namespace(fabric, 3), TCP_RECEIVER),
          start_python(get_namespace(fabric, 0), TCP_SENDER, address, stop_path) as sender):
        fabric.run("restart", *TORS)
        stop_path.touch()
        assert sender.stdout.read() == "0\n"
    assert not any(fabric.get_totals()["refused"].values())
