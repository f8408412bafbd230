#pragma once

#include "core/link/heartbeat_state.h"
#include "core/wire/heartbeat.h"

namespace suvi {

// What a HeartbeatAgent needs from its driver.
class HeartbeatPorts {
 public:
  virtual ~HeartbeatPorts() = default;

  // The batches make no progress, although they do not wait for a core.
  [[nodiscard]] virtual bool IsSwitchHung() = 0;
  // Earlier datagrams of the link to another machine still wait in this one.
  [[nodiscard]] virtual bool HasSendBacklog(PortIndex port) const = 0;
  [[nodiscard]] virtual Rate GetLinkRate(PortIndex port) const = 0;
  // Sends `copy_count` equal datagrams.
  virtual void SendHeartbeat(PortIndex port, const HeartbeatBytes& bytes, size_t copy_count) = 0;
};

// Shows a switch's neighbors that it is alive, wherever its probes cannot. It does no I/O and reads
// no clock, and its driver runs it apart from the batches; see journal/heartbeat.md.
//
//   A switch with late batches sends a *request* every kHeartbeatPeriods on each link that would
//   soon go down otherwise, and the neighbor answers each. These keep the link up, but only a probe
//   brings it back.
//
//   A link that has long had no echo gets a stream of heartbeats, with or without a session. These
//   tell a lossy link or a starting switch from a cut, and only defer or end the link's removal.
//   Between machines, a stream yields to any sign of a queue in the underlay.
//
// Otherwise it sends nothing and does not run. A hung switch sends none.
//
// A heartbeat echoes the neighbor's last timestamp, which proves both directions on the neighbor's
// own clock. Each process counts timestamps from a random origin, so a replay proves nothing that
// is newer than the original did. The MAC is SipHash-2-4, which needs no nonce, under a key for one
// direction of one link.
class HeartbeatAgent {
 public:
  // `seed` must differ for each start. The references must outlive the agent.
  HeartbeatAgent(const SwitchConfig& config, HeartbeatState& state, HeartbeatPorts& ports,
                 uint64_t seed, TimePoint now);

  // A run is BeginRun, the heartbeats that are waiting, and FinishRun.
  void BeginRun(TimePoint now);
  void HandleDatagram(PortIndex port, Bytes datagram, TimePoint arrival_time);
  // Returns the deadline of the next run. One is also due at HeartbeatState::wake_time, and, if
  // there is no deadline, when a heartbeat arrives. A wake-up costs as much as several heartbeats.
  TimePoint FinishRun();

  // Whether at least half of the neighbors on this machine are not late themselves.
  [[nodiscard]] bool AreLocalNeighborsTimely() const;

 private:
  using Key = std::array<uint8_t, 16>;

  struct Peer {
    Key outgoing_key{};
    std::array<Key, 2> incoming_keys{};
    // The last timestamp that was sent, without origin_.
    uint64_t sent_offset = 0;
    TimePoint send_time = kDistantPast;
    // A request has arrived since then.
    bool has_request = false;
    // What the next heartbeat echoes.
    uint64_t received_timestamp = 0;
    TimePoint receive_time = kDistantPast;
    // Of the newest heartbeat within a session.
    uint32_t session_tag = 0;
    uint64_t session_timestamp = 0;
    // When the neighbor's stream was last heard.
    TimePoint stream_arrival_time = kDistantPast;
    // Of the newest heartbeat within a session, or kDistantPast if its sender was not timely.
    TimePoint timely_arrival_time = kDistantPast;
    // kNever while the link has no stream.
    TimePoint next_stream_time = kNever;
    // When HeartbeatPorts::HasSendBacklog last held.
    TimePoint backlog_time = kDistantPast;
  };

  [[nodiscard]] bool IsLate() const { return now_ < late_end_time_; }
  // What is nearly due shares this run.
  [[nodiscard]] bool IsDue(TimePoint time) const { return time <= now_ + period_ / 4; }
  [[nodiscard]] Duration GetDeadInterval() const { return kDeadIntervalPeriods * period_; }
  // Derives the links' keys, if HeartbeatState::keys has a new entry.
  void UpdateKeys();
  void RecordHeartbeat(PortIndex port, const Heartbeat& heartbeat, TimePoint arrival_time);
  // Sends what is due on the link, and returns when it needs the next run.
  TimePoint ServeLink(PortIndex port, bool is_round_due);
  // Links whose demand begins within one period mostly share a run.
  [[nodiscard]] bool IsRequesting(PortIndex port) const {
    return IsLate() && state_.links[port].demand_time.Get() <= now_ + period_ * 3 / 4;
  }
  // From then on, the link goes down within two periods unless a heartbeat arrives.
  [[nodiscard]] TimePoint GetOverdueTime(PortIndex port) const;
  [[nodiscard]] TimePoint GetStreamStartTime(PortIndex port) const;
  // Returns the copies in one period that the underlay has room for.
  double UpdateStreamLimit(PortIndex port);
  // Returns the copies that the stream has due, and schedules the next ones.
  size_t TakeStreamCopies(PortIndex port);
  bool IsSwitchAlive();
  void SendHeartbeat(PortIndex port, size_t copy_count);

  const SwitchConfig& config_;
  HeartbeatState& state_;
  HeartbeatPorts& ports_;
  const uint64_t origin_;
  const TimePoint start_time_;
  TimePoint now_ = kDistantPast;
  TimePoint previous_run_time_ = kDistantPast;
  Duration period_;
  // HeartbeatState::late_time at the last run, and when probes last left at the earliest.
  TimePoint late_time_ = kNever;
  TimePoint probe_time_ = kDistantPast;
  TimePoint late_end_time_ = kDistantPast;
  // When the links next send together.
  TimePoint round_time_ = kDistantPast;
  // In this run.
  std::optional<bool> is_alive_;
  bool has_update_ = false;
  // HeartbeatState::keys.count() of the keys in `peers_`.
  uint64_t key_change_count_ = 0;
  // By port.
  std::vector<Peer> peers_;
};

}  // namespace suvi
