"""Workloads with faults. Each scenario takes a Trial, and raises Violation or returns."""

import concurrent.futures
import struct
import subprocess
import time

from . import checks
from .checks import require, wait_until
from .fabric import list_shortest_path_links
from .packets import PROTOCOLS, TAG
from .trial import REPAIRS, TORS, configure_fabric, inject_random_faults


def run_transit_faults(trial):
    trial.start_all_to_all()
    inject_random_faults(trial)
    trial.check_record()


def run_elephant_faults(trial):
    """Line-rate flows, which the fabric splits over paths, of every kind."""
    hosts = trial.traffic.hosts
    for index, kind in enumerate(PROTOCOLS):
        trial.traffic.add_flow(hosts[index], hosts[(index + 3) % len(hosts)], kind)
    trial.traffic.set_rate(trial.link_rate_bps)
    inject_random_faults(trial)
    trial.check_record()


def run_impaired_uplinks(trial):
    """All of a ToR's uplinks become nearly useless for longer than hold_timeout."""
    fabric = trial.fabric
    uplinks = [":".join(link) for link in fabric.link_rates if link[0] == TORS[0]]
    trial.start_all_to_all(load=0.3)
    for action, value, original_value in (("set-loss", "50%", "0"), ("set-delay", "300ms", "100us"),
                                          ("set-rate", "200kbit", trial.link_rate_bps)):
        for link in uplinks:
            fabric.inject_fault(action, link, value)
        time.sleep(1.5 * trial.hold_timeout_s)
        for link in uplinks:
            fabric.inject_fault(action, link, original_value)
    trial.check_record()


def run_tor_crashes(trial):
    crash_tors = TORS[:2]
    trial.start_all_to_all()
    inject_random_faults(trial, crash_tors)
    trial.fabric.inject_fault("restart", crash_tors[0])
    trial.fabric.inject_fault("wipe", crash_tors[1])
    trial.check_record()
    trial.check_recovery()


def run_graceful_restart(trial):
    """A ToR that `suvi restart` replaces loses nothing."""
    trial.start_all_to_all()
    trial.fabric.sleep_periods(10)
    trial.fabric.run_command("restart", "agg-0-0", TORS[0])
    trial.check_record()
    trial.check_recovery()


def pause_tor(trial, duration_s):
    """Returns an upper bound on the pause's actual duration."""
    trial.fabric.sleep_periods(5)
    start_time = time.monotonic()
    trial.fabric.inject_fault("pause", TORS[0])
    time.sleep(max(0, start_time + duration_s - time.monotonic()))
    trial.fabric.inject_fault("resume", TORS[0])
    return time.monotonic() - start_time


def run_short_pause(trial):
    trial.start_all_to_all()
    pause_count = 1 + int(trial.duration_s / (2 * trial.hold_timeout_s))
    duration_s = max(pause_tor(trial, trial.hold_timeout_s - 0.1) for _ in range(pause_count))
    # A machine stall can extend the pause past hold_timeout, which permits counted losses.
    has_expired = duration_s >= trial.hold_timeout_s
    trial.check_record(may_lose=lambda flow: has_expired,
                       allowed_reasons=("hold_timeout",) if has_expired else ())
    return f"paused for at most {duration_s:.3f} of hold_timeout={trial.hold_timeout_s} s"


def run_long_pause(trial):
    trial.start_all_to_all()
    pause_tor(trial, 2 * trial.hold_timeout_s)
    trial.fabric.sleep_periods(20)
    trial.check_record()
    trial.check_recovery()


def run_failover(trial):
    fabric = trial.fabric
    flow = trial.start_lone_flow(0.5)
    uplinks = sorted(":".join(link) for link in fabric.link_rates if link[0] == "tor-0-0")
    # Only plane 0 leaves the source rack, and it does not enter the destination rack.
    detour = [("cut", link) for link in uplinks[1:]] + [("cut", "agg-1-0:tor-1-0")]
    cases = [[("kill", "agg-1-1")], [("cut-one-way", "tor-0-0:agg-0-0")], detour,
             [("pause", "spine-0-0")], [("cut-one-way", "tor-1-0:agg-1-0")],
             [("cut-one-way", "agg-1-1:tor-1-0")], [("pause", "agg-0-1"), ("kill", "spine-0-1")]]
    for faults in cases[:max(3, int(trial.duration_s))]:
        fabric.sleep_periods(5)
        for fault in faults:
            fabric.inject_fault(*fault)
        checks.check_failover(fabric, flow)
        for action, target in faults:
            fabric.inject_fault(REPAIRS[action], target)
        if trial.duration_s > 3:
            fabric.sleep_periods(50)
    trial.check_record()


