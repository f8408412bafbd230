#pragma once

#include <map>

#include "core/switch/inspection.h"
#include "core/transport/record_router.h"

namespace suvi {

// Echoes between ToRs, with which `suvi ping` tests racks that have no free host port. They are
// routed and queued as acknowledgments are.
//
//   routed header, with type kAck and kEchoFlag; is_reply:1 send_time:8
class RackEcho {
 public:
  RackEcho(SwitchContext& context, RecordRouter& router) : context_(context), router_(router) {}

  // `record` has the type kAck.
  static bool IsEcho(RoutedRecord record) { return (record.flags() & kEchoFlag) != 0; }
  // Returns false if the record is malformed.
  bool HandleRecord(RoutedRecord record);

  // Returns the replies of `racks` to requests since `start_time`, and queues a request for each
  // of the others.
  std::vector<RackEchoReply> Exchange(std::span<const RackId> racks, TimePoint start_time);
  void SendRequests();

 private:
  static constexpr uint8_t kEchoFlag = 0x80;
  // Keeps the links' queues free for acknowledgments.
  static constexpr int kMaxRequestsPerBatch = 32;

  struct Reply {
    TimePoint send_time;
    Duration round_trip;
  };

  void SendRecord(RackId destination, bool is_reply, TimePoint send_time);

  SwitchContext& context_;
  RecordRouter& router_;
  std::vector<RackId> queued_racks_;
  std::map<RackId, Reply> latest_replies_;
};

}  // namespace suvi
