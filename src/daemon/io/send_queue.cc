#include "daemon/io/send_queue.h"

#include <algorithm>

#include "daemon/io/socket_calls.h"

namespace suvi {

void SendQueue::Push(const sockaddr_in& destination, const DatagramBatch& datagram) {
  if (message_count_ == kMaxMessageCount || byte_count_ + datagram.size > buffer_.bytes().size())
    Flush();
  Entry& entry = entries_[message_count_];
  entry = {destination, CopyPieces(datagram.pieces, &buffer_.bytes()[byte_count_])};
  messages_[message_count_++].msg_hdr = MakeMessage(entry.destination, {&entry.copy, 1});
  byte_count_ += datagram.size;
}

void SendQueue::Flush() {
  // sendmmsg stops at the first datagram that fails.
  for (size_t index = 0; index < message_count_; ++index) {
    index += std::max(sendmmsg(udp_socket_, &messages_[index], message_count_ - index, 0), 0);
    if (index < message_count_) refused_count_.Add();
  }
  message_count_ = 0;
  byte_count_ = 0;
}

}  // namespace suvi