def ramp_delay(fabric, target, delay_periods, ramp_periods):
    """Raises the one-way delay of link `target` to `delay_periods`, in steps of about a period."""
    start_time = time.monotonic()
    fraction = 0
    while fraction < 1:
        fabric.sleep_periods(1)
        fraction = min(1, (time.monotonic() - start_time) / (ramp_periods * fabric.probe_period_s))
        delay_s = fraction * delay_periods * fabric.probe_period_s
        fabric.inject_fault("set-delay", target, f"{round(delay_s * 1e6)}us")


# Each step of the delay is a command, which must take less than a period.
@configure_fabric(settings={"probe_period": "50ms"})
def run_delayed_failover(trial):
    """A neighbor fails behind a growing delay, so its datagrams arrive for 9 more periods."""
    fabric = trial.fabric
    flow = trial.start_lone_flow(0.9)
    # Without these, the only shortest paths are in plane 0, and the other planes are detours.
    downlinks = sorted(":".join(link) for link in fabric.link_rates if link[1] == TORS[1])[1:]
    cases = [("pause", ("tor-0-0", "agg-0-0"), downlinks), ("kill", ("tor-0-0", "agg-0-1"), []),
             ("pause", ("agg-0-0", "spine-0-0"), []), ("kill", ("spine-0-0", "agg-1-0"), [])]
    for action, link, cut_targets in cases:
        for target in cut_targets:
            fabric.inject_fault("cut", target)
        wait_until(lambda: fabric.measure_links("tx_data_packets", 5)[link] > 0, f"data on {link}")
        ramp_delay(fabric, ":".join(link), delay_periods=9, ramp_periods=18)
        fabric.inject_fault(action, link[1])
        checks.check_failover(fabric, flow)
        fabric.inject_fault("set-delay", ":".join(link), "100us")
        fabric.inject_fault(REPAIRS[action], link[1])
        for target in cut_targets:
            fabric.inject_fault("heal", target)
    trial.check_record()


def run_restart_fallback(trial):
    trial.start_all_to_all()
    trial.fabric.inject_fault("wipe", "agg-0-0")
    trial.fabric.sleep_periods(50)
    before = trial.fabric.get_switch_stats("agg-0-0")
    trial.fabric.sleep_periods(20)
    after = trial.fabric.get_switch_stats("agg-0-0")
    require(not before["in_restart_fallback"] and after["flowlets"] > before["flowlets"]
            and after["hashed_packets"] == before["hashed_packets"],
            f"fallback: agg-0-0 does not balance 50 periods after its start: {after}")
    trial.check_record()


def capture_flow_indexes(fabric, links):
    """Returns, for each link, the indexes of the flows that it carries during one second."""
    paths = [fabric.directory / f"capture-{index}.pcap" for index in range(len(links))]
    processes = [subprocess.Popen(fabric.format_command(
        "capture", ":".join(link), "--duration", "1s", "--output", path), stderr=subprocess.DEVNULL)
        for link, path in zip(links, paths)]
    assert [process.wait(60) for process in processes] == [0] * len(links)
    flow_indexes = []
    for path in paths:
        data, offset = path.read_bytes(), 24
        flow_indexes.append(set())
        while offset < len(data):
            offset += 16 + struct.unpack_from("=I", data, offset + 8)[0]
            flow_indexes[-1].add(TAG.unpack_from(data, offset - TAG.size)[0])
    return flow_indexes


def read_link_states(fabric, flow):
    """Returns what the switches think of each link that `flow` can use."""
    links = list_shortest_path_links(fabric.link_rates, flow.source.tor, flow.destination.tor)
    return [(link["down_transitions"], link["suspicions"], link["degraded"])
            for link in fabric.get_stats()["links"] if (link["from"], link["to"]) in links]


