// Other tools' traffic files as flow tables. Node numbers become host indexes.
#pragma once

#include <optional>

#include "lab/workload/flow_table.h"
#include "management/topology/topology.h"

namespace suvi {

enum class ImportFormat : uint8_t { kHtsim, kHpcc, kConweave };
template <>
inline constexpr auto kEnumNames<ImportFormat> = std::to_array<std::string_view>({"htsim", "hpcc",
                                                                                  "conweave"});

enum class TimeUnit : uint8_t { kPicosecond, kNanosecond, kMicrosecond, kMillisecond, kSecond };
template <>
inline constexpr auto kEnumNames<TimeUnit> = std::to_array<std::string_view>({"ps", "ns", "us",
                                                                              "ms", "s"});

struct ImportOptions {
  // If set, hosts are checked against it.
  const Topology* topology = nullptr;
  // The size of htsim's unlimited flows; or the time for which they fill their host link, which
  // needs `topology`.
  std::optional<uint64_t> unlimited_size_bytes;
  std::optional<Duration> unlimited_duration;
  // Of htsim's `start`. If empty, it is picoseconds, unless that makes the times implausible.
  std::optional<TimeUnit> time_unit;
};

struct ImportResult {
  FlowTable flows;
  // What the file holds and the flow table does not, each as "<file>:<line>: <text>".
  std::vector<std::string> warnings;
};

// Both throw InputError with file and line.
ImportResult ImportHtsim(std::string_view text, std::string_view file_name,
                         const ImportOptions& options);
// `format` is kHpcc or kConweave.
ImportResult ImportNs3(std::string_view text, std::string_view file_name, ImportFormat format,
                       const ImportOptions& options);

}  // namespace suvi
