"""Scenarios on a network between machines that changes, repeats and drops datagrams."""

import functools
import time

from .checks import require, wait_until
from .trial import TORS, configure_fabric, inject_random_faults
from .underlay import MAX_DATAGRAM_SIZE, start_relayed_fabric

# The relay is one Python process, which must carry the probes of all the ToRs' links.
SETTINGS = {"probe_period": "50ms"}
use_sealed_links = configure_fabric(
    settings=SETTINGS, start_fabric=functools.partial(start_relayed_fabric, has_key=True))
use_checksummed_links = configure_fabric(
    settings=SETTINGS, start_fabric=functools.partial(start_relayed_fabric, has_key=False))


def check_damaged_datagrams(trial):
    """A tenth of all datagrams is changed, repeated or delayed, while sessions come and go."""
    fabric, relay = trial.fabric, trial.fabric.relay
    relay.fault_fraction.value = 0.1
    trial.start_all_to_all(load=0.3)
    inject_random_faults(trial)
    fabric.run_command("restart", TORS[0])
    trial.check_record()
    ignored_count = sum(sum(machine.get_stats()["totals"]["ignored_datagrams"].values())
                        for machine in (fabric, fabric.transit_machine))
    require(ignored_count > 0, "accounting: no damaged datagram was counted")
    return f"{relay.fault_count.value} faulty datagrams, {ignored_count} ignored"


@use_sealed_links
def run_damaged_sealed_links(trial):
    note = check_damaged_datagrams(trial)
    count = trial.fabric.relay.clear_text_count.value
    require(count == 0, f"secrecy: {count} datagrams showed a host's payload")
    return note


@use_checksummed_links
def run_damaged_plain_links(trial):
    note = check_damaged_datagrams(trial)
    assert trial.fabric.relay.clear_text_count.value > 0, "the relay cannot detect clear text"
    return note


@use_sealed_links
def run_size_limits(trial):
    """The network silently drops datagrams over a size that changes under load."""
    relay = trial.fabric.relay
    flow = trial.start_lone_flow(0.3)
    trial.start_all_to_all(load=0.3)
    for max_size in (1372, 600, MAX_DATAGRAM_SIZE, 548):
        relay.max_size.value = max_size
        sent_count = flow.sent_count
        wait_until(lambda: len(flow.received_sequences) > sent_count,
                   f"delivery with {max_size=}")
        time.sleep(trial.duration_s / 4)
    trial.check_record()
    return f"{relay.oversized_count.value} oversized datagrams"


@use_sealed_links
def run_congested_underlay(trial):
    """The network has deep queues, and carries only half as many datagrams as the probes need."""
    fabric = trial.fabric
    probe_rate = 2 * sum(name.startswith("tor") for name, _ in fabric.link_rates) / (
        fabric.probe_period_s)
    trial.start_all_to_all(load=0.3)
    fabric.relay.datagram_interval_s.value = 2 / probe_rate
    time.sleep(max(trial.duration_s, 3 * trial.hold_timeout_s))
    packet_count = sum(len(flow.received_sequences) for flow in trial.traffic.flows)
    fabric.relay.datagram_interval_s.value = 0
    trial.check_record()
    return f"{packet_count} packets arrived meanwhile"


UNDERLAY_SCENARIOS = (run_damaged_sealed_links, run_damaged_plain_links, run_size_limits,
                      run_congested_underlay)
