"""The counters of what a host sent include refused frames and dropped packets."""

from harness import Fabric


def test_counters_include_an_invalid_length_and_a_dropped_packet(fabric: Fabric) -> None:
    sender, receiver = fabric.connect_host(0), fabric.connect_host(1)
    sender.send_frame(bytes(200000))
    for address in ("10.9.9.9", receiver.ip):
        sender.send_udp(address, bytes(72))
    receiver.receive_udp()
    for _ in range(2):
        stats = fabric.query("stats")
        # With the ARP request of connect_host.
        assert stats["hosts"][0]["sent_frames"] == 4
        assert (stats["totals"]["accepted"], stats["totals"]["accepted_bytes"]) == (2, 200)
        fabric.run("fault", "restart", "tor-0-0")
