"""Stream port clients, written from docs/hosts.md, that record what they send and receive."""

import collections
import contextlib
import socket
import struct
import threading
import time

from .packets import (ETHERNET_HEADER_BYTES, IPV6_TYPE, SENT_TTL, TAG, Flow, get_ether_type,
                      is_ip_frame, parse_unreachable_ip, parse_unreachable_ip6)

LENGTH = struct.Struct("!I")
MAX_BURST_S = 0.05
MAX_READ_SIZE = 1 << 20
POLL_INTERVAL_S = 0.002


class Connection:
    def __init__(self, path):
        self.socket = socket.socket(socket.AF_UNIX, socket.SOCK_STREAM)
        self.socket.setblocking(False)
        self.is_writable = self.socket.connect_ex(path) == 0
        self.is_closed_by_host = False
        self.buffer = b""

    def read_frames(self, read_size):
        """Returns the complete frames that have arrived, or None at the end of the stream."""
        try:
            data = self.socket.recv(read_size)
        except BlockingIOError:
            return []
        except ConnectionResetError:
            return None
        if not data:
            return None
        data, offset, frames = self.buffer + data, 0, []
        while offset + LENGTH.size <= len(data):
            end = offset + LENGTH.size + LENGTH.unpack_from(data, offset)[0]
            if end > len(data):
                break
            frames.append(data[offset + LENGTH.size:end])
            offset = end
        self.buffer = data[offset:]
        return frames


class FrameConnection:
    """A packet socket on a TAP port's device, which outlasts the ToR."""

    def __init__(self, packet_socket):
        self.socket = packet_socket

    def read_frames(self, read_size):
        frames = []
        with contextlib.suppress(BlockingIOError):
            while True:
                frames.append(self.socket.recv(65536))
        return frames

    def write_frames(self, send_queue):
        with contextlib.suppress(BlockingIOError):
            while send_queue:
                frame, flow = send_queue[0]
                send_time = time.monotonic()
                self.socket.send(frame[LENGTH.size:])
                flow.record_send(send_time)
                send_queue.popleft()


