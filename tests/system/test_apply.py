"""`suvi apply`. bench/apply_under_load.py measures the gaps that hosts see."""

import contextlib
import os
import signal
import socket
import subprocess
import threading

import pytest

from graph_fabric import apply_graph, delay_reconfiguration, read_pid, start_graph
from harness import (LOOPBACK_ADDRESSES, assert_delivery, create_machines, format_settings,
                     wait_until)
from namespace_hosts import (REQUIRES_ROOT, add_namespaces, create_namespace, get_namespace, ping,
                             run_ip)
from numbered_traffic import PAYLOAD_SIZE, check_half_load
from tap_faults import read_link_speed

SHAPE = {"spines_per_plane": 1, "link_rate": "4Mbit"}
# Hosts 0 and 1 are in the first pod, and hosts 2 and 3 in the second.
LINE_SHAPE = SHAPE | {"tors_per_pod": 1, "aggs_per_pod": 1}
LONG_HOLD = {"hold_timeout": "60s"}


def apply_file(fabric, *options, settings=None, **keywords):
    return fabric.run("apply", fabric.topology, *format_settings(settings), *options, **keywords)


def edit_file(fabric, old, new):
    text = fabric.topology.read_text()
    assert old in text
    fabric.topology.write_text(text.replace(old, new, 1))


def list_pids(fabric):
    return {row["name"]: row["pid"] for row in fabric.query("status")["switches"]}


def wait_until_healthy(*machines):
    wait_until(lambda: all(machine.run("health", expected_status=None).returncode == 0
                           for machine in machines))


def connect_host(machines, index):
    return next(machine for machine in machines if any(
        row["index"] == index for row in machine.query("status")["hosts"])).connect_host(index)


def test_changes_a_loaded_fabric_without_loss(start_fabric):
    fabric = start_fabric(**SHAPE)
    hosts = [fabric.connect_host(index) for index in range(8)]
    fabric.run("fault", "set_delay", "tor-0-0:agg-0-1", "1ms")
    fabric.generate("--explicit", pods=3, **SHAPE)
    edit_file(fabric, "  - tor-0-0:agg-0-0\n", "")
    edit_file(fabric, "  - tor-1-1:agg-1-1\n", '  - {link: "tor-1-1:agg-1-1", rate: 3Mbit}\n')
    edit_file(fabric, "links:", "hosts: [{host: 8, prefixes: [10.1.0.0/16]}]\nlinks:")
    with check_half_load(fabric, hosts):
        output = apply_file(fabric, settings={"hold_timeout": "9s"}).stdout
    for line in ["+ switch tor-2-1", "- link agg-0-0:tor-0-0", "-> 3Mbit", "+ prefix 10.1.0.0/16",
                 "~ hold_timeout: 5s -> 9s"]:
        assert line in output
    wait_until_healthy(fabric)
    assert fabric.get_link("tor-1-1", "agg-1-1")["rate_bps"] == 3e6
    assert fabric.get_link("tor-0-0", "agg-0-1")["delay_s"] == 0.001
    assert [row["neighbor"] for row in fabric.query("show", "neighbors", "tor-0-0")["neighbors"]
            ] == ["agg-0-1"]
    assert "(removed)" in fabric.run("events", "tor-0-0").stdout
    new_host = fabric.connect_host(8)
    assert_delivery(new_host, hosts[0])
    hosts[0].send_udp("10.1.2.3", b"by prefix")
    assert new_host.receive_udp() == b"by prefix"
    wait_until(lambda: (totals := fabric.get_totals())["accepted"] == totals["confirmed"]
               == totals["delivered"])

    pids = list_pids(fabric)
    assert "no differences" in apply_file(fabric, settings={"hold_timeout": "9s"}).stdout
    assert list_pids(fabric) == pids


