"""--all, with three machines on loopback addresses and a key. Pod N is on machine N."""

import json
import os
import re
import signal
from collections.abc import Callable
from typing import Any

import pytest
from harness import LOOPBACK_ADDRESSES, Fabric, assert_delivery, create_machines, wait_until


@pytest.fixture(name="machines")
def start_machines(make_fabric: Callable[[], Fabric]) -> list[Fabric]:
    machines = create_machines(make_fabric, LOOPBACK_ADDRESSES, pods=3)
    key = os.urandom(32)
    for machine in machines:
        (machine.directory / "test.key").write_bytes(key)
        (machine.directory / "test.key").chmod(0o600)
        text = re.sub(r"^key_file:.*\n", "", machine.topology.read_text(), flags=re.M)
        machine.topology.write_text(text + "key_file: test.key\n")
        machine.start("--machine", machine.address, "--no-wait")
    wait_until(lambda: query_all(machines[0], "health")["healthy"])
    return list(machines)


def query_all(machine: Fabric, *arguments: object) -> Any:
    return json.loads(machine.run(*arguments, "--all", "--json", expected_status=None).stdout)


def list_causes(machine: Fabric) -> dict[str, str]:
    return {row["switch"]: row["cause"] for row in query_all(machine, "health")["problems"]}


def select_fields(rows: list[dict[str, Any]], *keys: str) -> list[str]:
    return sorted(json.dumps([row[key] for key in keys]) for row in rows)


def test_all_equals_the_union_of_the_machines(machines: list[Fabric]) -> None:
    assert_delivery(machines[1].connect_host(4), machines[2].connect_host(8))
    machines[1].run("fault", "set-rate", "tor-1-0:agg-1-0", "7.5Mbit")
    machines[1].run("fault", "set-loss", "tor-1-1:agg-1-0", "0.001")
    machines[2].run("drain", "agg-2-1")
    for command, table, keys in [
            ("status", "switches", ["name", "pid", "state", "version", "address", "is_drained"]),
            ("status", "hosts", ["index", "ip", "is_connected"]),
            ("stats", "switches", ["name", "accepted", "delivered", "starts", "refused"]),
            ("stats", "links", ["from", "to", "rate_bps", "loss_fraction", "delay_s"]),
            ("stats", "hosts", ["host", "sent_frames", "received_bytes", "class_sent_packets"])]:
        document = query_all(machines[0], command)
        rows = [row for machine in machines for row in machine.query(command)[table]]
        assert select_fields(document[table], *keys) == select_fields(rows, *keys)
        assert document["unknown"] == []
    assert query_all(machines[0], "stats")["totals"]["delivered"] == 20

    local_rows = [row for machine in machines for row in machine.query("events")["events"]]
    rows = query_all(machines[0], "events")["events"]
    keys = ["source", "switch", "event", "details"]
    assert set(select_fields(rows, *keys)) >= set(select_fields(local_rows, *keys))
    assert [row["event"] for row in rows if row["source"] == "operator"] == [
        "set-rate", "set-loss", "drain"]
    assert {row["switch"] for row in query_all(machines[0], "events", "agg-2-1")["events"]} == {
        "agg-2-1"}

    top = query_all(machines[0], "top", "--links=999", "--hosts=999", "--interval=200ms")
    assert (len(top["links"]), len(top["hosts"])) == (48, 12)
    assert all(0 < row["load_fraction"] < 0.5 for row in top["links"] if row["from"] == "tor-2-0")
    assert "drained" in machines[0].run("graph", "--all", "--interval=100ms").stdout
    assert "drained" not in machines[0].run("graph", "--interval=100ms").stdout


def test_ping_and_trace_begin_and_end_on_other_machines(machines: list[Fabric]) -> None:
    result = query_all(machines[0], "ping")
    assert (result["sent"], result["answered"]) == (30, 30)
    assert query_all(machines[0], "ping", 4, 8)["answered"] == 2
    trace = query_all(machines[0], "trace", 4, 8)
    assert (trace["result"], trace["last_switch"], len(trace["hops"])) == ("reached", "tor-2-0", 4)


def test_stopped_switches_are_described_by_their_machine(machines: list[Fabric]) -> None:
    machines[1].run("fault", "kill", "tor-1-0")
    machines[2].run("fault", "pause", "agg-2-0")
    causes = list_causes(machines[0])
    assert (causes["tor-1-0"], causes["agg-2-0"]) == ("dead", "paused")
    assert "unknown" not in causes.values()
    assert "tor-1-0 was killed by `suvi fault kill`" in machines[0].run(
        "health", "--all", expected_status=3).stdout
    assert query_all(machines[0], "trace", 4, 8)["result"] == "dead"
    # An answer about a switch must not take that switch's lock.
    assert machines[1].get_switch("tor-1-1")["state"] == "running"


def test_silent_machine_is_unknown_and_never_healthy(machines: list[Fabric]) -> None:
    pids = {row["name"]: row["pid"] for row in machines[2].query("status")["switches"]}
    for pid in pids.values():
        os.kill(pid, signal.SIGSTOP)
    assert {name for name, cause in list_causes(machines[0]).items()
            if cause == "unknown"} == pids.keys()
    for command in ("status", "stats", "events", "top"):
        assert {row["switch"] for row in query_all(machines[0], command)["unknown"]} == pids.keys()
    assert f"unknown on machine {machines[2].address}" in machines[0].run("stats", "--all").stderr
    assert query_all(machines[0], "trace", 8, 0)["result"] == "unknown"
    machines[0].run("ping", "--all", "--timeout=300ms", expected_status=3)
    for pid in pids.values():
        os.kill(pid, signal.SIGCONT)
    wait_until(lambda: query_all(machines[0], "health")["healthy"])


def test_machine_with_another_key_gets_no_answer(machines: list[Fabric]) -> None:
    outsider = machines[2]
    outsider.stop()
    (outsider.directory / "test.key").write_bytes(os.urandom(32))
    outsider.start("--machine", outsider.address, "--no-wait")
    status = query_all(outsider, "status")
    assert {row["address"].split(":")[0] for row in status["switches"]} == {outsider.address}
    assert len(status["switches"]) + len(status["unknown"]) == 16
