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
    with fabric.spawn("capture", target, "--count=6", "--duration=60s", "--output", path,
                      stderr=subprocess.PIPE) as capture:
        assert "capturing" in capture.stderr.readline()
        for index, size in enumerate([1, 1472, 1400, 20, 1300, 1472]):
            sender, receiver = hosts[index % 2], hosts[1 - index % 2]
            payload = bytes([index]) * size
            sender.send_udp(receiver.ip, payload)
            assert receiver.receive_udp() == payload
            expected_lines.append(f"{sender.ip}\t1\t{payload.hex()}")
        assert capture.wait(TIMEOUT_S) == 0

    output = subprocess.run(
        ["tshark", "-n", "-r", path, "-o", "ip.check_checksum:true", "-T", "fields",
         "-e", "ip.src", "-e", "ip.checksum.status", "-e", "udp.payload"],
        check=True, capture_output=True, text=True, timeout=TIMEOUT_S).stdout
    assert output.splitlines() == expected_lines


def test_bad_targets_are_named(fabric):
    for target in ("8", "tor-0-0:tor-0-1", "tor-0-0"):
        assert target.split(":")[0] in fabric.run("capture", target, expected_status=2).stderr
    fabric.run("capture", 0, "--output", "/nonexistent/capture.pcap", expected_status=3)
