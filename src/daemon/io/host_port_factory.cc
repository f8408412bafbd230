#include "daemon/io/host_port_factory.h"

#include <poll.h>
#include <unistd.h>

#include "core/runtime/switch_limits.h"
#include "daemon/daemon_interface.h"
#include "daemon/holder/holder_requests.h"
#include "daemon/io/stream_host_port.h"
#include "daemon/io/tap_host_port.h"
#include "daemon/io/tap_loss_account.h"

namespace suvi {
namespace {

// A packed ToR may write only once in two intervals; see LongCycleControl. If a late batch then
// filled the socket, the host's link would lose the time of that backlog.
Duration GetLongestCycle(const SwitchConfig& config) {
  return (config.batch_interval() > kColdCacheGap ? 2 : 1) * config.batch_interval();
}

bool IsDeleted(const FileDescriptor& queue) {
  pollfd entry{.fd = queue.get()};
  return poll(&entry, 1, /*timeout=*/0) > 0;
}

// Includes the record that an interrupted `suvi netns delete` has left hidden.
std::optional<TapRecord> ReadAnyTapRecord(HostIndex host) {
  const std::optional<TapRecord> record = ReadTapRecord(".", host);
  return record ? record : ReadHiddenTapRecord(".", host);
}

}  // namespace

void CountFramesOfMissingDevice(const SwitchConfig& config, const PortStorage& storage,
                                HostIoState& state) {
  const std::optional<TapRecord> record =
      ReadAnyTapRecord(config.addresses.GetHostIndex({config.id, storage.port}));
  std::optional<SentFrameCounts> counts;
  if (state.is_tap && !state.descriptors.empty()) {
    const TapProperties& properties = state.device_properties;
    if (record && record->creation_id == properties.creation_id &&
        !IsDeleted(state.descriptors[0])) {
      return;
    }
    ReleaseHeldPort(".", config.name, storage.port);
    if (properties.has_counter) counts = ReadFrameCounter(state.descriptors.back());
    state = {};
  } else if (record && TapLossAccount::HasStoredAccount(storage, record->GetDeviceId()) &&
             FindDevice(*record).index == 0) {
    // Without an account, the record's counter id could be of another boot.
    counts = ReadFrameCounter(OpenFrameCounter(record->sent_counter_id));
  }
  TapLossAccount::FinishRemovedDevice(storage, counts);
}

std::unique_ptr<HostPortIo> OpenHostPort(const SwitchConfig& config, const PortStorage& storage,
                                         FlowFilter can_accept_flow, bool is_start,
                                         HostIoState inherited_state, RunPolicy run_policy) {
  TapLossAccount::CountUnopenedDevices(storage);
  const HostIndex host = config.addresses.GetHostIndex({config.id, storage.port});
  // The file exists if the port was last opened as a stream port.
  const std::string socket_name = GetHostSocketName(host);
  std::optional<TapRecord> record = ReadTapRecord(".", host);
  const bool is_recovered = inherited_state.is_recovered;
  if (inherited_state.is_tap) {
    // An inherited port keeps its kind. A command that changes the record also asks for a reload.
    if (!record) record = ReadHiddenTapRecord(".", host).value_or(TapRecord());
  } else if ((!is_recovered && !inherited_state.descriptors.empty()) ||
             (record && !record->namespace_name.empty() && record->device_index == 0)) {
    // Without an index, `suvi netns add` has yet to create the device, and perhaps to mount the
    // namespace.
    record.reset();
  } else if (record && !record->namespace_name.empty() && !HasNamespace(*record)) {
    // The port of a deleted namespace takes stream clients again.
    ReleaseNamespaceName(*record);
    RemoveTapRecord(".", host);
    record.reset();
  } else if (record && is_start) {
    // As in a handover, the port stays a stream port: no `suvi netns add` has finished.
    if (!record->namespace_name.empty() && std::filesystem::exists(socket_name)) record.reset();
  } else if (is_start) {
    // A command that still runs looks for this process after it has deleted the device, and asks it
    // for a reload.
    record = ReadHiddenTapRecord(".", host);
    if (record && (std::filesystem::exists(socket_name) || FindRecordedDevice(*record).index == 0))
      record.reset();
  }
  // A command has changed the port's kind while the ToR was dead.
  if (is_recovered && inherited_state.is_tap != record.has_value()) inherited_state = {};
  if (!record) {
    auto port = std::make_unique<StreamHostPort>(
        socket_name, config.host_ports[storage.port].rate.GetBytesIn(GetLongestCycle(config)),
        config.settings.hold_timeout, storage, std::move(inherited_state), config.classes);
    port->SetRunPolicy(std::move(run_policy));
    port->SetDestinationFunction(MakeDestinationFunction(config.addresses));
    return port;
  }
  // Until a handover is committed, the predecessor can resume and open a stream port.
  const bool is_handover = is_start && !is_recovered && inherited_state.is_tap;
  auto port = std::make_unique<TapHostPort>(*record, config, storage, std::move(can_accept_flow),
                                            std::move(inherited_state), std::move(run_policy));
  if (!is_handover) unlink(socket_name.c_str());
  return port;
}

}  // namespace suvi
