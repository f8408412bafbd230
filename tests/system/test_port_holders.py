"""Stream ports outlive their ToR, also when the processes that hold them fail."""

import concurrent.futures
import contextlib
import ctypes
import os
import random
import shutil
import signal
import socket
import struct
import subprocess
import tempfile
import threading
from pathlib import Path

import pytest

from graph_fabric import THREE_RACKS, apply_graph, get_launcher_pid, start_graph, write_graph
from harness import Fabric, assert_delivery, wait_until
from installation import install_programs

PTRACE_SEIZE, PTRACE_INTERRUPT = 0x4206, 0x4207
WAIT_ALL_CHILDREN = 0x40000000
NOBODY_ID = 65534


class Holders:
    def __init__(self, fabric):
        self.directory = fabric.query("status")["directory"]

    def find_pid(self, index):
        arguments = f"--holder\0{self.directory}\0{index}\0".encode()
        for path in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if (path / "cmdline").read_bytes().endswith(arguments):
                    return int(path.name)
        return None

    def list_tables(self, index):
        """Returns the descriptors' targets for each ToR's thread, without the standard streams."""
        pid, tables = self.find_pid(index), []
        with contextlib.suppress(OSError):
            for task in Path(f"/proc/{pid}/task").iterdir():
                if task.name != str(pid):
                    tables.append({os.readlink(path) for path in (task / "fd").iterdir()
                                   if int(path.name) > 2})
        return tables

    def list_descriptors(self, index):
        return set().union(*self.list_tables(index))

    def send_signal(self, signal_number, *indexes):
        for pid in [self.find_pid(index) for index in indexes]:
            os.kill(pid, signal_number)

    def replace(self, index, expected_descriptors):
        """Kills a holder, and waits until its successor has `expected_descriptors`."""
        pid = self.find_pid(index)
        os.kill(pid, signal.SIGKILL)
        wait_until(lambda: self.find_pid(index) not in (pid, None))
        wait_until(lambda: self.list_descriptors(index) >= expected_descriptors)

    def wait_for_ports(self, count):
        """Returns the `count` listeners and connections, once both holders have exactly those."""
        def find_ports():
            ports = self.list_descriptors(0) & self.list_descriptors(1)
            # Each thread also has its socket, and a channel unless its ToR is dead.
            has_no_others = all(len(table - ports) <= 2 for index in (0, 1)
                                for table in self.list_tables(index))
            return len(ports) == count and has_no_others and ports

        return wait_until(find_ports)


@pytest.fixture
def pair(make_fabric):
    """A fabric of two racks, its two clients, and its holders."""
    fabric = start_graph(make_fabric())
    return fabric, fabric.connect_host(0), fabric.connect_host(1), Holders(fabric)


def assert_ports_survive_restart(fabric, first, second, action="restart"):
    fabric.run("fault", action, "tor-0")
    assert_delivery(first, second)
    assert_delivery(second, first)


def send_in_pieces(sender, receiver, stop_event):
    """Sends numbered packets as fast as possible, in writes that end within frames."""
    generator, unsent, packet_count = random.Random(sender.ip), b"", 0
    while not stop_event.is_set():
        while len(unsent) < 5000:
            payload = packet_count.to_bytes(generator.randint(4, 1400), "big")
            frame = sender.build_udp_frame(receiver.ip, payload)
            unsent += struct.pack("!I", len(frame)) + frame
            packet_count += 1
        unsent = unsent[sender.socket.send(unsent[:generator.randint(1, 5000)]):]
    sender.socket.sendall(unsent)
    sender.send_udp(receiver.ip, b"end")
    return packet_count


def receive_numbers(receiver):
    return [int.from_bytes(payload, "big") for payload in iter(receiver.receive_udp, b"end")]


