"""The models of `suvi simulate`, and how results name them."""

import json
from pathlib import Path

import pytest

from flow_runs import read_summary
from harness import run_suvi

TOPOLOGY = """
defaults: {link_rate: 400Gbit, host_link_rate: 400Gbit, link_delay: 1us}
switches: [{name: a, hosts: 1}, {name: b, hosts: 1}, {name: m}, {name: n}]
links: ["a:m", "m:b", "a:n", "n:b"]
"""


def simulate_lone_flow(directory: Path, name: str, *options: str) -> Path:
    (directory / "t.yaml").write_text(TOPOLOGY)
    (directory / "input.csv").write_text("flow_id,start_s,src_host,dst_host,size_bytes\n"
                                         "a,0,0,1,10MB\n")
    run_suvi("simulate", "t.yaml", "--flows=input.csv", f"--output-dir={name}", *options,
             cwd=directory)
    return directory / name


@pytest.mark.parametrize("options", [[], ["--set=batch_interval=1ms"]])
def test_default_model_has_only_the_network(tmp_path: Path, options: list[str]) -> None:
    summary = read_summary(simulate_lone_flow(tmp_path, "result", *options))
    assert (summary["model"], summary["simulated_cores"]) == ("network", None)
    assert summary["batch_interval_s"] == 0
    assert 1 <= summary["slowdown"]["max"] < 1.01


@pytest.mark.parametrize("option, core_count", [("--machine-model", None), ("--cores=2", 2),
                                                ("--slow=m=1ms/2ms", None)])
def test_option_selects_the_machine_model(tmp_path: Path, option: str,
                                          core_count: int | None) -> None:
    summary = read_summary(simulate_lone_flow(tmp_path, "result", option))
    assert (summary["model"], summary["simulated_cores"]) == ("machine", core_count)
    # A host port passes 208 KB in each batch of 50 us.
    assert summary["slowdown"]["max"] > 5


def test_result_without_a_model_is_of_the_machine_model(tmp_path: Path) -> None:
    network = simulate_lone_flow(tmp_path, "network")
    path = simulate_lone_flow(tmp_path, "earlier", "--machine-model") / "evidence.json"
    evidence = json.loads(path.read_text())
    del evidence["info"]["is_network_model"], evidence["info"]["simulated_core_count"]
    path.write_text(json.dumps(evidence))
    process = run_suvi("report", network, path.parent, "--output", tmp_path / "report.html")
    [row] = [line for line in process.stdout.splitlines() if line.startswith("Model")]
    assert row.split() == ["Model", "network", "machine"]
    assert "they differ in simulation model" in process.stdout + process.stderr
