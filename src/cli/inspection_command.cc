#include "cli/inspection_command.h"

#include <fmt/format.h>

#include "core/config/values.h"

namespace suvi {

CLI::Option* AddAllFlag(CLI::App& app, bool& covers_all_machines) {
  return app.add_flag("--all", covers_all_machines,
                      "Cover all machines, by queries through the fabric");
}

OrderedJson ListUnknownSwitches(const Inspector& inspector) {
  OrderedJson rows = OrderedJson::array();
  for (const auto& [id, reason] : inspector.unknown_switches()) {
    const TopologySwitch& node = inspector.fabric().topology().switches[id];
    rows.push_back({{"switch", node.name},
                    {"machine", FormatIpv4Address(node.endpoint.address)},
                    {"reason", reason}});
  }
  return rows;
}

OrderedJson AddUnknownSwitches(const Inspector& inspector, OrderedJson document) {
  if (inspector.covers_all_machines()) document["unknown"] = ListUnknownSwitches(inspector);
  return document;
}

void WarnOfUnknownSwitches(const Inspector& inspector) {
  constexpr size_t kMaxNameCount = 4;
  std::map<std::pair<MachineAddress, std::string>, std::vector<std::string>> groups;
  for (const auto& [id, reason] : inspector.unknown_switches()) {
    const TopologySwitch& node = inspector.fabric().topology().switches[id];
    groups[{node.endpoint.address, reason}].push_back(node.name);
  }
  static_cast<void>(std::fflush(stdout));
  for (auto& [key, names] : groups) {
    if (const size_t count = names.size(); count > kMaxNameCount) {
      names.resize(kMaxNameCount - 1);
      names.push_back(fmt::format("and {} more", count - names.size()));
    }
    PrintWarning(fmt::format("unknown on machine {}: {} ({})", FormatIpv4Address(key.first),
                             fmt::join(names, ", "), key.second));
  }
}

}  // namespace suvi
