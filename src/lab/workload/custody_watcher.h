// Tells packets that wait in a ToR from lost ones, which look the same to their hosts.
//
// The custody time of a port is the last time at which its running ToR had held packets from it for
// a whole query interval. No silence counts until then. Once the ToR gives one of them up, their
// destination may be dead, so the custody time is zero for the next silence timeout. The custody
// time of the machine follows from all its ports in the same way.
#pragma once

#include "lab/workload/traffic_context.h"

namespace suvi {

class CustodyWatcher {
 public:
  // `context` must outlive the watcher.
  explicit CustodyWatcher(TrafficContext& context) : context_(context) {}

  // `now` counts from the start of the run.
  void Poll(Duration now, const TorCounterFinder& find_counters);

 private:
  struct Port {
    std::optional<uint64_t> given_up_count;
    // When it last had no packet in a running ToR.
    Duration empty_time{};
    Duration last_loss_time = Duration::min();
  };

  TrafficContext& context_;
  // Indexed like the local entry of HostPlacement::active_hosts.
  std::vector<Port> ports_;
  Duration next_poll_time_{};
};

}  // namespace suvi
