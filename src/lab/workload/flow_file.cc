#include "lab/workload/flow_file.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_split.h>

#include <deque>

#include "base/text_file.h"
#include "core/config/values.h"
#include "lab/workload/dependency_graph.h"
#include "lab/workload/flow_columns.h"
#include "lab/workload/flow_id_index.h"
#include "lab/workload/host_frames.h"
#include "lab/workload/parallel_tasks.h"

namespace suvi {
namespace {

using enum flow_file::Column;

constexpr double kMaxFlowSeconds = 1000 * 86400.0;
constexpr size_t kMinRowSize = sizeof("0,0,0,1,1");

void CheckAgainstTopology(const Flow& flow, const Topology& topology) {
  const size_t host_count = topology.addresses.host_count();
  if (const HostIndex host = std::max(flow.source, flow.destination); host >= host_count) {
    throw InputError(fmt::format("{} is {}, but the topology has hosts 0 to {}",
                                 host == flow.source ? "src_host" : "dst_host", host,
                                 host_count - 1));
  }
  const size_t max_payload = topology.settings.host_mtu - kPacketHeaderBytes;
  if (flow.GetPayloadBytes(0) > max_payload) {
    throw InputError(fmt::format("packet_bytes is {}, but host_mtu {} allows at most {}",
                                 flow.packet_bytes, topology.settings.host_mtu, max_payload));
  }
}

uint8_t GetDscp(const CsvRow& row) {
  const std::string_view text = row.GetText(kDscp);
  if (text.front() < 'A') return row.GetInteger(kDscp, 0, kDscpCount - 1);
  try {
    return ParseDscp(text);
  } catch (const InputError& error) {
    throw InputError(fmt::format("dscp: {}", error.what()));
  }
}

Flow ParseFlow(const CsvRow& row) {
  Flow flow;
  flow.start = row.GetDuration(kStart);
  flow.source = row.GetInteger(kSource, 0, UINT32_MAX);
  flow.destination = row.GetInteger(kDestination, 0, UINT32_MAX);
  flow.size_bytes = row.GetSize(kSize);
  if (row.HasValue(kRate)) flow.rate_bps = row.GetRate(kRate).bits_per_second();
  if (row.HasValue(kPacketBytes)) {
    flow.packet_bytes = row.GetInteger(kPacketBytes, 1, kMaxHostMtu - kPacketHeaderBytes);
  }
  if (row.HasValue(kBurstPackets))
    flow.burst_packets = row.GetInteger(kBurstPackets, 1, UINT16_MAX);
  if (row.HasValue(kDscp)) flow.dscp = GetDscp(row);
  return flow;
}

bool IsTotalLabel(std::string_view id) {
  const std::string name = ToLower(id);
  return name.starts_with("sum") || name.find("total") != std::string::npos;
}

struct ParsedRow {
  Flow flow;
  uint32_t line = 0;
  std::string id;
  std::string job;
  std::string after;
};

class FlowFileParser {
 public:
  FlowFileParser(std::string file_name, const Topology* topology, size_t expected_row_count)
      : file_name_(std::move(file_name)), topology_(topology) {
    flows_.Reserve(expected_row_count);
    lines_.reserve(expected_row_count * 5 / 4);
  }

  void AddRow(const ParsedRow& row) try {
    Flow flow = row.flow;
    const std::string_view id = row.id;
    if (flows_.size() > 1 && flow.size_bytes == byte_count_ && IsTotalLabel(id)) {
      throw InputError(fmt::format(
          "the row {} is the sum of the rows above it, not a flow; delete it", Quote(id)));
    }
    byte_count_ += flow.size_bytes;
    ValidateFlow(flow, topology_);
    if (id.front() == '@') {
      throw InputError(fmt::format("flow_id {} starts with '@', which marks a job", Quote(id)));
    }
    if (!row.job.empty()) flow.job = GetJob(row.job);

    after_.clear();
    const std::string_view after = row.after;
    if (!after.empty()) {
      for (const absl::string_view name :
           absl::StrSplit(absl::string_view(after.data(), after.size()), absl::ByAnyChar(" \t"),
                          absl::SkipEmpty())) {
        dependency_names_.append(name.data(), name.size()).push_back('\0');
        after_.emplace_back();
      }
    }
    flows_.AddFlow(flow, after_, id);
    lines_.push_back(row.line);
  } catch (const InputError& error) {
    ThrowFileError(file_name_, row.line, error.what());
  }

  FlowTable Finish() {
    const FlowIdIndex ids(flows_);
    if (const auto duplicate = ids.first_duplicate()) {
      const std::string_view id = flows_.GetId(*duplicate);
      ThrowRowError(*duplicate, fmt::format("flow_id {} is already used in line {}", Quote(id),
                                            lines_[ids.FindFlow(id).value()]));
    }
    if (dependency_names_.empty()) return std::move(flows_);

    const char* next_name = dependency_names_.data();
    for (FlowIndex flow = 0; flow < flows_.size(); ++flow) {
      for (size_t position = 0; position < flows_.GetDependencies(flow).size(); ++position) {
        const std::string_view name = next_name;
        next_name += name.size() + 1;
        flows_.SetDependency(flow, position, ResolveDependency(flow, name, ids));
      }
    }
    if (const auto flow = DependencyGraph(flows_).FindFlowInCycle()) {
      ThrowRowError(*flow, fmt::format("flow {} is in a dependency cycle: `after` leads back to it",
                                       Quote(flows_.GetId(*flow))));
    }
    return std::move(flows_);
  }