def test_machines_apply_one_at_a_time_and_restart_from_the_applied_file(make_fabric):
    addresses = LOOPBACK_ADDRESSES[:2]
    first, second = machines = create_machines(make_fabric, addresses, **SHAPE)
    first.start("--machine", first.address, "--no-wait")
    second.start("--machine", second.address)
    hosts = [connect_host(machines, index) for index in range(8)]
    for machine in machines:
        machine.generate(machines=",".join(addresses), base_port=first.base_port, pods=3, **SHAPE)
    with check_half_load(first, hosts):
        apply_file(second, "--machine", second.address)
        delivered_count = first.get_totals()["delivered"]
        wait_until(lambda: first.get_totals()["delivered"] > delivered_count + 100)
        assert "applied.yaml" in apply_file(first).stdout
    wait_until_healthy(*machines)
    assert_delivery(connect_host(machines, 11), hosts[0])
    second.stop()
    second.run("up", first.run_directory / "applied.yaml", "--machine", second.address)


def test_refusals_and_dry_run_change_nothing(fabric):
    pids = list_pids(fabric)
    sender, receiver = fabric.connect_host(0), fabric.connect_host(7)

    def assert_refusal(reason, *options, expected_status=3, **keywords):
        assert reason in apply_file(fabric, *options, expected_status=expected_status,
                                    **keywords).stderr

    assert_refusal("probe_period from 50ms to 60ms needs", settings={"probe_period": "60ms"})
    assert_refusal("--machine is", "--machine", LOOPBACK_ADDRESSES[1], expected_status=2)
    fabric.generate(hosts_per_rack=1)
    assert_refusal("renumber")
    fabric.generate(pods=1)
    assert_refusal("remove host 7")
    fabric.generate("--explicit")
    edit_file(fabric, "  - tor-0-0:agg-0-0\n", "")
    fabric.run("drain", "agg-0-1")
    assert_refusal("last working path")
    fabric.run("undrain", "agg-0-1")
    fabric.generate(pods=3)
    with socket.socket(type=socket.SOCK_DGRAM) as occupant:
        occupant.bind((fabric.address, fabric.base_port + len(pids)))
        assert_refusal("cannot bind")
    fabric.run("fault", "pause", "spine-0-0")
    assert_refusal("spine-0-0 is paused")
    fabric.run("fault", "resume", "spine-0-0")
    assert "+ switch agg-2-0" in apply_file(fabric, "--dry-run").stdout
    assert list_pids(fabric) == pids
    assert_delivery(sender, receiver)


def test_rates_prefixes_and_classes_change_in_the_running_processes(start_fabric):
    fabric = start_fabric("--explicit", **SHAPE)
    pids = list_pids(fabric)
    hosts = [fabric.connect_host(index) for index in range(8)]
    edit_file(fabric, "  - tor-1-1:agg-1-1\n",
              '  - {link: "tor-1-1:agg-1-1", rate: 3Mbit, delay: 1ms}\n')
    edit_file(fabric, "links:", "hosts: [{host: 7, prefixes: [10.1.0.0/16]}]\n"
                                "classes: {bulk: {dscp: [63]}}\nlinks:")
    assert "0 of them need a new process" in apply_file(fabric, "--dry-run").stdout
    with check_half_load(fabric, hosts):
        assert "~ class bulk" in apply_file(fabric).stdout
    assert list_pids(fabric) == pids
    link = fabric.get_link("tor-1-1", "agg-1-1")
    assert (link["rate_bps"], link["delay_s"]) == (3e6, 0.001)
    hosts[0].send_udp("10.1.2.3", b"by prefix")
    assert hosts[7].receive_udp() == b"by prefix"
    assert_applied(fabric)