@configure_fabric(settings={"flowlet_table_size": 1, "flowlet_gap": "60s"})
def run_full_table(trial):
    """One flow occupies the only flowlet entry, so each later flow must keep to one uplink."""
    fabric = trial.fabric
    first_flow = trial.start_lone_flow(0.6)
    wait_until(lambda: first_flow.received_sequences, "the first packet")
    source = trial.list_hosts(TORS[0])[1]
    flows = [trial.traffic.add_flow(source, first_flow.destination, "udp") for _ in range(16)]
    source.rate_bps = 0.3 * trial.link_rate_bps
    uplinks = [link for link in fabric.link_rates if link[0] == source.tor]
    note = "fallback not exercised: the usable hops changed in every capture"
    for _ in range(10):
        link_states = read_link_states(fabric, first_flow)
        flow_indexes = capture_flow_indexes(fabric, uplinks)
        # A late neighbor is avoided, which changes the set of usable hops.
        if link_states == read_link_states(fabric, first_flow):
            split_count = sum(sum(flow.index in indexes for indexes in flow_indexes) > 1
                              for flow in flows)
            require(split_count == 0,
                    f"fallback: {split_count} hashed flows left {source.tor} by several uplinks")
            note = "each hashed flow kept one uplink"
            break
    switch = fabric.get_switch_stats(source.tor)
    require(switch["hashed_packets"]["table_full"] > 0 and switch["peak_flowlet_entries"] <= 1,
            f"fallback: the flowlet table exceeds flowlet_table_size=1: {switch}")
    inject_random_faults(trial)
    trial.check_record()
    return note


def check_steady_load(trial):
    trial.fabric.sleep_periods(50)
    utilization = checks.check_balance(trial.fabric, trial.traffic)
    trial.check_record()
    return f"highest link utilization {utilization:.0%}"


def run_lone_flow(trial):
    trial.start_lone_flow(1.1)
    return check_steady_load(trial)


def run_slow_link(trial):
    """Two flows at 40% of line rate, after one of their links drops to a quarter of its rate."""
    for source, destination in zip(trial.list_hosts(TORS[0]), trial.list_hosts(TORS[1])):
        trial.traffic.add_flow(source, destination, "udp", 1500)
    link = ("agg-1-0", TORS[1])
    trial.fabric.link_rates[link] /= 4
    trial.fabric.inject_fault("set-rate", ":".join(link), trial.fabric.link_rates[link])
    trial.traffic.set_rate(0.4 * trial.link_rate_bps)
    return check_steady_load(trial)


def run_lossy_links(trial):
    """Links that all lose 1% stay in use, and one that loses far more than its peers is avoided."""
    fabric = trial.fabric
    source, destination = trial.list_hosts(TORS[0])[0], trial.list_hosts(TORS[2])[0]
    for link in fabric.link_rates:
        if link[0].startswith("tor-0-"):
            fabric.inject_fault("set-loss", ":".join(link), "1%")
    trial.traffic.add_flow(source, destination, "udp", 1500)
    source.rate_bps = 1.1 * trial.link_rate_bps
    fabric.sleep_periods(50)
    utilization = checks.check_balance(fabric, trial.traffic)
    lossy_link, *peers = [link for link in fabric.link_rates if link[0] == source.tor]
    fabric.inject_fault("set-loss", ":".join(lossy_link), "30%")
    fabric.sleep_periods(50)
    packet_rates = fabric.measure_links("tx_data_packets", 100)
    ratio = packet_rates[lossy_link] * len(peers) / sum(packet_rates[link] for link in peers)
    require(ratio < 0.25, f"balance: {lossy_link} loses 30%, and carries {ratio:.0%} of the mean "
                          "of its peers, which lose 1%")
    trial.check_record()
    return f"highest link utilization {utilization:.0%}; lossy link at {ratio:.1%} of its peers"


def run_lossy_overflow(trial):
    """A ToR's only lossless uplink cannot carry its load, so those that lose 15% must share it."""
    uplinks = [link for link in trial.fabric.link_rates if link[0] == TORS[0]]
    for link in trial.generator.sample(uplinks, len(uplinks) - 1):
        trial.fabric.inject_fault("set-loss", ":".join(link), "15%")
    for source, destination in zip(trial.list_hosts(TORS[0]), trial.list_hosts(TORS[1])):
        trial.traffic.add_flow(source, destination, "udp", 1500)
    trial.traffic.set_rate(0.6 * trial.link_rate_bps)
    return check_steady_load(trial)


def run_incast(trial):
    """All hosts send to one at line rate, during random faults."""
    destination, *sources = trial.traffic.hosts
    for source in sources:
        trial.traffic.add_flow(source, destination, "udp", 1500)
    trial.traffic.set_rate(trial.link_rate_bps)
    inject_random_faults(trial)
    trial.check_record()


