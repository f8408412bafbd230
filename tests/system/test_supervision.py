"""`suvi health`, the supervision of `up --foreground`, and a restart into a broken program."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess

import pytest

from harness import (REPOSITORY, SUVI, TIMEOUT_S, assert_delivery, format_settings, run_suvi,
                     wait_until)
from namespace_hosts import REQUIRES_ROOT, add_namespaces, ping


@pytest.fixture
def installed_suvi(tmp_path):
    """A copy of suvi, beside a copy of suvi-switch that the test may replace."""
    shutil.copy(SUVI.with_name("suvi-switch"), tmp_path)
    return tmp_path / shutil.copy(SUVI, tmp_path)


def install_switch_script(suvi, script):
    """Replaces suvi-switch as a package manager does, and keeps it as suvi-switch.real."""
    path = suvi.with_name("suvi-switch")
    path.rename(path.with_suffix(".real"))
    path.write_text(f"#!/bin/sh\n{script}\n")
    path.chmod(0o755)


def restore_switch_program(suvi):
    suvi.with_name("suvi-switch.real").rename(suvi.with_name("suvi-switch"))


@contextlib.contextmanager
def supervise(fabric, command=(SUVI,)):
    fabric.generate()
    with subprocess.Popen([*command, "up", fabric.topology, "--foreground", *format_settings()],
                          env=fabric.environment, stdout=subprocess.PIPE) as process:
        try:
            process.stdout.readline()
            wait_until(lambda: all(link["up"] for link in fabric.query("stats")["links"]))
            yield
        finally:
            process.terminate()
    assert process.returncode == 0


def read_health(fabric):
    result = fabric.run("health", "--json", expected_status=None)
    health = json.loads(result.stdout)
    assert result.returncode == (0 if health["healthy"] else 3)
    return health


def list_supervisor_events(fabric, name):
    return [row for row in fabric.query("events", name)["events"] if row["source"] == "supervisor"]


def kill_and_wait_for_respawn(fabric, name):
    pid = fabric.get_switch(name)["pid"]
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: fabric.get_switch(name)["pid"] not in (pid, None))
    wait_until(lambda: read_health(fabric)["healthy"])


def test_health_names_causes_and_versions(fabric):
    version = run_suvi("--version").stdout.split()[1]
    assert wait_until(lambda: read_health(fabric)["healthy"])
    assert read_health(fabric)["switch_versions"] == {version: 12}
    assert fabric.get_switch("tor-0-0")["version"] == version

    fabric.run("fault", "pause", "agg-0-0")
    fabric.run("fault", "kill", "spine-1-0")
    wait_until(lambda: {"tor-0-0", "agg-1-1"} <= {
        row["switch"] for row in read_health(fabric)["problems"] if row["cause"] == "link_down"})
    assert [row["cause"] for row in read_health(fabric)["problems"][:2]] == ["paused", "dead"]
    assert "tor-0-0 has no link to agg-0-0" in fabric.run("health", expected_status=3).stdout
    assert fabric.get_switch("spine-1-0")["version"] is None
    fabric.stop()
    assert read_health(fabric)["problems"][0]["cause"] == "no_fabric"


def test_only_a_switch_that_dies_by_itself_is_started_again(make_fabric):
    fabric = make_fabric()
    with supervise(fabric):
        fabric.run("fault", "kill", "spine-0-0")
        os.kill(fabric.get_switch("tor-0-0")["pid"], signal.SIGKILL)
        wait_until(lambda: fabric.query("stats")["switches"][0]["starts"] == 2)
        assert_delivery(fabric.connect_host(0), fabric.connect_host(7))
        events = list_supervisor_events(fabric, "tor-0-0")
        assert [row["event"] for row in events] == ["died", "respawn"]
        assert events[0]["details"]["backoff_s"] == 0

        fabric.run("restart", "agg-1-0")
        assert not list_supervisor_events(fabric, "agg-1-0")
        assert fabric.get_switch("spine-0-0")["state"] == "dead"
        fabric.run("fault", "restart", "spine-0-0")
        kill_and_wait_for_respawn(fabric, "spine-0-0")


def test_backoff_doubles_while_a_switch_cannot_start(make_fabric, installed_suvi):
    fabric = make_fabric()
    with supervise(fabric, [installed_suvi]):
        install_switch_script(installed_suvi, "echo broken build; exit 3")
        os.kill(fabric.get_switch("agg-0-0")["pid"], signal.SIGKILL)
        wait_until(lambda: len(list_supervisor_events(fabric, "agg-0-0")) >= 7)
        assert [row["details"]["backoff_s"] for row in list_supervisor_events(fabric, "agg-0-0")
                if row["event"] == "died"][:4] == [0, 0.1, 0.2, 0.4]
        wait_until(lambda: "broken build" in read_health(fabric)["problems"][0]["detail"])
        restore_switch_program(installed_suvi)
        wait_until(lambda: read_health(fabric)["healthy"])


@pytest.mark.parametrize("name, script, keeps_process", [
    ("tor-0-0", "echo broken build; exit 3", True),
    ("spine-0-0", "exit 0", True),
    ("agg-0-0", '[ "$3" = --check ] && exec "$0.real" "$@"; echo broken build; exit 3', True),
    # The successor takes over, and dies when it opens its UDP endpoint.
    pytest.param("agg-0-0",
                 "exec strace --env=ASAN_OPTIONS=detect_leaks=0 -DD -o /dev/null "
                 '-e inject=bind:signal=KILL "$0.real" "$@"', False,
                 marks=pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")),
])
def test_restart_into_a_broken_program_leaves_the_switch_in_service(
        fabric, installed_suvi, name, script, keeps_process):
    def restart():
        return subprocess.run([installed_suvi, "restart", name], env=fabric.environment,
                              capture_output=True, text=True, timeout=TIMEOUT_S)

    pid = fabric.get_switch(name)["pid"]
    install_switch_script(installed_suvi, script)
    result = restart()
    assert result.returncode == 3
    assert ("broken build" in script) == ("broken build" in result.stderr)
    row = fabric.get_switch(name)
    assert (row["state"], row["is_drained"], row["pid"] == pid) == ("running", False, keeps_process)
    assert_delivery(fabric.connect_host(0), fabric.connect_host(7))

    restore_switch_program(installed_suvi)
    assert restart().returncode == 0 and not fabric.get_switch(name)["is_drained"]


@REQUIRES_ROOT
def test_capabilities_of_the_systemd_unit_suffice_for_namespace_hosts(make_fabric):
    unit = (REPOSITORY / "packaging/suvi@.service.in").read_text()
    names = re.search("^CapabilityBoundingSet=(.*)", unit, re.M)[1].lower().split()
    bounding_set = "-all" + "".join(",+" + name.removeprefix("cap_") for name in names)
    fabric = make_fabric()
    with supervise(fabric, ["setpriv", "--no-new-privs", "--inh-caps=-all",
                            f"--bounding-set={bounding_set}", SUVI]):
        _, address = add_namespaces(fabric, 0, 7)
        kill_and_wait_for_respawn(fabric, "tor-0-0")
        ping(fabric, 0, address)
        namespace = fabric.query("netns", "list")["namespaces"][0]["namespace"]
    assert not os.path.exists(f"/run/netns/{namespace}")
