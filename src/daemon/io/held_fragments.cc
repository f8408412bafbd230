#include "daemon/io/held_fragments.h"

#include <algorithm>

#include "daemon/io/open_datagrams.h"

namespace suvi {
namespace {

// That many threads can each be in a largest datagram.
constexpr size_t kMaxFlowCount = 64;
constexpr size_t kMaxFragmentCount = 45 * kMaxFlowCount;
constexpr Duration kBlockedHostTimeout = 10 * kFragmentTimeout;

}  // namespace

TapQueueSet HeldFragments::ListQueues() const {
  TapQueueSet queues;
  for (const Flow& flow : flows_) queues.set(flow.fragments.back().slot->queue_index);
  return queues;
}

bool HeldFragments::HasFragmentBefore(uint64_t serial) const {
  return std::ranges::any_of(
      flows_, [&](const Flow& flow) { return flow.fragments.front().slot->serial < serial; });
}

std::vector<HeldFragments::Flow>::iterator HeldFragments::FindFlow(const FlowKey& key) {
  return std::ranges::find(flows_, key, [](const Flow& flow) { return flow.fragments[0].key; });
}

HeldFragments::Fragments HeldFragments::Add(Fragment fragment, IpPacket packet, Role role,
                                            size_t destination, TimePoint now) {
  auto flow = FindFlow(fragment.key);
  if (flow == flows_.end()) flow = flows_.insert(flow, {.destination = destination, .time = now});
  flow->fragments.push_back(fragment);
  ++fragment_count_;
  std::vector<uint32_t>& ids = flow->incomplete_ids;
  if (role != Role::kOther) {
    ids.push_back(packet.datagram_id());
    ++flow->datagram_count;
    flow->is_resumed |= role == Role::kResumed;
  }
  const auto id = std::ranges::find(ids, packet.datagram_id());
  if (id == ids.end() || flows_.size() > kMaxFlowCount || fragment_count_ > kMaxFragmentCount) {
    return ReleaseDestination(destination);
  }
  if (!packet.has_more_fragments()) ids.erase(id);
  if (!ids.empty()) return {};
  if (std::ranges::any_of(flows_, [&](const Flow& other) {
        return other.is_resumed && other.destination == destination && &other != &*flow;
      })) {
    return ReleaseDestination(destination);
  }
  Fragments fragments = std::move(flow->fragments);
  flows_.erase(flow);
  fragment_count_ -= fragments.size();
  return fragments;
}

HeldFragments::Fragments HeldFragments::ReleaseResumed() {
  Fragments fragments;
  while (true) {
    const auto flow = std::ranges::find_if(flows_, &Flow::is_resumed);
    if (flow == flows_.end()) return fragments;
    std::ranges::copy(ReleaseDestination(flow->destination), std::back_inserter(fragments));
  }
}

HeldFragments::Fragments HeldFragments::ReleaseBefore(const FlowKey& key) {
  const auto flow = FindFlow(key);
  return flow == flows_.end() ? Fragments() : ReleaseDestination(flow->destination);
}

HeldFragments::Fragments HeldFragments::Expire(size_t queue_index, TimePoint now,
                                               bool has_backlog) {
  if (has_backlog) backlog_time_ = now;
  const bool may_host_be_blocked = backlog_time_ > now - kFragmentTimeout;
  // A flow's later datagrams must not prolong the wait for an earlier one.
  const auto flow = std::ranges::find_if(flows_, [&](const Flow& other) {
    const Duration timeout =
        may_host_be_blocked && other.datagram_count == 1 ? kBlockedHostTimeout : kFragmentTimeout;
    return other.fragments.back().slot->queue_index == queue_index && other.time <= now - timeout;
  });
  return flow == flows_.end() ? Fragments() : ReleaseDestination(flow->destination);
}

HeldFragments::Fragments HeldFragments::ReleaseDestination(size_t destination) {
  Fragments fragments;
  const auto is_released = [&](const Flow& flow) { return flow.destination == destination; };
  for (const Flow& flow : flows_) {
    if (is_released(flow)) std::ranges::copy(flow.fragments, std::back_inserter(fragments));
  }
  std::erase_if(flows_, is_released);
  fragment_count_ -= fragments.size();
  std::ranges::sort(fragments, {}, [](const Fragment& fragment) { return fragment.slot->serial; });
  return fragments;
}

}  // namespace suvi
