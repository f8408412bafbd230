#pragma once

#include "lab/workload/flow_table.h"
#include "management/topology/topology.h"

namespace suvi {

Rate GetHostLinkRate(const Topology& topology, HostIndex host);

// Measures how long flows keep the busiest resource busy under perfect balance; that time divided
// by the workload's duration is its load. The resources are each direction of a host link, of all
// the links of a rack together, and of all the links that leave a pod together.
class LoadMeter {
 public:
  explicit LoadMeter(const Topology& topology);

  // Adds the flow's packets with the fabric's overhead, and its completion notice.
  void AddFlow(const Flow& flow);
  // Adds a fluid of `payload_bytes` in packets of `flow.packet_bytes`, without a notice.
  void AddPayload(const Flow& flow, double payload_bytes);
  [[nodiscard]] double busy_seconds() const { return busy_seconds_; }

  // Returns the factor by which the traffic in `extra` can be added to this meter's before a
  // resource is busy for `limit_seconds`. It is negative if one already is.
  [[nodiscard]] double GetHeadroom(const LoadMeter& extra, double limit_seconds) const;
  // Returns the payload that `flow` can have before a resource is busy for `limit_seconds`.
  [[nodiscard]] double GetPayloadHeadroom(const Flow& flow, double limit_seconds) const;

 private:
  // The resources that a host's traffic can cross, innermost first.
  static constexpr size_t kTierCount = 3;
  using ResourcePath = std::array<uint32_t, kTierCount>;

  // Calls `visit` with each index into seconds_ that the packets cross, and the time that they
  // take.
  template <typename Visitor>
  void VisitResources(HostIndex source, HostIndex destination, double payload_bytes,
                      double packet_count, Visitor visit) const;
  void AddPackets(HostIndex source, HostIndex destination, double payload_bytes,
                  double packet_count);

  std::vector<ResourcePath> host_paths_;
  std::vector<double> bytes_per_second_;
  // Outbound, then inbound, for each resource.
  std::vector<double> seconds_;
  double busy_seconds_ = 0;
};

}  // namespace suvi
