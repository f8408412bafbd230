#pragma once

#include "base/fragment_state.h"
#include "core/config/address_plan.h"
#include "core/wire/flow_hash.h"
#include "core/wire/fragment.h"

namespace suvi {

// The flow hash of an *orphan*: a fragment whose flow is unknown.
inline constexpr uint32_t kOrphanFlowHash = 0;

// Gives each fragment the flow hash that its datagram would have as a whole packet, and the host of
// its first fragment, from which a prefix can move. The table keeps both until the last fragment,
// also across a restart. A full bucket evicts its oldest entry, which makes orphans.
class FragmentFlowTable {
 public:
  struct Flow {
    uint32_t hash = kOrphanFlowHash;
    HostLocation destination;
  };

  explicit FragmentFlowTable(FragmentState& state) : state_(state) {}

  // Call it in the order of acceptance. A second call for the same fragment changes nothing.
  Flow AddFragment(IpPacket fragment, HostLocation owner) {
    FragmentState::FlowBucket& bucket = GetBucket(fragment);
    Entry* entry = FindEntry(fragment);
    if (fragment.is_later_fragment() && entry != bucket.end()) return DecodeEntry(*entry);
    const Flow flow{FindFlowHash(fragment), owner};
    if (fragment.is_later_fragment()) return flow;
    if (entry == bucket.end())
      entry = std::ranges::find(bucket.begin(), bucket.end() - 1, 0, &Entry::tag);
    std::copy_backward(bucket.begin(), entry, entry + 1);
    bucket.front() = EncodeEntry(fragment, flow);
    return flow;
  }

  // Call it once the fragment is in custody.
  void FinishFragment(IpPacket fragment) {
    if (fragment.has_more_fragments()) return;
    if (Entry* entry = FindEntry(fragment); entry != GetBucket(fragment).end()) *entry = {};
  }

  // For the rest of the datagram of `fragment`, if that has yet to be accepted.
  void SetDestination(IpPacket fragment, HostLocation destination) {
    if (Entry* entry = FindEntry(fragment); entry != GetBucket(fragment).end())
      *entry = EncodeEntry(fragment, {DecodeEntry(*entry).hash, destination});
  }

 private:
  using Entry = FragmentState::Entry;

  static Entry EncodeEntry(IpPacket fragment, Flow flow) {
    const uint64_t value =
        uint64_t{flow.destination.rack} << 48 | uint64_t{flow.destination.port} << 32 | flow.hash;
    return {HashDatagram(fragment) ^ MixBits(value), value};
  }
  static Flow DecodeEntry(Entry entry) {
    return {
        static_cast<uint32_t>(entry.value),
        {static_cast<RackId>(entry.value >> 48), static_cast<HostPortIndex>(entry.value >> 32)}};
  }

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
  FragmentState::FlowBucket& GetBucket(IpPacket fragment) {
    return state_.flow_buckets[HashDatagram(fragment) % state_.flow_buckets.size()];
  }
  // Returns the end of the bucket if the datagram has none.
  Entry* FindEntry(IpPacket fragment) {
    return std::ranges::find(GetBucket(fragment), HashDatagram(fragment),
                             [](const Entry& entry) { return entry.tag ^ MixBits(entry.value); });
  }

  FragmentState& state_;
};

}  // namespace suvi
