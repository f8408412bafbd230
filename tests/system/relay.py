"""A faulty network between two switches on loopback addresses of their own."""

import collections
import random
import selectors
import socket
import threading

from harness import LOOPBACK_ADDRESSES

SWITCH_NAMES = ("left", "right")
UNDERLAY_HEADER_SIZE = 28


class Relay:
    """Carries the link left:right. Each switch takes one of the relay's ports for its neighbor.

    It drops datagrams over `max_size` bytes. Of the others, it flips one bit in `fault_fraction`,
    truncates as many, and follows as many by a replay of an earlier one. `fault_counts` has the
    number of each, and `visible_count` that of datagrams which contained `marker`.
    """

    def __init__(self, base_port, marker=b"\xff" * 64):
        self.max_size = 65535
        self.fault_fraction = 0
        self.fault_counts = collections.Counter()
        self.oversized_count = 0
        self.visible_count = 0
        self._marker = marker
        self._base_port = base_port
        self._random = random.Random(1)
        self._histories = [[], []]
        self._is_stopping = False
        self._selector = selectors.DefaultSelector()
        # Socket N stands for switch N, and receives what the other switch sends.
        self._sockets = [socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in SWITCH_NAMES]
        for index, udp_socket in enumerate(self._sockets):
            udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
            udp_socket.bind((LOOPBACK_ADDRESSES[2], base_port + index))
            self._selector.register(udp_socket, selectors.EVENT_READ, index)
        self._thread = threading.Thread(target=self._forward_datagrams)

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._is_stopping = True
        self._thread.join()
        self._selector.close()
        for udp_socket in self._sockets:
            udp_socket.close()

    def format_topology(self, local_index, key_file):
        """Returns the topology file for the machine of switch `local_index`."""
        lines = [f"key_file: {key_file}", "defaults: {link_rate: 200Mbit}", "links: [left:right]",
                 "switches:"]
        for index, name in enumerate(SWITCH_NAMES):
            address = LOOPBACK_ADDRESSES[index if index == local_index else 2]
            lines.append(f"  - {{name: {name}, hosts: 1, machine: {address}, "
                         f"port: {self._base_port + index}}}")
        return "\n".join(lines) + "\n"

    def _forward_datagrams(self):
        while not self._is_stopping:
            for key, _ in self._selector.select(0.05):
                index = key.data
                for datagram in self._apply_faults(key.fileobj.recv(65536), self._histories[index]):
                    self._sockets[1 - index].sendto(
                        datagram, (LOOPBACK_ADDRESSES[index], self._base_port + index))

    def _apply_faults(self, datagram, history):
        """Returns the datagrams to send in place of `datagram`."""
        self.visible_count += self._marker in datagram
        if len(datagram) > self.max_size:
            self.oversized_count += 1
            return []
        if self.fault_fraction == 0:
            return [datagram]
        draw = self._random.random()
        if draw < self.fault_fraction:
            self.fault_counts["flip"] += 1
            damaged = bytearray(datagram)
            # Half of the flips hit the headers.
            limit = self._random.choice([min(len(datagram), 64), len(datagram)])
            damaged[self._random.randrange(limit)] ^= 1 << self._random.randrange(8)
            return [damaged]
        if draw < 2 * self.fault_fraction:
            self.fault_counts["truncation"] += 1
            return [datagram[:self._random.randrange(len(datagram))]]
        history.append(datagram)
        if draw < 3 * self.fault_fraction:
            self.fault_counts["replay"] += 1
            return [datagram, self._random.choice(history)]
        return [datagram]
