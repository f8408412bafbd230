"""Measures bare UDP round trips between machines, beside whatever else they run."""

import itertools
import random
import select
import socket
import struct
import time
from collections.abc import Sequence

PING_INTERVAL_S = 0.01
REPLY_TIMEOUT_S = 1.0
# Whether it is a reply, and the send time on the requester's monotonic clock.
MESSAGE = struct.Struct("!?d")


def measure_round_trips(address: str, peers: Sequence[str], port: int, start_unix_s: float,
                        duration_s: float) -> dict[str, list[float]]:
    """Ping `peers` in turn and answer their pings. Return the answered round trips in seconds."""
    round_trips: dict[str, list[float]] = {peer: [] for peer in peers}
    targets = itertools.cycle(random.sample(peers, len(peers)))
    ping_time, end_time = start_unix_s, start_unix_s + duration_s
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as udp_socket:
        udp_socket.bind((address, port))
        while (now := time.time()) < end_time + REPLY_TIMEOUT_S:
            if now >= ping_time:
                ping_time = now + PING_INTERVAL_S
                if now < end_time:
                    udp_socket.sendto(MESSAGE.pack(False, time.monotonic()), (next(targets), port))
            if not select.select([udp_socket], [], [], ping_time - now)[0]:
                continue
            message, source = udp_socket.recvfrom(MESSAGE.size)
            is_reply, send_time = MESSAGE.unpack(message)
            if is_reply:
                round_trips[source[0]].append(round(time.monotonic() - send_time, 5))
            else:
                udp_socket.sendto(MESSAGE.pack(True, send_time), source)
    return round_trips
