#pragma once

#include <future>
#include <optional>

#include "daemon/io/route_socket.h"

namespace suvi {

// Of a device's transmit path, in packets.
struct TransmitStatistics {
  // By the device and by its root qdisc.
  uint64_t drop_count = 0;
  // In the root qdisc.
  uint64_t queued_count = 0;
  uint32_t qdisc_handle = 0;
};

// Returns nothing if the socket's namespace has no device with `device_index`.
std::optional<TransmitStatistics> QueryTransmitStatistics(RouteSocket& socket, int device_index);

// Reads how many packets a device and its root qdisc have dropped. A query can wait for the
// kernel's RTNL lock, so those of PollTotal run on a thread.
class QdiscDropReader {
 public:
  // The device is in the calling thread's network namespace.
  explicit QdiscDropReader(int device_index);

  // Returns the result of the latest finished query. With `needs_update`, a later call returns one
  // that is no older than this call.
  uint64_t PollTotal(bool needs_update);
  [[nodiscard]] bool is_updating() const { return query_.valid(); }
  // Returns the current total, plus the packets that closing the device would discard from its
  // qdisc.
  uint64_t ReadFinalTotal();

 private:
  void UpdateTotal(const std::optional<TransmitStatistics>& statistics);

  RouteSocket socket_;
  int device_index_;
  uint64_t total_ = 0;
  bool needs_update_ = false;
  std::future<std::optional<TransmitStatistics>> query_;
};

}  // namespace suvi
