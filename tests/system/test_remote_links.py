"""A link between two machine addresses: damage, secrecy, datagram sizes and disagreements."""

import concurrent.futures
import contextlib
import os
import random
import struct
import subprocess
from pathlib import Path

import pytest

from harness import LOOPBACK_ADDRESSES, assert_delivery, create_machines, wait_until
from namespace_hosts import REQUIRES_ROOT
from relay import SWITCH_NAMES, UNDERLAY_HEADER_SIZE, Relay

# The full check has 100,000.
PACKET_COUNT = int(os.environ.get("SUVI_RELAY_PACKET_COUNT", 6000))
MARKER = b"confidential host payload"
# Reasons under which a switch counts a datagram that the relay damaged or replayed.
REJECTION_REASONS = ("malformed", "wire_version", "authentication", "checksum", "session", "replay")


def write_key(machine, mode=0o600):
    path = machine.directory / "suvi.key"
    path.write_text("0123456789abcdef shared\n")
    path.chmod(mode)


@pytest.fixture
def start_relayed_link(make_fabric):
    """Returns a function that starts two machines of one switch each, and returns them after their
    Relay."""
    with contextlib.ExitStack() as stack:
        def start(key_file="suvi.key", max_size=65535):
            machines = [make_fabric() for _ in SWITCH_NAMES]
            relay = stack.enter_context(Relay(machines[0].base_port, MARKER))
            relay.max_size = max_size
            for index, machine in enumerate(machines):
                machine.topology.write_text(relay.format_topology(index, key_file))
                write_key(machine)
                machine.start("--machine", LOOPBACK_ADDRESSES[index],
                              *(["--no-wait"] if index == 0 else []),
                              settings={"underlay_mtu": 1500})
            return relay, *machines

        yield start


def transfer_packets(sender, receiver, indexes):
    """Checks that numbered packets of mixed sizes arrive intact, once and in order."""
    def build_payload(index):
        generator = random.Random(index)
        size = generator.choice([0, 300, 1472 - 4 - len(MARKER)])
        return struct.pack("!I", index) + MARKER + generator.randbytes(size)

    def send_packets():
        for index in indexes:
            sender.send_udp(receiver.ip, build_payload(index))

    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        sending = executor.submit(send_packets)
        for index in indexes:
            assert receiver.receive_udp() == build_payload(index), f"packet {index}"
        sending.result()


def count_ignored(machines, reasons):
    totals = [machine.get_totals()["ignored_datagrams"] for machine in machines]
    return sum(counts.get(reason, 0) for counts in totals for reason in reasons)


