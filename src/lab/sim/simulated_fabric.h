// A whole fabric in virtual time. The same topology, machine model, seed and sequence of calls
// always give the same result, on any number of threads.
//
// Time advances in rounds so short that nothing which a switch sends arrives in the same round. The
// switches that are due run independently, and their output is delivered in a fixed order.
//
// With a machine, a round lasts MachineModel::datagram_latency. A switch runs at most one batch in
// it, and the hosts that are due run at its last instant. With a CpuModel it is a single instant.
// In the network model a round lasts the shortest link delay, and each switch and its hosts handle
// all their events in it in order of time.
#pragma once

#include <functional>

#include "emulation/fault.h"
#include "lab/sim/simulated_switch.h"
#include "lab/sim/thread_pool.h"
#include "lab/sim/virtual_cores.h"
#include "lab/sim/wake_queue.h"
#include "management/topology/topology.h"

namespace suvi {

Duration GetLongestLinkDelay(const Topology& topology);

// Whatever is attached to the host ports.
class HostDriver {
 public:
  virtual ~HostDriver() = default;
  // Called at the time that the previous call returned, and whenever the host's connection becomes
  // readable or writable or its ToR starts or dies.
  virtual TimePoint RunHost(HostIndex host, TimePoint now) = 0;
  // True if hosts of different racks do not affect each other, and RunHost never calls WakeHost.
  [[nodiscard]] virtual bool AreRacksIndependent() const { return false; }
};

class SimulatedFabric : private VirtualCores::Client {
 public:
  // Starts every switch. `topology` must have probe_period and batch_interval resolved.
  SimulatedFabric(Topology topology, MachineModel model, uint64_t seed, size_t thread_count = 1);
  SimulatedFabric(const SimulatedFabric&) = delete;
  SimulatedFabric& operator=(const SimulatedFabric&) = delete;

  [[nodiscard]] const Topology& topology() const { return topology_; }
  [[nodiscard]] Duration probe_period() const { return topology_.settings.probe_period.value(); }
  [[nodiscard]] TimePoint now() const { return now_; }
  [[nodiscard]] const std::deque<SimulatedSwitch>& switches() const { return switches_; }
  // For what ApplyFault cannot express.
  SimulatedSwitch& GetProcess(SwitchId id) { return switches_[id]; }
  // Changes take effect from each switch's next batch.
  MachineModel& model() { return model_; }
  // Exists once time has advanced with a CpuModel, which cannot change after that.
  [[nodiscard]] const std::optional<VirtualCores>& cores() const { return cores_; }

  // `hosts` must live until DetachHosts, or until the last call that advances time.
  void AttachHosts(HostDriver& hosts);
  void DetachHosts() { hosts_ = nullptr; }
  void WakeHost(HostIndex host);
  // Returns null while the host's ToR is dead.
  std::shared_ptr<SimulatedConnection> ConnectHost(HostIndex host);
  // `observer` is called after each batch of each switch.
  void SetBatchObserver(std::function<void(const SimulatedSwitch&)> observer);
  // `filter` sees each datagram on its way; an empty one removes the filter.
  void SetDatagramFilter(DatagramFilter filter) { underlay_.SetFilter(std::move(filter)); }
  // `observer` is called after each batch, for each Reception in it.
  void SetReceptionObserver(std::function<void(SwitchId, const Reception&)> observer) {
    reception_observer_ = std::move(observer);
  }
  // Puts `train` into its destination's socket buffer, unless that is full.
  void DeliverTrain(DatagramTrain train);

  // Applies `fault` now, whatever its time.
  void ApplyFault(const Fault& fault);
  // See SimulatedSwitch::Reconfigure. The SwitchIds in `config` are those of topology().
  void Reconfigure(const SwitchConfig& config);
  // See SimulatedSwitch::UpdateConfig.
  void UpdateConfig(const SwitchConfig& config);
  // See SimulatedSwitch::HandOver.
  void HandOver(SwitchId id, bool is_committed = true);

  void RunUntil(TimePoint end_time);
  void RunFor(Duration duration) { RunUntil(now_ + duration); }
  // Runs until `condition`, which is tested once per probe period, is true. Returns false if
  // `timeout` expires first.
  bool WaitUntil(const std::function<bool()>& condition, Duration timeout);
  // Throws OperationError, naming a switch, if the fabric does not converge.
  void WaitUntilConverged();

  // Returns a switch that lacks a link or a route or still hashes after its start; null if none.
  [[nodiscard]] const SimulatedSwitch* FindUnconvergedSwitch() const;
  // True if no running switch holds a packet.
  [[nodiscard]] bool IsIdle() const;

 private:
  struct DueSwitch {
    SwitchId id;
    TimePoint time;
  };
  struct DueHost {
    HostIndex index;
    TimePoint deadline;
  };

  TimePoint GetNextTime();
  void RunSwitches(TimePoint round_end);
  // With a CpuModel.
  void RunCores();
  Duration StartBatch(SwitchId id) override { return switches_[id].StartBatch(now_); }
  void CompleteBatch(SwitchId id) override;
  // Before a fault or a handover. A batch that has started completes at once.
  void EndQueuedBatch(SwitchId id);
  // For the network model, in simulated_fabric_ideal.cc.
  void RunIdealRound(TimePoint end_time);
  void RunIdealEvents(SwitchId id, TimePoint time, TimePoint round_end);
  [[nodiscard]] std::span<TimePoint> GetHostWakeTimes(SwitchId id);
  [[nodiscard]] TimePoint GetIdealWakeTime(SwitchId id, TimePoint now);

  // Appends to arrivals_ what becomes of the trains that `process` has sent.
  void CarryTrains(SimulatedSwitch& process);
  void DeliverEffects(SimulatedSwitch& process);
  void RunHosts();
  // Runs the hosts of one rack, from due_hosts_[first] on.
  void RunRackHosts(size_t first);
  void WakeRack(SwitchId id);
  void ScheduleSwitch(SwitchId id);
  void ApplySwitchFault(const Fault& fault);

  Topology topology_;
  MachineModel model_;
  Underlay underlay_;
  std::deque<SimulatedSwitch> switches_;
  std::vector<HostLocation> host_locations_;
  WakeQueue switch_queue_;
  WakeQueue host_queue_;
  std::optional<VirtualCores> cores_;
  // In the network model these replace host_queue_, and switch_queue_ includes them.
  std::vector<TimePoint> host_wake_times_;  // By rack and port.
  // The shortest that any link has had.
  Duration min_link_delay_ = Duration::max();
  TimePoint now_;
  HostDriver* hosts_ = nullptr;
  std::function<void(const SimulatedSwitch&)> batch_observer_;
  std::function<void(SwitchId, const Reception&)> reception_observer_;
  ThreadPool thread_pool_;

  // The current round. Hosts are ordered by rack, and rack_starts_ indexes the first of each rack.
  std::vector<DueSwitch> due_switches_;
  std::vector<DatagramTrain> arrivals_;
  std::vector<DueHost> due_hosts_;
  std::vector<size_t> rack_starts_;
};

}  // namespace suvi
