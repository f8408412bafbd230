"""Which fabric a run directory names, and where that fabric's files are kept."""

import contextlib
import os
import select
import shutil
import signal
import struct
import subprocess
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from harness import SUVI, TIMEOUT_S, Fabric, format_settings, start_two_machines, wait_until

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


@pytest.fixture
def other_file_system(fabric: Fabric) -> Iterator[Path]:
    """Yields a directory on another file system than the run directory's."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        if os.stat(directory).st_dev == fabric.directory.stat().st_dev:
            pytest.skip("needs a second file system")
        yield Path(directory)


def expect_refused_copy(fabric: Fabric, copy: Path) -> None:
    error = fabric.run("down", "--run-dir", copy, expected_status=3).stderr
    assert f"--run-dir {fabric.run_directory}/`" in error
    assert fabric.get_switch("tor-0-0")["state"] == "running"


@pytest.mark.parametrize("is_same_file_system", [True, False])
def test_copy_of_a_moved_run_directory_names_no_fabric(fabric: Fabric, other_file_system: Path,
                                                       is_same_file_system: bool) -> None:
    moved = fabric.run_directory.rename(fabric.directory / "moved")
    copy = (fabric.directory if is_same_file_system else other_file_system) / "copy"
    shutil.copytree(moved, copy, symlinks=True)
    expect_refused_copy(fabric, copy)


def test_copy_names_no_fabric_after_a_move_to_another_file_system(fabric: Fabric,
                                                                  other_file_system: Path) -> None:
    moved = shutil.move(fabric.run_directory, other_file_system / "moved")
    # It can get the inode number that the original had.
    copy = shutil.copytree(moved, fabric.directory / "copy", symlinks=True)
    expect_refused_copy(fabric, copy)
    expect_refused_copy(fabric, moved)
    (copy / "fabric").unlink()
    assert fabric.run("down", "--run-dir", copy).stdout == "0 switches stopped\n"
    assert fabric.run("down").stdout == "12 switches stopped\n"


def test_restored_run_directory_names_the_fabric(fabric: Fabric) -> None:
    backup = shutil.copytree(fabric.run_directory, fabric.directory / "backup", symlinks=True)
    assert fabric.run("down", "--run-dir", backup).stdout == "0 switches stopped\n"
    shutil.copytree(fabric.run_directory, fabric.directory / "restored", symlinks=True)
    shutil.rmtree(fabric.run_directory)
    (fabric.directory / "restored").rename(fabric.run_directory)
    assert fabric.run("down").stdout == "12 switches stopped\n"


def test_original_path_names_the_fabric_of_a_restored_and_renamed_directory(fabric: Fabric) -> None:
    backup = shutil.copytree(fabric.run_directory, fabric.directory / "backup", symlinks=True)
    shutil.rmtree(fabric.run_directory)
    moved = backup.rename(fabric.run_directory).rename(fabric.directory / "moved")
    expect_refused_copy(fabric, moved)
    assert fabric.run("down").stdout == "12 switches stopped\n"


def test_snapshot_of_hard_links_names_no_fabric(fabric: Fabric) -> None:
    snapshot = fabric.directory / "snapshot"
    subprocess.run(["cp", "-al", fabric.run_directory, snapshot], check=True)
    fabric.run("status", "--run-dir", snapshot, expected_status=3)
    moved = fabric.run_directory.rename(fabric.directory / "moved")
    expect_refused_copy(fabric, snapshot)
    assert fabric.run("down", "--run-dir", moved).stdout == "12 switches stopped\n"


def test_down_stops_a_fabric_whose_owner_record_has_no_birth_time(fabric: Fabric) -> None:
    """Release 0.4.0 writes that record, and a package upgrade removes its `down`."""
    record = fabric.run_directory / "fabric/fabric.owner"
    path = fabric.run_directory.resolve()

    def format_id(file: Path | str) -> str:
        return f"{os.stat(file).st_dev}:{os.stat(file).st_ino}"

    record.write_text(f"{format_id(path)} {format_id(path.parent)} "
                      f'{format_id("/proc/self/ns/mnt")}:{format_id("/")} 0:0 "{path}/"')
    assert fabric.run("down").stdout == "12 switches stopped\n"


def test_fabric_follows_a_renamed_run_directory(fabric: Fabric) -> None:
    moved = fabric.run_directory.rename(fabric.directory / "moved")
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
            manifest = fabric.run_directory / "fabric/fabric.manifest"
            shutil.copy(manifest, manifest.with_suffix(".partial")).rename(manifest)
            for _ in range(2):
                pid = fabric.get_switch("agg-0-0")["pid"]
                os.kill(pid, signal.SIGKILL)
                wait_until(lambda: fabric.get_switch("agg-0-0")["pid"] not in (None, pid))
        finally:
            supervisor.terminate()
        assert supervisor.wait(TIMEOUT_S) == 0


Shell = Callable[[str], str]


@pytest.fixture
def run_in_container(make_fabric: Callable[[], Fabric]) -> Iterator[Shell]:
    """Returns a function that runs a script where /dev/shm is too small and /tmp is private, and
    returns its output. The script has the command `suvi`, and the arguments $UP that start it."""
    fabric = make_fabric()
    fabric.generate()
    setup = ('mount -t tmpfs tmpfs /run && mkdir /run/bin && mount --bind "$1" /run/bin && '
             'cp "$2" /run && mount -t tmpfs -o size=64k tmpfs /dev/shm && '
             'mount -t tmpfs -o size=32m tmpfs /tmp')
    environment = os.environ | {"PATH": "/run/bin:" + os.environ["PATH"],
                                "SUVI_RUN_DIR": "/tmp/run",
                                "UP": " ".join(["up", "/run/topology.yaml", *format_settings()])}
    with create_mount_namespace(setup, SUVI.parent, fabric.topology) as prefix:
        def run_script(script: str) -> str:
            return subprocess.check_output([*prefix, "sh", "-ec", script], env=environment,
                                           text=True, timeout=TIMEOUT_S)

        yield run_script
        run_script("suvi down")


@pytest.mark.skipif(not shutil.which("systemd-tmpfiles"), reason="needs systemd-tmpfiles")
def test_cleaner_deletes_no_file_of_a_running_fabric(run_in_container: Shell) -> None:
    run_in_container("suvi $UP; mkdir /tmp/old; echo 'd /tmp - - - 0' >/run/tmp.conf")
    run_in_container("until test -e /tmp/run/fabric/launcher.sock; do sleep 0.1; done")
    run_in_container("systemd-tmpfiles --clean /run/tmp.conf; test ! -e /tmp/old")
    run_in_container("test -S /tmp/run/fabric/h0.sock")
    assert run_in_container("suvi down; ls /tmp") == "12 switches stopped\nrun\n"


def test_apply_succeeds_after_the_run_directory_is_deleted(
        make_fabric: Callable[[], Fabric]) -> None:
    machine, _ = start_two_machines(make_fabric)
    shutil.rmtree(machine.run_directory)
    machine.run("apply", machine.topology, *format_settings())
    assert (machine.run_directory / "applied.yaml").exists()


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
def test_up_maps_no_file_on_btrfs(run_in_container: Shell) -> None:
    # strace replaces f_type. LeakSanitizer does not work under ptrace.
    output = run_in_container(
        "strace --env=ASAN_OPTIONS=detect_leaks=0 --trace=statfs --trace-path=/tmp "
        "--inject=statfs:poke_exit=@arg2=3e682391 suvi $UP 2>&1 || echo status $?")
    assert "copy-on-write" in output and "status 3" in output
    assert run_in_container("ls /tmp") == "run\n"


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
@pytest.mark.parametrize("inode_count, expected_status", [(0, 3), (1000, 0)])
def test_up_maps_no_file_on_an_overlay_of_btrfs(run_in_container: Shell, inode_count: int,
                                                expected_status: int) -> None:
    # f_type, f_bsize, f_blocks, f_bfree, f_bavail and f_files. strace traces only the command.
    status = struct.pack("6q", 0x794C7630, 4096, 8192, 8192, 8192, inode_count)
    output = run_in_container(
        "strace --env=ASAN_OPTIONS=detect_leaks=0 --trace=statfs --trace-path=/tmp "
        f"--inject=statfs:poke_exit=@arg2={status.hex()} suvi $UP 2>&1 && echo status 0 "
        "|| echo status $?")
    assert f"status {expected_status}" in output
    assert ("copy-on-write" in output) == (expected_status == 3)


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
@pytest.mark.parametrize("record_size", [4096, 131072])
def test_up_maps_no_file_on_an_overlay_of_zfs(run_in_container: Shell, record_size: int) -> None:
    # ZFS has a free inode for each 512 free bytes, and its fallocate allocates nothing.
    # An f_bavail of 0 makes /dev/shm too small.
    status = struct.pack("7q", 0x794C7630, record_size, 8192, 8192, 0, 16 * record_size + 6,
                         16 * record_size)
    output = run_in_container(
        "strace --env=ASAN_OPTIONS=detect_leaks=0 --trace=statfs,fallocate --status=none "
        f"--inject=statfs:poke_exit=@arg2={status.hex()} "
        "--inject=fallocate:retval=0 suvi $UP 2>&1 || true")
    assert "copy-on-write" in output


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
@pytest.mark.parametrize("block_size, free_inode_count, is_refused", [
    (4096, 8192 * 64, True), (4096, 8192 * 8, False), (65536, 8192 * 32, False)],
    ids=["bcachefs", "nearly_full_xfs", "large_blocks"])
def test_up_tells_the_file_system_of_an_overlay_by_its_free_inodes(
        run_in_container: Shell, block_size: int, free_inode_count: int, is_refused: bool) -> None:
    status = struct.pack("7q", 0x794C7630, block_size, 81920, 8192, 8192, free_inode_count + 1000,
                         free_inode_count)
    output = run_in_container(
        "strace --env=ASAN_OPTIONS=detect_leaks=0 --trace=statfs --trace-path=/tmp "
        f"--inject=statfs:poke_exit=@arg2={status.hex()} suvi $UP 2>&1 && echo started || true")
    assert ("copy-on-write" if is_refused else "started") in output


def replace_launcher(run_in_container: Shell) -> None:
    run_in_container("until test -e /tmp/run/fabric/launcher.sock; do sleep 0.1; done")
    pid = run_in_container("""/usr/bin/python3 -c "
