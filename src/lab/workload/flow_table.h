// The flows of one run, with their jobs and dependencies. It takes about 70 bytes for each flow.
#pragma once

#include <algorithm>
#include <limits>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/units.h"

namespace suvi {

// Row number in a FlowTable, from 0.
using FlowIndex = uint32_t;
using JobIndex = uint32_t;

inline constexpr JobIndex kNoJob = std::numeric_limits<JobIndex>::max();
inline constexpr size_t kMaxFlowCount = 100'000'000;
inline constexpr uint16_t kDefaultPacketBytes = 1400;
// IPv4 and UDP headers.
inline constexpr size_t kPacketHeaderBytes = 28;
// Ethernet, IPv4 and UDP headers. Host links carry these and the payload, without padding.
inline constexpr size_t kFrameHeaderBytes = 42;
// The Ethernet frame of a completion notice.
inline constexpr size_t kNoticeFrameBytes = 58;

struct Flow {
  [[nodiscard]] uint64_t GetPacketCount() const {
    return (size_bytes + packet_bytes - 1) / packet_bytes;
  }
  // The payload size of packet `sequence`; only the last packet can be short.
  [[nodiscard]] size_t GetPayloadBytes(uint64_t sequence) const {
    return std::min<uint64_t>(packet_bytes, size_bytes - sequence * packet_bytes);
  }
  // The total size of the flow's Ethernet frames.
  [[nodiscard]] uint64_t GetFrameBytes() const {
    return size_bytes + GetPacketCount() * kFrameHeaderBytes;
  }
  // The earliest send time of packet `sequence`, from the flow's scheduled start.
  [[nodiscard]] Duration GetSendOffset(uint64_t sequence) const {
    if (rate_bps == 0) return Duration::zero();
    const uint64_t earlier_bytes = (sequence - sequence % burst_packets) * packet_bytes;
    return Rate::FromBitsPerSecond(rate_bps).GetTransferTime(static_cast<double>(earlier_bytes));
  }

  // From the start of the run or, with dependencies, from the end of the last of them.
  Duration start{};
  // Payload, at least 1.
  uint64_t size_bytes = 0;
  // Payload bit/s; 0 means as fast as the host link allows.
  double rate_bps = 0;
  HostIndex source = 0;
  HostIndex destination = 0;
  JobIndex job = kNoJob;
  uint16_t packet_bytes = kDefaultPacketBytes;
  // A flow with a rate sends this many packets back to back.
  uint16_t burst_packets = 1;
  // Of its packets, queries and completion notice.
  uint8_t dscp = 0;
};

// One entry of the `after` column.
struct Dependency {
  bool operator==(const Dependency&) const = default;

  // A JobIndex if `is_job`, and otherwise a FlowIndex.
  uint32_t index = 0;
  bool is_job = false;
};

class FlowTable {
 public:
  // Adds a margin, which takes no memory until it is used.
  void Reserve(size_t flow_count);
  JobIndex AddJob(std::string name);
  // An empty `id` stands for the flow's index in decimal. `after` may name later flows.
  FlowIndex AddFlow(const Flow& flow, std::span<const Dependency> after = {},
                    std::string_view id = {});
  // Replaces entry `position` of the dependencies of `flow`.
  void SetDependency(FlowIndex flow, size_t position, Dependency dependency) {
    dependencies_[dependency_offsets_[flow] + position] = dependency;
  }

  [[nodiscard]] size_t size() const { return flows_.size(); }
  [[nodiscard]] bool has_dependencies() const { return !dependencies_.empty(); }
  [[nodiscard]] const Flow& operator[](FlowIndex flow) const { return flows_[flow]; }
  [[nodiscard]] std::span<const Flow> flows() const { return flows_; }
  // Indexed by JobIndex, in order of first appearance.
  [[nodiscard]] std::span<const std::string> job_names() const { return job_names_; }
  [[nodiscard]] std::string_view GetId(FlowIndex flow) const {
    return {ids_.data() + id_offsets_[flow], id_offsets_[flow + 1] - id_offsets_[flow]};
  }
  [[nodiscard]] std::span<const Dependency> GetDependencies(FlowIndex flow) const {
    if (flow + 1 >= dependency_offsets_.size()) return {};
    return {dependencies_.data() + dependency_offsets_[flow],
            dependency_offsets_[flow + 1] - dependency_offsets_[flow]};
  }

 private:
  std::vector<Flow> flows_;
  std::vector<std::string> job_names_;
  std::string ids_;
  std::vector<uint32_t> id_offsets_ = {0};
  std::vector<Dependency> dependencies_;
  // It ends with the last flow that has a dependency.
  std::vector<uint32_t> dependency_offsets_ = {0};
};

}  // namespace suvi
