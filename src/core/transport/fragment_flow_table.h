#pragma once

#include "base/fragment_state.h"
#include "core/wire/flow_hash.h"
#include "core/wire/fragment.h"

namespace suvi {

// The flow hash of an *orphan*: a fragment whose flow is unknown.
inline constexpr uint32_t kOrphanFlowHash = 0;

// Gives each fragment the flow hash that its datagram would have as a whole packet. The table keeps
// it until the last fragment, also across a restart. A full bucket evicts its oldest entry, which
// makes orphans and nothing worse.
class FragmentFlowTable {
 public:
  explicit FragmentFlowTable(FragmentState& state) : state_(state) {}

  // Call it in the order of acceptance. A second call for the same fragment changes nothing.
  uint32_t AddFragment(IpPacket fragment) {
    FragmentState::FlowBucket& bucket = GetBucket(fragment);
    uint64_t* entry = FindEntry(fragment);
    if (fragment.is_later_fragment() && entry != bucket.end()) return static_cast<uint32_t>(*entry);
    const uint32_t flow_hash = FindFlowHash(fragment);
    if (fragment.is_later_fragment()) return flow_hash;
    if (entry == bucket.end()) entry = std::find(bucket.begin(), bucket.end() - 1, 0);
    std::copy_backward(bucket.begin(), entry, entry + 1);
    bucket.front() = GetTag(fragment) << kTagShift | flow_hash;
    return flow_hash;
  }

  // Call it once the fragment is in custody.
  void FinishFragment(IpPacket fragment) {
    if (fragment.has_more_fragments()) return;
    if (uint64_t* entry = FindEntry(fragment); entry != GetBucket(fragment).end()) *entry = 0;
  }

 private:
  static constexpr int kTagShift = 32;

  // From the fragment alone.
  static uint32_t FindFlowHash(IpPacket fragment) {
    FlowKey key = GetFlowKey(fragment);
    if (fragment.is_ipv6() && IsExtensionHeader(key.protocol)) return kOrphanFlowHash;
    if (!HasPorts(key.protocol)) return HashFlow(key);
    ByteReader reader(fragment.payload());
    key.source_port = reader.Read<uint16_t>();
    key.destination_port = reader.Read<uint16_t>();
    return fragment.is_later_fragment() || reader.failed() ? kOrphanFlowHash : HashFlow(key);
  }
  // The datagrams of two classes can have one identification, and be accepted in turns.
  static uint64_t HashDatagram(IpPacket fragment) {
    return MixBits(FragmentInfo(fragment).datagram_hash + fragment.dscp());
  }
  static uint64_t GetTag(IpPacket fragment) { return HashDatagram(fragment) >> kTagShift | 1; }
  FragmentState::FlowBucket& GetBucket(IpPacket fragment) {
    return state_.flow_buckets[HashDatagram(fragment) % state_.flow_buckets.size()];
  }
  // Returns the end of the bucket if the datagram has none.
  uint64_t* FindEntry(IpPacket fragment) {
    return std::ranges::find(GetBucket(fragment), GetTag(fragment),
                             [](uint64_t entry) { return entry >> kTagShift; });
  }

  FragmentState& state_;
};

}  // namespace suvi
