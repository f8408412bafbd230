"""The causes that the report page names, each against a control run without that fault."""

import csv
import json
from pathlib import Path
from typing import Any, Sequence

import pytest

from flow_runs import read_flows, read_summary
from harness import FIXTURES, run_suvi
from test_report import read_run, simulate

PAUSE = ["1,pause,tor-1-0,", "2,resume,tor-1-0,"]


def get_listed_flow(directory: Path, flow_id: str) -> dict[str, Any]:
    run = read_run(directory)
    return {flow["id"]: flow for flow in run["longest_flows"] + run["most_delayed_flows"]}[flow_id]


def compute_fault_share(flow: dict[str, Any], control_directory: Path) -> float:
    """Returns the share of the flow's delay that the control run lacks."""
    control_s = float(read_flows(control_directory)[flow["id"]]["fct_s"])
    return (flow["fct_s"] - control_s) / (flow["fct_s"] - flow["ideal_fct_s"])


def simulate_workload(directory: Path, workload: Sequence[str], faults: Sequence[str],
                      options: Sequence[str] = ()) -> list[tuple[dict[str, Any], float]]:
    """Returns the longest flows on `small`, each with the share of its delay that `faults` made."""
    topology = directory / "topology.yaml"
    topology.write_text(run_suvi("generate", "--preset=small", "--link-rate=10Mbit").stdout)
    flows = run_suvi("workload", *workload, "--topology", topology).stdout.splitlines()[1:]
    run_directory, control_directory = (
        simulate(directory / name, flows, rows, options, topology,
                 ",rate_bps,packet_bytes,job,after")
        for name, rows in (("run", faults), ("control", ())))
    return [(flow, compute_fault_share(flow, control_directory))
            for flow in read_run(run_directory)["longest_flows"]]


def test_backlog_after_a_pause_is_attributed_to_it(tmp_path: Path) -> None:
    flows = simulate_workload(tmp_path, ["bursts", "--duration=1.2s"],
                              ["0.3,pause,tor-2-1,", "0.7,resume,tor-2-1,"])
    assert len(flows) == 20
    for flow, fault_share in flows:
        assert fault_share > 0.5 and flow["detail"].startswith("pause tor-2-1")


def test_new_load_after_a_pause_is_no_backlog(tmp_path: Path) -> None:
    flows = ["a,2.1,0,4,500000", "b,2.1,2,4,500000"]
    flow = get_listed_flow(simulate(tmp_path / "run", flows, PAUSE), "a")
    assert compute_fault_share(flow, simulate(tmp_path / "control", flows)) < 0.1
    assert flow["cause"] == "destination's link"


@pytest.mark.parametrize("pause", [["0.1,pause,tor-1-0,", "0.9,resume,tor-1-0,"],
                                   ["2,pause,tor-1-0,", "3,resume,tor-1-0,"]])
def test_incomplete_flow_names_the_fault_that_lost_packets(tmp_path: Path,
                                                           pause: list[str]) -> None:
    flows = ["a,0,0,4,1500000", "b,0,2,4,1500000", "late,3.5,2,6,1000"]
    faults = sorted(["1,kill,tor-1-0,", "1.2,wipe,tor-1-0,", *pause])
    assert not read_run(simulate(tmp_path / "control", flows, pause))["incomplete_flows"]
    run = read_run(simulate(tmp_path / "run", flows, faults))
    assert {flow["detail"] for flow in run["incomplete_flows"]} == {"kill tor-1-0 at 1.000 s"}


def test_full_links_take_precedence_over_a_starved_machine(tmp_path: Path) -> None:
    faults = [f"0,set-rate,tor-0-0:agg-0-{plane},2Mbit" for plane in (0, 1)]
    directory, control_directory = (
        simulate(tmp_path / name, ["a,0.2,0,4,500000", "b,0.2,1,6,500000"], faults, options,
                 FIXTURES / "two-machines.yaml")
        for name, options in (("run", ["--slow=agg-1-*=1ms/20ms"]), ("control", [])))
    assert any(machine["lateness"]["max_late_share"] > 0.5
               for machine in read_summary(directory)["machines"])
    flow = read_run(directory)["longest_flows"][0]
    assert compute_fault_share(flow, control_directory) < 0.25
    assert flow["detail"].startswith("set-rate tor-0-0")


def test_slowed_link_that_is_full_in_reverse_is_named(tmp_path: Path) -> None:
    flows = simulate_workload(tmp_path, ["permutation", "--size=1MB", "--inter-pod", "--steps=2"],
                              ["1,set-rate,tor-0-0:agg-0-0,1Mbit"],
                              ["--set=policy=ecmp", "--machine-model"])
    assert any(flow["destination"] < 4 and fault_share > 0.5 for flow, fault_share in flows)
    for flow, fault_share in flows:
        assert flow["detail"].startswith("set-rate") == (fault_share > 0.5)


@pytest.mark.parametrize("action, value", [("set-delay", "101us"), ("set-loss", "0.0001"),
                                           ("set-rate", "9.9Mbit")])
