"""Runs one machine's hosts and faults, and records them for machine_verdict.py."""

import csv
import dataclasses
import threading
import time

from .hosts import Traffic
from .packets import PROTOCOLS

COUNTERS = ("accepted", "confirmed", "delivered", "dropped", "unconfirmed", "refused")
SAMPLE_INTERVAL_S = 0.02


@dataclasses.dataclass
class RemoteHost:
    """A host whose port is not attached in this process. `tor` is None if it is unknown."""

    ip: str
    tor: str | None = None
    flows: list = dataclasses.field(default_factory=list)
    ip6 = None

    def __str__(self):
        return f"host {self.ip} ({self.tor or 'no record'})"


def list_flow_specifications(hosts):
    """Returns each flow's source, destination and kind, in the same order on every machine.

    Hosts at even indexes send every kind to every host. The others send one elephant each.
    """
    kinds = list(PROTOCOLS)
    mice = [(source, destination, kind) for source in hosts[::2] for kind in kinds
            for destination in hosts if destination is not source]
    elephants = [(hosts[index], hosts[(index + len(hosts) // 2) % len(hosts)],
                  kinds[index % len(kinds)]) for index in range(1, len(hosts), 2)]
    return mice + elephants


def read_fault_rows(path):
    with open(path, newline="") as file:
        rows = [{**row, "at_s": float(row["at_s"])} for row in csv.DictReader(file)]
    return sorted(rows, key=lambda row: row["at_s"])


def subtract_counters(after, before):
    if isinstance(after, dict):
        return {key: subtract_counters(value, before[key]) for key, value in after.items()}
    return after - before


class Recorder:
    """Times are seconds from `start_at`, on the monotonic clock, so a clock step has no effect."""

    def __init__(self, fabric, start_at):
        self.fabric = fabric
        self.start_at = start_at
        self.start_time = time.monotonic() + start_at - time.time()
        self.local_switches = {switch["name"] for switch in fabric.status["switches"]}
        self.applied_faults = []
        self.samples = []

    def get_time(self):
        return time.monotonic() - self.start_time

    def sleep_until(self, time_s):
        time.sleep(max(0, time_s - self.get_time()))

    def apply_faults(self, rows):
        for index, row in enumerate(rows):
            if not self.local_switches.isdisjoint(row["target"].split(":")):
                self.sleep_until(row["at_s"])
                self.fabric.inject_fault(row["action"], row["target"],
                                         *filter(None, [row.get("value")]))
                self.applied_faults.append({"index": index, "end_s": self.get_time()})

    def sample_links(self, end_s):
        """Records each link's `tx_data_packets`, between two readings of the clock."""
        while (begin_s := self.get_time()) < end_s:
            counts = [link["tx_data_packets"] for link in self.fabric.get_stats()["links"]]
            self.samples.append((begin_s, self.get_time(), counts))
            time.sleep(SAMPLE_INTERVAL_S)

    def record_run(self, host_ips, rate_bps, duration_s, drain_s, fault_rows):
        """Sends for `duration_s`, receives for `drain_s` more, and returns the record."""
        initial_switches = self.fabric.get_stats()["switches"]
        descriptions = [host for host in self.fabric.status["hosts"] if host["ip"] in host_ips]
        with Traffic(descriptions) as traffic:
            # Each machine must derive the same flows, and knows only the others' IPv4 addresses.
            for host in traffic.hosts:
                host.ip6 = None
            local_hosts = {host.ip: host for host in traffic.hosts}
            hosts = [local_hosts.get(ip) or RemoteHost(ip) for ip in host_ips]
            for specification in list_flow_specifications(hosts):
                traffic.add_flow(*specification)
            self.sleep_until(0)
            traffic.set_rate(rate_bps)
            sampler = threading.Thread(target=self.sample_links, args=(duration_s,))
            sampler.start()
            self.apply_faults(fault_rows)
            sampler.join()
            traffic.set_rate(0)
            self.sleep_until(duration_s + drain_s)
        switches = [{"name": after["name"], "in_custody": after["in_custody"],
                     **subtract_counters({key: after[key] for key in COUNTERS}, before)}
                    for after, before in zip(self.fabric.get_stats()["switches"], initial_switches)]
        return {
            "plan": {"start_at": self.start_at, "host_ips": host_ips, "faults": fault_rows,
                     "duration_s": duration_s, "probe_period_s": self.fabric.probe_period_s},
            "machine": self.fabric.status["switches"][0]["address"].rsplit(":", 1)[0],
            "hosts": [{"ip": host.ip, "tor": host.tor, "unsent_count": len(host.send_queue),
                       "foreign_count": host.count_foreign_packets()} for host in traffic.hosts],
            "flows": [(flow.index, flow.sent_count, flow.received_sequences)
                      for flow in traffic.flows if flow.sent_count or flow.received_sequences],
            "switches": switches, "applied_faults": self.applied_faults,
            "links": list(self.fabric.link_rates), "samples": self.samples}
