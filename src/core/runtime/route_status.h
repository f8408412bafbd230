#pragma once

#include <cstdint>

namespace suvi {

// What routing knows about the paths to a rack.
enum class RouteStatus : uint8_t {
  // Evidence of a cut: each path has a link that is drained, or had no datagram for hold_timeout.
  kNone,
  // Each path has a link that is down or connecting, or a part of the map is still unknown.
  kSuspect,
  // No hop is live, but the map shows a working path. Its grades can lag for any time, so the path
  // is used, but is no evidence that the rack's ToR is running.
  kUnverified,
  kTrusted,
};

constexpr bool IsRouteUsable(RouteStatus status) { return status >= RouteStatus::kUnverified; }

}  // namespace suvi