def test_saturating_clients_keep_their_connection_and_every_frame_through_kills(make_fabric):
    fabric = start_graph(make_fabric(), defaults={"link_rate": "100Mbit"},
                         settings={"probe_period": "10ms"})
    clients = fabric.connect_host(0), fabric.connect_host(1)
    stop_event, generator = threading.Event(), random.Random(1)
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        sent = [pool.submit(send_in_pieces, *hosts, stop_event)
                for hosts in (clients, clients[::-1])]
        received = [pool.submit(receive_numbers, client) for client in clients[::-1]]
        try:
            for _ in range(40):
                delivered_count = fabric.get_totals()["delivered"]
                wait_until(lambda: fabric.get_totals()["delivered"] > delivered_count)
                fabric.run("fault", "restart", generator.choice(("tor-0", "tor-1")))
        finally:
            stop_event.set()
    for packet_count, numbers in zip(sent, received):
        assert numbers.result() == list(range(packet_count.result()))
    totals = fabric.get_totals()
    assert totals["delivered"] == totals["accepted"] == sum(count.result() + 1 for count in sent)
    assert sum(totals["refused"].values()) == totals["unread"] == 0


def test_client_that_connects_to_a_dead_tor_waits_for_it(pair):
    fabric, first, second, _ = pair
    fabric.run("fault", "kill", "tor-0")
    first.send_udp(second.ip, b"old connection")
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(first.host["socket"])
        frame = first.build_udp_frame(second.ip, b"new connection")
        connection.sendall(struct.pack("!I", len(frame)) + frame)
        fabric.run("fault", "restart", "tor-0")
        assert [second.receive_udp(), second.receive_udp()] == [b"old connection",
                                                                b"new connection"]


@pytest.mark.skipif(not shutil.which("strace") or os.geteuid() != 0, reason="needs strace as root")
def test_connection_survives_a_kill_directly_after_its_accept(pair):
    fabric, first, second, holders = pair
    holders.wait_for_ports(4)
    log = fabric.directory / "strace.log"
    with subprocess.Popen(["strace", "--follow-forks", f"--output={log}",
                           f"--attach={fabric.get_switch('tor-0')['pid']}", "--trace=accept4",
                           "--inject=accept4:delay_exit=2s"],
                          stderr=subprocess.PIPE, text=True) as tracer:
        try:
            assert "attached" in tracer.stderr.readline()
            with socket.socket(socket.AF_UNIX) as connection:
                connection.connect(first.host["socket"])
                frame = first.build_udp_frame(second.ip, b"new connection")
                connection.sendall(struct.pack("!I", len(frame)) + frame)
                wait_until(lambda: "DELAYED" in log.read_text())
                fabric.run("fault", "restart", "tor-0")
                assert second.receive_udp() == b"new connection"
        finally:
            tracer.terminate()


def test_silent_client_gets_packets_at_its_mac_address_after_a_kill(pair):
    fabric, first, second, _ = pair
    fabric.run("fault", "restart", "tor-0")
    second.send_udp(first.ip, b"packet")
    while (frame := first.receive_frame())[12:14] != b"\x08\x00":
        pass
    assert frame[:6] == first.mac


def test_wipe_within_a_frame_costs_only_that_frame(pair):
    fabric, first, second, _ = pair
    frame = first.build_udp_frame(second.ip, b"split")
    whole_frame = first.build_udp_frame(second.ip, b"whole")
    first.socket.sendall(b"".join(struct.pack("!I", len(part)) + part
                                  for part in (whole_frame, frame))[:-20])
    assert second.receive_udp() == b"whole"
    fabric.run("fault", "wipe", "tor-0")
    first.socket.sendall(frame[-20:])
    assert_delivery(first, second)
    refused = fabric.get_totals()["refused"]
    assert refused["input_lost"] == sum(refused.values()) == 1


