#include "daemon/io/host_port_factory.h"

#include <net/if.h>
#include <unistd.h>

#include "daemon/daemon_interface.h"
#include "daemon/io/stream_host_port.h"
#include "daemon/io/tap_host_port.h"
#include "daemon/io/tap_loss_account.h"

namespace suvi {
namespace {

bool HasRecordedDevice(const TapRecord& record) {
  if (record.namespace_name.empty()) return if_nametoindex(record.device_alias.c_str()) != 0;
  const FileDescriptor namespace_file = OpenNamespace(record);
  const NamespaceScope scope(namespace_file);
  return namespace_file.is_open() && FindDeviceName(record);
}

// Includes the record that an interrupted `suvi netns delete` has left hidden.
std::optional<TapRecord> ReadAnyTapRecord(HostIndex host) {
  const std::optional<TapRecord> record = ReadTapRecord(".", host);
  return record ? record : ReadHiddenTapRecord(".", host);
}

}  // namespace

bool HasTapRecords(const SwitchConfig& config) {
  for (size_t port = 0; port < config.host_ports.size(); ++port) {
    const HostLocation host{config.id, static_cast<HostPortIndex>(port)};
    if (ReadAnyTapRecord(config.addresses.GetHostIndex(host))) return true;
  }
  return false;
}

void CountFramesOfMissingDevice(const SwitchConfig& config, const PortStorage& storage) {
  const std::optional<TapRecord> record =
      ReadAnyTapRecord(config.addresses.GetHostIndex({config.id, storage.port}));
  // Without an account, the record's counter id can be of another boot.
  const bool is_missing =
      storage.port_commits().tap_loss.Get().device_id != 0 && record && !HasRecordedDevice(*record);
  TapLossAccount::FinishRemovedDevice(
      storage, is_missing
                   ? ReadSentFrameCount(OpenSentFrameCounter(record->sent_counter_id)).value_or(0)
                   : 0);
}

std::unique_ptr<HostPortIo> OpenHostPort(const SwitchConfig& config, const PortStorage& storage,
                                         FlowFilter can_accept_flow, bool is_start,
                                         HostIoState inherited_state) {
  // A report that CountFramesOfMissingDevice has left is of a device whose port does the counting.
  storage.port_commits().removed_tap_sent_count.Set(0);
  const HostIndex host = config.addresses.GetHostIndex({config.id, storage.port});
  // The file exists if the port was last opened as a stream port.
  const std::string socket_name = GetHostSocketName(host);
  std::optional<TapRecord> record = ReadTapRecord(".", host);
  const bool is_recovered = inherited_state.is_recovered;
  if (!is_recovered && inherited_state.is_tap) {
    // An inherited port keeps its kind. A command that changes the record also asks for a reload.
    if (!record) record = ReadHiddenTapRecord(".", host).value_or(TapRecord());
  } else if (!is_recovered && !inherited_state.descriptors.empty()) {
    record.reset();
  } else if (record && !record->namespace_name.empty() && !HasNamespace(*record)) {
    // The port of a deleted namespace takes stream clients again.
    ReleaseNamespaceName(*record);
    RemoveTapRecord(".", host);
    record.reset();
  } else if (is_start && std::filesystem::exists(socket_name)) {
    // As in a handover, the port stays a stream port: no `suvi netns add` has finished.
    if (record && !record->namespace_name.empty()) record.reset();
  } else if (!record && is_start) {
    // No switch is spawned during a removal, so a command that still runs has seen this process,
    // and will ask it for a reload before it deletes the device.
    record = ReadHiddenTapRecord(".", host);
    if (record && !HasRecordedDevice(*record)) record.reset();
  }
  // A command has changed the port's kind while the ToR was dead.
  if (is_recovered && inherited_state.is_tap != record.has_value()) inherited_state = {};
  if (!record) {
    return std::make_unique<StreamHostPort>(
        socket_name, config.host_ports[storage.port].rate.GetBytesIn(config.batch_interval()),
        config.settings.hold_timeout, storage, std::move(inherited_state));
  }
  // Until a handover is committed, the predecessor can resume and open a stream port.
  const bool is_handover = is_start && !is_recovered && inherited_state.is_tap;
  auto port = std::make_unique<TapHostPort>(*record, config, storage, std::move(can_accept_flow),
                                            std::move(inherited_state));
  if (!is_handover) unlink(socket_name.c_str());
  return port;
}

}  // namespace suvi
