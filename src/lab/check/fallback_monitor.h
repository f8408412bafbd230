// Checks that hashing is stable while a switch is in fallback, and that fallback ends in time.
#pragma once

#include "lab/check/recent_map.h"
#include "lab/check/watched_fabric.h"

namespace suvi {

class FallbackMonitor {
 public:
  explicit FallbackMonitor(const WatchedFabric& fabric);

  // Takes a switch's events before the samples that follow them.
  void HandleEvent(SwitchId id, const Event& event);
  // Returns whether the sample's flow was hashed lately, by this switch or another.
  bool HandleSample(SwitchId sender, const HeaderSample& sample);
  // Checks that a full flowlet table makes room.
  void Poll(Duration now);
  // Needs the faults and unplanned pauses of `evidence`.
  void Finish(FabricEvidence& evidence);

 private:
  struct SwitchProgress {
    // The switch reported that it started, and not yet that its fallback ended, in this interval.
    TimePoint restart_begin = kNever;
    TimePoint restart_end = kNever;
    // Since restart_end: the first balanced sample, and the ports that have sent one.
    TimePoint first_balanced_time = kNever;
    std::bitset<kMaxLinksPerSwitch> balanced_ports;
    // The time of the last packet in each bin that was hashed because of a restart.
    std::vector<Duration> restart_hash_times;
    // The same by the wires alone.
    std::vector<Duration> possible_hash_times;
    // The packets hashed for a restart, and the first poll that read this count.
    uint64_t restart_hash_count = 0;
    Duration restart_hash_count_time = Duration::max();

    uint64_t sent_packets = 0;
    uint64_t table_full_packets = 0;
    // The consecutive polls in which every packet that the switch sent found the table full.
    int table_unused_poll_count = 0;
  };

  void CheckStableHash(SwitchId sender, const HeaderSample& sample);

  const WatchedFabric& fabric_;
  std::vector<SwitchProgress> switches_;
  // By switch, flow and usable ports.
  RecentMap<PortIndex> hashed_ports_;
  // By flow.
  RecentMap<TimePoint> hash_times_;
  uint64_t comparison_count_ = 0;
  Violations violations_;
};

}  // namespace suvi
