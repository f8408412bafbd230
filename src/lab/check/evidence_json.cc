#include "lab/check/evidence_json.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>
#include <sstream>

#include "base/parallel.h"
#include "core/config/values.h"
#include "lab/check/fabric_state.h"
#include "lab/check/json_array_pieces.h"
#include "lab/check/summary.h"
#include "lab/check/wait_monitor.h"
#include "lab/workload/parallel_tasks.h"
#include "management/topology/config_json.h"

namespace suvi {
namespace {

using Json = nlohmann::json;

// The arrays that take most of a large fabric's file.
constexpr auto kLongArrayNames =
    std::to_array<std::string_view>({"waits", "host_loads", "pair_loads"});
constexpr size_t kPieceSize = 256 << 10;
constexpr size_t kBytesPerValue = 4;

// One list of fields for each structure serves both directions. Stored results have these names,
// so a field is never renamed.
#define SUVI_FIELD(name) visit(#name, value.name);
#define SUVI_FIELDS(Type, ...)                                         \
  template <typename Value, typename Visitor>                          \
  requires std::same_as<std::remove_const_t<Value>, Type>              \
  void VisitFields(Value& value, Visitor visit) {                      \
    NLOHMANN_JSON_EXPAND(NLOHMANN_JSON_PASTE(SUVI_FIELD, __VA_ARGS__)) \
  }

SUVI_FIELDS(Interval, begin, end)
SUVI_FIELDS(WireInterval, wire, begin, end)
SUVI_FIELDS(Violations, count, examples)
SUVI_FIELDS(Fault, time, action, target, peer, value)
SUVI_FIELDS(FaultRecord, fault, begin, end, preceded_run, is_inferred, is_handover, has_kept_state,
            prior_silence, lead_time)
SUVI_FIELDS(UnplannedPause, switch_id, begin, end, has_heartbeats)
SUVI_FIELDS(LossyInterval, wire, begin, end, sent_datagrams, lost_datagrams)
SUVI_FIELDS(ArrivalLog, times, wires, datagram_counts)
SUVI_FIELDS(RemoteSilence, wire, begin, end, has_kept_session)
SUVI_FIELDS(UnderlayPeer, address, round_trip, loss_fraction, silent_share)
SUVI_FIELDS(MachineEvidence, address, mean_late_share, max_late_share, switch_lateness,
            host_lateness, peers, host_late_share, host_stalls)
SUVI_FIELDS(DrainChange, time, wire, is_drained, is_link_drained)
SUVI_FIELDS(FailoverRecord, wire, rack, is_hop_dead, since, until, last_send, is_unplanned,
            is_behind_pause, is_hop_starved)
SUVI_FIELDS(RemoteSends, wire, rack, begin, end)
SUVI_FIELDS(LinkDelay, wire, begin, end, round_trip, has_heartbeats)
SUVI_FIELDS(HotWindow, wire, first_bin, fallback_share, traffic)
SUVI_FIELDS(LinkLoad, bin_periods, bytes)
SUVI_FIELDS(DurationHistogram, buckets)
SUVI_FIELDS(SwitchTotals, accepted, accepted_bytes, confirmed, delivered, initial_in_custody,
            final_in_custody, paused_in_custody, dropped, unconfirmed, refused, discarded,
            hashed_packets, retransmitted, retransmitted_bytes, ingress_flowlets, split_flowlets,
            resequenced, probe_bytes, link_down_count, resequencing_wait, lateness, late_time_ns,
            peak_flowlet_entries, max_probe_share, max_late_share, suspicion_count,
            session_reset_count, flowlet_packets, flowlet_bytes, split_flowlet_bytes,
            first_hop_choices)
SUVI_FIELDS(CountRise, time, packet_count)
SUVI_FIELDS(LossRecord, rack, reason, packet_count, held_count, count_times, run_rises)
SUVI_FIELDS(InputLoss, rack, count_times, frame_count)
SUVI_FIELDS(OtherTraffic, rack, port_refused_frames, refused, accepted, confirmed, given_up,
            delivered, tap_overflow, tap_kernel_drop, initial_in_custody, sent_bytes,
            received_bytes)
SUVI_FIELDS(SwitchSnapshot, time, label, neighbors, is_drained, min_hold_timeout, max_hold_timeout)
SUVI_FIELDS(ByteSeries, bin_width, bytes)
SUVI_FIELDS(ClassLoad, traffic_class, delivered)
SUVI_FIELDS(PriorityInversion, kind, location, traffic_class, wait_time, own_time, lower_time)
SUVI_FIELDS(IpAddress, high, low)
SUVI_FIELDS(FlowKey, source, destination, source_port, destination_port, protocol)
SUVI_FIELDS(SampledFlow, key, traffic_class, sample_count, estimated_bytes, begin, end)
SUVI_FIELDS(FabricEvidence, duration, active_duration, switches, faults, unplanned_pauses, drains,
            longest_silence, sample_count, missed_sample_count, max_hop_count, loops, failovers,
            fallback_comparison_count, longest_restart_fallback, fallback_violations, link_load,
            hot_windows, totals, link_delays, remote_silences, underlay_delay,
            underlay_loss_fraction, accepted_packets, losses, input_loss_racks, lossy_intervals,
            machines, delivered_packets, arrival_logs, custody_racks, topology_change_time,
            input_losses, switch_snapshots, unexpected_arrivals, other_traffic,
            peak_undelivered_confirmations, remote_sends, sparse_remote_sends, bucket_confirmations,
            initial_custody_packets, added_rack_packets, unknown_switch_time, has_wait_samples,
            waits, class_loads, inversions, largest_flows, bucket_digests,
            initial_delivered_custody)
SUVI_FIELDS(PacketTotals, sent, received, reordered, duplicated, corrupted, foreign)
SUVI_FIELDS(PairLoad, source, destination, first_bin, offered_bytes)
SUVI_FIELDS(FlowLoss, flow, source, destination, packet_count, first_send, last_send, end,
            has_resumed, is_inner_gap, notice_time)
SUVI_FIELDS(InterruptedFlow, index, ports, first_missing_sequence)
SUVI_FIELDS(MinDelay, source, destination, delay)
SUVI_FIELDS(PortFailure, time, host, was_held)
SUVI_FIELDS(HostLoad, host, sent, received)
SUVI_FIELDS(HostEvidence, flow_digest, offer_end, host_loads, packets, port_failures,
            order_violations, flow_losses, sent_packets, data_packets_to, data_packets_from,
            flow_count, excused_flow_count, longest_delivery_gap, lateness, offered_bytes,
            received_bytes, pair_loads, notified_racks, presumed_dependency_count, row_digest,
            arrived_packets, foreign_packets, bucket_arrivals, bucket_wiped_flows,
            bucket_incomplete_flows, cancelled_flow_count, bucket_digests, first_ports,
            interrupted_flows, min_delays)
SUVI_FIELDS(RunInfo, is_simulated, is_network_model, simulated_core_count, run_id, workload_digest,
            dependency_digest, keeps_packets_after_downtime)
SUVI_FIELDS(Evidence, info, fabric, hosts)
SUVI_FIELDS(JobResult, name, flow_count, completed_count, start, finish, lower_bound, has_stages)

template <typename Reason, typename Visitor>
void VisitFields(ReasonCounters<Reason>& value, Visitor visit) {
  for (size_t index = 0; index < value.counters.size(); ++index) {
    visit(std::string(kEnumNames<Reason>[index]), value.counters[index]);
  }
}
template <typename Reason, typename Visitor>
void VisitFields(const ReasonCounters<Reason>& value, Visitor visit) {
  ReasonCounters<Reason> copy = value;
  VisitFields(copy, visit);
}

template <typename Visitor>
void VisitFields(const RunResult& result, Visitor visit) {
  visit("format_version", kResultFormatVersion);
  visit("topology", Json::parse(FormatTopologyJson(result.evidence.topology)));
  VisitFields(result.evidence, visit);
  visit("jobs", result.jobs);
}

template <typename Value>
constexpr bool kIsPlain = std::is_arithmetic_v<Value> || std::is_same_v<Value, std::string>;

// Writes the text directly: the reference fabric's evidence has too many numbers for a tree.
class JsonWriter {
 public:
  explicit JsonWriter(std::ostream& output) : output_(output) {}

