// Turns the operations of a job's ranks into flows and their dependencies.
//
// Each rank has a *frontier*: the flows that its next send waits for, and the computing time that
// follows them. Ranks of one server exchange data outside the fabric, which takes no flow and no
// time, and only joins their frontiers. A flow has one delay for all of its dependencies, so a
// joined frontier keeps the longer one.
#pragma once

#include "lab/workload/workload_builder.h"

namespace suvi {

using Rank = uint32_t;

class RankSchedule {
 public:
  struct Transfer {
    Rank source = 0;
    Rank destination = 0;
    double size_bytes = 0;
  };

  struct Frontier {
    std::vector<FlowIndex> flows;
    Duration delay{};
  };

  // `hosts` is indexed by Rank.
  RankSchedule(WorkloadBuilder& builder, std::vector<HostIndex> hosts);

  [[nodiscard]] bool IsInOneServer(Rank first, Rank second) const;

  // Later flows belong to a new job, which starts when the previous one has ended.
  void BeginJob(std::string name);
  void AddComputation(Rank rank, Duration duration) { frontiers_[rank].delay += duration; }
  // All `transfers` run at once. Each rank then waits for those that it sent or received.
  void AddExchange(std::span<const Transfer> transfers);
  // The source waits for `transfer`. Returns what its destination must pass to AddReceive.
  Frontier AddSend(const Transfer& transfer);
  void AddReceive(Rank rank, const Frontier& arrival) { Join(frontiers_[rank], arrival); }

 private:
  // Returns the frontier at which `transfer` has arrived.
  Frontier AddTransfer(const Transfer& transfer);
  void Join(Frontier& frontier, const Frontier& other) const;

  WorkloadBuilder& builder_;
  std::vector<HostIndex> hosts_;
  // Indexed by HostIndex.
  std::vector<uint32_t> host_servers_;
  std::vector<Frontier> frontiers_;
  JobIndex job_ = kNoJob;
  JobIndex previous_job_ = kNoJob;
};

}  // namespace suvi
