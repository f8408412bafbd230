"""Merges the records of machine_record.py, and checks them against docs/guarantees.md."""

import dataclasses

from . import checks
from .checks import require
from .fabric import CRASH_ACTIONS, CRASH_REASONS
from .machine_record import RemoteHost, list_flow_specifications
from .packets import Flow

SWITCH_REPAIRS = ("restart", "wipe", "resume")
REPAIR_ACTIONS = {"kill": ("restart", "wipe"), "pause": SWITCH_REPAIRS,
                  "cut": ("heal",), "cut-one-way": ("heal",)}


@dataclasses.dataclass
class Outage:
    """Directed links that lead to a dead hop, from `begin_s` at the latest until `end_s`."""

    description: str
    links: set
    begin_s: float
    end_s: float


def merge_flows(records):
    tors = {host["ip"]: host["tor"] for record in records for host in record["hosts"]}
    hosts = [RemoteHost(ip, tors.get(ip)) for ip in records[0]["plan"]["host_ips"]]
    flows = [Flow(index, *specification)
             for index, specification in enumerate(list_flow_specifications(hosts))]
    for record in records:
        for index, sent_count, received_sequences in record["flows"]:
            flows[index].sent_count += sent_count
            flows[index].received_sequences += received_sequences
    for flow in flows:
        if flow.source.tor is None:
            flow.sent_count = max(flow.received_sequences, default=-1) + 1
    return flows


def list_lossy_switches(fault_rows, hold_timeout_s):
    """Returns the switches that are wiped, or that are dead for `hold_timeout_s`."""
    return {row["target"] for index, row in enumerate(fault_rows)
            if row["action"] == "wipe" or row["action"] == "kill" and not any(
                later["target"] == row["target"] and later["action"] == "restart"
                and later["at_s"] - row["at_s"] < hold_timeout_s for later in fault_rows[index:])}


def check_packets(records, flows, hold_timeout_s):
    """Checks order, loss and accounting. A ToR that recovers loses no packet."""
    fault_rows = records[0]["plan"]["faults"]
    crashed_switches = {row["target"] for row in fault_rows if row["action"] in CRASH_ACTIONS}
    lossy_switches = list_lossy_switches(fault_rows, hold_timeout_s)
    switches = [switch for record in records for switch in record["switches"]]

    def may_lose(flow):
        return any(host.tor is None or host.tor in lossy_switches
                   for host in (flow.source, flow.destination))

    for flow in flows:
        checks.check_flow_order(flow)
    for host in (host for record in records for host in record["hosts"]):
        checks.check_foreign_packets(host["ip"], host["foreign_count"])
        require(host["unsent_count"] == 0, f"progress: not drained at the end: {host}")
    for switch in switches:
        require(switch["in_custody"] == 0, f"progress: not drained at the end: {switch}")
    checks.check_loss(flows, may_lose)
    allowed_reasons = (*CRASH_REASONS, "hold_timeout") if any(map(may_lose, flows)) else ()
    if any(flow.destination.tor is None for flow in flows):
        # If the lost machine's ToRs start again, their ports have no clients.
        allowed_reasons += ("host_disconnected",)
    checks.check_accounting(switches, flows, crashed_switches, allowed_reasons)


def list_fault_outages(records):
    plan = records[0]["plan"]
    links = {tuple(link) for record in records for link in record["links"]}
    outages = []
    for index, row in enumerate(plan["faults"]):
        times = [fault["end_s"] for record in records for fault in record["applied_faults"]
                 if fault["index"] == index]
        if row["action"] not in REPAIR_ACTIONS or not times:
            continue
        names = set(row["target"].split(":"))
        end_s = next((later["at_s"] for later in plan["faults"][index + 1:]
                      if set(later["target"].split(":")) == names
                      and later["action"] in REPAIR_ACTIONS[row["action"]]), plan["duration_s"])
        outages.append(Outage(f"{row['action']} {row['target']}",
                              {link for link in links if names in ({link[1]}, set(link))},
                              min(times), end_s))
    return outages


def build_machine_outage(records, machine, begin_at, end_at):
    """`begin_at` and `end_at` are Unix times. `machine` may be the one that left no record."""
    machines = {switch["name"]: record["machine"] for record in records
                for switch in record["switches"]}
    has_record = machine in machines.values()
    links = {(sender, receiver) for record in records for sender, receiver in record["links"]
             if record["machine"] != machine
             and machines.get(receiver) == (machine if has_record else None)}
    start_at = records[0]["plan"]["start_at"]
    return Outage(f"outage of {machine}", links, begin_at - start_at, end_at - start_at)


def check_failover(records, outage, clock_error_s):
    """Returns the number of links that had carried data, and were sampled during the outage."""
    begin_s = outage.begin_s + 10 * records[0]["plan"]["probe_period_s"] + clock_error_s
    link_count = 0
    for record in records:
        samples = [counts for sample_begin_s, sample_end_s, counts in record["samples"]
                   if begin_s <= sample_begin_s and sample_end_s <= outage.end_s - clock_error_s]
        for index, link in enumerate(record["links"]):
            if tuple(link) in outage.links and len(samples) > 1:
                packet_count = samples[-1][index] - samples[0][index]
                require(packet_count == 0,
                        f"failover: {packet_count} data packets on {link}, over 10 periods after "
                        f"{outage.description} at {outage.begin_s:.3f} s")
                link_count += samples[0][index] > record["samples"][0][2][index]
    return link_count


def check_records(records, lost_machine=None, machine_outages=(), clock_error_s=0.0,
                  hold_timeout_s=5.0):
    """Raises Violation, or returns a line of figures.

    Raises ValueError unless `records` are those of one run, from all machines but `lost_machine`.
    """
    machines = [record["machine"] for record in records]
    if len(set(machines)) < len(machines) or any(
            record["plan"] != records[0]["plan"] for record in records):
        raise ValueError(f"the records of {machines} repeat a machine, or have different options")
    flows = merge_flows(records)
    unrecorded_ips = {flow.source.ip for flow in flows if flow.source.tor is None}
    if unrecorded_ips and not lost_machine:
        raise ValueError(f"no record has the hosts {sorted(unrecorded_ips)}")
    if unknown_machines := {outage[0] for outage in machine_outages} - {*machines, lost_machine}:
        raise ValueError(f"no record is from {sorted(unknown_machines)}")
    check_packets(records, flows, hold_timeout_s)
    outages = list_fault_outages(records) + [build_machine_outage(records, *outage)
                                             for outage in machine_outages]
    link_counts = [check_failover(records, outage, clock_error_s) for outage in outages]
    recorded_flows = [flow for flow in flows if flow.source.tor and flow.destination.tor]
    return (f"{len(records)} machines, {sum(flow.sent_count for flow in recorded_flows)} packets, "
            f"{sum(flow.count_missing() for flow in recorded_flows)} missing; failover checked on "
            f"{sum(link_counts)} links in {sum(map(bool, link_counts))} of {len(outages)} outages")
