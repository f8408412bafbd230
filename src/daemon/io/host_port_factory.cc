#include "daemon/io/host_port_factory.h"

#include "daemon/daemon_interface.h"
#include "daemon/io/stream_host_port.h"
#include "daemon/io/tap_host_port.h"

namespace suvi {

std::unique_ptr<HostPortIo> OpenHostPort(const SwitchConfig& config, const PortStorage& storage,
                                         FlowFilter can_accept_flow, HostIoState inherited_state) {
  const HostIndex host = config.addresses.GetHostIndex({config.id, storage.port});
  std::optional<TapRecord> record = ReadTapRecord(".", host);
  // The port of a deleted namespace takes stream clients again.
  if (record && !record->namespace_name.empty() && !HasNamespace(*record)) {
    ReleaseNamespaceName(*record);
    RemoveTapRecord(".", host);
    record.reset();
  }
  if (inherited_state.is_tap != record.has_value()) inherited_state = {};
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
