"""No command waits for another program that has the pid of a dead switch."""

import struct
import subprocess
import sys
from pathlib import Path

import pytest

from harness import Fabric, wait_until

PROGRAM = """
import ctypes, signal, threading
threading.Thread(target=signal.pause).start()
ctypes.CDLL(None).pthread_exit(0)
"""


@pytest.mark.parametrize("command", ["down", "fault restart agg-0-0"])
def test_program_without_a_main_thread_blocks_no_command(fabric: Fabric, command: str) -> None:
    fabric.run("fault", "kill", "agg-0-0")
    with subprocess.Popen([sys.executable, "-c", PROGRAM]) as other:
        try:
            wait_until(lambda: ") Z " in Path(f"/proc/{other.pid}/stat").read_text())
            (fabric.run_directory / "fabric/agg-0-0.lock").write_bytes(struct.pack("i", other.pid))
            fabric.run(*command.split(), timeout=20)
            assert other.poll() is None
        finally:
            other.kill()
