// The state that the hosts of one TrafficSession share. Times count from the start of the run.
#pragma once

#include "lab/workload/dependency_tracker.h"
#include "lab/workload/traffic_session.h"

namespace suvi {

// A flow's state at its destination.
struct ReceiveState {
  ReceiverRecord record;
  // The highest sequence number seen, plus 1.
  uint32_t next_sequence = 0;
  // Arrival time minus send time of that packet. It includes the offset between the two clocks.
  uint32_t last_delay_us = 0;
  // Its send time, modulo 2^32; zero if packets are too small to carry one.
  uint32_t last_send_us = 0;
  // Once the flow is complete.
  FlowOutcome outcome;
};

// The part of one host's state that other threads access.
struct alignas(64) HostSharedState {
  std::mutex mutex;
  // Flows whose dependencies have ended. Guarded by `mutex`.
  std::vector<FlowIndex> released_flows;
  std::atomic<bool> has_released_flows = false;
  SharedValue<Duration> last_delivery_time;
  Counter completed_count;
  Counter incomplete_count;
};

struct TrafficContext {
  TrafficContext(const Topology& fabric_topology, const FlowTable& flow_table,
                 TrafficOptions traffic_options);

  // Only the thread of `rack` may call this.
  LoadBin& GetLoadBin(RackId rack, Duration now) {
    std::vector<LoadBin>& bins = records.rack_load[rack];
    const size_t index = std::max(now, Duration::zero()) / records.bin_width;
    if (index >= bins.size()) bins.resize(index + 1);
    return bins[index];
  }

  const Topology& topology;
  const FlowTable& flows;
  TrafficOptions options;
  const HostPlacement placement;
  const FrameCodec codec;
  // See TrafficHost::GetSeparateClasses.
  ClassSet separate_classes = 0;
  // How long a host waits for a notice before it asks, and the period of later attempts.
  const Duration query_interval;
  // The greatest that the fabric has had during the run. Only the driver's main thread uses it.
  Duration max_hold_timeout;

  const CustodyReader custody;
  DependencyTracker tracker;
  HostRecords records;
  FlowArray<ReceiveState> receive_states;
  // By HostIndex: its flows without dependencies, until the host takes them.
  std::vector<std::vector<FlowIndex>> independent_flows;
  std::vector<HostSharedState> shared_states;
  // When any local host last received data, to within query_interval, or a kBacklog notice.
  SharedValue<Duration> last_delivery_time;
  // By the source's machine; see MinDelay. A race between two threads only keeps a greater value.
  std::vector<SharedValue<Duration>> min_delays;
  std::mutex port_failure_mutex;
  // Also guards HostRecords::loss_notice_times.
  std::mutex gap_mutex;
};

}  // namespace suvi
