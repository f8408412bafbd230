// The log of what commands and the supervisor have done to a fabric: one JSON object, without
// nested objects, in each line of actions.jsonl. Any number of processes write it.
//
// A line that the file cannot take, as in a full file system, goes to a ring of fixed size that was
// allocated when the fabric started. So a repair needs no free space, and is still recorded.
#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "base/memory_map.h"
#include "emulation/control_change.h"

namespace suvi {

void CreateActionLog(const std::filesystem::path& directory);
// No other process may use the log meanwhile.
void ClearActionLog(const std::filesystem::path& directory);

// Both throw if they fail. `entry` must have the key time_ns.
void AppendToActionFile(const std::filesystem::path& directory, const nlohmann::json& entry);
void AppendToActionRing(const std::filesystem::path& directory, const nlohmann::json& entry);

nlohmann::json FormatChange(const ControlChange& change);

class ActionLogReader {
 public:
  explicit ActionLogReader(const std::filesystem::path& directory);

  // Returns the entries since the previous call, in order of time.
  std::vector<nlohmann::json> ReadEntries();
  // Returns those of them that FormatChange made in another process. Throws OperationError if the
  // ring has overwritten an entry that appeared after the first call.
  std::vector<ControlChange> ReadChanges();

 private:
  void ReadRing(std::vector<std::string>& lines);

  std::filesystem::path path_;
  uint64_t offset_ = 0;
  MemoryMap ring_;
  uint64_t ring_cursor_ = 0;
  // Below `ring_cursor_`: the entries whose writers had not finished.
  std::vector<uint64_t> unfinished_indexes_;
  bool has_read_changes_ = false;
  bool has_missed_entry_ = false;
};

}  // namespace suvi