def test_host_that_is_added_to_the_first_rack_gets_the_next_index(start_fabric):
    fabric = start_fabric("--explicit", **SHAPE)
    hosts = [fabric.connect_host(index) for index in range(8)]
    rows = fabric.query("status")["hosts"]
    edit_file(fabric, "name: tor-0-0, hosts: 2", "name: tor-0-0, hosts: 3")
    grown_text = fabric.topology.read_text()
    edit_file(fabric, "links:", "hosts: [{host: 7, name: storage}]\nlinks:")
    assert "`host_indexes: {2: 8}` for tor-0-0" in apply_file(fabric, expected_status=3).stderr
    fabric.topology.write_text(grown_text)
    with check_half_load(fabric, hosts):
        assert "applied.yaml" in apply_file(fabric).stdout
    assert fabric.query("status")["hosts"][:8] == rows
    new_host = fabric.connect_host(8)
    assert (new_host.host["switch"], new_host.ip) == ("tor-0-0", "198.18.0.4")
    assert_delivery(new_host, hosts[7])
    assert_delivery(hosts[2], new_host)

    applied_path = fabric.directory / "applied.yaml"
    applied_path.write_text((fabric.run_directory / "applied.yaml").read_text())
    flows_path = fabric.directory / "flows.csv"
    flows_path.write_text(fabric.run("workload", "permutation", "--topology", applied_path,
                                     "--duration=200ms").stdout)
    fabric.run("simulate", applied_path, "--flows", flows_path, "--output-dir",
               fabric.directory / "result")
    new_host.close()
    edit_file(fabric, "name: tor-0-0, hosts: 3", "name: tor-0-0, hosts: 2")
    wait_until(lambda: not fabric.query("status")["hosts"][8]["is_connected"])
    apply_file(fabric)
    assert fabric.query("status")["hosts"] == rows


def test_killed_apply_leaves_a_working_fabric_and_runs_again(start_fabric):
    fabric = start_fabric(**SHAPE)
    hosts = [fabric.connect_host(index) for index in range(8)]
    fabric.generate("--explicit", pods=3, **SHAPE)
    edit_file(fabric, "  - tor-0-0:agg-0-0\n", "")
    with check_half_load(fabric, hosts):
        with fabric.spawn("apply", fabric.topology, *format_settings(),
                          stdout=subprocess.PIPE) as process:
            assert any(line.endswith("reconfigured\n") for line in process.stdout)
            process.kill()
        for command in ["status", "stats", "events"]:
            fabric.run(command)
        # tor-0-0 still has this link at its earlier port.
        fabric.run("fault", "set_delay", "tor-0-0:agg-0-1", "1ms")
        assert "reconfigured" in apply_file(fabric).stdout
    assert fabric.get_link("tor-0-0", "agg-0-1")["delay_s"] == 0.001
    wait_until_healthy(fabric)
    assert_delivery(fabric.connect_host(11), hosts[0])


def test_previous_file_undoes_a_killed_apply(start_fabric):
    fabric = start_fabric("--explicit", **SHAPE)
    previous_text = fabric.topology.read_text()
    edit_file(fabric, "  - tor-0-0:agg-0-0\n", "")
    with fabric.spawn("apply", fabric.topology, *format_settings({"hold_timeout": "9s"}),
                      stdout=subprocess.PIPE) as process:
        assert any(line.endswith("reconfigured\n") for line in process.stdout)
        process.kill()
    fabric.topology.write_text(previous_text)
    apply_file(fabric)
    wait_until_healthy(fabric)
    assert not fabric.get_link("tor-0-0", "agg-0-0")["drained"]


def send_backlog(sender, receiver):
    """Sends more than the socket of `receiver` takes, and returns the payloads."""
    payloads = [index.to_bytes(PAYLOAD_SIZE, "big") for index in range(200)]
    for payload in payloads:
        sender.send_udp(receiver.ip, payload)
    return payloads


