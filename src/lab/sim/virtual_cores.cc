#include "lab/sim/virtual_cores.h"

#include <algorithm>
#include <map>

namespace suvi {
namespace {

// Each machine's switches take its cores in turn, which spreads every tier evenly.
std::vector<uint32_t> AssignCores(const Topology& topology, size_t core_count) {
  std::map<MachineAddress, size_t> switch_counts;
  std::map<std::pair<MachineAddress, size_t>, uint32_t> indexes;
  std::vector<uint32_t> core_indexes;
  for (const TopologySwitch& entry : topology.switches) {
    const MachineAddress machine =
        IsLoopback(entry.endpoint.address) ? kLoopbackAddress : entry.endpoint.address;
    const size_t core = switch_counts[machine]++ % core_count;
    core_indexes.push_back(indexes.try_emplace({machine, core}, indexes.size()).first->second);
  }
  return core_indexes;
}

}  // namespace

VirtualCores::VirtualCores(const Topology& topology, const CpuModel& model)
    : time_slice_(model.time_slice),
      core_indexes_(AssignCores(topology, model.core_count)),
      cores_(std::ranges::max(core_indexes_) + 1),
      queue_(cores_.size()) {}

void VirtualCores::ScheduleCore(uint32_t index, TimePoint now) {
  const Core& core = cores_[index];
  queue_.Cancel(index);
  if (!core.batches.empty()) queue_.Schedule(index, std::max(core.end_time, now));
}

void VirtualCores::AddBatch(SwitchId id, TimePoint now) {
  std::deque<Batch>& batches = cores_[core_indexes_[id]].batches;
  batches.push_back({id});
  if (batches.size() == 1) ScheduleCore(core_indexes_[id], now);
}

void VirtualCores::RemoveBatch(SwitchId id, TimePoint now) {
  Core& core = cores_[core_indexes_[id]];
  if (core.is_running && core.batches.front().id == id) {
    core.is_running = false;
    busy_time_ -= std::exchange(core.end_time, now) - now;
  }
  std::erase_if(core.batches, [id](const Batch& batch) { return batch.id == id; });
  ScheduleCore(core_indexes_[id], now);
}

void VirtualCores::Preempt(SwitchId id, TimePoint now, Duration duration) {
  Core& core = cores_[core_indexes_[id]];
  core.end_time = std::max(core.end_time, now) + duration;
  busy_time_ += duration;
  ScheduleCore(core_indexes_[id], now);
}

void VirtualCores::Advance(TimePoint now, Client& client) {
  while (queue_.GetNextTime() <= now) {
    const uint32_t index = queue_.PopActor();
    Core& core = cores_[index];
    if (std::exchange(core.is_running, false)) {
      const Batch batch = core.batches.front();
      core.batches.pop_front();
      if (batch.remaining_time > Duration::zero()) {
        core.batches.push_back(batch);
      } else {
        client.CompleteBatch(batch.id);
      }
    }
    if (core.batches.empty()) continue;
    Batch& batch = core.batches.front();
    const Duration cost =
        batch.remaining_time ? *batch.remaining_time : client.StartBatch(batch.id);
    const Duration slice = std::min(cost, time_slice_);
    batch.remaining_time = cost - slice;
    busy_time_ += slice;
    core.is_running = true;
    core.end_time = now + slice;
    ScheduleCore(index, now);
  }
}

}  // namespace suvi
