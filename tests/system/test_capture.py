"""`suvi capture`, read back by tshark."""

import shutil
import subprocess

import pytest

from harness import TIMEOUT_S


@pytest.mark.skipif(not shutil.which("tshark"), reason="needs tshark")
@pytest.mark.parametrize("target", ["0", "198.18.1.2", "agg-0-0:tor-0-0"])
def test_tshark_reads_both_directions(start_fabric, tmp_path, target):
    # A small underlay splits the records that a link's capture must join.
    fabric = start_fabric(pods=1, aggs_per_pod=1, spines_per_plane=0,
                          settings={"underlay_mtu": 1280, "probe_period": "200ms"})
    hosts = [fabric.connect_host(0), fabric.connect_host(2)]
    path = tmp_path / "capture.pcap"
    expected_lines = []
    # The gateway's ARP request can precede any packet for a host, and counts as a frame.
    sizes = [1, 1472, 1400, 20, 1300, 1472]
    frame_count = 2 * len(sizes)
    with fabric.spawn("capture", target, f"--count={frame_count}", "--duration=60s",
                      "--output", path, stderr=subprocess.PIPE) as capture:
        assert "capturing" in capture.stderr.readline()
        for index, size in enumerate(2 * sizes):
            sender, receiver = hosts[index % 2], hosts[1 - index % 2]
            payload = bytes([index]) * size
            sender.send_udp(receiver.ip, payload)
            assert receiver.receive_udp() == payload
            expected_lines.append(f"{sender.ip}\t1\t{payload.hex()}\t")
        assert capture.wait(TIMEOUT_S) == 0

    output = subprocess.run(
        ["tshark", "-n", "-r", path, "-o", "ip.check_checksum:true", "-T", "fields",
         "-e", "ip.src", "-e", "ip.checksum.status", "-e", "udp.payload",
         "-e", "arp.src.proto_ipv4"],
        check=True, capture_output=True, text=True, timeout=TIMEOUT_S).stdout
    lines = output.splitlines()
    assert len(lines) == frame_count
    if ":" not in target:
        gateway_ip = hosts[target != "0"].host["gateway_ip"]
        lines = [line for line in lines if line != f"\t\t\t{gateway_ip}"]
    assert len(lines) >= len(sizes) and lines == expected_lines[:len(lines)]


def test_bad_targets_are_named(fabric):
    for target in ("8", "tor-0-0:tor-0-1", "tor-0-0"):
        assert target.split(":")[0] in fabric.run("capture", target, expected_status=2).stderr
    fabric.run("capture", 0, "--output", "/nonexistent/capture.pcap", expected_status=3)
