#include "daemon/io/device_refresher.h"

#include <fmt/core.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

// After <netinet/in.h>, whose definitions it would otherwise repeat.
#include <linux/ethtool.h>
#include <linux/if_bridge.h>
#include <linux/sockios.h>

#include <cmath>
#include <string_view>
#include <system_error>

#include "base/errors.h"

namespace suvi {
namespace {

// A TCP flow keeps at least two large segments queued, so its own delay is a multiple of this. The
// receiver acknowledges each segment, so shorter ones cost link time.
constexpr Duration kLargeSegmentTime = std::chrono::milliseconds(2);
// A device that has just been moved is idle only until its addresses and routes are set.
constexpr Duration kFirstIdleCheckDelay = std::chrono::seconds(1);
constexpr Duration kIdleCheckInterval = std::chrono::milliseconds(100);

}  // namespace

DeviceRefresher::DeviceRefresher(const AddressPlan& addresses, HostLocation host,
                                 const TapQdiscs& qdiscs, bool is_owned, size_t frame_size,
                                 TakenFrameLog log)
    : neighbors_(addresses, host, qdiscs.device_index),
      qdiscs_(qdiscs),
      is_owned_(is_owned),
      frame_size_(frame_size),
      log_(std::move(log)) {}

bool DeviceRefresher::RefreshDevice(const std::function<bool()>& is_idle) {
  if (is_owned_ || log_.is_adopted()) RestoreQdiscs(is_idle);
  if (!std::exchange(has_set_link_rate_, true)) SetLinkRate();
  RestoreNeighbors();
  return IsForwarding();
}

std::optional<bool> DeviceRefresher::PollRefresh(bool needs_refresh, TimePoint now) {
  bool can_restore = false;
  if (!lacks_qdiscs_) {
    idle_check_time_ = kNever;
    has_dropped_ = false;
  } else if (idle_check_time_ == kNever) {
    idle_check_time_ = now + kFirstIdleCheckDelay;
    checked_counts_.reset();
  } else if (!task_.is_running() && (has_dropped_ || now >= idle_check_time_)) {
    idle_check_time_ = now + kIdleCheckInterval;
    const std::optional<SentFrameCounts> counts = log_.ReadSentCounts();
    can_restore = has_dropped_ ||
                  (std::exchange(checked_counts_, counts) == counts && !log_.HasPendingFrames());
  }
  if (!can_restore) {
    return task_.Poll(needs_refresh, [this] { return RefreshDevice([] { return false; }); });
  }
  return task_.Poll(/*needs_run=*/true, [this, is_forced = has_dropped_, counts = checked_counts_] {
    return RefreshDevice([&] { return is_forced || log_.ReadSentCounts() == counts; });
  });
}

std::vector<std::byte> DeviceRefresher::QueryLink() {
  return neighbors_.socket().SendRequest(RTM_GETLINK, 0,
                                         ifinfomsg{.ifi_index = qdiscs_.device_index});
}

void DeviceRefresher::RestoreQdiscs(const std::function<bool()>& is_idle) try {
  lacks_qdiscs_ = !qdiscs_.InstallIfMissing(neighbors_.socket(), [&] {
    return is_idle() ||
           (reinterpret_cast<const ifinfomsg*>(QueryLink().data())->ifi_flags & IFF_UP) == 0;
  });
} catch (const std::system_error& error) {
  lacks_qdiscs_ = false;
  if (error.code().value() != ENODEV)
    PrintWarning(fmt::format("cannot restore a host's qdiscs: {}", error.what()));
}

void DeviceRefresher::SetLinkRate() try {
  const int socket = neighbors_.socket().descriptor().get();
  ifreq request{};
  request.ifr_ifindex = qdiscs_.device_index;
  CheckSystemCall(ioctl(socket, SIOCGIFNAME, &request), "SIOCGIFNAME");
  ethtool_cmd settings{.cmd = ETHTOOL_GSET};
  request.ifr_data = reinterpret_cast<char*>(&settings);
  CheckSystemCall(ioctl(socket, SIOCETHTOOL, &request), "ETHTOOL_GSET");
  settings.cmd = ETHTOOL_SSET;
  // In whole Mbit/s, of which 0 would mean unknown.
  ethtool_cmd_speed_set(&settings,
                        std::max(std::lround(qdiscs_.link_rate.bits_per_second() / 1e6), 1L));
  CheckSystemCall(ioctl(socket, SIOCETHTOOL, &request), "ETHTOOL_SSET");
  if (!is_owned_) return;
  struct Request {
    ifinfomsg device;
    rtattr count_header = {RTA_LENGTH(sizeof segment_count), IFLA_GSO_MAX_SEGS};
    uint32_t segment_count;
  };
  const double segment_count = qdiscs_.link_rate.GetBytesIn(kLargeSegmentTime) / frame_size_;
  neighbors_.socket().SendRequest(
      RTM_SETLINK, NLM_F_ACK,
      Request{.device = {.ifi_index = qdiscs_.device_index},
              .segment_count = static_cast<uint32_t>(std::clamp(segment_count, 1.0, 65535.0))});
} catch (const std::system_error& error) {
  // The owner of a listed device may lack CAP_NET_ADMIN.
  if (error.code().value() != ENODEV && error.code().value() != EPERM)
    PrintWarning(fmt::format("cannot set the speed of a host's device: {}", error.what()));
}

void DeviceRefresher::RestoreNeighbors() try {
  if (!may_add_neighbors_) return;
  if (QueryBridgeState()) neighbors_.AddBridgeEntry();
  neighbors_.AddEntries();
} catch (const std::system_error& error) {
  // The owner of a listed device may lack CAP_NET_ADMIN.
  may_add_neighbors_ = error.code().value() != EPERM;
  if (error.code().value() != ENODEV)
    PrintWarning(fmt::format("cannot restore a host's neighbor entries: {}", error.what()));
}

std::optional<uint8_t> DeviceRefresher::QueryBridgeState() {
  const std::vector<std::byte> response = QueryLink();
  const auto link = FindAttribute(std::span(response).subspan(sizeof(ifinfomsg)), IFLA_LINKINFO);
  const auto kind = FindAttribute(link, IFLA_INFO_SLAVE_KIND);
  if (kind.empty() || std::string_view(reinterpret_cast<const char*>(kind.data())) != "bridge") {
    return std::nullopt;
  }
  const auto state = FindAttribute(FindAttribute(link, IFLA_INFO_SLAVE_DATA), IFLA_BRPORT_STATE);
  return state.empty() ? uint8_t{BR_STATE_FORWARDING} : static_cast<uint8_t>(state[0]);
}

bool DeviceRefresher::IsForwarding() try {
  return QueryBridgeState().value_or(BR_STATE_FORWARDING) == BR_STATE_FORWARDING;
} catch (const std::system_error&) {
  // The device is gone, which its descriptor reports.
  return true;
}

}  // namespace suvi
