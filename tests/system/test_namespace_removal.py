"""A namespace is removed despite an interrupted command or a lack of threads."""

import shutil
from pathlib import Path

import pytest

from harness import Fabric
from namespace_hosts import REQUIRES_ROOT, add_namespaces, get_namespace, ping

pytestmark = [REQUIRES_ROOT, pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")]


def build_injection_prefix(calls: str, action: str) -> tuple[str, ...]:
    return ("strace", "--env=ASAN_OPTIONS=detect_leaks=0", f"--trace={calls}",
            f"--inject={calls}:{action}")


def test_down_without_threads_removes_the_namespaces(fabric: Fabric) -> None:
    add_namespaces(fabric, 0)
    path = Path("/run/netns", get_namespace(fabric, 0))
    trace = fabric.run("down", prefix=build_injection_prefix("clone,clone3", "error=EAGAIN")).stderr
    assert "INJECTED" in trace
    assert not path.exists()


@pytest.mark.parametrize("call", ["connect", "umount2"])
@pytest.mark.parametrize("command", ["netns delete 0", "netns add 0", "down"])
def test_command_after_a_killed_delete_finds_the_namespace(fabric: Fabric, call: str,
                                                           command: str) -> None:
    _, address = add_namespaces(fabric, 0, 1)
    path = Path("/run/netns", get_namespace(fabric, 0))
    # The first connection precedes all changes, and the second asks the ToR to close the device.
    action = "error=EINTR:signal=KILL:when=" + ("2" if call == "connect" else "1")
    fabric.run("netns", "delete", 0, prefix=build_injection_prefix(call, action),
               expected_status=-9)
    fabric.run(*command.split())
    assert path.exists() == (command == "netns add 0")
    if path.exists():
        ping(fabric, 0, address)
