"""Neither a waiting command nor a full file system keeps a dead switch from starting."""

import contextlib
import fcntl
import json
import os
import resource
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from graph_fabric import (LINKS, RESTART_SETTINGS, SWITCHES, delay_reconfiguration,
                          get_launcher_pid, read_pid, spawn_apply, start_graph, write_graph)
from harness import TIMEOUT_S, Fabric, assert_delivery, wait_until
from installation import install_programs, install_switch_script
from test_starved_switch import (PTRACE_DETACH, PTRACE_INTERRUPT, PTRACE_SEIZE, call_ptrace,
                                 run_until_stop)

MakeFabric = Callable[[], Fabric]


@pytest.fixture
def supervised_fabric(make_fabric: MakeFabric) -> Iterator[Fabric]:
    fabric = make_fabric()
    write_graph(fabric)
    with subprocess.Popen([install_programs(fabric.directory), "up", fabric.topology,
                           "--foreground"], env=fabric.environment,
                          stdout=subprocess.PIPE) as supervisor:
        assert supervisor.stdout and supervisor.stdout.readline()
        yield fabric
        supervisor.terminate()


def assert_respawn(fabric: Fabric, pid: int) -> None:
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: "respawn" in fabric.run("events", "tor-0").stdout)


@contextlib.contextmanager
def lock_directory(fabric: Fabric, duration_s: float = TIMEOUT_S) -> Iterator[None]:
    """Threads hold the directory's lock in turn, each for `duration_s`, as containers' calls do."""
    directory = fabric.query("status")["directory"]
    is_locked, is_finished = threading.Event(), threading.Event()

    def lock_repeatedly() -> None:
        while not is_finished.is_set():
            descriptor = os.open(directory, os.O_RDONLY)
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            is_locked.set()
            is_finished.wait(duration_s)
            os.close(descriptor)
            time.sleep(duration_s % 1)

    threads = [threading.Thread(target=lock_repeatedly) for _ in range(4)]
    for thread in threads:
        thread.start()
    try:
        is_locked.wait()
        yield
    finally:
        is_finished.set()
        for thread in threads:
            thread.join()


def test_no_start_waits_for_the_directory_lock(supervised_fabric: Fabric) -> None:
    fabric = supervised_fabric
    with lock_directory(fabric):
        assert_respawn(fabric, fabric.get_switch("tor-0")["pid"])
        for command in (["restart"], ["fault", "restart"]):
            fabric.run("fault", "kill", "tor-0")
            fabric.run(*command, "tor-0")
            assert fabric.get_switch("tor-0")["state"] == "running"


def test_apply_gets_its_turn_at_the_directory_lock(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric())
    write_graph(fabric, settings=RESTART_SETTINGS)
    with lock_directory(fabric, duration_s=0.1):
        fabric.run("apply", fabric.topology, "--timeout=10s")


def test_supervisor_starts_a_tor_that_dies_while_apply_waits_for_another(
        supervised_fabric: Fabric) -> None:
    fabric = supervised_fabric
    sender, receiver = fabric.connect_host(0), fabric.connect_host(1)
    owner_pid = fabric.get_switch("tor-0")["pid"]
    pid_path = delay_reconfiguration(fabric, "tor-0")
    with spawn_apply(fabric, "--timeout=600s", settings=RESTART_SETTINGS) as process:
        try:
            successor_pid = read_pid(pid_path)
            # A command under a debugger looks like one that is busy with another switch.
            if call_ptrace(PTRACE_SEIZE, process.pid) != 0:
                pytest.skip("needs permission to trace the command")
            run_until_stop(PTRACE_INTERRUPT, process.pid)
            pid_path.unlink()
            wait_until(lambda: fabric.get_switch("tor-0")["pid"] != owner_pid)
            assert_respawn(fabric, successor_pid)
            assert_delivery(sender, receiver)
            call_ptrace(PTRACE_DETACH, process.pid)
            assert "has its previous topology again" in process.communicate()[0]
        finally:
            process.kill()
    assert_delivery(sender, receiver)


def test_supervisor_works_while_apply_waits_for_a_link(supervised_fabric: Fabric) -> None:
    fabric = supervised_fabric
    # `apply` then waits for 20 s, until the last packets have crossed this link.
    fabric.run("fault", "set-delay", LINKS[-1], "10s")
    with spawn_apply(fabric, switches=SWITCHES | {"agg-2": 0},
                     links=[*LINKS[:-1], "tor-1:agg-2"]) as process:
        try:
            wait_until(lambda: len(fabric.query("status")["switches"]) == 5)
            assert_respawn(fabric, fabric.get_switch("tor-0")["pid"])
            assert fabric.get_switch("agg-2")["state"] == "dead"
        finally:
            process.kill()


