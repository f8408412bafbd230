"""suvi record runs a program, and writes the result and the page of the fabric meanwhile."""

import json
import os
import pty
import re
import shutil
import signal
import subprocess
import sys
import threading

import pytest

from flow_runs import read_summary, write_file
from harness import SUVI, TIMEOUT_S, wait_until
from test_report import render_page

SHAPE = {"tors_per_pod": 1, "aggs_per_pod": 2, "spines_per_plane": 1, "hosts_per_rack": 2,
         "settings": {"wire_sample_interval": 1}}
FAULT_HEADER = "at_s,action,target,value\n"


@pytest.fixture
def fabric(start_fabric):
    return start_fabric(**SHAPE)


def build_command(fabric, *arguments):
    return [SUVI, "record", "--run-dir", fabric.run_directory, "--output-dir",
            fabric.directory / "result", *arguments]


def record(fabric, *arguments, **keywords):
    return subprocess.run(build_command(fabric, *arguments), capture_output=True, text=True,
                          timeout=TIMEOUT_S, **keywords)


def start_recording_cat(fabric, *options):
    """Returns once the program runs. It ends with its input."""
    process = subprocess.Popen(build_command(fabric, *options, "--", "cat"), text=True,
                               stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    print("ready", file=process.stdin, flush=True)
    assert process.stdout.readline() == "ready\n"
    return process


def test_result_has_the_classes_and_largest_flows_of_another_program(fabric):
    flows = write_file(fabric, "input.csv", "flow_id,start_s,src_host,dst_host,size_bytes,dscp\n"
                       "large,0,0,2,280000,CS1\nsmall,0,0,3,140000,AF41\n")
    faults = write_file(fabric, "faults.csv", FAULT_HEADER + "0,cut,tor-0-0:agg-0-0,\n")
    completed = record(fabric, "--faults", faults, "--", SUVI, "run", "--flows", flows, "--run-dir",
                       fabric.run_directory, "--output-dir", fabric.directory / "inner")
    assert completed.returncode == 0, completed.stderr
    summary = read_summary(fabric.directory / "result")
    assert [fault["action"] for fault in summary["faults"]] == ["cut"]
    assert "delivery gap" not in completed.stderr
    assert summary["promises"]["order"] == summary["promises"]["accounting"] == "not_exercised"
    for rank, (name, packet_count) in enumerate([("bulk", 200), ("training", 100)]):
        flow = summary["largest_flows"][rank]
        assert (flow["class"], flow["protocol"]) == (name, "udp")
        # Retransmissions count too, and so do notices.
        assert flow["estimated_bytes"] >= packet_count * 1428
        assert 0 < summary["classes"][name]["delivered_bytes"] - packet_count * 1442 < 2000
        assert flow["source"] in completed.stderr

    page_path = fabric.directory / "result/report.html"
    [run] = json.loads(re.search('json">(.*?)</script>', page_path.read_text())[1])["runs"]
    assert list(run["class_loads"]) == ["training", "bulk"]
    if shutil.which("chromium"):
        assert summary["largest_flows"][0]["source"] in render_page(page_path, 1200)


def test_program_runs_as_it_would_alone(fabric):
    script = "umask; ulimit -n; grep Sig[BI] /proc/self/status; ls /proc/$$/fd; cat; echo \"$@\""
    command = ["sh", "-c", script, "sh", "--help", "--", "a b", "[x,y]", ""]
    prefix = ["sh", "-c", 'umask 277; ulimit -Sn 200; exec "$@"', "sh"]
    alone, recorded = (
        subprocess.run([*prefix, *words], input="input\n", capture_output=True, text=True,
                       timeout=TIMEOUT_S, check=True).stdout
        for words in (command, build_command(fabric, "--", *command)))
    assert recorded == alone


def test_failed_program_leaves_a_result_and_a_missing_one_none(fabric):
    completed = record(fabric, "--", "no-such-program")
    assert completed.returncode == 2 and "cannot run" in completed.stderr
    assert list((fabric.directory / "result").iterdir()) == []
    completed = record(fabric, "sh", "-c", "exit 7")
    assert completed.returncode == 3 and "exited with status 7" in completed.stderr
    assert (fabric.directory / "result/report.html").exists()


def test_faults_after_the_program_are_applied(fabric):
    faults = write_file(fabric, "faults.csv",
                        FAULT_HEADER + "0,cut,tor-0-0:agg-0-0,\n0.5,heal,tor-0-0:agg-0-0,\n")
    assert record(fabric, "--faults", faults, "--", "true").returncode == 0
    summary = read_summary(fabric.directory / "result")
    assert [fault["action"] for fault in summary["faults"]] == ["cut", "heal"]


def test_recording_ends_with_the_program_although_traffic_goes_on(fabric):
    sender, receiver = fabric.connect_host(0), fabric.connect_host(2)
    is_done = threading.Event()

    def exchange_packets():
        while not is_done.is_set():
            sender.send_udp(receiver.ip, b"data")
            receiver.receive_udp()

    thread = threading.Thread(target=exchange_packets)
    with start_recording_cat(fabric) as process:
        thread.start()
        try:
            wait_until(lambda: fabric.get_totals()["delivered"] > 0)
            process.stdin.close()
            assert process.wait(TIMEOUT_S) == 0
        finally:
            is_done.set()
            thread.join()
    flow = read_summary(fabric.directory / "result")["largest_flows"][0]
    assert (flow["source"], flow["destination"]) == (f"{sender.ip}:1000", f"{receiver.ip}:2000")


def test_signal_ends_the_program_and_skips_later_faults(fabric):
    faults = write_file(fabric, "faults.csv", FAULT_HEADER + "1000,cut,tor-0-0:agg-0-0,\n")
    with start_recording_cat(fabric, "--faults", faults) as process:
        process.send_signal(signal.SIGTERM)
        assert process.wait(TIMEOUT_S) == 0
    assert read_summary(fabric.directory / "result")["faults"] == []


def test_terminal_interrupt_reaches_the_program_once(fabric):
    script = ("import signal; signal.pthread_sigmask(signal.SIG_BLOCK, [2]); print('ready');"
              "signal.sigwait([2]); print('second:', signal.sigtimedwait([2], 0.3))")
    primary, secondary = pty.openpty()
    with subprocess.Popen(
            ["setsid", "--ctty", "env", "--default-signal=INT",
             *build_command(fabric, "--", sys.executable, "-uc", script)],
            stdin=secondary, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout.readline() == "ready\n"
        os.write(primary, b"\x03")
        assert process.stdout.readline() == "second: None\n"
        assert process.wait(TIMEOUT_S) == 0
    os.close(primary)
    os.close(secondary)
    assert (fabric.directory / "result/report.html").exists()
