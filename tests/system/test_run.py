"""`suvi run` and `suvi compare` with generated and imported workloads."""

import json
import os
import signal
import subprocess
import time

import pytest

from flow_runs import (HEADER, assert_clean_delivery, generate_flows, read_flows, read_summary,
                       run_flows, spawn_runs, write_file)
from harness import assert_delivery, format_settings, run_suvi, start_two_machines, wait_until


@pytest.mark.parametrize("policy", ["ecmp", "hula", "suvi"])
def test_hosts_totals_equal_the_switches_counters(start_fabric, policy):
    fabric = start_fabric(settings={"policy": policy})
    sent_count = 0
    for workload in (["permutation", "--inter-pod"], ["storage", "--load=0.6"]):
        summary = run_flows(fabric, generate_flows(fabric, *workload, "--duration=500ms"))
        assert_clean_delivery(summary)
        sent_count += summary["packets"]["sent"]
        totals = fabric.get_totals()
        assert totals["accepted"] == totals["confirmed"] == totals["delivered"] == sent_count
    if policy == "suvi":
        assert all(link["tx_data_packets"] > 0 for link in fabric.query("stats")["links"]
                   if link["from"].startswith("spine"))


def test_incast_loses_nothing(start_fabric):
    fabric = start_fabric(hosts_per_rack=16, settings={"ingress_buffer": 8, "egress_buffer": 32})
    summary = run_flows(fabric, generate_flows(fabric, "incast", "--size=40KB"))
    assert summary["flows"]["total"] == 63
    assert_clean_delivery(summary)


def test_imported_triggers_order_the_flows(fabric):
    matrix = write_file(fabric, "chain.cm", (
        "Nodes 8\nConnections 2\nTriggers 1\n0->4 id 1 start 0 size 100000 send_done_trigger 1\n"
        "5->1 id 2 trigger 1 size 1\ntrigger id 1 oneshot\n"))
    flow_path = write_file(fabric, "input.csv", run_suvi("import", matrix, "--format=htsim").stdout)
    assert_clean_delivery(run_flows(fabric, flow_path))
    flows = read_flows(fabric.directory)
    assert float(flows["2"]["start_s"]) == float(flows["1"]["finish_s"]) > 0


def test_a_run_leaves_unused_ports_to_other_clients(fabric):
    clients = fabric.connect_host(1), fabric.connect_host(5)
    assert_clean_delivery(run_flows(fabric, write_file(fabric, "f.csv", HEADER + "a,0,0,4,9,,1,,")))
    assert_delivery(*clients)


def test_hosts_reconnect_after_a_tor_restart(fabric):
    flow_path = write_file(fabric, "input.csv", HEADER + (
        "interrupted,0,0,4,1000000,,,,\nlater,0.5,0,4,10000,,,,interrupted\n"))
    fault_path = write_file(fabric, "faults.csv", "at_s,action,target\n0.3,restart,tor-0-0\n")
    summary = run_flows(fabric, flow_path, "--faults", fault_path)
    assert summary["promises"]["order"] == summary["promises"]["accounting"] == "pass"
    assert read_flows(fabric.directory)["later"]["fct_s"] != ""


def test_simultaneous_kills_and_pauses_all_take_effect(fabric):
    flow_path = generate_flows(fabric, "uniform", "--load=0.2", "--duration=500ms")
    fault_path = write_file(fabric, "faults.csv", "at_s,action,target\n0.1,kill,spine-0-0\n"
                            "0.1,pause,agg-0-0\n0.1,kill,agg-1-0\n0.1,restart,agg-1-0\n")
    assert_clean_delivery(run_flows(fabric, flow_path, "--faults", fault_path))
    status = json.loads(fabric.run("status", "--json").stdout)
    assert {row["name"]: row["state"] for row in status["switches"]
            if row["state"] != "running"} == {"spine-0-0": "dead", "agg-0-0": "paused"}


def test_a_dead_rack_leaves_its_flows_incomplete_and_the_run_ends(start_fabric):
    fabric = start_fabric(settings={"hold_timeout": "1s"})
    fabric.run("fault", "kill", "tor-1-0")
    summary = run_flows(fabric, write_file(fabric, "input.csv", HEADER + (
        "into,0,0,4,10000,,,dead,\nout,0,5,1,10000,,,dead,\nlater,0,2,6,10000,,,,@dead\n")))
    assert summary["promises"]["accounting"] == "pass"
    flows = read_flows(fabric.directory)
    assert [name for name, row in flows.items() if row["fct_s"]] == ["later"]