def test_slight_impairment_is_not_named(tmp_path: Path, action: str, value: str) -> None:
    topology = tmp_path / "topology.yaml"
    topology.write_text((FIXTURES / "topology.yaml").read_text().replace(
        "host_link_rate: 10Mbit", "host_link_rate: 40Mbit"))
    directory, control_directory = (
        simulate(tmp_path / name, [f"f{host},0,{host},{4 + host},600000" for host in (0, 1)],
                 faults, topology=topology)
        for name, faults in (("run", [f"0,{action},tor-0-0:agg-0-0,{value}"]), ("control", [])))
    flow = read_run(directory)["longest_flows"][0]
    assert compute_fault_share(flow, control_directory) < 0.1
    assert flow["cause"] == "fabric link"


@pytest.mark.parametrize("loss_fraction", [0.99, 0.9999])
def test_lossy_last_link_is_named(tmp_path: Path, loss_fraction: float) -> None:
    """A shorter flow can complete at 99% loss, depending on which datagrams are lost."""
    flows, options = ["a,0,0,4,10000000"], ["--set=hold_timeout=500ms"]
    faults = ["0.2,cut,tor-0-0:agg-0-0,", f"0.2,set-loss,tor-0-0:agg-0-1,{loss_fraction}"]
    control = read_run(simulate(tmp_path / "control", flows, faults[:1], options))
    assert not control["incomplete_flows"]
    run = read_run(simulate(tmp_path / "run", flows, faults, options))
    assert run["incomplete_flows"][0]["detail"].startswith("set-loss tor-0-0:agg-0-1")


@pytest.mark.parametrize("loss_start_s, expected_detail", [(0, "no logged fault"),
                                                           (1.1, "set-loss tor-0-0:agg-0-0")])
def test_lossy_link_beside_an_intact_path_is_named_only_if_it_lost_a_copy(
        tmp_path: Path, loss_start_s: float, expected_detail: str) -> None:
    directory = simulate(tmp_path / "run", ["a,1,0,4,1000000"],
                         [f"{loss_start_s},set-loss,tor-0-0:agg-0-0,0.9999", "1.3,pause,tor-1-0,"])
    assert read_run(directory)["incomplete_flows"][0]["detail"].startswith("pause tor-1-0")
    evidence = json.loads((directory / "evidence.json").read_text())
    # Without the pause, only the lossy link can explain the incomplete flow.
    del evidence["fabric"]["faults"][1:]
    (directory / "evidence.json").write_text(json.dumps(evidence))
    assert read_run(directory)["incomplete_flows"][0]["detail"].startswith(expected_detail)


def test_tors_with_custody_are_named(tmp_path: Path) -> None:
    directory = simulate(tmp_path / "run", ["a,0,0,4,100000"])
    evidence = json.loads((directory / "evidence.json").read_text())
    evidence["fabric"]["totals"]["final_in_custody"] = 2
    evidence["fabric"]["custody_racks"] = [0, 2]
    (directory / "evidence.json").write_text(json.dumps(evidence))
    assert ("2 packets are still in custody after draining, at tor-0-0, tor-1-0"
            in read_run(directory)["promises"]["accounting"]["violations"])


def test_ratio_of_sums_is_labeled_as_of_all_jobs(tmp_path: Path) -> None:
    run = read_run(simulate(tmp_path / "run", ["a,0,0,4,100000,first", "b,1,0,4,100000,second"],
                            PAUSE, columns=",job"))
    time_s, bound_s = (sum(job[key] for job in run["jobs"])
                       for key in ("duration_s", "lower_bound_s"))
    assert run["statistics"].get("All jobs: time / bound") == f"{time_s / bound_s:.2f}"


@pytest.mark.parametrize("column, value", [("fct_s", "0.001"), ("status", "incomplete")])
def test_edited_derived_column_is_refused(tmp_path: Path, column: str, value: str) -> None:
    directory = simulate(tmp_path / "run", ["a,0,0,4,100000"])
    row = {**read_flows(directory)["a"], column: value}
    with open(directory / "flows.csv", "w", newline="") as file:
        csv.writer(file).writerows([row.keys(), row.values()])
    assert "was edited" in run_suvi("report", directory, expected_status=2).stderr


def test_unplanned_pause_after_the_traffic_does_not_extend_the_axis(tmp_path: Path) -> None:
    directory = simulate(tmp_path / "run", ["a,0,0,4,100000"])
    finish_s = float(read_flows(directory)["a"]["finish_s"])
    evidence = json.loads((directory / "evidence.json").read_text())
    evidence["fabric"]["duration"] = 10**9
    evidence["fabric"]["unplanned_pauses"] = [{"switch_id": 4, "begin": 8 * 10**8, "end": 10**9}]
    (directory / "evidence.json").write_text(json.dumps(evidence))
    run = read_run(directory)
    assert [incident["kind"] for incident in run["incidents"]] == ["unplanned_pause"]
    assert finish_s <= run["duration_s"] < 1.1 * finish_s


