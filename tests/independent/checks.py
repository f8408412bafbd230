"""Compares the hosts' record and the public counters with docs/guarantees.md."""

import bisect
import time

from .fabric import compute_distances, list_shortest_path_links

# Other racks get this many probe periods to learn that a ToR is back.
NEWS_PERIODS = 50


class Violation(AssertionError):
    """The fabric broke the promise that the message starts with."""


def require(condition, message):
    if not condition:
        raise Violation(message)


def wait_until(predicate, description, timeout_s=60):
    deadline = time.monotonic() + timeout_s
    while not predicate():
        require(time.monotonic() < deadline, f"progress: {description} took over {timeout_s} s")
        time.sleep(0.05)


def drain_traffic(fabric, traffic):
    """Stops the load, and waits until no packet is queued, in custody or unread."""
    traffic.set_rate(0)
    samples = []

    def is_drained():
        totals = fabric.get_stats()["totals"]
        samples.append((totals["accepted"], totals["delivered"],
                        sum(len(flow.received_sequences) for flow in traffic.flows)))
        fabric.sleep_periods(1)
        return (totals["in_custody"] == 0 and samples[-3:] == [samples[-1]] * 3
                and not any(host.send_queue for host in traffic.hosts))

    wait_until(is_drained, "draining")


def check_flow_order(flow):
    sequences = flow.received_sequences
    for previous, current in zip(sequences, sequences[1:]):
        require(previous < current, f"order: {flow} delivered {current} after {previous}")
    require(not sequences or sequences[-1] < flow.sent_count,
            f"order: {flow} delivered {sequences[-1:]}, but sent only {flow.sent_count} packets")


def check_foreign_packets(host, packet_count):
    require(packet_count == 0,
            f"order: {host} received {packet_count} packets that nobody sent to it")


def check_order(traffic):
    for flow in traffic.flows:
        check_flow_order(flow)
    for host in traffic.hosts:
        check_foreign_packets(host, host.count_foreign_packets())


def check_loss(flows, may_lose, is_exempt=lambda flow, sequence: False):
    for flow in flows:
        require(flow.sent_count > 0 or flow.source.tor is None, f"progress: {flow} sent nothing")
        lost = [] if may_lose(flow) else [sequence for sequence in flow.list_missing()
                                          if not is_exempt(flow, sequence)]
        require(not lost, f"order: {flow} lost {len(lost)} of {flow.sent_count} packets: "
                          f"sequences {lost[:5]}")


def can_have_lost(fabric, outage, flow, sequence):
    """Whether the packet was sent before the ToR was back, and can still have been held."""
    if outage.tor == flow.destination.tor != flow.source.tor and outage.reasons:
        end_time = outage.start_time + NEWS_PERIODS * fabric.probe_period_s
    elif outage.tor == flow.source.tor:
        end_time = outage.start_time
    else:
        return False
    next_index = bisect.bisect(flow.received_sequences, sequence)
    return flow.send_times[sequence] <= end_time and (
        next_index == len(flow.arrival_times) or flow.arrival_times[next_index] > outage.death_time)


def check_accounting(switches, all_flows, crashed_switches, allowed_reasons):
    """Checks the counters in `switches` against the packets of their hosts' flows.

    A host whose `tor` is None left no record, so each packet for it may have arrived.
    """
    for switch in switches:
        name = switch["name"]
        flows = [flow for flow in all_flows if flow.source.tor == name]
        sent = sum(flow.sent_count for flow in flows)
        received = sum(len(flow.received_sequences) for flow in flows)
        unrecorded = sum(flow.sent_count for flow in flows if flow.destination.tor is None)
        accepted, confirmed = switch["accepted"], switch["confirmed"]
        dropped, unconfirmed = sum(switch["dropped"].values()), sum(switch["unconfirmed"].values())
        message = (f"accounting: {name} has {sent=} {received=} {accepted=} {confirmed=} "
                   f"{dropped=} {unconfirmed=}")
        require(accepted == confirmed + dropped + unconfirmed, message)
        require(accepted + switch["refused"]["input_lost"] == sent, message)
        require(confirmed - unrecorded <= received <= confirmed + unconfirmed, message)
        arrived = sum(len(flow.received_sequences) for flow in all_flows
                      if flow.destination.tor == name)
        # The count of a write in progress is lost with the ToR's state.
        may_undercount = name in crashed_switches and "egress_restart" in allowed_reasons
        require(switch["delivered"] == arrived or may_undercount and switch["delivered"] < arrived,
                f"accounting: {name} has delivered={switch['delivered']}, but {arrived=}")
        for counter in ("dropped", "unconfirmed"):
            for reason, count in switch[counter].items():
                require(count == 0 or reason in allowed_reasons,
                        f"accounting: {name} has {count} packets {counter} as {reason}, "
                        "which no fault causes")