def test_an_interrupted_run_does_not_disturb_the_next(fabric):
    options = ["--flows", generate_flows(fabric, "incast", "--duration=10min"),
               "--output-dir", fabric.directory]
    with fabric.spawn("run", *options, stderr=subprocess.DEVNULL) as process:
        try:
            wait_until(lambda: fabric.get_totals()["delivered"] > 0)
            assert "another `suvi run`" in fabric.run("run", *options, expected_status=3).stderr
        finally:
            process.send_signal(signal.SIGINT)
    assert process.returncode == 3
    assert not (fabric.directory / "summary.json").exists()
    # The same hosts, so the earlier run's queued packets reach them.
    assert_clean_delivery(run_flows(fabric, generate_flows(fabric, "incast", "--size=10KB")))


def test_dependent_steps_run_across_machines(make_fabric, tmp_path):
    machines = start_two_machines(make_fabric)
    flow_path = generate_flows(machines[0], "all-reduce", "--steps=3", "--size=20KB")
    start_time = time.time() + 3
    processes = spawn_runs(machines, flow_path, start_time)
    assert [process.wait(timeout=120) for process in processes] == [0, 0]

    summaries = [read_summary(machine.directory) for machine in machines]
    assert sum(summary["flows"]["completed"] for summary in summaries) == 24
    for host_key, switch_key in (("sent", "accepted"), ("received", "delivered")):
        assert ([summary["packets"][host_key] for summary in summaries]
                == [machine.get_totals()[switch_key] for machine in machines])
    assert "passed" in machines[0].run("run", "--flows", flow_path, "--output-dir", tmp_path,
                                       "--start-at", start_time, expected_status=3).stderr


def test_hosts_stay_connected_for_a_stalled_machine(make_fabric, tmp_path):
    # The query interval is 2 s and the silence timeout 10 s.
    machines = start_two_machines(make_fabric, {"probe_period": "100ms", "hold_timeout": "1s"})
    flow_path = write_file(machines[0], "input.csv", HEADER + "a,0,0,2,1,,,,\nb,3,4,6,1,,,,\n")
    start_time = time.time() + 3
    processes = spawn_runs(machines, flow_path, start_time)
    try:
        wait_until(lambda: any(row["is_connected"] for row in machines[1].query("status")["hosts"]))
        processes[1].send_signal(signal.SIGSTOP)
        # The first machine polls from 2 s on, drains from 12 or 14 s, and must stay until 22 s.
        # The replies come later than hold_timeout into the drain, with 4.5 s of slack for stalls.
        time.sleep(max(start_time + 17.5 - time.time(), 0))
    finally:
        processes[1].send_signal(signal.SIGCONT)
        for process in processes:
            process.wait(timeout=120)

    run_suvi("report", *(machine.directory for machine in machines), "--summary",
             tmp_path / "summary.json")
    assert_clean_delivery(read_summary(tmp_path))


def test_compare_runs_each_policy_and_stops_the_fabric(make_fabric):
    fabric = make_fabric()
    fabric.generate()
    flow_path = generate_flows(fabric, "all-to-all", "--size=5KB")
    output = fabric.run("compare", fabric.topology, "--flows", flow_path, *format_settings(),
                        "--policies", "ecmp,suvi", "--output-dir", fabric.directory).stdout
    assert output.split()[:2] == ["ecmp", "suvi"]
    for policy in ("ecmp", "suvi"):
        assert_clean_delivery(read_summary(fabric.directory / policy))
    fabric.run("status", expected_status=3)


def test_an_overloaded_core_is_flagged_and_breaks_no_promise(make_fabric):
    fabric = make_fabric()
    fabric.generate(preset="small", link_rate="1Gbit")
    # Concurrent test runs choose different cores.
    cpus = sorted(os.sched_getaffinity(0))
    one_core = ["taskset", "--cpu-list", str(cpus[os.getpid() % len(cpus)])]
    fabric.start(settings={"probe_period": "200ms"}, prefix=one_core)
    summary = run_flows(fabric, generate_flows(fabric, "permutation", "--size=2MB"),
                        prefix=one_core)
    assert_clean_delivery(summary)
    assert summary["cpu_limited"]
    assert summary["lateness"]["switches_s"]["p99"] > 0.002


