// Starts and stops the holders of daemon/holder/holder_protocol.h. Each holder starts the other one
// again when it dies, and the launcher starts both.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/units.h"
#include "daemon/io/poll_set.h"

namespace suvi {

// Command line: suvi --holder FABRIC_DIRECTORY INDEX
inline constexpr const char* kHolderOption = "--holder";
// Exits once the fabric has been stopped, or its directory deleted.
[[noreturn]] void RunHolder(const std::filesystem::path& directory, size_t holder_index);

// For a new fabric. The caller must have its context; see launcher.h.
void CreateHolders(const std::filesystem::path& directory);
// Throws OperationError unless both take requests in time.
void WaitForHolders(const std::filesystem::path& directory);
// Returns the name of each holder that is not alive.
std::vector<std::string> ListDeadHolders(const std::filesystem::path& directory);
// When it returns, both have exited, and none can start again.
void StopHolders(const std::filesystem::path& directory);

// Starts holders again when they die. They run the caller's program.
class HolderWatch {
 public:
  HolderWatch(std::filesystem::path directory, const std::vector<size_t>& holder_indexes);

  // Returns the longest time that the wait may take.
  Duration AddToPoll(PollSet& poll_set);
  void RestartDeadHolders();

 private:
  struct Holder {
    size_t index = 0;
    FileDescriptor pidfd;
    PollEvents events = 0;
    TimePoint next_start_time;
    bool has_warned = false;
  };

  std::filesystem::path directory_;
  std::vector<Holder> holders_;
};

}  // namespace suvi
