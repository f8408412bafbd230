"""Neither a waiting command nor a full file system keeps a dead switch from starting."""

import fcntl
import json
import os
import resource
import signal
import subprocess
import sys
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from graph_fabric import LINKS, SWITCHES, get_launcher_pid, spawn_apply, start_graph, write_graph
from harness import Fabric, wait_until
from installation import install_programs, install_switch_script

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
            # `top` returns once the spawn has released the directory's lock.
            fabric.run("top", "--interval=1ms")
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


def test_failed_restart_during_a_backoff_returns_to_the_previous_program(
        supervised_fabric: Fabric) -> None:
    fabric = supervised_fabric
    directory = Path(fabric.query("status")["directory"])
    log_path = directory / "actions.jsonl"
    killed_pids: set[int] = set()

    # These read files, since slow commands would let the switch's uptime reset its backoff.
    def list_backoffs() -> list[float]:
        lines = log_path.read_text().split("\n")[:-1] if log_path.exists() else []
        return [entry["value"] for entry in map(json.loads, lines) if entry["action"] == "died"]

    def find_live_pid(name: str) -> int:
        pid = int.from_bytes((directory / f"{name}.lock").read_bytes()[:4], sys.byteorder)
        return 0 if pid in killed_pids else pid

    def crash_switch(name: str) -> float:
        """Returns the supervisor's backoff."""
        pid = wait_until(lambda: find_live_pid(name))
        death_count = len(list_backoffs())
        os.kill(pid, signal.SIGKILL)
        killed_pids.add(pid)
        return wait_until(lambda: list_backoffs()[death_count:])[0]

    def prolong_backoff() -> bool:
        """Returns whether tor-0 is in a backoff, which then lasts as long as `maintenance_file`."""
        fcntl.lockf(maintenance_file, fcntl.LOCK_UN)
        backoff_s = crash_switch("tor-0")
        fcntl.lockf(maintenance_file, fcntl.LOCK_SH)
        # This waits for a respawn that is in progress.
        subprocess.run(["flock", directory, "true"], check=True)
        return backoff_s > 0 and fabric.get_switch("tor-0")["state"] == "dead"

    # The supervisor has then also seen the first process of tor-0.
    crash_switch("agg-1")
    with open(directory / "tor-0.maintenance", "a+b") as maintenance_file:
        wait_until(prolong_backoff)
        install_switch_script(fabric.directory / "suvi",
                              '[ "$2 $3" = "tor-0 " ] && exit 1; exec "$0.real" "$@"')
        result = fabric.run("restart", "tor-0", expected_status=3)
    assert "runs its previous program again" in result.stderr
    assert Path(f"/proc/{fabric.get_switch('tor-0')['pid']}/exe").resolve().suffix == ".real"
