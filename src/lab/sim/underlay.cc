#include "lab/sim/underlay.h"

#include <cmath>

namespace suvi {

Duration DrawLogUniform(Random& random, Duration maximum) {
  return std::chrono::duration_cast<Duration>(maximum * std::pow(1e-3, random.DrawFraction()));
}

Underlay::Underlay(const Topology& topology, const MachineModel& model, uint64_t seed)
    : topology_(topology), model_(model), random_(seed) {}

void Underlay::Carry(SwitchId source, DatagramTrain train, std::vector<DatagramTrain>& arrivals) {
  ApplyDelayProfile(source, train);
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
