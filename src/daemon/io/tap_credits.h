#pragma once

#include "daemon/io/background_task.h"
#include "daemon/io/tap_qdiscs.h"
#include "daemon/io/tap_queue_reader.h"

namespace suvi {

// Pauses the queues of a device without IFF_BACKPRESSURE; see journal/tap-credits.md.
//
// A queue's credit is renewed only after its ring was seen empty, and after the previous renewal
// has ended. So a ring never has more than the rest of one credit and the next one, whenever the
// ToR stops or dies. The count of spent tokens only decides how early a renewal comes.
class TapCredits {
 public:
  // The device is in the calling thread's network namespace.
  explicit TapCredits(const TapQdiscs& qdiscs) : qdiscs_(qdiscs) {}

  // Call it after reads. The requests wait for the kernel's RTNL lock, and so run on a thread.
  void Poll(TapQueueReader& reader);
  // For a queue that can have spent its tokens on frames that `reader` has not read.
  void RequestRenewal(size_t index) { due_queues_.set(index, qdiscs_.HasTokenBucket(index)); }

 private:
  TapQdiscs qdiscs_;
  // The reader's totals at each queue's last renewal, or nothing before the first.
  std::array<std::optional<TapQueueReader::Totals>, kTapQueueCount> renewal_totals_;
  TapQueueSet due_queues_;
  // Only the task uses these two.
  RouteSocket socket_;
  TapQueueSet plugged_queues_;
  BackgroundTask<bool> task_;
};

}  // namespace suvi
