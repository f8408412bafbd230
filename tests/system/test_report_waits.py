"""Where the report page says that flows and jobs waited, and which links its heat map shows."""

import json
import re
import shutil
import time
from base64 import b64decode
from pathlib import Path
from typing import Any, Sequence

import pytest

from flow_runs import generate_flows, read_flows, run_flows, spawn_runs
from harness import REPOSITORY, TIMEOUT_S, run_suvi, start_two_machines
from test_report import DOWN_CELL, get_cells, read_page_data, read_run, render_page, simulate

needs_chromium = pytest.mark.skipif(not shutil.which("chromium"), reason="needs chromium")
# The intervals of the reference fabric, on an eighth of its racks.
REFERENCE_OPTIONS = ["--preset=reference", "--pods=4", "--set=probe_period=50ms",
                     "--set=batch_interval=25ms"]


class Experiment:
    """A generated fabric and workload."""

    def __init__(self, directory: Path, topology_options: Sequence[str],
                 workload: Sequence[str]) -> None:
        self.directory = directory
        self.topology = directory / "topology.yaml"
        self.topology.write_text(run_suvi("generate", *topology_options).stdout)
        self.flows = run_suvi("workload", *workload, "--topology",
                              self.topology).stdout.splitlines()[1:]

    def simulate(self, name: str, faults: Sequence[str] = ()) -> Path:
        return simulate(self.directory / name, self.flows, faults, topology=self.topology,
                        columns=",rate_bps,packet_bytes,job,after")


def list_flows(run: dict[str, Any]) -> list[dict[str, Any]]:
    return run["longest_flows"] + run["most_delayed_flows"]


def list_faults(record: dict[str, Any]) -> list[str]:
    return [part["detail"] for part in record["parts"] if part["cause"] == "fault"]


def read_times(directory: Path) -> dict[str, float]:
    return {flow_id: float(row["fct_s"]) for flow_id, row in read_flows(directory).items()}


def get_notable_labels(run: dict[str, Any], tier_name: str) -> list[str]:
    tier = next(tier for tier in run["heat_map"] if tier["name"] == tier_name)
    return [tier["rows"][index][0] for index in tier["notable_rows"]]


