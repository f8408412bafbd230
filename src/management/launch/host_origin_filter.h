#pragma once

#include <string>

#include "base/ids.h"

namespace suvi {

// 1:. As a class, the handle of an HTB qdisc is its direct queue.
inline constexpr int32_t kShaperHandle = 0x10000;

// A packet's class is first_class + ((input + destination address * kAddressFactor) * kHashFactor
// >> (32 - bit_count)), in 32 bits. The input of TCP is the word with both ports.
struct ClassHash {
  static constexpr uint32_t kAddressFactor = 0x10001;
  // Fibonacci hashing.
  static constexpr uint32_t kHashFactor = 0x9e3779b1;

  uint32_t bit_count = 0;
  uint32_t first_class = 0;
};

// Adds the first filter of the HTB qdisc 1: of a device in the calling thread's network namespace.
// Forwarded packets skip the qdisc: they have no socket that a queue could hold back, so they would
// fill one. The TCP packets of raw sockets, which may be fragmented, all get `raw_tcp_class`,
// or the class of their flow by `tcp_hash` if the socket may be the kernel's own.
// Throws std::system_error if the kernel refuses eBPF.
void AddOriginFilter(const std::string& device_name, Ipv4Address host_address,
                     int32_t raw_tcp_class, ClassHash tcp_hash);

}  // namespace suvi
