"""How simulated fabrics divide their links among flows with different paths or classes."""

from pathlib import Path
from typing import Sequence

import pytest

from flow_runs import read_flows, read_summary
from test_report import simulate


def judge_balance(directory: Path, topology_text: str, flows: Sequence[str],
                  faults: Sequence[str]) -> str:
    """Returns the `balance` verdict. Each of `flows` ends with its rate_bps and dscp."""
    topology = directory / "topology.yaml"
    topology.write_text(topology_text)
    return read_summary(simulate(directory / "run", flows, faults, ["--set=wire_sample_interval=1"],
                                 topology, ",rate_bps,dscp"))["promises"]["balance"]


def format_pod(rack_count: int) -> str:
    return (f"clos: {{pods: 1, tors_per_pod: {rack_count}, aggs_per_pod: 2, spines_per_plane: 0,"
            " hosts_per_rack: 2, link_rate: 5Mbit}\nsettings: {probe_period: 20ms}\n")


@pytest.mark.parametrize("dscps", [(0, 0), pytest.param(("AF11", "AF41"), marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it leaves the balancing to the lower class"))])
def test_higher_class_leaves_a_link_that_a_lower_class_needs(tmp_path: Path, dscps) -> None:
    # The first flow has one path, and fills 81% of it. The second has two.
    flows = [f"pinned,0,0,4,3800000,3800000,{dscps[0]}",
             f"movable,0,1,2,2800000,2800000,{dscps[1]}"]
    assert judge_balance(tmp_path, format_pod(3), flows, ["0,cut,tor-0-2:agg-0-1,"]) == "pass"


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a rack learns its shares only while its own packets flow")
def test_short_flows_of_many_racks_avoid_a_full_link(tmp_path: Path) -> None:
    # One rack fills 87% of its only path to tor-0-0. The other 48 send 40% of a link in all.
    flows = ["pinned,0,2,0,6355000,4100000,"] + [
        f"f{index},{index * 0.255:.3f},{4 + 2 * index},1,60000,," for index in range(48)]
    assert judge_balance(tmp_path, format_pod(50), flows, ["0,cut,tor-0-1:agg-0-1,"]) != "fail"


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a detour takes only the map's cheapest paths")
def test_full_detour_overflows_to_a_degraded_one(tmp_path: Path) -> None:
    topology = (
        "defaults: {link_rate: 4Mbit}\n"
        "switches: [{name: left, hosts: 4}, {name: right, hosts: 4}, {name: clean},"
        " {name: degraded}]\n"
        "links: [{link: 'left:right', rate: 8Mbit}, left:clean, left:degraded, right:clean,"
        " right:degraded]\nsettings: {probe_period: 20ms, hold_timeout: 20s}\n")
    # 120% of one detour.
    flows = [f"f{host},0,{host},{4 + host},1400000,1120000," for host in range(4)]
    faults = ["0,set-loss,degraded:right,15%", "1.5,cut,left:right,"]
    assert judge_balance(tmp_path, topology, flows, faults) == "pass"


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a class earns a quantum of 4 KB before its first turn")
def test_small_packet_gets_its_minimum_share_of_a_slow_link(tmp_path: Path) -> None:
    topology = tmp_path / "topology.yaml"
    topology.write_text("defaults: {link_rate: 2Mbit}\nclasses: {bulk: {min_share: 1%}}\n"
                        "switches: [{name: t0, hosts: 2}, {name: t1, hosts: 2}]\nlinks: [t0:t1]\n")
    flows = ["training,0,0,2,1500000,AF41", "bulk,0.5,1,3,16,AF11"]
    directory = simulate(tmp_path / "run", flows, topology=topology, columns=",dscp")
    # Its record of about 90 bytes needs 36 ms at 1% of the link.
    assert float(read_flows(directory)["bulk"]["fct_s"]) < 0.5
