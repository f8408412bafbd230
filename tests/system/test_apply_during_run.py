"""A run that `suvi apply` interrupts is judged by the fabric that it then has."""

import json
import re
import signal
import time

from flow_runs import HEADER, assert_clean_delivery, read_summary, write_file
from graph_fabric import (LINKS, SWITCHES, apply_graph, delay_reconfiguration, read_pid,
                          spawn_apply, start_graph)
from harness import TIMEOUT_S, assert_delivery, format_settings, wait_until

SHAPE = {"tors_per_pod": 1, "aggs_per_pod": 1, "hosts_per_rack": 1, "link_rate": "4Mbit"}


def spawn_run(fabric, fault_rows=""):
    """Returns the process once a ToR has accepted its traffic."""
    process = fabric.spawn(
        "run", "--flows", write_file(fabric, "input.csv", HEADER + "a,0,0,1,1000,,,,\n"),
        "--faults", write_file(fabric, "faults.csv", "at_s,action,target\n" + fault_rows),
        "--output-dir", fabric.directory)
    wait_until(lambda: fabric.get_totals()["accepted"] > 0)
    return process


def test_partition_after_apply_exempts_losses_by_the_new_hold_timeout(start_fabric):
    fabric = start_fabric(spines_per_plane=1, settings={"hold_timeout": "60s"}, **SHAPE)
    fabric.run("fault", "cut", "agg-0-0:spine-0-0")
    process = spawn_run(fabric)
    fabric.run("apply", fabric.topology, *format_settings({"hold_timeout": "1s"}))
    wait_until(lambda: (totals := fabric.get_totals())["accepted"] > totals["in_custody"])
    fabric.run("fault", "heal", "agg-0-0:spine-0-0")
    assert process.wait(TIMEOUT_S) == 0
    assert read_summary(fabric.directory)["promises"]["accounting"] == "pass"


def test_faults_of_a_removed_switch_are_skipped(start_fabric):
    fabric = start_fabric(spines_per_plane=2, **SHAPE)
    process = spawn_run(fabric, "2,heal,agg-0-0:spine-0-1\n2,restart,spine-0-1\n")
    fabric.generate(spines_per_plane=1, **SHAPE)
    process.send_signal(signal.SIGSTOP)
    try:
        fabric.run("apply", fabric.topology, *format_settings())
    finally:
        process.send_signal(signal.SIGCONT)
    assert process.wait(TIMEOUT_S) == 0
    assert_clean_delivery(read_summary(fabric.directory))


def test_hosts_wait_for_the_raised_hold_timeout(start_fabric):
    settings = {"probe_period": "20ms", "hold_timeout": "1s", "ingress_buffer": 64}
    fabric = start_fabric(spines_per_plane=1, settings=settings, **SHAPE)
    process = fabric.spawn(
        "run", "--flows", write_file(fabric, "input.csv", HEADER + "a,0,0,1,2000000,,,,\n"),
        "--output-dir", fabric.directory)
    wait_until(lambda: fabric.get_totals()["accepted"] > 0)
    fabric.run("apply", fabric.topology, *format_settings(settings | {"hold_timeout": "60s"}))
    fabric.run("fault", "pause", "tor-0-0")
    # The first silence timeout is 2 hold_timeouts and 80 probe periods.
    time.sleep(4.5)
    fabric.run("fault", "resume", "tor-0-0")
    process.wait(TIMEOUT_S)
    assert read_summary(fabric.directory)["promises"]["order"] == "pass"


def test_fault_of_a_link_that_apply_has_yet_to_restore_is_skipped(make_fabric):
    fabric = start_graph(make_fabric())
    process = spawn_run(fabric, "2,heal,tor-0:agg-1\n")
    process.send_signal(signal.SIGSTOP)
    try:
        apply_graph(fabric, links=[link for link in LINKS if link != "tor-0:agg-1"])
        pid_path = delay_reconfiguration(fabric)
        with spawn_apply(fabric, "--timeout=100s"):
            read_pid(pid_path)
            process.send_signal(signal.SIGCONT)
            process.wait(TIMEOUT_S)
            pid_path.unlink()
    finally:
        process.send_signal(signal.SIGCONT)
    assert_clean_delivery(read_summary(fabric.directory))


