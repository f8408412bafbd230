// From the whole topology to what one switch needs.
#pragma once

#include "management/topology/topology.h"

namespace suvi {

// The largest IPv4 packet, which the loopback device carries whole.
inline constexpr uint32_t kLoopbackMtu = 65535;

// The core count that `auto` assumes for each of several machines, which must all agree.
inline constexpr double kAssumedCoresPerMachine = 4;

// Returns topology.settings with values for probe_period and batch_interval, which follow from the
// links and host ports of the busiest machine per core, and for underlay_mtu if all switches are on
// loopback. Throws InputError if the result breaks a rule of ValidateSettings.
// A fabric on several machines ignores `core_count` and uses kAssumedCoresPerMachine.
Settings ResolveSettings(const Topology& topology, double core_count);
// Resolves only the probe periods and batch_interval, always with `cores_per_machine`.
Settings ResolveIntervals(const Topology& topology, double cores_per_machine);

// Returns SwitchConfig::round_trip, in a few milliseconds for the reference preset. This function
// and the next require resolved topology.settings.
Duration ComputeRoundTrip(const Topology& topology);

// Returns SwitchConfig::max_run_packet_count.
uint32_t ResolveMaxRunPacketCount(const Topology& topology);
// Returns SwitchConfig::top_tier.
int ComputeTopTier(const Topology& topology);
// Returns the number of links from each switch to its nearest ToR.
std::vector<int> ComputeTiers(const Topology& topology);
// Returns SwitchConfig::send_group_count.
int ResolveSendGroupCount(const Topology& topology);

// Returns every switch's configuration, indexed by SwitchId.
std::vector<SwitchConfig> MakeSwitchConfigs(const Topology& topology, const FabricKey& key,
                                            const FabricKey& second_key = {});

}  // namespace suvi