def inject_concurrent_faults(fabric, action, targets):
    with concurrent.futures.ThreadPoolExecutor(len(targets)) as executor:
        list(executor.map(lambda target: fabric.inject_fault(action, target), targets))


def pause_pod(trial):
    """Pauses pod 0, and resumes one plane after another, the first one with the ToRs.

    Returns the highest link utilization while only the first plane runs.
    """
    fabric = trial.fabric
    names = [switch["name"] for switch in fabric.status["switches"]]
    tors = [name for name in names if name.startswith("tor-0-")]
    aggs = [name for name in names if name.startswith("agg-0-")]
    trial.generator.shuffle(aggs)
    inject_concurrent_faults(fabric, "pause", tors + aggs)
    time.sleep(trial.generator.uniform(0.1, 0.5) * trial.hold_timeout_s)
    inject_concurrent_faults(fabric, "resume", tors + aggs[:1])
    utilization = max(checks.measure_utilizations(fabric).values())
    for agg in aggs[1:]:
        fabric.inject_fault("resume", agg)
        if agg != aggs[-1]:
            fabric.sleep_periods(trial.generator.uniform(0, 20))
    return utilization


def run_pod_pause(trial):
    """Balance returns with the last plane of a paused pod, while the pod's backlog drains."""
    fabric, traffic = trial.fabric, trial.traffic
    trial.start_pod_fan_in()
    one_plane_utilizations, balanced_utilizations = [], []
    end_time = time.monotonic() + trial.duration_s
    while time.monotonic() < end_time:
        one_plane_utilizations.append(pause_pod(trial))
        fabric.sleep_periods(50)
        windows = [checks.measure_utilizations(fabric) for _ in range(3)]
        balanced_utilizations += [checks.check_utilizations(fabric, traffic, window)
                                  for window in windows]
    trial.check_record()
    return (f"highest link utilization {max(one_plane_utilizations):.0%} with one plane, and "
            f"{max(balanced_utilizations):.0%} in {len(balanced_utilizations)} windows with all")


def run_pod_bottleneck(trial):
    """A pod's fan-in has only one slow link for longer than hold_timeout, so queues grow long."""
    fabric = trial.fabric
    links = [link for link in fabric.link_rates
             if link[0].startswith("spine-") and link[1].startswith("agg-0-")]
    trial.generator.shuffle(links)
    slow_target, *cut_targets = [":".join(link) for link in links]
    trial.start_pod_fan_in()
    fabric.inject_fault("set-rate", slow_target, fabric.link_rates[links[0]] // 20)
    inject_concurrent_faults(fabric, "cut", cut_targets)
    time.sleep(2 * trial.hold_timeout_s)
    fabric.inject_fault("set-rate", slow_target, fabric.link_rates[links[0]])
    inject_concurrent_faults(fabric, "heal", cut_targets)
    fabric.sleep_periods(50)
    utilization = checks.check_balance(fabric, trial.traffic)
    trial.check_record()
    totals = fabric.get_stats()["totals"]
    return (f"{totals['retransmitted']} retransmissions, highest link utilization "
            f"{utilization:.0%} after the repair")


def run_drains(trial):
    """A drained switch and a drained link carry no data, also after a restart."""
    fabric = trial.fabric
    switch, link = "agg-0-0", ("agg-1-1", "spine-1-0")
    trial.start_all_to_all()
    fabric.sleep_periods(10)
    for target in (switch, ":".join(link)):
        fabric.run_command("drain", target)
    fabric.inject_fault("restart", switch)
    wrong_links = [ends for ends, rate in fabric.measure_links("tx_data_packets", 60).items()
                   if rate > 0 and (switch in ends or set(ends) == set(link))]
    require(not wrong_links, f"drain: data on {wrong_links}")
    trial.check_record()


FAULT_SCENARIOS = (
    run_transit_faults, run_elephant_faults, run_impaired_uplinks, run_tor_crashes,
    run_graceful_restart, run_short_pause, run_long_pause, run_failover, run_delayed_failover,
    run_restart_fallback, run_full_table, run_lone_flow, run_slow_link, run_lossy_links,
    run_lossy_overflow, run_incast, run_pod_pause, run_pod_bottleneck, run_drains)
