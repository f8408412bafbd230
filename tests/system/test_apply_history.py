"""Nothing of an earlier topology file outlasts `suvi apply` unless the manual says so."""

from collections.abc import Callable

from graph_fabric import LINKS, SWITCHES, THREE_RACKS, apply_graph, start_graph
from harness import Fabric


def test_new_rack_has_no_events_of_a_removed_one(make_fabric: Callable[[], Fabric]) -> None:
    fabric = start_graph(make_fabric(), **THREE_RACKS)
    fabric.run("fault", "wipe", "tor-2")
    assert "wipe" in fabric.run("events", "tor-2").stdout
    apply_graph(fabric)
    apply_graph(fabric, switches=SWITCHES | {"tor-new": 1}, links=[*LINKS, "tor-new:agg-0"])
    assert "wipe" not in fabric.run("events", "tor-new").stdout


def test_max_probe_period_returns_to_auto(make_fabric: Callable[[], Fabric]) -> None:
    fabric = start_graph(make_fabric(), settings={"max_probe_period": "0s"})
    assert "~ max_probe_period: 0s -> " in apply_graph(fabric).stdout
    assert "no differences" in apply_graph(fabric).stdout