@pytest.mark.parametrize("is_scheduled", [False, True])
def test_only_a_scheduled_pause_after_the_traffic_extends_the_axis(tmp_path: Path,
                                                                   is_scheduled: bool) -> None:
    directory = simulate(tmp_path / "run", ["a,0,0,4,100000"],
                         ["0.01,pause,agg-0-0,", "0.02,resume,agg-0-0,"])
    evidence = json.loads((directory / "evidence.json").read_text())
    fabric = evidence["fabric"]
    fabric["duration"] = 4 * 10**9
    for record, time_ns in zip(fabric["faults"], (2 * 10**9, 3 * 10**9)):
        record["begin"] = record["end"] = record["fault"]["time"] = time_ns
    # A SIGSTOP from outside leaves both kinds of record.
    fabric["unplanned_pauses"] = [] if is_scheduled else [
        {"switch_id": fabric["faults"][0]["fault"]["target"], "begin": 2 * 10**9, "end": 3 * 10**9}]
    (directory / "evidence.json").write_text(json.dumps(evidence))
    end_s = 3 if is_scheduled else float(read_flows(directory)["a"]["finish_s"])
    assert end_s <= read_run(directory)["duration_s"] < 1.1 * end_s


def test_fault_that_displaces_traffic_onto_the_paths_is_named(tmp_path: Path) -> None:
    flows = simulate_workload(tmp_path, ["permutation", "--size=1MB", "--steps=3"],
                              [f"1,cut,tor-0-0:agg-0-{plane}," for plane in range(3)])
    for flow, fault_share in flows:
        assert (flow["cause"] == "fault") == (fault_share > 0.5)


def test_pause_that_adds_little_delay_is_not_named(tmp_path: Path) -> None:
    flows = simulate_workload(tmp_path, ["storage", "--duration=4s", "--seed=2"],
                              ["2,pause,tor-2-1,", "3,resume,tor-2-1,"])
    assert all(fault_share > 0.4 for flow, fault_share in flows if flow["cause"] == "fault")


def simulate_with_control(directory: Path, flows: Sequence[str],
                          faults: Sequence[str]) -> dict[str, tuple[dict[str, Any], float]]:
    """Returns each flow by its id, with the share of its delay that `faults` made."""
    control_directory = simulate(directory / "control", flows, options=["--machine-model"])
    run = read_run(simulate(directory / "run", flows, faults, ["--machine-model"]))
    return {flow["id"]: (flow, compute_fault_share(flow, control_directory))
            for flow in run["longest_flows"]}


def test_fault_that_delays_a_flow_through_other_traffic_is_named(tmp_path: Path) -> None:
    flows = simulate_with_control(
        tmp_path, ["held,0,4,0,1000000", "indirect,0,6,4,1000000", "other,0,7,2,1000000",
                   "competing,0,3,2,1000000"],
        [f"0,set-rate,tor-0-0:agg-0-{plane},1Mbit" for plane in (0, 1)])
    for flow, fault_share in flows.values():
        assert (flow["cause"] == "fault") == (fault_share > 0.5)
    assert "completion notice" in flows["indirect"][0]["detail"]


@pytest.mark.parametrize("has_other_flows", [True, False])
def test_pause_is_named_only_if_it_adds_delay(tmp_path: Path, has_other_flows: bool) -> None:
    rows = ["a,0,0,4,500000"] + ["b,0,0,2,500000", "c,0,0,6,500000"] * has_other_flows
    flow, fault_share = simulate_with_control(
        tmp_path, rows, ["0.1,pause,tor-1-0,", "0.9,resume,tor-1-0,"])["a"]
    assert fault_share < 0.4 if has_other_flows else fault_share > 0.5
    assert (flow["cause"] == "fault") == (not has_other_flows)


def test_pause_is_named_after_its_backlog_has_drained(tmp_path: Path) -> None:
    topology = tmp_path / "topology.yaml"
    topology.write_text(
        "defaults: {link_rate: 20Mbit, host_link_rate: 10Mbit}\n"
        "switches: [{name: t0, hosts: 1, host_link_rate: 20Mbit}, {name: t1, hosts: 1},"
        " {name: a}, {name: b}]\n"
        "links: [t0:a, t0:b, t1:a, t1:b]\nsettings: {probe_period: 20ms}\n")
    directory, control_directory = (
        simulate(tmp_path / name, ["a,0,0,1,22800000"], faults, topology=topology)
        for name, faults in (("run", ["1,pause,t1,", "3,resume,t1,"]), ("control", [])))
    flow = get_listed_flow(directory, "a")
    assert compute_fault_share(flow, control_directory) > 0.5
    assert flow["detail"].startswith("pause t1")


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="delivery stops on a last link of 10 kbit/s")
def test_flow_completes_over_a_very_slow_last_link(tmp_path: Path) -> None:
    faults = ["0.2,cut,tor-0-0:agg-0-0,", "0.2,set-rate,tor-0-0:agg-0-1,10kbit"]
    assert not read_run(simulate(tmp_path / "run", ["a,0,0,4,1000000"], faults))["incomplete_flows"]
