"""Hosts on stream ports that share no code with `suvi run`, and time packets by their own clock."""

import multiprocessing
import select
import socket
import struct
import time
from collections.abc import Sequence
from typing import Any

# An entry of `hosts` in `suvi status --json`.
HostEntry = dict[str, Any]

PING_SIZE = 56
BULK_PAYLOAD_SIZE = 1400
# Length prefix, Ethernet, IPv4 and UDP.
HEADER_SIZE = 4 + 14 + 20 + 8
TIMEOUT_S = 20


class OutsideHost:
    def __init__(self, entry: HostEntry) -> None:
        self.ip = socket.inet_aton(entry["ip"])
        self.mac = b"\x02\x00" + self.ip
        self.gateway_mac = bytes.fromhex(entry["gateway_mac"].replace(":", ""))
        self.port = socket.socket(socket.AF_UNIX)
        self.port.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("ll", TIMEOUT_S, 0))
        self.port.connect(entry["socket"])
        request = b"\xff" * 6 + self.mac + struct.pack(
            "!HHHBBH6s4s6s4s", 0x0806, 1, 0x0800, 6, 4, 1, self.mac, self.ip, bytes(6),
            socket.inet_aton(entry["gateway_ip"]))
        self.port.sendall(struct.pack("!I", len(request)) + request)
        self.receive_frame()

    def build_frame(self, destination_ip: bytes, payload_size: int, port: int = 5000) -> bytes:
        """Return a UDP frame with its length prefix."""
        header = bytearray(struct.pack("!BBHIBBH4s4s", 0x45, 0, 28 + payload_size, 0, 64, 17, 0,
                                       self.ip, destination_ip))
        struct.pack_into("!H", header, 10, -sum(struct.unpack("!10H", header)) % 0xFFFF)
        return (struct.pack("!I", HEADER_SIZE - 4 + payload_size) + self.gateway_mac + self.mac
                + b"\x08\x00" + header + struct.pack("!4H", port, port, 8 + payload_size, 0)
                + bytes(payload_size))

    def receive_frame(self) -> bytes:
        size = int.from_bytes(self.port.recv(4, socket.MSG_WAITALL), "big")
        return self.port.recv(size, socket.MSG_WAITALL)

    def receive_packet(self) -> None:
        while self.receive_frame()[12:14] != b"\x08\x00":
            pass


def measure_round_trips(first: HostEntry, second: HostEntry, duration_s: float,
                        pause_s: float) -> list[float]:
    """Return the round trips of pings between two hosts, with `pause_s` after each reply."""
    client, server = OutsideHost(first), OutsideHost(second)
    request = client.build_frame(server.ip, PING_SIZE)
    reply = server.build_frame(client.ip, PING_SIZE)
    round_trips_s = []
    end_time = time.monotonic() + duration_s
    with client.port, server.port:
        while (start_time := time.monotonic()) < end_time:
            client.port.sendall(request)
            server.receive_packet()
            server.port.sendall(reply)
            client.receive_packet()
            round_trips_s.append(time.monotonic() - start_time)
            # The golden ratio spreads the requests over all phases of the switches' batches.
            time.sleep(pause_s * 2 * (len(round_trips_s) * 0.618034 % 1))
    # The first exchange also sets up the two channels.
    return round_trips_s[1:]


def run_step_host(entry: HostEntry, steps: Sequence[tuple[float, str]],
                  packet_count: int) -> list[float]:
    """For each (start time, destination) send `packet_count` packets, and receive as many."""
    host = OutsideHost(entry)
    host.port.setblocking(False)
    buffer = bytearray(1 << 18)
    durations_s = []
    for index, (start_time, destination_ip) in enumerate(steps):
        output = memoryview(packet_count * host.build_frame(socket.inet_aton(destination_ip),
                                                            BULK_PAYLOAD_SIZE, 5000 + index))
        missing_size = len(output)
        time.sleep(max(start_time - time.monotonic(), 0))
        while missing_size or output:
            readable, writable, _ = select.select([host.port] if missing_size else [],
                                                  [host.port] if output else [], [], TIMEOUT_S)
            if not readable and not writable:
                raise TimeoutError(f"{entry['ip']} lacks {missing_size} bytes of step {index}")
            if writable:
                output = output[host.port.send(output):]
            if readable:
                missing_size -= host.port.recv_into(buffer, min(missing_size, len(buffer)))
        durations_s.append(time.monotonic() - start_time)
    return durations_s


def measure_permutations(hosts: Sequence[HostEntry], permutations: Sequence[Sequence[int]],
                         packet_count: int, period_s: float) -> list[float]:
    """Return each permutation's time until its last packet arrived. Each host is a process."""
    with multiprocessing.Pool(len(hosts)) as pool:
        start_time = time.monotonic() + 0.5
        durations_s = pool.starmap(run_step_host, [
            (host, [(start_time + step * period_s, hosts[permutation[index]]["ip"])
                    for step, permutation in enumerate(permutations)], packet_count)
            for index, host in enumerate(hosts)], chunksize=1)
        pool.close()
        pool.join()
    return [max(step) for step in zip(*durations_s)]
