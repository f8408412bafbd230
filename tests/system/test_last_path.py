"""`drain`, `restart` and `apply` leave each rack a path that works."""

import json
import shutil
import socket
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from graph_fabric import (LINKS, SWITCHES, THREE_RACKS, apply_graph, delay_reconfiguration,
                          read_pid, spawn_apply, start_graph, start_graph_on_two_machines)
from harness import LOOPBACK_ADDRESSES, SUVI, Fabric, assert_delivery, wait_until

MakeFabric = Callable[[], Fabric]


def wait_for_link_down(fabric: Fabric, source: str, destination: str) -> None:
    wait_until(lambda: not fabric.get_link(source, destination)["up"])


def assert_last_path_is_kept(fabric: Fabric, **keywords: object) -> None:
    """Checks that neither `drain` nor `apply` takes the link tor-0:agg-1."""
    assert "last path" in fabric.run("drain", "tor-0:agg-1", expected_status=3).stderr
    links = [link for link in LINKS if link != "tor-0:agg-1"]
    assert "last working path" in apply_graph(fabric, expected_status=3, links=links,
                                              **keywords).stderr


@pytest.mark.parametrize("fault, value", [("set-loss", "99.99%"), ("set-delay", "10s")])
def test_link_that_is_down_is_no_path(make_fabric: MakeFabric, fault: str, value: str) -> None:
    fabric = start_graph(make_fabric())
    fabric.run("fault", fault, "tor-0:agg-0", value)
    wait_for_link_down(fabric, "tor-0", "agg-0")
    assert_last_path_is_kept(fabric)
    assert "last path" in fabric.run("restart", "agg-1", expected_status=3).stderr


def test_last_path_is_kept_while_it_is_cut(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric())
    fabric.run("drain", "tor-0:agg-0")
    fabric.run("fault", "cut", "tor-0:agg-1")
    assert_last_path_is_kept(fabric)


def test_failed_link_and_dead_rack_prevent_no_maintenance(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric())
    fabric.run("fault", "cut", "tor-0:agg-0")
    fabric.run("fault", "kill", "tor-1")
    fabric.run("drain", "tor-0:agg-0")
    fabric.run("restart", "agg-0", "tor-1")
    assert_delivery(fabric.connect_host(0), fabric.connect_host(1))