  template <typename Value>
  void WriteValue(const Value& value) {
    if constexpr (std::is_integral_v<Value> && !std::is_same_v<Value, bool>) {
      const fmt::format_int digits(value);
      text_.append(digits.data(), digits.size());
    } else if constexpr (kIsPlain<Value> || std::is_same_v<Value, Json>) {
      text_ += Json(value).dump(-1, ' ', false, Json::error_handler_t::replace);
    } else if constexpr (std::is_same_v<Value, Duration>) {
      WriteValue(value.count());
    } else if constexpr (std::is_same_v<Value, Counter>) {
      WriteValue(value.Get());
    } else if constexpr (std::is_same_v<Value, SampledTraffic>) {
      // A loaded fabric has millions of these, so they carry no field names.
      text_ += fmt::format("[{},{},{}]", value.source, value.destination, value.is_hashed);
    } else if constexpr (std::is_same_v<Value, WaitSpan>) {
      text_.append("[\"").append(GetName(value.kind)).push_back('"');
      const auto write = [&](const auto&... field) { ((text_ += ',', WriteValue(field)), ...); };
      write(value.location, value.flow_key, value.source_rack, value.destination, value.begin,
            value.end, value.wait, value.traffic_class);
      text_ += ']';
    } else if constexpr (std::is_enum_v<Value>) {
      WriteValue(Json(GetName(value)));
    } else if constexpr (std::ranges::range<Value>) {
      text_ += '[';
      for (const auto& element : value) {
        if (!text_.ends_with('[')) text_ += ',';
        WriteValue(element);
      }
      text_ += ']';
      if (text_.size() >= kChunkSize) Flush();
    } else {
      text_ += '{';
      VisitFields(value, [&](std::string_view name, const auto& field) {
        if (!text_.ends_with('{')) text_ += ',';
        text_.append("\"").append(name).append("\":");
        WriteValue(field);
      });
      text_ += '}';
    }
  }

