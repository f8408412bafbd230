#pragma once

#include <functional>

#include "daemon/io/client_frame_buffer.h"
#include "daemon/io/poll_set.h"
#include "management/launch/fabric.h"

namespace suvi {

// A client of a stream port that sends and answers ICMP echo requests.
class EchoHost {
 public:
  // Takes a request's `index`, and its round trip.
  using ReplyHandler = std::function<void(uint32_t index, Duration round_trip)>;

  // Replies to requests with another `run_id` are ignored.
  EchoHost(const Fabric& fabric, HostIndex host, uint32_t run_id);
  EchoHost(const EchoHost&) = delete;
  EchoHost& operator=(const EchoHost&) = delete;

  [[nodiscard]] Ipv4Address gateway_address() const { return gateway_address_; }

  void QueueRequest(Ipv4Address destination, uint32_t index);
  // Writes queued frames as far as the port takes them.
  void Flush();
  void AddToPoll(PollSet& poll_set);
  void ReceiveFrames(const ReplyHandler& handle_reply);

 private:
  void QueueMessage(Ipv4Address destination, uint8_t type, Bytes body);
  void HandleFrame(Bytes frame, const ReplyHandler& handle_reply);

  uint32_t run_id_;
  Ipv4Address address_;
  Ipv4Address gateway_address_;
  MacAddress gateway_mac_{};
  FileDescriptor socket_;
  PollEvents events_ = 0;
  Counter malformed_count_;
  ClientFrameBuffer input_;
  std::vector<uint8_t> output_;
};

}  // namespace suvi
