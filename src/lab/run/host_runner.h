#pragma once

#include "lab/check/evidence.h"
#include "lab/run/host_loop.h"
#include "lab/run/worker_threads.h"
#include "lab/workload/traffic_session.h"
#include "management/launch/fabric.h"

namespace suvi {

// Runs this machine's traffic hosts on threads, against a running fabric. It attaches only to the
// ports that the flows use, so other clients can use the rest.
class HostRunner {
 public:
  // `fabric` and `flows` must outlive the runner. Throws InputError if a flow uses a TAP port, and
  // OperationError if the descriptor limit is too low.
  HostRunner(const Fabric& fabric, const FlowTable& flows, uint64_t run_id,
             Duration last_repair_time);

  // Connects the hosts at once. Their flows count from `start_time`.
  void Start(TimePoint start_time);
  // Rethrows the exception of a thread that failed.
  void CheckThreads() { threads_.CountRunning(); }
  HostRecords Stop();
  // Call after Stop. When some thread served none of its hosts, counted from `start_time`.
  [[nodiscard]] std::vector<Interval> ListStalls(TimePoint start_time) const;

  [[nodiscard]] const TrafficSession& session() const { return session_; }
  void RecordHoldTimeout(Duration hold_timeout) { session_.RecordHoldTimeout(hold_timeout); }
  // IP packets of all hosts.
  [[nodiscard]] uint64_t GetSentCount() const;
  [[nodiscard]] uint64_t GetReceivedCount() const;

 private:
  TrafficOptions MakeTrafficOptions(const Fabric& fabric, uint64_t run_id,
                                    Duration last_repair_time);

  TrafficSession session_;
  std::vector<std::unique_ptr<HostLoop>> loops_;
  // By HostIndex; null for a host that is not attached.
  std::vector<HostLoop*> host_loops_;
  WorkerThreads threads_;
};

}  // namespace suvi