def test_scheduled_restart_reaches_a_switch_that_was_added_again(make_fabric):
    fabric = start_graph(make_fabric())
    process = spawn_run(fabric, "2,restart,agg-1\n")
    process.send_signal(signal.SIGSTOP)
    try:
        apply_graph(fabric, switches={"tor-0": 1, "tor-1": 1, "agg-0": 0},
                    links=["tor-0:agg-0", "tor-1:agg-0"])
        apply_graph(fabric)
    finally:
        process.send_signal(signal.SIGCONT)
    process.wait(TIMEOUT_S)
    assert_clean_delivery(read_summary(fabric.directory))


def test_bounds_hold_after_apply_raises_link_rates(start_fabric):
    shape = SHAPE | {"spines_per_plane": 1, "host_link_rate": "20Mbit"}
    fabric = start_fabric(**shape | {"link_rate": "500kbit"})
    flows = write_file(fabric, "input.csv",
                       "flow_id,start_s,src_host,dst_host,size_bytes,job\na,0,0,1,4000000,step\n")
    process = fabric.spawn("run", "--flows", flows, "--output-dir", fabric.directory)
    wait_until(lambda: fabric.get_totals()["accepted"] > 0)
    fabric.generate(**shape | {"link_rate": "20Mbit"})
    fabric.run("apply", fabric.topology, *format_settings())
    process.wait(TIMEOUT_S)
    summary = read_summary(fabric.directory)
    assert summary["slowdown"]["max"] >= 1
    assert summary["jobs"][0]["lower_bound_s"] is None
    assert re.search(r"Longest job +[0-9.]+ m?s\n", fabric.run("report", fabric.directory).stdout)


def test_run_counts_the_packets_of_a_rack_that_apply_adds(make_fabric) -> None:
    fabric = start_graph(make_fabric())
    process = spawn_run(fabric, "2,heal,tor-0:agg-1\n")
    process.send_signal(signal.SIGSTOP)
    try:
        apply_graph(fabric, switches=SWITCHES | {"tor-2": 2}, links=[*LINKS, "tor-2:agg-0"])
        assert_delivery(fabric.connect_host(2), fabric.connect_host(3), packet_count=20)
    finally:
        process.send_signal(signal.SIGCONT)
    process.wait(TIMEOUT_S)
    evidence = json.loads((fabric.directory / "evidence.json").read_text())
    assert evidence["fabric"]["added_rack_packets"] == 20
    assert read_summary(fabric.directory)["promises"]["accounting"] == "pass"


def test_run_that_is_stopped_across_apply_reads_no_renumbered_port(make_fabric) -> None:
    fabric = start_graph(make_fabric())
    fabric.run("fault", "cut", LINKS[0])
    process = spawn_run(fabric, "2,heal,tor-1:agg-1\n")
    process.send_signal(signal.SIGSTOP)
    try:
        apply_graph(fabric, links=LINKS[::-1])
    finally:
        process.send_signal(signal.SIGCONT)
    assert process.wait(TIMEOUT_S) == 0
    faults = read_summary(fabric.directory)["faults"]
    assert [fault["target"] for fault in faults if fault["action"] == "cut"] == [LINKS[0]]


def test_run_that_is_stopped_across_a_cut_and_apply_logs_the_cut(make_fabric) -> None:
    links = ["tor-0:agg-0", "tor-1:agg-0", "tor-1:agg-1", "agg-0:agg-1"]
    graph = {"settings": {"hold_timeout": "1s"},
             "defaults": {"link_rate": "1Mbit", "host_link_rate": "10Mbit"}}
    fabric = start_graph(make_fabric(), links=links, **graph)
    process = fabric.spawn(
        "run", "--flows", write_file(fabric, "input.csv", HEADER + "a,0,0,1,300000,,,,\n"),
        "--output-dir", fabric.directory)
    wait_until(lambda: fabric.get_totals()["in_custody"] > 20)
    process.send_signal(signal.SIGSTOP)
    try:
        fabric.run("fault", "cut", links[0])
        wait_until(lambda: fabric.get_totals()["in_custody"] == 0)
        apply_graph(fabric, links=["tor-0:agg-1", *links], **graph)
    finally:
        process.send_signal(signal.SIGCONT)
    assert process.wait(TIMEOUT_S) == 0
    summary = read_summary(fabric.directory)
    assert summary["promises"]["accounting"] == "pass"
    assert [fault["target"] for fault in summary["faults"] if fault["action"] == "cut"] == links[:1]
