"""`suvi ping` tests racks and hosts without attaching to a host port."""

import json
import os
import subprocess

from harness import wait_until


def test_ping_leaves_held_packets_for_the_next_client(start_fabric):
    fabric = start_fabric(settings={"hold_timeout": "600s"}, pods=1)
    sender = fabric.connect_host(0)
    address = fabric.query("status")["hosts"][2]["ip"]
    payloads = [b"held %d" % index for index in range(20)]
    for payload in payloads:
        sender.send_udp(address, payload)
    wait_until(lambda: fabric.get_totals()["in_custody"] == len(payloads))
    for arguments in ((), ("--all-hosts",), (1, 2)):
        fabric.run("ping", *arguments, "--timeout=30s")
    assert fabric.get_totals()["delivered"] == 0
    receiver = fabric.connect_host(2)
    assert [receiver.receive_udp() for _ in payloads] == payloads


def test_concurrent_pings_succeed_without_a_connection(fabric):
    processes = [fabric.spawn("ping", "--timeout=30s", stdout=subprocess.DEVNULL) for _ in range(4)]
    assert [process.wait() for process in processes] == [0] * 4
    assert "host_connected" not in fabric.run("events").stdout


def test_named_host_in_use_must_answer_by_itself(fabric):
    client = fabric.connect_host(7)
    result = fabric.run("ping", 0, 7, "--timeout=1s", "--json", expected_status=3)
    assert json.loads(result.stdout)["failures"] == [{"src_host": 0, "dst_host": 7}]

    with fabric.spawn("ping", 0, 7, "--timeout=30s", stdout=subprocess.DEVNULL) as process:
        client.socket.settimeout(0.1)
        while process.poll() is None:
            try:
                frame = client.receive_frame()
            except TimeoutError:
                continue
            if frame[12:14] == b"\x08\x00":
                client.send_frame(frame[6:12] + client.mac + frame[12:26] + frame[30:34]
                                  + frame[26:30] + b"\0" + frame[35:])
    assert process.returncode == 0
    assert fabric.get_totals()["accepted"] == 0


def test_ping_and_health_fail_for_a_port_that_is_out_of_service(fabric):
    path = fabric.query("status")["hosts"][2]["socket"]
    os.unlink(path)
    os.mkdir(path)
    fabric.run("fault", "restart", "tor-0-1")
    fabric.run("ping", 0, 3, "--timeout=30s")
    fabric.run("ping", 0, 2, "--timeout=1s", expected_status=3)
    assert "port_failed" in fabric.run("health", "--json", expected_status=3).stdout
    os.rmdir(path)
    fabric.run("restart", "tor-0-1")
    fabric.run("ping", 0, 2, "--timeout=30s")


def test_ping_of_all_hosts_of_large_racks(start_fabric):
    fabric = start_fabric(pods=1, hosts_per_rack=64)
    assert fabric.query("ping", "--all-hosts", "--timeout=30s")["answered"] == 128 * 127