class Host:
    """Other threads control a host by assigning to its `is_*` and `rate_bps` attributes."""

    def __init__(self, description):
        self.index, self.ip = description["index"], description["ip"]
        self.tor, self.gateway_ip = description["switch"], description["gateway_ip"]
        self.ip6, self.gateway_ip6 = description.get("ip6"), description.get("gateway_ip6")
        self.socket_path = description["socket"]
        self.mac = b"\x02\xaa" + socket.inet_aton(self.ip)
        self.mac_addresses = bytes.fromhex(description["gateway_mac"].replace(":", "")) + self.mac
        self.is_enabled = True
        self.has_device = False
        self.is_reading = True
        # Bytes per second that the host reads, or None for no limit.
        self.read_rate = None
        self.read_time = time.monotonic()
        self.is_takeover_requested = False
        self.rate_bps = 0
        self.flows = []
        self.other_frames = []
        self.truncated_frame_count = 0
        self.disconnect_count = 0
        # Those that the host has closed or replaced itself.
        self.closed_connection_count = 0
        # Oldest first. The host reads each to its end, and writes to the newest.
        self.connections = []
        # Pairs of a length-prefixed frame and its flow, if it has one.
        self.send_queue = collections.deque()
        self.send_offset = 0
        self.next_send_time = 0.0
        self.flow_cursor = 0

    def __str__(self):
        return f"host {self.index} ({self.tor})"

    def count_foreign_packets(self):
        """The gateway may send one ICMP host unreachable for each packet that did not arrive."""
        counts = collections.Counter(
            parse_unreachable_ip6(frame[ETHERNET_HEADER_BYTES:], self.gateway_ip6, self.ip6)
            if frame[12:14] == IPV6_TYPE else
            parse_unreachable_ip(frame[ETHERNET_HEADER_BYTES:], self.gateway_ip, self.ip)
            for frame in self.other_frames if is_ip_frame(frame))
        for flow in self.flows:
            counts[flow.destination_ip] -= flow.count_missing()
        return sum(max(count, 0) for count in counts.values())

    def enqueue_frame(self, frame, flow=None):
        self.send_queue.append((LENGTH.pack(len(frame)) + frame, flow))

    def enqueue_packet(self, packet, flow=None):
        self.enqueue_frame(self.mac_addresses + get_ether_type(packet) + packet, flow)

    def connect_device(self, packet_socket):
        """Makes a disabled host send and receive through a TAP port from now on."""
        self.has_device = True
        self.connections.append(FrameConnection(packet_socket))

    def update_connections(self):
        if self.has_device:
            return
        if not self.is_enabled:
            # Unlike close(), this leaves no frame unread: reads continue to the end of the stream.
            for connection in self.connections:
                connection.socket.shutdown(socket.SHUT_RDWR)
                connection.is_closed_by_host = True
        elif not self.connections or self.is_takeover_requested:
            connection = Connection(self.socket_path)
            if not connection.is_writable:
                connection.socket.close()
                return
            for previous in self.connections:
                previous.is_closed_by_host = True
            self.connections.append(connection)
            self.truncated_frame_count += self.send_offset > 0
            self.send_offset = 0
            self.is_takeover_requested = False

    def generate_packets(self, now):
        self.next_send_time = max(self.next_send_time, now - MAX_BURST_S)
        rate_bps = self.rate_bps
        while rate_bps and self.flows and self.next_send_time < now and len(self.send_queue) < 256:
            # Consecutive packets of one flow are the most likely to be reordered.
            flow = self.flows[self.flow_cursor // 5 % len(self.flows)]
            self.flow_cursor += 1
            packet = flow.build_packet(flow.next_sequence)
            flow.next_sequence += 1
            self.enqueue_packet(packet, flow)
            self.next_send_time += 8 * (ETHERNET_HEADER_BYTES + len(packet)) / rate_bps

    def take_read_budget(self):
        now, read_rate = time.monotonic(), self.read_rate
        read_size = int(read_rate * (now - self.read_time)) if read_rate else MAX_READ_SIZE
        if read_size:
            self.read_time = now
        return read_size

    def write_frames(self):
        connection = self.connections[-1]
        if self.has_device:
            return connection.write_frames(self.send_queue)
        if not self.send_queue or not connection.is_writable:
            return
        data = b"".join(frame for frame, _ in self.send_queue.copy())
        now = time.monotonic()
        try:
            self.send_offset += connection.socket.send(data[self.send_offset:])
        except BlockingIOError:
            return
        except (BrokenPipeError, ConnectionResetError):
            connection.is_writable = False
        while self.send_queue and self.send_offset >= len(self.send_queue[0][0]):
            frame, flow = self.send_queue.popleft()
            self.send_offset -= len(frame)
            if flow:
                flow.record_send(now)


class Traffic:
    """Runs hosts on a background thread while the caller injects faults."""

    def __init__(self, descriptions):
        self.hosts = [Host(description) for description in descriptions]
        self.flows = []
        self.is_running = True
        self.thread = threading.Thread(target=self.poll_hosts)

    def __enter__(self):
        self.thread.start()
        return self

    def __exit__(self, *exception):
        self.is_running = False
        self.thread.join()
        for host in self.hosts:
            for connection in host.connections:
                connection.socket.close()

    def add_flow(self, source, destination, kind, packet_bytes=None):
        """On a fabric with `network6`, every second flow is IPv6, beginning with the first."""
        is_ipv6 = bool(source.ip6 and destination.ip6) and len(self.flows) % 2 == 0
        flow = Flow(len(self.flows), source, destination, kind, packet_bytes, is_ipv6)
        self.flows.append(flow)
        source.flows.append(flow)
        return flow

    def set_rate(self, rate_bps):
        for host in self.hosts:
            host.rate_bps = rate_bps

    def poll_hosts(self):
        while self.is_running:
            for host in self.hosts:
                host.update_connections()
                if host.connections:
                    host.generate_packets(time.monotonic())
                    host.write_frames()
                    if host.is_reading:
                        self.receive_frames(host)
            time.sleep(POLL_INTERVAL_S)

    def receive_frames(self, host):
        read_size = host.take_read_budget()
        frames = host.connections[0].read_frames(read_size) if read_size else []
        if frames is None:
            host.closed_connection_count += host.connections[0].is_closed_by_host
            host.connections.pop(0).socket.close()
            host.disconnect_count += 1
            return
        now = time.monotonic()
        for frame in frames:
            index, sequence = TAG.unpack(frame[-TAG.size:])
            flow = self.flows[index] if index < len(self.flows) else None
            packet = flow and flow.destination is host and flow.build_packet(sequence, SENT_TTL - 1)
            if packet and frame[12:] == get_ether_type(packet) + packet:
                flow.record_arrival(sequence, now)
            else:
                host.other_frames.append(frame)
