"""Verdicts of whole runs in which a guess could take the place of evidence."""

import json
import shutil

from flow_runs import HEADER, generate_flows, read_summary, run_flows, write_file
from harness import FIXTURES, format_settings, run_suvi


def simulate(fabric, flow_path, fault_rows="", **settings):
    """Returns the summary of a run with 10 ms probes."""
    fault_path = write_file(fabric, "faults.csv", "at_s,action,target\n" + fault_rows)
    run_suvi("simulate", fabric.topology, "--flows", flow_path, "--faults", fault_path, "--jobs=1",
             "--output-dir", fabric.directory,
             *format_settings({"probe_period": "10ms"} | settings), expected_status=None)
    return read_summary(fabric.directory)


def test_balance_does_not_pass_on_windows_that_fallback_loads(make_fabric):
    fabric = make_fabric()
    fabric.generate()
    flow_path = write_file(fabric, "input.csv", HEADER + "small,0,2,7,50000,1e5,,,\n"
                           "hashed,0.1,3,6,4000000,,,,")
    summary = simulate(fabric, flow_path, flowlet_table_size=1, flowlet_gap="30s")
    assert summary["balance"]["fallback_link_windows"] > 0
    assert summary["promises"]["balance"] == "not_exercised"


def test_heal_of_an_intact_link_exempts_no_imbalance(make_fabric):
    fabric = make_fabric()
    fabric.generate()
    flow_path = write_file(fabric, "input.csv", HEADER + "a,0,4,6,2100000,,,,")
    summary = simulate(fabric, flow_path, "1,heal,tor-1-0:agg-1-0", policy="ecmp")
    assert summary["promises"]["balance"] == "fail"


def test_storage_load_that_needs_no_exemption_passes_balance(make_fabric):
    fabric = make_fabric()
    fabric.generate()
    summary = simulate(fabric, generate_flows(fabric, "storage", "--load=0.7", "--duration=4s"))
    assert summary["balance"]["judged_share"] < 0.5
    assert summary["promises"]["balance"] == "pass"


def test_drained_link_is_no_path_for_failover(fabric):
    fabric.run("drain", "tor-1-1:agg-1-0")
    flow_path = write_file(fabric, "input.csv", HEADER + "a,0,6,0,50000,2e5,,,")
    fault_path = write_file(fabric, "faults.csv", "at_s,action,target\n"
                            "0.3,cut,tor-1-1:agg-1-1\n1.8,heal,tor-1-1:agg-1-1")
    summary = run_flows(fabric, flow_path, "--faults", fault_path)
    assert summary["promises"]["failover"] == "not_exercised"


def test_silence_makes_no_fault_on_one_machine_or_in_either_merge(tmp_path):
    silent_machine = FIXTURES.parent / "0.2.0/machine-2"
    observer = shutil.copytree(silent_machine.with_name("machine-1"), tmp_path / "observer")
    evidence = json.loads((observer / "evidence.json").read_text())
    evidence["fabric"]["remote_silences"] = [
        {"wire": wire, "begin": 10**8, "end": 14 * 10**8}
        for wire, load in enumerate(evidence["fabric"]["link_load"]["bytes"]) if load]
    (observer / "evidence.json").write_text(json.dumps(evidence))
    summaries = []
    for directories in ([observer], [observer, silent_machine], [silent_machine, observer]):
        run_suvi("report", *directories, "--summary", tmp_path / "summary.json",
                 "--output", tmp_path / "report.html")
        summaries.append(read_summary(tmp_path))
        assert not any(fault["inferred"] for fault in summaries[-1]["faults"])
    assert summaries[1] == summaries[2]
