"""A namespace is removed despite an interrupted command or a lack of threads."""

import contextlib
import fcntl
import os
import shutil
import time
from pathlib import Path

import pytest

from harness import Fabric, assert_delivery, wait_until
from namespace_hosts import (REQUIRES_DROP_COUNTERS, REQUIRES_ROOT, add_namespaces, get_namespace,
                             ping, run_ip)
from namespace_sockets import open_udp_socket, receive_numbers, send_numbers
from tap_faults import assert_counted_frames, assert_kernel_drops, kill_tor
from test_command_signals import resume_process, spawn_traced

pytestmark = [REQUIRES_ROOT, pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")]


def build_injection_prefix(calls: str, action: str) -> tuple[str, ...]:
    return ("strace", "--env=ASAN_OPTIONS=detect_leaks=0", f"--trace={calls}",
            f"--inject={calls}:{action}")


def test_down_without_threads_removes_the_namespaces(fabric: Fabric) -> None:
    add_namespaces(fabric, 0)
    path = Path("/run/netns", get_namespace(fabric, 0))
    trace = fabric.run("down", prefix=build_injection_prefix("clone,clone3", "error=EAGAIN")).stderr
    assert "INJECTED" in trace
    assert not path.exists()


@pytest.mark.parametrize("call", ["connect", "umount2"])
@pytest.mark.parametrize("command", ["netns delete 0", "netns add 0", "down"])
def test_command_after_a_killed_delete_finds_the_namespace(fabric: Fabric, call: str,
                                                           command: str) -> None:
    _, address = add_namespaces(fabric, 0, 1)
    path = Path("/run/netns", get_namespace(fabric, 0))
    # The first connection precedes all changes, and the second asks whether the ToR responds.
    action = "error=EINTR:signal=KILL:when=" + ("2" if call == "connect" else "1")
    fabric.run("netns", "delete", 0, prefix=build_injection_prefix(call, action),
               expected_status=-9)
    fabric.run(*command.split())
    assert path.exists() == (command == "netns add 0")
    if path.exists():
        ping(fabric, 0, address)


@pytest.mark.parametrize("command", ["netns delete 0", "netns add 0", "down"])
def test_command_after_a_killed_rollback_of_add_finds_the_namespace(fabric: Fabric,
                                                                    command: str) -> None:
    _, address = add_namespaces(fabric, 0, 1)
    path = Path("/run/netns", get_namespace(fabric, 0))
    fabric.run("netns", "delete", 0)
    fabric.run("fault", "kill", "tor-0-0")
    # The first call precedes the namespace's creation, and the second removes its name.
    fabric.run("netns", "add", 0, expected_status=-9,
               prefix=build_injection_prefix("umount2", "error=EINTR:signal=KILL:when=2"))
    assert path.exists()
    fabric.run("fault", "restart", "tor-0-0")
    fabric.run(*command.split())
    assert path.exists() == (command == "netns add 0")
    if path.exists():
        ping(fabric, 0, address)


def kill_delete_before_reload(fabric: Fabric) -> None:
    fabric.run("netns", "delete", 0, expected_status=-9,
               prefix=build_injection_prefix("connect", "error=EINTR:signal=KILL:when=2"))


def kill_delete_before_name_removal(fabric: Fabric) -> None:
    # The device is gone by then, and a running ToR has closed it.
    fabric.run("netns", "delete", 0, expected_status=-9,
               prefix=build_injection_prefix("umount2", "error=EINTR:signal=KILL:when=1"))


def close_device(fabric: Fabric, namespace: str) -> None:
    """Kills the ToR and the holders. Returns when `namespace` keeps no frames for the ToR."""
    kill_tor(fabric, "tor-0-0", kills_holders=True)
    wait_until(lambda: "state DOWN" in run_ip(namespace, "link show dev eth0"))


@REQUIRES_DROP_COUNTERS
def test_frames_are_counted_once_after_a_killed_delete_and_a_handover(fabric: Fabric) -> None:
    _, address = add_namespaces(fabric, 0, 1)
    with (open_udp_socket(get_namespace(fabric, 0)) as sender,
          open_udp_socket(get_namespace(fabric, 1)) as receiver):
        send_numbers(sender, address, range(100))
        assert len(receive_numbers(receiver, 100)) == 100
        kill_delete_before_reload(fabric)
        fabric.run("restart", "tor-0-0")
        send_numbers(sender, address, range(100))
        assert len(receive_numbers(receiver, 100)) == 100
        fabric.run("fault", "kill", "tor-0-0")
        send_numbers(sender, address, range(20))
        fabric.run("fault", "restart", "tor-0-0")
        add_namespaces(fabric, 0)
        send_numbers(sender, address, range(10))
        assert_counted_frames(fabric, 230)


@REQUIRES_DROP_COUNTERS
def test_frames_are_counted_after_a_killed_delete_and_a_crash(fabric: Fabric) -> None:
    _, address = add_namespaces(fabric, 0, 1)
    namespace = get_namespace(fabric, 0)
    with open_udp_socket(namespace) as sender:
        kill_delete_before_reload(fabric)
        close_device(fabric, namespace)
        send_numbers(sender, address, range(100))
    fabric.run("fault", "restart", "tor-0-0")
    fabric.run("netns", "delete", 0)
    wait_until(lambda: fabric.get_totals()["refused"]["tap_kernel_drop"] == 100)


@REQUIRES_DROP_COUNTERS
def test_host_keeps_its_port_after_a_killed_delete_and_a_crash(fabric: Fabric) -> None:
    _, address = add_namespaces(fabric, 0, 1)
    namespace = get_namespace(fabric, 0)
    with (open_udp_socket(namespace) as sender,
          open_udp_socket(get_namespace(fabric, 1)) as receiver):
        kill_delete_before_reload(fabric)
        for cycle_count in (1, 2):
            close_device(fabric, namespace)
            send_numbers(sender, address, range(20))
            fabric.run("fault", "restart", "tor-0-0")
            send_numbers(sender, address, range(100, 110))
            assert_counted_frames(fabric, 30 * cycle_count)
            assert receive_numbers(receiver, 10) == list(range(100, 110))
    fabric.run("netns", "delete", 0)
    assert_counted_frames(fabric, 60)
    fabric.connect_host(0)


def test_stream_client_keeps_its_port_after_a_killed_delete_and_a_crash(fabric: Fabric) -> None:
    add_namespaces(fabric, 0)
    path = Path("/run/netns", get_namespace(fabric, 0))
    kill_delete_before_name_removal(fabric)
    assert path.exists()
    receiver, sender = fabric.connect_host(0), fabric.connect_host(2)
    assert_delivery(sender, receiver)
    for _ in range(2):
        fabric.run("fault", "kill", "tor-0-0")
        fabric.run("fault", "restart", "tor-0-0")
        assert_delivery(sender, fabric.connect_host(0))


@pytest.mark.parametrize("command", ["netns delete 0", "netns add 0"])
def test_stream_client_keeps_its_port_after_a_killed_delete_and_a_refused_command(
        fabric: Fabric, command: str) -> None:
    add_namespaces(fabric, 0)
    path = Path("/run/netns", get_namespace(fabric, 0))
    kill_delete_before_name_removal(fabric)
    receiver, sender = fabric.connect_host(0), fabric.connect_host(2)
    assert_delivery(sender, receiver)
    assert "stream client" in fabric.run(*command.split(), expected_status=3).stderr
    fabric.run("fault", "kill", "tor-0-0")
    fabric.run("fault", "restart", "tor-0-0")
    assert_delivery(sender, fabric.connect_host(0))
    fabric.run("down")
    assert not path.exists()


def kill_add_before_reload(fabric: Fabric) -> None:
    fabric.run("netns", "add", 0, expected_status=-9,
               prefix=build_injection_prefix("connect", "error=EINTR:signal=KILL:when=1"))


def test_stream_client_keeps_its_port_after_a_killed_add_and_a_crash(fabric: Fabric) -> None:
    receiver, sender = fabric.connect_host(0), fabric.connect_host(2)
    assert_delivery(sender, receiver)
    kill_add_before_reload(fabric)
    assert_delivery(sender, receiver)
    fabric.run("fault", "kill", "tor-0-0")
    fabric.run("fault", "restart", "tor-0-0")
    assert_delivery(sender, fabric.connect_host(0))


def test_retry_of_a_killed_add_fails_until_its_tor_can_open_the_device(fabric: Fabric) -> None:
    kill_add_before_reload(fabric)
    fabric.run("fault", "pause", "tor-0-0")
    assert "is paused" in fabric.run("netns", "add", 0, expected_status=3).stderr
    fabric.run("fault", "kill", "tor-0-0")
    fabric.run("fault", "restart", "tor-0-0")
    _, address = add_namespaces(fabric, 0, 1)
    with (open_udp_socket(get_namespace(fabric, 0)) as sender,
          open_udp_socket(get_namespace(fabric, 1)) as receiver):
        send_numbers(sender, address, range(5))
        assert receive_numbers(receiver, 5) == list(range(5))


@REQUIRES_DROP_COUNTERS
@pytest.mark.parametrize("earlier_count", [0, 50])
def test_frames_of_a_device_that_no_tor_has_opened_are_counted(fabric: Fabric,
                                                               earlier_count: int) -> None:
    _, address = add_namespaces(fabric, 0, 1)
    with open_udp_socket(get_namespace(fabric, 0)) as sender:
        send_numbers(sender, address, range(earlier_count))
    fabric.run("netns", "delete", 0)
    kill_add_before_reload(fabric)
    fabric.run("fault", "kill", "tor-0-0")
    fabric.run("netns", "add", 0)
    namespace = get_namespace(fabric, 0)
    wait_until(lambda: "state DOWN" in run_ip(namespace, "link show dev eth0"))
    with open_udp_socket(namespace) as sender:
        send_numbers(sender, address, range(50))
    fabric.run("netns", "delete", 0)
    fabric.run("fault", "restart", "tor-0-0")
    assert_kernel_drops(fabric, 50)


# The first `sendto` configures the new device.
@REQUIRES_DROP_COUNTERS
@pytest.mark.parametrize("call", ["connect", "bpf", "sendto"])
def test_frames_are_counted_after_a_killed_add_and_its_retry(fabric: Fabric, call: str) -> None:
    fabric.run("netns", "add", 0, expected_status=-9,
               prefix=build_injection_prefix(call, "error=EINTR:signal=KILL:when=1"))
    _, address = add_namespaces(fabric, 0, 1)
    namespace = get_namespace(fabric, 0)
    with open_udp_socket(namespace) as sender:
        close_device(fabric, namespace)
        send_numbers(sender, address, range(50))
    fabric.run("netns", "delete", 0)
    fabric.run("fault", "restart", "tor-0-0")
    assert_kernel_drops(fabric, 50)


@REQUIRES_DROP_COUNTERS
@pytest.mark.parametrize("is_tor_killed", [False, True])
@pytest.mark.parametrize("call, number", [("connect", 2), ("connect", 3), ("umount2", 1)])
def test_frames_between_a_killed_delete_and_the_next_are_counted(
        fabric: Fabric, call: str, number: int, is_tor_killed: bool) -> None:
    _, address = add_namespaces(fabric, 0, 1)
    sent_count = 0
    with (open_udp_socket(get_namespace(fabric, 0)) as sender,
          open_udp_socket(get_namespace(fabric, 1))):
        fabric.run("netns", "delete", 0, expected_status=-9,
                   prefix=build_injection_prefix(call, f"error=EINTR:signal=KILL:when={number}"))
        if is_tor_killed:
            kill_tor(fabric, "tor-0-0", kills_holders=True)
        # Without the device, the host has no route.
        with contextlib.suppress(OSError):
            send_numbers(sender, address, range(30))
            sent_count = 30
        assert sent_count == (30 if (call, number) == ("connect", 2) else 0)
        fabric.run("netns", "delete", 0)
        if is_tor_killed:
            fabric.run("fault", "restart", "tor-0-0")
        assert_counted_frames(fabric, sent_count)


@REQUIRES_DROP_COUNTERS
def test_frames_are_counted_after_an_add_between_two_killed_deletes(fabric: Fabric) -> None:
    _, address = add_namespaces(fabric, 0, 1)
    kill_delete_before_reload(fabric)
    kill_tor(fabric, "tor-0-0", kills_holders=True)
    fabric.run("netns", "add", 0)
    namespace = get_namespace(fabric, 0)
    wait_until(lambda: "state DOWN" in run_ip(namespace, "link show dev eth0"))
    with open_udp_socket(namespace) as sender:
        send_numbers(sender, address, range(100))
    kill_delete_before_name_removal(fabric)
    fabric.run("fault", "restart", "tor-0-0")
    fabric.run("netns", "delete", 0)
    assert_counted_frames(fabric, 100)


@REQUIRES_DROP_COUNTERS
def test_frames_are_counted_once_after_a_delete_that_is_killed_beside_a_dead_tor(
        fabric: Fabric) -> None:
    _, address = add_namespaces(fabric, 0, 1)
    with open_udp_socket(get_namespace(fabric, 0)) as sender:
        close_device(fabric, get_namespace(fabric, 0))
        send_numbers(sender, address, range(100))
    kill_delete_before_name_removal(fabric)
    for command in ("fault restart tor-0-0", "fault kill tor-0-0", "netns delete 0"):
        fabric.run(*command.split())
        assert_counted_frames(fabric, 100)
    fabric.run("fault", "restart", "tor-0-0")
    assert_counted_frames(fabric, 100)


def test_delete_waits_for_the_packets_of_a_paused_tor(start_fabric) -> None:
    fabric = start_fabric(host_link_rate="1Mbit", settings={"hold_timeout": "60s"})
    _, address = add_namespaces(fabric, 0, 7)
    directory = fabric.query("status")["directory"]
    with (open_udp_socket(get_namespace(fabric, 0)) as sender,
          open_udp_socket(get_namespace(fabric, 7)) as receiver):
        fabric.run("fault", "pause", "tor-0-0")
        send_numbers(sender, address, range(80))
        # The ToR resumes while the command waits, at the latest for another command's lock.
        lock = os.open(directory, os.O_RDONLY)
        fcntl.flock(lock, fcntl.LOCK_EX)
        with fabric.spawn("netns", "delete", 0) as command:
            time.sleep(1)
            fabric.run("fault", "resume", "tor-0-0")
            os.close(lock)
        assert command.returncode == 0
        assert receive_numbers(receiver, 80) == list(range(80))


def test_delete_leaves_a_backlog_that_makes_no_progress(start_fabric) -> None:
    fabric = start_fabric(settings={"hold_timeout": "1s"})
    _, address = add_namespaces(fabric, 0, 1)
    with (open_udp_socket(get_namespace(fabric, 0)) as sender,
          open_udp_socket(get_namespace(fabric, 1)) as receiver):
        fabric.run("fault", "pause", "tor-0-0")
        send_numbers(sender, address, range(80))
        assert "yet to forward" in fabric.run("netns", "delete", 0, expected_status=3).stderr
        fabric.run("fault", "resume", "tor-0-0")
        assert receive_numbers(receiver, 80) == list(range(80))


@pytest.mark.parametrize("command, call, number", [
    ("add", "umount2", 1), ("add", "clone3", 1), ("add", "bpf", 1), ("add", "sendto", 1),
    ("delete", "rename", 1), ("delete", "umount2", 1)])
def test_tor_starts_in_the_middle_of_a_command(fabric: Fabric, command: str, call: str,
                                               number: int) -> None:
    _, address = add_namespaces(fabric, 0, 7)
    if command == "add":
        fabric.run("netns", "delete", 0)
    fabric.run("fault", "kill", "tor-0-0")
    with spawn_traced(fabric, [f"--trace={call}", f"--inject={call}:signal=SIGSTOP:when={number}"],
                      "netns", command, 0) as process:
        trace_path = fabric.directory / "trace"
        wait_until(lambda: trace_path.exists() and "stopped by SIGSTOP" in trace_path.read_text())
        fabric.run("fault", "restart", "tor-0-0")
        output = resume_process(process)
    assert process.returncode == 0, output
    if command == "add":
        ping(fabric, 0, address)
    else:
        sender, receiver = fabric.connect_host(0), fabric.connect_host(2)
        assert_delivery(sender, receiver)
        fabric.run("fault", "restart", "tor-0-0")
        assert_delivery(sender, receiver)
