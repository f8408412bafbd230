// Measures what the network between machines adds to the emulated links. A wire's losses are the
// gaps in its datagrams' sequences, which the probes from its far end report.
#pragma once

#include <map>

#include "lab/check/watched_fabric.h"

namespace suvi {

class UnderlayMonitor {
 public:
  explicit UnderlayMonitor(const WatchedFabric& fabric);

  // Call this once in each bin of kBinPeriods.
  void Poll(const FabricState& state, Duration now);
  // See EvidenceCollector::RecordActivity.
  void RecordActivity() { active_sums_ = sums_; }
  // Needs the `remote_silences` and the `machines` of `evidence`.
  void Finish(FabricEvidence& evidence) const;

 private:
  struct Totals {
    void Add(const Totals& other, double factor = 1);
    [[nodiscard]] UnderlayPeer ComputeMeans() const;

    double echo_count = 0;
    double delay_ns = 0;
    double sent_datagrams = 0;
    double lost_datagrams = 0;
    // The time that the other fields cover, summed over the wires.
    double wire_seconds = 0;
  };
  struct RemoteWire {
    WireIndex wire = 0;
    // At the polls of the last balance window, oldest first.
    std::vector<Totals> readings;
    // Until then, the reported losses can be those of a logged fault.
    Duration fault_end{};
    std::vector<LossyInterval> lossy_intervals;
    // At the beginning of the last of them.
    Totals first_lossy_reading;
    // On the opposite wire, until the last poll.
    uint64_t arrival_count = 0;
  };
  using MachinePair = std::pair<MachineAddress, MachineAddress>;
  struct Sums {
    Duration end{};
    std::map<MachinePair, Totals> pairs;
  };

  [[nodiscard]] Totals ReadTotals(WireIndex wire, Duration now) const;
  [[nodiscard]] MachinePair GetMachinePair(WireIndex wire) const;

  const WatchedFabric& fabric_;
  std::vector<RemoteWire> wires_;
  ArrivalLog arrivals_;
  Sums sums_;
  std::optional<Sums> active_sums_;
};

}  // namespace suvi