@pytest.mark.long_running
def test_slowed_link_is_named_and_not_a_harmless_kill(tmp_path: Path) -> None:
    experiment = Experiment(tmp_path, ["--preset=small", "--spine-link-rate=400Mbit"],
                            ["permutation", "--steps=4", "--size=2MB"])
    run = read_run(experiment.simulate(
        "run", ["0.05,kill,spine-3-1,", "0.1,set-rate,tor-1-0:agg-1-2,60Mbit"]))
    flows = [flow for flow in run["longest_flows"]
             if flow["start_s"] > 0.1 and 4 in (flow["source"] // 4, flow["destination"] // 4)]
    assert len(flows) >= 12
    assert all(flow["detail"].startswith("set-rate tor-1-0:agg-1-2") for flow in flows)
    assert "kill" not in str([record["parts"] for record in list_flows(run) + run["jobs"]])
    assert all(job["detail"].startswith("set-rate") for job in run["jobs"][1:])


def test_dead_spine_is_named_only_for_flows_that_it_slowed(tmp_path: Path) -> None:
    experiment = Experiment(tmp_path, REFERENCE_OPTIONS, ["storage", "--duration=1s"])
    run = read_run(experiment.simulate("run", ["0.3,kill,spine-0-0,", "0.7,restart,spine-0-0,"]))
    control_times = read_times(experiment.simulate("control"))
    unaffected = [flow for flow in list_flows(run) if flow["fct_s"] <= control_times[flow["id"]]]
    assert unaffected and not any(list_faults(flow) for flow in unaffected)


@pytest.mark.long_running
def test_delayed_link_is_named_only_for_flows_that_it_slowed(tmp_path: Path) -> None:
    experiment = Experiment(tmp_path, ["--preset=small"],
                            ["storage", "--load=0.7", "--duration=1s"])
    control_times = read_times(experiment.simulate("control"))

    def list_delayed_flows(name: str, links: Sequence[str]) -> list[dict[str, Any]]:
        faults = [f"0,set-delay,{link},20ms" for link in links]
        return list_flows(read_run(experiment.simulate(name, faults)))

    def get_added_s(flow: dict[str, Any]) -> float:
        return flow["fct_s"] - control_times[flow["id"]]

    # The fabric routes around one delayed link, but not around all uplinks of a ToR.
    avoidable = list_delayed_flows("avoidable", ["agg-2-1:spine-1-0"])
    unavoidable = list_delayed_flows("unavoidable",
                                     [f"tor-2-1:agg-2-{plane}" for plane in range(4)])
    assert min(get_added_s(flow) for flow in avoidable + unavoidable if list_faults(flow)) > 0.005
    slowed = [flow for flow in unavoidable
              if get_added_s(flow) >= (flow["fct_s"] - flow["ideal_fct_s"]) / 2]
    named = [flow for flow in slowed if flow["detail"].startswith("set-delay tor-2-1")]
    assert len(named) >= 0.9 * len(slowed) > 0


@pytest.mark.long_running
def test_pause_is_named_for_the_long_flows_of_its_rack(tmp_path: Path) -> None:
    experiment = Experiment(tmp_path, ["--preset=small"],
                            ["storage", "--load=0.7", "--duration=3s"])
    run = read_run(experiment.simulate("run", [
        "0.5,set-rate,tor-1-0:agg-1-2,10Mbit", "1.5,pause,tor-3-1,", "1.9,resume,tor-3-1,"]))
    flows = [flow for flow in run["longest_flows"][:7] if flow["source"] // 4 == 13]
    assert len(flows) >= 6 and all(flow["detail"].startswith("pause tor-3-1") for flow in flows)


def test_without_a_fault_the_parts_add_up_to_each_time(tmp_path: Path) -> None:
    experiment = Experiment(tmp_path, ["--preset=small", "--link-rate=20Mbit"],
                            ["storage", "--load=0.7", "--duration=1s"])
    run = read_run(experiment.simulate("run"))
    for flow in list_flows(run):
        assert sum(part["time_s"] for part in flow["parts"]) == pytest.approx(flow["fct_s"], 1e-3)
        assert flow["cause"] not in ("fault", "not recorded")
    assert sum(flow["cause"] == "short waits" for flow in list_flows(run)) <= 4


def test_retransmission_names_the_link_that_took_the_copy(tmp_path: Path) -> None:
    topology = tmp_path / "topology.yaml"
    topology.write_text(
        "defaults: {link_rate: 10Mbit, host_link_rate: 10Mbit}\n"
        "switches: [{name: t0, hosts: 1}, {name: t1, hosts: 1}, {name: a}, {name: b}]\n"
        "links: [t0:a, t0:b, t1:a, t1:b]\nsettings: {probe_period: 20ms}\n")
    flows = [f"f{index},{0.1 + index / 500},0,1,1000" for index in range(20)]
    run = read_run(simulate(tmp_path / "run", flows, ["0.099,kill,a,"], topology=topology))
    assert re.fullmatch(r"kill a at 0.099 s; (its completion notice: )?copies were lost on t.:a"
                        r"( \(\d+% of these waits\))?", run["longest_flows"][0]["detail"])


def test_run_shorter_than_a_probe_period_names_a_dead_switch(tmp_path: Path) -> None:
    experiment = Experiment(tmp_path, ["--preset=small", "--link-rate=100Gbit", "--link-delay=1us"],
                            ["permutation", "--inter-pod", "--size=500KB"])
    run = read_run(experiment.simulate("run", ["0.00002,kill,spine-0-0,"]))
    assert run["longest_flows"][0]["detail"].startswith("kill spine-0-0 at 0.000020 s")


def test_single_packet_has_its_wait_among_many_flows(tmp_path: Path) -> None:
    flows = [f"f{index},{index / 20_000},{index % 8},{(index + 3 + index // 8 % 3) % 8},40"
             for index in range(60_000)]
    faults = [f"{at_s},set-delay,tor-0-0:agg-0-{plane},{delay}"
              for at_s, delay in ((2, "15ms"), (2.1, "100us")) for plane in (0, 1)]
    run = read_run(simulate(tmp_path / "run", flows, faults))
    assert all(flow["detail"].startswith("set-delay tor-0-0") for flow in list_flows(run))


def test_job_shows_the_waits_of_its_chain_of_flows(tmp_path: Path) -> None:
    flows = ["first,0,0,4,100000,chain,", "second,0.05,2,6,100000,chain,first"]
    flows += ["early,0,1,5,100000,unrelated,", "late,1,1,5,100000,unrelated,"]
    faults = ["0.02,pause,tor-1-0,", "0.5,resume,tor-1-0,"]
    job, unrelated_job = read_run(
        simulate(tmp_path / "run", flows, faults, columns=",job,after"))["jobs"]
    assert unrelated_job["cause"] == "its size"
    assert job["detail"].startswith("pause tor-1-0")
    times_s = {part["cause"]: part["time_s"] for part in job["parts"]}
    assert sum(times_s.values()) == pytest.approx(job["duration_s"], 1e-3)
    assert times_s["between flows"] == pytest.approx(0.05)


def test_crash_that_lost_nothing_is_not_named_for_an_incomplete_flow(tmp_path: Path) -> None:
    faults = ["0.1,kill,tor-0-0,", "0.2,restart,tor-0-0,", "0.5,kill,tor-1-0,", "0.6,wipe,tor-1-0,"]
    run = read_run(simulate(tmp_path / "run", ["a,0,0,4,1500000"], faults))
    assert [flow["detail"] for flow in run["incomplete_flows"]] == ["kill tor-1-0 at 0.500 s"]


def test_real_processes_show_a_pause(fabric, tmp_path: Path) -> None:
    flows = generate_flows(fabric, "permutation", "--duration=500ms")
    faults = tmp_path / "faults.csv"
    faults.write_text("at_s,action,target,value\n0.1,pause,tor-1-0,\n2.1,resume,tor-1-0,\n")
    run_flows(fabric, flows, "--faults", faults)
    assert json.loads((fabric.directory / "evidence.json").read_text())["fabric"]["waits"]
    flow = read_run(fabric.directory, output_directory=tmp_path)["longest_flows"][0]
    assert flow["detail"].startswith("pause tor-1-0")


@pytest.mark.parametrize("delay", ["60ms", "300ms"])
def test_merged_run_shows_a_wait_on_another_machine(make_fabric, tmp_path: Path,
                                                    delay: str) -> None:
    machines = start_two_machines(make_fabric)
    flows, faults = tmp_path / "input.csv", tmp_path / "faults.csv"
    # The second row is the first of its machine's flows.csv.
    flows.write_text("flow_id,start_s,src_host,dst_host,size_bytes\n"
                     "other,0,6,7,1000\nslow,1,0,4,1000\n")
    faults.write_text("at_s,action,target,value\n" + "".join(
        f"0.9,set-delay,tor-1-0:agg-1-{plane},{delay}\n" for plane in (0, 1)))
    for process in spawn_runs(machines, flows, time.time() + 3, "--faults", faults):
        process.wait(timeout=TIMEOUT_S)
    run = read_run(*(machine.directory for machine in machines), output_directory=tmp_path)
    flow = run["longest_flows"][0]
    assert flow["id"] == "slow" and flow["detail"].startswith("set-delay")
    assert "tor-1-0" in flow["detail"]


def test_delay_that_takes_links_down_is_named(tmp_path: Path) -> None:
    experiment = Experiment(
        tmp_path, ["--pods=2", "--tors-per-pod=2", "--aggs-per-pod=2", "--spines-per-plane=2",
                   "--hosts-per-rack=2", "--link-rate=10Mbit", "--set=probe_period=50ms"],
        ["permutation", "--size=1000"])
    faults = [f"0.9,set-delay,tor-1-0:agg-1-{plane},300ms" for plane in (0, 1)]
    for seed in range(1, 9):
        run = read_run(simulate(tmp_path / str(seed), ["slow,1,0,4,1000"], faults,
                                [f"--seed={seed}"], experiment.topology))
        assert run["longest_flows"][0]["detail"].startswith("set-delay")


@pytest.mark.parametrize("directory", sorted(
    path.parent for path in (REPOSITORY / "tests/fixtures").glob("0.[1-4].*/result/evidence.json")),
    ids=lambda directory: directory.parent.name)
def test_result_without_samples_claims_no_cause(directory: Path, tmp_path: Path) -> None:
    run = read_run(directory, output_directory=tmp_path)
    assert run["longest_flows"] and run["incidents"]
    assert {flow["cause"] for flow in list_flows(run) + run["incomplete_flows"]} == {"not recorded"}


def test_span_outside_the_topology_is_refused(tmp_path: Path) -> None:
    directory = simulate(tmp_path / "run", ["a,0,0,4,100000"])
    evidence = json.loads((directory / "evidence.json").read_text())
    evidence["fabric"]["waits"] = [["link_queue", 999, 0, 0, 0, 0, 1, 1]]
    (directory / "evidence.json").write_text(json.dumps(evidence))
    assert "does not fit" in run_suvi("report", directory, expected_status=2).stderr


def test_outage_between_the_middles_of_two_columns_is_down(tmp_path: Path) -> None:
    flows = ["a,0,0,4,1000", "b,30,0,4,1000"]
    column_s = read_run(simulate(tmp_path / "control", flows))["heat_map"][1]["column_s"]
    run = read_run(simulate(tmp_path / "run", flows, [
        f"{3.6 * column_s},kill,spine-0-0,", f"{3.9 * column_s},restart,spine-0-0,"]))
    cells = get_cells(run, "aggregation to spine", "agg-0-0:spine-0-0")
    assert [column for column, cell in enumerate(cells) if cell == DOWN_CELL] == [3]


def test_busiest_link_comes_first_although_all_round_to_the_same_load(tmp_path: Path) -> None:
    flows = [f"f{host},0,{host},{(host + 4) % 8},{1000 * (host + 1)}" for host in range(8)]
    run = read_run(simulate(tmp_path / "run", [*flows, "last,30,0,4,1"]))
    assert [int(label.split()[1]) for label in get_notable_labels(run, "host to ToR")] == [
        7, 6, 5, 4, 3, 2, 1, 0]


def test_dead_links_leave_rows_for_the_busiest_live_ones(tmp_path: Path) -> None:
    experiment = Experiment(tmp_path, ["--preset=small", "--link-rate=10Mbit"],
                            ["permutation", "--inter-pod", "--size=100KB"])
    run = read_run(experiment.simulate("run", ["0,kill,spine-0-0,", "0,kill,spine-1-0,"]))
    name = "aggregation to spine"
    rows = [get_cells(run, name, label) for label in get_notable_labels(run, name)]
    assert [DOWN_CELL in cells for cells in rows] == 4 * [True] + 4 * [False]
    assert all(max(cells) > 0 for cells in rows[4:])


def evaluate_in_page(path: Path, script: str) -> Any:
    """Returns the value of `script`, a function body that runs after the page's own scripts."""
    path.write_text(path.read_text().replace("</body>", f"""<script>
        document.body.dataset.result = btoa(JSON.stringify((() => {{ {script} }})()));
        </script></body>"""))
    return json.loads(b64decode(re.findall('data-result="(.*?)"', render_page(path, 1200))[0]))


@needs_chromium
def test_jobs_sort_by_time_and_by_time_over_bound(tmp_path: Path) -> None:
    flows = [f"long{index},{index},0,4,{500000 + 1000 * index},long{index}" for index in range(9)]
    read_run(simulate(tmp_path / "run", [*flows, "short,0,2,6,100,short"], columns=",job"))
    assert evaluate_in_page(tmp_path / "run/report.html", """
        const getFirst = () => document.querySelector("#jobs tr:not([hidden]) td").textContent;
        const first = getFirst();
        document.querySelector("#jobs .sort button:last-child").click();
        return [first, getFirst()];""") == ["long8", "short"]


@needs_chromium
def test_all_text_has_a_contrast_of_4_5(tmp_path: Path) -> None:
    faults = ["0.01,pause,tor-1-0,", "0.1,resume,tor-1-0,"]
    read_page_data(*(simulate(tmp_path / str(index), ["a,0,0,4,28000,job"], faults, columns=",job")
                     for index in range(7)), output_directory=tmp_path)
    # The formulas are those of WCAG 2.1.
    assert evaluate_in_page(tmp_path / "report.html", """
        const parse = (color) => color.match(/[\\d.]+/g).map(Number);
        const getLuminance = (color) => [0.2126, 0.7152, 0.0722].reduce((sum, weight, index) => {
          const value = parse(color)[index] / 255;
          return sum +
              weight * (value <= 0.04045 ? value / 12.92 : ((value + 0.055) / 1.055) ** 2.4);
        }, 0.05);
        const getBackground = (element) => {
          const color = getComputedStyle(element).backgroundColor;
          return parse(color)[3] === 0 ? getBackground(element.parentElement) : color;
        };
        const hasText = (element) => [...element.childNodes].some((node) => node.data?.trim());
        const elements = [...document.querySelectorAll("header *, main *")];
        return elements.filter(hasText).filter((element) => {
          const ratio = getLuminance(getComputedStyle(element).color) /
              getLuminance(getBackground(element));
          return Math.max(ratio, 1 / ratio) < 4.5;
        }).map((element) => element.textContent);""") == []
