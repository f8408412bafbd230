// What a switch's batches and its HeartbeatAgent tell each other. They can run in two threads, and
// neither ever waits for the other: each value has one writer, and is valid by itself.
#pragma once

#include <vector>

#include "base/switch_counters.h"
#include "core/config/switch_config.h"

namespace suvi {

// Stands for an event that has not occurred. Unlike TimePoint::min(), it can be subtracted.
inline constexpr TimePoint kDistantPast{Duration::min() / 4};

// A late switch sends a heartbeat this often on each link that needs them.
inline constexpr int kHeartbeatPeriods = 2;

struct SharedTime : SharedValue<TimePoint> {
  SharedTime() { Set(kDistantPast); }

  void Advance(TimePoint time) {
    if (time > Get()) Set(time);
  }
};

struct LinkHeartbeatState {
  // The batches write these.

  // Equal at both ends of a session, and zero without one.
  SharedValue<uint32_t> session_tag;
  // No session is possible, so no heartbeat may defer the link's removal.
  SharedValue<bool> is_disabled;
  // The probes' echoes show that the neighbor received this switch at about this time.
  SharedTime echo_time;
  // From then on the link needs heartbeats, if the batches are late.
  SharedTime demand_time;

  // The agent writes these. The first three are evidence for LinkExpiry: when an authentic
  // heartbeat last arrived, when a new one of the current session did, and the newest of this
  // switch's timestamps that any has echoed.
  SharedTime arrival_time;
  SharedTime session_arrival_time;
  SharedTime answer_time;
  // As in LinkMonitor::HeartbeatProof.
  SharedTime late_arrival_time;
  SharedTime progress_time;
  SharedTime proof_time;
  SharedValue<Duration> round_trip;
  Counter sent_count;
};

struct HeartbeatState {
  explicit HeartbeatState(const SwitchConfig& config)
      : hold_timeout(config.settings.hold_timeout), links(config.ports.size()) {
    keys.Append({config.key, config.second_key});
    probe_period.Set(config.probe_period());
    late_time.Set(kNever);
    wake_time.Set(kNever);
  }

  // A link that has had no echo for this long gets a stream of heartbeats.
  [[nodiscard]] Duration GetStreamDelay() const {
    return std::max(hold_timeout / 4, kDeadIntervalPeriods * probe_period.Get());
  }

  const Duration hold_timeout;

  // The batches write these.

  SharedValue<Duration> probe_period;
  // The newest entry is in force.
  SharedRing<FabricKeys, 2> keys;
  // The start of the batch that has last sent a period's probes.
  SharedTime probe_time;
  // The batches are late unless one has started the next probe period and has finished by then.
  SharedValue<TimePoint> late_time;
  // When an agent without a deadline of its own must run. In a healthy fabric it never comes.
  SharedValue<TimePoint> wake_time;
  // When a link to another machine last measured a long queue in the underlay.
  SharedTime congestion_time;

  // The agent's driver writes this, in the agent's thread: it has no CPU time for the heartbeats of
  // late batches. The switch then counts as paused between its batches, and sends only streams.
  bool is_suspended = false;

  // The agent writes these.

  // Increases after each run that has changed a value.
  Counter update_count;
  // When a switch with late batches was last found alive, and sent heartbeats.
  SharedTime alive_time;
  // When the switch was last found paused or hung: without a probe or a heartbeat for the dead
  // interval.
  SharedTime pause_end_time;
  ReasonCounters<IgnoreReason> ignored_datagrams;

  // By port.
  std::vector<LinkHeartbeatState> links;
};

}  // namespace suvi
