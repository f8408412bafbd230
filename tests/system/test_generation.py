"""Machines agree on the generation of their topology, with or without a number in the file."""

import json
from collections.abc import Callable
from typing import Any

from graph_fabric import (LINKS, apply_graph, delay_reconfiguration, read_pid, spawn_apply,
                          start_graph, start_graph_on_two_machines, write_graph)
from harness import Fabric, wait_until

MakeFabric = Callable[[], Fabric]


def name_host(name: str) -> dict[str, Any]:
    """Returns a change of the file for which no switch gets a new process."""
    return {"hosts": [{"host": 0, "name": name}]}


def get_generation(machine: Fabric) -> int:
    generation: int = machine.query("status")["generation"]
    return generation


def list_warnings(machine: Fabric) -> list[str]:
    health = json.loads(machine.run("health", "--json", expected_status=None).stdout)
    return [f"{warning['cause']}: {warning['detail']}" for warning in health["warnings"]
            if warning["cause"] in ("generation_mismatch", "apply_unfinished")]


def wait_for_warning(machine: Fabric, text: str) -> None:
    wait_until(lambda: any(text in warning for warning in list_warnings(machine)))


def test_machines_number_files_that_state_no_generation(make_fabric: MakeFabric) -> None:
    first, second, graph = start_graph_on_two_machines(make_fabric, "tor-0", "agg-0")
    assert get_generation(first) == get_generation(second) == 0
    for expected_generation, name in enumerate(["a", "b"], start=1):
        output = apply_graph(first, **graph, **name_host(name)).stdout
        assert f"-> {expected_generation}\n0 local switches" in output
    wait_for_warning(second, "runs generation 2")
    wait_for_warning(first, "runs generation 0")
    # The second machine has missed a file.
    assert "generation 0 -> 2" in apply_graph(second, **graph, **name_host("b")).stdout
    assert "generation" not in apply_graph(second, **graph, **name_host("b")).stdout
    wait_until(lambda: list_warnings(first) == list_warnings(second) == [])

    second.run("down")
    second.run("up", first.run_directory / "applied.yaml", "--machine", second.address)
    wait_until(lambda: get_generation(second) == 2)
    # The first file, applied again, is the newest.
    for machine in (second, first):
        apply_graph(machine, **graph)
    wait_until(lambda: get_generation(first) == get_generation(second) == 3)


def test_stated_generation_must_be_new(make_fabric: MakeFabric) -> None:
    first, second, graph = start_graph_on_two_machines(make_fabric, "tor-0", "agg-0", generation=5)
    assert first.query("status")["generation"] == 5
    for generation, reason in ((4, "already runs generation 5"), (5, "this machine runs another")):
        assert reason in apply_graph(first, expected_status=3, generation=generation, **graph,
                                     **name_host("a")).stderr
    apply_graph(first, generation=7, **graph, **name_host("a"))
    assert "generation: 7\n" in (first.run_directory / "applied.yaml").read_text()
    wait_for_warning(second, "runs generation 7")
    assert f"machine {first.address} runs another" in apply_graph(
        second, expected_status=3, generation=7, **graph, **name_host("b")).stderr
    second.run("down")
    start_graph(second, "--machine", second.address, generation=7, **graph, **name_host("b"))
    wait_for_warning(first, "another file with that number")
    for machine in (first, second):
        apply_graph(machine, generation=8, **graph)
    wait_until(lambda: list_warnings(first) == list_warnings(second) == [])


def test_unfinished_apply_uses_no_generation(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric(), generation=1)
    pid_path = delay_reconfiguration(fabric)
    with spawn_apply(fabric, generation=2, links=LINKS[1:]) as process:
        read_pid(pid_path)
        process.terminate()
        assert "previous topology again" in process.communicate()[0]
    assert (get_generation(fabric), list_warnings(fabric)) == (1, [])
    pid_path.unlink()
    pid_path = delay_reconfiguration(fabric)
    with spawn_apply(fabric, generation=2, links=LINKS[1:]) as process:
        read_pid(pid_path)
        process.kill()
    wait_for_warning(fabric, "apply_unfinished")
    pid_path.unlink()
    apply_graph(fabric, generation=1)
    assert (get_generation(fabric), list_warnings(fabric)) == (1, [])


def test_link_mismatch_names_the_neighbors_generation(make_fabric: MakeFabric) -> None:
    first, second, graph = start_graph_on_two_machines(make_fabric, "tor-0", "agg-0")
    second.run("down")
    start_graph(second, "--machine", second.address, "--no-wait", generation=4294967295,
                settings={"host_mtu": "1400"}, **graph)
    wait_until(lambda: "1400 in generation 4294967295 at" in first.run("status").stdout)


def test_generation_must_be_a_positive_32_bit_number(make_fabric: MakeFabric) -> None:
    fabric = make_fabric()
    for generation in (0, -1, 1 << 32, "next"):
        write_graph(fabric, generation=generation)
        assert "generation" in fabric.run("validate", fabric.topology, expected_status=2).stderr
