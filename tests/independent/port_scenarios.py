"""Scenarios in which the hosts misbehave, checked against docs/hosts.md."""

import socket
import time

from . import checks
from .checks import require, wait_until
from .packets import IPV4_TYPE, IPV6_TYPE, build_packet, compute_checksum

ARP_TYPE = b"\x08\x06"
ARP_REQUEST_PREFIX = bytes.fromhex("0001080006040001")


def run_reconnections(trial):
    """Clients disconnect briefly or are taken over, at any byte of a frame, and lose nothing."""
    trial.start_all_to_all(load=1.1)
    end_time = time.monotonic() + trial.duration_s
    while time.monotonic() < end_time:
        host = trial.generator.choice(trial.traffic.hosts)
        if trial.generator.random() < 0.5:
            host.is_takeover_requested = len(host.connections) == 1
        else:
            host.is_enabled = False
        time.sleep(trial.generator.uniform(0, 0.1))
        host.is_enabled = True
    trial.check_record()
    expected = sum(host.truncated_frame_count for host in trial.traffic.hosts)
    malformed = trial.fabric.get_stats()["totals"]["refused"]["malformed"]
    require(malformed == expected, f"accounting: {malformed=} for {expected} truncated frames")


def run_absent_hosts(trial):
    """One host never reads and one is disconnected; the other flows must not notice."""
    stuck_host, absent_host = trial.traffic.hosts[0], trial.traffic.hosts[2]
    stuck_host.is_reading = absent_host.is_enabled = False
    wait_until(lambda: not absent_host.connections, "disconnecting")
    trial.fabric.sleep_periods(5)
    for source in trial.traffic.hosts:
        for destination in trial.traffic.hosts:
            if source not in (destination, absent_host):
                trial.traffic.add_flow(source, destination, "udp")
    trial.traffic.set_rate(trial.link_rate_bps / 2)

    def has_dropped_for_both_reasons():
        totals = trial.fabric.get_stats()["totals"]
        return all(totals["dropped"][reason] + totals["unconfirmed"][reason]
                   for reason in ("hold_timeout", "host_disconnected"))

    wait_until(has_dropped_for_both_reasons, "dropping packets for hosts that take none")
    gap_s = max(flow.longest_gap_s for flow in trial.traffic.flows)
    checks.drain_traffic(trial.fabric, trial.traffic)
    stuck_host.is_reading = absent_host.is_enabled = True
    trial.check_record(may_lose=lambda flow: flow.destination in (stuck_host, absent_host),
                       allowed_reasons=("hold_timeout", "host_disconnected"))
    trial.check_recovery()
    return f"{gap_s:.2f} s on the other flows"


def run_slow_reader(trial):
    """A host that reads once in each half of hold_timeout loses nothing."""
    host = trial.traffic.hosts[0]
    trial.start_all_to_all()
    for _ in range(4):
        host.is_reading = False
        time.sleep(trial.hold_timeout_s / 2)
        received_count = sum(len(flow.received_sequences) for flow in trial.traffic.flows
                             if flow.destination is host)
        host.is_reading = True
        wait_until(lambda: received_count < sum(
            len(flow.received_sequences) for flow in trial.traffic.flows
            if flow.destination is host), "reading")
    trial.check_record()


def run_trickle_reader(trial):
    """A host that reads only four frames in each hold_timeout loses nothing."""
    flow = trial.start_lone_flow(1)
    flow.destination.read_rate = 4 * 1518 / trial.hold_timeout_s
    time.sleep(3 * trial.hold_timeout_s)
    flow.destination.read_rate = None
    trial.check_record()


def enqueue_bad_frames(host, peer):
    """Returns the expected increase of each `refused` and `dropped` counter."""
    packet = build_packet(host.ip, peer.ip, 17, bytes(32))
    header = host.mac_addresses + IPV4_TYPE
    malformed_frames = [
        b"", b"\x01", header[:13], header, header + packet[:19], header + packet[:-1],
        header + packet[:10] + bytes([packet[10] ^ 1]) + packet[11:], header + b"\x44" + packet[1:],
        host.mac_addresses + ARP_TYPE + ARP_REQUEST_PREFIX, bytes(65554)]
    unsupported_frames = [
        host.mac_addresses + b"\x81\x00\x00\x01" + IPV4_TYPE + packet,
        header + build_packet(host.ip, host.gateway_ip, 17, bytes(32))]
    (malformed_frames if host.ip6 else unsupported_frames).append(
        host.mac_addresses + IPV6_TYPE + bytes(60))
    for frame in malformed_frames + unsupported_frames:
        host.enqueue_frame(frame)
    unassigned_ip = peer.ip.rsplit(".", 1)[0] + ".250"
    host.enqueue_packet(build_packet(host.ip, unassigned_ip, 17, bytes(32)))
    host.enqueue_packet(build_packet(host.ip, peer.ip, 17, bytes(1481)))
    host.enqueue_packet(build_packet(host.ip, peer.ip, 17, bytes(32), ttl=1))
    return {"malformed": len(malformed_frames), "unsupported_type": len(unsupported_frames),
            "no_such_host": 1, "too_big": 1, "host_ttl": 1}


def run_bad_frames(trial):
    """Each bad frame is counted once, the gateway answers, and the stream stays in sync."""
    host, peer = trial.traffic.hosts[0], trial.traffic.hosts[2]
    expected = enqueue_bad_frames(host, peer)
    echo_body = b"\x00\x01\x00\x02" + bytes(range(32))
    host.enqueue_packet(build_packet(host.ip, host.gateway_ip, 1, b"\x08\x00" + compute_checksum(
        b"\x08\x00" + echo_body) + echo_body))
    host.enqueue_frame(b"\xff" * 6 + host.mac + ARP_TYPE + ARP_REQUEST_PREFIX + host.mac
                       + socket.inet_aton(host.ip) + bytes(6) + socket.inet_aton(host.gateway_ip))
    flow = trial.start_lone_flow(0.2)
    wait_until(lambda: flow.received_sequences, "delivery after bad frames")
    checks.drain_traffic(trial.fabric, trial.traffic)
    totals = trial.fabric.get_stats()["totals"]
    counts = {reason: count for reason, count in (totals["refused"] | totals["dropped"]).items()
              if count}
    require(counts == expected, f"accounting: counted {counts}, expected {expected}")
    require(flow.received_sequences == list(range(flow.sent_count)),
            f"order: {flow} lost or reordered packets after bad frames")
    # Echo reply, host or network unreachable, fragmentation needed and time exceeded.
    icmp_types = sorted(frame[34] for frame in host.other_frames if frame[12:14] == IPV4_TYPE)
    require(icmp_types == [0, 3, 3, 11], f"gateway: {host} received ICMP types {icmp_types}")
    arp_senders = [frame[22:28] for frame in host.other_frames if frame[12:14] == ARP_TYPE]
    require(arp_senders == [host.mac_addresses[:6]], f"gateway: ARP replies name {arp_senders}")


PORT_SCENARIOS = (run_reconnections, run_absent_hosts, run_slow_reader, run_trickle_reader,
                  run_bad_frames)
