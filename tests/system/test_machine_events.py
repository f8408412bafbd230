"""A fabric outlasts a reboot, a logout, and the death of all that hold a moved device."""

import os
import pwd
import re
import shutil
import signal
import subprocess
import tempfile
import time
import uuid
from collections.abc import Callable
from pathlib import Path

import pytest

from graph_fabric import get_launcher_pid, write_graph
from harness import REPOSITORY, SUVI, Fabric, wait_until
from installation import install_programs
from namespace_hosts import REQUIRES_ROOT, create_namespace, run_ip
from test_namespace_lifetime import start_container
from test_port_holders import Holders

pytestmark = REQUIRES_ROOT

MakeFabric = Callable[[], Fabric]


def kill_together(pids: list[int]) -> None:
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in pids:
            os.kill(pid, signal_number)


def start_supervisor(fabric: Fabric, *prefix: object) -> subprocess.Popen[bytes]:
    process = subprocess.Popen([*map(str, prefix), SUVI, "up", fabric.topology, "--foreground"],
                               env=fabric.environment, stdout=subprocess.PIPE)
    assert process.stdout and process.stdout.readline()
    return process


@pytest.mark.skipif(not Path("/proc/self/ns/time").exists(), reason="needs time namespaces")
def test_no_time_of_an_earlier_boot_lies_in_the_future(make_fabric: MakeFabric) -> None:
    fabric = make_fabric()
    write_graph(fabric, settings={"probe_period": "100ms"})
    earlier_boot = ("unshare", "--time", "--monotonic=86400")
    with start_supervisor(fabric, *earlier_boot) as supervisor:
        directory, holders = Path(fabric.query("status")["directory"]), Holders(fabric)
        os.kill(fabric.get_switch("tor-0")["pid"], signal.SIGKILL)
        wait_until(lambda: fabric.query("stats")["switches"][0]["starts"] == 2)
        wait_until(lambda: fabric.run("health", expected_status=None).returncode == 0)
        with subprocess.Popen([*earlier_boot, SUVI, "restart", "agg-0"],
                              env=fabric.environment) as command:
            wait_until(lambda: fabric.get_switch("agg-0")["is_drained"])
            command.kill()
        kill_together([supervisor.pid, get_launcher_pid(fabric), holders.find_pid(0),
                       holders.find_pid(1)])
    for row in fabric.query("status")["switches"]:
        fabric.run("fault", "kill", row["name"])
        (directory / f"{row['name']}.killed").unlink()
    (fabric.directory / "boot_id").write_text(f"{uuid.uuid4()}\n")
    with start_supervisor(fabric, "unshare", "--mount", "sh", "-c",
                          'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"',
                          fabric.directory / "boot_id") as supervisor:
        try:
            wait_until(lambda: fabric.run("health", expected_status=None).returncode == 0)
            assert not fabric.get_switch("agg-0")["is_drained"]
            fabric.run("restart", "tor-0")
            assert all(row["unix_time_s"] < time.time() + 3600
                       for row in fabric.query("events")["events"])
        finally:
            supervisor.terminate()


@pytest.mark.parametrize("is_lingering", [False, True])
def test_fabric_is_where_no_logout_deletes_it(make_fabric: MakeFabric, is_lingering: bool) -> None:
    fabric, user = make_fabric(), pwd.getpwnam("nobody")
    with tempfile.TemporaryDirectory() as directory:
        shutil.chown(directory, user.pw_uid)
        write_graph(fabric)
        topology = shutil.copy(fabric.topology, directory)
        os.chmod(topology, 0o644)
        suvi = install_programs(Path(directory))
        # systemd-logind has the first directory, and records lingering in the second.
        output = subprocess.check_output(["unshare", "--mount", "sh", "-ec", f"""
            mount -t tmpfs tmpfs /run && mount -t tmpfs tmpfs /var/lib
            mkdir -p /run/systemd/seats /var/lib/systemd/linger
            {"touch /var/lib/systemd/linger/nobody" if is_lingering else ""}
            exec setpriv --reuid={user.pw_uid} sh -ec '{suvi} up {topology} >&2
                readlink $SUVI_RUN_DIR/fabric; {suvi} down >&2'
            """], env=os.environ | {"SUVI_RUN_DIR": f"{directory}/run"}, text=True)
    assert output.startswith("/dev/shm/" if is_lingering else "/tmp/")


def test_unit_finds_a_device_that_was_moved_into_a_container(make_fabric: MakeFabric) -> None:
    unit = (REPOSITORY / "packaging/suvi@.service.in").read_text()
    names = re.search("^CapabilityBoundingSet=(.*)", unit, re.M)[1].lower().split()
    bounding_set = "-all" + "".join(",+" + name.removeprefix("cap_") for name in names)
    fabric = make_fabric()
    write_graph(fabric, taps=[{"host": 0, "device": "port0"}])
    with create_namespace() as namespace, start_container() as container:
        run_ip(namespace, "link set dev lo up")
        with start_supervisor(fabric, "nsenter", f"--net=/run/netns/{namespace}", "setpriv",
                              f"--bounding-set={bounding_set}") as supervisor:
            try:
                run_ip(namespace, f"link set dev port0 netns {container.pid}")
                holders = Holders(fabric)
                kill_together([holders.find_pid(0), holders.find_pid(1),
                               fabric.get_switch("tor-0")["pid"]])
                wait_until(lambda: fabric.query("stats")["switches"][0]["starts"] == 2)
                assert "port0" not in run_ip(namespace, "link")
            finally:
                supervisor.terminate()
        assert "port0" not in Path(f"/proc/{container.pid}/net/dev").read_text()


def test_unit_has_a_cleanup_that_runs_only_when_it_is_stopped() -> None:
    unit, cleanup = ((REPOSITORY / f"packaging/{name}@.service.in").read_text().splitlines()
                     for name in ("suvi", "suvi-cleanup"))
    for key in ("Wants=", "After="):
        assert any(line.startswith(key) and "suvi-cleanup@%i.service" in line for line in unit)
    assert {"StopWhenUnneeded=yes", "RemainAfterExit=yes", "ExecStop=@SUVI_PROGRAM@ down",
            *(line for line in unit if line.startswith("Environment"))} <= set(cleanup)
