#include "daemon/host_port_factory.h"

#include <fmt/core.h>

#include "daemon/daemon_interface.h"
#include "daemon/stream_port.h"
#include "daemon/tap_port.h"

namespace suvi {

std::unique_ptr<HostPort> OpenHostPort(const SwitchConfig& config, HostPortIndex port,
                                       SwitchCounters& counters) {
  const HostIndex host = config.addresses.GetHostIndex({config.id, port});
  std::optional<TapRecord> record = ReadTapRecord(".", host);
  // A namespace that the user has deleted must not keep the rack's other hosts down.
  if (record && !std::filesystem::exists(GetNamespacePath(record->namespace_name)) &&
      !record->namespace_name.empty()) {
    RemoveTapRecord(".", host);
    record.reset();
  }
  if (!record && config.host_ports[port].is_tap) {
    // The UDP port keeps the names of two fabrics on one machine apart.
    record = {.device_name = fmt::format("suvi{}p{}", config.endpoint.port, port)};
    WriteTapRecord(".", host, *record);
  }
  if (!record) {
    return std::make_unique<StreamPort>(
        GetHostSocketName(host), config.host_ports[port].rate.GetBytesIn(config.batch_interval()),
        counters.refused[RefusalReason::kMalformed]);
  }
  return std::make_unique<TapPort>(*record, config.settings.host_mtu,
                                   counters.refused[RefusalReason::kTapKernelDrop]);
}

}  // namespace suvi
