#pragma once

#include "base/units.h"
#include "core/config/address_plan.h"

namespace suvi {

// When one host port's packets were last delivered, by the port's *read time*: the time for which
// the ToR has taken whatever the host sent. It stops while the port is paused, since a flow that
// waits behind the pause cannot show itself.
class DeliveryHistory {
 public:
  void AdvanceReadTime(Duration duration) { read_time_ += duration; }
  void RecordDelivery(HostLocation destination, bool is_local) {
    if (destination != latest_destination_) previous_time_ = latest_time_;
    latest_destination_ = destination;
    latest_time_ = read_time_;
    if (is_local) local_time_ = read_time_;
  }
  // Counts as a delivery to every host.
  void RecordUnknownFlows() { latest_time_ = previous_time_ = local_time_ = read_time_; }

  // These two examine the last `duration` of the read time.
  [[nodiscard]] bool HasOtherDestination(HostLocation destination, Duration duration) const {
    return (destination != latest_destination_ ? latest_time_ : previous_time_) >=
           read_time_ - duration;
  }
  [[nodiscard]] bool HasLocalDestination(Duration duration) const {
    return local_time_ >= read_time_ - duration;
  }

 private:
  TimePoint read_time_;
  HostLocation latest_destination_;
  TimePoint latest_time_ = TimePoint::min();
  // Of the last delivery to another host than latest_destination_, and of the last within the rack.
  TimePoint previous_time_ = TimePoint::min();
  TimePoint local_time_ = TimePoint::min();
};

}  // namespace suvi
