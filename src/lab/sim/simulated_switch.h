#pragma once

#include <deque>
#include <memory>

#include "base/memory_map.h"
#include "base/random.h"
#include "core/custody/anonymous_custody_memory.h"
#include "emulation/emulated_switch.h"
#include "lab/sim/simulated_heartbeat.h"
#include "lab/sim/stream_pipe.h"
#include "lab/sim/underlay.h"

namespace suvi {

// A train as its destination read it.
struct Reception {
  PortIndex port = 0;
  TimePoint arrival_time;
  // False for an impaired train, and for a hello, which the destination cannot tell from a replay.
  bool proves_liveness = false;
};

// What one batch leaves for other actors.
struct BatchEffects {
  std::vector<Reception> receptions;
  std::vector<DatagramTrain> trains;
  // Hosts whose connection became readable or writable.
  std::vector<HostIndex> woken_hosts;
  // False if only the heartbeat ran.
  bool has_batch = false;
};

// In the network model a train waits out its link's delay before it reaches an inbox, which saves
// the wire a wake-up and a copy. Returns that delay, and zero in other models.
inline Duration GetElapsedWireDelay(const MachineModel& model, SharedState state, PortIndex port) {
  return model.is_ideal ? Duration(state.GetWireControl(port).delay_ns.Get()) : Duration();
}

enum class ProcessState : uint8_t { kDead, kRunning, kPaused };

// One switch process in virtual time: an EmulatedSwitch, its socket buffers and its host
// connections. It touches no other switch's memory. All times are the fabric's, not the switch's.
class SimulatedSwitch : private SwitchOutput {
 public:
  // The process starts dead. `model` must outlive it, and may change.
  SimulatedSwitch(SwitchConfig config, const MachineModel& model, uint64_t seed);

  // `is_dead` stands for the kernel, which knows whether a switch of its machine has a process.
  void SetProcessTable(std::function<bool(SwitchId)> is_dead) { is_dead_ = std::move(is_dead); }

  [[nodiscard]] const SwitchConfig& config() const { return config_; }
  [[nodiscard]] SharedState shared_state() const { return shared_state_; }
  [[nodiscard]] ProcessState state() const { return state_; }
  [[nodiscard]] Duration clock_offset() const { return clock_offset_; }
  // The process must not be dead.
  [[nodiscard]] const EmulatedSwitch& core() const { return *core_; }
  [[nodiscard]] QueryRelay& queries() { return core_->queries(); }

  // For both, the process must be dead.
  void Start(TimePoint now);
  void Wipe() {
    custody_memory_.reset();
    shared_state_.counters().ResetLinkSilences();
  }
  void Kill();
  // Lets a ToR die within a batch or a start, at the `step_count`th point from now at which the
  // order of its stores matters. Zero cancels that, and so does the death of the process.
  void ScheduleKill(size_t step_count) { steps_until_kill_ = step_count; }
  // For a ToR that has started since its last wipe.
  [[nodiscard]] MutableBytes GetCustodyBytes() const { return custody_memory_->GetUsedBytes(); }
  // Checks the state and, if `is_committed`, replaces the process by a successor.
  // A successor of a paused process is paused. Has no effect on a dead process.
  void HandOver(TimePoint now, bool is_committed);
  // A handover to a successor with `config`, which has no more host ports, links or racks than
  // the first configuration. Datagrams on their way here are lost. Throws OperationError,
  // and changes nothing, if the state does not fit `config`.
  void Reconfigure(TimePoint now, SwitchConfig config);
  // The same for a change of live fields, which a process that is not dead takes itself.
  void UpdateConfig(SwitchConfig config);
  // Has no effect on a dead process.
  void SetPaused(bool is_paused);

  // While set, what this switch sends wakes no neighbor unless it has a routed record.
  void SetProbesDeferred(bool is_deferred) { defers_probes_ = is_deferred; }

  // Queues `train` unless the socket buffer is full.
  void Receive(DatagramTrain train);
  // Returns null if there is no such port. The listener stays open while the process is dead.
  std::shared_ptr<SimulatedConnection> AcceptConnection(HostPortIndex port);
  // Notes that a host wrote to, read from or closed its connection to `port`.
  void NoticeHostActivity(HostPortIndex port, TimePoint now);

  // Returns when the next batch or heartbeat is due, no earlier than `now`; kNever unless the
  // process runs.
  [[nodiscard]] TimePoint GetWakeTime(TimePoint now) const;
  // Runs the heartbeat and the batch, as far as they are due.
  void RunBatch(TimePoint now);
  // The caller takes these after each batch.
  BatchEffects& effects() { return effects_; }

