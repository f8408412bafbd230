#include "management/launch/ping.h"

#include <deque>
#include <random>

#include "base/system_time.h"
#include "daemon/io/tap_device.h"
#include "management/launch/echo_host.h"

namespace suvi {
namespace {

// Requests are paced, so that round trips show the paths rather than the queues of the test itself.
constexpr Duration kMinRoundInterval = std::chrono::milliseconds(2);
constexpr Duration kMinRequestInterval = std::chrono::microseconds(10);
// The index of the request to a host's own gateway.
constexpr uint32_t kGatewayIndex = UINT32_MAX;

class PingSession {
 public:
  PingSession(const Fabric& fabric, std::span<const HostIndex> sources,
              std::span<const HostIndex> destinations)
      : topology_(fabric.topology()),
        sources_(sources),
        destinations_(destinations),
        is_pending_(sources.size(), std::vector<bool>(destinations.size())) {
    const uint32_t run_id = std::random_device()();
    for (const HostIndex host : sources) hosts_.emplace_back(fabric, host, run_id);
  }

  // A gateway's reply proves that the ToR has accepted the connection and learned the MAC address.
  void QueueGatewayRequests() {
    for (EchoHost& host : hosts_) host.QueueRequest(host.gateway_address(), kGatewayIndex);
    pending_count_ += hosts_.size();
  }

  // In one round, the sources send to different destinations.
  void QueueRound(size_t round) {
    for (size_t source = 0; source < sources_.size(); ++source) {
      const size_t index = (source + round) % destinations_.size();
      if (destinations_[index] == sources_[source]) continue;
      const HostLocation destination = GetHostLocation(topology_, destinations_[index]);
      hosts_[source].QueueRequest(topology_.addresses.GetHostAddress(destination), index);
      is_pending_[source][index] = true;
      ++pending_count_;
      ++result_.request_count;
    }
  }

  void ExchangeFrames(Duration timeout) {
    poll_set_.Clear();
    for (EchoHost& host : hosts_) {
      host.Flush();
      host.AddToPoll(poll_set_);
    }
    poll_set_.Wait(timeout);
    for (size_t source = 0; source < hosts_.size(); ++source) {
      hosts_[source].ReceiveFrames(
          [&](uint32_t index, Duration round_trip) { HandleReply(source, index, round_trip); });
    }
  }

  // Returns when every request has its reply, or none has arrived for `timeout`.
  void WaitForReplies(Duration timeout) {
    TimePoint progress_time = GetMonotonicTime();
    while (pending_count_ > 0 && GetMonotonicTime() - progress_time < timeout) {
      const size_t previous_count = pending_count_;
      ExchangeFrames(kMinRoundInterval);
      if (pending_count_ < previous_count) progress_time = GetMonotonicTime();
    }
  }

  [[nodiscard]] size_t reply_count() const { return result_.round_trips.size(); }

  PingResult TakeResult() {
    for (size_t source = 0; source < sources_.size(); ++source) {
      for (size_t index = 0; index < destinations_.size(); ++index) {
        if (!is_pending_[source][index]) continue;
        result_.failures.push_back({sources_[source], destinations_[index]});
      }
    }
    return std::move(result_);
  }

 private:
  void HandleReply(size_t source, uint32_t index, Duration round_trip) {
    if (index == kGatewayIndex) {
      --pending_count_;
    } else if (index < destinations_.size() && is_pending_[source][index]) {
      is_pending_[source][index] = false;
      --pending_count_;
      result_.round_trips.push_back(round_trip);
    }
  }

  const Topology& topology_;
  std::span<const HostIndex> sources_;
  std::span<const HostIndex> destinations_;
  std::deque<EchoHost> hosts_;
  PollSet poll_set_;
  // Indexed like sources_, and then like destinations_.
  std::vector<std::vector<bool>> is_pending_;
  size_t pending_count_ = 0;
  PingResult result_;
};

}  // namespace

std::vector<HostIndex> ListFreeHosts(const Fabric& fabric) {
  std::vector<HostIndex> hosts = fabric.ListLocalHosts();
  std::erase_if(hosts, [&](HostIndex host) {
    const RackId rack = GetHostLocation(fabric.topology(), host).rack;
    return fabric.IsHostConnected(host) ||
           fabric.GetProcessStatus(rack).state != SwitchState::kRunning ||
           ReadTapRecord(fabric.directory(), host);
  });
  return hosts;
}

PingResult PingHosts(const Fabric& fabric, std::span<const HostIndex> sources,
                     std::span<const HostIndex> destinations, Duration timeout,
                     const std::function<void(size_t)>& on_progress) {
  PingSession session(fabric, sources, destinations);
  session.QueueGatewayRequests();
  session.WaitForReplies(timeout);
  const Duration round_interval =
      std::max(kMinRoundInterval, kMinRequestInterval * static_cast<int64_t>(sources.size()));
  for (size_t round = 0; round < destinations.size(); ++round) {
    session.QueueRound(round);
    const TimePoint end_time = GetMonotonicTime() + round_interval;
    do {
      session.ExchangeFrames(end_time - GetMonotonicTime());
    } while (GetMonotonicTime() < end_time);
    on_progress(session.reply_count());
  }
  session.WaitForReplies(timeout);
  return session.TakeResult();
}

}  // namespace suvi
