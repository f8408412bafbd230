#include "lab/check/flow_result_file.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/compile.h>
#include <fmt/format.h>

#include <cmath>

#include "base/errors.h"
#include "base/text.h"
#include "base/text_file.h"
#include "lab/workload/parallel_tasks.h"
#include "management/csv/csv.h"

namespace suvi {
namespace {

constexpr std::string_view kFlowsHeader =
    "flow_id,start_s,finish_s,fct_s,ideal_fct_s,slowdown,src_host,dst_host,size_bytes,job,status,"
    "first_send_s,last_send_s,sent_packets,delivered_s,dscp,class\n";
constexpr auto kFlowStateNames =
    std::to_array<std::string_view>({"not_started", "interrupted", "completed", "incomplete"});

// Appends seconds with nanosecond precision, or nothing for kNoTime, and then a comma.
void AppendTime(Duration time, fmt::memory_buffer& row) {
  constexpr int64_t kBillion = 1'000'000'000;
  if (time >= Duration::zero()) {
    fmt::format_to(fmt::appender(row), FMT_COMPILE("{}.{:09}"), time.count() / kBillion,
                   time.count() % kBillion);
  }
  row.push_back(',');
}

void AppendRow(const FlowResult& result, const FlowTable& flows, std::string& text) {
  fmt::memory_buffer row;
  const Flow& flow = flows[result.index];
  const Duration time = result.is_completed() ? result.GetCompletionTime() : kNoTime;
  row.append(EscapeCsvField(flows.GetId(result.index)));
  row.push_back(',');
  for (const Duration value : {result.start, result.finish, time, result.ideal_time}) {
    AppendTime(value, row);
  }
  if (result.is_completed()) {
    const int64_t thousandths = std::llround(1e3 * ToSeconds(time) / ToSeconds(result.ideal_time));
    fmt::format_to(fmt::appender(row), FMT_COMPILE("{}.{:03}"), thousandths / 1000,
                   thousandths % 1000);
  }
  fmt::format_to(fmt::appender(row), FMT_COMPILE(",{},{},{},{},{},"), flow.source, flow.destination,
                 flow.size_bytes,
                 flow.job == kNoJob ? "" : EscapeCsvField(flows.job_names()[flow.job]),
                 kFlowStateNames[static_cast<size_t>(result.state)]);
  AppendTime(result.first_send, row);
  AppendTime(result.last_send, row);
  fmt::format_to(fmt::appender(row), FMT_COMPILE("{},"), result.sent_packets);
  AppendTime(result.delivery, row);
  fmt::format_to(fmt::appender(row), FMT_COMPILE("{},{}\n"), result.dscp,
                 kTrafficClassNames[result.traffic_class]);
  text.append(row.data(), row.size());
}

enum Column : uint8_t {
  kId,
  kSource,
  kDestination,
  kSize,
  kSentPackets,
  kIdeal,
  kStart,
  kFinish,
  kFirstSend,
  kLastSend,
  kCompletionTime,
  kStatus,
  kJob,
  kDelivery,
  kDscp,
  kClass
};
constexpr auto kColumns = std::to_array<CsvColumn>({{"flow_id", true},
                                                    {"src_host", true},
                                                    {"dst_host", true},
                                                    {"size_bytes", true},
                                                    {"sent_packets", true},
                                                    {"ideal_fct_s", true},
                                                    {"start_s"},
                                                    {"finish_s"},
                                                    {"first_send_s"},
                                                    {"last_send_s"},
                                                    {"fct_s"},
                                                    {"status"},
                                                    {"job"},
                                                    {"delivered_s"},
                                                    {"dscp"},
                                                    {"class"}});

struct ReadContext {
  RunResult& result;
  absl::flat_hash_map<std::string_view, JobIndex> jobs;
  bool is_consistent = true;
};

class ResultBlock final : public CsvBlock {
 public:
  explicit ResultBlock(ReadContext& context) : context_(context) {}

  void AddRow(const CsvRow& row) override {
    const auto get_time = [&](Column column) {
      return row.HasValue(column) ? row.GetDuration(column) : kNoTime;
    };
    const auto get_host = [&](Column column) -> HostIndex {
      return row.GetInteger(column, 0,
                            context_.result.evidence.topology.addresses.host_count() - 1);
    };
    flows_.push_back({0, static_cast<uint32_t>(row.GetInteger(kSentPackets, 0, UINT32_MAX)),
                      row.GetInteger(kSize), get_time(kStart), get_time(kFinish), get_time(kIdeal),
                      get_time(kFirstSend), get_time(kLastSend), get_host(kSource),
                      get_host(kDestination)});
    flow_ids_.append(row.GetText(kId)).push_back('\0');
    FlowResult& flow = flows_.back();
    if (const auto job = context_.jobs.find(row.GetText(kJob)); job != context_.jobs.end()) {
      flow.job = job->second;
    }
    flow.delivery = get_time(kDelivery);
    if (row.HasValue(kDscp)) flow.dscp = row.GetInteger(kDscp, 0, kDscpCount - 1);
    if (row.HasValue(kClass)) {
      const auto* name = std::ranges::find(kTrafficClassNames, row.GetText(kClass));
      if (name == kTrafficClassNames.end()) {
        throw InputError(fmt::format("class is {}; expected one of {}", Quote(row.GetText(kClass)),
                                     fmt::join(kTrafficClassNames, ", ")));
      }
      flow.traffic_class = name - kTrafficClassNames.begin();
    }
    is_consistent_ &=
        get_time(kCompletionTime) == (flow.is_completed() ? flow.GetCompletionTime() : kNoTime) &&
        (row.GetText(kStatus) == "completed") == flow.is_completed();
  }

  void Commit() override {
    RunResult& result = context_.result;
    for (FlowResult& flow : flows_) {
      flow.index = result.flows.size();
      result.flows.push_back(flow);
    }
    result.flow_ids += flow_ids_;
    context_.is_consistent &= is_consistent_;
  }

 private:
  ReadContext& context_;
  std::vector<FlowResult> flows_;
  std::string flow_ids_;
  bool is_consistent_ = true;
};

}  // namespace

void WriteFlowResults(const RunResult& result, const FlowTable& flows, std::ostream& file) {
  WriteRows(
      result.flows.size(),
      [&](size_t row, std::string& text) { AppendRow(result.flows[row], flows, text); },
      file << kFlowsHeader);
}

bool ReadFlowResults(const std::filesystem::path& path, RunResult& result) {
  constexpr size_t kMinRowSize = 32;
  ReadContext context{result};
  for (const JobResult& job : result.jobs) {
    context.jobs.try_emplace(job.name, &job - result.jobs.data());
  }
  VisitTextFile(path, SIZE_MAX, [&](std::string_view text) {
    const size_t max_row_count = text.size() / kMinRowSize;
    ReserveInParallel(result.flows,
                      std::min<size_t>(result.evidence.hosts.flow_count, max_row_count));
    ParseCsvBlocks(text, path.string(), kColumns, CountThreads(max_row_count),
                   [&] { return std::make_unique<ResultBlock>(context); });
  });
  return context.is_consistent;
}

}  // namespace suvi