import socket
connection = socket.socket(socket.AF_UNIX)
connection.connect('/tmp/run/fabric/launcher.sock')
print(connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED))" """)
    with open(os.pidfd_open(int(pid)), "rb") as launcher:
        signal.pidfd_send_signal(launcher.fileno(), signal.SIGKILL)
        select.select([launcher], [], [])
    run_in_container("suvi fault restart agg-0-0")


def test_launcher_renews_the_access_times_in_tmp(run_in_container: Shell) -> None:
    run_in_container("suvi $UP; touch -a -h -d '30 days ago' /tmp/run/fabric/*")
    # A launcher renews them at its start, and then hourly.
    replace_launcher(run_in_container)
    assert run_in_container("find /tmp/run/fabric/ -atime +10") == ""


def test_launcher_renews_the_modification_times_in_tmp(run_in_container: Shell) -> None:
    run_in_container("suvi $UP; touch -h -d '30 days ago' /tmp/run/fabric/*")
    replace_launcher(run_in_container)
    assert run_in_container("find /tmp/run/fabric/ -mtime +10") == ""


def test_renewed_times_include_the_parent_and_change_no_topology(run_in_container: Shell) -> None:
    run_in_container("suvi $UP; touch -d '30 days ago' /tmp/suvi-*")
    run_in_container("suvi workload permutation --topology /run/topology.yaml --duration 2s "
                     "--load 0.1 >/run/flows.csv")
    run_in_container("{ suvi run --flows /run/flows.csv --output-dir /run/result || true; "
                     "touch /run/finished; } >/run/output 2>&1 &")
    run_in_container("until suvi status --json | grep -q 'is_connected\": *true' || "
                     "test -e /run/finished; do sleep 0.05; done")
    replace_launcher(run_in_container)
    run_in_container("until test -e /run/finished; do sleep 0.1; done")
    assert run_in_container("find /tmp -mtime +10") == ""
    assert "topology changed" not in run_in_container("cat /run/result/summary.json /run/output")