  // With a CpuModel, these replace RunBatch. The heartbeat never waits, and returns its CPU time. A
  // batch that is due waits for a core, does all its work at its start, and has its effects when it
  // has had the CPU time that StartBatch returned. CompleteBatch also cancels a batch that has not
  // started.
  Duration RunHeartbeatIfDue(TimePoint now);
  bool QueueBatchIfDue(TimePoint now);
  Duration StartBatch(TimePoint now);
  void CompleteBatch(TimePoint now);
  [[nodiscard]] bool has_queued_batch() const { return queue_time_.has_value(); }
  // Routed records of any type that links have sent, over all starts. Complete only with a
  // CpuModel.
  [[nodiscard]] uint64_t sent_record_count() const { return sent_record_count_; }

 private:
  struct HostPort {
    // The oldest is read to its end first, while output goes to the newest.
    std::deque<std::shared_ptr<SimulatedConnection>> connections;
    // A host has connected since the last batch.
    bool has_new_connection = false;
    // The connection that the core knows of; null while it considers the host disconnected.
    std::shared_ptr<SimulatedConnection> output;
    // Of the frame that `output` has refused, or 0. As on a socket, no write ends within a frame.
    size_t blocked_size = 0;
    // While the core handles the first frame of the oldest connection: rx_frames before that.
    std::optional<uint64_t> handled_frame_index;
    TrafficClass handled_class = kDefaultClass;
    // Chooses among the pipes of a connection.
    ClassScheduler scheduler;

    [[nodiscard]] bool CanResumeWrite() const {
      return blocked_size > 0 && output->to_host.CanWrite(blocked_size);
    }
    [[nodiscard]] std::shared_ptr<SimulatedConnection> FindOpenConnection() const {
      return connections.empty() || connections.back()->is_closed ? nullptr : connections.back();
    }
  };

  void SendDatagrams(PortIndex port, const DatagramBatch& batch) override;
  [[nodiscard]] bool IsNeighborGone(PortIndex port) override {
    return !config_.IsRemote(port) && is_dead_ && is_dead_(config_.ports[port].neighbor);
  }
  size_t WriteFrames(HostPortIndex port, std::span<const iovec> frames) override;
  [[nodiscard]] bool IsCapturing() const override { return model_.cpu || defers_probes_; }
  void CaptureRecord(PortIndex port, bool is_outgoing, Bytes record) override;

  InheritedState PrepareHandover(const SwitchConfig& config);
  void PrepareCustodyMemory();
  void CreateCore(TimePoint now, InheritedState inherited_state);
  // Runs `work`, which ends early if the scheduled kill comes.
  template <typename Work>
  void RunUntilKilled(Work work);
  void CountStep();
  [[nodiscard]] TimePoint GetBatchTime(TimePoint now) const;
  [[nodiscard]] TimePoint GetHeartbeatTime(TimePoint now) const;
  void RunKillableBatch(TimePoint now);
  void RunCoreBatch(TimePoint now);
  void ResetHostPorts(size_t first_port);
  void ReadDatagrams();
  void UpdateOutputConnection(HostPortIndex port);
  // Returns the classes of `connection` whose next frames the core takes now.
  [[nodiscard]] ClassSet GetReadyClasses(HostPortIndex port,
                                         const SimulatedConnection& connection) const;
  // How many of the first frames of `pipe` the core takes as one.
  size_t CountNextFrames(HostPortIndex port, const StreamPipe& pipe);
  void ReadHostPort(HostPortIndex port);
  [[nodiscard]] bool IsHostPortReady(HostPortIndex port) const;
  void WakeHost(HostPortIndex port);
  DatagramTrain PopTrain();

  SwitchConfig config_;
  const MachineModel& model_;
  std::function<bool(SwitchId)> is_dead_;
  Random random_;
  MemoryMap memory_;
  SharedState shared_state_;
  std::unique_ptr<AnonymousCustodyMemory> custody_memory_;
  WriteProgress write_progress_;
  size_t steps_until_kill_ = 0;
  // Both are null while the process is dead.
  std::unique_ptr<SimulatedHeartbeat> heartbeat_;
  std::unique_ptr<EmulatedSwitch> core_;
  ProcessState state_ = ProcessState::kDead;
  Duration clock_offset_{};

  std::deque<DatagramTrain> inbox_;   // By arrival time.
  std::vector<size_t> unread_bytes_;  // By PortIndex.
  // By PortIndex, in the network model. A wire keeps its order when its delay shrinks.
  std::vector<TimePoint> last_arrival_times_;
  std::vector<HostPort> host_ports_;

  TimePoint now_;
  TimePoint deadline_;
  TimePoint earliest_batch_time_;
  // In the network model; see emulation/ideal_driver.h.
  Duration ideal_spacing_{};
  TimePoint paced_time_;
  Duration wake_jitter_{};
  Duration stall_duration_{};
  TimePoint stall_end_time_;
  BatchEffects effects_;

  std::optional<TimePoint> queue_time_;
  BatchWork work_;
  // Of the batch that has started and is not complete.
  BatchEffects pending_effects_;
  uint64_t sent_record_count_ = 0;
  bool defers_probes_ = false;
  // sent_record_count_ at the previous SendDatagrams.
  uint64_t previous_record_count_ = 0;
};

}  // namespace suvi
