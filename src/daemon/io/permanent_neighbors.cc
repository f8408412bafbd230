#include "daemon/io/permanent_neighbors.h"

#include <linux/rtnetlink.h>
#include <netinet/in.h>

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

}  // namespace suvi
