"""Lists the scenarios, and runs one on a fabric of its own."""

import random

from .checks import Violation
from .crash_scenarios import CRASH_SCENARIOS
from .fabric import start_fabric
from .hosts import Traffic
from .maintenance_scenarios import MAINTENANCE_SCENARIOS
from .port_scenarios import PORT_SCENARIOS
from .scenarios import FAULT_SCENARIOS
from .tap_scenarios import TAP_SCENARIOS
from .timing_scenarios import TIMING_SCENARIOS
from .trial import TORS, Trial
from .underlay_scenarios import UNDERLAY_SCENARIOS

SCENARIOS = {function.__name__.removeprefix("run_"): function for function in (
    *FAULT_SCENARIOS, *TIMING_SCENARIOS, *PORT_SCENARIOS, *MAINTENANCE_SCENARIOS,
    *CRASH_SCENARIOS, *UNDERLAY_SCENARIOS, *TAP_SCENARIOS)}


def list_attached_tors(scenario_name, fabric):
    """A `pod_*` scenario uses every rack of pod 0, and twice as many from all the other pods."""
    if not scenario_name.startswith("pod_"):
        return TORS
    tors = sorted({host["switch"] for host in fabric.status["hosts"]},
                  key=lambda tor: [int(index) for index in tor.split("-")[:0:-1]])
    pod_tors = [tor for tor in tors if tor.startswith("tor-0-")]
    return pod_tors + [tor for tor in tors if tor not in pod_tors][:2 * len(pod_tors)]


def format_losses(fabric):
    totals = fabric.get_stats()["totals"]
    return ", ".join([f"in_custody={totals['in_custody']}"] + [
        f"{counter}.{reason}={count}" for counter in ("dropped", "unconfirmed", "discarded")
        for reason, count in totals[counter].items() if count])


def run_scenario(name, suvi, generate_arguments, settings, *, duration_s, seed, hold_timeout_s):
    """Runs one scenario on a new fabric, and returns a line of figures."""
    scenario = SCENARIOS[name]
    settings = {**getattr(scenario, "settings", {}), **settings,
                "hold_timeout": f"{hold_timeout_s}s"}
    arguments = [*generate_arguments, *(f"--set={key}={value}" for key, value in settings.items())]
    with getattr(scenario, "start_fabric", start_fabric)(suvi, arguments) as fabric:
        descriptions = [host for tor in list_attached_tors(name, fabric) for host in
                        [host for host in fabric.status["hosts"] if host["switch"] == tor][:2]]
        with Traffic(descriptions) as traffic:
            try:
                note = scenario(Trial(fabric, traffic, random.Random(seed), duration_s,
                                      fabric.link_rates["tor-0-0", "agg-0-0"], hold_timeout_s))
            except Violation as violation:
                raise Violation(f"{violation}; {format_losses(fabric)}") from violation
        flows = traffic.flows
        return (f"{sum(flow.sent_count for flow in flows)} packets, "
                f"{sum(flow.count_missing() for flow in flows)} missing, "
                f"{len(fabric.fault_log)} faults and repairs, longest delivery gap "
                f"{max(flow.longest_gap_s for flow in flows):.2f} s{'; ' + note if note else ''}")
