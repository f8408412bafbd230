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
  running.classes = next.classes;
  running.rack_machines = next.rack_machines;
  running.moves = next.moves;
  running.round_trip = next.round_trip;
  running.probe_round_trip = next.probe_round_trip;
}

}  // namespace suvi
