#pragma once

#include <algorithm>

#include "base/units.h"

namespace suvi {

// Spaces the datagrams of a link between two machines; see journal/adaptive-batching.md.
//
// The underlay charges more for a datagram than for its bytes, so fewer and larger datagrams drain
// its queues. The queue delay is the underlay's round trip above its minimum, and the link's sends
// stay that far apart. A record then waits half of it on average, which is no more than it waits in
// the underlay. A constant delay, however long, causes no batching.
class DatagramPacer {
 public:
  // `round_trip` falls only slowly, and excludes the emulated delay. It is no sample unless
  // positive.
  void RecordRoundTrip(Duration round_trip) {
    if (round_trip > Duration::zero()) min_round_trip_ = std::min(min_round_trip_, round_trip);
    spacing_ = round_trip > min_round_trip_ ? round_trip - min_round_trip_ : Duration::zero();
  }
  void RecordSend(TimePoint now) { send_time_ = now; }

  [[nodiscard]] Duration spacing() const { return spacing_; }
  [[nodiscard]] TimePoint GetNextSendTime() const { return send_time_ + spacing_; }

 private:
  Duration min_round_trip_ = Duration::max();
  Duration spacing_{};
  TimePoint send_time_;
};

}  // namespace suvi