def test_frames_wait_in_the_socket_of_a_tor_that_is_dead_beyond_hold_timeout(make_fabric):
    fabric = start_graph(make_fabric(), settings={"hold_timeout": "1s"})
    first, second = fabric.connect_host(0), fabric.connect_host(1)
    fabric.run("fault", "kill", "tor-0")
    first.send_udp(second.ip, b"waits")
    second.send_udp(first.ip, b"expires")
    wait_until(lambda: sum(fabric.get_totals()[counter]["hold_timeout"]
                           for counter in ("dropped", "unconfirmed")) == 1)
    fabric.run("fault", "restart", "tor-0")
    assert second.receive_udp() == b"waits"


@pytest.mark.parametrize("index", [0, 1])
def test_ports_survive_the_death_of_the_launcher_a_holder_and_the_tor(pair, index):
    fabric, first, second, holders = pair
    for pid in get_launcher_pid(fabric), holders.find_pid(index), fabric.get_switch("tor-0")["pid"]:
        os.kill(pid, signal.SIGKILL)
    assert_ports_survive_restart(fabric, first, second)


def test_holders_start_each_other_and_copy_the_ports_of_a_dead_tor(pair):
    fabric, first, second, holders = pair
    ports = holders.wait_for_ports(4)
    os.kill(get_launcher_pid(fabric), signal.SIGKILL)
    fabric.run("fault", "kill", "tor-0")
    for index in 0, 1, 0:
        holders.replace(index, ports)
    assert_ports_survive_restart(fabric, first, second)


def test_running_tor_gives_its_ports_to_two_new_holders(pair):
    fabric, first, second, holders = pair
    ports = holders.wait_for_ports(4)
    pids = holders.find_pid(0), holders.find_pid(1)
    holders.send_signal(signal.SIGSTOP, 0, 1)
    holders.send_signal(signal.SIGKILL, 0, 1)
    wait_until(lambda: all(holders.find_pid(index) not in (pids[index], None) for index in (0, 1)))
    assert holders.wait_for_ports(4) == ports
    assert_ports_survive_restart(fabric, first, second)


def test_paused_holders_keep_a_new_connection_and_do_not_block_a_start(pair):
    fabric, _, second, holders = pair
    holders.send_signal(signal.SIGSTOP, 0, 1)
    assert_ports_survive_restart(fabric, fabric.connect_host(0), second)


def test_clients_connect_although_the_queues_of_paused_holders_are_full(pair):
    fabric, first, second, holders = pair
    holders.send_signal(signal.SIGSTOP, 0, 1)
    for index in range(500):
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(first.host["socket"])
            frame = first.build_udp_frame(second.ip, b"%d" % index)
            connection.sendall(struct.pack("!I", len(frame)) + frame)
    first = fabric.connect_host(0)
    assert [int(second.receive_udp()) for _ in range(500)] == list(range(500))
    holders.send_signal(signal.SIGCONT, 0, 1)

    # Their queues can end with a connection that the ToR has closed, in place of the newest.
    def list_switch_descriptors():
        targets = set()
        for switch in fabric.query("status")["switches"]:
            for path in Path(f"/proc/{switch['pid']}/fd").iterdir():
                with contextlib.suppress(OSError):
                    targets.add(os.readlink(path))
        return targets

    wait_until(lambda: holders.wait_for_ports(4) <= list_switch_descriptors())
    assert_ports_survive_restart(fabric, first, second)


def test_holder_that_cannot_be_resumed_is_replaced(pair):
    fabric, first, second, holders = pair
    ports, pid = holders.wait_for_ports(4), holders.find_pid(0)
    ptrace = ctypes.CDLL(None).ptrace
    if ptrace(PTRACE_SEIZE, pid, None, None) != 0:
        pytest.skip("needs ptrace")
    assert ptrace(PTRACE_INTERRUPT, pid, None, None) == 0
    os.waitpid(pid, WAIT_ALL_CHILDREN)
    assert_ports_survive_restart(fabric, first, second)
    assert os.WTERMSIG(os.waitpid(pid, WAIT_ALL_CHILDREN)[1]) == signal.SIGKILL
    assert holders.wait_for_ports(4) == ports


