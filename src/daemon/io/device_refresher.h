#pragma once

#include "daemon/io/background_task.h"
#include "daemon/io/permanent_neighbors.h"
#include "daemon/io/tap_qdiscs.h"

namespace suvi {

// The rtnetlink requests that follow a change of a TAP device. They restore its PermanentNeighbors,
// which Linux deletes when it goes down, gets another MAC address or loses its last IPv4 address,
// and its qdiscs, which it loses in a move to another namespace. They also find out whether it
// forwards: a bridge discards the frames of a port in another state.
class DeviceRefresher {
 public:
  // The device is in the calling thread's network namespace. `addresses` must outlive the object.
  // Unless the device `is_owned`, only the index and the rate of `qdiscs` are used.
  DeviceRefresher(const AddressPlan& addresses, HostLocation host, const TapQdiscs& qdiscs,
                  bool is_owned, size_t frame_size);

  // Call both only before PollRefresh. The second returns the first's result, and in its first call
  // also tells the device its link's rate.
  bool IsForwarding();
  bool RefreshDevice();
  // As BackgroundTask::Poll, for RefreshDevice.
  std::optional<bool> PollRefresh(bool needs_refresh);
  [[nodiscard]] bool is_refreshing() const { return task_.is_running(); }

  // Brings the device's token buckets to the state that `queues` of the device are throttled.
  void PollThrottles(TapQueueSet queues);

 private:
  void RestoreNeighbors();
  void RestoreQdiscs();
  void SetLinkRate();

  PermanentNeighbors neighbors_;
  TapQdiscs qdiscs_;
  bool is_owned_;
  size_t frame_size_;
  bool may_add_neighbors_ = true;
  bool has_set_link_rate_ = false;
  // Only for a device with token buckets.
  std::optional<RouteSocket> throttle_socket_;
  // As last requested; nothing if it is unknown.
  std::optional<TapQueueSet> throttled_queues_;
  BackgroundTask<bool> task_;
  BackgroundTask<bool> throttle_task_;
};

}  // namespace suvi
