"""An upgrade or `apply` of a fabric whose supervisor restarts dead switches."""

import os
import signal
import subprocess
from collections.abc import Callable
from pathlib import Path

from graph_fabric import RESTART_SETTINGS, delay_reconfiguration, read_pid, spawn_apply, write_graph
from harness import Fabric, wait_until
from installation import install_programs, install_switch_script

# The successor of agg-0 kills the new process of agg-1, and waits until the supervisor restarts it.
SCRIPT = """
[ "$2" = agg-1 ] && echo $$ >"$0.pid"
if [ "$2 $3" = "agg-0 --take-over" ]; then
  pid=$(cat "$0.pid") && rm "$0.pid" && kill -KILL "$pid"
  until grep -q respawn "$1/actions.jsonl"; do sleep 0.02; done
fi
exec "${0%/*}/new/suvi-switch" "$@"
"""


def test_upgrade_stops_when_a_supervisor_restarts_a_replaced_switch(
        make_fabric: Callable[[], Fabric]) -> None:
    fabric = make_fabric()
    write_graph(fabric)
    suvi = install_programs(fabric.directory)
    install_programs(fabric.directory / "new")
    with subprocess.Popen([suvi, "up", fabric.topology, "--foreground"], env=fabric.environment,
                          stdout=subprocess.PIPE) as supervisor:
        try:
            supervisor.stdout.readline()
            install_switch_script(suvi, SCRIPT)
            result = fabric.run("restart", "agg-1", "agg-0", "tor-0", expected_status=3)
            assert "agg-1 died" in result.stderr and "tor-0 re" not in result.stdout
            program = os.readlink(f"/proc/{fabric.get_switch('agg-1')['pid']}/exe")
            assert not program.endswith("/new/suvi-switch")
            events = fabric.query("events", "agg-1")["events"]
            assert "restart" not in [row["event"] for row in events], "the live process was killed"
        finally:
            supervisor.terminate()


def test_apply_stops_when_a_supervisor_restarts_a_replaced_switch(
        make_fabric: Callable[[], Fabric]) -> None:
    fabric = make_fabric()
    write_graph(fabric)
    with fabric.spawn("up", fabric.topology, "--foreground", stdout=subprocess.PIPE) as supervisor:
        try:
            supervisor.stdout.readline()
            log_path = Path(fabric.query("status")["directory"], "actions.jsonl")
            pid_path = delay_reconfiguration(fabric, "agg-0")
            with spawn_apply(fabric, settings=RESTART_SETTINGS) as process:
                read_pid(pid_path)
                os.kill(fabric.get_switch("agg-1")["pid"], signal.SIGKILL)
                wait_until(lambda: "respawn" in log_path.read_text())
                pid_path.unlink()
                output = process.communicate()[0]
            assert process.returncode == 3
            assert "agg-1 died" in output and "tor-0 re" not in output
            events = fabric.query("events", "agg-1")["events"]
            assert "restart" not in [row["event"] for row in events], "the live process was killed"
        finally:
            supervisor.terminate()
