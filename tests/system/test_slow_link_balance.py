"""`balance` on links that take longer than a probe period for one packet."""

from collections.abc import Callable

from flow_runs import HEADER, read_summary, write_file
from graph_fabric import SWITCHES, write_graph
from harness import Fabric


def test_balance_holds_after_a_restart_on_very_slow_links(
        make_fabric: Callable[[], Fabric]) -> None:
    fabric = make_fabric()
    write_graph(fabric, switches=SWITCHES | {"tor-0": 3, "tor-1": 3},
                settings={"probe_period": "30ms"},
                defaults={"link_rate": "300kbit", "host_link_rate": "20Mbit"})
    flows = write_file(fabric, "input.csv", HEADER + "".join(
        f"{host},0,{host},{host + 3},200000,,,,\n" for host in range(3)))
    faults = write_file(fabric, "faults.csv", "at_s,action,target,value\n1.5,restart,tor-0,\n")
    for seed in range(1, 9):
        fabric.run("simulate", fabric.topology, "--flows", flows, "--faults", faults,
                   "--seed", seed, "--output-dir", fabric.directory / str(seed),
                   expected_status=None)
        assert read_summary(fabric.directory / str(seed))["promises"]["balance"] != "fail", seed
