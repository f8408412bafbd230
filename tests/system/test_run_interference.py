"""A run knows what other processes do to its fabric."""

import os
import signal
import subprocess
import time
from collections.abc import Callable

import pytest

from flow_runs import HEADER, read_summary, run_flows, write_file
from harness import TIMEOUT_S, Fabric, wait_until
from namespace_hosts import REQUIRES_ROOT

SETTINGS = {"probe_period": "20ms", "hold_timeout": "1s"}
FLOWS = HEADER + "a,0,4,0,200000,400000,,,\n"


def spawn_run(fabric: Fabric) -> subprocess.Popen:
    """Returns once a flow of 4 s to host 0 has begun."""
    run = fabric.spawn("run", "--flows", write_file(fabric, "input.csv", FLOWS),
                       "--output-dir", fabric.directory)
    wait_until(lambda: fabric.get_totals().get("confirmed"))
    return run


@pytest.mark.parametrize("actions, uses_signal", [
    (["pause", "resume"], False), (["pause", "resume"], True),
    (["kill", "restart"], False), (["kill", "wipe"], True)])
def test_long_outage_from_another_process_is_a_fault(start_fabric: Callable[..., Fabric],
                                                     actions: list[str], uses_signal: bool) -> None:
    fabric = start_fabric(settings=SETTINGS)
    pid = fabric.get_switch("tor-0-0")["pid"]
    run = spawn_run(fabric)
    if uses_signal:
        os.kill(pid, signal.SIGSTOP if actions[0] == "pause" else signal.SIGKILL)
    else:
        fabric.run("fault", actions[0], "tor-0-0")
    time.sleep(2)
    fabric.run("fault", actions[1], "tor-0-0")
    assert run.wait(TIMEOUT_S) == 0
    summary = read_summary(fabric.directory)
    assert (summary["packets"]["missing"] > 0) == (actions[0] == "kill")
    assert [fault["action"] for fault in summary["faults"]] == actions


def test_cut_before_the_run_counts_toward_its_outage(start_fabric: Callable[..., Fabric]) -> None:
    fabric = start_fabric(settings=SETTINGS)
    for link in ("tor-0-0:agg-0-0", "tor-0-0:agg-0-1"):
        fabric.run("fault", "cut", link)
    run_flows(fabric, write_file(fabric, "input.csv", HEADER + "a,0,4,0,1,,,,\n"))
    faults = write_file(fabric, "faults.csv", "at_s,action,target\n0.8,heal,tor-0-0:agg-0-0\n")
    summary = run_flows(fabric, write_file(fabric, "input.csv", FLOWS), "--faults", faults)
    assert summary["promises"]["order"] == summary["promises"]["accounting"] == "pass"


def test_switch_that_another_process_resumes_may_carry_data(fabric: Fabric) -> None:
    fabric.run("fault", "pause", "agg-1-0")
    run = spawn_run(fabric)
    fabric.run("fault", "resume", "agg-1-0")
    fabric.run("fault", "set-rate", "tor-1-0:agg-1-1", "400kbit")
    run.wait(TIMEOUT_S)
    assert fabric.get_link("tor-1-0", "agg-1-0")["tx_data_packets"] > 0
    assert read_summary(fabric.directory)["promises"]["failover"] != "fail"


def test_crash_while_the_run_waits_for_its_start_is_a_fault(fabric: Fabric) -> None:
    flows = write_file(fabric, "input.csv", HEADER + "a,0,4,0,1,,,,\n")
    run = fabric.spawn("run", "--flows", flows, "--output-dir", fabric.directory,
                       "--start-at", time.time() + 4)
    wait_until(lambda: fabric.query("status")["hosts"][0]["is_connected"])
    fabric.run("fault", "restart", "tor-0-0")
    assert run.wait(TIMEOUT_S) == 0
    assert read_summary(fabric.directory)["faults"][-1]["action"] == "restart"


def test_stopped_fabric_ends_the_run_without_a_result(fabric: Fabric) -> None:
    run = spawn_run(fabric)
    fabric.stop()
    assert run.wait(TIMEOUT_S) == 3
    assert not (fabric.directory / "summary.json").exists()


@REQUIRES_ROOT
def test_host_of_a_namespace_is_refused(fabric: Fabric) -> None:
    fabric.run("netns", "add", 0)
    result = fabric.run("run", "--flows", write_file(fabric, "input.csv", FLOWS),
                        "--output-dir", fabric.directory, expected_status=2)
    assert "host 0, a TAP port" in result.stderr


def test_restart_of_a_paused_tor_by_another_process_is_no_resume(fabric: Fabric) -> None:
    faults = write_file(fabric, "faults.csv", "at_s,action,target\n0.2,pause,tor-0-0\n")
    flows = write_file(fabric, "input.csv", HEADER + "a,0,4,0,100000,400000,,,\n")
    run = fabric.spawn("run", "--flows", flows, "--faults", faults,
                       "--output-dir", fabric.directory)
    wait_until(lambda: fabric.get_switch("tor-0-0")["state"] == "paused")
    # The run must see the pause before it ends.
    time.sleep(0.3)
    fabric.run("fault", "restart", "tor-0-0")
    run.wait(TIMEOUT_S)
    summary = read_summary(fabric.directory)
    assert summary["promises"]["order"] == summary["promises"]["accounting"] == "pass"
    actions = [fault["action"] for fault in summary["faults"]]
    assert actions[-1] == "restart" and "resume" not in actions
