#include "management/launch/metrics.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace suvi {
namespace {

using Json = nlohmann::ordered_json;

enum class MetricKind : uint8_t { kCounter, kGauge };
using enum MetricKind;

// Visitors take (name, kind, value, description). A value is a number, a boolean, or an object with
// one number for each reason or, if the name begins with "class_", for each traffic class.

template <typename Reason>
Json ConvertReasons(const ReasonCounters<Reason>& counters) {
  Json object = Json::object();
  for (size_t index = 0; index < counters.counters.size(); ++index) {
    object[std::string(kEnumNames<Reason>[index])] = counters.counters[index].Get();
  }
  return object;
}

// The metrics that `totals` sums over the switches.
template <typename Visitor>
void VisitSummedMetrics(const SwitchCounters& counters, Visitor visit) {
  visit("accepted", kCounter, counters.accepted.Get(), "IP packets accepted from hosts");
  visit("accepted_bytes", kCounter, counters.accepted_bytes.Get(), "Bytes accepted from hosts");
  visit("confirmed", kCounter, counters.confirmed.Get(), "Packets that the egress ToR confirmed");
  visit("delivered", kCounter, counters.delivered.Get(), "Packets written to host ports");
  visit("in_doubt", kCounter, counters.in_doubt.Get(),
        "Confirmed packets whose write to a TAP port a crash interrupted");
  visit("unread", kCounter, counters.unread.Get(),
        "Delivered packets that a host may have discarded by closing or changing its MAC address");
  visit("in_custody", kGauge, counters.GetInCustody(), "Packets neither confirmed nor given up");
  visit("dropped", kCounter, ConvertReasons(counters.dropped), "Packets given up unsent");
  visit("unconfirmed", kCounter, ConvertReasons(counters.unconfirmed),
        "Packets given up after transmission, which may have arrived");
  visit("refused", kCounter, ConvertReasons(counters.refused), "Host frames not accepted");
  visit("retransmitted", kCounter, counters.retransmitted.Get(), "Packets sent again");
  visit("retransmitted_bytes", kCounter, counters.retransmitted_bytes.Get(), "Bytes sent again");
  visit("resequenced", kCounter, counters.resequenced.Get(),
        "Packets that waited for their predecessor");
  visit("flowlets", kCounter, counters.flowlets.Get(), "Flowlets assigned to a next hop");
  visit("split_flowlets", kCounter, counters.split_flowlets.Get(),
        "Flowlets that reached elephant_threshold");
  visit("hashed_packets", kCounter, ConvertReasons(counters.hashed_packets),
        "Packets forwarded by stable hashing");
  visit("discarded", kCounter, ConvertReasons(counters.discarded),
        "Copies discarded while the ingress ToR holds the packet");
  visit("ignored_datagrams", kCounter, ConvertReasons(counters.ignored_datagrams),
        "Datagrams ignored");
}

template <typename Visitor>
void VisitSwitchMetrics(const Fabric& fabric, SwitchId id, const SwitchCounters& counters,
                        Visitor visit) {
  const auto get_quantile = [](const DurationHistogram& histogram, double fraction) {
    return ToSeconds(histogram.GetQuantile(fraction));
  };
  visit("running", kGauge, fabric.GetProcessStatus(id).state == SwitchState::kRunning,
        "Whether the process is neither dead nor paused");
  visit("drained", kGauge, fabric.GetSharedState(id).is_drained().Get(),
        "Whether the switch is drained");
  visit("starts", kCounter, counters.start_count.Get(), "Starts of the process");
  visit("reachable_racks", kGauge, counters.reachable_rack_count.Get(), "Racks with a route");
  visit("in_restart_fallback", kGauge, counters.is_in_restart_fallback.Get() != 0,
        "Whether the switch still hashes after its start");
  VisitSummedMetrics(counters, visit);
  visit("peak_flowlet_entries", kGauge, counters.peak_flowlet_entries.Get(),
        "Most live entries of the flowlet table");
  visit("lateness_p50_s", kGauge, get_quantile(counters.lateness, 0.5),
        "Median lateness of the event loop");
  visit("lateness_p99_s", kGauge, get_quantile(counters.lateness, 0.99),
        "99th percentile of the event loop's lateness");
  visit("lateness_max_s", kGauge, get_quantile(counters.lateness, 1),
        "Greatest lateness of the event loop");
  visit("resequencing_wait_p50_s", kGauge, get_quantile(counters.resequencing_wait, 0.5),
        "Median wait of resequenced packets");
  visit("resequencing_wait_p99_s", kGauge, get_quantile(counters.resequencing_wait, 0.99),
        "99th percentile of the wait of resequenced packets");
  visit("resequencing_wait_max_s", kGauge, get_quantile(counters.resequencing_wait, 1),
        "Longest wait of a resequenced packet");
}

// Leaves out the classes that the link has never had, which in most fabrics is three of four.
Json ConvertClasses(const LinkCounters& link, Counter LinkClassCounters::*counter) {
  Json object = Json::object();
  for (size_t index = 0; index < kTrafficClassCount; ++index) {
    const LinkClassCounters& counters = link.classes[index];
    if (counters.tx_bytes.Get() + counters.queue_bytes.Get() + counters.queue_full_packets.Get() >
        0)
      object[std::string(kTrafficClassNames[index])] = (counters.*counter).Get();
  }
  return object;
}

template <typename Visitor>
void VisitLinkMetrics(const LinkEndSnapshot& end, Visitor visit) {
  const auto& [neighbor, control, wire, link] = end;
  visit("rate_bps", kGauge, control.rate_bps.Get(), "Emulated rate");
  visit("delay_s", kGauge, ToSeconds(Duration(control.delay_ns.Get())), "Emulated delay");
  visit("loss_fraction", kGauge, control.loss_fraction.Get(), "Emulated loss");
  visit("cut", kGauge, control.is_outgoing_cut.Get(), "Whether this direction is cut");
  visit("up", kGauge, link.is_up.Get() != 0, "Whether the sender receives echoes");
  visit("degraded", kGauge, link.is_degraded.Get() != 0,
        "Whether the link is lossy, late or flapping");
  visit("drained", kGauge, control.is_drained.Get(), "Whether the link is drained");
  visit("round_trip_s", kGauge, ToSeconds(link.round_trip.Get()), "Smoothed round trip of probes");
  visit("queue_bytes", kGauge, link.queue_bytes.Get(), "Bytes queued for the link");
  visit("tx_bytes", kCounter, wire.tx_bytes.Get(), "UDP payload bytes sent");
  visit("tx_datagrams", kCounter, wire.tx_datagrams.Get(), "Datagrams sent");
  visit("tx_data_packets", kCounter, wire.tx_data_packets.Get(), "Copies of hosts' packets sent");
  visit("tx_probe_bytes", kCounter, link.tx_probe_bytes.Get(), "Probe and handshake bytes sent");
  visit("tx_retransmitted_packets", kCounter, link.tx_retransmitted_packets.Get(),
        "Retransmitted copies sent");
  visit("marked_packets", kCounter, link.marked_packets.Get(), "Copies marked for queue delay");
  visit("queue_full_packets", kCounter, link.queue_full_packets.Get(),
        "Copies discarded because the queue was too long");
  visit("class_queue_bytes", kGauge, ConvertClasses(link, &LinkClassCounters::queue_bytes),
        "Bytes queued in the class");
  visit("class_tx_bytes", kCounter, ConvertClasses(link, &LinkClassCounters::tx_bytes),
        "Bytes of data records and requests sent in the class");
  visit("class_marked_packets", kCounter, ConvertClasses(link, &LinkClassCounters::marked_packets),
        "Copies of the class marked for queue delay");
  visit("class_queue_full_packets", kCounter,
        ConvertClasses(link, &LinkClassCounters::queue_full_packets),
        "Copies of the class discarded because the queue was too long");
  visit("lost_datagrams", kCounter, link.lost_datagrams.Get(),
        "Datagrams that the neighbor reported missing");
  visit("underlay_mtu", kGauge, link.underlay_mtu.Get(),
        "Largest IP packet that the link sends; 0 if none of 576 bytes passes");
  visit("down_transitions", kCounter, link.down_count.Get(), "Times that the link went down");
  visit("suspicions", kCounter, link.suspicion_count.Get(), "Times that an echo was overdue");
  visit("session_resets", kCounter, link.session_reset_count.Get(), "Sessions that ended");
}

template <typename Visitor>
void VisitHostMetrics(const TopologySwitch& tor, const SwitchCounters& counters, HostPortIndex port,
                      Visitor visit) {
  const HostPortCounters& host = counters.host_ports[port];
  visit("rate_bps", kGauge, tor.host_ports[port].rate.bits_per_second(), "Emulated rate");
  visit("connected", kGauge, counters.is_host_connected[port].Get(), "Whether a host is attached");
  visit("sent_frames", kCounter, host.rx_frames.Get() + host.port_refused_frames.Get(),
        "Frames that the ToR read from the host");
  visit("sent_bytes", kCounter, host.rx_bytes.Get() + host.port_refused_bytes.Get(),
        "Bytes that the ToR read from the host");
  visit("received_frames", kCounter, host.tx_frames.Get(), "Frames written to the host");
  visit("received_bytes", kCounter, host.tx_bytes.Get(), "Bytes written to the host");
  visit("blocked_writes", kCounter, host.blocked_writes.Get(),
        "Writes that found the host's socket full");
  // As for links, a class that the port has never had is left out.
  const auto convert_classes = [&](const auto& get_counter) {
    Json object = Json::object();
    for (size_t index = 0; index < kTrafficClassCount; ++index) {
      const HostClassCounters& entry = counters.host_classes[port][index];
      if (entry.sent.packets.Get() + entry.received.packets.Get() == 0) continue;
      object[std::string(kTrafficClassNames[index])] = get_counter(entry).Get();
    }
    return object;
  };
  visit("class_sent_packets", kCounter,
        convert_classes([](const auto& entry) { return entry.sent.packets; }),
        "IP packets of the class that the ToR took into custody");
  visit("class_sent_bytes", kCounter,
        convert_classes([](const auto& entry) { return entry.sent.bytes; }),
        "IP bytes of the class that the ToR took into custody");
  visit("class_received_packets", kCounter,
        convert_classes([](const auto& entry) { return entry.received.packets; }),
        "IP packets of the class written to the host");
  visit("class_received_bytes", kCounter,
        convert_classes([](const auto& entry) { return entry.received.bytes; }),
        "IP bytes of the class written to the host");
}

auto MakeFieldWriter(Json& object) {
  return [&object](const char* name, MetricKind, Json value, const char*) {
    object[name] = std::move(value);
  };
}

void AddToTotal(Json& total, const Json& value) {
  if (value.is_object()) {
    for (const auto& item : value.items()) AddToTotal(total[item.key()], item.value());
  } else {
    total = (total.is_null() ? 0 : total.get<uint64_t>()) + value.get<uint64_t>();
  }
}

// Collects samples by metric, since the format requires each metric's samples to be contiguous.
class MetricFamilies {
 public:
  explicit MetricFamilies(std::string prefix) : prefix_(std::move(prefix)) {}