def test_death_of_both_holders_and_the_tor_closes_only_its_connections(pair):
    fabric, first, second, holders = pair
    fabric.run("fault", "kill", "tor-0")
    holders.send_signal(signal.SIGSTOP, 0, 1)
    holders.send_signal(signal.SIGKILL, 0, 1)
    with pytest.raises(EOFError):
        first.receive_udp()
    fabric.run("fault", "restart", "tor-0")
    assert_delivery(fabric.connect_host(0), second)


def test_holders_close_finished_connections_and_removed_ports(make_fabric):
    fabric = start_graph(make_fabric(), **THREE_RACKS | {
        "switches": THREE_RACKS["switches"] | {"tor-2": 2}})
    holders = Holders(fabric)
    for action in "restart", "wipe":
        for _ in range(3):
            client = fabric.connect_host(0)
        holders.wait_for_ports(5)
        fabric.run("fault", action, "tor-0")
        fabric.run("restart", "tor-0")
        client.close()
        holders.wait_for_ports(4)
    apply_graph(fabric, **THREE_RACKS)
    holders.wait_for_ports(3)
    apply_graph(fabric)
    holders.wait_for_ports(2)
    wait_until(lambda: [len(holders.list_tables(index)) for index in (0, 1)] == [2, 2])


@pytest.mark.parametrize("signal_number", [signal.SIGCONT, signal.SIGSTOP, signal.SIGKILL])
def test_down_ends_the_holders_and_the_connections_of_a_dead_tor(pair, signal_number):
    fabric, first, _, holders = pair
    fabric.run("fault", "kill", "tor-0")
    holders.send_signal(signal_number, 0)
    fabric.run("down")
    assert [holders.find_pid(0), holders.find_pid(1)] == [None, None]
    with pytest.raises(EOFError):
        first.receive_udp()


def test_unprivileged_holders_keep_more_descriptors_than_their_limit():
    rack_count, host_count, descriptor_limit = 12, 8, 80
    with tempfile.TemporaryDirectory() as directory:
        fabric = Fabric(Path(directory))
        suvi, prefix = install_programs(fabric.directory), []
        if os.geteuid() == 0:
            shutil.chown(directory, NOBODY_ID)
            prefix = ["setpriv", f"--reuid={NOBODY_ID}", f"--regid={NOBODY_ID}", "--clear-groups"]
        prefix += ["prlimit", f"--nofile={descriptor_limit}:{descriptor_limit}"]

        def run_as_user(*arguments, **keywords):
            return subprocess.run([*prefix, suvi, *map(str, arguments)], env=fabric.environment,
                                  cwd=directory, check=True, stdout=subprocess.PIPE, text=True)

        fabric.run = run_as_user
        tors = [f"tor-{index}" for index in range(rack_count)]
        write_graph(fabric, dict.fromkeys(tors, host_count) | {"agg-0": 0},
                    [f"{tor}:agg-0" for tor in tors])
        try:
            fabric.run("up", fabric.topology)
            clients = [fabric.connect_host(rack * host_count) for rack in range(rack_count)]
            holders = Holders(fabric)
            ports = holders.wait_for_ports(rack_count * (host_count + 1))
            for tor in tors:
                fabric.run("fault", "kill", tor)
            holders.replace(0, ports)
            holders.replace(1, ports)
            for tor in tors:
                fabric.run("fault", "restart", tor)
            for sender, receiver in zip(clients, clients[1:]):
                assert_delivery(sender, receiver)
        finally:
            fabric.stop()


def test_health_warns_of_a_holder_that_has_not_been_restarted(pair):
    fabric, _, _, holders = pair
    assert fabric.query("health")["warnings"] == []
    # Without this file, no holder starts.
    os.remove(f"{holders.directory}/fabric.holders")
    holders.send_signal(signal.SIGKILL, 0)
    warning = wait_until(lambda: fabric.query("health")["warnings"])[0]
    assert (warning["cause"], warning["switch"]) == ("holder_dead", "fabric+holder0")
