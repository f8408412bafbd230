"""The report page: what it says about a run, and how a browser draws it."""

import json
import os
import re
import shutil
import subprocess
from base64 import b64decode

import pytest

from flow_runs import generate_flows, read_summary, run_flows
from harness import FIXTURES, TIMEOUT_S, run_suvi

DOWN_CELL = 255
# Appended to a page. It expands everything, and records what does not fit the window.
LAYOUT_PROBE = """<script>
document.querySelectorAll("details").forEach((details) => { details.open = true; });
document.querySelectorAll("button").forEach((button) => button.click());
const getBox = (element) => element.getBoundingClientRect();
document.title = JSON.stringify({
  clipped: [...document.querySelectorAll("td, th, li, .plot")].filter((element) =>
    getBox(element).right > document.documentElement.clientWidth ||
        (!element.matches(".plot") && element.scrollWidth > element.clientWidth + 1)).length,
  row_height: Math.min(...[...document.querySelectorAll(".plot canvas")].map(
      (canvas) => getBox(canvas).height / canvas.height)),
});
</script>"""


def simulate(directory, flows, faults=(), options=(), topology=FIXTURES / "topology.yaml",
             columns=""):
    """`flows` have id, start, source, destination, size and `columns`. Returns `directory`."""
    directory.mkdir()
    (directory / "input.csv").write_text("\n".join(
        ["flow_id,start_s,src_host,dst_host,size_bytes" + columns, *flows]))
    (directory / "faults.csv").write_text("\n".join(["at_s,action,target,value", *faults]))
    run_suvi("simulate", topology, "--flows=input.csv", "--faults=faults.csv", "--output-dir=.",
             "--jobs=1", *options, cwd=directory, expected_status=None)
    return directory


def read_page_data(*directories, output_directory=None):
    path = (output_directory or directories[0]) / "report.html"
    run_suvi("report", *directories, "--output", path, expected_status=None)
    return json.loads(re.search('type="application/json">(.*?)</script>', path.read_text())[1])


def read_run(*directories, **keywords):
    [run] = read_page_data(*directories, **keywords)["runs"]
    return run


def get_cells(run, tier_name, label):
    tier = next(tier for tier in run["heat_map"] if tier["name"] == tier_name)
    return list(b64decode(dict(tier["rows"])[label]))


@pytest.mark.parametrize("flows, faults, cause, detail", [
    (["a,0,0,4,500000"], [], "its size", "alone"),
    (["a,0,0,4,300000", "b,0,0,6,300000"], [], "source's link", "host 0 sent 1 other flow"),
    (["a,0,0,4,300000", "b,0,2,4,300000"], [], "destination's link", "host 4 received"),
    (["a,0,0,4,300000"], ["0.1,pause,tor-1-0,", "0.4,resume,tor-1-0,"], "fault", "pause tor-1-0"),
    # The slowed link overlaps more of the flow's life than the pause, but cannot have cost 1 s.
    (["a,0.1,0,4,300000"],
     ["0.1,set-rate,agg-0-0:spine-0-0,5Mbit", "0.2,pause,tor-1-0,", "1.2,resume,tor-1-0,"],
     "fault", "pause tor-1-0"),
    (["a,0,0,4,300000"],
     ["0,cut,tor-1-0:agg-1-0,", "0.1,cut,tor-1-0:agg-1-1,", "1,heal,tor-1-0:agg-1-0,"],
     "fault", "cut tor-1-0:agg-1-1"),
    (["a,1,0,4,900000", "b,1,1,6,900000"], ["0,cut,tor-0-0:agg-0-0,"],
     "fault", "cut tor-0-0:agg-0-0 at 0.000 s; tor-0-0:agg-0-1"),
    # Faults off the flows' paths, and repaired ones, explain nothing.
    (["a,0.5,0,2,300000", "b,0.5,1,3,300000"],
     ["0,cut,tor-0-0:agg-0-0,", "0.1,heal,tor-0-0:agg-0-0,", "0.6,kill,spine-0-0,"],
     "fabric link", "tor-0-"),
])
def test_slowest_flow_has_its_cause(tmp_path, flows, faults, cause, detail):
    topology = tmp_path / "topology.yaml"
    text = (FIXTURES / "topology.yaml").read_text()
    if cause == "fabric link":
        text = text.replace("host_link_rate: 10Mbit", "host_link_rate: 40Mbit")
    topology.write_text(text)
    directory = simulate(tmp_path / "run", flows, faults, topology=topology)
    flow = read_run(directory)["longest_flows"][0]
    assert flow["cause"] == cause and detail in flow["detail"]


