// The margins of a switch whose driver is the simulator's network model.
//
// A batch costs the simulator time in proportion to the switch's ports, and so do the events that
// start one. A busy switch therefore combines the events within a quarter of one packet's transfer
// time. Its links run that far ahead, and their wire times stay exact; see
// journal/simulation-models.md.
#pragma once

#include <algorithm>

#include "core/config/switch_config.h"

namespace suvi {

// The bytes that a link carries in the longest wait for a batch.
inline double GetIdealLeadSize(const Settings& settings) { return settings.host_mtu / 4.0; }

// The longest wait for a batch.
inline Duration GetIdealBatchSpacing(const SwitchConfig& config) {
  Rate rate;
  for (const PortConfig& port : config.ports) rate = std::max(rate, port.rate);
  for (const HostPortConfig& port : config.host_ports) rate = std::max(rate, port.rate);
  if (rate == Rate()) return Duration(1);
  return std::max(rate.GetTransferTime(GetIdealLeadSize(config.settings)), Duration(1));
}

// Wake-ups are rounded to whole nanoseconds, so a link must run this much further ahead.
inline constexpr Duration kRoundingMargin{2};

}  // namespace suvi
