#include "management/launch/port_drain.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "core/config/values.h"
#include "daemon/io/namespace_watch.h"
#include "daemon/io/tap_loss_account.h"
#include "management/launch/apply/port_changes.h"

namespace suvi {
namespace {

// In the order of a packet's path. A later stage grows only while an earlier one shrinks, so a host
// that has stopped sending gives a decreasing sequence.
struct Backlog {
  auto operator<=>(const Backlog&) const = default;

  uint64_t closing_tcp_size = 0;
  uint64_t qdisc_packet_count = 0;
  // Of the device's rings and the port. UINT64_MAX if it is only known not to be zero.
  uint64_t port_size = 0;
};

// For a ToR that does not run: whether it has stored frames, or the device has them.
bool HasFramesForStoppedTor(const Fabric& fabric, HostLocation location, const TapRecord& record) {
  SharedState state = fabric.GetSharedState(location.rack);
  const std::optional<SentFrameCounts> counts =
      ReadFrameCounter(OpenFrameCounter(record.sent_counter_id));
  return (counts && IsDeviceOpen(record) &&
          HasUnreadFrames({{}, state.process_commits(), state.counters(), location.port},
                          record.GetDeviceId(), *counts)) ||
         CountStoredFrames(fabric.directory(), fabric.topology().switches[location.rack].name,
                           location.port) > 0;
}

uint64_t ReadPortSize(const Fabric& fabric, HostLocation location, const TapRecord& record) try {
  const SwitchState state = fabric.GetProcessStatus(location.rack).state;
  if (state != SwitchState::kRunning) {
    const bool has_frames = HasFramesForStoppedTor(fabric, location, record);
    return has_frames || fabric.GetProcessStatus(location.rack).state != state ? UINT64_MAX : 0;
  }
  const nlohmann::json port = fabric.SendRequest(
      location.rack,
      {{"command", "inspect_port"}, {"host_port", location.port}, {"needs_space", true}});
  if (port.at("is_tap")) return port.at("max_unread_size");
  // A port that has failed to open can still store frames.
  ProcessCommits& commits = fabric.GetSharedState(location.rack).process_commits();
  return commits.ports[location.port].tap.Get().frame_count;
} catch (const OperationError&) {
  // The ToR is still starting, or has just stopped.
  return UINT64_MAX;
}

Backlog ReadBacklog(const Fabric& fabric, HostLocation location, const TapRecord& record,
                    bool can_send) {
  const UnsentPackets unsent = CountUnsentPackets(record);
  return {can_send ? unsent.closing_tcp_size : 0, unsent.qdisc_packet_count,
          ReadPortSize(fabric, location, record)};
}

}  // namespace

bool IsDeviceOpen(const TapRecord& record) {
  const DeviceLocation location = FindRecordedDevice(record);
  const NamespaceScope scope(location.namespace_file);
  return location.index != 0 && HasCarrier(location.index);
}

bool HasPacketsForDeadTor(const Fabric& fabric, HostLocation location, const TapRecord& record) {
  return fabric.GetProcessStatus(location.rack).state == SwitchState::kDead &&
         (CountUnsentPackets(record) != UnsentPackets() ||
          HasFramesForStoppedTor(fabric, location, record));
}

void WaitForSentPackets(const Fabric& fabric, HostLocation location, const TapRecord& record,
                        bool can_send) {
  const Duration timeout = fabric.topology().settings.hold_timeout;
  const HostPortCounters& counters =
      fabric.GetSharedState(location.rack).counters().host_ports[location.port];
  const auto count_offered_frames = [counter = OpenFrameCounter(record.sent_counter_id)] {
    return ReadFrameCounter(counter).value_or(SentFrameCounts()).offered_count;
  };
  Backlog backlog = ReadBacklog(fabric, location, record, can_send);
  for (bool is_last_wait = false; backlog != Backlog();) {
    const bool has_stalled = std::exchange(is_last_wait, false);
    const Backlog previous_backlog = backlog;
    const uint64_t read_size = counters.GetReadSize();
    const uint64_t offered_count = count_offered_frames();
    const auto has_shrunk = [&] {
      backlog = ReadBacklog(fabric, location, record, can_send);
      return backlog < previous_backlog;
    };
    if (WaitUntil(timeout, has_shrunk)) continue;
    const SwitchState state = fabric.GetProcessStatus(location.rack).state;
    const bool is_running = state == SwitchState::kRunning;
    if (is_running && backlog.qdisc_packet_count == 0 && backlog.port_size == 0) return;
    if (is_running && counters.GetReadSize() != read_size) {
      if (count_offered_frames() != offered_count) return;
      continue;
    }
    // The packets that block the port may be for an absent host, and only now be given up.
    is_last_wait = is_running && !has_stalled;
    if (is_last_wait) continue;
    const std::string& name = fabric.topology().switches[location.rack].name;
    throw OperationError(fmt::format(
        "refusing to remove the namespace of host {}: {} is {} and has yet to forward its packets, "
        "of which it has taken none for {}{}",
        fabric.topology().addresses.GetHostIndex(location), name, GetName(state),
        FormatDuration(timeout),
        state == SwitchState::kDead ? fmt::format("; run `suvi restart {}` first", name) : ""));
  }
}

}  // namespace suvi
