#pragma once

#include "base/random.h"
#include "core/switch/host_links.h"
#include "core/switch/switch_output.h"
#include "emulation/deferred_records.h"
#include "emulation/shared_state.h"
#include "emulation/wait_recorder.h"
#include "emulation/wire_recorder.h"
#include "emulation/wire_timing.h"
#include "scheduler/delivery_pacer.h"
#include "scheduler/switch_scheduler.h"

namespace suvi {

// The outgoing direction of a switch's wires: it applies rates, loss and cuts, and records what the
// switch sends as evidence for the checker.
class EmulatedWires final : public LinkPorts, public HostLinks {
 public:
  EmulatedWires(const SwitchConfig& config, SharedState state, SwitchOutput& output,
                SwitchScheduler& scheduler, uint64_t seed);

  void BeginBatch(TimePoint now, Duration elapsed, const SwitchLimits& limits);
  [[nodiscard]] WireTiming& timing() { return timing_; }
  [[nodiscard]] WireRecorder& recorder() { return recorder_; }
  [[nodiscard]] WaitRecorder& waits() { return waits_; }
  // What DeferRecord holds.
  [[nodiscard]] DeferredRecords& deferred_records() { return deferred_records_; }

  [[nodiscard]] PortStatus GetPortStatus(PortIndex port) const override;
  [[nodiscard]] Duration GetBatchingWait(PortIndex port, Duration round_trip,
                                         bool is_probe_due) override;
  [[nodiscard]] bool IsLinkClosed(PortIndex port) override {
    const WireControl& control = state_.GetWireControl(port);
    return control.is_outgoing_cut.Get() || control.is_incoming_cut.Get() ||
           output_.IsNeighborGone(port);
  }
  void PrefetchSendState(PortIndex port) const override;
  void ScheduleRecord(PortIndex port, Packet& packet) override;
  void ScheduleAck(PortIndex port, MutableBytes record, TimePoint ready_time) override {
    timing_.ScheduleAck(port, record, ready_time);
  }
  void HoldRecord(PortIndex port, Bytes record, TimePoint ready_time) override;
  void ObserveRecord(PortIndex port, bool is_outgoing, Bytes record) override;
  void SendDatagrams(PortIndex port, const DatagramBatch& batch) override;

  bool DeferRecord(RoutedRecord record, TimePoint ready_time, PacketPool& pool) override;
  TimePoint ScheduleFrame(HostPortIndex port, size_t frame_size, TimePoint ready_time) override {
    return timing_.ScheduleHostOutput(port, frame_size, ready_time);
  }
  [[nodiscard]] PortStatus GetHostPortStatus(HostPortIndex port) const override;
  size_t WriteFrames(HostPortIndex port, std::span<const iovec> frames) override;

 private:
  void CountDataRecord(PortIndex port, const Packet& packet);
  [[gnu::noinline]] void SampleHeader(const Packet& packet, RoutedRecord record);
  void SendWithLoss(PortIndex port, const DatagramBatch& batch, double loss_fraction);

  const SwitchConfig& config_;
  SharedState state_;
  SwitchOutput& output_;
  SwitchScheduler& scheduler_;
  Random random_;
  TimePoint now_;
  // To all hosts, in this batch.
  size_t host_output_size_ = 0;
  WireTiming timing_;
  WireRecorder recorder_;
  WaitRecorder waits_;
  DeferredRecords deferred_records_;
  // By host port.
  std::vector<DeliveryPacer> delivery_pacers_{config_.host_ports.size()};
  // SendDatagrams sets them, after they have been prefetched.
  std::vector<RackSendTime*> due_send_times_;
};

}  // namespace suvi