def check_input_counters(fabric, switch):
    """Only the loss of its files may cost `switch` a frame that it has not accepted."""
    name, lost = switch["name"], switch["refused"]["input_lost"]
    require(lost == 0 or any(outage.tor == name for outage in fabric.lossy_outages),
            f"accounting: {name} has input_lost={lost}, although it has kept its files")


def check_record(fabric, traffic, may_lose=lambda flow: False, allowed_reasons=()):
    """Drains the fabric, and checks order, loss and accounting."""
    drain_traffic(fabric, traffic)
    check_order(traffic)
    for host in traffic.hosts:
        require(host.disconnect_count <= host.closed_connection_count,
                f"order: the fabric has closed a connection of {host}")
    check_loss(traffic.flows, may_lose, lambda *packet: any(
        can_have_lost(fabric, outage, *packet) for outage in fabric.lossy_outages))
    switches = fabric.get_stats()["switches"]
    check_accounting(switches, traffic.flows, fabric.crashed_switches,
                     set(allowed_reasons).union(*(item.reasons for item in fabric.lossy_outages)))
    for switch in switches:
        check_input_counters(fabric, switch)


def check_host_counters(fabric, traffic):
    """Checks each port's frame counters, after a run in which no accepted packet was lost."""
    ports = {port["host"]: port for port in fabric.get_stats()["hosts"]}
    for host in traffic.hosts:
        counted = ports[host.index]["sent_frames"], ports[host.index]["received_frames"]
        expected = (sum(len(flow.received_sequences) for flow in host.flows),
                    sum(len(flow.received_sequences) for flow in traffic.flows
                        if flow.destination is host) + len(host.other_frames))
        require(counted == expected, f"accounting: the port of {host} counts {counted} frames sent "
                                     f"and received, expected {expected}")


def check_recovery(fabric, traffic, rate_bps):
    """Checks that a repaired and drained fabric loses nothing more, on any flow."""
    before = [(flow.sent_count, flow.count_missing()) for flow in traffic.flows]
    traffic.set_rate(rate_bps)
    wait_until(lambda: all(flow.sent_count > sent_count for flow, (sent_count, _)
                           in zip(traffic.flows, before)), "sending on every flow")
    drain_traffic(fabric, traffic)
    check_order(traffic)
    for flow, (_, missing_count) in zip(traffic.flows, before):
        require(flow.count_missing() == missing_count,
                f"order: {flow} lost {flow.count_missing() - missing_count} packets after repair")


def check_failover(fabric, flow):
    """Call right after a fault. From 10 periods on, data may use only the shortest live paths."""
    fabric.sleep_periods(10)
    received_count = len(flow.received_sequences)
    packet_rates = fabric.measure_links("tx_data_packets", 5)
    allowed_links = list_shortest_path_links(fabric.list_live_links(), flow.source.tor,
                                             flow.destination.tor)
    wrong_links = [link for link, rate in packet_rates.items()
                   if rate > 0 and link not in allowed_links]
    require(not wrong_links, f"failover: data on {wrong_links} after {fabric.fault_log[-1][1:]}")
    wait_until(lambda: len(flow.received_sequences) > received_count, "delivery after a fault")


def measure_utilizations(fabric):
    """Returns each link's mean utilization in the next 100 periods."""
    return {link: 8 * byte_rate / fabric.link_rates[link]
            for link, byte_rate in fabric.measure_links("tx_bytes", 100).items()}


def check_utilizations(fabric, traffic, utilizations):
    """Checks one window from measure_utilizations, and returns the highest link utilization."""
    highest_utilization = max(utilizations.values())
    if highest_utilization <= 0.9:
        return highest_utilization
    for source, destination in {(flow.source.tor, flow.destination.tor) for flow in traffic.flows}:
        links = list_shortest_path_links(fabric.list_live_links(), source, destination)
        hot_links = [link for link in links if utilizations[link] > 0.9]
        idle_links = [link for link in links if utilizations[link] < 0.5]
        require(not hot_links or destination not in compute_distances(idle_links, source),
                f"balance: {hot_links} are over 90% while a path from {source} to {destination} "
                "is under 50%")
    return highest_utilization


def check_balance(fabric, traffic):
    """Checks the next 100 periods, and returns the highest link utilization."""
    return check_utilizations(fabric, traffic, measure_utilizations(fabric))
