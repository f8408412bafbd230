"""A run lasts while its packets arrive, and its own notices fail no verdict."""

import time
from collections.abc import Callable

import pytest

from flow_runs import (HEADER, assert_clean_delivery, read_flows, read_summary, run_flows,
                       spawn_runs, write_file)
from harness import TIMEOUT_S, Fabric, format_settings, run_suvi, start_two_machines

# The silence timeout is 3.6 s.
SETTINGS = {"probe_period": "20ms", "hold_timeout": "1s"}
FAULT_HEADER = "at_s,action,target\n"


@pytest.mark.parametrize("is_simulated", [False, True])
def test_backlog_after_the_last_fault_is_drained(make_fabric: Callable[[], Fabric],
                                                 is_simulated: bool) -> None:
    fabric = make_fabric()
    fabric.generate(link_rate="150kbit", host_link_rate="10Mbit")
    flows = write_file(fabric, "input.csv", HEADER + "a,0,0,2,120000,,200,,\n")
    faults = write_file(fabric, "faults.csv", FAULT_HEADER + "1,pause,tor-0-0\n6,resume,tor-0-0\n")
    settings = SETTINGS | {"ingress_buffer": "1024"}
    if is_simulated:
        run_suvi("simulate", fabric.topology, "--flows", flows, "--faults", faults,
                 "--output-dir", fabric.directory, *format_settings(settings))
    else:
        fabric.start(settings=settings)
        run_flows(fabric, flows, "--faults", faults)
    assert_clean_delivery(read_summary(fabric.directory))


def run_on_two_machines(make_fabric: Callable[[], Fabric], flow_rows: str,
                        fault_rows: str) -> list[Fabric]:
    """Leaves the merged summary in the parent of the machines' directories."""
    machines = start_two_machines(make_fabric, SETTINGS)
    flows = write_file(machines[0], "input.csv", HEADER + flow_rows)
    faults = write_file(machines[0], "faults.csv", FAULT_HEADER + fault_rows)
    runs = spawn_runs(machines, flows, time.time() + 3, "--faults", faults)
    assert [run.wait(TIMEOUT_S) for run in runs] == [0, 0]
    run_suvi("report", *[machine.directory for machine in machines],
             "--summary", machines[0].directory.parent / "summary.json")
    return machines


def test_polls_to_a_dead_rack_are_explained(make_fabric: Callable[[], Fabric]) -> None:
    machines = run_on_two_machines(make_fabric, "a,0,0,2,1,,,,\nb,0,4,6,1,,,,\nc,3,4,6,1,,,,\n",
                                   "1,kill,tor-1-0\n1,kill,tor-1-1\n")
    summary = read_summary(machines[0].directory.parent)
    assert summary["packets"]["missing"] > 0
    assert summary["promises"]["accounting"] == "pass"


def test_dependency_waits_for_a_scheduled_repair(make_fabric: Callable[[], Fabric]) -> None:
    machines = run_on_two_machines(make_fabric, "a,0.5,0,1,1,,,,\nb,0,4,5,1,,,,a\n",
                                   "0,kill,agg-0-0\n0,kill,agg-0-1\n6,restart,agg-0-0\n")
    assert float(read_flows(machines[1].directory)["b"]["start_s"]) >= 6
    assert read_summary(machines[0].directory.parent)["flows"]["presumed_dependencies"] == 0


def test_flows_that_depend_on_a_silent_machine_do_not_start(
        make_fabric: Callable[[], Fabric]) -> None:
    machines = start_two_machines(make_fabric, SETTINGS)
    rows = "a,0,0,1,1,,,first,\nb,0,4,5,1,,,second,@first\nc,0,4,5,1,,,,b\nfree,0,4,5,1,,,,\n"
    flows = write_file(machines[0], "input.csv", HEADER + rows)
    survivor = machines[1]
    assert spawn_runs([survivor], flows, time.time() + 3)[0].wait(TIMEOUT_S) == 0
    statuses = {name: row["status"] for name, row in read_flows(survivor.directory).items()}
    assert statuses == {"b": "not_started", "c": "not_started", "free": "completed"}
    assert read_summary(survivor.directory)["flows"]["cancelled"] == 2
    assert "2 flows did not start" in run_suvi("report", survivor.directory).stdout