def test_a_light_run_is_not_flagged(start_fabric):
    fabric = start_fabric(link_rate="1Mbit",
                          settings={"probe_period": "100ms", "batch_interval": "50ms"})
    summary = run_flows(fabric, generate_flows(fabric, "uniform", "--load=0.2", "--duration=2s"))
    assert_clean_delivery(summary)
    assert not summary["cpu_limited"]


def test_a_run_has_more_hosts_than_its_descriptor_limit(start_fabric):
    fabric = start_fabric(tors_per_pod=4, hosts_per_rack=64)
    flows = generate_flows(fabric, "permutation", "--size=1000")
    fabric.run("run", "--flows", flows, "--output-dir", fabric.directory / "result",
               prefix=["prlimit", "--nofile=400"])
    summary = json.loads((fabric.directory / "result/summary.json").read_text())
    assert summary["flows"]["completed"] == 512


def test_a_run_names_the_descriptor_limit_that_it_needs(start_fabric):
    fabric = start_fabric(hosts_per_rack=16)
    result = fabric.run("run", "--flows", generate_flows(fabric, "incast"), "--output-dir",
                        fabric.directory, prefix=["prlimit", "--nofile=64"], expected_status=3)
    assert "ulimit -n" in result.stderr


def test_the_results_never_replace_the_flow_file(fabric):
    text = HEADER + "a,0,0,4,1,,,,"
    flow_path = write_file(fabric, "flows.csv", text)
    for command in (["run"], ["simulate", fabric.topology]):
        fabric.run(*command, "--flows", flow_path, "--output-dir", fabric.directory,
                   expected_status=2)
        assert flow_path.read_text() == text


def test_an_unusable_path_is_named_before_the_run(make_fabric):
    fabric = make_fabric()
    fabric.generate()
    flow_path = write_file(fabric, "input.csv", HEADER + "a,0,0,4,1,,,,")
    command = ["simulate", fabric.topology, "--flows", flow_path, "--output-dir"]
    assert f"--output-dir {flow_path}" in run_suvi(*command, flow_path, expected_status=3).stderr
    # As from an unset shell variable, which must not give a run without faults.
    assert "--faults" in run_suvi(*command, fabric.directory, "--faults", "",
                                  expected_status=2).stderr


def test_simulate_slows_the_named_switches(make_fabric):
    fabric = make_fabric()
    fabric.generate()
    flow_path = write_file(fabric, "input.csv", HEADER + "a,0.2,0,4,1,,,,")
    output_directory = fabric.directory / "out"
    command = ["simulate", fabric.topology, "--flows", flow_path, "--output-dir", output_directory]
    run_suvi(*command, "--slow-together", "agg-*=0/100ms")
    summary = json.loads((output_directory / "summary.json").read_text())
    # The packet and its completion notice each wait for at most two aggregation switches, and so do
    # the request and the answer that precede each on a silent path.
    assert 0.1 < summary["fct_s"]["max"] < 1.21
    for option, message in (("--slow=leaf-*=0/1s", "no switch matches"),
                            ("--slow=agg-*", "PATTERN=RUN/PERIOD"),
                            ("--underlay-delay=1ms,2ms", "P50,P99,LONGEST"),
                            ("--underlay-delay=1ms,5ms,9ms", "several addresses")):
        assert message in run_suvi(*command, option, expected_status=2).stderr


def test_an_option_of_another_workload_is_refused(make_fabric):
    fabric = make_fabric()
    fabric.generate()
    result = run_suvi("workload", "storage", "--steps=2", "--topology", fabric.topology,
                      expected_status=2)
    assert "--steps does not apply" in result.stderr


def test_a_run_reports_the_time_that_its_flow_file_takes(fabric):
    path = fabric.directory / "flows.fifo"
    os.mkfifo(path)
    with fabric.spawn("run", "--flows", path, "--output-dir", fabric.directory / "result",
                      stderr=subprocess.PIPE) as process:
        try:
            assert process.stderr.readline().startswith("reading the flows: ")
        finally:
            process.kill()
