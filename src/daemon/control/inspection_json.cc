#include "daemon/control/inspection_json.h"

#include <nlohmann/json.hpp>

namespace suvi {
namespace {

using nlohmann::json;

template <typename Value>
json ConvertOptional(const std::optional<Value>& value) {
  return value ? json(*value) : json(nullptr);
}

template <typename View>
json ConvertList(const std::vector<View>& views, json (*convert)(const View&)) {
  json list = json::array();
  for (const View& view : views) list.push_back(convert(view));
  return list;
}

json ConvertNeighbor(const NeighborView& view) {
  return {{"port", view.port},
          {"neighbor", view.neighbor},
          {"is_up", view.is_up},
          {"is_degraded", view.is_degraded},
          {"is_drained", view.is_drained},
          {"rate_bps", view.rate.bits_per_second()},
          {"load", view.load},
          {"queue_packets", view.queue_packets},
          {"queue_bytes", view.queue_bytes},
          {"round_trip_s", ToSeconds(view.round_trip)}};
}

json ConvertNextHop(const NextHopView& view) {
  return {{"port", view.port},
          {"load", view.load},
          {"capacity_bps", view.capacity.bits_per_second()},
          {"share", view.share}};
}

json ConvertRoute(const RouteView& view) {
  return {{"rack", view.rack},
          {"distance", ConvertOptional(view.distance)},
          {"next_hops", ConvertList(view.next_hops, ConvertNextHop)}};
}

json ConvertHostPort(const HostPortView& view) {
  return {{"port", view.port},
          {"is_connected", view.is_connected},
          {"ingress_packets", view.ingress_packets},
          {"egress_packets", view.egress_packets}};
}

json ConvertChannel(const ChannelView& view) {
  return {
      {"destination", view.destination},       {"class", kTrafficClassNames[view.traffic_class]},
      {"queued_packets", view.queued_packets}, {"unresolved_packets", view.unresolved_packets},
      {"window_bytes", view.window_bytes},     {"round_trip_s", ToSeconds(view.round_trip)},
      {"is_stalled", view.is_stalled}};
}

}  // namespace

json ConvertToJson(const SwitchView& view) {
  return {{"neighbors", ConvertList(view.neighbors, ConvertNeighbor)},
          {"routes", ConvertList(view.routes, ConvertRoute)},
          {"host_ports", ConvertList(view.host_ports, ConvertHostPort)},
          {"channels", ConvertList(view.channels, ConvertChannel)}};
}

json ConvertToJson(const HopExplanation& explanation) {
  return {{"port", ConvertOptional(explanation.port)},
          {"reason", explanation.reason},
          {"source_route", explanation.source_route},
          {"route", ConvertRoute(explanation.route)}};
}

}  // namespace suvi
