"""Loads and causes on the report page, against what the run implies."""

import re
from base64 import b64decode
from pathlib import Path
from typing import Any, Sequence

import pytest

from flow_runs import read_flows, read_summary
from harness import run_suvi
from test_report import read_run, simulate

TRAINING_STEP = ["training", "--tp=2", "--pp=4", "--ep=2", "--steps=1", "--duration=1s"]


def expect_failure(reason: str) -> Any:
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def simulate_on_small(directory: Path, workload: Sequence[str], faults: Sequence[str] = (),
                      link_options: Sequence[str] = ("--link-rate=10Mbit",),
                      policy: str = "suvi") -> Path:
    topology = directory.with_suffix(".yaml")
    topology.write_text(run_suvi("generate", "--preset=small", *link_options).stdout)
    header, *flows = run_suvi("workload", *workload, "--topology", topology).stdout.splitlines()
    return simulate(directory, flows, faults, [f"--set=policy={policy}"], topology,
                    header.split("size_bytes")[1])


@expect_failure("a delay of one hop time counts as the loss of the whole link")
def test_delay_that_does_not_slow_a_flow_is_not_its_cause(tmp_path: Path) -> None:
    workload = ["permutation", "--inter-pod", "--steps=1", "--size=300KB"]
    slow_link = "0.05,set-rate,tor-1-0:agg-1-2,1Mbit"
    run = read_run(simulate_on_small(tmp_path / "run", workload,
                                     ["0.02,set-delay,tor-3-0:agg-3-1,3ms", slow_link]))
    control_flows = read_flows(simulate_on_small(tmp_path / "control", workload, [slow_link]))
    for flow in run["longest_flows"]:
        if flow["detail"].startswith("set-delay"):
            assert flow["fct_s"] > float(control_flows[flow["id"]]["fct_s"])


@expect_failure("a job's chain follows the flows that ended last, not the dependencies")
def test_pause_is_the_cause_of_the_training_step_that_it_delays(tmp_path: Path) -> None:
    # The step takes 1.6 s, and 1.3 s without the pause.
    [job] = read_run(simulate_on_small(
        tmp_path / "run", TRAINING_STEP, ["0.1,pause,tor-1-1,", "0.4,resume,tor-1-1,"]))["jobs"]
    assert job["detail"].startswith("pause tor-1-1")


def test_simulation_without_batches_names_no_batches(tmp_path: Path) -> None:
    [job] = read_run(simulate_on_small(tmp_path / "run", TRAINING_STEP))["jobs"]
    assert "batches" not in job["detail"]


def test_link_is_credited_only_with_its_own_waits(tmp_path: Path) -> None:
    topology = tmp_path / "topology.yaml"
    topology.write_text("defaults: {link_rate: 5Mbit, host_link_rate: 10Mbit}\n"
                        "switches: [{name: t0, hosts: 2}, {name: t1, hosts: 2}]\nlinks: [t0:t1]\n")
    # Two flows share t0:t1, and then two share t1:t0.
    flows = ["a,0,0,2,200000,job,", "b,0,1,3,200000,job,",
             "c,0,2,0,200000,job,a b", "d,0,3,1,200000,job,a b"]
    run = read_run(simulate(tmp_path / "run", flows, topology=topology, columns=",job,after"))
    [part] = [part for part in run["jobs"][0]["parts"] if part["cause"] == "fabric link"]
    match = re.fullmatch(r"t\d:t\d was full \((\d+)% of these waits\)", part["detail"])
    assert match and 45 <= int(match[1]) <= 55


def simulate_microsecond_step(directory: Path) -> Path:
    """Under static hashing, the step takes several times its bound of 4 us."""
    return simulate_on_small(directory, ["permutation", "--steps=1", "--size=200KB"],
                             link_options=["--link-rate=400Gbit", "--link-delay=1us"],
                             policy="ecmp")


@expect_failure("the bins of the received bytes are longer than the run")
def test_step_of_microseconds_that_falls_behind_has_a_lower_achieved_load(tmp_path: Path) -> None:
    load = read_summary(simulate_microsecond_step(tmp_path / "run"))["load"]
    assert load["achieved_share"] < 0.9


@expect_failure("the bins of the links' loads are longer than the run")
def test_heat_map_shows_a_full_link_in_a_step_of_microseconds(tmp_path: Path) -> None:
    tiers = read_run(simulate_microsecond_step(tmp_path / "run"))["heat_map"]
    assert max(max(b64decode(cells)) for tier in tiers for _, cells in tier["rows"]) > 80
