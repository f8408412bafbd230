#pragma once

#include "base/random.h"
#include "core/custody/anonymous_custody_memory.h"
#include "core/custody/custody.h"
#include "core/runtime/overload_control.h"
#include "core/runtime/packet.h"
#include "core/runtime/switch_limits.h"
#include "core/runtime/wait_reporter.h"

namespace suvi {

// What all parts of one switch share.
struct SwitchContext {
  // `custody_memory` is as in InheritedState.
  SwitchContext(SwitchConfig switch_config, SwitchCounters& switch_counters, uint64_t seed,
                CustodyMemory* custody_memory = nullptr, TimePoint process_start_time = {});

  void RecordEvent(EventKind kind, uint32_t subject = 0, Duration duration = {}) {
    counters.events.Append({now, duration, subject, kind});
  }

  // Whole microseconds since start_time.
  [[nodiscard]] uint64_t now_us() const { return (now - start_time).count() / 1000; }
  [[nodiscard]] ChannelTimestamp GetChannelTimestamp() const {
    return (now - timestamp_origin) / ChannelTicks(1) % kChannelTimestampCount;
  }
  // The last instant that had `timestamp`.
  [[nodiscard]] TimePoint DecodeChannelTimestamp(ChannelTimestamp timestamp) const {
    const Duration end = std::chrono::floor<ChannelTicks>(now - timestamp_origin) +
                         ChannelTicks(1) - GetTimeBetween(timestamp, GetChannelTimestamp());
    return std::min(timestamp_origin + end - Duration(1), now);
  }

  // A stall within the batch makes input_wait negative.
  [[nodiscard]] bool HasInputWaitedInStall() const {
    return std::chrono::abs(input_wait) > limits.probe_period + limits.batch_interval;
  }

  void Discard(Packet* packet, DiscardReason reason) {
    counters.discarded[reason].Add(packet->packet_count);
    pool.Release(packet);
  }

  // Only CopyLiveFields changes it.
  SwitchConfig config;
  ClassPlan classes = config.classes;
  SwitchLimits limits;
  SwitchCounters& counters;
  Random random;
  std::unique_ptr<CustodyMemory> own_custody_memory;
  // Null unless the switch is a ToR.
  std::unique_ptr<Custody> custody;
  PacketPool pool;
  OverloadControl overload{limits};
  const Incarnation incarnation;
  WaitReporter waits{config.id};
  // Holds the decrypted payload of the datagram that a link is reading.
  std::vector<uint8_t> plaintext_buffer;
  // The channels of this ToR that waited for room on its links after the previous batch.
  PerClass<size_t> ready_channel_counts = {};
  // Increases by one whenever the links have measured their loads.
  uint32_t load_interval_index = 0;

  const TimePoint start_time;
  // When the channel timestamp was zero.
  TimePoint timestamp_origin = start_time;
  // When the current batch began, on the driver's monotonic clock. It includes this switch's own
  // stalls; a timeout that must leave them out has a HandleStall method.
  TimePoint now = start_time;
  TimePoint previous_batch_time;
  // How long the datagram that is being read had waited when the batch began.
  Duration input_wait{};
  // The previous batch was so long ago that other processes have probably evicted its state.
  bool is_cache_cold = false;
};

}  // namespace suvi