@pytest.mark.parametrize("key_file", ["suvi.key", "none"])
def test_packets_survive_damage_replay_and_shrinking_datagram_size(start_relayed_link, key_file):
    relay, *machines = start_relayed_link(key_file, max_size=1372)
    left, right = machines
    sender, receiver = left.connect_host(0), right.connect_host(1)
    initial_count = count_ignored(machines, REJECTION_REASONS)
    relay.fault_fraction = 0.005
    transfer_packets(sender, receiver, range(PACKET_COUNT // 2))
    relay.max_size = 1000
    transfer_packets(sender, receiver, range(PACKET_COUNT // 2, PACKET_COUNT))
    relay.fault_fraction = 0

    wait_until(lambda: left.get_totals()["confirmed"] == PACKET_COUNT)
    totals = left.get_totals()
    assert (totals["accepted"], right.get_totals()["delivered"]) == (PACKET_COUNT, PACKET_COUNT)
    assert not any(totals["dropped"].values()) and not any(totals["unconfirmed"].values())
    assert len(relay.fault_counts) == 3 and relay.oversized_count > 0
    assert (relay.visible_count == 0) == (key_file != "none")
    # A datagram that overflows a stalled switch's socket may be a faulty one or not.
    wait_until(lambda: abs(count_ignored(machines, REJECTION_REASONS) - initial_count
                           - relay.fault_counts.total())
               <= count_ignored(machines, ["socket_overflow"]))


def test_damage_alone_changes_no_packet(start_relayed_link):
    relay, left, right = start_relayed_link()
    sender, receiver = left.connect_host(0), right.connect_host(1)
    relay.fault_fraction = 0.02
    transfer_packets(sender, receiver, range(1000))
    assert relay.fault_counts["flip"] > 0


def test_sealed_link_is_unreadable_on_the_way_but_can_be_captured(start_relayed_link, tmp_path):
    relay, *machines = start_relayed_link()
    sender, receiver = machines[0].connect_host(0), machines[1].connect_host(1)
    for index, machine in enumerate(machines):
        path = tmp_path / f"capture-{index}.pcap"
        with machine.spawn("capture", "left:right", "--count=1", "--duration=60s", "--output", path,
                           stderr=subprocess.PIPE) as capture:
            assert "capturing" in capture.stderr.readline()
            transfer_packets(sender, receiver, range(1))
            assert capture.wait(60) == 0
        assert MARKER in path.read_bytes()
    assert relay.visible_count == 0


def test_discovered_size_and_unusable_link_are_reported(start_relayed_link):
    relay, left, right = start_relayed_link(max_size=1471)
    sender, receiver = left.connect_host(0), right.connect_host(1)
    transfer_packets(sender, receiver, range(10))
    expected_mtu = relay.max_size + UNDERLAY_HEADER_SIZE
    wait_until(lambda: left.get_link("left", "right")["underlay_mtu"] == expected_mtu)

    relay.max_size = 400
    sender.send_udp(receiver.ip, bytes(1400))
    wait_until(lambda: "drops IP packets of 576 bytes to right" in left.run("status").stdout)
    assert not left.get_link("left", "right")["up"]
    assert [event["details"]["underlay_mtu"] for event in left.query("events")["events"]
            if event["event"] == "link_mtu"] == [expected_mtu, 0]


@REQUIRES_ROOT
def test_local_and_remote_links_follow_a_falling_route_mtu_without_fragments(make_fabric):
    machines = create_machines(make_fabric, LOOPBACK_ADDRESSES[:2], tors_per_pod=1, aggs_per_pod=1,
                               spines_per_plane=1, hosts_per_rack=1)
    with subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE) as owner:
        wait_until(lambda: not os.path.samefile(f"/proc/{owner.pid}/ns/net", "/proc/self/ns/net"))
        prefix = ["nsenter", f"--net=/proc/{owner.pid}/ns/net"]
        subprocess.run([*prefix, *"ip link set lo mtu 1500 up".split()], check=True)
        for machine, options in zip(machines, (["--no-wait"], [])):
            machine.start("--machine", machine.address, *options, settings={"underlay_mtu": 1500},
                          prefix=prefix)
        subprocess.run([*prefix, *"ip link set lo mtu 1300".split()], check=True)
        transfer_packets(machines[0].connect_host(0), machines[1].connect_host(1), range(50))
        wait_until(lambda: [link["underlay_mtu"] for machine in machines
                            for link in machine.query("stats")["links"]
                            if link["tx_data_packets"]] == [1300] * 4)
        names, values = Path(f"/proc/{owner.pid}/net/snmp").read_text().splitlines()[:2]
        assert dict(zip(names.split(), values.split()))["FragCreates"] == "0"


def test_other_host_mtu_is_named_by_up_status_and_events(make_fabric):
    first, second = create_machines(make_fabric, LOOPBACK_ADDRESSES[:2])
    first.start("--machine", first.address, "--no-wait")
    error = second.start("--machine", second.address, "--timeout=1500ms",
                         settings={"host_mtu": 9000}, expected_status=3).stderr
    assert "host_mtu differs: 9000 here, 1500 at " in error
    assert "host_mtu differs: 1500 here, 9000 at " in first.run("status").stdout
    details = [event["details"] for event in first.query("events")["events"]
               if event["event"] == "link_mismatch"]
    assert {(row["setting"], row["local_value"], row["neighbor_value"]) for row in details} == {
        ("host_mtu", "1500", "9000")}

    second.start("--machine", second.address, settings={"hold_timeout": "9s"})
    assert_delivery(first.connect_host(0), second.connect_host(7))
    assert not any(row["link_problems"] for row in first.query("status")["switches"])


def test_key_file_that_others_can_read_is_refused(make_fabric):
    fabric = make_fabric()
    fabric.generate(key_file="suvi.key")
    write_key(fabric, 0o644)
    assert "chmod 600" in fabric.start(expected_status=2).stderr
    write_key(fabric, 0o600)
    fabric.start()