def test_small_packets_fill_a_link_with_their_headers(tmp_path):
    flows = ["a,0,0,4,64000,64", "b,0,0,6,64000,64"]
    flow = read_run(simulate(tmp_path / "run", flows, columns=",packet_bytes"))["longest_flows"][0]
    assert int(re.search(r"about (\d+)% busy", flow["detail"])[1]) > 95


@pytest.mark.parametrize("option, detail", [
    ("--slow=agg-1-*=1ms/20ms", "machine 127.0.0.2"),
    ("--underlay-delay=20ms,22ms,24ms", "between machines 127.0.0."),
])
def test_slow_machine_or_pair_is_named_only_for_flows_that_cross_it(tmp_path, option, detail):
    flows = ["remote,0.2,0,4,3000", "local,0.2,2,1,3000"]
    faults = [f"0,set-delay,tor-0-1:agg-0-{plane},2ms" for plane in (0, 1)]
    run = read_run(simulate(tmp_path / "run", flows, faults, [option],
                            FIXTURES / "two-machines.yaml"))
    remote, local = run["longest_flows"]
    assert remote["cause"] == "slow machine" and detail in remote["detail"]
    assert local["cause"] == "fault"


def test_merged_run_is_not_labeled_as_one_machine(tmp_path):
    directories = [FIXTURES / name for name in ("machine-1", "machine-2", "result")]
    runs = read_page_data(*directories, output_directory=tmp_path)["runs"]
    assert [run["label"] for run in runs] == ["machine-1 and others", "result"]


def test_each_job_has_its_time_and_bound(tmp_path):
    flows = [f"f{step},{step},0,4,100000,step-{step}" for step in range(5)]
    directory = simulate(tmp_path / "run", flows, ["2,pause,tor-1-0,", "2.5,resume,tor-1-0,"],
                         columns=",job")
    jobs = read_run(directory)["jobs"]
    assert [job["name"] for job in jobs if job["duration_s"] > 0.5] == ["step-2"]
    ratios = re.findall(r'"step-\d" .* ms .* ms +(\S+)', run_suvi("report", directory).stdout)
    assert ratios == [f"{job['duration_s'] / job['lower_bound_s']:.2f}" for job in jobs]


def test_run_that_ends_before_the_last_fault_is_comparable(tmp_path):
    faults = [f"0,set-rate,tor-0-0:agg-0-{plane},5Mbit" for plane in (0, 1)]
    faults.append("0.7,kill,tor-1-1,")
    data = read_page_data(*(
        simulate(tmp_path / policy, ["a,0,0,4,500000"], faults, [f"--set=policy={policy}"])
        for policy in ("suvi", "ecmp")))
    assert [len(run["incidents"]) for run in data["runs"]] == [2, 3] and not data["warnings"]


def test_incomplete_flow_is_listed_with_the_fault_at_its_tor(tmp_path):
    run = read_run(simulate(tmp_path / "run", ["whole,0,0,6,9000", "lost,0,1,4,500000"],
                            ["0.05,kill,spine-0-0,", "0.1,kill,tor-1-0,"],
                            ["--set=hold_timeout=1s"]))
    [flow] = run["incomplete_flows"]
    assert (flow["id"], flow["cause"]) == ("lost", "fault") and "kill tor-1-0" in flow["detail"]
    assert get_cells(run, "ToR to host", "host 4 on tor-1-0")[-1] == DOWN_CELL


def test_fault_is_a_failure_or_a_repair_by_its_effect(tmp_path):
    run = read_run(FIXTURES / "result", output_directory=tmp_path)
    assert [(row["action"].split()[0], row["kind"]) for row in run["incidents"]] == [
        ("kill", "failure"), ("restart", "repair"), ("set-rate", "failure"), ("cut", "failure"),
        ("heal", "repair"), ("set-rate", "repair"), ("restart", "failure"), ("set-loss", "failure")]
    assert re.fullmatch(r"\d+% of \d+", run["coverage"]["Loaded link-windows judged"])
    assert "hashed" in run["promises"]["fallback"]["detail"]


