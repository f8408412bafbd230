#include "lab/check/result_files.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>
#include <fcntl.h>
#include <fmt/compile.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <cmath>
#include <cstring>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "base/file_descriptor.h"
#include "base/text.h"
#include "base/text_file.h"
#include "lab/check/digests.h"
#include "lab/check/evidence_json.h"
#include "lab/check/summary.h"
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

void AppendRow(const FlowResult& result, const FlowTable& flows, fmt::memory_buffer& row) {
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
}

void WriteFlows(const RunResult& result, const FlowTable& flows, std::ostream& file) {
  constexpr size_t kChunkRowCount = 8192;
  constexpr size_t kChunkCount = 8;
  constexpr size_t kColumnCount = std::ranges::count(kFlowsHeader, ',') + 1;
  file << kFlowsHeader;
  std::array<fmt::memory_buffer, kChunkCount> chunks;
  for (std::span rows = result.flows; !rows.empty();) {
    const size_t row_count = std::min(rows.size(), kChunkCount * kChunkRowCount);
    RunInParallel(row_count * kColumnCount, kChunkCount, [&](size_t chunk) {
      chunks[chunk].clear();
      const size_t end = std::min((chunk + 1) * kChunkRowCount, row_count);
      for (size_t row = chunk * kChunkRowCount; row < end; ++row) {
        AppendRow(rows[row], flows, chunks[chunk]);
      }
    });
    for (const fmt::memory_buffer& chunk : chunks) file.write(chunk.data(), std::ssize(chunk));
    rows = rows.subspan(row_count);
  }
}

void WriteFile(const std::filesystem::path& path, const std::function<void(std::ostream&)>& write) {
  std::ofstream file(path, std::ios::binary);
  if (file) write(file);
  file.close();
  if (!file) {
    throw OperationError(fmt::format("cannot write {}: {}", path.string(), strerror(errno)));
  }
}

// Returns whether fct_s and status agree with the columns that they are derived from.
bool ReadFlows(const std::filesystem::path& path, RunResult& result) {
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
  const size_t last_host = result.evidence.topology.addresses.host_count() - 1;
  absl::flat_hash_map<std::string_view, JobIndex> jobs;
  for (const JobResult& job : result.jobs) jobs.try_emplace(job.name, &job - result.jobs.data());
  bool is_consistent = true;
  ParseCsv(ReadTextFile(path, SIZE_MAX), path.string(), kColumns, [&](const CsvRow& row) {
    const auto get_time = [&](Column column) {
      return row.HasValue(column) ? row.GetDuration(column) : kNoTime;
    };
    const auto get_host = [&](Column column) -> HostIndex {
      return row.GetInteger(column, 0, last_host);
    };
    result.flows.push_back({static_cast<FlowIndex>(result.flows.size()),
                            static_cast<uint32_t>(row.GetInteger(kSentPackets, 0, UINT32_MAX)),
                            row.GetInteger(kSize), get_time(kStart), get_time(kFinish),
                            get_time(kIdeal), get_time(kFirstSend), get_time(kLastSend),
                            get_host(kSource), get_host(kDestination)});
    result.flow_ids.append(row.GetText(kId)).push_back('\0');
    FlowResult& flow = result.flows.back();
    if (const auto job = jobs.find(row.GetText(kJob)); job != jobs.end()) flow.job = job->second;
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
    is_consistent &=
        get_time(kCompletionTime) == (flow.is_completed() ? flow.GetCompletionTime() : kNoTime) &&
        (row.GetText(kStatus) == "completed") == flow.is_completed();
  });
  return is_consistent;
}

// Evidence without a digest leaves the mean completion time in summary.json to compare with.
bool AreFlowsOfRun(const RunResult& result, const std::filesystem::path& directory) {
  if (const uint64_t digest = result.evidence.hosts.row_digest; digest != 0) {
    return digest == ComputeRowDigest(result.flows, result.flow_ids);
  }
  if (const uint64_t digest = result.evidence.hosts.flow_digest; digest != 0) {
    return digest == ComputeFlowResultDigest(result.flows);
  }
  const auto summary = nlohmann::json::parse(std::ifstream(directory / kSummaryFileName), nullptr,
                                             /*allow_exceptions=*/false);
  const nlohmann::json::json_pointer pointer("/fct_s/mean");
  if (!summary.contains(pointer) || !summary[pointer].is_number()) return true;
  const double mean_s = result.flow_statistics.completion_seconds.mean;
  return std::abs(summary[pointer].get<double>() - mean_s) <= 1e-9 * mean_s;
}

// Also finds a file that a killed writer has committed but not moved.
std::filesystem::path FindResultFile(const std::filesystem::path& directory,
                                     std::string_view name) {
  const std::filesystem::path path = directory / kCommittedDirectoryName / name;
  return std::filesystem::exists(path) ? path : directory / name;
}

