// Tells packets that wait in a ToR from lost ones, which look the same to their hosts.
//
// The custody time of a port is the last time at which its running ToR had held packets from it for
// a whole query interval. No silence counts until then. Once the ToR gives one of them up, their
// destination may be dead, so the custody time is zero for the next silence timeout. The custody
// time of the machine follows from all its ports in the same way.
//
// Queries, pings and polls recur for as long as a peer is silent. If the host sends nothing else,
// they could keep its port occupied for ever although each is confirmed at once, so one packet must
// then be shown to have stayed for a sample interval: the longer of a query interval and two round
// trips. Beside other traffic, the counters cannot show that.
#pragma once

#include "lab/workload/traffic_context.h"

namespace suvi {

class CustodyWatcher {
 public:
  // `context` must outlive the watcher.
  explicit CustodyWatcher(TrafficContext& context);

  // `now` counts from the start of the run.
  void Poll(Duration now, const TorCounterFinder& find_counters);

 private:
  struct Port {
    std::optional<uint64_t> given_up_count;
    // When it last had no packet in a running ToR.
    Duration empty_time{};
    Duration last_loss_time = Duration::min();
    // The port's `accepted` at `sample_time`, which is renewed after each sample interval.
    uint64_t accepted_count = 0;
    Duration sample_time{};
    // At `sample_time`, fewer packets had left custody than the previous sample had accepted.
    bool has_old_packet = false;
  };

  TrafficContext& context_;
  const Duration sample_interval_;
  // Indexed like the local entry of HostPlacement::active_hosts.
  std::vector<Port> ports_;
  Duration next_poll_time_{};
};

}  // namespace suvi
