#include "lab/sim/underlay.h"

#include <cmath>

namespace suvi {

Duration DrawLogUniform(Random& random, Duration maximum) {
  return std::chrono::duration_cast<Duration>(maximum * std::pow(1e-3, random.DrawFraction()));
}

Underlay::Underlay(const Topology& topology, const MachineModel& model, uint64_t seed)
    : topology_(topology), model_(model), random_(seed) {}

void Underlay::Carry(SwitchId source, DatagramTrain train, std::vector<DatagramTrain>& arrivals) {
  const TimePoint send_time = train.arrival_time;
  ApplyDelayProfile(source, train);
  if (!ApplyLimits(source, send_time, train)) return;
  if (!filter_ &&
      model_.loss_probability + model_.duplication_probability + model_.delay_probability == 0) {
    arrivals.push_back(std::move(train));
    return;
  }
  train.ForEachDatagram([&](Bytes bytes) {
    CarryDatagram({train.arrival_time,
                   train.destination,
                   train.port,
                   bytes.size(),
                   {bytes.begin(), bytes.end()},
                   train.is_deferrable},
                  arrivals);
  });
}

bool Underlay::ApplyLimits(SwitchId source, TimePoint send_time, DatagramTrain& train) {
  if (!model_.underlay_limits) return true;
  const MachineAddress sender = topology_.switches[source].endpoint.address;
  const MachineAddress receiver = topology_.switches[train.destination].endpoint.address;
  if (sender == receiver) return true;
  const size_t size = train.bytes.size();
  const std::optional<TimePoint> end_time =
      queues_.Enqueue(*model_.underlay_limits, sender, receiver, send_time, size,
                      (size + train.datagram_size - 1) / train.datagram_size);
  if (end_time) train.arrival_time = std::max(train.arrival_time, *end_time);
  return end_time.has_value();
}

void Underlay::ApplyDelayProfile(SwitchId source, DatagramTrain& train) {
  if (!model_.underlay_delay) {
    delay_.reset();
    return;
  }
  if (!delay_) delay_.emplace(topology_, *model_.underlay_delay, random_());
  train.arrival_time = delay_->GetArrivalTime(source, train.destination, train.arrival_time);
}

void Underlay::CarryDatagram(DatagramTrain datagram, std::vector<DatagramTrain>& arrivals) {
  if (filter_) filter_(datagram);
  datagram.datagram_size = datagram.bytes.size();
  if (datagram.bytes.empty() || random_.DrawFraction() < model_.loss_probability) return;
  if (random_.DrawFraction() < model_.duplication_probability) {
    arrivals.push_back(datagram);
    arrivals.back().is_impaired = true;
    arrivals.back().arrival_time += DrawLogUniform(random_, model_.max_delay);
  }
  if (random_.DrawFraction() < model_.delay_probability) {
    datagram.is_impaired = true;
    datagram.arrival_time += DrawLogUniform(random_, model_.max_delay);
  }
  arrivals.push_back(std::move(datagram));
}

}  // namespace suvi
