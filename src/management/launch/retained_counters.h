#pragma once

#include <map>
#include <memory>

#include "daemon/io/poll_set.h"

namespace suvi {

// Retains the sent-frame counter of each TapRecord in the working directory. A counter otherwise
// ends with its device unless the ToR is alive, and the ToR's next start needs it.
class RetainedCounters {
 public:
  RetainedCounters();

  void AddToPoll(PollSet& poll_set);
  // Call it after the poll.
  void HandleChanges();

 private:
  void ReadRecords();

  FileDescriptor directory_watch_;
  PollEvents events_ = 0;
  // By id.
  std::map<uint32_t, std::shared_ptr<void>> counters_;
};

}  // namespace suvi