def test_supervisor_works_while_restart_is_suspended(supervised_fabric: Fabric) -> None:
    fabric = supervised_fabric
    pid_path = fabric.directory / "suvi-switch.pid"
    install_switch_script(fabric.directory / "suvi", """
[ "$3" = --take-over ] && echo $$ >"$0.pid" && exec sleep 60
exec "$0.real" "$@"
""")
    owner_pid = fabric.get_switch("tor-0")["pid"]
    with fabric.spawn("restart", "tor-0") as process:
        try:
            successor_pid = int(wait_until(lambda: pid_path.exists() and pid_path.read_text()))
            process.send_signal(signal.SIGSTOP)
            wait_until(lambda: ") T " in Path(f"/proc/{process.pid}/stat").read_text())
            os.kill(successor_pid, signal.SIGKILL)
            assert_respawn(fabric, owner_pid)
        finally:
            process.kill()


def test_supervisor_works_while_restart_waits_for_the_launcher(supervised_fabric: Fabric) -> None:
    fabric = supervised_fabric
    # This shows that the supervision has begun.
    os.kill(fabric.get_switch("agg-1")["pid"], signal.SIGKILL)
    wait_until(lambda: "respawn" in fabric.run("events", "agg-1").stdout)
    os.kill(get_launcher_pid(fabric), signal.SIGSTOP)
    with fabric.spawn("restart", "agg-0") as process:
        try:
            wait_until(lambda: any(path.is_socket() and int(path.name) > 2
                                   for path in Path(f"/proc/{process.pid}/fd").iterdir()))
            process.send_signal(signal.SIGSTOP)
            assert_respawn(fabric, fabric.get_switch("tor-0")["pid"])
        finally:
            process.kill()


def test_supervisor_outlasts_a_setting_of_a_later_release(supervised_fabric: Fabric) -> None:
    fabric = supervised_fabric
    directory, pid = Path(fabric.query("status")["directory"]), fabric.get_switch("tor-0")["pid"]
    manifest = json.loads((directory / "fabric.manifest").read_text())
    topology = json.loads(manifest["topology"])
    topology["settings"]["later_setting"] = "1"
    (directory / "new").write_text(json.dumps(manifest | {"topology": json.dumps(topology)}))
    (directory / "new").rename(directory / "fabric.manifest")
    os.kill(pid, signal.SIGKILL)
    log_path = directory / "actions.jsonl"
    wait_until(lambda: log_path.exists() and "respawn" in log_path.read_text())


def forbid_file_growth() -> None:
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (64, 64))


@pytest.mark.parametrize("command", ["restart", "fault restart"])
def test_dead_switch_starts_if_the_action_log_cannot_grow(make_fabric: MakeFabric,
                                                          command: str) -> None:
    fabric = start_graph(make_fabric())
    fabric.run("fault", "kill", "tor-0")
    assert "actions.jsonl" in fabric.run(*command.split(), "tor-0",
                                         preexec_fn=forbid_file_growth).stderr
    assert fabric.get_switch("tor-0")["state"] == "running"


@pytest.mark.parametrize("cause", ["kill", "backoff"])
@pytest.mark.parametrize("upgrade_count", [0, 1])
def test_failed_restart_of_a_dead_switch_returns_to_the_previous_program(
        supervised_fabric: Fabric, cause: str, upgrade_count: int) -> None:
    fabric = supervised_fabric
    program = fabric.directory / "suvi-switch"
    for _ in range(upgrade_count):
        install_programs(fabric.directory / "new").with_name(program.name).rename(program)
        fabric.run("restart", "tor-0")
    inode = program.stat().st_ino
    if cause == "kill":
        fabric.run("fault", "kill", "tor-0")
    else:
        # No process starts without its configuration, so the backoff grows to 3.2 s.
        path = Path(fabric.query("status")["directory"], "tor-0.json")
        path.rename(path.with_suffix(".moved"))
        os.kill(fabric.get_switch("tor-0")["pid"], signal.SIGKILL)
        wait_until(lambda: any(row["details"].get("backoff_s", 0) > 3
                               for row in fabric.query("events", "tor-0")["events"]))
        path.with_suffix(".moved").rename(path)
    install_switch_script(fabric.directory / "suvi", """
[ "$3" = --check ] && exec "$0.real" "$@"
# This ends a process that the supervisor has started meanwhile, like a successor that then fails.
[ "$3" = --take-over ] && kill -KILL $(od -An -N4 -td4 "$1/$2.lock")
exit 1
""")
    result = fabric.run("restart", "tor-0", expected_status=3)
    assert "runs its previous program again" in result.stderr
    assert Path(f"/proc/{fabric.get_switch('tor-0')['pid']}/exe").stat().st_ino == inode
