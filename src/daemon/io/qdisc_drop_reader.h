#pragma once

#include <optional>

#include "daemon/io/background_task.h"
#include "daemon/io/route_socket.h"
#include "daemon/io/tap_programs.h"

namespace suvi {

// Of a device's transmit path, in packets.
struct TransmitStatistics {
  uint64_t device_drop_count = 0;
  uint64_t qdisc_drop_count = 0;
  // What processes have read from the device, in reads and in bytes.
  uint64_t read_count = 0;
  uint64_t read_size = 0;
  // In the root qdisc.
  uint64_t queued_count = 0;
  // Of the receive path: dropped because they were for another MAC address.
  uint64_t misaddressed_count = 0;
  // Of the receive path: the writes to the device. An XDP program can take some uncounted.
  uint64_t write_count = 0;
  bool has_xdp_program = false;
  // Only from a QdiscDropReader, which reads them before the other fields.
  std::optional<SentFrameCounts> sent_counts;
  // SentFrameCounts::GetEnteredCount after the other fields, or zero.
  uint64_t final_entered_count = 0;
  // The segments that the root qdisc has passed to the device, modulo 2^32. A QdiscDropReader
  // reads it before the other fields, and only if it has no `sent_counts`.
  std::optional<uint64_t> dequeued_count;
  // Each frame of `sent_counts` was in a ring, read, lost or in `queued_count` when the query
  // ended.
  bool is_synchronized = false;
};

// Returns nothing if the socket's namespace has no device with `device_index`.
std::optional<TransmitStatistics> QueryTransmitStatistics(RouteSocket& socket, int device_index);

// Reads how many packets a device and its root qdisc have dropped. A query can wait for the
// kernel's RTNL lock, so those of PollStatistics run on a thread.
class QdiscDropReader {
 public:
  // The device is in the calling thread's network namespace. `counter` must outlive the object.
  QdiscDropReader(int device_index, const FileDescriptor& counter)
      : device_index_(device_index), counter_(counter) {}

  // Returns the result of a query that has finished since the last call. With `needs_update`, a
  // later call returns one that is no older than this call.
  // A synchronized query takes tens of milliseconds.
  std::optional<TransmitStatistics> PollStatistics(bool needs_update,
                                                   bool must_synchronize = false);
  [[nodiscard]] bool is_updating() const { return query_.is_running(); }
  // Returns the current statistics, and discards the result of a running query. Of a device that is
  // gone, they have only `sent_counts`.
  TransmitStatistics ReadStatistics();

 private:
  std::optional<TransmitStatistics> QueryStatistics(bool must_synchronize);

  RouteSocket socket_;
  int device_index_;
  const FileDescriptor& counter_;
  BackgroundTask<std::optional<TransmitStatistics>> query_;
};

}  // namespace suvi
