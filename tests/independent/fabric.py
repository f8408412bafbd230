"""A running fabric, driven only through the `suvi` command, and a graph model of its paths."""

import collections
import contextlib
import dataclasses
import json
import subprocess
import tempfile
import time
from pathlib import Path

CRASH_ACTIONS = ("kill", "restart", "wipe")
CRASH_REASONS = ("ingress_crash", "egress_restart")
TOPOLOGY_FILE = "fabric.yaml"


@dataclasses.dataclass
class LossyOutage:
    """A death of `tor` that may cost more than its unread frames, counted under `reasons`.

    Without `reasons`, it lost only its input files, and so no packet that it had accepted.
    """

    tor: str
    death_time: float
    start_time: float
    reasons: tuple


class Fabric:
    def __init__(self, suvi, directory):
        self.suvi = suvi
        self.directory = directory
        self.status = json.loads(self.run_command("status", "--json"))
        self.probe_period_s = self.status["probe_period_s"]
        self.link_rates = {(link["from"], link["to"]): link["rate_bps"]
                           for link in self.get_stats()["links"]}
        self.fault_log = []
        self.crashed_switches = set()
        self.lossy_outages = []
        self.failure_times = {}
        self.failed_switches = set()
        self.failed_links = set()

    def format_command(self, *arguments):
        options = ("--run-dir", self.directory) if self.directory else ()
        return [str(part) for part in (self.suvi, *arguments, *options)]

    def run_command(self, *arguments):
        return subprocess.run(self.format_command(*arguments), check=True, text=True,
                              stdout=subprocess.PIPE, timeout=120).stdout

    def run_command_in_host(self, host_index, *arguments):
        return subprocess.check_output(
            [*self.format_command("netns", "exec"), str(host_index), *arguments], text=True,
            timeout=120)

    def get_stats(self):
        return json.loads(self.run_command("stats", "--json"))

    def get_switch_stats(self, name):
        return next(switch for switch in self.get_stats()["switches"] if switch["name"] == name)

    def get_switch_status(self, name):
        switches = json.loads(self.run_command("status", "--json"))["switches"]
        return next(switch for switch in switches if switch["name"] == name)

    def sleep_periods(self, period_count):
        time.sleep(period_count * self.probe_period_s)

    def record_lossy_outage(self, tor, death_time, reasons):
        """Call right after the start of `tor`."""
        self.lossy_outages.append(LossyOutage(tor, death_time, time.monotonic(), reasons))

    def inject_fault(self, action, target, *value):
        if target not in self.failed_switches:
            self.failure_times[target] = time.monotonic()
        self.run_command("fault", action, target, *value)
        if action == "wipe" and target.startswith("tor"):
            self.record_lossy_outage(target, self.failure_times[target], CRASH_REASONS)
        self.fault_log.append((time.monotonic(), action, target, *value))
        if action in CRASH_ACTIONS:
            self.crashed_switches.add(target)
        if action in ("kill", "pause"):
            self.failed_switches.add(target)
        elif action in ("restart", "wipe", "resume"):
            self.failed_switches.discard(target)
        elif action in ("cut", "cut-one-way"):
            self.failed_links.add(frozenset(target.split(":")))
        elif action == "heal":
            self.failed_links.discard(frozenset(target.split(":")))

    def list_live_links(self):
        return {link for link in self.link_rates
                if frozenset(link) not in self.failed_links
                and self.failed_switches.isdisjoint(link)}

    def measure_links(self, counter, period_count):
        """Returns each link's increase of `counter` per second, over `period_count` periods."""
        def read_counters():
            return time.monotonic(), {(link["from"], link["to"]): link[counter]
                                      for link in self.get_stats()["links"]}

        start_time, before = read_counters()
        self.sleep_periods(period_count)
        end_time, after = read_counters()
        return {link: (after[link] - before[link]) / (end_time - start_time) for link in after}


def compute_distances(links, source):
    neighbors = collections.defaultdict(list)
    for sender, receiver in links:
        neighbors[sender].append(receiver)
    distances = {source: 0}
    queue = [source]
    for switch in queue:
        for neighbor in neighbors[switch]:
            if neighbor not in distances:
                distances[neighbor] = distances[switch] + 1
                queue.append(neighbor)
    return distances


def list_shortest_path_links(links, source, destination):
    """Returns the directed links on any shortest path; `links` must be symmetric."""
    forward, backward = compute_distances(links, source), compute_distances(links, destination)
    return {(sender, receiver) for sender, receiver in links
            if sender in forward and receiver in backward
            and forward[sender] + 1 + backward[receiver] == forward[destination]}


def generate_topology(suvi, generate_arguments):
    return subprocess.check_output([suvi, "generate", *generate_arguments], text=True, timeout=60)


@contextlib.contextmanager
def prepare_machine(suvi, topology_text):
    """Yields a run directory with a topology file, and the command that starts its fabric."""
    with tempfile.TemporaryDirectory(prefix="suvi-independent-") as directory:
        topology = Path(directory) / TOPOLOGY_FILE
        topology.write_text(topology_text)
        try:
            yield Path(directory), [suvi, "up", topology, "--run-dir", directory]
        finally:
            subprocess.run([suvi, "down", "--run-dir", directory], check=True,
                           stdout=subprocess.DEVNULL, timeout=120)


@contextlib.contextmanager
def start_fabric(suvi, generate_arguments):
    with prepare_machine(suvi, generate_topology(suvi, generate_arguments)) as (directory, command):
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL, timeout=120)
        yield Fabric(suvi, directory)
