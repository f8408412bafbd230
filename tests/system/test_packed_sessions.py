"""Switches that are packed on few cores stay in one scheduler autogroup."""

import os
from collections.abc import Callable

from harness import Fabric


def test_replaced_switch_stays_in_the_shared_session(make_fabric: Callable[[], Fabric]) -> None:
    fabric = make_fabric()
    fabric.generate(preset="small")
    fabric.start("--no-wait", settings={"probe_period": "400ms"},
                 prefix=("taskset", "-c", str(max(os.sched_getaffinity(0)))))
    fabric.run("fault", "restart", "agg-0-0")
    assert len({os.getsid(row["pid"]) for row in fabric.query("status")["switches"]}) == 1
