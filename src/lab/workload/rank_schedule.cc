#include "lab/workload/rank_schedule.h"

#include <utility>

#include "management/topology/servers.h"

namespace suvi {

RankSchedule::RankSchedule(WorkloadBuilder& builder, std::vector<HostIndex> hosts)
    : builder_(builder),
      hosts_(std::move(hosts)),
      host_servers_(ListHostServers(builder.topology)) {}

bool RankSchedule::IsInOneServer(Rank first, Rank second) const {
  return host_servers_[hosts_[first]] == host_servers_[hosts_[second]];
}

void RankSchedule::BeginJob(std::string name) {
  previous_job_ = std::exchange(job_, builder_.flows.AddJob(std::move(name)));
  frontiers_.assign(hosts_.size(), {});
}

RankSchedule::Frontier RankSchedule::AddTransfer(const Transfer& transfer) {
  const Frontier& frontier = frontiers_[transfer.source];
  if (IsInOneServer(transfer.source, transfer.destination)) return frontier;
  std::vector<Dependency> after;
  for (const FlowIndex flow : frontier.flows) after.push_back({flow});
  if (after.empty() && previous_job_ != kNoJob) after.push_back({previous_job_, true});
  Flow flow = builder_.MakeFlow(hosts_[transfer.source], hosts_[transfer.destination]);
  flow.start = frontier.delay;
  flow.job = job_;
  return {{builder_.AddFlow(flow, transfer.size_bytes, after)}};
}

void RankSchedule::AddExchange(std::span<const Transfer> transfers) {
  std::vector<Frontier> arrivals;
  for (const Transfer& transfer : transfers) arrivals.push_back(AddTransfer(transfer));
  // A rank's own flow already waits for its former frontier.
  for (const Transfer& transfer : transfers) {
    if (!IsInOneServer(transfer.source, transfer.destination)) frontiers_[transfer.source] = {};
  }
  for (size_t index = 0; index < transfers.size(); ++index) {
    const auto& [source, destination, size_bytes] = transfers[index];
    Join(frontiers_[destination], arrivals[index]);
    if (!IsInOneServer(source, destination)) Join(frontiers_[source], arrivals[index]);
  }
}

RankSchedule::Frontier RankSchedule::AddSend(const Transfer& transfer) {
  return frontiers_[transfer.source] = AddTransfer(transfer);
}

// A rank waits for its own flows, so only the latest between two hosts is kept.
void RankSchedule::Join(Frontier& frontier, const Frontier& other) const {
  frontier.delay = std::max(frontier.delay, other.delay);
  for (const FlowIndex flow : other.flows) {
    const Flow& row = builder_.flows[flow];
    const auto same_pair = std::ranges::find_if(frontier.flows, [&](FlowIndex candidate) {
      return builder_.flows[candidate].source == row.source &&
             builder_.flows[candidate].destination == row.destination;
    });
    if (same_pair == frontier.flows.end()) {
      frontier.flows.push_back(flow);
    } else {
      *same_pair = std::max(*same_pair, flow);
    }
  }
}

}  // namespace suvi
