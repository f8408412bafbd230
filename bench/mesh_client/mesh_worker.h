#pragma once

#include <array>
#include <map>
#include <vector>

#include "mesh_port.h"

namespace suvi {

// Packet N of a flow is due at start_s + N * interval_s.
struct MeshFlow {
  uint32_t source_host;
  uint32_t destination_host;
  in_addr destination_address;
  double start_s;
  double interval_s;
  uint32_t packet_count;
  uint32_t group;
};

struct MeshPlan {
  TimePoint start_time;
  Duration poll_interval;
  // A worker stops this long after its last due time and its last packet.
  double idle_timeout_s;
  double bin_s;
  size_t payload_size;
  // The same on every machine, since a packet names its flow by index.
  std::vector<MeshFlow> flows;
};

// What the receivers saw of the flows of one group.
struct GroupRecord {
  uint64_t expected_count = 0;
  uint64_t received_count = 0;
  uint64_t misordered_count = 0;  // Duplicates included.
  // Entry N counts the delays of at most 1.02^N microseconds.
  std::vector<uint64_t> delay_counts;
  // Both are indexed by the arrival time in units of bin_s.
  std::vector<uint64_t> bin_packet_counts;
  std::vector<double> bin_max_delays_s;
};

struct WorkerRecord {
  std::map<uint32_t, GroupRecord> groups;
  uint64_t damaged_count = 0;  // Misdelivered packets included.
  // The longest time between two polls, which is part of the measured delays.
  double max_poll_interval_s = 0;
  uint64_t disconnect_count = 0;
};

using MeshPorts = std::map<uint32_t, std::unique_ptr<MeshPort>>;

// Sends and receives the flows of the hosts that have an entry in `ports`. A host sends in the
// order of the due times, so backpressure on one of its flows delays them all.
WorkerRecord RunMeshWorker(const MeshPlan& plan, const MeshPorts& ports);

}  // namespace suvi
