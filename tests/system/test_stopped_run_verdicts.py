"""The verdicts of a `run` that is stopped for longer than hold_timeout."""

import signal
from collections.abc import Callable

from flow_runs import HEADER, read_summary, write_file
from graph_fabric import start_graph
from harness import Fabric, wait_until


def test_stall_of_the_hosts_leaves_their_losses_undecided(make_fabric: Callable[[], Fabric]) -> None:
    fabric = make_fabric()
    start_graph(
        fabric,
        settings={"probe_period": "30ms", "hold_timeout": "1s"},
        defaults={"link_rate": "1Mbit", "host_link_rate": "10Mbit"},
    )
    flows = write_file(fabric, "input.csv", HEADER + "a,0,0,1,700000,,,,\n")
    process = fabric.spawn("run", "--flows", flows, "--output-dir", fabric.directory)
    try:
        wait_until(lambda: fabric.get_totals()["accepted"] >= 100)
        process.send_signal(signal.SIGSTOP)
        wait_until(lambda: fabric.get_totals()["unconfirmed"]["hold_timeout"] > 0)
        process.send_signal(signal.SIGCONT)
        process.wait(timeout=40)
    finally:
        process.kill()
    promises = read_summary(fabric.directory)["promises"]
    assert (promises["order"], promises["accounting"]) == ("not_exercised", "not_exercised")
