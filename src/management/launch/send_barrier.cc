#include "management/launch/send_barrier.h"

#include <fmt/core.h>

#include <algorithm>
#include <fstream>

#include "base/errors.h"
#include "base/text_file.h"
#include "daemon/io/route_socket.h"
#include "daemon/io/source_rules.h"
#include "daemon/io/tap_device.h"

namespace suvi {
namespace {

constexpr std::string_view kDeviceDirectory = "/proc/sys/net/ipv4/conf";

std::filesystem::path GetFilterPath(const std::string& device_name) {
  return std::filesystem::path(kDeviceDirectory) / device_name / "rp_filter";
}

bool HasGateway(const std::vector<std::byte>& route) {
  return !FindAttribute(std::span(route).subspan(sizeof(rtmsg)), RTA_GATEWAY).empty();
}

}  // namespace

SendBarrier::SendBarrier(const AddressPlan& addresses, HostLocation host, const TapRecord& record)
    : record_(record) {
  DeviceLocation location = FindRecordedDevice(record);
  if (location.index == 0) return;
  namespace_file_ = std::move(location.namespace_file);
  try {
    const NamespaceScope scope(namespace_file_);
    DisableFilter(FindDeviceName(record).value());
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

void SendBarrier::SetFilter(const std::string& device_name, const std::string& text) {
  former_filters_.emplace_back(device_name, ReadTextFile(GetFilterPath(device_name)));
  WriteTextFile(GetFilterPath(device_name), text);
}

// Linux applies the larger of a device's value and that of `all`. A change of `default` also
// changes the devices that never had a value of their own, so it comes first.
void SendBarrier::DisableFilter(const std::string& device_name) {
  if (const std::string text = ReadTextFile(GetFilterPath("all")); text != "0\n") {
    const auto raise_filter = [&](const std::string& name) {
      if (std::stoi(ReadTextFile(GetFilterPath(name))) < std::stoi(text)) SetFilter(name, text);
    };
    raise_filter("default");
    for (const auto& entry : std::filesystem::directory_iterator(kDeviceDirectory)) {
      raise_filter(entry.path().filename());
    }
    SetFilter("all", "0");
  }
  SetFilter(device_name, "0");
}

SendBarrier::~SendBarrier() {
  if (former_filters_.empty()) return;
  try {
    const NamespaceScope scope(namespace_file_);
    if (const int device_index = FindRecordedDevice(record_).index) {
      SetBlockedSources(device_index, {});
      RouteSocket socket;
      for (const auto& route : routes_) {
        socket.SendRequest(RTM_NEWROUTE, NLM_F_CREATE | NLM_F_APPEND | NLM_F_ACK, route);
      }
    }
    std::ranges::reverse(former_filters_);
    for (const auto& [name, text] : former_filters_) {
      // The device may be gone.
      std::ofstream(GetFilterPath(name)) << text;
    }
  } catch (const std::exception& error) {
    PrintWarning(
        fmt::format("cannot restore the routes of {}: {}", record_.namespace_name, error.what()));
  }
}

}  // namespace suvi
