#include "daemon/io/qdisc_drop_reader.h"

#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <sys/socket.h>

#include <array>
#include <cstring>

#include "base/errors.h"

namespace suvi {

QdiscDropReader::QdiscDropReader(const std::string& device_name)
    : socket_(
          CheckSystemCall(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE), "socket")),
      device_index_(static_cast<int>(if_nametoindex(device_name.c_str()))),
      total_(QueryTotal()) {}

uint64_t QdiscDropReader::PollTotal(bool needs_update) {
  needs_update_ |= needs_update;
  if (query_.valid() && query_.wait_for(std::chrono::seconds(0)) != std::future_status::timeout) {
    total_ = query_.get();
  }
  if (!query_.valid() && std::exchange(needs_update_, false)) {
    // If no thread can be created, the query is deferred, and the next call runs it.
    query_ =
        std::async(std::launch::async | std::launch::deferred, [this] { return QueryTotal(); });
  }
  return total_;
}

uint64_t QdiscDropReader::QueryTotal() const {
  struct Message {
    nlmsghdr header;
    tcmsg qdisc;
    std::array<uint8_t, 4096> attributes;
  };
  // Without NLM_F_ECHO, the kernel sends the answer only to its multicast group.
  Message message{{NLMSG_LENGTH(sizeof(tcmsg)), RTM_GETQDISC, NLM_F_REQUEST | NLM_F_ECHO},
                  {.tcm_ifindex = device_index_, .tcm_parent = TC_H_ROOT}};
  // The kernel answers within the send.
  send(socket_.get(), &message, message.header.nlmsg_len, 0);
  ssize_t size = recv(socket_.get(), &message, sizeof(message), MSG_DONTWAIT) -
                 ssize_t{offsetof(Message, attributes)};
  tc_stats statistics{};
  for (const rtattr* attribute = TCA_RTA(&message.qdisc);
       message.header.nlmsg_type == RTM_NEWQDISC && RTA_OK(attribute, size);
       attribute = RTA_NEXT(attribute, size)) {
    if (attribute->rta_type == TCA_STATS) {
      std::memcpy(&statistics, RTA_DATA(attribute), sizeof(statistics));
    }
  }
  return statistics.drops;
}

}  // namespace suvi