void RemoveParentPage(const std::filesystem::path& directory) {
  const std::filesystem::path path =
      std::filesystem::canonical(directory).parent_path() / kPageFileName;
  std::error_code error;
  if (!std::filesystem::is_regular_file(path, error)) return;
  const std::string marker = FormatPageMarker(directory);
  std::ifstream page(path);
  std::string line;
  while (std::getline(page, line) && line != marker && line != "</head>") {
  }
  if (line == marker && !std::filesystem::remove(path, error) && error) {
    PrintWarning(fmt::format("cannot remove {}, which shows the replaced result: {}", path.string(),
                             error.message()));
  }
}

void MoveCommittedFiles(const std::filesystem::path& directory) {
  const std::filesystem::path committed_directory = directory / kCommittedDirectoryName;
  if (!std::filesystem::is_directory(std::filesystem::symlink_status(committed_directory))) return;
  RemoveReportPage(directory);
  RemoveParentPage(directory);
  for (const std::filesystem::path& path : ListResultFiles(committed_directory)) {
    if (std::filesystem::exists(path)) std::filesystem::rename(path, directory / path.filename());
  }
  std::filesystem::remove_all(committed_directory);
}

// Serializes writers, on file systems that have locks. The holder unlinks `path` before it unlocks.
FileDescriptor AcquireLockFile(const std::filesystem::path& path) {
  for (;;) {
    FileDescriptor file(open(path.c_str(), O_RDONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0666));
    struct stat status = {};
    if (flock(file.get(), LOCK_EX) < 0 || fstat(file.get(), &status) < 0 || status.st_nlink > 0) {
      return file;
    }
  }
}

std::string FormatSummary(const RunResult& result) {
  return BuildSummary(result).dump(2, ' ', false, nlohmann::json::error_handler_t::replace) + '\n';
}

}  // namespace

void WriteRunResult(const RunResult& result, const FlowTable& flows,
                    const std::filesystem::path& output_directory) {
  std::filesystem::create_directories(output_directory);
  // The lock is not on the directory, because a running fabric holds one on its run directory.
  const std::filesystem::path lock_path = output_directory / ".suvi-lock";
  const FileDescriptor lock = AcquireLockFile(lock_path);
  const absl::Cleanup remove_lock_file = [&] { unlink(lock_path.c_str()); };
  MoveCommittedFiles(output_directory);

  const std::filesystem::path staging_directory = output_directory / kStagingDirectoryName;
  std::filesystem::remove_all(staging_directory);
  std::filesystem::create_directory(staging_directory);
  const absl::Cleanup remove_staging_directory = [&] {
    std::error_code error;
    std::filesystem::remove_all(staging_directory, error);
  };
  const auto write_flows = [&](std::ostream& file) { WriteFlows(result, flows, file); };
  const auto write_evidence = [&](std::ostream& file) { WriteEvidenceJson(result, file); };
  RunInParallel(flows.size(),
                {[&] { WriteFile(staging_directory / kFlowsFileName, write_flows); },
                 [&] { WriteFile(staging_directory / kEvidenceFileName, write_evidence); }});
  WriteTextFile(staging_directory / kSummaryFileName, FormatSummary(result));
  for (const std::filesystem::path& path : ListResultFiles(output_directory)) {
    if (std::filesystem::is_directory(path)) {
      throw OperationError(fmt::format("cannot write {}: {}", path.string(), strerror(EISDIR)));
    }
    PrepareReplacement(staging_directory / path.filename(), path);
  }
  std::filesystem::rename(staging_directory, output_directory / kCommittedDirectoryName);
  MoveCommittedFiles(output_directory);
}

void RemoveReportPage(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kPageFileName;
  if (!std::filesystem::is_regular_file(path)) return;
  std::string head(1024, '\0');
  std::ifstream(path).read(head.data(), std::ssize(head));
  if (head.find("<title>Suvi report</title>") != std::string::npos) std::filesystem::remove(path);
}

std::string FormatPageMarker(const std::filesystem::path& result_directory) {
  const std::string text = std::filesystem::canonical(result_directory).filename().string();
  const std::vector<unsigned char> name(text.begin(), text.end());
  return fmt::format(R"(<meta name="suvi-subdirectory" content="{:02x}">)", fmt::join(name, ""));
}

void WriteSummary(const RunResult& result, const std::filesystem::path& path) {
  ReplaceTextFile(path, FormatSummary(result));
}

RunResult ReadRunResult(const std::filesystem::path& directory) {
  const std::filesystem::path path = FindResultFile(directory, kEvidenceFileName);
  const std::string text = ReadTextFile(path);
  RunResult result;
  try {
    result = ParseEvidenceJson(text);
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", path.string(), error.what()));
  }
  const std::filesystem::path flow_path = FindResultFile(directory, kFlowsFileName);
  const bool is_consistent = ReadFlows(flow_path, result);
  if (const uint64_t count = result.evidence.hosts.flow_count;
      count != 0 && count != result.flows.size()) {
    throw InputError(
        fmt::format("{} has {} rows, but the run had {} flows; the file is truncated "
                    "or belongs to another run",
                    flow_path.string(), result.flows.size(), count));
  }
  result.Evaluate();
  if (!is_consistent || !AreFlowsOfRun(result, directory)) {
    throw InputError(fmt::format(
        "{} does not match the other files of {}; it was edited or belongs to another run",
        flow_path.string(), directory.string()));
  }
  return result;
}

}  // namespace suvi
