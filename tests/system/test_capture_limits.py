"""`suvi capture` at its limits: the number of captures, and the backlog of each."""

import contextlib
import subprocess
from collections.abc import Callable, Iterator

import pytest

from harness import TIMEOUT_S, Fabric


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
