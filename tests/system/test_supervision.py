"""`suvi health`, the supervision of `up --foreground`, and what a new switch process runs with."""

import contextlib
import json
import os
import re
import select
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from harness import (REPOSITORY, SUVI, TIMEOUT_S, assert_delivery, format_settings, run_suvi,
                     wait_until)
from installation import (install_programs, install_switch_script, restore_switch_program,
                          start_installed_fabric)
from namespace_hosts import REQUIRES_ROOT, add_namespaces, get_namespace, ping, run_ip


@pytest.fixture
def installed_suvi(tmp_path):
    """A copy of suvi, beside a copy of suvi-switch that the test may replace."""
    return install_programs(tmp_path)


@contextlib.contextmanager
def supervise(fabric, command=(SUVI,), stderr=None):
    fabric.generate()
    with subprocess.Popen([*command, "up", fabric.topology, "--foreground", *format_settings()],
                          env=fabric.environment, stdout=subprocess.PIPE, stderr=stderr) as process:
        try:
            process.stdout.readline()
            wait_until(lambda: all(link["up"] for link in fabric.query("stats")["links"]))
            yield process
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
        config_path = Path(fabric.query("status")["directory"], "agg-0-0.json")
        config_path.rename(config_path.with_suffix(".moved"))
        os.kill(fabric.get_switch("agg-0-0")["pid"], signal.SIGKILL)
        wait_until(lambda: len(list_supervisor_events(fabric, "agg-0-0")) >= 7)
        assert [row["details"]["backoff_s"] for row in list_supervisor_events(fabric, "agg-0-0")
                if row["event"] == "died"][:4] == [0, 0.1, 0.2, 0.4]
        wait_until(lambda: config_path.name in read_health(fabric)["problems"][0]["detail"])
        config_path.with_suffix(".moved").rename(config_path)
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
        make_fabric, name, script, keeps_process):
    fabric, installed_suvi = start_installed_fabric(make_fabric)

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


@pytest.mark.parametrize("is_closed", [True, False])
def test_supervisor_respawns_if_its_output_pipe_is_closed_or_full(make_fabric, is_closed):
    fabric = make_fabric()
    descriptors = os.pipe()
    with open(descriptors[0], "rb") as reader, open(descriptors[1], "wb", buffering=0) as writer:
        with supervise(fabric, stderr=writer), reader:
            if is_closed:
                reader.close()
            while not is_closed and select.select([], [writer], [], 0)[1]:
                writer.write(bytes(select.PIPE_BUF))
            kill_and_wait_for_respawn(fabric, "spine-0-0")


def wait_for_retained_program(supervisor, path):
    """Waits until `supervisor` has noticed a switch that runs the program `path`."""

    def has_descriptor():
        # The supervisor keeps opening and closing other files.
        with contextlib.suppress(FileNotFoundError):
            return any(map(path.samefile, Path(f"/proc/{supervisor.pid}/fd").iterdir()))

    wait_until(has_descriptor)


def test_only_a_command_upgrades_a_switch_after_its_symbolic_link_moves(make_fabric, tmp_path):
    fabric = make_fabric()
    old_program, new_program = (install_programs(tmp_path / name).with_name("suvi-switch")
                                for name in ("old", "new"))
    link = tmp_path / "current"
    link.symlink_to("old")

    def read_program():
        return os.readlink(f"/proc/{fabric.get_switch('tor-0-0')['pid']}/exe")

    with supervise(fabric, [link / "suvi"]) as supervisor:
        wait_for_retained_program(supervisor, old_program)
        link.unlink()
        link.symlink_to("new")
        shutil.rmtree(old_program.parent)
        for _ in range(2):
            kill_and_wait_for_respawn(fabric, "tor-0-0")
            assert read_program() == f"{old_program} (deleted)"
        assert "their fabric's" in fabric.run("restart", "tor-0-0").stderr
        assert read_program() == str(new_program)
        wait_for_retained_program(supervisor, new_program)
        link.unlink()
        kill_and_wait_for_respawn(fabric, "tor-0-0")
        assert read_program() == str(new_program)


def read_context(fabric, name):
    process = Path(f"/proc/{fabric.get_switch(name)['pid']}")
    status = (process / "status").read_text()
    return (re.findall("^(?:Cap|NoNewPrivs|Cpus_allowed).*", status, re.M),
            (process / "limits").read_text(), os.readlink(process / "ns/net"))


@pytest.mark.parametrize("prefix", [
    ("prlimit", "--nofile=500:500", "setpriv", "--no-new-privs"),
    pytest.param(("unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", "setpriv",
                  "--bounding-set=-all,+net_admin,+sys_admin"), marks=REQUIRES_ROOT)])
def test_new_processes_have_the_context_of_the_fabric(make_fabric, prefix):
    fabric = make_fabric()
    shape = {"tors_per_pod": 1, "aggs_per_pod": 1, "spines_per_plane": 1}
    fabric.generate(pods=1, **shape)
    fabric.start(prefix=prefix)
    expected_context = read_context(fabric, "tor-0-0")
    for command in (("restart",), ("fault", "restart")):
        fabric.run(*command, "tor-0-0")
        assert read_context(fabric, "tor-0-0") == expected_context
    fabric.generate(pods=2, **shape)
    fabric.run("apply", fabric.topology, *format_settings())
    assert read_context(fabric, "tor-0-0") == read_context(fabric, "tor-1-0") == expected_context


def kill_launcher(fabric):
    fabric.run("fault", "restart", "spine-0-0")
    status = Path(f"/proc/{fabric.get_switch('spine-0-0')['pid']}/status").read_text()
    pid = int(re.search(r"^PPid:\s+(\d+)", status, re.M)[1])
    assert Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1:3] == [
        "--launcher", fabric.query("status")["directory"]]
    with open(os.pidfd_open(pid), "rb") as process:
        os.kill(pid, signal.SIGKILL)
        select.select([process], [], [])


def test_dead_launcher_is_started_again_only_in_the_context_of_the_fabric(fabric):
    kill_launcher(fabric)
    switch = fabric.get_switch("tor-0-0")
    assert "launcher has died" in fabric.run("fault", "restart", "tor-0-0", expected_status=3,
                                             prefix=("prlimit", "--nofile=500:500")).stderr
    assert fabric.get_switch("tor-0-0")["pid"] == switch["pid"]
    fabric.run("fault", "restart", "tor-0-0")


def test_supervisor_respawns_the_launcher(make_fabric):
    fabric = make_fabric()
    with supervise(fabric, ["prlimit", "--nofile=500:500", SUVI]):
        kill_launcher(fabric)
        wait_until(lambda: fabric.run("fault", "restart", "tor-0-0",
                                      expected_status=None).returncode == 0)


@REQUIRES_ROOT
def test_broken_ports_leave_the_rest_of_their_rack_in_service(start_fabric):
    fabric = start_fabric(hosts_per_rack=3)
    *_, address = add_namespaces(fabric, 0, 1, 2, 11)
    stale_file = f"/run/netns/{get_namespace(fabric, 0)}"
    subprocess.run(["umount", stale_file], check=True)
    run_ip(get_namespace(fabric, 1), "link delete eth0", "tuntap add eth0 mode tun")
    for command in (("restart",), ("fault", "restart")):
        fabric.run(*command, "tor-0-0")
        ping(fabric, 2, address)
    run_ip(get_namespace(fabric, 1), "link delete eth0")
    add_namespaces(fabric, 1)
    ping(fabric, 1, address)
    fabric.stop()
    assert not os.path.exists(stale_file)
