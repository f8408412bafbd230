"""Flows whose packets are a function of their sequence, so a receiver can verify every byte."""

import random
import socket
import struct

# The last bytes of every packet: the flow's index and the packet's sequence.
TAG = struct.Struct("!II")
FILLER = random.Random(1).randbytes(4096)
ETHERNET_HEADER_BYTES = 14
IPV4_TYPE = b"\x08\x00"
SENT_TTL = 64
PROTOCOLS = {"udp": 17, "tcp": 6, "icmp": 1, "gre": 47, "esp": 50, "fragments": 17, "options": 17}
ICMP_HOST_UNREACHABLE = b"\x03\x01"
MORE_FRAGMENTS = 0x2000
# An unfragmented datagram, and the first, middle and last fragment of the next one.
FRAGMENT_FIELDS = (0, MORE_FRAGMENTS, MORE_FRAGMENTS | 185, 370)


def compute_checksum(data):
    return struct.pack("!H", -int.from_bytes(data, "big") % 0xFFFF)


def build_packet(source_ip, destination_ip, protocol, payload, *, ttl=SENT_TTL, identification=0,
                 fragment_field=0, options=b""):
    header_bytes = 20 + len(options)
    prefix = struct.pack("!BBHHHBB", 0x40 | header_bytes // 4, 0, header_bytes + len(payload),
                         identification, fragment_field, ttl, protocol)
    suffix = socket.inet_aton(source_ip) + socket.inet_aton(destination_ip) + options
    return prefix + compute_checksum(prefix + suffix) + suffix + payload


def parse_unreachable_ip(packet, gateway_ip, host_ip):
    """Returns the destination that an ICMP host unreachable from `gateway_ip` quotes, or None."""
    host_address = socket.inet_aton(host_ip)
    is_error = (packet[9] == PROTOCOLS["icmp"] and packet[20:22] == ICMP_HOST_UNREACHABLE
                and packet[12:20] == socket.inet_aton(gateway_ip) + host_address
                and packet[40:44] == host_address and compute_checksum(packet[20:]) == bytes(2))
    return socket.inet_ntoa(packet[44:48]) if is_error else None


class Flow:
    """One 5-tuple, with the record of what was sent and received on it."""

    def __init__(self, index, source, destination, kind, packet_bytes=None):
        """`kind` is a key of PROTOCOLS. Without `packet_bytes`, sizes vary up to the MTU."""
        self.index = index
        self.source = source
        self.destination = destination
        self.kind = kind
        self.packet_bytes = packet_bytes
        self.next_sequence = 0
        self.sent_count = 0
        self.received_sequences = []
        # A send time precedes the write, and an arrival time follows the read.
        self.send_times = []
        self.arrival_times = []
        self.longest_gap_s = 0.0

    def __str__(self):
        return f"{self.kind} flow {self.index} from {self.source} to {self.destination}"

    def build_packet(self, sequence, ttl=SENT_TTL):
        options = b"\x01\x01\x01\x00" if self.kind == "options" else b""
        packet_bytes = self.packet_bytes or (1500, 52 + sequence * 8 % 1440, 52)[sequence % 3]
        fragment_field = FRAGMENT_FIELDS[sequence % 4] if self.kind == "fragments" else 0
        # Where a packet has no ports, the bytes at their offset vary, and must not split the flow.
        has_ports = PROTOCOLS[self.kind] in (6, 17) and fragment_field & ~MORE_FRAGMENTS == 0
        ports = struct.pack("!HH", 1024 + self.index, 9) if has_ports else b""
        offset = sequence * 7 % 2048
        filler_bytes = packet_bytes - 20 - len(options) - len(ports) - TAG.size
        payload = ports + FILLER[offset:offset + filler_bytes] + TAG.pack(self.index, sequence)
        return build_packet(self.source.ip, self.destination.ip, PROTOCOLS[self.kind], payload,
                            ttl=ttl, identification=(sequence + 3) // 4 % 65536,
                            fragment_field=fragment_field, options=options)

    def record_send(self, now):
        self.send_times.append(now)
        self.sent_count += 1

    def record_arrival(self, sequence, now):
        self.received_sequences.append(sequence)
        if self.arrival_times:
            self.longest_gap_s = max(self.longest_gap_s, now - self.arrival_times[-1])
        self.arrival_times.append(now)

    def list_missing(self):
        return sorted(set(range(self.sent_count)).difference(self.received_sequences))

    def count_missing(self):
        return self.sent_count - len(set(self.received_sequences))
