"""Scenarios about time: switches that lack CPU time, and the emulated wires' lower bounds."""

import heapq
import os
import signal
import subprocess
import sys
import time

from . import checks
from .checks import require
from .packets import ETHERNET_HEADER_BYTES
from .trial import TORS

BUSY_LOOPS_PER_CORE = 8
# Ends by itself, so that an interrupted check leaves no load behind.
BUSY_LOOP = "import os, sys\nwhile os.getppid() == int(sys.argv[1]): sum(range(100000))"


def run_overload(trial):
    """Every switch runs for a quarter of a period in each three, as under a CPU quota."""
    fabric, flows = trial.fabric, trial.traffic.flows
    process_ids = [switch["pid"] for switch in fabric.status["switches"]]
    trial.start_all_to_all(load=1.1)
    start_time = time.monotonic()
    while time.monotonic() < start_time + trial.duration_s:
        for signal_number, period_count in ((signal.SIGSTOP, 2.75), (signal.SIGCONT, 0.25)):
            for process_id in process_ids:
                os.kill(process_id, signal_number)
            fabric.sleep_periods(period_count)
    packet_rate = sum(len(flow.received_sequences) for flow in flows) / trial.duration_s
    require(packet_rate > 0, "progress: nothing arrived during the overload")
    trial.check_record()
    stats = fabric.get_stats()
    totals = stats["totals"]
    return (f"{packet_rate:.0f} packets/s, "
            f"{totals['retransmitted_bytes'] / totals['accepted_bytes']:.2%} of bytes resent, "
            f"{sum(link['down_transitions'] for link in stats['links'])} link failures")


def count_arrivals(trial):
    return [sum(len(flow.received_sequences) for flow in host.flows)
            for host in trial.traffic.hosts]


def check_sessions(fabric):
    """A slow machine may cost time, but no session."""
    links = [(link["from"], link["to"]) for link in fabric.get_stats()["links"]
             if link["session_resets"]]
    require(not links, f"progress: {len(links)} links reset their session, such as {links[:3]}")


def run_intermittently(process_ids, gaps_s, duration_s):
    """Lets each process run for 3 ms after each of its `gaps_s`, which exceed that."""
    start_time = time.monotonic()
    events = [(start_time, signal.SIGSTOP, process_id, gap_s)
              for process_id, gap_s in zip(process_ids, gaps_s)]
    heapq.heapify(events)
    try:
        while time.monotonic() < start_time + duration_s:
            due_time, signal_number, process_id, gap_s = heapq.heappop(events)
            time.sleep(max(0, due_time - time.monotonic()))
            os.kill(process_id, signal_number)
            delay_s, next_signal = ((gap_s, signal.SIGCONT) if signal_number == signal.SIGSTOP
                                    else (0.003, signal.SIGSTOP))
            heapq.heappush(events, (time.monotonic() + delay_s, next_signal, process_id, gap_s))
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)


def run_slow_switches(trial):
    """Each tier in turn, and then all switches, run for 3 ms after gaps of 6 to 15 periods."""
    fabric = trial.fabric
    trial.start_all_to_all(load=0.1)
    for prefix in ("tor", "agg", "spine", ""):
        process_ids = [switch["pid"] for switch in fabric.status["switches"]
                       if switch["name"].startswith(prefix)]
        gaps_s = [trial.generator.uniform(6, 15) * fabric.probe_period_s for _ in process_ids]
        before = count_arrivals(trial)
        # A round trip between pods waits for up to 10 switches.
        run_intermittently(process_ids, gaps_s, max(trial.duration_s / 4, 12 * max(gaps_s)))
        require(all(old < new for old, new in zip(before, count_arrivals(trial))),
                f"progress: a host's packets did not arrive while {prefix}* ran intermittently")
    trial.check_record()
    check_sessions(fabric)
    totals = fabric.get_stats()["totals"]
    return f"{totals['retransmitted'] / totals['accepted']:.2%} of packets resent"