def test_up_uses_tmp_if_dev_shm_is_read_only(run_in_container: Shell) -> None:
    run_in_container("mount -t tmpfs -o ro tmpfs /dev/shm; suvi $UP")
    assert run_in_container("readlink /tmp/run/fabric").startswith("/tmp/")


def test_switch_whose_start_needs_space_starts_in_a_full_tmp(run_in_container: Shell) -> None:
    run_in_container("suvi $UP; suvi apply ${UP#up}")
    for _ in range(2):
        # With an empty lock file, a start on tmpfs needs space, as each one on XFS does.
        run_in_container("suvi fault kill tor-0-0; : >/tmp/run/fabric/tor-0-0.lock")
        run_in_container("cat /dev/zero >>/tmp/filler || suvi fault restart tor-0-0")
        assert "agg-0-0" in run_in_container("suvi show neighbors tor-0-0")


def test_result_can_be_written_to_the_run_directory(run_in_container: Shell) -> None:
    run_in_container("suvi $UP; until test -e /tmp/run/fabric/launcher.sock; do sleep 0.1; done")
    run_in_container("suvi workload permutation --topology /run/topology.yaml --duration 100ms "
                     "--load 0.1 >/run/flows.csv")
    # A stall of the machine can fail a promise, which gives exit status 1.
    run_in_container("timeout -s KILL 25 suvi run --flows /run/flows.csv --output-dir /tmp/run "
                     "|| test $? = 1")
    names = run_in_container("ls -A /tmp/run").split()
    assert "summary.json" in names and ".suvi-lock" not in names


def test_new_mount_namespace_finds_the_fabric_of_a_deleted_parent(run_in_container: Shell) -> None:
    option = "--run-dir /tmp/experiment/run"
    run_in_container(f"suvi $UP {option}; rm -r /tmp/experiment")
    output = run_in_container(f"unshare --mount suvi down {option}; suvi down {option}")
    assert output == "12 switches stopped\n0 switches stopped\n"


def test_start_reserve_does_not_fill_a_small_tmp(run_in_container: Shell) -> None:
    run_in_container("suvi $UP; : >/tmp/run/fabric/fabric.start-reserve")
    used_kb = int(run_in_container("df -k --output=used /tmp").split()[1])
    run_in_container(f"suvi down; mount -t tmpfs -o size={used_kb + 1500}k tmpfs /tmp; suvi $UP")
    assert int(run_in_container("df -k --output=avail /tmp").split()[1]) > 1000