  // Returns a visitor for one switch or link. Every such visitor sees the same metrics in order.
  auto MakeVisitor(std::string labels) {
    next_index_ = 0;
    return [this, labels = std::move(labels)](const char* name, MetricKind kind, const Json& value,
                                              const char* description) {
      if (next_index_ == families_.size()) AddFamily(name, kind, description);
      Family& family = families_[next_index_++];
      if (!value.is_object()) return family.AddSample(labels, value);
      const char* key_label = std::string_view(name).starts_with("class_") ? "class" : "reason";
      for (const auto& item : value.items()) {
        family.AddSample(fmt::format(R"({},{}="{}")", labels, key_label, item.key()), item.value());
      }
    };
  }

  void AppendTo(std::string& text) const {
    for (const Family& family : families_) text += family.text;
  }

 private:
  struct Family {
    void AddSample(std::string_view labels, const Json& value) {
      const double number = value.is_boolean() ? value.get<bool>() : value.get<double>();
      fmt::format_to(std::back_inserter(text), "{}{{{}}} {}\n", name, labels, number);
    }

    std::string name;
    std::string text;
  };

  void AddFamily(std::string_view field_name, MetricKind kind, const char* description) {
    std::string name = prefix_ + std::string(field_name);
    if (name.ends_with("_s")) name += "econds";
    if (kind == kCounter) name += "_total";
    families_.push_back({name, fmt::format("# HELP {0} {1}.\n# TYPE {0} {2}\n", name, description,
                                           kind == kCounter ? "counter" : "gauge")});
  }

