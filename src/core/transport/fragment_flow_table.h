#pragma once

#include "base/fragment_state.h"
#include "core/wire/flow_hash.h"
#include "core/wire/fragment.h"

namespace suvi {

// The flow hash of an *orphan*: a fragment whose flow is unknown.
inline constexpr uint32_t kOrphanFlowHash = 0;

// Gives each fragment the flow hash that its datagram would have as a whole packet. Only the first
// fragment has the ports, so the table keeps the hash until the last, also across a restart. A full
// bucket evicts its oldest entry, which makes orphans and nothing worse.
class FragmentFlowTable {
 public:
  explicit FragmentFlowTable(FragmentState& state) : state_(state) {}

  // Call it in the order of acceptance. A second call for the same fragment changes nothing.
  uint32_t AddFragment(IpPacket fragment) {
    FlowKey key = GetFlowKey(fragment);
    if (fragment.is_ipv6() && IsExtensionHeader(key.protocol)) return kOrphanFlowHash;
    if (!HasPorts(key.protocol)) return HashFlow(key);
    const FragmentInfo info(fragment);
    FragmentState::FlowBucket& bucket = GetBucket(info);
    auto* entry = FindEntry(info);
    if (!info.is_first) {
      return entry != bucket.end() ? static_cast<uint32_t>(*entry) : kOrphanFlowHash;
    }
    ByteReader reader(fragment.payload());
    key.source_port = reader.Read<uint16_t>();
    key.destination_port = reader.Read<uint16_t>();
    const uint32_t flow_hash = reader.failed() ? kOrphanFlowHash : HashFlow(key);
    if (entry == bucket.end()) entry = std::find(bucket.begin(), bucket.end() - 1, 0);
    std::copy_backward(bucket.begin(), entry, entry + 1);
    bucket.front() = GetTag(info) << 32 | flow_hash;
    return flow_hash;
  }

  // Call it once the fragment is in custody.
  void FinishFragment(IpPacket fragment) {
    const FragmentInfo info(fragment);
    if (!info.is_last) return;
    if (uint64_t* entry = FindEntry(info); entry != GetBucket(info).end()) *entry = 0;
  }

 private:
  static uint64_t GetTag(const FragmentInfo& info) { return info.datagram_hash >> 32 | 1; }
  FragmentState::FlowBucket& GetBucket(const FragmentInfo& info) {
    return state_.flow_buckets[info.datagram_hash % state_.flow_buckets.size()];
  }
  // Returns the end of the bucket if the datagram has none.
  uint64_t* FindEntry(const FragmentInfo& info) {
    return std::ranges::find(GetBucket(info), GetTag(info),
                             [](uint64_t entry) { return entry >> 32; });
  }

  FragmentState& state_;
};

}  // namespace suvi
