#include "daemon/io/permanent_neighbors.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <netinet/in.h>

#include <fstream>
#include <sstream>
#include <system_error>

namespace suvi {

void PermanentNeighbors::AddEntries() {
  struct Request {
    ndmsg entry;
    rtattr address_header = {RTA_LENGTH(sizeof address), NDA_DST};
    in_addr_t address;
    rtattr mac_header = {RTA_LENGTH(sizeof mac), NDA_LLADDR};
    MacAddress mac;
    uint16_t padding = 0;
  };
  const Ipv4Address gateway = addresses_.GetGatewayAddress(host_.rack);
  for (Ipv4Address address = gateway; address <= gateway + addresses_.GetHostCount(host_.rack);
       ++address) {
    if (address == addresses_.GetHostAddress(host_)) continue;
    socket_.SendRequest(RTM_NEWNEIGH, NLM_F_CREATE | NLM_F_REPLACE | NLM_F_ACK,
                        Request{.entry = {.ndm_family = AF_INET,
                                          .ndm_ifindex = device_index_,
                                          .ndm_state = NUD_PERMANENT},
                                .address = htonl(address),
                                .mac = AddressPlan::GetGatewayMac(host_.rack)});
  }
}

void RemovePermanentNeighbors(const std::string& device_name) try {
  struct Request {
    ndmsg entry;
    rtattr address_header = {RTA_LENGTH(sizeof address), NDA_DST};
    in_addr_t address;
  };
  // The last two bytes are the rack.
  const MacAddress gateway_mac = AddressPlan::GetGatewayMac(0);
  const std::string mac_prefix =
      fmt::format("{:02x}", fmt::join(gateway_mac.begin(), gateway_mac.end() - 2, ":"));
  std::vector<in_addr_t> addresses;
  std::ifstream table("/proc/thread-self/net/arp");
  for (std::string line; std::getline(table, line);) {
    std::string address;
    std::string skipped_field;
    unsigned flags = 0;
    std::string mac;
    std::string device;
    std::istringstream(line) >> address >> skipped_field >> std::hex >> flags >> mac >>
        skipped_field >> device;
    if (device == device_name && (flags & ATF_PERM) != 0 && mac.starts_with(mac_prefix)) {
      addresses.push_back(inet_addr(address.c_str()));
    }
  }
  const auto device_index = static_cast<int>(if_nametoindex(device_name.c_str()));
  for (const in_addr_t address : addresses) {
    RouteSocket().SendRequest(
        RTM_DELNEIGH, NLM_F_ACK,
        Request{.entry = {.ndm_family = AF_INET, .ndm_ifindex = device_index}, .address = address});
  }
} catch (const std::system_error&) {
  // The caller lacks CAP_NET_ADMIN, or the device has gone down and has no entries.
}

}  // namespace suvi
