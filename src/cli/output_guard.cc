#include "cli/output_guard.h"

#include <fmt/format.h>

#include <fstream>

#include "base/errors.h"
#include "lab/check/result_files.h"
#include "management/csv/csv.h"

namespace suvi {
namespace {

namespace fs = std::filesystem;

// Pipes and devices, such as /dev/stdout, hold nothing that a write could replace.
bool IsSameFile(const fs::path& first, const fs::path& second) {
  std::error_code error;
  if (fs::exists(first, error)) {
    return fs::is_regular_file(first, error) && fs::equivalent(first, second, error);
  }
  return !second.empty() &&
         fs::weakly_canonical(fs::absolute(first), error) ==
             fs::weakly_canonical(fs::absolute(second), error) &&
         !error;
}

bool IsWorkloadFile(const fs::path& path) {
  if (!fs::is_regular_file(path)) return false;
  std::string start(size_t{1} << 16, '\0');
  start.resize(std::ifstream(path).read(start.data(), std::ssize(start)).gcount());
  return HasCsvColumn(start, "src_host") && !HasCsvColumn(start, "ideal_fct_s");
}

}  // namespace

void RefuseToReplace(std::string_view option, const fs::path& output,
                     std::span<const fs::path> protected_paths) {
  for (const fs::path& path : protected_paths) {
    if (!IsSameFile(output, path)) continue;
    throw InputError(fmt::format("writing {} would replace {}; choose another {}", output.string(),
                                 path.string(), option));
  }
}

void RefuseToReplaceResult(std::string_view option, const fs::path& output) {
  std::error_code error;
  const fs::path directory = fs::weakly_canonical(fs::absolute(output), error).parent_path();
  if (fs::exists(directory / kEvidenceFileName, error)) {
    RefuseToReplace(option, output, ListResultFiles(directory));
  }
}

void CheckResultDirectory(const fs::path& output_directory, std::span<const fs::path> inputs) {
  for (const fs::path& output : ListResultFiles(output_directory)) {
    RefuseToReplace("--output-dir", output, inputs);
  }
  if (const fs::path path = output_directory / kFlowsFileName; IsWorkloadFile(path)) {
    throw InputError(fmt::format(
        "the result would replace the flow file {}; choose another --output-dir", path.string()));
  }
}

}  // namespace suvi