  std::string prefix_;
  std::vector<Family> families_;
  size_t next_index_ = 0;
};

}  // namespace

Json CollectStats(const Fabric& fabric) {
  const Topology& topology = fabric.topology();
  Json totals;
  Json switches = Json::array();
  Json links = Json::array();
  Json hosts = Json::array();
  for (const SwitchId id : fabric.ListVisibleSwitches()) {
    const TopologySwitch& node = topology.switches[id];
    const SwitchCounters counters = fabric.ReadCounters(id);
    VisitSummedMetrics(counters, [&](const char* name, MetricKind, const Json& value, const char*) {
      AddToTotal(totals[name], value);
    });
    switches.push_back({{"name", node.name}});
    VisitSwitchMetrics(fabric, id, counters, MakeFieldWriter(switches.back()));
    for (const LinkEndSnapshot& end : fabric.ReadLinkEnds(id)) {
      links.push_back({{"from", node.name}, {"to", topology.switches[end.neighbor].name}});
      VisitLinkMetrics(end, MakeFieldWriter(links.back()));
    }
    for (size_t port = 0; port < node.host_ports.size(); ++port) {
      const HostIndex host =
          topology.addresses.GetHostIndex({id, static_cast<HostPortIndex>(port)});
      hosts.push_back(
          {{"host", host}, {"name", GetHostName(topology, host)}, {"switch", node.name}});
      VisitHostMetrics(node, counters, port, MakeFieldWriter(hosts.back()));
    }
  }
  Json stats;
  stats["totals"] = std::move(totals);
  stats["switches"] = std::move(switches);
  stats["links"] = std::move(links);
  stats["hosts"] = std::move(hosts);
  return stats;
}

