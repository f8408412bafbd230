#pragma once

#include <string>

#include "base/ids.h"

namespace suvi {

// 1:. As a class, the handle of an HTB qdisc is its direct queue.
inline constexpr int32_t kShaperHandle = 0x10000;

// Adds the first filter of the HTB qdisc 1: of a device in the calling thread's network namespace.
// Forwarded packets skip the qdisc: they have no socket that a queue could hold back, so they would
// fill one. The TCP packets of raw sockets, which may be fragmented, all get `raw_tcp_class`.
// Throws std::system_error if the kernel refuses eBPF.
void AddOriginFilter(const std::string& device_name, Ipv4Address host_address,
                     int32_t raw_tcp_class);

}  // namespace suvi
