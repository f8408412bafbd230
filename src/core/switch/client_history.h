#pragma once

#include <algorithm>
#include <utility>

namespace suvi {

// What the recent clients of a stream port did with their frames.
//
// A client that keeps connecting and leaving must either get packets or be given up. Otherwise its
// senders' buffers stay full without end.
class ClientHistory {
 public:
  // A close with unread frames does not show whether the client has read any. After a series of
  // them, the next client counts as connected only once it has read the gateway's frames.
  [[nodiscard]] bool IsReadRequired() const { return unread_count_ >= kMaxUnreadCount; }
  // By which the wait for an ARP answer is divided, so that a client that reads, ignores ARP and
  // stays only briefly gets packets in the end.
  [[nodiscard]] int GetResolutionDivisor() const { return resolution_divisor_; }

  void RecordConnection() { has_written_packet_ = false; }
  void RecordArpRequest() { has_pending_request_ = true; }
  void RecordPacketWrite() {
    if (!std::exchange(has_written_packet_, true)) ++unread_count_;
    has_pending_request_ = false;
    resolution_divisor_ = 1;
  }
  // It can follow the close of the client that has read.
  void RecordRead() {
    unread_count_ = 0;
    if (std::exchange(has_pending_request_, false) && !has_written_packet_) {
      resolution_divisor_ = std::min(2 * resolution_divisor_, kMaxResolutionDivisor);
    }
  }

 private:
  // One crash of a client changes nothing for the next.
  static constexpr int kMaxUnreadCount = 2;
  static constexpr int kMaxResolutionDivisor = 1 << 20;

  // Connections that got a packet since the latest known read.
  int unread_count_ = 0;
  int resolution_divisor_ = 1;
  // In the current connection.
  bool has_written_packet_ = false;
  bool has_pending_request_ = false;
};

}  // namespace suvi
