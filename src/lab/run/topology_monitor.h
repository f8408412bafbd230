#pragma once

#include <map>
#include <memory>

#include "lab/check/evidence_collector.h"
#include "management/launch/fabric.h"

namespace suvi {

// Notices that `suvi apply` has changed the fabric. From then on it reports each local switch to
// the collector, those that were added or removed included.
class TopologyMonitor {
 public:
  // `fabric` and `collector` must outlive the monitor.
  TopologyMonitor(const Fabric& fabric, EvidenceCollector& collector, TimePoint start_time)
      : fabric_(fabric), collector_(collector), start_time_(start_time) {}

  void Poll();
  [[nodiscard]] Duration max_hold_timeout() const { return hold_timeouts_.second; }
  [[nodiscard]] CapacityIncrease capacity_increase() const { return capacity_increase_; }
  // See FabricEvidence::added_rack_packets.
  [[nodiscard]] uint64_t CountAddedRackPackets() const;

 private:
  struct LocalSwitch {
    // The last handle that had the switch. That of the run's start is not owned.
    std::shared_ptr<const Fabric> fabric;
    SwitchId id = 0;
  };

  void AddSwitches(std::shared_ptr<const Fabric> fabric);
  void Reopen();
  void RecordCapacity(const Fabric& current);
  void RecordSwitches(TimePoint now);

  const Fabric& fabric_;
  EvidenceCollector& collector_;
  const TimePoint start_time_;
  TimePoint poll_time_ = GetMonotonicTime();
  // Empty until the first change.
  std::shared_ptr<const Fabric> current_fabric_;
  std::map<SwitchLabel, LocalSwitch> switches_;
  CapacityIncrease capacity_increase_;
  // The least and the greatest value since the last `suvi apply` finished.
  std::pair<Duration, Duration> hold_timeouts_{fabric_.topology().settings.hold_timeout,
                                               fabric_.topology().settings.hold_timeout};
};

}  // namespace suvi
