#pragma once

#include <atomic>

#include "daemon/io/background_task.h"
#include "daemon/io/permanent_neighbors.h"
#include "daemon/io/taken_frame_log.h"
#include "daemon/io/tap_qdiscs.h"

namespace suvi {

// The rtnetlink requests that follow a change of a TAP device. They restore its PermanentNeighbors,
// which Linux deletes when it goes down, gets another MAC address or loses its last IPv4 address,
// and its qdiscs, which it loses in a move to another namespace. They also find out whether it
// forwards: a bridge discards the frames of a port in another state.
//
// Linux drops what a device sends while it gets a qdisc. So one that is up keeps the default qdiscs
// until it is idle, or until they have dropped a packet themselves.
class DeviceRefresher {
 public:
  // The device is in the calling thread's network namespace. `addresses` must outlive the object.
  // Unless the device `is_owned` or adopted, only the index and the rate of `qdiscs` are used.
  DeviceRefresher(const AddressPlan& addresses, HostLocation host, const TapQdiscs& qdiscs,
                  bool is_owned, size_t frame_size, TakenFrameLog log);

  // Call both only before PollRefresh. The second returns the first's result, and in its first call
  // also tells the device its link's rate. `is_idle` says whether the host sends nothing.
  bool IsForwarding();
  bool RefreshDevice(const std::function<bool()>& is_idle);
  // As BackgroundTask::Poll, for RefreshDevice.
  std::optional<bool> PollRefresh(bool needs_refresh, TimePoint now);
  [[nodiscard]] bool is_refreshing() const { return task_.is_running(); }
  // The device or its qdiscs have dropped a packet.
  void HandleDrop() { has_dropped_ = idle_check_time_ != kNever; }

 private:
  std::vector<std::byte> QueryLink();
  void RestoreNeighbors();
  // Returns nothing unless the device is a bridge's port.
  std::optional<uint8_t> QueryBridgeState();
  void RestoreQdiscs(const std::function<bool()>& is_idle);
  void SetLinkRate();

  PermanentNeighbors neighbors_;
  TapQdiscs qdiscs_;
  bool is_owned_;
  size_t frame_size_;
  TakenFrameLog log_;
  bool may_add_neighbors_ = true;
  bool has_set_link_rate_ = false;
  std::atomic<bool> lacks_qdiscs_ = false;
  // kNever unless the device waits for its qdiscs. The next two are of that time.
  TimePoint idle_check_time_ = kNever;
  std::optional<SentFrameCounts> checked_counts_;
  bool has_dropped_ = false;
  BackgroundTask<bool> task_;
};

}  // namespace suvi