@pytest.mark.parametrize("command", ["drain", "apply"])
def test_command_fails_if_the_other_path_fails_while_it_waits(make_fabric: MakeFabric,
                                                              command: str) -> None:
    fabric = start_graph(make_fabric(), switches=SWITCHES | {"spine": 0},
                         links=[*LINKS, "agg-1:spine"])
    # The command then waits for 20 s, until the last packets have crossed this link.
    fabric.run("fault", "set-delay", "agg-1:spine", "10s")
    if command == "drain":
        process = fabric.spawn("drain", "agg-1", stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        wait_until(lambda: fabric.get_switch("agg-1")["is_drained"])
    else:
        process = spawn_apply(fabric, links=[link for link in LINKS if link != "tor-0:agg-1"])
        wait_until(lambda: '"spine"' not in json.dumps(fabric.query("status")["switches"]))
    fabric.run("fault", "cut", "tor-0:agg-0")
    assert "path between tor-0 and tor-1" in process.communicate()[0]
    assert process.returncode == 3
    assert_delivery(fabric.connect_host(0), fabric.connect_host(1))


@pytest.mark.parametrize("command", ["drain", "apply"])
def test_one_of_two_simultaneous_withdrawals_of_the_last_paths_succeeds(make_fabric: MakeFabric,
                                                                        command: str) -> None:
    settings = {"probe_period": "200ms"}
    first, second, graph = start_graph_on_two_machines(make_fabric, "tor-0", "tor-2", "agg-0",
                                                       settings=settings)
    machines = {"tor-1:agg-0": first, "tor-1:agg-1": second}
    # Neither machine then hears of the other's drain before it has begun its own.
    for link in ("tor-1:agg-0", "tor-0:agg-1", "tor-2:agg-1"):
        for machine in (first, second):
            machine.run("fault", "set-delay", link, "150ms")
    wait_until(lambda: all(machine.run("health", expected_status=None).returncode == 0
                           for machine in machines.values()))
    processes = [
        machine.spawn("drain", link, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        if command == "drain" else
        spawn_apply(machine, settings=settings,
                    **graph | {"links": [other for other in graph["links"] if other != link]})
        for link, machine in machines.items()]
    outputs = [process.communicate()[0] for process in processes]
    assert sorted(process.returncode for process in processes) == [0, 3], outputs
    assert "path between tor-0 and tor-1" in "".join(outputs)
    assert_delivery(first.connect_host(0), second.connect_host(1))


@pytest.mark.parametrize("remote_command", [
    "drain tor-0:agg-0", "drain agg-0", "drain tor-1:agg-0", "fault cut tor-1:agg-0"])
def test_path_that_ends_on_another_machine_is_no_path(make_fabric: MakeFabric,
                                                      remote_command: str) -> None:
    local, remote = make_fabric(), make_fabric()
    remote.address, remote.base_port = LOOPBACK_ADDRESSES[1], local.base_port
    machines = dict.fromkeys(SWITCHES, remote.address) | {"tor-0": local.address}
    start_graph(remote, "--machine", remote.address, "--no-wait", machines=machines)
    start_graph(local, "--machine", local.address, machines=machines)
    wait_until(lambda: remote.run("health", expected_status=None).returncode == 0)
    wait_until(lambda: "agg-0" in local.run("show", "routes", "tor-0").stdout)
    remote.run(*remote_command.split())
    if "cut" in remote_command:
        wait_for_link_down(remote, "agg-0", "tor-1")
    wait_until(lambda: "agg-0" not in local.run("show", "routes", "tor-0").stdout)
    assert_last_path_is_kept(local, machines=machines)


def test_dead_switch_that_few_neighbors_report_is_no_path(make_fabric: MakeFabric) -> None:
    local, remote = make_fabric(), make_fabric()
    remote.address, remote.base_port = LOOPBACK_ADDRESSES[1], local.base_port
    tors = [f"tor-{rack}" for rack in range(6)]
    switches = dict.fromkeys(tors, 1) | {"agg-0": 0, "agg-1": 0}
    # On links this slow, an outage stays withheld for longer than a drain takes.
    graph: dict[str, Any] = {
        "switches": switches, "defaults": {"link_rate": "130kbit"},
        "links": [f"{tor}:agg-{plane}" for tor in tors for plane in range(2)],
        "machines": dict.fromkeys(switches, remote.address) | {"agg-1": local.address}}
    start_graph(remote, "--machine", remote.address, "--no-wait", **graph)
    start_graph(local, "--machine", local.address, **graph)
    wait_until(lambda: remote.run("health", expected_status=None).returncode == 0)
    remote.run("fault", "kill", "agg-0")
    wait_until(lambda: any(is_down_in_map(local, "agg-1", rack) for rack in range(len(tors))))
    # The racks that have not reported it come first. On a very busy machine, there may be none.
    for rack in sorted(range(len(tors)), key=lambda rack: is_down_in_map(local, "agg-1", rack)):
        assert "last path" in local.run("drain", f"tor-{rack}:agg-1", expected_status=3).stderr


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
def test_last_path_is_kept_if_it_fails_during_the_check(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric(), settings={"probe_period": "100ms"})
    fabric.run("fault", "cut", "tor-0:agg-0")
    trace_path = fabric.directory / "trace"
    with subprocess.Popen(["strace", "--env=ASAN_OPTIONS=detect_leaks=0", "-DD", "-o", trace_path,
                           "-e", "trace=sendto", SUVI, "drain", "tor-0:agg-1"],
                          env=fabric.environment, stderr=subprocess.PIPE, text=True) as process:
        # The second request for the map follows a complete check.
        wait_until(lambda: trace_path.exists() and trace_path.read_text().count("inspect_map") > 1)
        fabric.run("fault", "cut", "tor-1:agg-1")
        assert "last path" in process.communicate()[1]


def test_machine_that_is_cut_off_drains_nothing(make_fabric: MakeFabric) -> None:
    machines = [make_fabric() for _ in LOOPBACK_ADDRESSES]
    addresses = dict(zip(SWITCHES, LOOPBACK_ADDRESSES[:1] + LOOPBACK_ADDRESSES))
    for machine, address in reversed(list(zip(machines, LOOPBACK_ADDRESSES))):
        machine.base_port = machines[0].base_port
        start_graph(machine, "--machine", address, "--no-wait", machines=addresses)
    wait_until(lambda: all(machine.run("health", expected_status=None).returncode == 0
                           for machine in machines))
    for name in ("tor-0", "tor-1"):
        machines[0].run("fault", "pause", name)
        wait_for_link_down(machines[1], "agg-0", name)
    assert "reaches too few" in machines[1].run("drain", "agg-0", expected_status=3).stderr
    for name in ("tor-0", "tor-1"):
        machines[0].run("fault", "resume", name)
    wait_until(lambda: machines[1].run("drain", "agg-0", expected_status=None).returncode == 0)


def test_switch_whose_file_lacks_a_rack_is_no_path_to_it(make_fabric: MakeFabric) -> None:
    local, remote, machines = start_two_graph_machines(make_fabric)
    machines["tor-2"] = local.address
    graph = {"switches": SWITCHES | {"tor-2": 1}, "links": [*LINKS, "tor-2:tor-1"],
             "machines": machines}
    apply_graph(local, **graph)
    assert "tor-0 and tor-2" in local.run("drain", "agg-0", expected_status=3).stderr
    apply_graph(remote, **graph)
    wait_until(lambda: local.run("drain", "agg-0", expected_status=None).returncode == 0)


def start_two_graph_machines(make_fabric: MakeFabric) -> tuple[Fabric, Fabric, dict[str, str]]:
    """The second has agg-1. Also returns the address of each switch, and of agg-2 there."""
    local, remote = make_fabric(), make_fabric()
    remote.address, remote.base_port = LOOPBACK_ADDRESSES[1], local.base_port
    machines = (dict.fromkeys(SWITCHES, local.address)
                | dict.fromkeys(["agg-1", "agg-2"], remote.address))
    start_graph(remote, "--machine", remote.address, "--no-wait", machines=machines)
    start_graph(local, "--machine", local.address, machines=machines)
    wait_until(lambda: remote.run("health", expected_status=None).returncode == 0)
    return local, remote, machines


@pytest.mark.parametrize("adds_tor", [False, True])
def test_machine_without_links_applies_the_file_that_removed_them(make_fabric: MakeFabric,
                                                                  adds_tor: bool) -> None:
    local, remote, machines = start_two_graph_machines(make_fabric)
    graph = {"switches": {"tor-0": 1, "tor-1": 1, "agg-0": 0, "agg-2": 0}, "machines": machines,
             "links": [link.replace("agg-1", "agg-2") for link in LINKS]}
    if adds_tor:
        machines["tor-2"] = remote.address
        graph["switches"]["tor-2"] = 1
        graph["links"].append("tor-2:agg-2")
    apply_graph(local, **graph)
    wait_for_link_down(remote, "agg-1", "tor-0")
    assert "agg-2 started" in apply_graph(remote, **graph).stdout


def test_drained_links_are_no_partition(make_fabric: MakeFabric) -> None:
    _, remote, _ = start_two_graph_machines(make_fabric)
    for target in ("tor-0:agg-1", "tor-1:agg-1", "agg-1"):
        remote.run("drain", target)


def test_rack_that_a_transit_machine_has_forgotten_is_removed(make_fabric: MakeFabric) -> None:
    fabrics = [make_fabric() for _ in LOOPBACK_ADDRESSES]
    machines = dict(zip(["tor-0", "tor-1", "tor-2"], LOOPBACK_ADDRESSES))
    machines |= {"agg-0": machines["tor-1"], "agg-1": machines["tor-2"]}
    links = ["tor-0:agg-0", "tor-1:agg-0", "agg-0:agg-1"]
    for fabric, address in zip(fabrics, LOOPBACK_ADDRESSES):
        fabric.base_port = fabrics[0].base_port
        start_graph(fabric, "--machine", address, "--no-wait", machines=machines,
                    switches=SWITCHES | {"tor-2": 1}, links=[*links, "tor-2:agg-1"])
    wait_until(lambda: all(fabric.run("health", expected_status=None).returncode == 0
                           for fabric in fabrics))
    for index in (1, 0):
        apply_graph(fabrics[index], "--timeout=10s", machines=machines, links=links)


def test_rack_that_another_machine_lacks_keeps_a_link(make_fabric: MakeFabric) -> None:
    _, remote, machines = start_two_graph_machines(make_fabric)
    apply_graph(remote, switches=SWITCHES | {"tor-2": 1}, links=[*LINKS, "tor-2:agg-1"],
                machines=machines | {"tor-2": remote.address})
    assert "last path" in remote.run("drain", "tor-2:agg-1", expected_status=3).stderr


def test_local_switch_that_missed_a_new_rack_is_no_path_to_it(make_fabric: MakeFabric) -> None:
    local, remote = make_fabric(), make_fabric()
    remote.address, remote.base_port = LOOPBACK_ADDRESSES[1], local.base_port
    machines = {name: (local if "agg" in name else remote).address for name in [*SWITCHES, "tor-2"]}
    start_graph(remote, "--machine", remote.address, "--no-wait", machines=machines)
    start_graph(local, "--machine", local.address, machines=machines)
    graph = {"switches": SWITCHES | {"tor-2": 1}, "links": [*LINKS, "tor-2:tor-1"],
             "machines": machines}
    apply_graph(remote, **graph)
    pid_path = delay_reconfiguration(local, "agg-0")
    with spawn_apply(local, **graph) as process:
        read_pid(pid_path)
        process.kill()
    assert "tor-0 and tor-2" in local.run("drain", "agg-1", expected_status=3).stderr


def test_switch_that_the_map_has_never_had_may_be_drained(make_fabric: MakeFabric) -> None:
    fabric = make_fabric()
    start_graph(fabric, "--machine", fabric.address, "--no-wait",
                machines=dict.fromkeys(["tor-1", "agg-1"], LOOPBACK_ADDRESSES[1]))
    assert "on the last path" in fabric.run("drain", "agg-0", expected_status=3).stderr


def test_smaller_side_of_a_partition_removes_no_link(make_fabric: MakeFabric) -> None:
    local, remote = make_fabric(), make_fabric()
    remote.address, remote.base_port = LOOPBACK_ADDRESSES[1], local.base_port
    machines = dict.fromkeys(SWITCHES, remote.address) | {"tor-1": local.address}
    start_graph(remote, "--machine", remote.address, "--no-wait", machines=machines)
    start_graph(local, "--machine", local.address, machines=machines)
    for name in ("agg-0", "agg-1"):
        local.run("fault", "cut", f"tor-1:{name}")
        wait_for_link_down(local, "tor-1", name)
    assert "reaches too few" in apply_graph(local, links=LINKS[:-1], machines=machines,
                                            expected_status=3).stderr


def test_link_to_a_tor_that_the_map_lacks_is_kept(make_fabric: MakeFabric) -> None:
    fabric = make_fabric()
    start_graph(fabric, "--machine", fabric.address, "--no-wait",
                machines=dict.fromkeys(SWITCHES, fabric.address) | {"tor-1": LOOPBACK_ADDRESSES[1]})
    assert "not heard of tor-1" in fabric.run("drain", "agg-0", expected_status=3).stderr


def test_drained_links_of_another_machine_are_no_partition(make_fabric: MakeFabric) -> None:
    local, remote = make_fabric(), make_fabric()
    remote.address, remote.base_port = LOOPBACK_ADDRESSES[1], local.base_port
    graph = {"switches": SWITCHES | {"spine": 0}, "links": [*LINKS, "agg-1:spine"],
             "machines": dict.fromkeys(SWITCHES, remote.address) | {"spine": local.address}}
    start_graph(remote, "--machine", remote.address, "--no-wait", **graph)
    start_graph(local, "--machine", local.address, **graph)
    for link in ("tor-0:agg-1", "tor-1:agg-1"):
        remote.run("drain", link)
    wait_until(lambda: local.run("health", expected_status=None).returncode != 0)
    local.run("drain", "spine")


def test_partitioned_machine_without_a_tor_keeps_the_last_path(make_fabric: MakeFabric) -> None:
    fabrics = [make_fabric() for _ in LOOPBACK_ADDRESSES]
    switches = SWITCHES | {"spine-0": 0, "spine-1": 0}
    machines = {name: LOOPBACK_ADDRESSES[2 if name == "tor-1" else "spine" in name]
                for name in switches}
    uplinks = ["agg-0:spine-0", "agg-1:spine-1"]
    links = ["tor-0:agg-0", "tor-0:agg-1", *uplinks, "spine-0:tor-1", "spine-1:tor-1"]
    for fabric, address in zip(fabrics, LOOPBACK_ADDRESSES):
        fabric.base_port = fabrics[0].base_port
        start_graph(fabric, "--machine", address, "--no-wait", switches=switches, links=links,
                    machines=machines)
    # Each map must have every switch before the partition.
    for fabric, name in ((fabrics[0], "agg-0"), (fabrics[1], "spine-0")):
        wait_until(lambda: fabric.run("drain", name, expected_status=None).returncode == 0)
        fabric.run("undrain", name)
    for link in uplinks:
        fabrics[0].run("fault", "cut", link)
        wait_for_link_down(fabrics[1], *reversed(link.split(":")))
    results = [fabrics[0].run("drain", "agg-0", expected_status=None),
               apply_graph(fabrics[1], switches=switches, links=links[:-1], machines=machines,
                           expected_status=None)]
    assert any(result.returncode != 0 for result in results)


def test_apply_that_removes_racks_needs_the_same_majority_as_drain(make_fabric: MakeFabric) -> None:
    first, second, graph = start_graph_on_two_machines(make_fabric, "tor-0",
                                                       settings={"hold_timeout": "2s"})
    wait_until(lambda: first.run("drain", "tor-0:agg-0", expected_status=None).returncode == 0)
    first.run("undrain", "tor-0:agg-0")
    for name in ("agg-0", "agg-1"):
        second.run("fault", "cut", f"tor-0:{name}")
        wait_for_link_down(first, "tor-0", name)
    second.run("drain", "agg-0")
    result = apply_graph(first, links=[link for link in LINKS if link != "tor-0:agg-1"],
                         machines=graph["machines"], settings={"hold_timeout": "2s"},
                         expected_status=3)
    assert "reaches too few" in result.stderr


def test_drained_link_that_is_cut_is_a_partition(make_fabric: MakeFabric) -> None:
    local, remote = make_fabric(), make_fabric()
    remote.address, remote.base_port = LOOPBACK_ADDRESSES[1], local.base_port
    graph = {"switches": SWITCHES | {"spine": 0}, "links": [*LINKS, "agg-1:spine"],
             "machines": dict.fromkeys(SWITCHES, remote.address) | {"spine": local.address}}
    start_graph(remote, "--machine", remote.address, "--no-wait", **graph)
    start_graph(local, "--machine", local.address, **graph)
    for name in ("tor-0", "tor-1"):
        remote.run("drain", f"{name}:agg-1")
        remote.run("fault", "cut", f"{name}:agg-1")
        wait_for_link_down(remote, "agg-1", name)
    wait_until(lambda: "reaches too few" in local.run("drain", "spine",
                                                      expected_status=None).stderr)


def start_two_of_five_racks(make_fabric: MakeFabric) -> tuple[Fabric, Fabric, dict[str, Any]]:
    """The first machine has only tor-0 and tor-1. Also returns the graph."""
    local, remote = make_fabric(), make_fabric()
    remote.address, remote.base_port = LOOPBACK_ADDRESSES[1], local.base_port
    switches = SWITCHES | {"tor-2": 1, "tor-3": 1, "tor-4": 1}
    graph: dict[str, Any] = {
        "switches": switches, "settings": {"hold_timeout": "2s"},
        "links": [f"tor-{rack}:agg-{index}" for rack in range(5) for index in range(2)],
        "machines": (dict.fromkeys(switches, remote.address)
                     | dict.fromkeys(["tor-0", "tor-1"], local.address))}
    start_graph(local, "--machine", local.address, "--no-wait", **graph)
    start_graph(remote, "--machine", remote.address, **graph)
    wait_until(lambda: local.run("health", expected_status=None).returncode == 0)
    return local, remote, graph


def cut_links(fabric: Fabric, links: list[str]) -> None:
    for link in links:
        fabric.run("fault", "cut", link)
    for link in links:
        wait_for_link_down(fabric, *link.split(":"))


def test_side_with_all_racks_that_stay_needs_its_own_path(make_fabric: MakeFabric) -> None:
    local, remote, graph = start_two_of_five_racks(make_fabric)
    # If agg-1 is cut last, a ToR can flood an entry in which it is the last path.
    cut_links(local, sorted(LINKS, key=lambda link: link.endswith("agg-0")))
    for link in LINKS:
        wait_for_link_down(remote, *reversed(link.split(":")))
    remote.run("drain", "agg-1")
    result = apply_graph(local, expected_status=3, **graph | {
        "switches": {"tor-0": 1, "tor-1": 1, "agg-1": 0}, "links": ["tor-0:agg-1", "tor-1:agg-1"]})
    assert "reaches too few" in result.stderr
    own_links = ["tor-0:agg-2", "tor-1:agg-2"]
    apply_graph(local, **graph | {"switches": graph["switches"] | {"agg-2": 0},
                                  "links": graph["links"] + own_links})
    own_graph = graph | {"switches": {"tor-0": 1, "tor-1": 1, "agg-2": 0}, "links": own_links}
    assert "--force" in apply_graph(local, expected_status=3, **own_graph).stderr
    apply_graph(local, "--force", **own_graph)
    assert_delivery(local.connect_host(0), local.connect_host(1))


@pytest.mark.parametrize("is_tor_dead", [False, True])
def test_stale_entry_of_a_local_switch_hides_no_partition(make_fabric: MakeFabric,
                                                          is_tor_dead: bool) -> None:
    local, _, _ = start_two_of_five_racks(make_fabric)
    local.run("drain", "tor-0:agg-1")
    # The map of tor-1 keeps the drained link of tor-0 as healthy.
    cut_links(local, LINKS[2:])
    cut_links(local, LINKS[:2])
    if is_tor_dead:
        local.run("fault", "kill", "tor-0")
    assert "reaches too few" in local.run("drain", "tor-1:agg-1", expected_status=3).stderr


def start_with_stopped_remote_agg(make_fabric: MakeFabric,
                                  is_dead: bool) -> tuple[Fabric, Fabric, dict[str, Any]]:
    """agg-1, on the second machine with tor-0, is dead or cut off. tor-2:agg-0 is cut."""
    first, second, graph = start_graph_on_two_machines(make_fabric, "tor-1", "tor-2", "agg-0")
    # Each map must have every switch before the faults.
    for fabric, name in ((first, "agg-0"), (second, "agg-1")):
        wait_until(lambda: fabric.run("drain", name, expected_status=None).returncode == 0)
        fabric.run("undrain", name)
    wait_until(lambda: "agg-1" in first.run("show", "routes", "tor-2").stdout)
    if is_dead:
        second.run("fault", "kill", "agg-1")
    else:
        cut_links(second, [f"agg-1:tor-{rack}" for rack in range(3)])
    for fabric, name in ((second, "tor-0"), (first, "tor-1"), (first, "tor-2")):
        wait_for_link_down(fabric, name, "agg-1")
    cut_links(first, ["tor-2:agg-0"])
    return first, second, graph


@pytest.mark.parametrize("is_dead", [False, True])
def test_switch_that_cannot_flood_a_drain_is_not_drained(make_fabric: MakeFabric,
                                                         is_dead: bool) -> None:
    first, second, _ = start_with_stopped_remote_agg(make_fabric, is_dead)
    for target in ("agg-1", "tor-2:agg-1"):
        assert "announce the drain" in second.run("drain", target, expected_status=3).stderr
    first.run("fault", "heal", "tor-2:agg-0")
    wait_until(lambda: first.run("drain", "tor-2:agg-1", expected_status=None).returncode == 0)


def test_link_that_a_separated_switch_has_removed_is_no_path(make_fabric: MakeFabric) -> None:
    first, second, graph = start_with_stopped_remote_agg(make_fabric, is_dead=False)
    links = [link for link in graph["links"] if link != "tor-2:agg-1"]
    results = [apply_graph(second, expected_status=None, **graph | {"links": links}),
               first.run("drain", "tor-2:agg-0", expected_status=None)]
    assert any(result.returncode != 0 for result in results)


def remove_link(graph: dict[str, Any], link: str) -> dict[str, Any]:
    return graph | {"links": [other for other in graph["links"] if other != link]}


def test_link_that_another_machine_has_removed_is_no_path(make_fabric: MakeFabric) -> None:
    first, second, graph = start_graph_on_two_machines(make_fabric, "tor-1", "tor-2", "agg-0")
    wait_until(lambda: first.run("drain", "agg-0", expected_status=None).returncode == 0)
    first.run("undrain", "agg-0")
    apply_graph(second, **remove_link(graph, "tor-2:agg-1"))
    wait_for_link_down(first, "tor-2", "agg-1")
    cut_links(first, ["tor-2:agg-0"])
    assert "may have removed" in first.run("drain", "tor-2:agg-0", expected_status=3).stderr
    first.run("drain", "tor-1:agg-0")


def request_map(fabric: Fabric, owner: str) -> str:
    directory = Path(fabric.query("status")["directory"])
    label = json.loads((directory / f"{owner}.json").read_text())["label"]
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(str(directory / f"c{label}.sock"))
        connection.sendall(b'{"command": "inspect_map"}\n')
        return connection.makefile().readline()


def is_down_in_map(fabric: Fabric, owner: str, rack: int) -> bool:
    """Whether the map of the switch `owner` shows a link of the ToR of `rack` as down."""
    down_grade = 4
    entries = json.loads(request_map(fabric, owner))["switches"]
    return any(grade >= down_grade
               for entry in entries if entry["label"] == rack for grade in entry["links"][1::3])


def test_map_response_has_no_object_for_each_link(fabric: Fabric) -> None:
    """A switch forwards nothing while it builds them, and `large` has 98,304 link ends."""
    response = request_map(fabric, "tor-0-0")
    switch_count = len(json.loads(response)["switches"])
    assert switch_count > 1 and response.count("{") == 1 + switch_count


def test_link_of_a_stopped_machine_is_drained(make_fabric: MakeFabric) -> None:
    first, second, _ = start_graph_on_two_machines(make_fabric, "tor-1", "tor-2", "agg-0")
    wait_until(lambda: first.run("drain", "agg-0", expected_status=None).returncode == 0)
    first.run("undrain", "agg-0")
    cut_links(second, ["tor-0:agg-0"])
    for owner in ("tor-1", "tor-2", "agg-0"):
        wait_until(lambda: is_down_in_map(first, owner, rack=0))
    second.run("fault", "pause", "tor-0")
    second.run("fault", "pause", "agg-1")
    for source, destination in (("agg-0", "tor-0"), ("tor-1", "agg-1"), ("tor-2", "agg-1")):
        wait_for_link_down(first, source, destination)
    first.run("drain", "tor-0:agg-0")


def test_link_that_a_separated_tor_has_removed_is_no_path(make_fabric: MakeFabric) -> None:
    first, second, graph = start_graph_on_two_machines(make_fabric, "tor-0", "agg-0", "agg-1")
    for fabric, name in ((first, "tor-0:agg-0"), (second, "tor-1:agg-0")):
        wait_until(lambda: fabric.run("drain", name, expected_status=None).returncode == 0)
        fabric.run("undrain", name)
    cut_links(second, ["tor-2:agg-0", "tor-2:agg-1"])
    for name in ("agg-0", "agg-1"):
        wait_for_link_down(first, name, "tor-2")
    results = [apply_graph(second, expected_status=None, **remove_link(graph, "tor-2:agg-1")),
               first.run("drain", "tor-2:agg-0", expected_status=None)]
    assert any(result.returncode != 0 for result in results)


def test_apply_counts_on_no_link_that_a_separated_switch_has_removed(
        make_fabric: MakeFabric) -> None:
    first, second, graph = start_with_stopped_remote_agg(make_fabric, is_dead=False)
    results = [apply_graph(fabric, expected_status=None, **remove_link(graph, link))
               for fabric, link in ((second, "tor-2:agg-1"), (first, "tor-2:agg-0"))]
    assert any(result.returncode != 0 for result in results)


def test_smaller_side_removes_racks_only_by_force(make_fabric: MakeFabric) -> None:
    local, remote = make_fabric(), make_fabric()
    remote.address, remote.base_port = LOOPBACK_ADDRESSES[1], local.base_port
    graph: dict[str, Any] = {"settings": {"hold_timeout": "2s"},
                             "machines": (dict.fromkeys(SWITCHES, local.address)
                                          | dict.fromkeys(["tor-1", "tor-2"], remote.address))}
    start_graph(remote, "--machine", remote.address, "--no-wait", **THREE_RACKS, **graph)
    start_graph(local, "--machine", local.address, **THREE_RACKS, **graph)
    wait_until(lambda: local.run("drain", "agg-0", expected_status=None).returncode == 0)
    local.run("undrain", "agg-0")
    remote.run("down")
    # The other side may have drained tor-1:agg-0.
    result = apply_graph(local, "--timeout=10s", links=LINKS[:-1], expected_status=3, **graph)
    assert "reaches too few" in result.stderr
    # It may also count on the path through tor-2.
    assert "--force" in apply_graph(local, "--timeout=10s", expected_status=3, **graph).stderr
    apply_graph(local, "--timeout=10s", "--force", **graph)