  void Flush() {
    output_ << text_;
    text_.clear();
  }

 private:
  static constexpr size_t kChunkSize = 256 << 10;

  std::ostream& output_;
  std::string text_;
};

// A missing field keeps its default, so that later releases can add fields.
template <typename Value>
void Decode(const Json& json, Value& value) {
  if constexpr (kIsPlain<Value>) {
    json.get_to(value);
  } else if constexpr (std::is_same_v<Value, Duration>) {
    value = Duration(json.get<int64_t>());
  } else if constexpr (std::is_same_v<Value, Counter>) {
    value.Set(json.get<uint64_t>());
  } else if constexpr (std::is_same_v<Value, SampledTraffic>) {
    value = {json.at(0), json.at(1), json.at(2)};
  } else if constexpr (std::is_same_v<Value, WaitSpan>) {
    size_t index = 0;
    std::apply([&](auto&... field) { (Decode(json.at(index++), field), ...); },
               std::tie(value.kind, value.location, value.flow_key, value.source_rack,
                        value.destination, value.begin, value.end, value.wait));
    if (json.size() > index) Decode(json[index], value.traffic_class);
  } else if constexpr (std::is_enum_v<Value>) {
    value = ParseEnum<Value>(json.get<std::string>(), "name");
  } else if constexpr (std::ranges::range<Value>) {
    if constexpr (requires { value.resize(0); }) value.resize(json.size());
    for (size_t index = 0; index < value.size(); ++index) Decode(json.at(index), value[index]);
  } else {
    VisitFields(value, [&](const auto& name, auto& field) {
      if (const auto entry = json.find(name); entry != json.end()) Decode(*entry, field);
    });
  }
}

// Appends the elements of `pieces`; see CutJson.
template <typename Element>
void DecodePieces(std::span<const std::string_view> pieces, std::vector<Element>& elements) {
  RunInOrder(CountThreads(pieces.size() * kPieceSize / kBytesPerValue), pieces.size(),
             [&](size_t index) {
               auto part = std::make_shared<std::vector<Element>>();
               Decode(Json::parse(fmt::format("[{}]", pieces[index])), *part);
               return [&elements, part] { std::ranges::move(*part, std::back_inserter(elements)); };
             });
}

// Whether every index lies within the topology, and every size is plausible.
bool IsConsistent(const Evidence& evidence) {
  const Topology& topology = evidence.topology;
  const FabricEvidence& fabric = evidence.fabric;
  const size_t rack_count = topology.addresses.rack_count();
  const size_t switch_count = topology.switches.size();
  const size_t wire_count = 2 * topology.links.size();
  const auto is_valid_fault = [&](const FaultRecord& record) {
    const Fault& fault = record.fault;
    return fault.target < switch_count && fault.peer < switch_count &&
           (!fault.is_link_fault() || FindLink(topology, fault.target, fault.peer));
  };
  const auto is_valid_window = [&](const HotWindow& window) {
    return window.wire < wire_count && std::ranges::all_of(window.traffic, [&](const auto& entry) {
             return entry.source < rack_count && entry.destination < rack_count;
           });
  };
  const auto is_valid = [](const ByteSeries& series) {
    return series.bin_width > Duration::zero() && series.bin_width < std::chrono::days(1) &&
           series.bytes.size() <= ByteSeries::kMaxBinCount;
  };
  const auto is_valid_inversion = [&](const PriorityInversion& inversion) {
    return inversion.traffic_class < kTrafficClassCount &&
           inversion.location < (inversion.kind == WaitKind::kLinkQueue
                                     ? wire_count
                                     : topology.addresses.host_count());
  };
  const auto is_valid_load = [&](const HostLoad& load) {
    return load.host < topology.addresses.host_count() && is_valid(load.sent) &&
           is_valid(load.received);
  };
  const auto are_below = [](const auto& elements, auto projection, size_t limit) {
    return std::ranges::all_of(
        elements, [&](size_t index) { return index < limit; }, projection);
  };
  return topology.settings.probe_period && topology.settings.batch_interval &&
         fabric.active_duration >= Duration::zero() && fabric.active_duration <= fabric.duration &&
         fabric.duration / evidence.probe_period() < UINT32_MAX &&
         (fabric.link_load.bin_periods == 1 || fabric.link_load.bin_periods == kBinPeriods) &&
         fabric.link_load.bytes.size() == wire_count &&
         fabric.delivered_packets.size() <= rack_count &&
         evidence.hosts.offered_bytes.size() == rack_count &&
         are_below(evidence.hosts.pair_loads, &PairLoad::source, rack_count) &&
         are_below(evidence.hosts.pair_loads, &PairLoad::destination, rack_count) &&
         are_below(evidence.hosts.min_delays, &MinDelay::source, rack_count) &&
         are_below(evidence.hosts.min_delays, &MinDelay::destination, rack_count) &&
         are_below(fabric.switches, std::identity(), switch_count) &&
         are_below(fabric.unplanned_pauses, &UnplannedPause::switch_id, switch_count) &&
         are_below(fabric.link_delays, &LinkDelay::wire, wire_count) &&
         are_below(fabric.lossy_intervals, &LossyInterval::wire, wire_count) &&
         are_below(fabric.remote_silences, &RemoteSilence::wire, wire_count) &&
         are_below(evidence.hosts.flow_losses, &FlowLoss::source, rack_count) &&
         are_below(evidence.hosts.flow_losses, &FlowLoss::destination, rack_count) &&
         are_below(evidence.hosts.port_failures, &PortFailure::host,
                   topology.addresses.host_count()) &&
         are_below(fabric.drains, &DrainChange::wire, wire_count) &&
         are_below(fabric.failovers, &FailoverRecord::wire, wire_count) &&
         are_below(fabric.failovers, &FailoverRecord::rack, rack_count) &&
         are_below(fabric.remote_sends, &RemoteSends::wire, wire_count) &&
         are_below(fabric.remote_sends, &RemoteSends::rack, rack_count) &&
         are_below(fabric.sparse_remote_sends, &RemoteSends::wire, wire_count) &&
         are_below(fabric.sparse_remote_sends, &RemoteSends::rack, rack_count) &&
         are_below(fabric.losses, &LossRecord::rack, rack_count) &&
         are_below(fabric.unexpected_arrivals, &WireInterval::wire, wire_count) &&
         are_below(fabric.other_traffic, &OtherTraffic::rack, rack_count) &&
         are_below(fabric.custody_racks, std::identity(), rack_count) &&
         are_below(fabric.input_loss_racks, std::identity(), rack_count) &&
         std::ranges::all_of(evidence.hosts.notified_racks,
                             [&](const std::vector<RackId>& racks) {
                               return are_below(racks, std::identity(), rack_count);
                             }) &&
         std::ranges::all_of(evidence.hosts.host_loads, is_valid_load) &&
         are_below(fabric.largest_flows, &SampledFlow::traffic_class, kTrafficClassCount) &&
         are_below(fabric.class_loads, &ClassLoad::traffic_class, kTrafficClassCount) &&
         std::ranges::all_of(fabric.class_loads, is_valid, &ClassLoad::delivered) &&
         std::ranges::all_of(fabric.inversions, is_valid_inversion) &&
         std::ranges::all_of(fabric.faults, is_valid_fault) &&
         std::ranges::all_of(fabric.hot_windows, is_valid_window) && AreWaitSpansValid(evidence);
}

// Evidence without `pair_loads` does not say where a rack's load went, so each other rack gets an
// equal part.
void EstimatePairLoads(HostEvidence& hosts) {
  const size_t rack_count = hosts.offered_bytes.size();
  for (size_t source = 0; rack_count > 1 && source < rack_count; ++source) {
    PairLoad load{.source = static_cast<RackId>(source),
                  .offered_bytes = hosts.offered_bytes[source]};
    if (load.offered_bytes.empty()) continue;
    for (uint64_t& bytes : load.offered_bytes) bytes /= rack_count - 1;
    for (load.destination = 0; load.destination < rack_count; ++load.destination) {
      if (load.destination != source) hosts.pair_loads.push_back(load);
    }
  }
}

// Evidence without `machines` has the lateness of a machine only if it covers no other.
void RestoreMachine(Evidence& evidence) {
  FabricEvidence& fabric = evidence.fabric;
  std::set<MachineAddress> addresses;
  for (const SwitchId id : fabric.switches) addresses.insert(GetMachine(evidence.topology, id));
  if (addresses.size() != 1) return;
  fabric.machines.push_back({*addresses.begin(), fabric.GetMeanLateShare(),
                             fabric.totals.max_late_share, fabric.totals.lateness,
                             evidence.hosts.lateness});
}

// Evidence without `held_count` does not tell the packets that a dead ToR held from those it lost.
void EstimateHeldCounts(Evidence& evidence) {
  FabricState state(evidence.topology);
  for (const FaultRecord& record : evidence.fabric.faults) state.Apply(record.fault);
  for (LossRecord& loss : evidence.fabric.losses) {
    if (loss.reason == LossReason::kIngressCrash &&
        state.GetStatus(loss.rack) == SwitchStatus::kDead) {
      loss.held_count = loss.packet_count;
    }
  }
}

}  // namespace

void WriteEvidenceJson(const RunResult& result, std::ostream& output) {
  JsonWriter writer(output);
  writer.WriteValue(result);
  writer.Flush();
  output << '\n';
}

std::string FormatEvidenceJson(const RunResult& result) {
  std::ostringstream text;
  WriteEvidenceJson(result, text);
  return std::move(text).str();
}

RunResult ParseEvidenceJson(std::string_view text) {
  RunResult result;
  bool has_held_counts = false;
  try {
    const CutJson cut = CutJsonArrays(text, kLongArrayNames, kPieceSize);
    const Json json = Json::parse(cut.remainder);
    if (const int version = json.at("format_version"); version > kResultFormatVersion) {
      throw InputError(fmt::format("format_version is {}; this release reads up to {}", version,
                                   kResultFormatVersion));
    }
    result.evidence.topology = ParseTopologyJson(json.at("topology").dump());
    Decode(json, result.evidence);
    FabricEvidence& fabric = result.evidence.fabric;
    DecodePieces(cut.pieces[0], fabric.waits);
    DecodePieces(cut.pieces[1], result.evidence.hosts.host_loads);
    DecodePieces(cut.pieces[2], result.evidence.hosts.pair_loads);
    if (!json.at("fabric").contains("active_duration")) fabric.active_duration = fabric.duration;
    if (!json.at("hosts").contains("pair_loads")) EstimatePairLoads(result.evidence.hosts);
    has_held_counts = json.contains(Json::json_pointer("/fabric/losses/0/held_count"));
    Decode(json.at("jobs"), result.jobs);
  } catch (const Json::exception& error) {
    throw InputError(error.what());
  }
  if (!IsConsistent(result.evidence)) throw InputError("the evidence does not fit its topology");
  if (result.evidence.fabric.machines.empty()) RestoreMachine(result.evidence);
  if (!has_held_counts) EstimateHeldCounts(result.evidence);
  return result;
}

}  // namespace suvi
