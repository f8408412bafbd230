"""suvi graph, as Graphviz and a browser read it."""

import json
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from graph_fabric import start_graph_on_two_machines, write_graph
from harness import Fabric, run_suvi, wait_until
from test_report import render_page

pytestmark = pytest.mark.skipif(not shutil.which("neato"), reason="needs graphviz")


def parse_dot(text: str) -> tuple[dict[str, Any], dict[str, Any]]:
    """Returns the attributes of the switches and of the links, by name."""
    graph = json.loads(subprocess.run(["neato", "-n", "-Tjson0"], input=text, text=True,
                                      capture_output=True, check=True).stdout)
    nodes = graph["objects"]
    return ({node["name"]: node for node in nodes},
            {f"{nodes[edge['tail']]['name']}:{nodes[edge['head']]['name']}": edge
             for edge in graph.get("edges", [])})


def get_position(node: dict[str, Any]) -> tuple[float, ...]:
    return tuple(map(float, node["pos"].split(",")))


def test_reference_fits_a_screen_with_each_pod_in_one_block(tmp_path: Path) -> None:
    path = tmp_path / "topology.yaml"
    path.write_text(run_suvi("generate", "--preset=reference").stdout)
    switches, links = parse_dot(run_suvi("graph", path).stdout)
    assert (len(switches), len(links)) == (832, 6144)
    positions = {name: get_position(node) for name, node in switches.items()}
    assert len(set(positions.values())) == 832
    assert all(x < 1600 and y < 1000 for x, y in positions.values())
    for pod in range(32):
        assert positions["spine-7-7"][1] > positions[f"agg-{pod}-0"][1] > positions[
            f"tor-{pod}-0"][1]
        assert 0 < positions[f"tor-{pod}-15"][0] - positions[f"tor-{pod}-0"][0] < 250


@pytest.mark.parametrize("switches, links", [
    ({"alone": 2}, []),
    ({f"t{index}": 1 for index in range(5)}, [f"t{i}:t{(i + 1) % 5}" for i in range(5)]),
    ({"a": 1, "b": 1, "node": 0, "edge": 0, "e": 0}, ["a:node", "node:edge", "edge:e", "e:b"])])
def test_any_graph_gets_distinct_positions(make_fabric: Callable[[], Fabric],
                                           switches: dict[str, int], links: list[str]) -> None:
    fabric = make_fabric()
    write_graph(fabric, switches, links)
    nodes, edges = parse_dot(run_suvi("graph", fabric.topology).stdout)
    assert set(edges) == set(links)
    assert len({get_position(node) for node in nodes.values()}) == len(switches)


def test_running_fabric_shows_faults_and_loads(fabric: Fabric) -> None:
    fabric.run("fault", "pause", "spine-0-0")
    fabric.run("fault", "cut", "tor-0-0:agg-0-1")
    wait_until(lambda: not fabric.get_link("tor-0-0", "agg-0-1")["up"])
    switches, links = parse_dot(fabric.run("graph", "--interval=500ms").stdout)
    assert [name for name, node in switches.items() if node["condition"] != "healthy"] == [
        "spine-0-0"]
    assert links["tor-0-0:agg-0-1"]["condition"] == links["agg-0-0:spine-0-0"][
        "condition"] == "failed"
    assert 0 < float(links["tor-0-0:agg-0-0"]["load"]) < 1
    if shutil.which("chromium"):
        path = fabric.directory / "graph.html"
        path.write_text(fabric.run("graph", "--html", "--interval=1ms").stdout)
        page = render_page(path, 1200, probe="")
        assert page.count('class="switch"') == len(switches)
        assert page.count('class="link"') == len(links)
        assert "<td>spine-0-0</td>" in page and "<td>paused</td>" in page
        assert "<td>tor-0-0:agg-0-1</td>" in page


def test_other_machines_are_unknown(make_fabric: Callable[[], Fabric]) -> None:
    first, _, _ = start_graph_on_two_machines(make_fabric, "tor-0")
    switches, links = parse_dot(first.run("graph", "--interval=1ms").stdout)
    assert switches["tor-0"]["condition"] == "healthy"
    assert switches["agg-0"]["condition"] == links["tor-1:agg-0"]["condition"] == "unknown"
    assert "load" not in links["tor-1:agg-0"]
