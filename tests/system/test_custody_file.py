"""The files in which a ToR keeps its packets: their trust, and a full file system."""

import concurrent.futures
import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import time
from pathlib import Path

import pytest

from harness import SUVI, Fabric, StreamClient, assert_delivery, wait_until
from namespace_hosts import REQUIRES_ROOT, create_mount_namespace

SHAPE = {"pods": 1, "aggs_per_pod": 1, "link_rate": "100Mbit"}
SETTINGS = {"hold_timeout": "60s"}
TOR = "tor-0-0"


def hold_packets(fabric):
    """Leaves 5 packets in TOR for host 2, which has no client."""
    sender = fabric.connect_host(0)
    address = fabric.query("status")["hosts"][2]["ip"]
    for _ in range(5):
        sender.send_udp(address, b"held")
    wait_until(lambda: fabric.get_totals()["in_custody"] == 5)


def test_state_is_deleted_at_the_second_fault_and_sigkill_is_none(start_fabric):
    fabric = start_fabric(settings=SETTINGS, **SHAPE)
    hold_packets(fabric)
    for signal_number in (signal.SIGKILL, signal.SIGABRT, signal.SIGKILL, signal.SIGILL):
        assert fabric.get_totals()["in_custody"] == 5
        os.kill(fabric.get_switch(TOR)["pid"], signal_number)
        wait_until(lambda: fabric.get_switch(TOR)["state"] == "dead")
        fabric.run("fault", "restart", TOR)
    assert fabric.get_totals()["unconfirmed"]["ingress_crash"] == 5
    assert "faulted on it twice" in (fabric.run_directory / f"fabric/{TOR}.log").read_text()
    assert_delivery(fabric.connect_host(0), fabric.connect_host(3))


def test_packet_that_is_altered_in_a_running_tors_file_reaches_no_host(start_fabric):
    fabric = start_fabric(settings=SETTINGS, **SHAPE)
    sender, receiver = fabric.connect_host(0), fabric.connect_host(2)
    fabric.run("fault", "kill", "tor-0-1")
    sender.send_udp(receiver.ip, b"original")
    wait_until(lambda: fabric.get_totals()["in_custody"] == 1)
    with open(fabric.run_directory / f"fabric/{TOR}.custody", "r+b") as file:
        file.seek(file.read(4 << 20).index(b"original"))
        file.write(b"replaced")
    fabric.run("fault", "restart", "tor-0-1")
    wait_until(lambda: fabric.get_totals()["in_custody"] == 0)
    sender.send_udp(receiver.ip, b"next")
    assert receiver.receive_udp() == b"next"
    totals = fabric.get_totals()
    assert totals["dropped"]["ingress_crash"] + totals["unconfirmed"]["ingress_crash"] == 1


def test_frames_of_a_deleted_input_file_are_counted(start_fabric):
    fabric = start_fabric(settings=SETTINGS | {"ingress_buffer": 2, "hold_buffer": 1}, **SHAPE)
    sender = fabric.connect_host(0)
    address = fabric.query("status")["hosts"][2]["ip"]
    # Lets one read take all the frames.
    fabric.run("fault", "pause", TOR)
    for _ in range(10):
        sender.send_udp(address, b"held")
    fabric.run("fault", "resume", TOR)
    wait_until(lambda: fabric.get_totals()["in_custody"] > 0)
    fabric.run("fault", "wipe", TOR)
    totals = fabric.get_totals()
    assert 0 < totals["refused"]["input_lost"] == 10 - totals["accepted"]
    assert totals["in_doubt"] == 0


def test_second_process_of_a_switch_changes_nothing(start_fabric):
    fabric = start_fabric(settings=SETTINGS, **SHAPE)
    hold_packets(fabric)
    result = subprocess.run([SUVI.with_name("suvi-switch"), fabric.run_directory / "fabric", TOR],
                            capture_output=True, text=True, timeout=30)
    assert result.returncode == 3 and "lock" in result.stderr
    receiver = fabric.connect_host(2)
    assert [receiver.receive_udp() for _ in range(5)] == [b"held"] * 5


def query_in_namespace(fabric, prefix, command):
    return json.loads(fabric.run(command, "--json", prefix=prefix).stdout)


def connect_in_namespace(fabric, prefix, root, index):
    host = query_in_namespace(fabric, prefix, "status")["hosts"][index]
    return contextlib.closing(StreamClient(host | {"socket": root + host["socket"]}))


