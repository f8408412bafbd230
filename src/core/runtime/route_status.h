#pragma once

#include <cstdint>

namespace suvi {

// What routing knows about the paths to a rack.
enum class RouteStatus : uint8_t {
  // The rack is gone: each path has a link that is closed, or drained and not working.
  kNone,
  // Each path has such a link, a drain, or a link that had no datagram for hold_timeout. A switch
  // or an underlay that is slow enough looks the same.
  kSilent,
  // Each path has a link that is down or connecting, or a part of the map is still unknown.
  kSuspect,
  // No hop is live, but the map shows a working path. Its grades can lag for any time, so the path
  // is used, but is no evidence that the rack's ToR is running.
  kUnverified,
  kTrusted,
};

constexpr bool IsRouteUsable(RouteStatus status) { return status >= RouteStatus::kUnverified; }

}  // namespace suvi