def test_rack_is_removed_only_after_its_packets_are_delivered(start_fabric):
    fabric = start_fabric(settings=LONG_HOLD, **LINE_SHAPE)
    pids = list_pids(fabric)
    sender, receiver = fabric.connect_host(2), fabric.connect_host(0)
    payloads = send_backlog(sender, receiver)
    sender.close()
    wait_until(lambda: "host_disconnected" in fabric.run("events", "tor-1-0").stdout)
    fabric.generate(pods=1, **LINE_SHAPE)
    assert "refusing to remove hosts" in apply_file(fabric, "--timeout=2s", settings=LONG_HOLD,
                                                    expected_status=3).stderr
    assert list_pids(fabric) == pids
    with fabric.spawn("apply", fabric.topology, *format_settings(LONG_HOLD),
                      stdout=subprocess.PIPE) as process:
        assert any("to reconfigure" in line for line in process.stdout)
        assert [receiver.receive_udp() for _ in payloads] == payloads
        assert "tor-1-0 stopped" in process.stdout.read()
    assert process.returncode == 0


def test_machine_removes_and_restores_a_remote_rack_beside_a_blocked_host(make_fabric):
    first, transit, second = fabrics = [make_fabric() for _ in LOOPBACK_ADDRESSES]
    machines = dict(zip(["tor-0", "agg-0", "tor-1"], LOOPBACK_ADDRESSES))
    graphs = {1: {"switches": {"tor-0": 1, "agg-0": 0}, "links": ["tor-0:agg-0"]},
              2: {"switches": {"tor-0": 1, "tor-1": 1, "agg-0": 0},
                  "links": ["tor-0:agg-0", "tor-1:agg-0"]}}
    for fabric, address in zip(fabrics, LOOPBACK_ADDRESSES):
        fabric.address, fabric.base_port = address, first.base_port
        start_graph(fabric, "--machine", address, "--no-wait", machines=machines, **graphs[2])
    wait_until(lambda: second.run("health", expected_status=None).returncode == 0)
    sender, receiver = second.connect_host(1), first.connect_host(0)
    payloads = send_backlog(sender, receiver)
    wait_until(lambda: first.query("stats")["hosts"][0]["blocked_writes"] > 0)
    for rack_count, graph in graphs.items():
        # A rack that is in use is removed at once only if the switches on the way lack it.
        transit.run("down")
        start_graph(transit, "--machine", transit.address, "--no-wait", machines=machines, **graph)
        apply_graph(first, machines=machines, **graph)
        # The ToR then delivers packets that it cannot acknowledge until the rack returns.
        for _ in range(first.get_totals()["delivered"] if rack_count == 1 else len(payloads)):
            assert receiver.receive_udp() == payloads.pop(0)
    assert_delivery(sender, receiver)


def assert_applied(fabric):
    first_line, *_, last_line = apply_file(fabric).stdout.splitlines()
    assert (first_line, last_line) == ("no differences", "0 local switches to reconfigure")


@pytest.mark.parametrize("failure", ["refusal", "crash", "SIGTERM"])
def test_apply_that_cannot_finish_rolls_back(start_fabric, failure):
    fabric = start_fabric(**SHAPE)
    pids = list_pids(fabric)
    pid_path = delay_reconfiguration(fabric, "agg-1-0")
    fabric.generate(pods=3, **SHAPE)
    with check_half_load(fabric), fabric.spawn(
            "apply", fabric.topology, *format_settings(), stdout=subprocess.PIPE,
            stderr=subprocess.PIPE) as process:
        successor_pid = read_pid(pid_path)
        if failure == "SIGTERM":
            process.terminate()
            pid_path.unlink()
        for pid in {"refusal": [successor_pid], "crash": [pids["agg-1-0"], successor_pid],
                    "SIGTERM": []}[failure]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        assert "previous topology again" in process.stderr.read() and process.wait() == 3
    wait_until_healthy(fabric)
    assert list_pids(fabric).keys() == pids.keys()
    fabric.generate(**SHAPE)
    assert_applied(fabric)


def test_apply_of_a_link_too_slow_for_probes_finishes_or_changes_nothing(start_fabric):
    fabric = start_fabric("--explicit", pods=1, **SHAPE)
    previous_text = fabric.topology.read_text()
    edit_file(fabric, "  - tor-0-0:agg-0-0\n", '  - {link: "tor-0-0:agg-0-0", rate: 1bit}\n')
    if apply_file(fabric, "--timeout=3s", expected_status=None, timeout=60).returncode != 0:
        fabric.topology.write_text(previous_text)
    assert_applied(fabric)