@REQUIRES_ROOT
def test_state_from_another_boot_is_deleted(make_fabric):
    fabric = make_fabric()
    fabric.generate(**SHAPE)
    with create_mount_namespace(fabric, "64M") as (prefix, root):
        fabric.start(prefix=prefix, settings=SETTINGS)
        status = query_in_namespace(fabric, prefix, "status")
        with connect_in_namespace(fabric, prefix, root, 0) as sender:
            sender.send_udp(status["hosts"][2]["ip"], b"held")
        wait_until(lambda: query_in_namespace(fabric, prefix, "stats")["totals"]["in_custody"])
        subprocess.run([*prefix, "mount", "--bind", fabric.topology,
                        "/proc/sys/kernel/random/boot_id"], check=True)
        fabric.run("fault", "restart", TOR, prefix=prefix)
        totals = query_in_namespace(fabric, prefix, "stats")["totals"]
        assert totals["unconfirmed"]["ingress_crash"] == 1
        assert "another boot" in Path(root + status["directory"], f"{TOR}.log").read_text()


@REQUIRES_ROOT
def test_full_tmpfs_is_backpressure_also_across_a_restart(make_fabric):
    fabric = make_fabric()
    fabric.generate(**SHAPE)
    payloads = [index.to_bytes(1400, "big") for index in range(1000)]
    with create_mount_namespace(fabric, "8M") as (prefix, root):
        fabric.start(prefix=prefix, settings=SETTINGS)
        status = query_in_namespace(fabric, prefix, "status")
        assert status["directory"].startswith("/dev/shm/")
        with pytest.raises(OSError, match="No space"):
            Path(root, "dev/shm/other").write_bytes(bytes(8 << 20))
        with (concurrent.futures.ThreadPoolExecutor(1) as pool,
              connect_in_namespace(fabric, prefix, root, 0) as sender):
            for payload in payloads:
                pool.submit(sender.send_udp, status["hosts"][2]["ip"], payload)
            time.sleep(0.3)
            fabric.run("restart", TOR, prefix=prefix, expected_status=None)
            assert 0 < query_in_namespace(fabric, prefix, "stats")["totals"]["accepted"] < 500
            with connect_in_namespace(fabric, prefix, root, 2) as receiver:
                assert [receiver.receive_udp() for _ in payloads] == payloads
        fabric.run("health", prefix=prefix)


@REQUIRES_ROOT
def test_packets_leave_space_for_restarts(make_fabric):
    fabric = make_fabric()
    fabric.generate(**SHAPE)
    payloads = [index.to_bytes(1400, "big") for index in range(6000)]
    with create_mount_namespace(fabric, "8M") as (prefix, root):
        fabric.start(prefix=prefix, settings=SETTINGS)
        status = query_in_namespace(fabric, prefix, "status")
        log = Path(root + status["directory"], f"{TOR}.log")
        with (concurrent.futures.ThreadPoolExecutor(1) as pool,
              connect_in_namespace(fabric, prefix, root, 0) as sender):
            for payload in payloads:
                pool.submit(sender.send_udp, status["hosts"][2]["ip"], payload)
            wait_until(lambda: "no space for more packets" in log.read_text())
            assert shutil.disk_usage(log).free > 1 << 20
            fabric.run("restart", TOR, prefix=prefix)
            fabric.run("fault", "restart", TOR, prefix=prefix)
        accepted_count = query_in_namespace(fabric, prefix, "stats")["totals"]["accepted"]
        with connect_in_namespace(fabric, prefix, root, 2) as receiver:
            for payload in payloads[:accepted_count]:
                assert receiver.receive_udp() == payload


def create_full_cgroup(fabric: Fabric, limit: int) -> Path:
    """Returns a replacement for /sys/fs/cgroup, in which all `limit` bytes are in use."""
    cgroup = fabric.directory / "cgroup"
    cgroup.mkdir()
    (cgroup / "memory.max").write_text(f"{limit}\n")
    (cgroup / "memory.current").write_text(f"{limit}\n")
    (cgroup / "memory.stat").write_text("inactive_file 0\n")
    # The memory controller of version 1 has a subdirectory.
    (cgroup / "memory").symlink_to(".")
    return cgroup


