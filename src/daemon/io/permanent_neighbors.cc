#include "daemon/io/permanent_neighbors.h"

#include <net/if.h>

#include <system_error>

#include "core/gateway/ipv6_gateway.h"

namespace suvi {
namespace {

NetlinkRequest MakeRequest(int device_index, IpAddress address) {
  return NetlinkRequest(ndmsg{.ndm_family = GetAddressFamily(address),
                              .ndm_ifindex = device_index,
                              .ndm_state = NUD_PERMANENT})
      .AddAddress(NDA_DST, address);
}

NetlinkRequest MakeBridgeRequest(int device_index, const MacAddress& mac) {
  // NUD_NOARP makes it static, whereas a permanent entry is an address of the bridge itself.
  return NetlinkRequest(ndmsg{.ndm_family = AF_BRIDGE,
                              .ndm_ifindex = device_index,
                              .ndm_state = NUD_NOARP,
                              .ndm_flags = NTF_MASTER})
      .AddAttribute(NDA_LLADDR, mac);
}

}  // namespace

void PermanentNeighbors::AddEntries() {
  const auto add_entry = [&](IpAddress address) {
    socket_.SendRequest(RTM_NEWNEIGH, NLM_F_CREATE | NLM_F_REPLACE | NLM_F_ACK,
                        MakeRequest(device_index_, address)
                            .AddAttribute(NDA_LLADDR, AddressPlan::GetGatewayMac(host_.rack)));
  };
  const Ipv4Address gateway = addresses_.GetGatewayAddress(host_.rack);
  for (Ipv4Address address = gateway; address <= gateway + addresses_.GetHostCount(host_.rack);
       ++address) {
    if (address != addresses_.GetHostAddress(host_)) add_entry(address);
  }
  if (!addresses_.has_ipv6()) return;
  try {
    add_entry(addresses_.GetIpv6GatewayAddress(host_));
    add_entry(kLinkLocalGatewayAddress);
  } catch (const std::system_error& error) {
    // IPv6 is off on the device. Turning it on adds an address, which DeviceWatch reports.
    if (error.code().value() != EINVAL) throw;
  }
}

void PermanentNeighbors::AddBridgeEntry() {
  socket_.SendRequest(RTM_NEWNEIGH, NLM_F_CREATE | NLM_F_REPLACE | NLM_F_ACK,
                      MakeBridgeRequest(device_index_, AddressPlan::GetGatewayMac(host_.rack)));
}

void RemovePermanentNeighbors(const std::string& device_name) try {
  const auto device_index = static_cast<int>(if_nametoindex(device_name.c_str()));
  RouteSocket socket;
  for (const uint8_t family : {AF_UNSPEC, AF_BRIDGE}) {
    for (const auto& entry : socket.RequestDump(RTM_GETNEIGH, ndmsg{.ndm_family = family})) {
      ndmsg header{};
      std::memcpy(&header, entry.data(), sizeof header);
      const auto mac = ReadAttribute<ndmsg, MacAddress>(entry, NDA_LLADDR);
      if (header.ndm_ifindex != device_index ||
          header.ndm_state != (family == AF_BRIDGE ? NUD_NOARP : NUD_PERMANENT) ||
          mac != AddressPlan::GetGatewayMac(LoadInteger<RackId>(&mac[4]))) {
        continue;
      }
      socket.SendRequest(
          RTM_DELNEIGH, NLM_F_ACK,
          family == AF_BRIDGE
              ? MakeBridgeRequest(device_index, mac)
              : MakeRequest(device_index, ReadAddress<ndmsg>(entry, NDA_DST, header.ndm_family)));
    }
  }
} catch (const std::system_error&) {
  // The caller lacks CAP_NET_ADMIN, or the device has gone down and has no entries.
}

}  // namespace suvi