 private:
  JobIndex GetJob(std::string_view name) {
    // The rows of a job are usually adjacent.
    if (!jobs_.empty() && flows_.job_names().back() == name) return jobs_.size() - 1;
    const auto [entry, is_new] = jobs_.try_emplace(absl::string_view(name.data(), name.size()));
    if (is_new) entry->second = flows_.AddJob(std::string(name));
    return entry->second;
  }

  [[nodiscard]] Dependency ResolveDependency(FlowIndex flow, std::string_view name,
                                             const FlowIdIndex& ids) const {
    if (name.starts_with('@')) {
      const auto job = jobs_.find(absl::string_view(name.data() + 1, name.size() - 1));
      if (job != jobs_.end()) return {job->second, true};
      ThrowRowError(flow, fmt::format("`after` names the unknown job {}", Quote(name.substr(1))));
    }
    std::optional<FlowIndex> prerequisite = ids.FindFlow(name);
    // pandas writes the integers of a column that has empty cells as "1.0".
    if (!prerequisite && name.ends_with(".0")) {
      prerequisite = ids.FindFlow(name.substr(0, name.size() - 2));
    }
    if (prerequisite) return {*prerequisite, false};
    ThrowRowError(flow, fmt::format("`after` names the unknown flow_id {}; separate ids by spaces, "
                                    "and write a job as @name",
                                    Quote(name)));
  }

  [[noreturn]] void ThrowRowError(FlowIndex flow, std::string_view message) const {
    ThrowFileError(file_name_, lines_[flow], message);
  }

  std::string file_name_;
  const Topology* topology_;
  FlowTable flows_;
  uint64_t byte_count_ = 0;
  std::vector<uint32_t> lines_;
  absl::flat_hash_map<std::string, JobIndex> jobs_;
  // The entries of the `after` column, each ended by a null character.
  std::string dependency_names_;
  std::vector<Dependency> after_;
};

class FlowBlock final : public CsvBlock {
 public:
  explicit FlowBlock(FlowFileParser& parser) : parser_(parser) {}

  void AddRow(const CsvRow& row) override {
    rows_.push_back({ParseFlow(row), static_cast<uint32_t>(row.line()),
                     std::string(row.GetText(kFlowId)), std::string(row.GetText(kJob)),
                     std::string(row.GetText(kAfter))});
  }
  void Commit() override {
    for (const ParsedRow& row : rows_) parser_.AddRow(row);
  }

 private:
  FlowFileParser& parser_;
  std::deque<ParsedRow> rows_;
};

// Extrapolates from the start of `text`.
size_t EstimateRowCount(std::string_view text) {
  constexpr size_t kSampleSize = 1 << 20;
  const size_t sample_size = std::min(text.size(), kSampleSize);
  const size_t row_size = std::max(sample_size / GetLineAt(text, sample_size), kMinRowSize);
  return std::min(text.size() / row_size, kMaxFlowCount);
}

}  // namespace

void ValidateFlow(const Flow& flow, const Topology* topology) {
  if (flow.source == flow.destination) {
    throw InputError(fmt::format("src_host and dst_host are both {}", flow.source));
  }
  const uint64_t max_size = GetMaxPacketCount(flow.packet_bytes) * flow.packet_bytes;
  if (flow.size_bytes == 0 || flow.size_bytes > max_size) {
    throw InputError(fmt::format("size_bytes is {}; expected 1 to {} with packet_bytes {}",
                                 flow.size_bytes, max_size, flow.packet_bytes));
  }
  if (flow.rate_bps != 0 &&
      static_cast<double>(flow.size_bytes) * 8 > kMaxFlowSeconds * flow.rate_bps) {
    throw InputError(fmt::format("size_bytes {} at rate_bps {} takes more than 1,000 days",
                                 flow.size_bytes, flow.rate_bps));
  }
  if (topology != nullptr) CheckAgainstTopology(flow, *topology);
}

FlowTable ParseFlowFile(std::string_view text, std::string_view file_name,
                        const Topology* topology) {
  // Parsing that many rows would take most of a minute.
  if (text.size() > kMaxFlowCount * kMinRowSize &&
      GetLineAt(text, text.size() - 1) > kMaxFlowCount + 1) {
    ThrowFileError(file_name, kMaxFlowCount + 2,
                   fmt::format("the row count exceeds the limit of {}", kMaxFlowCount));
  }
  const size_t row_count = EstimateRowCount(text);
  FlowFileParser parser(std::string(file_name), topology, row_count);
  const auto warning = ParseCsvBlocks(text, file_name, flow_file::kColumns, CountThreads(row_count),
                                      [&] { return std::make_unique<FlowBlock>(parser); });
  if (warning) PrintWarning(*warning);
  return parser.Finish();
}

FlowTable ReadFlowFile(const std::filesystem::path& path, const Topology* topology) {
  FlowTable flows;
  VisitTextFile(path, kMaxTextFileSize, [&](std::string_view text) {
    flows = ParseFlowFile(text, path.string(), topology);
  });
  return flows;
}

}  // namespace suvi
