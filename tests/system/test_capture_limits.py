"""`suvi capture` at its limits: the number of captures, and the backlog of each."""

import concurrent.futures
import contextlib
import re
import struct
import subprocess
from collections.abc import Callable, Iterator

import pytest

from harness import TIMEOUT_S, Fabric, wait_until


@contextlib.contextmanager
def start_capture(fabric: Fabric, target: str = "0") -> Iterator[subprocess.Popen[str]]:
    """Captures `target` into a pipe."""
    with fabric.spawn("capture", target, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                      encoding="latin-1") as process:
        try:
            assert "capturing" in process.stderr.readline()
            yield process
        finally:
            process.kill()


@pytest.mark.parametrize("descriptor_limit, capture_count", [(1024, 17), (64, 12)])
def test_no_command_ends_a_capture(make_fabric: Callable[[], Fabric], descriptor_limit: int,
                                   capture_count: int) -> None:
    fabric = make_fabric()
    fabric.generate()
    fabric.start(prefix=("prlimit", f"--nofile={descriptor_limit}:{descriptor_limit}"))
    with contextlib.ExitStack() as stack:
        captures = [stack.enter_context(start_capture(fabric)) for _ in range(capture_count)]
        fabric.run("show", "queues", "tor-0-0")
        result = fabric.run("capture", 0, "--duration=1ms", "--output=/dev/null",
                            expected_status=None)
        assert ("maximum of 12 captures" in result.stderr) == (descriptor_limit == 64)
        for capture in captures:
            capture.terminate()
        assert [capture.wait(TIMEOUT_S) for capture in captures] == [0] * capture_count


def test_slow_reader_gets_or_is_told_of_every_frame(start_fabric: Callable[..., Fabric]) -> None:
    frame_count = 15000
    fabric = start_fabric(link_rate="1Gbit")
    host = fabric.connect_host(0)
    with start_capture(fabric) as capture:
        for _ in range(frame_count):
            host.send_frame(bytes(1400))
        wait_until(lambda: fabric.query("stats")["hosts"][0]["sent_frames"] > frame_count)
        capture.terminate()
        summary = capture.communicate(timeout=TIMEOUT_S)[1]
    captured_count, missed_count = map(int, re.findall(r"\d+", summary))
    assert missed_count > 0 and captured_count + missed_count == frame_count


def test_slow_reader_of_a_link_gets_or_is_told_of_every_packet(
        start_fabric: Callable[..., Fabric]) -> None:
    packet_count = 15000
    fabric = start_fabric(pods=1, aggs_per_pod=1, link_rate="10Gbit")
    sender, receiver = fabric.connect_host(0), fabric.connect_host(2)
    frame = sender.build_udp_frame(receiver.ip, bytes(1400))
    with (start_capture(fabric, "tor-0-0:agg-0-0") as capture,
          concurrent.futures.ThreadPoolExecutor(1) as pool):
        pool.submit(sender.socket.sendall, (struct.pack("!I", len(frame)) + frame) * packet_count)
        for _ in range(packet_count):
            receiver.receive_udp()
        capture.terminate()
        summary = capture.communicate(timeout=TIMEOUT_S)[1]
    captured_count, missed_count = map(int, re.findall(r"\d+", summary))
    # The link also carries each copy that is sent again.
    assert missed_count > 0 and captured_count + missed_count >= packet_count
