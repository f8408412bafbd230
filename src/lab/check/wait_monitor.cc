#include "lab/check/wait_monitor.h"

#include <absl/container/inlined_vector.h>
#include <xxhash.h>

#include <cmath>

#include "lab/workload/host_frames.h"

namespace suvi {
namespace {

// A span takes about 60 bytes of evidence.json. A machine keeps its switches' share of the larger.
constexpr size_t kSpansPerSwitch = 256;
constexpr size_t kMinFabricSpanCount = 65536;
// Pauses of a port merge only if they fill about the same share of their intervals.
constexpr double kMaxPausedShareDifference = 0.25;

double GetPausedShare(const WaitSpan& span) {
  return ToSeconds(span.wait) / ToSeconds(std::max(span.end - span.begin, Duration(1)));
}

// Returns whether `next` continues `span`, and has become a part of it.
bool TryExtend(WaitSpan& span, const WaitSpan& next, Duration probe_period) {
  if (span.kind == WaitKind::kPortPause) {
    if (next.begin - span.end > probe_period ||
        std::abs(GetPausedShare(span) - GetPausedShare(next)) > kMaxPausedShareDifference) {
      return false;
    }
    span.wait += next.wait;
  } else {
    if (next.begin - span.end > std::min(span.wait, next.wait)) return false;
    span.wait = std::max(span.wait, next.wait);
  }
  span.begin = std::min(span.begin, next.begin);
  span.end = std::max(span.end, next.end);
  return true;
}

// One long wait of a short flow ranks above a short standing queue in a long flow's life.
double GetRank(const WaitSpan& span) {
  return static_cast<double>(span.wait.count()) *
         static_cast<double>(std::max(span.end - span.begin, span.wait).count());
}

}  // namespace

WaitMonitor::WaitMonitor(const WatchedFabric& fabric, ClassMonitor& classes)
    : fabric_(fabric),
      classes_(classes),
      max_span_count_(fabric.switches.size() *
                      std::max(kSpansPerSwitch, kMinFabricSpanCount / fabric.states.size())),
      cursors_(fabric.states.size()) {
  for (const SwitchId id : fabric.switches) cursors_[id] = fabric.states[id]->waits().count();
}

void WaitMonitor::Poll() {
  for (const SwitchId id : fabric_.switches) {
    cursors_[id] =
        fabric_.states[id]->waits().ReadFrom(cursors_[id], [&](const WaitSample& sample) {
          const std::optional<WaitSpan> span = ConvertSample(id, sample);
          if (!span) return;
          AddSpan(*span);
          classes_.HandleWait(*span);
        });
  }
}

std::optional<WaitSpan> WaitMonitor::ConvertSample(SwitchId id, const WaitSample& sample) const {
  const Topology& topology = fabric_.topology;
  const AddressPlan& addresses = topology.addresses;
  const auto has_host = [&](RackId rack, size_t port) {
    return rack < addresses.rack_count() && port < addresses.GetHostCount(rack);
  };
  // A packet that a ToR has recovered after a restart has no time.
  if (sample.begin == TimePoint() || sample.end < std::max(sample.begin, fabric_.start_time) ||
      sample.traffic_class >= kTrafficClassCount || sample.source_rack >= addresses.rack_count() ||
      !has_host(sample.destination_rack, sample.destination_port)) {
    return std::nullopt;
  }
  WaitSpan span{
      .kind = sample.kind,
      .location = id,
      .flow_key = sample.flow_hash,
      .source_rack = sample.source_rack,
      .destination = addresses.GetHostIndex({sample.destination_rack, sample.destination_port}),
      .begin = sample.begin - fabric_.start_time,
      .end = sample.end - fabric_.start_time,
      .wait = sample.kind == WaitKind::kPortPause ? sample.paused_time : sample.end - sample.begin,
      .traffic_class = sample.traffic_class};
  if (sample.kind <= WaitKind::kRetransmission) {
    if (!has_host(id, sample.port)) return std::nullopt;
    span.location = addresses.GetHostIndex({id, static_cast<HostPortIndex>(sample.port)});
  } else if (IsLinkWait(sample.kind)) {
    const std::optional<SwitchId> neighbor = fabric_.labels.FindSwitch(sample.port);
    const auto link = neighbor ? FindLink(topology, id, *neighbor) : std::nullopt;
    if (!link) return std::nullopt;
    span.location = 2 * *link + (topology.links[*link].switches[0] == id ? 0 : 1);
    if (sample.kind >= WaitKind::kLinkLoss) span.wait = kLatePeriods * fabric_.probe_period();
  }
  return span;
}

void WaitMonitor::AddSpan(const WaitSpan& span) {
  const auto [entry, is_new] = span_indexes_.try_emplace(GetKey(span));
  if (!is_new && TryExtend(spans_[entry->second], span, fabric_.probe_period())) return;
  entry->second = spans_.size();
  spans_.push_back(span);
  if (spans_.size() < 2 * max_span_count_) return;
  DiscardShortestSpans();
  span_indexes_.clear();
  for (size_t index = 0; index < spans_.size(); ++index) {
    uint32_t& latest = span_indexes_.try_emplace(GetKey(spans_[index]), index).first->second;
    if (spans_[index].end > spans_[latest].end) latest = index;
  }
}

void WaitMonitor::DiscardShortestSpans() {
  if (spans_.size() <= max_span_count_) return;
  std::ranges::nth_element(spans_, spans_.begin() + static_cast<ptrdiff_t>(max_span_count_),
                           std::greater(), GetRank);
  spans_.resize(max_span_count_);
}

void WaitMonitor::Finish(FabricEvidence& evidence) {
  Poll();
  DiscardShortestSpans();
  span_indexes_ = {};
  evidence.has_wait_samples = true;
  evidence.waits = std::move(spans_);
}

uint32_t GetFlowIdKey(std::string_view flow_id) {
  return XXH3_64bits(flow_id.data(), flow_id.size());
}

void IdentifyFlows(const FlowTable& flows, Evidence& evidence) {
  std::vector<WaitSpan>& spans = evidence.fabric.waits;
  // Of the flows with a sampled hash. Among millions, two can share one.
  absl::flat_hash_map<uint32_t, absl::InlinedVector<FlowIndex, 2>> candidates;
  candidates.reserve(std::min(spans.size(), flows.size()));
  for (const WaitSpan& span : spans) candidates.try_emplace(span.flow_key);
  const FrameCodec codec(evidence.topology, flows, evidence.info.run_id);
  for (FlowIndex flow = 0; flow < flows.size(); ++flow) {
    const auto entry = candidates.find(codec.GetFlowHash(flow));
    if (entry != candidates.end()) entry->second.push_back(flow);
  }
  for (WaitSpan& span : spans) {
    for (const FlowIndex flow : candidates[span.flow_key]) {
      if (span.kind != WaitKind::kLinkLoss && span.destination != flows[flow].destination) continue;
      span.flow_key = GetFlowIdKey(flows.GetId(flow));
      break;
    }
  }
}

bool AreWaitSpansValid(const Evidence& evidence) {
  const Topology& topology = evidence.topology;
  return std::ranges::all_of(evidence.fabric.waits, [&](const WaitSpan& span) {
    size_t location_count = topology.switches.size();
    if (span.kind <= WaitKind::kRetransmission) location_count = topology.addresses.host_count();
    if (IsLinkWait(span.kind)) location_count = 2 * topology.links.size();
    return span.location < location_count && span.source_rack < topology.addresses.rack_count() &&
           span.destination < topology.addresses.host_count() && -kOpenEnd / 2 < span.begin &&
           span.begin <= span.end && span.end < kOpenEnd / 2 && span.wait >= Duration::zero();
  });
}

}  // namespace suvi
