"""`suvi capture` at its limits: the number of captures, and the backlog of each."""

import contextlib
import re
import subprocess
from collections.abc import Callable, Iterator

import pytest

from harness import TIMEOUT_S, Fabric, wait_until


@contextlib.contextmanager
def start_capture(fabric: Fabric) -> Iterator[subprocess.Popen[str]]:
    """Captures host 0 into a pipe."""
    with fabric.spawn("capture", 0, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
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
