#!/usr/bin/env python3
"""Sends UDP packets between two racks of a running fabric, through their stream ports.

Usage: suvi status --json | examples/stream_client.py
"""

import json
import socket
import struct
import sys
from typing import Any


class Host:
    def __init__(self, entry: dict[str, Any]) -> None:
        self.ip = socket.inet_aton(entry["ip"])
        self.mac = b"\x02\x00" + self.ip
        self.gateway_mac = bytes.fromhex(entry["gateway_mac"].replace(":", ""))
        self.port = socket.socket(socket.AF_UNIX, socket.SOCK_STREAM)
        self.port.settimeout(10)
        self.port.connect(entry["socket"])
        self.input = self.port.makefile("rb")
        # The gateway's ARP reply shows that the port is up, and the ToR has then learned self.mac.
        request = struct.pack("!HHBBH6s4s6s4s", 1, 0x0800, 6, 4, 1, self.mac, self.ip, bytes(6),
                              socket.inet_aton(entry["gateway_ip"]))
        self.send_frame(b"\xff" * 6 + self.mac + b"\x08\x06" + request)
        self.receive_frame()

    def send_frame(self, frame: bytes) -> None:
        self.port.sendall(struct.pack("!I", len(frame)) + frame)

    def receive_frame(self) -> bytes:
        (length,) = struct.unpack("!I", self.input.read(4))
        return self.input.read(length)

    def send_udp(self, destination: "Host", payload: bytes) -> None:
        header = bytearray(struct.pack("!BBHIBBH4s4s", 0x45, 0, 28 + len(payload), 0, 64, 17, 0,
                                       self.ip, destination.ip))
        struct.pack_into("!H", header, 10, -sum(struct.unpack("!10H", header)) % 0xFFFF)
        datagram = struct.pack("!4H", 5000, 5000, 8 + len(payload), 0) + payload
        self.send_frame(self.gateway_mac + self.mac + b"\x08\x00" + header + datagram)

    def receive_udp(self) -> bytes:
        while (frame := self.receive_frame())[12:14] != b"\x08\x00" or frame[23] != 17:
            pass
        return frame[42:14 + int.from_bytes(frame[16:18], "big")]


entries = json.load(sys.stdin)["hosts"]
client, server = Host(entries[0]), Host(entries[-1])
for index in range(5):
    client.send_udp(server, b"packet %d" % index)
    server.send_udp(client, server.receive_udp().upper())
    print(entries[-1]["switch"], "->", entries[0]["switch"], client.receive_udp().decode())
