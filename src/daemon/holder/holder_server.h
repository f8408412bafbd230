#pragma once

#include <map>
#include <set>
#include <string>

#include "daemon/holder/holder_protocol.h"
#include "daemon/io/poll_set.h"

namespace suvi {

// Serves holder_protocol.h. The working directory must be the fabric's.
//
// Each ToR has a thread with a descriptor table of its own. RLIMIT_NOFILE applies to each table, so
// whatever a ToR can open, its holder can keep, at any size of the fabric. A ToR that is paused
// within a request delays no other.
class HolderServer {
 public:
  // Copies what the other holder has, which is all that there is for a dead ToR.
  explicit HolderServer(size_t holder_index);

  void AddToPoll(PollSet& poll_set);
  void HandleRequests();

 private:
  void StartThread(const std::string& switch_name, bool should_copy);
  void ForwardRequest(const HolderMessage& request);

  size_t holder_index_;
  FileDescriptor socket_;
  PollEvents events_ = 0;
  // By the switch's name. Threads share no descriptor, so each has a socket file for its requests.
  std::map<std::string, std::string> thread_socket_names_;
  size_t thread_count_ = 0;
  // Of the switches for which a thread could not start.
  std::set<std::string> refused_names_;
};

}  // namespace suvi
