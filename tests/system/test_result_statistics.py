"""Lower bounds hold under faults, and `suvi report` notices what changes its figures."""

import csv
from pathlib import Path

import pytest

from flow_runs import HEADER, read_flows, read_summary
from harness import run_suvi

TOPOLOGY = """defaults: {link_rate: 1Mbit, host_link_rate: 10Mbit}
switches: [{name: left, hosts: 1}, {name: right, hosts: 1}, {name: middle}]
links: [left:middle, right:middle, {link: 'left:right', delay: 20ms}]
"""
ROWS = "a,0,0,1,1000,,,x,\n=b,0,1,0,5000,,,y,\n"


def simulate_rows(directory: Path, flow_rows: str, fault_rows: str = "") -> Path:
    """Returns `directory`, which then has the result."""
    directory.mkdir(exist_ok=True)
    (directory / "t.yaml").write_text(TOPOLOGY)
    (directory / "input.csv").write_text(HEADER + flow_rows)
    (directory / "faults.csv").write_text("at_s,action,target,value\n" + fault_rows)
    run_suvi("simulate", "t.yaml", "--flows=input.csv", "--faults=faults.csv", "--output-dir=.",
             cwd=directory)
    return directory


@pytest.mark.parametrize("size_bytes, fault", [
    (500000, "0,set-rate,left:right,10Mbit"), (100, "0,set-delay,left:right,1ms"),
    (100, "0,cut,left:right")])
def test_bounds_hold_on_a_path_that_a_fault_makes_faster(tmp_path: Path, size_bytes: int,
                                                         fault: str) -> None:
    summary = read_summary(simulate_rows(tmp_path, f"a,1,0,1,{size_bytes},,,job,", fault))
    assert summary["slowdown"]["max"] >= 1
    assert summary["jobs"][0]["duration_s"] >= summary["jobs"][0]["lower_bound_s"]


@pytest.mark.parametrize("column", ["flow_id", "ideal_fct_s", "last_send_s", "sent_packets"])
def test_edited_column_is_refused(tmp_path: Path, column: str) -> None:
    rows = list(read_flows(simulate_rows(tmp_path, ROWS)).values())
    rows[0][column], rows[1][column] = rows[1][column], rows[0][column]
    with open(tmp_path / "flows.csv", "w", newline="") as file:
        writer = csv.DictWriter(file, rows[0])
        writer.writeheader()
        writer.writerows(rows)
    assert "was edited" in run_suvi("report", tmp_path, expected_status=2).stderr


@pytest.mark.parametrize("last_row, is_different", [
    ("c,0,0,1,1,,,x,=b", True), ("c,0,0,1,1,,,y,a", True), ("renamed,0,0,1,1,,,x,a", False)])
def test_workloads_differ_by_their_dependencies_and_jobs(tmp_path: Path, last_row: str,
                                                         is_different: bool) -> None:
    first = simulate_rows(tmp_path / "first", ROWS + "c,0,0,1,1,,,x,a")
    second = simulate_rows(tmp_path / "second", ROWS + last_row)
    assert ("differ in workload" in run_suvi("report", first, second).stdout) == is_different


@pytest.mark.parametrize("size", ["20KB", "30KB"])
def test_achieved_load_of_an_incast_is_at_most_its_link_rate(tmp_path: Path, size: str) -> None:
    (tmp_path / "t.yaml").write_text(run_suvi(
        "generate", "--preset=small", "--pods=2", "--hosts-per-rack=32").stdout)
    (tmp_path / "input.csv").write_text(run_suvi(
        "workload", "incast", "--topology=t.yaml", f"--size={size}", "--senders=255",
        cwd=tmp_path).stdout)
    run_suvi("simulate", "t.yaml", "--flows=input.csv", "--output-dir=.", cwd=tmp_path)
    assert 50e6 < read_summary(tmp_path)["load"]["achieved_bps"] <= 100e6
