// The network between the sockets of a simulated fabric, as its MachineModel describes it.
#pragma once

#include <functional>

#include "lab/sim/underlay_delay.h"
#include "lab/sim/underlay_queues.h"

namespace suvi {

// Consecutive datagrams on their way to `port` of `destination`, laid out as in DatagramBatch.
struct DatagramTrain {
  template <typename Visitor>
  void ForEachDatagram(Visitor visit) const {
    for (Bytes rest = bytes; !rest.empty();) {
      const size_t size = std::min(datagram_size, rest.size());
      visit(rest.first(size));
      rest = rest.subspan(size);
    }
  }

  TimePoint arrival_time;
  SwitchId destination = 0;
  PortIndex port = 0;
  size_t datagram_size = 0;
  std::vector<uint8_t> bytes;
  bool is_deferrable = false;
  // Damaged, repeated or overtaken on its way, so no sign that its sender is alive.
  bool is_impaired = false;
};

// Gets a train of one datagram. It may change or delay the datagram, or clear the bytes to lose it.
using DatagramFilter = std::function<void(DatagramTrain&)>;

// Returns a time that is log-uniform from maximum / 1,000 to `maximum`.
Duration DrawLogUniform(Random& random, Duration maximum);

class Underlay {
 public:
  // `topology` and `model` must outlive the underlay, and `model` may change.
  Underlay(const Topology& topology, const MachineModel& model, uint64_t seed);

  void SetFilter(DatagramFilter filter) { filter_ = std::move(filter); }
  // Appends to `arrivals` what becomes of `train`. Trains must come in order of arrival_time.
  void Carry(SwitchId source, DatagramTrain train, std::vector<DatagramTrain>& arrivals);

 private:
  // Returns false if the train is lost.
  bool ApplyLimits(SwitchId source, TimePoint send_time, DatagramTrain& train);
  void ApplyDelayProfile(SwitchId source, DatagramTrain& train);
  void CarryDatagram(DatagramTrain datagram, std::vector<DatagramTrain>& arrivals);

  const Topology& topology_;
  const MachineModel& model_;
  Random random_;
  DatagramFilter filter_;
  UnderlayQueues queues_;
  // Exists while the model has a delay profile.
  std::optional<UnderlayDelay> delay_;
};

}  // namespace suvi
