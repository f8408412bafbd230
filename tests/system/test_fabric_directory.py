"""Which fabric a run directory names, and where that fabric's files are kept."""

import contextlib
import os
import shutil
import signal
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from harness import TIMEOUT_S, Fabric, format_settings, wait_until

Prefix = tuple[str, ...]


@contextlib.contextmanager
def create_mount_namespace(script: str, *arguments: Path) -> Iterator[Prefix]:
    """Runs `script` in a new mount namespace, and yields the command prefix that enters it."""
    command = ["unshare", "--map-root-user", "--mount", "sh", "-c", f"{script} && echo && exec cat"]
    with subprocess.Popen([*command, "sh", *arguments], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as holder:
        if not holder.stdout.readline():
            pytest.skip("needs a mount namespace")
        yield "nsenter", f"--target={holder.pid}", "--user", "--mount", "--preserve-credentials"


def test_run_directories_with_one_path_are_independent(
        fabric: Fabric, make_fabric: Callable[[], Fabric]) -> None:
    other = make_fabric()
    other.generate(pods=1)
    with create_mount_namespace('mount -t tmpfs tmpfs "$1"', fabric.directory) as prefix:
        assert fabric.run("down", prefix=prefix).stdout == "0 switches stopped\n"
        fabric.run("up", other.topology, "--no-wait", prefix=prefix)
        assert fabric.run("down", prefix=prefix).stdout == "8 switches stopped\n"
    with create_mount_namespace("true") as prefix:
        assert fabric.run("down", prefix=prefix).stdout == "12 switches stopped\n"


@pytest.mark.parametrize("keeps_inode", [True, False])
def test_fabric_follows_a_moved_run_directory_but_no_copy(fabric: Fabric,
                                                          keeps_inode: bool) -> None:
    moved = fabric.directory / "moved"
    if keeps_inode:
        fabric.run_directory.rename(moved)
    else:
        shutil.copytree(fabric.run_directory, moved, symlinks=True)
        fabric.run("status", "--run-dir", moved, expected_status=3)
        shutil.rmtree(fabric.run_directory)
    assert fabric.run("down", "--run-dir", moved).stdout == "12 switches stopped\n"
    assert not list(moved.iterdir())


def test_supervisor_outlasts_its_working_directory(make_fabric: Callable[[], Fabric]) -> None:
    fabric = make_fabric()
    fabric.generate()
    working_directory = fabric.directory / "working"
    working_directory.mkdir()
    with fabric.spawn("up", fabric.topology, "--foreground", "--run-dir=../run", *format_settings(),
                      cwd=working_directory, stdout=subprocess.PIPE) as supervisor:
        try:
            supervisor.stdout.readline()
            working_directory.rmdir()
            # The supervisor opens the fabric again, as after `suvi apply`.
            (fabric.run_directory / "fabric/fabric.manifest").touch()
            for _ in range(2):
                pid = fabric.get_switch("agg-0-0")["pid"]
                os.kill(pid, signal.SIGKILL)
                wait_until(lambda: fabric.get_switch("agg-0-0")["pid"] not in (None, pid))
        finally:
            supervisor.terminate()
        assert supervisor.wait(TIMEOUT_S) == 0
