"""`up` replaces a fabric whose switches are all dead, unless hosts have written to its ports."""

import pytest

from harness import wait_until
from namespace_hosts import REQUIRES_ROOT, add_namespaces, get_namespace
from namespace_sockets import open_udp_socket


def kill_switches(fabric):
    names = [switch["name"] for switch in fabric.query("status")["switches"]]
    for name in names:
        fabric.run("fault", "kill", name)
    return names


@pytest.mark.parametrize("is_tap", [False, pytest.param(True, marks=REQUIRES_ROOT)])
def test_up_refuses_to_discard_frames_that_wait_for_a_dead_tor(fabric, is_tap):
    receiver = fabric.connect_host(7)
    if is_tap:
        add_namespaces(fabric, 0)
        sender = open_udp_socket(get_namespace(fabric, 0))
    else:
        sender = fabric.connect_host(0)

    def send_datagram(payload):
        if is_tap:
            sender.sendto(payload, (receiver.ip, 5000))
        else:
            sender.send_udp(receiver.ip, payload)

    send_datagram(b"before")
    assert receiver.receive_udp() == b"before"
    wait_until(lambda: fabric.get_totals()["in_custody"] == 0)
    names = kill_switches(fabric)
    send_datagram(b"while dead")
    assert "tor-0-0 is dead" in fabric.start(expected_status=3).stderr
    for name in names:
        fabric.run("fault", "restart", name)
    assert receiver.receive_udp() == b"while dead"
