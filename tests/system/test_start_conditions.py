"""`suvi up` under unusual conditions either starts a working fabric or has no effect."""

import socket
from collections.abc import Callable

import pytest

from harness import Fabric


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