@REQUIRES_ROOT
def test_backlog_at_the_memory_limit_stops_no_other_host(make_fabric) -> None:
    fabric = make_fabric()
    fabric.generate(**SHAPE)
    cgroup = create_full_cgroup(fabric, 1 << 30)
    with create_mount_namespace(fabric, "64M") as (prefix, root):
        subprocess.run([*prefix, "mount", "--bind", cgroup, "/sys/fs/cgroup"], check=True)
        fabric.start(prefix=prefix, settings=SETTINGS)
        status = query_in_namespace(fabric, prefix, "status")
        log = Path(root + status["directory"], f"{TOR}.log")
        with (concurrent.futures.ThreadPoolExecutor(1) as pool,
              connect_in_namespace(fabric, prefix, root, 0) as sender,
              connect_in_namespace(fabric, prefix, root, 1) as other_sender,
              connect_in_namespace(fabric, prefix, root, 3) as receiver):
            other_sender.send_udp(receiver.ip, bytes(1400))
            assert receiver.receive_udp() == bytes(1400)
            # Host 2 has no client.
            for _ in range(2000):
                pool.submit(sender.send_udp, status["hosts"][2]["ip"], bytes(1400))
            wait_until(lambda: "no memory for more packets" in log.read_text())
            other_sender.send_udp(receiver.ip, bytes(1400))
            receiver.socket.settimeout(1)
            try:
                assert receiver.receive_udp() == bytes(1400)
            finally:
                # Ends the pool's blocked send.
                sender.socket.shutdown(socket.SHUT_RDWR)


@REQUIRES_ROOT
def test_memory_limit_is_backpressure_and_page_cache_is_not(make_fabric):
    fabric = make_fabric()
    fabric.generate(**SHAPE)
    payloads = [index.to_bytes(1400, "big") for index in range(2000)]
    limit = 1 << 30
    cgroup = create_full_cgroup(fabric, limit)
    with create_mount_namespace(fabric, "64M") as (prefix, root):
        subprocess.run([*prefix, "mount", "--bind", cgroup, "/sys/fs/cgroup"], check=True)
        fabric.start(prefix=prefix, settings=SETTINGS)
        status = query_in_namespace(fabric, prefix, "status")
        log = Path(root + status["directory"], f"{TOR}.log")

        def count_accepted():
            return query_in_namespace(fabric, prefix, "stats")["totals"]["accepted"]

        with (concurrent.futures.ThreadPoolExecutor(1) as pool,
              connect_in_namespace(fabric, prefix, root, 0) as sender):
            for payload in payloads:
                pool.submit(sender.send_udp, status["hosts"][2]["ip"], payload)
            wait_until(lambda: "no memory for more packets" in log.read_text())
            fabric.run("restart", TOR, prefix=prefix)
            assert 0 < count_accepted() < 100
            (cgroup / "memory.stat").write_text(f"inactive_file {limit}\n")
            wait_until(lambda: count_accepted() == len(payloads))
        with connect_in_namespace(fabric, prefix, root, 2) as receiver:
            assert [receiver.receive_udp() for _ in payloads] == payloads


@REQUIRES_ROOT
def test_jumbo_and_oversized_frames_pass_a_full_tmpfs(make_fabric):
    fabric = make_fabric()
    fabric.generate(**SHAPE)
    with create_mount_namespace(fabric, "8M") as (prefix, root):
        fabric.start(prefix=prefix, settings=SETTINGS | {"host_mtu": 9000})
        with pytest.raises(OSError, match="No space"):
            Path(root, "dev/shm/other").write_bytes(bytes(8 << 20))
        with (connect_in_namespace(fabric, prefix, root, 0) as sender,
              connect_in_namespace(fabric, prefix, root, 2) as receiver):
            for payload_size in (65000, 8972):
                sender.send_udp(receiver.ip, bytes(payload_size))
            assert receiver.receive_udp() == bytes(8972)
        assert query_in_namespace(fabric, prefix, "stats")["totals"]["dropped"]["too_big"] == 1


def test_restart_refuses_a_custody_file_that_was_replaced(start_fabric):
    fabric = start_fabric(settings=SETTINGS, **SHAPE)
    path = fabric.run_directory / f"fabric/{TOR}.custody"
    backup_path = Path(shutil.copy(path, path.with_suffix(".backup")))
    hold_packets(fabric)
    backup_path.rename(path)
    assert "was replaced" in fabric.run("restart", TOR, expected_status=3).stderr
    receiver = fabric.connect_host(2)
    assert [receiver.receive_udp() for _ in range(5)] == [b"held"] * 5
