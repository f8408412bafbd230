#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "lab/workload/custody_reader.h"
#include "lab/workload/host_records.h"
#include "lab/workload/traffic_host.h"
#include "management/topology/topology.h"

namespace suvi {

struct TrafficOptions {
  // Time zero of the flow table and of the records.
  TimePoint start_time;
  // Tells this run's packets from those of earlier runs, and selects the flows' UDP ports. The same
  // on all machines.
  uint64_t run_id = 0;
  // The machine of each rack, numbered from 0 in the same way on all machines. Empty if all racks
  // are local.
  std::vector<uint32_t> rack_machines;
  uint32_t local_machine = 0;
  // Hosts run this many configured batch intervals ahead of their links.
  int64_t lead_batch_count = 1;
  // And at least by the transfer time of this many bytes.
  double lead_size = 0;
  // A flow sends this many packets in its turn, so that its ToR can make a run of them.
  uint32_t turn_packet_count = 1;
  // The last scheduled repair. Until then, a silent machine may only be cut off.
  Duration last_repair_time{};
  // Called when a dependency ends, with a host whose deadline may have moved earlier. It runs
  // inside a call to any host, on that host's thread, and must not call a host itself.
  std::function<void(HostIndex)> wake_host = [](HostIndex) {};
  CustodyStatusFinder find_custody_status = [](RackId) { return nullptr; };
};

struct TrafficProgress {
  // Flows whose source is local.
  uint64_t flow_count = 0;
  uint64_t completed_count = 0;
  uint64_t incomplete_count = 0;
};

// The traffic hosts of one machine in one run, and the state that they share. Hosts of different
// racks may be driven from different threads.
class TrafficSession {
 public:
  // `topology.settings` must have probe_period and batch_interval resolved. `topology` and `flows`
  // must outlive the session.
  TrafficSession(const Topology& topology, const FlowTable& flows, TrafficOptions options);
  ~TrafficSession();

  // Replaces options.start_time, for a driver that must connect first. No host may have been
  // called.
  void SetStartTime(TimePoint start_time);

  // Returns null for a host on another machine.
  [[nodiscard]] TrafficHost* FindHost(HostIndex host) const;
  // The local hosts that send or receive a flow, in increasing order. The others need no driver.
  [[nodiscard]] const std::vector<HostIndex>& GetActiveHosts() const;
  // Returns how long a destination or another machine may be silent before it counts as dead.
  [[nodiscard]] Duration GetSilenceTimeout() const;
  // Returns how long a driver drains without progress. A running ToR delivers a packet or gives it
  // up in the end; a paused one holds its packets for any time.
  [[nodiscard]] Duration GetDrainTimeout(bool has_running_tor_packets) const;
  // Both timeouts follow the greatest hold_timeout of the run, which `suvi apply` can raise.
  void RecordHoldTimeout(Duration hold_timeout);
  // Thread-safe.
  [[nodiscard]] TrafficProgress GetProgress() const;
  // True once every local flow is completed or incomplete, and every other machine has reported the
  // same or is silent. That happens in bounded time whatever the fabric does. The driver then
  // drains: it runs the hosts until the fabric is empty. Thread-safe.
  [[nodiscard]] bool IsFinished() const;
  // Ends the session. No host may be running or be called afterwards.
  HostRecords TakeRecords(TimePoint now);

 private:
  std::unique_ptr<TrafficContext> context_;
  std::vector<std::unique_ptr<TrafficHost>> hosts_;
  uint64_t local_flow_count_ = 0;
};

}  // namespace suvi
