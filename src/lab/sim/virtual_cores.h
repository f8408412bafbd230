#pragma once

#include <deque>

#include "lab/sim/cpu_model.h"
#include "lab/sim/wake_queue.h"
#include "management/topology/topology.h"

namespace suvi {

// The cores of a simulated fabric's machines. Each runs the batches of its switches round-robin, in
// time slices. A switch has at most one batch that waits or runs.
class VirtualCores {
 public:
  class Client {
   public:
    virtual ~Client() = default;
    // The batch gets its core for the first time. Returns the CPU time that it needs.
    virtual Duration StartBatch(SwitchId id) = 0;
    // The batch has had all of that time.
    virtual void CompleteBatch(SwitchId id) = 0;
  };

  VirtualCores(const Topology& topology, const CpuModel& model);

  void AddBatch(SwitchId id, TimePoint now);
  // Has no effect on a switch without a batch.
  void RemoveBatch(SwitchId id, TimePoint now);
  // Runs `duration` of work of a higher priority on the switch's core, which delays its batches.
  void Preempt(SwitchId id, TimePoint now, Duration duration);

  // When a slice ends or an idle core gets work; kNever if no core has a batch.
  TimePoint GetNextTime() { return queue_.GetNextTime(); }
  // Handles what is due at `now`, which must not be later than GetNextTime.
  void Advance(TimePoint now, Client& client);

  // The CPU time that all cores have been charged.
  [[nodiscard]] Duration busy_time() const { return busy_time_; }

 private:
  struct Batch {
    SwitchId id;
    // After the current slice, if it runs. Empty until the batch starts.
    std::optional<Duration> remaining_time;
  };

  struct Core {
    std::deque<Batch> batches;
    // The first batch is in a slice.
    bool is_running = false;
    // Of that slice, or of preempting work.
    TimePoint end_time;
  };

  void ScheduleCore(uint32_t index, TimePoint now);

  Duration time_slice_;
  std::vector<uint32_t> core_indexes_;  // By SwitchId.
  std::vector<Core> cores_;
  WakeQueue queue_;
  Duration busy_time_{};
};

}  // namespace suvi
