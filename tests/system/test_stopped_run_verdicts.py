"""The verdicts of a `run` that is stopped for longer than hold_timeout."""

import json
import contextlib
import ctypes
import os
import resource
import signal
import time
from collections.abc import Callable, Iterator

import pytest
from flow_runs import HEADER, read_summary, run_flows, write_file
from graph_fabric import LINKS, start_graph
from harness import TIMEOUT_S, Fabric, wait_until
from test_last_path import wait_for_link_down


@contextlib.contextmanager
def stop_process(pid: int) -> Iterator[None]:
    os.kill(pid, signal.SIGSTOP)
    yield
    os.kill(pid, signal.SIGCONT)


@contextlib.contextmanager
def stop_host_threads(pid: int) -> Iterator[None]:
    """Stops the threads that have SCHED_BATCH, as a saturated core can."""
    ptrace_detach, ptrace_seize, ptrace_interrupt, wait_all = 17, 0x4206, 0x4207, 0x40000000
    ptrace = ctypes.CDLL(None).ptrace
    thread_ids = [thread_id for thread_id in map(int, os.listdir(f"/proc/{pid}/task"))
                  if os.sched_getscheduler(thread_id) == os.SCHED_BATCH]
    assert thread_ids
    for thread_id in thread_ids:
        if ptrace(ptrace_seize, thread_id, None, None) != 0:
            pytest.skip("needs ptrace")
        assert ptrace(ptrace_interrupt, thread_id, None, None) == 0
        os.waitpid(thread_id, wait_all)
    try:
        yield
    finally:
        for thread_id in thread_ids:
            ptrace(ptrace_detach, thread_id, None, None)


@pytest.mark.parametrize("stop_hosts", [stop_process, stop_host_threads])
def test_stall_of_the_hosts_loses_nothing(
        make_fabric: Callable[[], Fabric],
        stop_hosts: Callable[[int], contextlib.AbstractContextManager[None]]) -> None:
    fabric = make_fabric()
    start_graph(
        fabric,
        settings={"probe_period": "30ms", "hold_timeout": "1s"},
        defaults={"link_rate": "1Mbit", "host_link_rate": "10Mbit"},
    )
    flows = write_file(fabric, "input.csv", HEADER + "a,0,0,1,700000,,,,\n")
    process = fabric.spawn("run", "--flows", flows, "--output-dir", fabric.directory)
    try:
        wait_until(lambda: fabric.get_totals()["accepted"] >= 100)
        with stop_hosts(process.pid):
            wait_until(lambda: fabric.query("stats")["hosts"][1]["blocked_writes"] > 0)
            time.sleep(2)
        process.wait(timeout=40)
    finally:
        process.kill()
    summary = read_summary(fabric.directory)
    assert process.returncode == 0
    assert summary["packets"]["missing"] == 0
    for promise in ("order", "accounting"):
        assert summary["promises"][promise] == "pass"


def test_loss_in_a_stall_beyond_the_retention_fails_the_run(
        make_fabric: Callable[[], Fabric]) -> None:
    fabric = make_fabric()
    start_graph(
        fabric,
        settings={"probe_period": "10ms", "hold_timeout": "500ms"},
        defaults={"link_rate": "1Mbit", "host_link_rate": "10Mbit"},
    )
    flows = write_file(fabric, "input.csv", HEADER + "a,0,0,1,700000,,,,\n")
    process = fabric.spawn("run", "--flows", flows, "--output-dir", fabric.directory)
    try:
        wait_until(lambda: fabric.get_totals()["accepted"] >= 100)
        with stop_process(process.pid):
            wait_until(lambda: fabric.get_totals()["unconfirmed"]["hold_timeout"] > 0)
        assert process.wait(TIMEOUT_S) == 1
    finally:
        process.kill()
    summary = read_summary(fabric.directory)
    for promise in ("order", "accounting"):
        assert summary["promises"][promise] == "fail"
        assert "traffic hosts did not run" in json.dumps(summary["promise_details"][promise])


def forbid_file_growth() -> None:
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0))


@pytest.mark.parametrize("can_log_grow", [True, False])
def test_fault_and_drain_within_a_stop_are_in_the_result(make_fabric: Callable[[], Fabric],
                                                         can_log_grow: bool) -> None:
    fabric = start_graph(make_fabric())
    flows = write_file(fabric, "input.csv", HEADER + "a,0,0,1,1000,,,,\n")
    # Without a path, the run cannot end before the signal.
    fabric.run("fault", "pause", "tor-1")
    process = fabric.spawn("run", "--flows", flows, "--output-dir", fabric.directory)
    try:
        wait_until(lambda: fabric.get_totals()["accepted"] > 0)
        process.send_signal(signal.SIGSTOP)
        fabric.run("fault", "resume", "tor-1")
        for command in (["drain", "agg-1"], ["undrain", "agg-1"],
                        ["fault", "cut", LINKS[0]], ["fault", "heal", LINKS[0]]):
            fabric.run(*command, preexec_fn=None if can_log_grow else forbid_file_growth)
        process.send_signal(signal.SIGCONT)
        assert process.wait(TIMEOUT_S) == 0
    finally:
        process.kill()
    faults = read_summary(fabric.directory)["faults"]
    assert [fault["action"] for fault in faults if fault["target"] == LINKS[0]] == ["cut", "heal"]
    drains = json.loads((fabric.directory / "evidence.json").read_text())["fabric"]["drains"]
    assert [drain["is_drained"] for drain in drains] == [True, True, False, False]


def test_frames_of_an_earlier_run_break_no_promise_beside_unread_ones(
        make_fabric: Callable[[], Fabric]) -> None:
    fabric = start_graph(make_fabric(), settings={"probe_period": "30ms", "hold_timeout": "2s"})
    flows = write_file(fabric, "input.csv", HEADER + "a,0,0,1,50000000,,,,\n")
    with fabric.spawn("run", "--flows", flows, "--output-dir", fabric.directory) as process:
        try:
            wait_until(lambda: fabric.get_totals()["accepted"] >= 100)
            fabric.run("fault", "kill", "tor-0")
            # The run fills the dead ToR's socket meanwhile.
            wait_for_link_down(fabric, "agg-0", "tor-0")
        finally:
            process.kill()
    flows = write_file(fabric, "input.csv", HEADER + "a,0,0,1,1000,,,,\nb,2,0,1,100000,,,,\n")
    faults = write_file(fabric, "faults.csv",
                        "at_s,action,target,value\n0,restart,tor-0,\n1.5,kill,tor-0,\n")
    summary = run_flows(fabric, flows, "--faults", faults)
    assert summary["packets"]["foreign"] > 0 and summary["packets"]["missing"] > 0
