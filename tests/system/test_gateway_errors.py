"""The frames that a gateway answers with an ICMP error (RFC 1812, section 4.3.2.7)."""

import pytest

from harness import Fabric

# The offset of the quoted UDP header in the frame of an ICMP error.
QUOTED_UDP_OFFSET = 14 + 20 + 8 + 20


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="a ToR takes the broadcast MAC address for its own")
def test_broadcast_frame_gets_no_icmp_error(fabric: Fabric) -> None:
    client = fabric.connect_host(0)
    client.send_frame(b"\xff" * 6 + client.build_udp_frame("192.0.2.1", b"", source_port=1)[6:])
    client.send_udp("192.0.2.1", b"", source_port=2)
    while (frame := client.receive_frame())[12:14] != b"\x08\x00":
        pass
    assert frame[23] == 1
    if frame[QUOTED_UDP_OFFSET:QUOTED_UDP_OFFSET + 2] == b"\x00\x01":
        pytest.fail("the first error quotes the broadcast frame")
