// For which pairs of a host port and a destination a ToR holds or has given up packets. A host
// cannot tell a packet that waits from a lost one, so a tool that sends traffic reads it here.
//
// The ToR scans its accounts periodically. A pair is *held* at a scan if a packet that was in
// custody at the previous scan still is, so steady traffic that is confirmed in time never is.
//
// Pairs share buckets, which bounds the memory. A pair's time is the earlier of its port's and its
// bucket's, so it is too late only if both another pair of the port and one of the bucket were
// held.
#pragma once

#include "base/counter.h"
#include "base/ids.h"
#include "base/units.h"

namespace suvi {

// Valid when its memory is zero. A time is zero until the first such event.
class CustodyStatus {
 public:
  // For the ToR. `time` is that of the scan, which EndScan then publishes.
  void RecordHeldPair(HostPortIndex port, HostIndex destination, TimePoint time) {
    ports_[port].held_time.Set(time);
    buckets_[GetBucketIndex(port, destination)].held_time.Set(time);
  }
  // The port's further frames wait in its host's socket, whatever their destination.
  void RecordPausedPort(HostPortIndex port, TimePoint time) { pause_times_[port].Set(time); }
  void EndScan(TimePoint previous_time, TimePoint time) {
    scan_time_.Set(time);
    previous_scan_time_.Set(previous_time);
  }
  void RecordLoss(HostPortIndex port, HostIndex destination, TimePoint time) {
    ports_[port].loss_time.Set(time);
    buckets_[GetBucketIndex(port, destination)].loss_time.Set(time);
  }

  // Without a destination, these cover all pairs of the port.
  [[nodiscard]] TimePoint GetHeldTime(HostPortIndex port,
                                      std::optional<HostIndex> destination) const {
    return std::max(GetTime(&Times::held_time, port, destination), pause_times_[port].Get());
  }
  [[nodiscard]] TimePoint GetLossTime(HostPortIndex port,
                                      std::optional<HostIndex> destination) const {
    return GetTime(&Times::loss_time, port, destination);
  }
  [[nodiscard]] TimePoint scan_time() const { return scan_time_.Get(); }
  // The last scan says nothing about packets that were accepted after this time.
  [[nodiscard]] TimePoint previous_scan_time() const { return previous_scan_time_.Get(); }

 private:
  static constexpr size_t kBucketCount = 1024;

  struct Times {
    SharedValue<TimePoint> held_time;
    SharedValue<TimePoint> loss_time;
  };

  // Pairs of one port collide only if their destinations differ by a multiple of kBucketCount.
  static size_t GetBucketIndex(HostPortIndex port, HostIndex destination) {
    constexpr size_t kPortStride = 65;
    return (destination + kPortStride * port) % kBucketCount;
  }
  [[nodiscard]] TimePoint GetTime(SharedValue<TimePoint> Times::*member, HostPortIndex port,
                                  std::optional<HostIndex> destination) const {
    const TimePoint time = (ports_[port].*member).Get();
    if (!destination) return time;
    return std::min(time, (buckets_[GetBucketIndex(port, *destination)].*member).Get());
  }

  SharedValue<TimePoint> scan_time_;
  SharedValue<TimePoint> previous_scan_time_;
  std::array<SharedValue<TimePoint>, kMaxHostsPerRack> pause_times_;
  std::array<Times, kMaxHostsPerRack> ports_;
  std::array<Times, kBucketCount> buckets_;
};

}  // namespace suvi
