// Records each class's load, and finds the links at which a class waited behind a lower one.
//
// While a packet waits for a link that serves classes by priority, the link carries that class or a
// higher one, apart from the others' minimum shares. So the time in which a class has a sampled
// wait cannot exceed the time that those bytes take. Both are sums over the run, which need no
// common clock. See journal/class-results.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "lab/check/watched_fabric.h"

namespace suvi {

class ClassMonitor {
 public:
  explicit ClassMonitor(const WatchedFabric& fabric);

  void PollLoad(Duration now);
  // `span` is a single sample.
  void HandleWait(const WaitSpan& span);
  // Call it while the links' ports are still those of the topology.
  void PollLinks();
  // Needs the faults and unplanned pauses of `evidence`.
  void Finish(FabricEvidence& evidence);

 private:
  // PriorityInversion::kind and PriorityInversion::location.
  using Link = std::pair<WaitKind, uint32_t>;
  struct Waits {
    Duration total{};
    Duration last_end{};
  };
  struct LinkState {
    PerClass<uint64_t> initial_bytes{};
    PerClass<uint64_t> bytes{};
    PerClass<Waits> waits;
  };

  [[nodiscard]] PerClass<uint64_t> ReadBytes(Link link) const;
  [[nodiscard]] PerClass<uint64_t> ReadDeliveredBytes() const;
  [[nodiscard]] Rate GetRate(Link link) const;
  [[nodiscard]] bool HasFault(Link link, const FabricEvidence& evidence) const;

  const WatchedFabric& fabric_;
  // The local ones.
  std::vector<HostLocation> hosts_;
  absl::flat_hash_map<Link, LinkState> links_;
  PerClass<uint64_t> delivered_bytes_;
  PerClass<ByteSeries> loads_;
  Duration poll_time_{};
};

}  // namespace suvi
