"""The address of the switches' code, which they share for the sake of the branch predictors."""

import os
import platform
from pathlib import Path

import pytest

from harness import assert_delivery


def read_code_address(switch):
    program = os.readlink(f"/proc/{switch['pid']}/exe")
    rows = [line.split() for line in Path(f"/proc/{switch['pid']}/maps").read_text().splitlines()]
    if platform.machine() != "x86_64" or any("libc.so" in row[-1] for row in rows):
        pytest.skip("only a static switch on x86-64 moves its code")
    [address] = [row[0] for row in rows if row[-1] == program and "x" in row[1]]
    # Otherwise no huge page can map it.
    assert int(address.split("-")[0], 16) % (2 << 20) == 0
    return address


def read_code_addresses(fabric):
    return {read_code_address(switch) for switch in fabric.query("status")["switches"]}


def test_switches_share_a_random_code_address_until_they_die(start_fabric):
    fabric = start_fabric()
    [first_address] = read_code_addresses(fabric)
    fabric.run("restart", "tor-0-0", "agg-0-0")
    used_addresses = {first_address, read_code_address(fabric.get_switch("tor-0-0"))}
    assert read_code_addresses(fabric) == used_addresses
    for _ in range(2):
        fabric.run("fault", "kill", "tor-0-0")
        fabric.run("fault", "restart", "tor-0-0")
        address = read_code_address(fabric.get_switch("tor-0-0"))
        assert address not in used_addresses
        used_addresses.add(address)
    assert_delivery(fabric.connect_host(0), fabric.connect_host(7))
    fabric.stop()
    fabric.start()
    [second_address] = read_code_addresses(fabric)
    assert second_address not in used_addresses
