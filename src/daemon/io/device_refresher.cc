#include "daemon/io/device_refresher.h"

#include <fmt/core.h>
#include <netinet/in.h>

// After <netinet/in.h>, whose definitions it would otherwise repeat.
#include <linux/if_bridge.h>

#include <string_view>
#include <system_error>

#include "base/errors.h"

namespace suvi {

bool DeviceRefresher::RefreshDevice() {
  RestoreNeighbors();
  return IsForwarding();
}

void DeviceRefresher::RestoreNeighbors() try {
  if (may_add_neighbors_) neighbors_.AddEntries();
} catch (const std::system_error& error) {
  // The owner of a listed device may lack CAP_NET_ADMIN.
  may_add_neighbors_ = error.code().value() != EPERM;
  if (error.code().value() != ENODEV)
    PrintWarning(fmt::format("cannot restore a host's neighbor entries: {}", error.what()));
}

bool DeviceRefresher::IsForwarding() try {
  const std::vector<std::byte> response =
      neighbors_.socket().SendRequest(RTM_GETLINK, 0, ifinfomsg{.ifi_index = device_index_});
  const auto link = FindAttribute(std::span(response).subspan(sizeof(ifinfomsg)), IFLA_LINKINFO);
  const auto kind = FindAttribute(link, IFLA_INFO_SLAVE_KIND);
  if (kind.empty() || std::string_view(reinterpret_cast<const char*>(kind.data())) != "bridge") {
    return true;
  }
  const auto state = FindAttribute(FindAttribute(link, IFLA_INFO_SLAVE_DATA), IFLA_BRPORT_STATE);
  return state.empty() || state[0] == std::byte{BR_STATE_FORWARDING};
} catch (const std::system_error&) {
  // The device is gone, which its descriptor reports.
  return true;
}

}  // namespace suvi
