#include "management/launch/send_barrier.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/errors.h"
#include "base/text_file.h"
#include "daemon/io/route_socket.h"
#include "daemon/io/source_rules.h"
#include "daemon/io/tap_device.h"

namespace suvi {
namespace {

std::filesystem::path GetFilterPath(const std::string& device_name) {
  return fmt::format("/proc/sys/net/ipv4/conf/{}/rp_filter", device_name);
}

bool HasGateway(const std::vector<std::byte>& route) {
  return !FindAttribute(std::span(route).subspan(sizeof(rtmsg)), RTA_GATEWAY).empty();
}

}  // namespace

SendBarrier::SendBarrier(const AddressPlan& addresses, HostLocation host, const TapRecord& record)
    : record_(record) {
  const DeviceLocation location = FindRecordedDevice(record);
  if (location.index == 0) return;
  try {
    const NamespaceScope scope(location.namespace_file);
    if (ReadTextFile(GetFilterPath("all")) != "0\n") return;
    const std::filesystem::path path = GetFilterPath(FindDeviceName(record).value());
    filter_text_ = ReadTextFile(path);
    WriteTextFile(path, "0");
    filter_path_ = path;
    std::set<IpPrefix> sources = {{addresses.GetHostAddress(host), 32}};
    if (addresses.has_ipv6()) sources.insert(addresses.GetPortPrefix(host));
    SetBlockedSources(location.index, sources);
    RouteSocket socket;
    for (std::vector<std::byte>& route : socket.RequestDump(RTM_GETROUTE, rtmsg{})) {
      if (route[offsetof(rtmsg, rtm_type)] == std::byte{RTN_UNICAST} &&
          ReadAttribute<rtmsg, int>(route, RTA_OIF) == location.index) {
        routes_.push_back(std::move(route));
      }
    }
    // A gateway needs a route itself.
    std::ranges::stable_sort(routes_, {}, HasGateway);
    for (const auto& route : routes_) socket.SendRequest(RTM_DELROUTE, NLM_F_ACK, route);
  } catch (const std::exception& error) {
    // The ToR counts what the host still sends.
    PrintWarning(
        fmt::format("cannot stop the senders of {}: {}", record.namespace_name, error.what()));
  }
}

SendBarrier::~SendBarrier() {
  if (filter_path_.empty()) return;
  try {
    const DeviceLocation location = FindRecordedDevice(record_);
    if (location.index == 0) return;
    const NamespaceScope scope(location.namespace_file);
    SetBlockedSources(location.index, {});
    RouteSocket socket;
    for (const auto& route : routes_) {
      socket.SendRequest(RTM_NEWROUTE, NLM_F_CREATE | NLM_F_APPEND | NLM_F_ACK, route);
    }
    WriteTextFile(filter_path_, filter_text_);
  } catch (const std::exception& error) {
    PrintWarning(
        fmt::format("cannot restore the routes of {}: {}", record_.namespace_name, error.what()));
  }
}

}  // namespace suvi
