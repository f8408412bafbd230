#pragma once

#include "base/random.h"
#include "core/link/physical_layer.h"
#include "core/switch/switch_output.h"
#include "emulation/shaper.h"
#include "emulation/shared_state.h"

namespace suvi {

// The outgoing direction of a switch's wires: it applies rates, loss and cuts, and records what the
// switch sends as evidence for the checker.
class EmulatedWires : public PhysicalLayer {
 public:
  EmulatedWires(const SwitchConfig& config, SharedState state, SwitchOutput& output, uint64_t seed);

  void BeginBatch(TimePoint now, Duration elapsed);

  [[nodiscard]] PortStatus GetPortStatus(PortIndex port) const override;
  [[nodiscard]] bool IsTransitDrained() const override { return state_.is_drained().Get(); }
  void ObserveDataRecord(Packet& packet) override;
  void SendDatagrams(PortIndex port, const DatagramBatch& batch) override;
  [[nodiscard]] PortStatus GetHostPortStatus(HostPortIndex port) const override;
  size_t WriteFrames(HostPortIndex port, std::span<const iovec> frames) override;

 private:
  [[nodiscard]] Rate GetRate(PortIndex port) const {
    return Rate::FromBitsPerSecond(state_.GetWireControl(port).rate_bps.Get());
  }
  void SampleHeader(const Packet& packet, RoutedRecord record);
  void SendWithLoss(PortIndex port, const DatagramBatch& batch, double loss_fraction);

  const SwitchConfig& config_;
  SharedState state_;
  SwitchOutput& output_;
  Random random_;
  TimePoint now_;
  std::vector<Shaper> link_shapers_;
  std::vector<Shaper> host_shapers_;
  // Sizes that SendDatagrams will add to counters which are being prefetched.
  std::vector<std::pair<RackTraffic*, size_t>> observed_records_;
};

}  // namespace suvi
