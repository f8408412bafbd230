// What the traffic hosts observed in one run. Times count from the start of the run, on the clock
// of the host that recorded them.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/switch_counters.h"
#include "base/traffic_class.h"
#include "lab/workload/byte_series.h"
#include "lab/workload/flow_array.h"

namespace suvi {

// The value of a time at which nothing happened.
inline constexpr Duration kNoTime{-1};

enum class FlowState : uint8_t {
  kNotStarted,  // Also the state of a flow whose source is on another machine.
  kStarted,     // The run ended, or was interrupted, before the outcome was known.
  kCompleted,   // The sender learned that every packet arrived intact.
  kIncomplete,  // Packets were lost, or the destination or the sender's own port stayed silent.
};

// Kept by a flow's source host. Trivially copyable.
struct SenderRecord {
  // Flow::start, plus the end of the last dependency if there is one.
  Duration scheduled_start = kNoTime;
  Duration first_send = kNoTime;
  Duration last_send = kNoTime;
  // When the completion notice arrived; kNoTime unless `state` is kCompleted.
  Duration finish = kNoTime;
  // When the last packet arrived, according to that notice.
  Duration delivery = kNoTime;
  uint32_t sent_packets = 0;
  FlowState state = FlowState::kNotStarted;
  TrafficClass traffic_class = kDefaultClass;
};

// Kept by a flow's destination host. Trivially copyable.
struct ReceiverRecord {
  // Distinct and intact packets, reordered ones included.
  uint32_t received_packets = 0;
  // First copies that arrived after a later packet.
  uint32_t reordered_packets = 0;
  uint32_t duplicated_packets = 0;
  uint32_t corrupted_packets = 0;
};

// IP packets of one host: data and notices, but not ARP. Trivially copyable.
struct HostTotals {
  uint64_t sent_packets = 0;
  // Every packet of this run that the port delivered, duplicated and corrupted ones included.
  uint64_t received_packets = 0;
  // The parts of the two counts above that were notices.
  uint64_t sent_notices = 0;
  uint64_t received_notices = 0;
  // Corrupted packets that no ReceiverRecord counts: notices, and packets with a bad IP header.
  uint64_t corrupted_packets = 0;
  // Packets of an earlier run or of another program. They are not in received_packets.
  uint64_t foreign_packets = 0;
};

// The Ethernet frames of one host's data packets.
struct HostLoad {
  HostIndex host = 0;
  ByteSeries sent;
  ByteSeries received;
};

// A host port's connection broke, or ended with unwritten frames. Frames that the host counted as
// sent and its ToR had not yet read were on the failing link. Trivially copyable.
struct PortFailure {
  Duration time{};
  HostIndex host = 0;
  // The ToR had answered on the connection, and a holder ran throughout, so no crash of the ToR can
  // have closed it. False in results before 0.5.0.
  bool was_held = false;
};

// Consecutive packets of a flow that had not arrived when a later one did.
struct SequenceGap {
  FlowIndex flow = 0;
  uint32_t first_sequence = 0;
  uint32_t packet_count = 0;
  // When the packet before them was sent, by the source's clock; zero if that is unknown.
  Duration previous_send{};
  // When the packet after them arrived.
  Duration resume_time{};
};

// One rack in one interval. Bytes are those of data packets' Ethernet frames. Trivially copyable.
struct LoadBin {
  // What the rack's hosts would have sent, from the scheduled starts, with no backpressure.
  uint64_t offered_bytes = 0;
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
  // The longest delivery gap that ended in this interval: the time between the arrivals of two
  // consecutive packets of a flow, less the time between their sends.
  Duration longest_delivery_gap{};
};

// The part of LoadBin::offered_bytes that one rack addresses to one other rack.
struct PairLoad {
  RackId source = 0;
  RackId destination = 0;
  // `offered_bytes` starts at this bin. The bins outside it are zero.
  uint32_t first_bin = 0;
  std::vector<uint64_t> offered_bytes;
};

// Sums over all hosts and flows.
struct PacketTotals {
  // `sent` and `received` include notices, so that they compare with the switches' counters.
  uint64_t sent = 0;
  uint64_t received = 0;  // Duplicates and corrupted packets are not included.
  uint64_t reordered = 0;
  uint64_t duplicated = 0;
  uint64_t corrupted = 0;
  uint64_t foreign = 0;
};

// Indexed by GetFlowBucket.
// The least arrival time minus send time of the data from one machine to another, each by its own
// clock. A rack stands for its machine.
struct MinDelay {
  RackId source = 0;
  RackId destination = 0;
  Duration delay{};
};

// A flow of which some packets arrived, but not all.
struct InterruptedFlow {
  FlowIndex index = 0;
  // See FrameCodec::GetPorts.
  uint32_t ports = 0;
  uint32_t first_missing_sequence = 0;
};

using BucketCounts = std::array<uint64_t, kCounterBucketCount>;

struct HostRecords {
  // Adds the records of other machines' hosts in the same run. Throws InputError if their sizes or
  // bin widths differ.
  void Merge(const HostRecords& other);
  void AddLateness(const DurationHistogram& histogram);
  [[nodiscard]] PacketTotals GetPacketTotals() const;
  [[nodiscard]] Duration GetLongestDeliveryGap() const;
  // Returns, for each source, its `flows` that have a scheduled start.
  [[nodiscard]] std::vector<std::vector<FlowIndex>> ListScheduledFlows(const FlowTable& flows,
                                                                       size_t host_count) const;

  // Entries of other machines' hosts have their default values.
  FlowArray<SenderRecord> senders;
  FlowArray<ReceiverRecord> receivers;
  // Indexed by HostIndex.
  std::vector<HostTotals> hosts;
  // Indexed by HostIndex during the run; afterwards only the hosts that carried data remain.
  std::vector<HostLoad> host_loads;
  // In order of time.
  std::vector<PortFailure> port_failures;
  // Of flows without a reordered packet so far.
  std::vector<SequenceGap> gaps;
  // When each flow's sender first had the receiver's answer that packets were missing.
  std::map<FlowIndex, Duration> loss_notice_times;
  // Indexed by RackId: the racks to which its hosts sent notices for another machine.
  std::vector<std::set<RackId>> notified_racks;
  // The sums of GetPacketWeight of the run's packets that arrived. During the run it is indexed by
  // RackId.
  std::vector<BucketCounts> bucket_arrivals;
  // FrameCodec::GetPorts of flow 0.
  uint32_t first_ports = 0;
  // At most two for each bucket and machine.
  std::vector<InterruptedFlow> interrupted_flows;
  std::vector<MinDelay> min_delays;
  // Flows that completed after their silence timeout had released their dependents.
  uint64_t presumed_dependency_count = 0;
  // Flows that never started, because the end of a dependency on a silent machine is unknown.
  uint64_t cancelled_flow_count = 0;

  Duration bin_width{};
  // Indexed by RackId, then by time / bin_width. All racks have the same number of bins.
  std::vector<std::vector<LoadBin>> rack_load;
  // One entry for each pair of racks with any load.
  std::vector<PairLoad> pair_loads;

  // How late the hosts' threads woke up. Empty in the simulator.
  DurationHistogram lateness;
  // The same for each thread.
  std::vector<DurationHistogram> thread_lateness;
  // From the start of the run until the hosts stopped.
  Duration duration{};
};

}  // namespace suvi
