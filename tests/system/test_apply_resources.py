"""`suvi apply` with TAP devices, waiting input, and limits of space and memory."""

import os
import resource
import signal
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from graph_fabric import (LINKS, SWITCHES, THREE_RACKS, apply_graph, delay_reconfiguration,
                          read_pid, spawn_apply, start_graph, write_graph)
from harness import LOOPBACK_ADDRESSES, SUVI, Fabric, assert_delivery, wait_until
from namespace_hosts import REQUIRES_ROOT
from test_custody_file import create_mount_namespace, query_in_namespace

MakeFabric = Callable[[], Fabric]
DEVICE_NAME = f"suvia{os.getpid()}"
TAPS = [{"host": 2, "device": DEVICE_NAME}]
THIRD_HOST_GRAPHS = {"new_rack": THREE_RACKS, "new_port": {"switches": SWITCHES | {"tor-1": 2}}}


def has_device() -> bool:
    return subprocess.run(["ip", "link", "show", DEVICE_NAME], capture_output=True).returncode == 0


@REQUIRES_ROOT
@pytest.mark.parametrize("change", THIRD_HOST_GRAPHS)
@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_unfinished_apply_of_a_tap_host_is_undone(make_fabric: MakeFabric, change: str,
                                                  signal_number: int) -> None:
    fabric = start_graph(make_fabric())
    pid_path = delay_reconfiguration(fabric)
    with spawn_apply(fabric, taps=TAPS, **THIRD_HOST_GRAPHS[change]) as process:
        successor_pid = read_pid(pid_path)
        assert has_device()
        process.send_signal(signal_number)
        output = process.communicate()[0]
    if signal_number == signal.SIGKILL:
        os.kill(successor_pid, signal.SIGKILL)
        apply_graph(fabric)
    else:
        assert "previous topology again" in output
    assert not has_device()
    assert "\n0 local switches" in apply_graph(fabric).stdout


@REQUIRES_ROOT
@pytest.mark.parametrize("change", THIRD_HOST_GRAPHS)
def test_tap_device_that_cannot_be_opened_fails_only_its_file(make_fabric: MakeFabric,
                                                              change: str) -> None:
    fabric = start_graph(make_fabric())
    subprocess.run(["ip", "tuntap", "add", DEVICE_NAME, "mode", "tap", "multi_queue"], check=True)
    try:
        assert "previous topology again" in apply_graph(
            fabric, expected_status=3, taps=TAPS, **THIRD_HOST_GRAPHS[change]).stderr
        apply_graph(fabric, **THIRD_HOST_GRAPHS[change])
        assert_delivery(fabric.connect_host(2), fabric.connect_host(0))
    finally:
        subprocess.run(["ip", "link", "delete", DEVICE_NAME], check=True)


@REQUIRES_ROOT
def test_apply_without_space_changes_nothing(make_fabric: MakeFabric) -> None:
    fabric = make_fabric()
    write_graph(fabric)
    with create_mount_namespace(fabric, "16M") as (prefix, root):
        fabric.run("up", fabric.topology, prefix=prefix)
        status = query_in_namespace(fabric, prefix, "status")
        filler = Path(root, "dev/shm/filler")
        space = os.statvfs(filler.parent)
        filler.write_bytes(bytes(space.f_bavail * space.f_frsize - 12 * 1024))
        write_graph(fabric, switches=SWITCHES | {"tor-1": 8})
        assert "KiB are free" in fabric.run("apply", fabric.topology, "--timeout=3s", prefix=prefix,
                                            expected_status=3).stderr
        assert query_in_namespace(fabric, prefix, "status")["hosts"] == status["hosts"]
        filler.unlink()
        fabric.run("apply", fabric.topology, prefix=prefix)
        assert len(list(Path(root + status["directory"]).glob("h*.sock"))) == 9


@pytest.mark.skipif(b"__asan_init" in SUVI.with_name("suvi-switch").read_bytes(),
                    reason="AddressSanitizer needs an unlimited address space")
def test_buffer_beyond_the_address_space_limit_closes_no_connection(
        make_fabric: MakeFabric) -> None:
    fabric = make_fabric()
    settings = {"hold_buffer": "1000"}
    write_graph(fabric, settings=settings)
    fabric.run("up", fabric.topology,
               preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_AS, (1 << 30, 1 << 30)))
    sender, receiver = fabric.connect_host(0), fabric.connect_host(1)
    assert "Cannot allocate memory" in apply_graph(
        fabric, expected_status=3, settings=settings | {"egress_buffer": "1000000"}).stderr
    assert_delivery(sender, receiver)


def test_only_frames_sent_before_a_prefix_moved_are_accepted(make_fabric: MakeFabric) -> None:
    settings = {"ingress_buffer": "16", "hold_buffer": "16"}
    previous, moved = ([{"host": host, "prefixes": ["10.1.0.0/16"]}] for host in (0, 1))
    fabric = start_graph(make_fabric(), settings=settings, hosts=previous)
    sender, receiver_ip = fabric.connect_host(0), fabric.query("status")["hosts"][1]["ip"]
    sender.ip = "10.1.0.1"
    payloads = [b"packet %d" % index for index in range(100)]
    for payload in payloads:
        sender.send_udp(receiver_ip, payload)
    apply_graph(fabric, settings=settings, hosts=moved)
    sender.send_udp(receiver_ip, b"after the move")
    receiver = fabric.connect_host(1)
    assert [receiver.receive_udp() for _ in payloads] == payloads
    wait_until(lambda: fabric.get_totals()["refused"]["invalid_source"] == 1)


def test_apply_names_the_applied_file_if_auto_gives_another_period(make_fabric: MakeFabric) -> None:
    graph = {"machines": {"tor-1": LOOPBACK_ADDRESSES[1]}, "settings": {"probe_period": "auto"}}
    previous, changed = ([{"link": LINKS[0], "delay": delay}, *LINKS[1:]]
                         for delay in ("50ms", "60ms"))
    fabric = make_fabric()
    start_graph(fabric, "--machine", fabric.address, "--no-wait", links=previous, **graph)
    output = apply_graph(fabric, links=changed, **graph).stdout
    assert "probe_period stays 50ms" in output and "applied.yaml" in output
