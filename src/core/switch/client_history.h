#pragma once

#include <algorithm>
#include <utility>

namespace suvi {

// What the recent clients of a stream port did with their frames.
//
// A client that keeps connecting, reading and leaving is never given up, so it must get packets.
// Otherwise its senders' buffers stay full without end.
class ClientHistory {
 public:
  // By which the wait for an ARP answer is divided, so that a client that reads, ignores ARP and
  // stays only briefly gets packets in the end.
  [[nodiscard]] int GetResolutionDivisor() const { return resolution_divisor_; }

  void RecordConnection() { has_written_packet_ = false; }
  void RecordArpRequest() { has_pending_request_ = true; }
  void RecordPacketWrite() {
    has_written_packet_ = true;
    has_pending_request_ = false;
    resolution_divisor_ = 1;
  }
  // It can follow the close of the client that has read.
  void RecordRead() {
    if (std::exchange(has_pending_request_, false) && !has_written_packet_) {
      resolution_divisor_ = std::min(2 * resolution_divisor_, kMaxResolutionDivisor);
    }
  }

 private:
  static constexpr int kMaxResolutionDivisor = 1 << 20;

  int resolution_divisor_ = 1;
  // In the current connection.
  bool has_written_packet_ = false;
  bool has_pending_request_ = false;
};

}  // namespace suvi
