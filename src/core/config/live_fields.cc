#include "core/config/live_fields.h"

#include <algorithm>

namespace suvi {

void CopyLiveFields(const SwitchConfig& next, SwitchConfig& running) {
  for (size_t port = 0; port < std::min(running.ports.size(), next.ports.size()); ++port) {
    PortConfig& link = running.ports[port];
    link.rate = next.ports[port].rate;
    link.delay = next.ports[port].delay;
    if (running.IsRemote(port) && next.IsRemote(port))
      link.neighbor_endpoint = next.ports[port].neighbor_endpoint;
  }
  running.addresses.prefixes = next.addresses.prefixes;
  running.addresses.sources = next.addresses.sources;
  // Only a ToR has tables by host.
  if (!running.is_tor() && running.addresses.rack_count() == next.addresses.rack_count())
    running.addresses.first_hosts = next.addresses.first_hosts;
  // Without a key, links have other headers.
  if (running.key != FabricKey{} && next.key != FabricKey{}) {
    running.key = next.key;
    running.second_key = next.second_key;
  }
  // Its automatic value follows the links' rates and delays.
  running.settings.max_probe_period = next.settings.max_probe_period;
  running.classes = next.classes;
  running.rack_machines = next.rack_machines;
  running.moves = next.moves;
  running.max_run_packet_count = next.max_run_packet_count;
  running.round_trip = next.round_trip;
  running.probe_round_trip = next.probe_round_trip;
}

}  // namespace suvi
