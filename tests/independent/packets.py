"""Flows whose packets are a function of their sequence, so a receiver can verify every byte."""

import random
import socket
import struct

# The last bytes of every packet: the flow's index and the packet's sequence.
TAG = struct.Struct("!II")
FILLER = random.Random(1).randbytes(4096)
ETHERNET_HEADER_BYTES = 14
IPV4_TYPE = b"\x08\x00"
IPV6_TYPE = b"\x86\xdd"
SENT_TTL = 64
PROTOCOLS = {"udp": 17, "tcp": 6, "icmp": 1, "gre": 47, "esp": 50, "fragments": 17, "options": 17}
ICMP_HOST_UNREACHABLE = b"\x03\x01"
ICMPV6 = 58
ICMPV6_ADDRESS_UNREACHABLE = b"\x01\x03"
NEIGHBOR_DISCOVERY_TYPES = range(133, 138)
HOP_BY_HOP_HEADER, FRAGMENT_HEADER, DESTINATION_OPTIONS_HEADER = 0, 44, 60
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


def pack_ipv6_address(ip):
    return socket.inet_pton(socket.AF_INET6, ip)


def build_ipv6_packet(source_ip, destination_ip, protocol, payload, *, ttl=SENT_TTL, flow_label=0,
                      extension_headers=()):
    """`extension_headers` has pairs of a type and the header without its first byte."""
    for header_type, header in reversed(extension_headers):
        protocol, payload = header_type, bytes([protocol]) + header + payload
    return (struct.pack("!IHBB", 6 << 28 | flow_label, len(payload), protocol, ttl)
            + pack_ipv6_address(source_ip) + pack_ipv6_address(destination_ip) + payload)


def compute_icmpv6_checksum(packet):
    return compute_checksum(packet[8:40] + struct.pack("!HH", len(packet) - 40, ICMPV6)
                            + packet[40:] + bytes(len(packet) % 2))


def build_icmpv6_packet(source_ip, destination_ip, message_type, body, ttl=SENT_TTL):
    packet = build_ipv6_packet(source_ip, destination_ip, ICMPV6,
                               bytes([message_type, 0, 0, 0]) + body, ttl=ttl)
    return packet[:42] + compute_icmpv6_checksum(packet) + packet[44:]


def get_ether_type(packet):
    return IPV6_TYPE if packet[0] >> 4 == 6 else IPV4_TYPE


def is_ip_frame(frame):
    """Neighbor discovery is left out, as ARP is."""
    return frame[12:14] == IPV4_TYPE or (frame[12:14] == IPV6_TYPE and not (
        frame[20] == ICMPV6 and frame[54] in NEIGHBOR_DISCOVERY_TYPES))


def parse_unreachable_ip6(packet, gateway_ip, host_ip):
    """Returns the destination that an ICMPv6 error from `gateway_ip` quotes, or None."""
    host_address = pack_ipv6_address(host_ip)
    is_error = (packet[6] == ICMPV6 and packet[40:42] == ICMPV6_ADDRESS_UNREACHABLE
                and packet[8:40] == pack_ipv6_address(gateway_ip) + host_address
                and packet[56:72] == host_address and compute_icmpv6_checksum(packet) == bytes(2))
    return socket.inet_ntop(socket.AF_INET6, packet[72:88]) if is_error else None


def parse_unreachable_ip(packet, gateway_ip, host_ip):
    """Returns the destination that an ICMP host unreachable from `gateway_ip` quotes, or None."""
    host_address = socket.inet_aton(host_ip)
    is_error = (packet[9] == PROTOCOLS["icmp"] and packet[20:22] == ICMP_HOST_UNREACHABLE
                and packet[12:20] == socket.inet_aton(gateway_ip) + host_address
                and packet[40:44] == host_address and compute_checksum(packet[20:]) == bytes(2))
    return socket.inet_ntoa(packet[44:48]) if is_error else None


class Flow:
    """One 5-tuple, with the record of what was sent and received on it."""

    def __init__(self, index, source, destination, kind, packet_bytes=None, is_ipv6=False):
        """`kind` is a key of PROTOCOLS. Without `packet_bytes`, sizes vary up to the MTU."""
        self.index = index
        self.source = source
        self.destination = destination
        self.kind = kind
        self.is_ipv6 = is_ipv6
        self.destination_ip = destination.ip6 if is_ipv6 else destination.ip
        self.packet_bytes = packet_bytes
        self.next_sequence = 0
        self.sent_count = 0
        self.received_sequences = []
        # A send time precedes the write, and an arrival time follows the read.
        self.send_times = []
        self.arrival_times = []
        self.longest_gap_s = 0.0

    def __str__(self):
        family = "IPv6 " if self.is_ipv6 else ""
        return f"{family}{self.kind} flow {self.index} from {self.source} to {self.destination}"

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
        if self.is_ipv6:
            return self.build_ipv6_packet(sequence, ttl, payload, fragment_field)
        return build_packet(self.source.ip, self.destination.ip, PROTOCOLS[self.kind], payload,
                            ttl=ttl, identification=(sequence + 3) // 4 % 65536,
                            fragment_field=fragment_field, options=options)

    def build_ipv6_packet(self, sequence, ttl, payload, fragment_field):
        """Neither its flow label nor its extension headers may split the flow."""
        headers = []
        if self.kind == "options":
            padding = b"\x00\x01\x04" + bytes(4)
            headers = [(HOP_BY_HOP_HEADER, padding), (DESTINATION_OPTIONS_HEADER, padding)]
            headers = headers[sequence // 3 % 3:]
        elif fragment_field:
            offset_and_flag = fragment_field % MORE_FRAGMENTS * 8 + fragment_field // MORE_FRAGMENTS
            headers = [(FRAGMENT_HEADER,
                        struct.pack("!xHI", offset_and_flag, (sequence + 3) // 4))]
        protocol = PROTOCOLS[self.kind]
        if self.kind == "icmp":
            # The type of an echo request.
            protocol, payload = ICMPV6, b"\x80" + payload[1:]
        # A packet has the size that it would have with IPv4, unless that is too small.
        kept_bytes = max(len(payload) - TAG.size - 20 - 8 * len(headers), 8)
        return build_ipv6_packet(self.source.ip6, self.destination.ip6, protocol,
                                 payload[:kept_bytes] + payload[-TAG.size:], ttl=ttl,
                                 flow_label=sequence % 2**20, extension_headers=headers)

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
