"""What scenarios share: the fabric with its hosts, traffic patterns and random faults."""

import collections
import dataclasses
import random
import time

from . import checks
from .checks import wait_until
from .fabric import Fabric, compute_distances, list_shortest_path_links
from .hosts import Traffic
from .packets import PROTOCOLS

# Two racks of one pod, and racks of two other pods. Two hosts of each attach.
TORS = ("tor-0-0", "tor-1-0", "tor-0-1", "tor-2-1")
REPAIRS = {"kill": "restart", "pause": "resume", "cut": "heal", "cut-one-way": "heal"}


@dataclasses.dataclass
class Trial:
    fabric: Fabric
    traffic: Traffic
    generator: random.Random
    duration_s: float
    link_rate_bps: float
    hold_timeout_s: float

    def list_hosts(self, tor):
        return [host for host in self.traffic.hosts if host.tor == tor]

    def start_all_to_all(self, load=0.5):
        """Starts one flow of each kind between every two hosts."""
        for source in self.traffic.hosts:
            for kind in PROTOCOLS:
                for destination in self.traffic.hosts:
                    if destination is not source:
                        self.traffic.add_flow(source, destination, kind)
        self.traffic.set_rate(load * self.link_rate_bps)

    def start_lone_flow(self, load):
        source, destination = self.list_hosts(TORS[0])[0], self.list_hosts(TORS[1])[0]
        source.rate_bps = load * self.link_rate_bps
        return self.traffic.add_flow(source, destination, "udp", 1500)

    def start_pod_fan_in(self):
        """Each host of pod 0 receives 90% of line rate, from many racks of the other pods."""
        destinations = [host for host in self.traffic.hosts if host.tor.startswith("tor-0-")]
        sources = [host for host in self.traffic.hosts if host not in destinations]
        for index, source in enumerate(sources):
            for offset in range(min(8, len(destinations))):
                destination = destinations[(index + offset) % len(destinations)]
                self.traffic.add_flow(source, destination, "udp", 1500)
        self.traffic.set_rate(0.9 * self.link_rate_bps * len(destinations) / len(sources))
        self.fabric.sleep_periods(50)

    def check_record(self, **exceptions):
        wait_until(lambda: all(flow.sent_count for flow in self.traffic.flows), "the first packets")
        checks.check_record(self.fabric, self.traffic, **exceptions)

    def check_recovery(self):
        self.fabric.sleep_periods(20)
        checks.check_recovery(self.fabric, self.traffic, self.link_rate_bps / 2)


def draw_fault(trial, links):
    """Returns a fault on one of `links` or on a transit switch, and its repair."""
    generator = trial.generator
    link = generator.choice(links)
    action = generator.choice([*REPAIRS, "wipe", "set-rate", "set-delay", "set-loss"])
    if action in ("kill", "pause", "wipe"):
        switch = generator.choice([name for name in link if not name.startswith("tor")])
        return (action, switch), (REPAIRS.get(action, "wipe"), switch)
    target = ":".join(link)
    if action in REPAIRS:
        return (action, target), (REPAIRS[action], target)
    rate_bps = trial.fabric.link_rates[link]
    values, original_value = {"set-rate": ((rate_bps // 20, rate_bps // 4), rate_bps),
                              "set-delay": (("5ms", "40ms"), "100us"),
                              "set-loss": (("1%", "10%", "40%"), "0")}[action]
    return (action, target, generator.choice(values)), (action, target, original_value)


def inject_random_faults(trial, crash_tors=()):
    """Keeps up to 3 faults active, and repairs at once any that partition the racks."""
    fabric, generator = trial.fabric, trial.generator
    links = sorted(set().union(*(list_shortest_path_links(fabric.link_rates, *pair)
                                 for pair in zip(TORS, TORS[1:] + TORS[:1]))))
    repairs = collections.deque()
    end_time = time.monotonic() + trial.duration_s
    while time.monotonic() < end_time:
        fault, repair = draw_fault(trial, links)
        fabric.inject_fault(*fault)
        repairs.append(repair)
        while (len(repairs) > 3
               or not compute_distances(fabric.list_live_links(), TORS[0]).keys() >= set(TORS)):
            fabric.inject_fault(*repairs.popleft())
        if crash_tors and generator.random() < 0.5:
            tor = generator.choice(crash_tors)
            fabric.inject_fault(generator.choice(("kill", "pause", "restart")), tor)
            time.sleep(generator.uniform(0, 0.4))
            # Only the last one is wiped, so that the others have no exemption of their own.
            is_wiped = tor == crash_tors[-1] and generator.random() < 0.5
            fabric.inject_fault("wipe" if is_wiped else "restart", tor)
        elif generator.random() < 0.2:
            tor = generator.choice(TORS)
            fabric.inject_fault("pause", tor)
            time.sleep(generator.uniform(0, 0.6))
            fabric.inject_fault("resume", tor)
        time.sleep(generator.uniform(0, 0.4))
    for repair in repairs:
        fabric.inject_fault(*repair)


def configure_fabric(**options):
    """Decorates a scenario that needs other `settings`, or its own `start_fabric` function."""
    def store_options(scenario):
        vars(scenario).update(options)
        return scenario

    return store_options
