#pragma once

#include <map>

#include "core/switch/echo_target.h"
#include "core/switch/inspection.h"
#include "core/transport/record_router.h"

namespace suvi {

class HostPort;
class Ingress;

// Echoes between ToRs, with which `suvi ping` tests racks and hosts without attaching to a host
// port, and `suvi apply` prepares their removal or move. They are routed and queued as
// acknowledgments are.
//
//   routed header, with type kAck and kEchoFlag; is_reply:1 send_time:8 port:1 source_port:1
class RackEcho {
 public:
  RackEcho(SwitchContext& context, RecordRouter& router, Ingress& ingress)
      : context_(context), router_(router), ingress_(ingress) {}

  // `record` has the type kAck.
  static bool IsEcho(RoutedRecord record) { return (record.flags() & kEchoFlag) != 0; }
  // Returns false if the record is malformed.
  bool HandleRecord(RoutedRecord record, std::span<HostPort> host_ports);
  // The host on `port` has answered the request of `send_time` that had the address of `source`.
  void HandleHostReply(HostPortIndex port, HostLocation source, TimePoint send_time) {
    SendRecord({source.rack, port, source.port}, /*is_reply=*/true, send_time);
  }

  // Returns the round trip of a request to `target` since `start_time`. Queues a request if none
  // has been answered.
  std::optional<Duration> Exchange(EchoTarget target, TimePoint start_time);
  void SendRequests();

 private:
  static constexpr uint8_t kEchoFlag = 0x04;
  // Keeps the links' queues free for acknowledgments.
  static constexpr int kMaxRequestsPerBatch = 32;

  struct Reply {
    TimePoint send_time;
    Duration round_trip;
  };

  // Returns whether this ToR answers the request `target`, which is for no host.
  bool ShouldAnswer(EchoTarget target, std::span<HostPort> host_ports);
  // Asks each rack that has a path to quiesce this one. Returns whether all have done so.
  bool PollQuiescence(size_t port_count);
  void SendRecord(EchoTarget destination, bool is_reply, TimePoint send_time);

  SwitchContext& context_;
  RecordRouter& router_;
  Ingress& ingress_;
  // Of the current PollQuiescence: its first and last call, and the ports' connections until then.
  TimePoint quiescence_start_time_;
  TimePoint quiescence_poll_time_ = TimePoint::min();
  uint64_t connection_count_ = 0;
  std::vector<EchoTarget> queued_targets_;
  std::map<EchoTarget, Reply> latest_replies_;
};

}  // namespace suvi
