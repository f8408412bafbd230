// The next hops of the racks whose routes are unimpaired, in one byte for each rack.
//
// Racks with the same hops share a HopGroup, so a Clos switch needs about one for each link. The
// table changes only with RouteTable::hop_version, and a rack is entered when it is next used. So
// in a steady fabric, a record reads neither its Route nor the neighbors' vectors.
#pragma once

#include <vector>

#include "core/routing/route_table.h"

namespace suvi {

struct HopGroup {
  // Equal to RouteTable::GetNextHops, whatever the loads are. Their paths have equal capacities.
  PortSet hops;
  uint64_t hop_bits = 0;
  uint16_t distance = 0;
  uint8_t hop_count = 0;
  PortIndex first_hop = 0;
  // The bounds of the labels of the switches behind `hops`.
  SwitchLabel min_label = UINT16_MAX;
  SwitchLabel max_label = 0;
};

class ForwardingTable {
 public:
  ForwardingTable(const RouteTable& routes, const SwitchConfig& config)
      : routes_(routes), config_(config), entries_(config.addresses.rack_count(), kUnknown) {}

  // Null if the rack's route is impaired. The result is valid until the next call.
  const HopGroup* FindGroup(RackId rack) {
    if (version_ != routes_.hop_version() || entries_[rack] == kUnknown) [[unlikely]] {
      EnterRack(rack);
    }
    return entries_[rack] == kImpaired ? nullptr : &groups_[entries_[rack]];
  }
  // Call it at a wake-up with a cold cache.
  void Prefetch() {
    entered_count_ = 0;
    PrefetchElements(entries_);
    PrefetchElements(groups_);
  }

 private:
  static constexpr uint8_t kUnknown = UINT8_MAX;
  // Also for the racks that would need a group with this index.
  static constexpr uint8_t kImpaired = UINT8_MAX - 1;

  // The result for the latest rack with a certain first hop and capacity_hash.
  struct RecentGroup {
    uint16_t capacity_hash = 0;
    uint8_t index = kUnknown;
  };

  [[gnu::noinline]] void EnterRack(RackId rack);
  [[nodiscard]] uint8_t FindOrAddGroup(RackId rack);
  [[nodiscard]] HopGroup CreateGroup(const PortSet& hops, uint16_t distance) const;

  const RouteTable& routes_;
  const SwitchConfig& config_;
  uint32_t version_ = routes_.hop_version();
  // By rack: an index in groups_.
  std::vector<uint8_t> entries_;
  std::vector<HopGroup> groups_;
  // Calls of EnterRack since Prefetch.
  size_t entered_count_ = 0;
  // By a hash of its key. Late neighbors change hop_version in most batches of a busy switch, and a
  // rack with the same hops and capacity_hash then need not read their vectors.
  std::array<RecentGroup, 128> recent_groups_;
};

}  // namespace suvi
