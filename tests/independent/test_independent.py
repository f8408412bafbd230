"""The quick form of the black-box check, and proof that its verdicts can fail."""

import ipaddress
import os
from pathlib import Path

import pytest

from .checks import Violation
from .fabric import Fabric
from .runner import run_scenario

SUVI = Path(os.environ.get("SUVI", Path(__file__).parents[2] / "build/bin/suvi")).resolve()
SHAPE = ("--pods 3 --tors-per-pod 2 --aggs-per-pod 2 --spines-per-plane 2 --hosts-per-rack 2 "
         "--base-port 19000").split()
# Only `failover` asserts that something happens in time, so it gets the longest probe period.
PROBE_PERIODS = {"failover": "70ms"}
QUICK_SCENARIOS = ("transit_faults", "tor_crashes", "short_pause", "failover", "full_table",
                   "lone_flow", "reconnections", "absent_hosts", "bad_frames", "overload",
                   "paused_handovers", "damaged_sealed_links", "wire_bound", "kills")
IPV6_SCENARIOS = ("transit_faults", "tor_crashes", "absent_hosts", "paused_handovers")
IPV6_OPTIONS = ("--network6", "fd00:5::/48")
# Deaths must stay below hold_timeout, also on a machine that stalls.
HOLD_TIMEOUTS_S = {"tor_crashes": 60, "kills": 60}


def run_quick_scenario(name, link_rate="2Mbit", options=(), **settings):
    # Each test process has its own loopback address, so parallel runs share no UDP endpoint.
    address = str(ipaddress.IPv4Address("127.64.0.0") + os.getpid())
    settings = {"probe_period": PROBE_PERIODS.get(name, "20ms"), **settings}
    arguments = [*SHAPE, "--link-rate", link_rate, "--machines", address, *options]
    return run_scenario(name, SUVI, arguments, settings, duration_s=1, seed=1,
                        hold_timeout_s=HOLD_TIMEOUTS_S.get(name, 1.5))


@pytest.mark.parametrize("name", QUICK_SCENARIOS)
def test_scenario_keeps_the_promises(name):
    run_quick_scenario(name)


@pytest.mark.parametrize("name", IPV6_SCENARIOS)
def test_scenario_keeps_the_promises_for_ipv6(name):
    run_quick_scenario(name, options=IPV6_OPTIONS)


def test_reads_within_one_large_write_count_as_progress():
    # Each batch writes 16 frames to the socket at once.
    run_quick_scenario("trickle_reader", link_rate="40Mbit", batch_interval="5ms")


def test_order_fails_without_resequencing():
    with pytest.raises(Violation, match="^order"):
        run_quick_scenario("elephant_faults", unsafe_disable_ordering="true")


@pytest.mark.parametrize("pattern", ["custody", "*.input"])
def test_order_fails_if_a_killed_tor_loses_a_file(monkeypatch, pattern):
    inject_fault = Fabric.inject_fault

    def delete_files_and_restart(fabric, action, target):
        inject_fault(fabric, "kill", target)
        for path in Path(fabric.status["directory"]).glob(f"{target}.{pattern}"):
            path.unlink()
        inject_fault(fabric, action, target)

    monkeypatch.setattr(Fabric, "inject_fault", delete_files_and_restart)
    with pytest.raises(Violation, match="^order"):
        run_quick_scenario("kills")


def test_balance_fails_under_static_hashing():
    with pytest.raises(Violation, match="^balance"):
        run_quick_scenario("lone_flow", policy="ecmp")
