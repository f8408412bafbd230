"""The promises on real processes under faults: small versions of bench/fault_tolerance.py."""

import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from flow_runs import (HEADER, assert_clean_delivery, generate_flows, read_summary, run_flows,
                       spawn_runs, write_file)
from harness import REPOSITORY, SUVI, TIMEOUT_S, run_suvi, start_two_machines, wait_until

PAUSED_SPINES = [f"{time_s},{action},spine-{name}" for name in ("0-0", "0-1", "1-0")
                 for time_s, action in ((1, "pause"), (2, "resume"))]


def run_with_faults(fabric, flow_path, fault_rows, **keywords):
    text = "\n".join(["at_s,action,target,value", *fault_rows])
    fault_path = write_file(fabric, "faults.csv", text)
    return run_flows(fabric, flow_path, "--faults", fault_path, **keywords)


def test_overlapping_faults_lose_nothing(start_fabric):
    fabric = start_fabric(settings={"wire_sample_interval": 1})
    flow_path = generate_flows(fabric, "uniform", "--load=0.7", "--duration=4s")
    summary = run_with_faults(fabric, flow_path, [
        "0.5,kill,spine-0-0", "0.6,cut-one-way,tor-0-1:agg-0-1", "0.9,pause,agg-1-0",
        "1.0,set-loss,agg-0-1:spine-1-1,0.2", "1.7,resume,agg-1-0", "1.8,wipe,agg-0-0",
        "2.0,restart,spine-0-0", "2.2,heal,tor-0-1:agg-0-1", "2.3,cut,agg-1-1:spine-1-0",
        "2.5,pause,tor-1-1", "3.2,resume,tor-1-1"])
    assert_clean_delivery(summary)
    assert summary["promises"]["failover"] == "pass"


def test_sends_to_a_switch_in_an_unplanned_pause_are_judged(fabric):
    flow_path = generate_flows(fabric, "uniform", "--load=0.5", "--duration=3s")
    switch = fabric.get_switch("agg-0-0")
    with ThreadPoolExecutor(1) as executor:
        run = executor.submit(run_flows, fabric, flow_path)
        wait_until(lambda: fabric.get_totals()["accepted"] > 500)
        os.kill(switch["pid"], signal.SIGSTOP)
        try:
            time.sleep(1.5)
        finally:
            os.kill(switch["pid"], signal.SIGCONT)
        summary = run.result()
    assert_clean_delivery(summary)
    assert summary["promises"]["failover"] == "pass"
    assert summary["lateness"]["longest_unplanned_pause_s"] > 1


def test_paused_spines_reorder_nothing(fabric):
    flow_path = generate_flows(fabric, "permutation", "--inter-pod", "--duration=1.5s")
    assert_clean_delivery(run_with_faults(fabric, flow_path, PAUSED_SPINES))


def test_paused_spines_reorder_plain_flowlets(start_fabric):
    fabric = start_fabric(settings={"policy": "hula", "unsafe_disable_ordering": "true"})
    flow_path = generate_flows(fabric, "permutation", "--inter-pod", "--duration=1.5s")
    summary = run_with_faults(fabric, flow_path, PAUSED_SPINES, expected_status=1)
    assert summary["promises"]["order"] == "fail"
    assert summary["packets"]["reordered"] > 0


def test_racks_without_a_common_plane_take_a_detour(fabric):
    flow_path = write_file(fabric, "input.csv", HEADER + "a,0,0,4,1500000,5e6,,,")
    summary = run_with_faults(fabric, flow_path, ["1,cut,tor-0-0:agg-0-0", "1,cut,tor-1-0:agg-1-1"])
    assert_clean_delivery(summary)
    assert summary["promises"]["failover"] == "pass"
    assert summary["switches"]["max_hop_count"] == 6


def test_full_tables_and_a_wiped_switch_hash_stably(start_fabric):
    fabric = start_fabric(settings={"flowlet_table_size": 2, "wire_sample_interval": 1})
    flow_path = generate_flows(fabric, "uniform", "--flows-per-host=20", "--duration=3s")
    summary = run_with_faults(fabric, flow_path, ["1,wipe,agg-0-0"])
    assert_clean_delivery(summary)
    assert summary["promises"]["fallback"] == "pass"
    assert all(summary["switches"]["hashed_packets"].values())


def test_report_decides_accounting_from_all_machines(make_fabric, tmp_path):
    machines = start_two_machines(make_fabric)
    flow_path = generate_flows(machines[0], "uniform", "--inter-pod", "--duration=2s")
    fault_path = write_file(machines[0], "faults.csv",
                            "at_s,action,target\n0.5,kill,spine-0-0\n1.5,wipe,spine-0-0")
    processes = spawn_runs(machines, flow_path, time.time() + 3, "--faults", fault_path)
    assert [process.wait(timeout=TIMEOUT_S) for process in processes] == [0, 0]

    partial_table = run_suvi("report", machines[0].directory).stdout
    assert machines[1].address in partial_table and "incomplete" not in partial_table
    run_suvi("report", *(machine.directory for machine in machines),
             "--summary", tmp_path / "summary.json")
    summary = read_summary(tmp_path)
    assert_clean_delivery(summary)
    assert summary["promises"]["failover"] == "pass"
    assert len(summary["faults"]) == 2


@pytest.mark.long_running
@pytest.mark.parametrize("script, options", [
    ("host_isolation.py", ["--seeds=1"]),
    ("tail_latency.py", ["--seeds=1", "--policies=suvi,ecmp"]),
    ("fault_tolerance.py", ["--faults=20", "--scenarios=tor-faults,failover,dead-rack"])])
def test_benchmark_runs_to_its_end_in_virtual_time(script, options):
    shape = ["pods=2", "tors-per-pod=2", "aggs-per-pod=2", "hosts-per-rack=2", "link-rate=10Mbit"]
    process = subprocess.run(
        [sys.executable, "-B", REPOSITORY / "bench" / script, "--simulate", "--preset=small",
         f"--suvi={SUVI}", *(f"--shape={value}" for value in shape), *options],
        capture_output=True, text=True, timeout=5 * TIMEOUT_S)
    assert process.stdout.endswith("targets missed\n"), process.stderr