def run_busy_neighbors(trial):
    """The switches share a few cores with busy loops, each in a process session of its own."""
    switches = trial.fabric.status["switches"]
    cores = sorted(os.sched_getaffinity(0))[:1 + len(switches) // 20]
    processes = [subprocess.Popen([sys.executable, "-c", BUSY_LOOP, str(os.getpid())],
                                  start_new_session=True)
                 for _ in range(BUSY_LOOPS_PER_CORE * len(cores))]
    try:
        for process_id in ([switch["pid"] for switch in switches]
                           + [process.pid for process in processes]):
            os.sched_setaffinity(process_id, cores)
        hosts = trial.traffic.hosts
        for index, host in enumerate(hosts):
            trial.traffic.add_flow(host, hosts[(index + 2) % len(hosts)], "udp")
        trial.traffic.set_rate(0.3 * trial.link_rate_bps)
        time.sleep(trial.duration_s)
        trial.check_record()
    finally:
        for process in processes:
            process.kill()
            process.wait()
    check_sessions(trial.fabric)
    return f"{len(processes)} busy loops on {len(cores)} cores"


def compute_departure_times(ready_times, serialization_s):
    """Returns when a FIFO link has sent each of the equal packets that become ready in order."""
    departure_times = [0]
    for ready_time in ready_times:
        departure_times.append(max(departure_times[-1], ready_time) + serialization_s)
    return departure_times[1:]


def check_wire_bound(flows, host_serialization_s, uplink_serialization_s, path_latency_s):
    """Compares the arrivals at one host with ideal wires, and returns the least excess.

    Each flow crosses its host's link, an uplink of its own, `path_latency_s` of further links
    without queues, and then the destination's link.
    """
    ready_times = sorted(
        departure_time + path_latency_s for flow in flows for departure_time in
        compute_departure_times(compute_departure_times(flow.send_times, host_serialization_s),
                                uplink_serialization_s))
    arrival_times = sorted(arrival for flow in flows for arrival in flow.arrival_times)
    excess_s, index = min((arrival - bound, index) for index, (arrival, bound) in enumerate(
        zip(arrival_times, compute_departure_times(ready_times, host_serialization_s))))
    require(excess_s >= 0, f"wires: packet {index} at {flows[0].destination} arrived "
                           f"{-excess_s * 1e3:.3f} ms sooner than its links allow")
    return excess_s


def run_wire_bound(trial):
    """No packet arrives sooner than serialization and delay allow, even after a pause."""
    fabric, traffic = trial.fabric, trial.traffic
    packet_bytes, delay_s = 1500, 0.003
    first_hosts, second_hosts = zip(*(trial.list_hosts(tor) for tor in TORS))
    # Two hosts send to one in another pod. A third has a single uplink, at a third of its rate.
    incast = [traffic.add_flow(first_hosts[index], first_hosts[1], "udp", packet_bytes)
              for index in (0, 2)]
    limited = traffic.add_flow(first_hosts[3], second_hosts[0], "udp", packet_bytes)
    slow_uplink, *other_uplinks = [link for link in fabric.link_rates if link[0] == TORS[3]]
    fabric.inject_fault("set-rate", ":".join(slow_uplink), trial.link_rate_bps // 3)
    for link in other_uplinks:
        fabric.inject_fault("cut", ":".join(link))
    for link in fabric.link_rates:
        if link[0] in TORS:
            fabric.inject_fault("set-delay", ":".join(link), delay_s)
    fabric.sleep_periods(20)
    end_time = time.monotonic() + trial.duration_s
    while time.monotonic() < end_time:
        traffic.set_rate(trial.generator.choice((0.02, 0.3, 2)) * trial.link_rate_bps)
        time.sleep(0.2)
        if trial.generator.random() < 0.5:
            switch = trial.generator.choice([*TORS, slow_uplink[1]])
            fabric.inject_fault("pause", switch)
            fabric.inject_fault("resume", switch)
        checks.drain_traffic(fabric, traffic)
    trial.check_record()
    link_s = 8 * packet_bytes / trial.link_rate_bps
    host_link_s = link_s * (packet_bytes + ETHERNET_HEADER_BYTES) / packet_bytes
    latency_s = 2 * delay_s + link_s + 2 * 8 * packet_bytes / max(fabric.link_rates.values())
    # The incast's uplinks are parallel, so each adds only latency.
    excess_s = min(check_wire_bound(incast, host_link_s, 0, latency_s + link_s),
                   check_wire_bound([limited], host_link_s, 3 * link_s, latency_s))
    return f"the earliest packet came {excess_s * 1e3:.2f} ms after its bound"


TIMING_SCENARIOS = (run_overload, run_slow_switches, run_busy_neighbors, run_wire_bound)
