"""Finding a hung switch or an impaired link, without knowing what was injected."""

import json
import os
import socket

import pytest

from harness import wait_until


def list_warnings(fabric):
    return {(row["cause"], row["switch"], row["neighbor"]) for row in json.loads(
        fabric.run("health", "--json", expected_status=None).stdout)["warnings"]}


def test_health_reports_a_switch_that_hangs(fabric):
    # The ToR blocks in open(2) when it reads this port's TAP record.
    directory = fabric.run_directory / "fabric"
    os.mkfifo(directory / "h0.tap")
    try:
        with socket.socket(socket.AF_UNIX) as control:
            control.connect(str(directory.resolve() / "c0.sock"))
            control.sendall(b'{"command": "reload_tap", "host_port": 0}\n')
            problem = wait_until(lambda: [
                row for row in json.loads(fabric.run(
                    "health", "--json", expected_status=None).stdout)["problems"][:1]
                if row["cause"] == "unresponsive"])[0]
        assert problem["switch"] == "tor-0-0"
        fabric.run("health", expected_status=3)
    finally:
        (directory / "h0.tap").unlink()


@pytest.mark.parametrize("action, value", [("set-loss", "15%"), ("set-delay", "40ms"),
                                           ("set-rate", "1Mbit")])
def test_health_warns_of_an_impaired_link(fabric, action, value):
    fabric.run("fault", action, "agg-0-1:spine-1-0", value)
    wait_until(lambda: list_warnings(fabric) == {("link_degraded", "agg-0-1", "spine-1-0"),
                                                 ("link_degraded", "spine-1-0", "agg-0-1")}, 90)
    wait_until(lambda: fabric.run("health", expected_status=None).returncode == 0)


def test_health_warns_of_drains(fabric):
    fabric.run("drain", "spine-0-0")
    fabric.run("drain", "tor-0-0:agg-0-1")
    assert list_warnings(fabric) >= {("drained", "spine-0-0", None),
                                     ("drained", "tor-0-0", "agg-0-1")}
    assert "warning: spine-0-0 is drained" in fabric.run("health").stdout


def test_each_link_table_shows_the_round_trip(fabric):
    fabric.run("fault", "set-delay", "agg-0-1:spine-1-0", "40ms")
    wait_until(lambda: fabric.get_link("agg-0-1", "spine-1-0")["round_trip_s"] > 0.07)
    wait_until(lambda: 0 < fabric.get_link("agg-0-1", "spine-1-1")["round_trip_s"] < 0.03)
    [neighbor] = [row for row in fabric.query("show", "neighbors", "agg-0-1")["neighbors"]
                  if row["neighbor"] == "spine-1-0"]
    [link] = [row for row in fabric.query("top", "--links=100", "--interval=10ms")["links"]
              if (row["from"], row["to"]) == ("agg-0-1", "spine-1-0")]
    assert min(neighbor["round_trip_s"], link["round_trip_s"]) > 0.07