def test_previous_file_undoes_the_handover_that_a_killed_apply_has_left(start_fabric):
    fabric = start_fabric(**LINE_SHAPE)
    pid_path = delay_reconfiguration(fabric, "spine-0-0")
    pid = list_pids(fabric)["spine-0-0"]
    with fabric.spawn("apply", fabric.topology, *format_settings(LONG_HOLD)) as process:
        read_pid(pid_path)
        process.kill()
    threading.Timer(1, pid_path.unlink).start()
    apply_file(fabric)
    wait_until(lambda: list_pids(fabric)["spine-0-0"] != pid)
    assert "\n0 local switches" in apply_file(fabric, "--dry-run").stdout


@pytest.mark.parametrize("shape", [{"pods": 3}, {"pods": 1, "aggs_per_pod": 3}])
def test_any_file_follows_an_apply_that_was_killed_before_it_stopped_switches(start_fabric, shape):
    fabric = start_fabric(pods=2, **LINE_SHAPE)
    # `apply` then waits for 20 s, until the last packets have crossed this link.
    fabric.run("fault", "set-delay", "tor-1-0:agg-1-0", "10s")
    fabric.generate(pods=1, **LINE_SHAPE)
    with fabric.spawn("apply", fabric.topology, *format_settings()) as process:
        wait_until(lambda: "tor-1-0" not in list_pids(fabric))
        process.kill()
    # Either agg-1-0 stays at its UDP port, or the file gives that to a new switch.
    fabric.generate(**LINE_SHAPE | shape)
    assert ("agg-1-0 stopped" in apply_file(fabric).stdout) == (shape["pods"] == 1)
    assert_applied(fabric)
    assert {row["state"] for row in fabric.query("status")["switches"]} == {"running"}


def test_supervisor_follows_added_and_removed_switches(make_fabric):
    fabric = make_fabric()
    fabric.generate(pods=1, **LINE_SHAPE)
    with fabric.spawn("up", fabric.topology, "--foreground", *format_settings(),
                      stdout=subprocess.PIPE) as supervisor:
        try:
            supervisor.stdout.readline()
            fabric.run("fault", "kill", "spine-0-0")
            fabric.generate(pods=2, **LINE_SHAPE)
            apply_file(fabric)
            assert fabric.get_switch("spine-0-0")["state"] == "dead"
            fabric.run("restart", "spine-0-0")
            pid = list_pids(fabric)["agg-1-0"]
            os.kill(pid, signal.SIGKILL)
            wait_until(lambda: list_pids(fabric)["agg-1-0"] not in (pid, None, 0))
            wait_until_healthy(fabric)
            fabric.generate(pods=1, **LINE_SHAPE)
            assert "agg-1-0 stopped" in apply_file(fabric).stdout
            wait_until_healthy(fabric)
            assert not list((fabric.run_directory / "fabric").glob("*-1-0.*"))
        finally:
            supervisor.terminate()


@REQUIRES_ROOT
def test_namespaces_stay_and_reach_a_new_pod(start_fabric):
    fabric = start_fabric(**LINE_SHAPE)
    with create_namespace() as attached_namespace:
        add_namespaces(fabric, 0)
        fabric.run("netns", "add", 2, "--attach", attached_namespace)
        namespace = get_namespace(fabric, 0)
        configuration = run_ip(namespace, "route", "address show eth0 scope global")
        fabric.generate(pods=3, host_link_rate="8Mbit", **LINE_SHAPE)
        assert apply_file(fabric).stderr == ""
        assert run_ip(namespace, "route", "address show eth0 scope global") == (
            configuration.replace("198.18.0.0/23", "198.18.0.0/22"))
        wait_until(lambda: read_link_speed(namespace) == 8)
        [address] = add_namespaces(fabric, 4)
        for host in (0, 2):
            ping(fabric, host, address)
