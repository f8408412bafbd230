#pragma once

#include "core/runtime/packet.h"
#include "core/runtime/wait_sample.h"

namespace suvi {

class WaitListener {
 public:
  virtual ~WaitListener() = default;

  virtual void HandleWait(const WaitSample& sample) = 0;
};

// Passes on the waits that reach a threshold. A shorter wait costs one comparison.
class WaitReporter {
 public:
  explicit WaitReporter(RackId rack) : rack_(rack) {}

  // `listener` must outlive the last report. Without one, the threshold must keep its default.
  void SetListener(WaitListener* listener) { listener_ = listener; }
  void SetThreshold(Duration threshold) { threshold_ = threshold; }
  [[nodiscard]] Duration threshold() const { return threshold_; }

  // For a packet of an ingress channel.
  void ReportIngressWait(WaitKind kind, const Packet& packet, TimePoint begin, TimePoint end) {
    if (end - begin >= threshold_) PassIngressWait(kind, packet, begin, end);
  }
  // For a packet that is bound for the host on `port`.
  void ReportEgressWait(WaitKind kind, const Packet& packet, HostPortIndex port, TimePoint end) {
    if (end - packet.queue_time >= threshold_) PassEgressWait(kind, packet, port, end);
  }
  // These two ignore a record that is not data.
  void ReportRecordWait(WaitKind kind, RoutedRecord record, TimePoint begin, TimePoint end,
                        PortIndex port = 0) {
    if (end - begin >= threshold_) PassRecordWait(kind, record, begin, end, port);
  }
  // The link queue of its hop discards `packet`.
  void ReportDiscard(const Packet& packet, TimePoint now);

 private:
  void PassIngressWait(WaitKind kind, const Packet& packet, TimePoint begin, TimePoint end);
  void PassEgressWait(WaitKind kind, const Packet& packet, HostPortIndex port, TimePoint end);
  void PassRecordWait(WaitKind kind, RoutedRecord record, TimePoint begin, TimePoint end,
                      PortIndex port);

  Duration threshold_ = Duration::max();
  WaitListener* listener_ = nullptr;
  RackId rack_;
};

}  // namespace suvi
