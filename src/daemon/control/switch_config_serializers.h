// Conversions between the types of a switch's configuration and JSON.
#pragma once

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "core/config/settings_table.h"
#include "core/config/switch_config.h"
#include "core/config/values.h"

// A duration is stored in nanoseconds.
template <>
struct nlohmann::adl_serializer<suvi::Duration> {
  static void to_json(json& node, suvi::Duration duration) { node = duration.count(); }
  static void from_json(const json& node, suvi::Duration& duration) {
    duration = suvi::Duration(node.get<int64_t>());
  }
};

#define SUVI_JSON_FROM_OPTIONAL(member)    \
  if (nlohmann_json_j.contains(#member)) { \
    NLOHMANN_JSON_FROM(member)             \
  }
#define SUVI_JSON_TO_ALL(...) \
  NLOHMANN_JSON_EXPAND(NLOHMANN_JSON_PASTE(NLOHMANN_JSON_TO, __VA_ARGS__))
#define SUVI_JSON_FROM_ALL_OPTIONAL(...) \
  NLOHMANN_JSON_EXPAND(NLOHMANN_JSON_PASTE(SUVI_JSON_FROM_OPTIONAL, __VA_ARGS__))

// As NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE, but stored text may lack the members in the parenthesized
// list `optional`.
#define SUVI_DEFINE_JSON_WITH_OPTIONAL(Type, optional, ...)                    \
  inline void to_json(Json& nlohmann_json_j, const Type& nlohmann_json_t) {    \
    SUVI_JSON_TO_ALL(__VA_ARGS__) SUVI_JSON_TO_ALL optional                    \
  }                                                                            \
  inline void from_json(const Json& nlohmann_json_j, Type& nlohmann_json_t) {  \
    NLOHMANN_JSON_EXPAND(NLOHMANN_JSON_PASTE(NLOHMANN_JSON_FROM, __VA_ARGS__)) \
    SUVI_JSON_FROM_ALL_OPTIONAL optional                                       \
  }

namespace suvi {

using Json = nlohmann::json;

inline void to_json(Json& node, Rate rate) { node = rate.bits_per_second(); }
inline void from_json(const Json& node, Rate& rate) {
  rate = Rate::FromBitsPerSecond(node.get<double>());
}

// Every value is stored, so that a switch restarted from a release with other defaults agrees with
// its neighbors.
inline void to_json(Json& node, const Settings& settings) {
  for (const auto& [key, value] : FormatSettings(settings)) node[key] = value;
}
inline void from_json(const Json& node, Settings& settings) {
  for (const auto& [key, value] : node.items()) {
    ApplySetting(settings, key, value.get<std::string>());
  }
}

// An IPv4 address is an integer, and an IPv6 address is text.
inline void to_json(Json& node, const IpAddress& address) {
  node = address.is_ipv4() ? Json(address.ipv4()) : Json(FormatIpAddress(address));
}

inline void from_json(const Json& node, IpAddress& address) {
  address = node.is_string() ? ParseIpAddress(node.get<std::string>()) : node.get<Ipv4Address>();
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(IpPrefix, address, length)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Endpoint, address, port)
SUVI_DEFINE_JSON_WITH_OPTIONAL(PortConfig, (send_group, is_downlink), neighbor, neighbor_label,
                               neighbor_port, neighbor_endpoint, rate, delay, neighbor_name,
                               is_uplink)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Placement, generation, address)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SwitchMove, label, placement)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostPortConfig, rate, is_tap)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostLocation, rack, port)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostPrefix, address, length, host)
SUVI_DEFINE_JSON_WITH_OPTIONAL(AddressPlan,
                               (prefixes, sources, host_indexes, network6, rack_prefix_length6),
                               network, rack_prefix_length, first_hosts)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ValueRange<IpAddress>, first, last)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ValueRange<uint16_t>, first, last)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClassRule, traffic_class, protocol, addresses, ports)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClassPlan, dscp_classes, rules, minimum_shares)
SUVI_DEFINE_JSON_WITH_OPTIONAL(SwitchConfig,
                               (send_group_count, rack_list_hashes, rack_machines, moves,
                                second_key, classes, diameter, max_run_packet_count),
                               id, label, name, endpoint, tier, top_tier, ports, host_ports,
                               addresses, settings, round_trip, probe_round_trip, key)

// `kind` names the text in the InputError.
template <typename Value>
Value ParseJson(std::string_view text, std::string_view kind) {
  try {
    return Json::parse(text).get<Value>();
  } catch (const Json::exception& error) {
    throw InputError(fmt::format("malformed {}: {}", kind, error.what()));
  }
}

}  // namespace suvi
