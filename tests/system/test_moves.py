"""Switches that move between machines, and keys that change."""

import os
from collections.abc import Callable
from pathlib import Path
from typing import Any

from graph_fabric import LINKS, SWITCHES, apply_graph, start_graph, write_graph
from harness import LOOPBACK_ADDRESSES, Fabric, assert_delivery, wait_until
from manual_machines import run_procedures
from namespace_hosts import REQUIRES_ROOT

MakeFabric = Callable[[], Fabric]


@REQUIRES_ROOT
def test_procedures_of_the_manual_lose_nothing(tmp_path: Path) -> None:
    """bench/operate_machines.py measures their gaps, at a higher load."""
    steps = run_procedures(tmp_path, link_rate_bps=2_000_000, load=0.2, probe_period="20ms")
    assert len(list(steps)) == 5


def place_switches(*second_names: str) -> dict[str, Any]:
    return {"machines": dict.fromkeys(SWITCHES, LOOPBACK_ADDRESSES[0])
            | dict.fromkeys(second_names, LOOPBACK_ADDRESSES[1])}


def start_machines(make_fabric: MakeFabric, **graph: Any) -> tuple[Fabric, Fabric]:
    first, second = make_fabric(), make_fabric()
    second.address, second.base_port = LOOPBACK_ADDRESSES[1], first.base_port
    start_graph(first, "--machine", first.address, "--no-wait", **graph)
    start_graph(second, "--machine", second.address, **graph)
    return first, second


def test_running_tor_moves_only_once_it_is_empty(make_fabric: MakeFabric) -> None:
    first, second = start_machines(make_fabric, **place_switches("tor-1", "agg-1"))
    sender, receiver = first.connect_host(0), second.connect_host(1)
    assert_delivery(sender, receiver)
    graph = place_switches("agg-1")
    assert "refusing to move host 1" in apply_graph(second, expected_status=3, **graph).stderr
    assert "refusing to move tor-1" in apply_graph(first, "--timeout=1s", expected_status=3,
                                                   **graph).stderr
    assert_delivery(sender, receiver)
    receiver.close()
    assert "tor-1 started" in apply_graph(first, **graph).stdout
    wait_until(lambda: "tor-1 is fenced: generation 1 has moved it to machine " + first.address
               in second.run("health", expected_status=None).stdout)
    assert "fenced" in second.run("events", "tor-1").stdout
    assert_delivery(sender, first.connect_host(1))
    assert "tor-1 stopped" in apply_graph(second, **graph).stdout
    wait_until(lambda: all(machine.run("health", expected_status=None).returncode == 0
                           for machine in (first, second)))


def test_last_path_moves_only_with_force_and_is_not_drained(make_fabric: MakeFabric) -> None:
    first, second = start_machines(make_fabric, **place_switches("agg-0", "agg-1"))
    assert "last path" in second.run("drain", "--machine", expected_status=3).stderr
    assert not any(row["is_drained"] for row in second.query("status")["switches"])
    assert "last working path" in apply_graph(first, expected_status=3, **place_switches()).stderr
    apply_graph(first, "--force", **place_switches())
    assert_delivery(first.connect_host(0), first.connect_host(1))


def test_machine_is_drained_and_undrained(make_fabric: MakeFabric) -> None:
    _, second = start_machines(make_fabric, **place_switches("tor-1", "agg-1"))
    for command, expected_states in (("drain", [False, True]), ("undrain", [False, False])):
        second.run(command, "--machine")
        assert [row["is_drained"] for row in second.query("status")["switches"]] == expected_states


def write_keys(directory: Path) -> list[str]:
    paths = [directory / name for name in ("old.key", "new.key")]
    for path in paths:
        path.touch(0o600)
        path.write_text(os.urandom(16).hex())
    return [str(path) for path in paths]


def test_key_changes_only_by_a_rotation(make_fabric: MakeFabric) -> None:
    fabric = make_fabric()
    write_keys(fabric.directory)
    start_graph(fabric, links=LINKS, key_file="old.key")
    for key_file in ("new.key", ["new.key", "old.key"]):
        assert "[OLD, NEW]" in apply_graph(fabric, expected_status=3, key_file=key_file).stderr
    assert "suvi down" in apply_graph(fabric, expected_status=3, key_file="none").stderr
    write_graph(fabric, key_file=["old.key", "new.key"])
    assert "~ key_file" in fabric.run("apply", fabric.topology).stdout


def test_key_rotation_replaces_no_process_and_no_session(make_fabric: MakeFabric,
                                                         tmp_path: Path) -> None:
    old, new = write_keys(tmp_path)
    graph = place_switches("tor-1", "agg-1")
    first, second = machines = start_machines(make_fabric, key_file=old, **graph)
    sender, receiver = first.connect_host(0), second.connect_host(1)
    for key_file in ([old, new], [new, old], new):
        for machine in machines:
            output = apply_graph(machine, key_file=key_file, **graph).stdout
            assert output.count(" updated") == 2 and "reconfigured" not in output
            assert_delivery(sender, receiver)
    assert not any(link["session_resets"] for machine in machines
                   for link in machine.query("stats")["links"])
    second.run("down")
    start_graph(second, "--machine", second.address, key_file=new, **graph)
    assert_delivery(sender, second.connect_host(1))


def test_machine_that_drops_the_old_key_too_early_names_the_key(make_fabric: MakeFabric,
                                                                tmp_path: Path) -> None:
    old, new = write_keys(tmp_path)
    graph = place_switches("tor-1", "agg-1") | {"settings": {"hold_timeout": "2s"}}
    first, _ = start_machines(make_fabric, key_file=[old, new], **graph)
    for key_file in ([new, old], new):
        apply_graph(first, key_file=key_file, **graph)
    wait_until(lambda: "key_file differs" in first.run("status").stdout)
