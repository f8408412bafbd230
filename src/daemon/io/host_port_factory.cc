#include "daemon/io/host_port_factory.h"

#include "daemon/daemon_interface.h"
#include "daemon/io/stream_host_port.h"
#include "daemon/io/tap_host_port.h"
#include "daemon/io/tap_loss_account.h"

namespace suvi {

std::unique_ptr<HostPortIo> OpenHostPort(const SwitchConfig& config, const PortStorage& storage,
                                         FlowFilter can_accept_flow, HostIoState inherited_state) {
  TapLossAccount::FinishRemovedDevice(storage);
  const HostIndex host = config.addresses.GetHostIndex({config.id, storage.port});
  std::optional<TapRecord> record = ReadTapRecord(".", host);
  if (inherited_state.is_tap) {
    // An inherited port keeps its kind. A command that changes the record also asks for a reload.
    if (!record) record.emplace();
  } else if (!inherited_state.descriptors.empty()) {
    record.reset();
  } else if (record && !record->namespace_name.empty() && !HasNamespace(*record)) {
    // The port of a deleted namespace takes stream clients again.
    ReleaseNamespaceName(*record);
    RemoveTapRecord(".", host);
    record.reset();
  }
  if (!record) {
    return std::make_unique<StreamHostPort>(
        GetHostSocketName(host),
        config.host_ports[storage.port].rate.GetBytesIn(config.batch_interval()),
        config.settings.hold_timeout, storage, std::move(inherited_state));
  }
  return std::make_unique<TapHostPort>(*record, config, storage, std::move(can_accept_flow),
                                       std::move(inherited_state));
}

}  // namespace suvi
