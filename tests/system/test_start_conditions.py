"""`suvi up` under unusual conditions either starts a working fabric or has no effect."""

import os
import socket
import stat
import threading
from collections.abc import Callable

import pytest

from harness import TIMEOUT_S, Fabric, format_settings, wait_until


def test_up_that_fails_on_used_ports_sends_no_datagram(make_fabric: Callable[[], Fabric]) -> None:
    fabric = make_fabric()
    fabric.generate(preset="small")
    # The first switch's port is free, as that of another fabric's dead ToR would be.
    occupants = [socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in range(39)]
    for port, occupant in enumerate(occupants, fabric.base_port + 1):
        occupant.bind((fabric.address, port))
    error = fabric.start(settings={"probe_period": "5ms"}, expected_status=3).stderr
    assert "in use" in error
    for occupant in occupants:
        with occupant, pytest.raises(BlockingIOError):
            occupant.recv(65536, socket.MSG_DONTWAIT)


@pytest.mark.parametrize("redirection", [">&- 2>&-", "<&- >&- 2>&-", ">/dev/full 2>&1"])
def test_up_succeeds_without_usable_output(make_fabric: Callable[[], Fabric],
                                           redirection: str) -> None:
    fabric = make_fabric()
    fabric.generate()
    fabric.start(prefix=("sh", "-c", f'exec "$@" {redirection}', "sh"))
    assert fabric.get_switch("tor-0-0")["state"] == "running"


def test_up_succeeds_if_its_output_pipe_has_no_reader(make_fabric: Callable[[], Fabric]) -> None:
    fabric = make_fabric()
    fabric.generate()
    read_end, write_end = os.pipe()
    os.close(read_end)
    process = fabric.spawn("up", fabric.topology, *format_settings(), stdout=write_end)
    os.close(write_end)
    assert process.wait(TIMEOUT_S) == 0


def test_closed_standard_descriptors_put_no_message_into_a_file(fabric: Fabric) -> None:
    prefix = ("sh", "-c", 'exec "$@" >&- 2>&-', "sh")
    path = fabric.directory / "idle.pcap"
    fabric.run("capture", 0, "--duration=10ms", "--output", path, prefix=prefix)
    assert path.read_bytes()[24:] == b""
    fabric.run("status", prefix=prefix, expected_status=3)


def test_umask_does_not_restrict_the_owner(make_fabric: Callable[[], Fabric]) -> None:
    fabric = make_fabric()
    fabric.generate()
    fabric.start(umask=0o177)
    assert stat.S_IMODE((fabric.run_directory / "fabric").stat().st_mode) == 0o700


def test_up_under_a_tiny_file_size_limit_leaves_nothing(make_fabric: Callable[[], Fabric]) -> None:
    fabric = make_fabric()
    fabric.generate()
    assert "too large" in fabric.start(prefix=("prlimit", "--fsize=8192"), expected_status=3).stderr
    assert not list(fabric.run_directory.iterdir())


def test_backlog_at_the_file_size_limit_is_delivered(make_fabric: Callable[[], Fabric]) -> None:
    size_limit = 1 << 20
    fabric = make_fabric()
    fabric.generate(link_rate="100Mbit")
    fabric.start(prefix=("prlimit", f"--fsize={size_limit}"), settings={"hold_timeout": "60s"})
    sender, receiver = fabric.connect_host(0), fabric.connect_host(2)
    payloads = [b"%1400d" % index for index in range(2000)]

    def send_payloads() -> None:
        for payload in payloads:
            sender.send_udp(receiver.ip, payload)

    fabric.run("fault", "pause", "tor-0-1")
    threading.Thread(target=send_payloads, daemon=True).start()
    custody_file = fabric.run_directory / "fabric/tor-0-0.custody"
    wait_until(lambda: custody_file.stat().st_size == size_limit)
    assert fabric.get_switch("tor-0-0")["state"] == "running"
    fabric.run("fault", "resume", "tor-0-1")
    assert [receiver.receive_udp() for _ in payloads] == payloads
