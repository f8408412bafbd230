#pragma once

#include <string>
#include <string_view>
#include <unordered_map>

#include "management/topology/topology.h"

namespace suvi {

// The link written "A:B".
struct LinkReference {
  SwitchId from = 0;
  SwitchId to = 0;
  // Index into Topology::links.
  uint32_t index = 0;
};

// Finds switches, links and hosts by the names that users write, in any letter case. Each Get
// function throws InputError for an unknown name. `topology` must outlive the index.
class NameIndex {
 public:
  explicit NameIndex(const Topology& topology);

  [[nodiscard]] std::optional<SwitchId> FindSwitch(std::string_view name) const;
  [[nodiscard]] SwitchId GetSwitch(std::string_view name) const;
  [[nodiscard]] LinkReference GetLink(std::string_view name) const;
  // Accepts a host index or a host's IPv4 address.
  [[nodiscard]] HostIndex GetHost(std::string_view name) const;

 private:
  const Topology& topology_;
  std::unordered_map<std::string, SwitchId> switch_ids_;
};

// Splits "A:B". Throws InputError for any other form.
std::array<std::string_view, 2> SplitLinkName(std::string_view name);
std::string FormatLinkName(const Topology& topology, SwitchId from, SwitchId to);

}  // namespace suvi
