#include "lab/check/result_files.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <cmath>
#include <cstring>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "base/file_descriptor.h"
#include "base/text_file.h"
#include "lab/check/digests.h"
#include "lab/check/evidence_json.h"
#include "lab/check/flow_result_file.h"
#include "lab/check/summary.h"
#include "lab/workload/parallel_tasks.h"

namespace suvi {
namespace {

void WriteFile(const std::filesystem::path& path, const std::function<void(std::ostream&)>& write) {
  std::ofstream file(path, std::ios::binary);
  if (file) write(file);
  file.close();
  if (!file) {
    throw OperationError(fmt::format("cannot write {}: {}", path.string(), strerror(errno)));
  }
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
  const auto write_flows = [&](std::ostream& file) { WriteFlowResults(result, flows, file); };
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
  RunResult result;
  VisitTextFile(path, SIZE_MAX, [&](std::string_view text) {
    try {
      result = ParseEvidenceJson(text);
    } catch (const InputError& error) {
      throw InputError(fmt::format("{}: {}", path.string(), error.what()));
    }
  });
  const std::filesystem::path flow_path = FindResultFile(directory, kFlowsFileName);
  const bool is_consistent = ReadFlowResults(flow_path, result);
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
