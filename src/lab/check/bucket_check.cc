#include "lab/check/bucket_check.h"

#include "base/packet_digest.h"
#include "lab/check/host_evidence.h"

namespace suvi {
namespace {

// A loss of state leaves the last packets before a flow's gap unconfirmed. Returns whether
// `excess_count` of those have `digest`, so that no missing packet can have been confirmed.
bool IsTailBeforeGap(const InterruptedFlow& flow, uint64_t excess_count, uint32_t digest) {
  // Bounds the time that a damaged file can take. No ToR holds as many packets of one flow.
  constexpr uint64_t kMaxExcessCount = 1 << 20;
  if (excess_count > std::min<uint64_t>(flow.first_missing_sequence, kMaxExcessCount)) return false;
  for (uint64_t count = 1; count <= excess_count; ++count) {
    digest -= GetPacketWeight(flow.ports, flow.first_missing_sequence - count) >> kDigestShift;
  }
  return digest == 0;
}

}  // namespace

BucketFindings CompareBuckets(const Evidence& evidence) {
  const FabricEvidence& fabric = evidence.fabric;
  const HostEvidence& hosts = evidence.hosts;
  const bool has_unconfirmed =
      fabric.totals.unconfirmed.GetTotal() + fabric.totals.paused_in_custody > 0;
  // Results before 0.5.0 have none. Other packets than the run's make them meaningless.
  const bool has_digests = !fabric.bucket_digests.empty() && !hosts.bucket_digests.empty() &&
                           fabric.totals.initial_in_custody == 0 &&
                           fabric.added_rack_packets == 0 &&
                           CountOtherTraffic(evidence, &OtherTraffic::confirmed) == 0;
  BucketFindings findings;
  // Indexed like HostEvidence::bucket_wiped_flows.
  std::vector<std::vector<InterruptedFlow>> interrupted_flows(kCounterBucketCount);
  for (const InterruptedFlow& flow : hosts.interrupted_flows) {
    interrupted_flows[flow.index % kCounterBucketCount].push_back(flow);
  }
  for (size_t index = 0; index < kCounterBucketCount; ++index) {
    const size_t bucket = (index + (hosts.first_ports >> 16)) % kCounterBucketCount;
    const int64_t excess_count =
        GetEntry(hosts.bucket_arrivals, bucket) - GetEntry(fabric.bucket_confirmations, bucket);
    const auto digest =
        static_cast<uint32_t>(static_cast<uint64_t>(GetEntry(hosts.bucket_digests, bucket)) -
                              GetEntry(fabric.bucket_digests, bucket));
    if (has_unconfirmed && excess_count < 0) findings.missing_count -= excess_count;
    if (has_digests && excess_count == 0) {
      if (has_unconfirmed && digest != 0) ++findings.missing_count;
      continue;
    }
    if (GetEntry(hosts.bucket_incomplete_flows, index) == 0) continue;
    const std::vector<InterruptedFlow>& flows = interrupted_flows[index];
    if (GetEntry(hosts.bucket_wiped_flows, index) > 1 ||
        (has_digests && !flows.empty() &&
         (flows.size() > 1 || !IsTailBeforeGap(flows.front(), excess_count, digest)))) {
      ++findings.ambiguous_count;
    }
  }
  return findings;
}

}  // namespace suvi
