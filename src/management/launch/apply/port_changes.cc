#include "management/launch/apply/port_changes.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <set>

#include "base/errors.h"
#include "core/config/values.h"
#include "daemon/holder/held_input.h"
#include "daemon/holder/holder_requests.h"
#include "daemon/io/tap_programs.h"
#include "management/client/control_client.h"
#include "management/launch/host_namespace.h"
#include "management/launch/maintenance/handover.h"

namespace suvi {
namespace {

namespace fs = std::filesystem;

// Polls `find_obstacle` until it returns an empty text or the switch `name` is dead, and returns
// its last result. A failed request is an obstacle too, because the switch may be starting.
std::string WaitForNoObstacle(Transaction& transaction, const std::string& name,
                              const std::function<std::string()>& find_obstacle) {
  const fs::path& directory = transaction.fabric().directory();
  std::string obstacle;
  const bool has_ended = transaction.WaitUntil([&] {
    if (!SwitchProcess(directory, name).IsAlive()) return true;
    RequireUnpaused(directory, name);
    try {
      obstacle = find_obstacle();
    } catch (const OperationError& error) {
      obstacle = name + ": " + error.what();
    }
    return obstacle.empty();
  });
  return has_ended ? "" : obstacle;
}

nlohmann::json InspectPort(const Fabric& fabric, SwitchLabel label, size_t port) {
  return ControlClient(fabric.directory(), label)
      .SendRequest({{"command", "inspect_port"}, {"host_port", port}});
}

// A stream port is read in order, so its host may go on sending. A TAP port must become empty once.
void WaitForInput(Transaction& transaction, const SwitchConfig& config, size_t port) {
  std::optional<uint64_t> end_offset;
  const std::string obstacle = WaitForNoObstacle(transaction, config.name, [&]() -> std::string {
    const nlohmann::json input = InspectPort(transaction.fabric(), config.label, port);
    const uint64_t offset = input.at("read_size");
    const uint64_t unread_size = input.at("max_unread_size");
    if (!end_offset) end_offset = offset + unread_size;
    const bool has_passed = input.at("is_tap") == false && offset >= *end_offset;
    if (unread_size == 0 || has_passed) return "";
    return fmt::format("host port {} of {} has unread frames", port, config.name);
  });
  if (obstacle.empty()) return;
  throw OperationError(fmt::format("refusing to change a host port: after {}, {}",
                                   FormatDuration(transaction.timeout()), obstacle));
}

// Whether a process runs `config`, and has `port`.
bool HasRunningPort(const Fabric& fabric, const SwitchConfig& config, HostPortIndex port) {
  return port < config.host_ports.size() && fabric.GetProcess(config.id).IsAlive();
}

void ReloadRunningPort(const Transaction& transaction, const SwitchConfig& config,
                       HostPortIndex port) {
  if (!HasRunningPort(transaction.fabric(), config, port)) return;
  transaction.fabric().SendRequest(config.id, {{"command", "reload_tap"}, {"host_port", port}},
                                   transaction.timeout());
}

// Counts the unread frames of `ports` in the files and sockets of the dead switch `name`.
uint64_t CountStoredInput(const fs::path& directory, const std::string& name,
                          const std::set<size_t>& ports, bool includes_custody) {
  if (!fs::exists(directory / GetCustodyFileName(name))) return 0;
  const MemoryMap map = MemoryMap::OpenFile(directory / GetStateFileName(name));
  const SharedState state(map.bytes());
  // These copies complete the commits that the death has interrupted, as the next process would.
  SwitchCounters counters = state.counters();
  ProcessCommits commits = state.process_commits();
  counters.RedoLastCommit();
  commits.RedoRefusals(counters);
  counters.refused[RefusalReason::kInputLost].Set(0);
  const std::vector<HostIoState> held_ports = FetchHeldPorts(directory, name, commits);
  uint64_t held_count = 0;
  for (const size_t port : ports) {
    const PortStorage storage{{}, commits, counters, static_cast<HostPortIndex>(port)};
    held_count += CountHeldFrames(held_ports[port], storage);
    storage.DiscardStreamInput();
    storage.DiscardTapInput();
  }
  return counters.refused[RefusalReason::kInputLost].Get() + held_count +
         (includes_custody ? counters.GetInCustody() : 0);
}

}  // namespace

uint64_t CountStoredFrames(const fs::path& directory, const std::string& name, size_t port) {
  return CountStoredInput(directory, name, {port}, /*includes_custody=*/false);
}

uint64_t CountStoredPackets(const fs::path& directory, const std::string& name,
                            size_t kept_port_count) {
  std::set<size_t> ports;
  for (size_t port = kept_port_count; port < kMaxHostsPerRack; ++port) ports.insert(port);
  return CountStoredInput(directory, name, ports, /*includes_custody=*/kept_port_count == 0);
}

void RequireUnusedDeadPorts(const fs::path& directory, const std::string& name,
                            size_t kept_port_count) {
  const uint64_t packet_count = CountStoredPackets(directory, name, kept_port_count);
  if (packet_count > 0) {
    throw OperationError(
        fmt::format("refusing to remove hosts: {0} is dead and stores {1} of their packets; run "
                    "`suvi restart {0}` first",
                    name, packet_count));
  }
  if (!fs::exists(directory / GetCustodyFileName(name))) return;
  const MemoryMap map = MemoryMap::OpenFile(directory / GetStateFileName(name));
  const ProcessCommits& commits = SharedState(map.bytes()).process_commits();
  if ((FindHeldClients(directory, name, commits) >> kept_port_count).any()) {
    throw OperationError(
        fmt::format("refusing to remove hosts: {} is dead, and one of them has a client", name));
  }
}

void ResetUnusedPorts(const Fabric& fabric, SwitchId id, size_t first_port) {
  const SharedState state = fabric.GetSharedState(id);
  SwitchCounters& counters = state.counters();
  for (size_t port = first_port; port < fabric.topology().switches[id].host_ports.size(); ++port) {
    HostPortCounters& host = counters.host_ports[port];
    // The switch still writes these three while it holds a packet of the former host.
    if (host.GetInCustody() == 0) host.accepted = host.confirmed = host.given_up = {};
    host.rx_frames = host.rx_bytes = host.port_refused_frames = host.port_refused_bytes = {};
    host.tx_frames = host.tx_bytes = host.blocked_writes = host.refused = host.delivered = {};
    counters.host_classes[port] = {};
    // These refer to the counters.
    counters.source_permits.input_ends[port].offset.Set(0);
    state.process_commits().ports[port] = {};
  }
}

void WaitForUnusedPorts(Transaction& transaction, const SwitchConfig& config,
                        size_t kept_port_count) {
  const fs::path& directory = transaction.fabric().directory();
  const std::string obstacle = WaitForNoObstacle(transaction, config.name, [&]() -> std::string {
    return ControlClient(directory, config.label)
        .SendRequest({{"command", "check_removal"}, {"kept_port_count", kept_port_count}})
        .at("obstacle");
  });
  if (!SwitchProcess(directory, config.name).IsAlive()) {
    return RequireUnusedDeadPorts(directory, config.name, kept_port_count);
  }
  if (obstacle.empty()) return;
  throw OperationError(fmt::format("refusing to remove hosts: after {}, {}",
                                   FormatDuration(transaction.timeout()), obstacle));
}

void AddListedTap(const Transaction& transaction, const SwitchConfig& config, const TapPort& tap) {
  const Fabric& fabric = transaction.fabric();
  if (ReadTapRecord(fabric.directory(), tap.host)) return;
  const NamespaceScope scope(Launcher(fabric.directory()).FindNetworkNamespace());
  RecordTapPort(fabric.directory(), tap.host, tap.device);
  try {
    ReloadRunningPort(transaction, config, GetHostLocation(fabric.topology(), tap.host).port);
  } catch (const OperationError&) {
    RemoveTapRecord(fabric.directory(), tap.host);
    throw;
  }
}

void RemoveListedTap(Transaction& transaction, const SwitchConfig& config, HostIndex host) {
  const Fabric& fabric = transaction.fabric();
  const HostPortIndex port = GetHostLocation(fabric.topology(), host).port;
  if (HasRunningPort(fabric, config, port)) WaitForInput(transaction, config, port);
  const std::optional<TapRecord> record = ReadTapRecord(fabric.directory(), host);
  if (!record) return;
  RemoveTapRecord(fabric.directory(), host);
  try {
    const FileDescriptor counter = OpenFrameCounter(record->sent_counter_id);
    ReloadRunningPort(transaction, config, port);
    if (!HasRunningPort(fabric, config, port) && port < config.host_ports.size()) {
      FinishDeviceRemoval(fabric, {config.id, port}, *record, counter);
    }
    const NamespaceScope scope(Launcher(fabric.directory()).FindNetworkNamespace());
    ReleaseTapDevice(*record);
  } catch (const std::exception&) {
    WriteTapRecord(fabric.directory(), host, *record);
    throw;
  }
}

void RequireOpenPorts(Transaction& transaction, const SwitchConfig& tor, size_t first_port) {
  const Fabric& fabric = transaction.fabric();
  for (size_t port = first_port; port < tor.host_ports.size(); ++port) {
    bool is_open = false;
    const std::string obstacle = WaitForNoObstacle(transaction, tor.name, [&] {
      is_open = InspectPort(fabric, tor.label, port).at("is_open");
      return "";
    });
    if (!obstacle.empty()) throw OperationError(obstacle);
    if (is_open) continue;
    throw OperationError(fmt::format("{} cannot open its new host port {}; its log ends with: {}",
                                     tor.name, port, fabric.GetProcess(tor.id).ReadLastLogLine()));
  }
}

}  // namespace suvi
