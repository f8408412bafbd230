#pragma once

#include <mutex>
#include <vector>

#include "lab/check/fabric_state.h"

namespace suvi {

// Computes a flow's completion time alone on the idle fabric, with each link at its best rate and
// delay of the run.
class IdealTimeModel {
 public:
  // The topology of `evidence` must outlive the model.
  explicit IdealTimeModel(const Evidence& evidence);

  // From the flow's start until its last frame has left the source host.
  [[nodiscard]] Duration GetSendTime(const Flow& flow) const;
  // Adds the last frame's way to the destination and the completion notice's way back.
  // Several threads may call it at once.
  Duration GetCompletionTime(const Flow& flow);

  // Whether the starting topology bounds what ended at `finish`, which is kNoTime if it never did.
  [[nodiscard]] bool IsTopologyValid(Duration finish) const {
    return capacity_increase_.time == kOpenEnd ||
           (finish != kNoTime && finish <= capacity_increase_.time);
  }
  // A bound on both times that holds for every topology of the run.
  [[nodiscard]] Duration GetHostLinkTime(const Flow& flow) const;

 private:
  // Sums over the links between two racks.
  struct Path {
    Duration delay{};
    double seconds_per_byte = 0;
  };

  // Returns the least delay and the least cost among all paths. Traffic takes a longer one even
  // without a fault, if a link is degraded or suspect.
  const Path& GetPath(RackId source, RackId destination);
  // The same for each destination.
  [[nodiscard]] std::vector<Path> ComputePaths(RackId source) const;

  const Topology& topology_;
  std::vector<TopologyLink> links_;
  CapacityIncrease capacity_increase_;
  // Indexed by HostIndex.
  std::vector<RackId> host_racks_;
  std::vector<Rate> host_rates_;
  // Indexed by RackId: the sum of its links' rates.
  std::vector<Rate> rack_rates_;
  // Indexed by source, then by destination; computed on first use.
  std::vector<std::vector<Path>> paths_;
  std::vector<std::once_flag> path_flags_;
};

}  // namespace suvi
