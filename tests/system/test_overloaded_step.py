"""A step that needs more CPU time than its machine has, in virtual time."""

import json
from pathlib import Path

from harness import run_suvi


def test_no_flow_is_left_far_behind(tmp_path: Path) -> None:
    topology, flows = tmp_path / "topology.yaml", tmp_path / "flows.csv"
    topology.write_text(run_suvi(
        "generate", "--pods=4", "--tors-per-pod=4", "--aggs-per-pod=4", "--spines-per-plane=2",
        "--hosts-per-rack=8", "--link-rate=40Mbit", "--host-link-rate=20Mbit",
        "--set=probe_period=25ms", "--set=batch_interval=12ms").stdout)
    flows.write_text(run_suvi("workload", "permutation", "--topology", topology, "--duration=1s",
                              "--seed=3").stdout)
    run_suvi("simulate", topology, "--flows", flows, "--cores=1", "--jobs=1", "--output-dir",
             tmp_path / "result")
    times = json.loads((tmp_path / "result/summary.json").read_text())["fct_s"]
    # The core, and not the links, limits the step.
    assert times["p50"] > 1.3
    assert times["max"] < 1.25 * times["p50"]
