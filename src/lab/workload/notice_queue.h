#pragma once

#include "lab/workload/class_queues.h"
#include "lab/workload/host_frames.h"

namespace suvi {

// The notices that one host has yet to send, each in the queue of its class.
class NoticeQueue : public ClassQueues<Notice> {
 public:
  // `codec` must outlive the queue.
  NoticeQueue(const FrameCodec& codec, HostIndex host) : codec_(codec), host_(host) {}

  void Add(const Notice& notice) { Push(codec_.GetNoticeClass(host_, notice), notice); }

 private:
  const FrameCodec& codec_;
  HostIndex host_;
};

}  // namespace suvi
