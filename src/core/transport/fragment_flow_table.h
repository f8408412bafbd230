#pragma once

#include "base/fragment_state.h"
#include "core/wire/flow_hash.h"
#include "core/wire/fragment.h"

namespace suvi {

// The flow hash of an *orphan*: a fragment whose flow is unknown.
inline constexpr uint32_t kOrphanFlowHash = 0;

// Gives each fragment the flow hash that its datagram would have as a whole packet, and the class
// of its first fragment, which a change of the rules could otherwise split from the rest. The table
// keeps both until the last fragment, also across a restart. A full bucket evicts its oldest entry,
// which makes orphans and nothing worse.
class FragmentFlowTable {
 public:
  struct Flow {
    uint32_t hash = kOrphanFlowHash;
    TrafficClass traffic_class = kDefaultClass;
  };

  explicit FragmentFlowTable(FragmentState& state) : state_(state) {}

  // Call it in the order of acceptance. A second call for the same fragment changes nothing.
  Flow AddFragment(IpPacket fragment, TrafficClass traffic_class) {
    FragmentState::FlowBucket& bucket = GetBucket(fragment);
    uint64_t* entry = FindEntry(fragment);
    if (fragment.is_later_fragment() && entry != bucket.end()) {
      return {static_cast<uint32_t>(*entry),
              static_cast<TrafficClass>((*entry >> kClassShift) % kTrafficClassCount)};
    }
    const Flow flow{FindFlowHash(fragment), traffic_class};
    if (fragment.is_later_fragment()) return flow;
    if (entry == bucket.end()) entry = std::find(bucket.begin(), bucket.end() - 1, 0);
    std::copy_backward(bucket.begin(), entry, entry + 1);
    bucket.front() =
        GetTag(fragment) << kTagShift | uint64_t{traffic_class} << kClassShift | flow.hash;
    return flow;
  }

  // Call it once the fragment is in custody.
  void FinishFragment(IpPacket fragment) {
    if (fragment.has_more_fragments()) return;
    if (uint64_t* entry = FindEntry(fragment); entry != GetBucket(fragment).end()) *entry = 0;
  }

 private:
  static constexpr int kClassShift = 32;
  static constexpr int kTagShift = kClassShift + std::countr_zero(size_t{kTrafficClassCount});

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
