#pragma once

#include "daemon/io/background_task.h"
#include "daemon/io/permanent_neighbors.h"

namespace suvi {

// The rtnetlink requests that follow a change of a TAP device. They restore its PermanentNeighbors,
// which Linux deletes when it goes down, gets another MAC address or loses its last IPv4 address.
// They also find out whether it forwards: a bridge discards the frames of a port in another state,
// as STP keeps it for twice the forward delay after each return of the carrier.
class DeviceRefresher {
 public:
  // The device is in the calling thread's network namespace. `addresses` must outlive the object.
  DeviceRefresher(const AddressPlan& addresses, HostLocation host, int device_index)
      : neighbors_(addresses, host, device_index), device_index_(device_index) {}

  // Returns whether the device forwards. Call it only before PollRefresh.
  bool RefreshDevice();
  // As BackgroundTask::Poll, for RefreshDevice.
  std::optional<bool> PollRefresh(bool needs_refresh) {
    return task_.Poll(needs_refresh, [this] { return RefreshDevice(); });
  }
  [[nodiscard]] bool is_refreshing() const { return task_.is_running(); }

 private:
  void RestoreNeighbors();
  bool IsForwarding();

  PermanentNeighbors neighbors_;
  int device_index_;
  bool may_add_neighbors_ = true;
  BackgroundTask<bool> task_;
};

}  // namespace suvi