std::string FormatPrometheusMetrics(const Fabric& fabric) {
  const Topology& topology = fabric.topology();
  // For text without control characters, JSON and Prometheus escape the same characters alike.
  const auto quote_name = [&](SwitchId id) { return Json(topology.switches[id].name).dump(); };
  MetricFamilies switch_families("suvi_switch_");
  MetricFamilies version_families("suvi_switch_");
  MetricFamilies link_families("suvi_link_");
  MetricFamilies host_families("suvi_host_");
  for (const SwitchId id : fabric.local_switches()) {
    const SwitchCounters counters = fabric.ReadCounters(id);
    const std::string name = quote_name(id);
    VisitSwitchMetrics(fabric, id, counters, switch_families.MakeVisitor("switch=" + name));
    for (const LinkEndSnapshot& end : fabric.ReadLinkEnds(id)) {
      const std::string neighbor = quote_name(end.neighbor);
      VisitLinkMetrics(end,
                       link_families.MakeVisitor(fmt::format("from={},to={}", name, neighbor)));
    }
    for (size_t port = 0; port < topology.switches[id].host_ports.size(); ++port) {
      const HostIndex host =
          topology.addresses.GetHostIndex({id, static_cast<HostPortIndex>(port)});
      const std::string labels = fmt::format(R"(host="{}",name={},switch={})", host,
                                             Json(GetHostName(topology, host)).dump(), name);
      VisitHostMetrics(topology.switches[id], counters, port, host_families.MakeVisitor(labels));
    }
    if (const auto version = fabric.FindVersion(id)) {
      version_families.MakeVisitor(fmt::format(R"(switch={},version="{}")", name, *version))(
          "build_info", kGauge, 1, "The release that the process runs");
    }
  }
  std::string text;
  switch_families.AppendTo(text);
  version_families.AppendTo(text);
  link_families.AppendTo(text);
  host_families.AppendTo(text);
  return text;
}

}  // namespace suvi