def test_each_link_has_a_row_and_a_cut_one_is_down(tmp_path):
    topology = tmp_path / "topology.yaml"
    topology.write_text(run_suvi("generate", "--preset=medium").stdout)
    run = read_run(simulate(tmp_path / "run", ["a,0,0,255,100000"], ["0,cut,tor-0-0:agg-0-0,"],
                            topology=topology))
    assert sum(len(tier["rows"]) for tier in run["heat_map"]) == 2 * 384 + 2
    assert set(get_cells(run, "ToR to aggregation", "tor-0-0:agg-0-0")) == {DOWN_CELL}


def test_short_run_has_its_load(tmp_path):
    # 20 frames of 1,442 bytes fill a link of 10 Mbit/s for 23 ms, about one probe period.
    directory = simulate(tmp_path / "run", ["a,0,0,4,28000"])
    load = read_summary(directory)["load"]
    assert load["offered_bps"] == pytest.approx(10e6) == load["peak_offered_bps"]
    assert 5e6 < load["achieved_bps"] < 10e6
    run = read_run(directory)
    assert run["offered"][0] == [0, 10]
    for curve in (run["offered"], run["received"]):
        megabits = sum(rate * (end - begin) for (begin, rate), (end, _) in zip(curve, curve[1:]))
        assert megabits == pytest.approx(20 * 1442 * 8e-6, rel=0.01)
    assert max(get_cells(run, "host to ToR", "host 0 on tor-0-0")) > 80


def test_page_names_the_setup_and_every_violation(tmp_path):
    flows = [f"f{index},0,{index % 4},{4 + index % 4},20000" for index in range(40)]
    unordered = simulate(tmp_path / "unordered", flows, ["0,set-loss,tor-0-0:agg-0-0,0.2"],
                         ["--set=unsafe_disable_ordering=true", "--set=policy=spray"])
    other = simulate(tmp_path / "other", flows[1:])
    data = read_page_data(unordered, other)
    assert "differ in workload, faults" in data["warnings"][1]
    run = data["runs"][0]
    assert run["label"] == "spray (ordering off)" and run["setup"]["Flows"] == "40"
    order = run["promises"]["order"]
    assert len(order["violations"]) == order["violation_count"] > 10
    assert not read_page_data(other, simulate(tmp_path / "same", flows[1:]))["warnings"]


def render_page(path, width, probe=LAYOUT_PROBE):
    """Returns the document after its scripts have run, without them."""
    path.write_text(path.read_text().replace("</body>", probe + "</body>"))
    result = subprocess.run(
        ["chromium", "--headless", "--disable-gpu", "--no-first-run", "--disable-sync",
         "--disable-background-networking", "--disable-component-update", "--enable-logging=stderr",
         *(["--no-sandbox"] if os.geteuid() == 0 else []), f"--window-size={width},900",
         f"--user-data-dir={path.parent / 'profile'}", "--dump-dom", path.as_uri()],
        capture_output=True, text=True, timeout=TIMEOUT_S, check=True)
    assert "Uncaught" not in result.stderr
    return re.sub("<script.*?</script>", "", result.stdout, flags=re.S)


@pytest.mark.skipif(not shutil.which("chromium"), reason="needs chromium")
@pytest.mark.parametrize("width", [500, 1200])
def test_browser_draws_real_merged_simulated_and_released_runs(fabric, tmp_path, width):
    run_flows(fabric, generate_flows(fabric, "storage", "--duration=200ms"))
    simulated = simulate(tmp_path / "<img src=x>", ["<img src=y>,0,0,4,28000"])
    read_page_data(fabric.directory, simulated, *(FIXTURES / name for name in (
        "result", "machine-1", "machine-2")), output_directory=tmp_path)
    page = render_page(tmp_path / "report.html", width)
    layout = json.loads(re.search("<title>(.*?)</title>", page)[1])
    assert layout == {"clipped": 0, "row_height": 15}
    assert page.count('class="heat-map"') == page.count("Longest completion time") == 4
    assert page.count(">host to ToR<") == page.count(">cut agg-1-1:spine-1-0<") == 2
    assert "&lt;img src=x&gt;" in page and "&lt;img src=y&gt;" in page and "<img src" not in page


@pytest.mark.skipif(not shutil.which("chromium"), reason="needs chromium")
def test_five_policies_fit_their_columns(tmp_path):
    read_page_data(*(
        simulate(tmp_path / str(index), ["a,0,0,4,28000,<img src=z>"], columns=",job")
        for index in range(5)), output_directory=tmp_path)
    page = render_page(tmp_path / "report.html", 1200)
    assert json.loads(re.search("<title>(.*?)</title>", page)[1])["clipped"] == 0
    assert page.count(">&lt;img src=z&gt;<") == 5
