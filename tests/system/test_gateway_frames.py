"""The frames that a ToR itself sends to its hosts."""

import socket
import struct

from harness import format_settings, wait_until


def test_burst_of_arp_requests_is_answered(start_fabric):
    fabric = start_fabric(pods=1, link_rate="1Gbit")
    client = fabric.connect_host(0)
    reply = client.receive_frame()
    request = b"\xff" * 6 + client.mac + struct.pack(
        "!HHHBBH6s4s6s4s", 0x0806, 1, 0x0800, 6, 4, 1, client.mac, socket.inet_aton(client.ip),
        bytes(6), socket.inet_aton(client.host["gateway_ip"]))
    client.socket.sendall((struct.pack("!I", len(request)) + request) * 127)
    assert [client.receive_frame() for _ in range(127)] == [reply] * 127


def test_address_of_a_client_under_backpressure_is_learned(start_fabric):
    settings = {"hold_timeout": "600s", "ingress_buffer": 2, "hold_buffer": 1}
    fabric = start_fabric(settings=settings, pods=1)
    client, peer = fabric.connect_host(0), fabric.connect_host(2)
    frame = client.build_udp_frame(fabric.query("status")["hosts"][3]["ip"], bytes(1400))
    for _ in range(20):
        client.send_frame(frame)
    client.close()
    fabric.run("fault", "pause", "tor-0-0")
    client.socket = socket.socket(socket.AF_UNIX)
    client.socket.settimeout(30)
    client.socket.connect(client.host["socket"])
    new_mac = bytes.fromhex("020000000001")
    client.send_frame(frame[:6] + new_mac + frame[12:])
    fabric.run("fault", "resume", "tor-0-0")
    peer.send_udp(client.ip, b"payload")
    while not (frame := client.receive_frame()).endswith(b"payload"):
        pass
    assert frame[:6] == new_mac


def test_errors_for_a_removed_host_reach_no_other(start_fabric):
    fabric = start_fabric(settings={"hold_timeout": "600s"}, pods=1)
    sender, neighbor = fabric.connect_host(3), fabric.connect_host(2)
    neighbor.receive_frame()
    address = fabric.query("status")["hosts"][0]["ip"]
    for _ in range(100):
        sender.send_udp(address, b"private" * 200)
    wait_until(lambda: fabric.get_totals()["in_custody"] == 100)
    sender.close()
    wait_until(lambda: not fabric.query("status")["hosts"][3]["is_connected"])
    fabric.generate("--explicit", pods=1)
    fabric.topology.write_text("hosts: 1".join(fabric.topology.read_text().rsplit("hosts: 2", 1)))
    fabric.run("apply", fabric.topology, *format_settings({"hold_timeout": "2s"}))
    wait_until(lambda: fabric.get_totals()["in_custody"] == 0)
    neighbor.send_udp(neighbor.ip, b"last")
    while not (frame := neighbor.receive_frame()).endswith(b"last"):
        assert b"private" not in frame
