"""A run is judged correctly while other programs signal its switches or use its fabric."""

import contextlib
import json
import os
import signal
import subprocess
import threading

from flow_runs import HEADER, read_summary, write_file
from harness import TIMEOUT_S, assert_delivery, wait_until

SHAPE = {"tors_per_pod": 1, "aggs_per_pod": 2, "spines_per_plane": 1, "hosts_per_rack": 3,
         "link_rate": "4Mbit", "settings": {"hold_timeout": "60s"}}


@contextlib.contextmanager
def suspend_run(fabric):
    """Pauses agg-0-0, and runs the body while a run from host 0 to host 3 is stopped."""
    fabric.run("fault", "pause", "agg-0-0")
    # Without a path, the run cannot end before the signal.
    fabric.run("fault", "cut", "tor-0-0:agg-0-1")
    process = fabric.spawn(
        "run", "--flows", write_file(fabric, "input.csv", HEADER + "a,0,0,3,1000,,,,\n"),
        "--output-dir", fabric.directory)
    wait_until(lambda: fabric.get_totals()["accepted"] > 0)
    process.send_signal(signal.SIGSTOP)
    try:
        os.waitid(os.P_PID, process.pid, os.WSTOPPED)
        yield
    finally:
        process.send_signal(signal.SIGCONT)
    fabric.run("fault", "heal", "tor-0-0:agg-0-1")
    assert process.wait(TIMEOUT_S) == 0


def test_switch_that_runs_between_two_polls_is_logged_as_resumed(start_fabric):
    fabric = start_fabric(**SHAPE)
    pid = fabric.get_switch("agg-0-0")["pid"]
    with suspend_run(fabric):
        # The action log has neither signal. The second rise is of a batch that began after SIGCONT.
        os.kill(pid, signal.SIGCONT)
        for _ in range(2):
            byte_count = fabric.get_link("agg-0-0", "tor-0-0")["tx_bytes"]
            wait_until(lambda: fabric.get_link("agg-0-0", "tor-0-0")["tx_bytes"] > byte_count)
        os.kill(pid, signal.SIGSTOP)
        wait_until(lambda: fabric.get_switch("agg-0-0")["state"] == "paused")
    faults = json.loads((fabric.directory / "evidence.json").read_text())["fabric"]["faults"]
    actions = [record["fault"]["action"] for record in faults]
    assert [action for action in actions if action not in ("cut", "heal")] == [
        "pause", "resume", "pause"]


def test_accounting_passes_beside_traffic_of_other_programs(start_fabric):
    fabric = start_fabric(**SHAPE)
    sender, receiver = fabric.connect_host(1), fabric.connect_host(2)
    with suspend_run(fabric):
        assert_delivery(sender, receiver)
    promises = read_summary(fabric.directory)["promises"]
    assert [promises["order"], promises["accounting"]] == ["pass", "pass"]


def test_accounting_passes_beside_a_ping_of_a_host_of_the_run(start_fabric) -> None:
    fabric = start_fabric(**SHAPE)
    # The ToR writes the requests, and the stopped run reads them later.
    with suspend_run(fabric):
        def get_frame_count() -> int:
            return fabric.query("stats")["hosts"][0]["received_frames"]

        def ping_host() -> bool:
            fabric.run("ping", 1, 0, "--timeout=300ms", expected_status=None)
            return get_frame_count() > initial_count + 1

        initial_count = get_frame_count()
        wait_until(ping_host)
    assert read_summary(fabric.directory)["promises"]["accounting"] == "pass"


def test_run_passes_while_another_program_keeps_sending(start_fabric):
    fabric = start_fabric(**SHAPE)
    sender, receiver = fabric.connect_host(1), fabric.connect_host(4)
    is_finished = threading.Event()

    def send_packets():
        while not is_finished.is_set():
            assert_delivery(sender, receiver)

    thread = threading.Thread(target=send_packets)
    thread.start()
    try:
        flow_file = write_file(fabric, "input.csv", HEADER + "a,0,0,3,100000,,,,\n")
        fabric.run("run", "--flows", flow_file, "--output-dir", fabric.directory)
    finally:
        is_finished.set()
        thread.join()
    evidence = json.loads((fabric.directory / "evidence.json").read_text())
    assert evidence["fabric"]["other_traffic"]
    assert read_summary(fabric.directory)["promises"]["accounting"] == "pass"


def test_run_without_flows_reports_the_load_of_other_programs(start_fabric):
    fabric = start_fabric(**SHAPE)
    sender, receiver = fabric.connect_host(1), fabric.connect_host(4)
    faults = write_file(fabric, "faults.csv",
                        "at_s,action,target,value\n0,cut,tor-0-0:agg-0-0,\n"
                        "3,heal,tor-0-0:agg-0-0,\n")
    process = fabric.spawn("run", "--flows", write_file(fabric, "input.csv", HEADER), "--faults",
                           faults, "--output-dir", fabric.directory, stdout=subprocess.PIPE)
    # The run lasts until its last fault has happened and the links are idle.
    wait_until(lambda: fabric.get_link("tor-0-0", "agg-0-0")["cut"])
    assert_delivery(sender, receiver)
    output = process.communicate(timeout=TIMEOUT_S)[0]
    assert process.returncode == 0
    assert "Other programs received" in output and "Achieved load" not in output
    load = read_summary(fabric.directory)["load"]
    assert load["other_sent_bps"] > 0 and load["other_received_bps"] > 0
