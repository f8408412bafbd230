#include "lab/campaign/instance_network.h"

#include <utility>

#include "core/link/link_terms.h"

namespace suvi {
namespace {

PortIndex FindPort(const SwitchConfig& config, SwitchId neighbor) {
  return std::ranges::find(config.ports, neighbor, &PortConfig::neighbor) - config.ports.begin();
}

}  // namespace

SimulatedSwitch* InstanceNetwork::FindInstance(SwitchId id, MachineAddress machine) {
  const auto instance =
      std::find_if(instances_.rbegin(), instances_.rend(), [&](const auto& entry) {
        return entry.config().id == id && entry.config().endpoint.address == machine;
      });
  return instance == instances_.rend() ? nullptr : &*instance;
}

SimulatedSwitch& InstanceNetwork::StartInstance(const SwitchConfig& config,
                                                TopologyRevision revision) {
  SimulatedSwitch& instance = instances_.emplace_back(config, model_, random_());
  instance.shared_state().counters().topology_revision.Configure(revision);
  instance.Start(now_);
  return instance;
}

void InstanceNetwork::RunFor(Duration duration) {
  const TimePoint end_time = now_ + duration;
  std::vector<std::pair<TimePoint, SimulatedSwitch*>> wake_times;
  for (SimulatedSwitch& instance : instances_)
    wake_times.emplace_back(instance.GetWakeTime(now_), &instance);
  const auto schedule = [&](SimulatedSwitch* instance) {
    if (instance == nullptr) return;
    std::ranges::find_if(wake_times, [&](const auto& entry) {
      return entry.second == instance;
    })->first = instance->GetWakeTime(now_);
  };
  std::vector<DatagramTrain> arrivals;
  while (true) {
    const auto [time, instance] =
        std::ranges::min(wake_times, {}, [](const auto& entry) { return entry.first; });
    if (time >= end_time) break;
    now_ = time;
    instance->RunBatch(now_);
    for (DatagramTrain& train : std::exchange(instance->effects(), {}).trains)
      underlay_.Carry(instance->config().id, std::move(train), arrivals);
    for (DatagramTrain& train : arrivals) schedule(DeliverTrain(*instance, std::move(train)));
    arrivals.clear();
    schedule(instance);
  }
  now_ = end_time;
}

SimulatedSwitch* InstanceNetwork::DeliverTrain(SimulatedSwitch& source, DatagramTrain train) {
  const SwitchConfig& config = source.config();
  const PortIndex source_port = FindPort(config, train.destination);
  const MachineAddress machine = config.ports[source_port].neighbor_endpoint.address;
  SimulatedSwitch* destination = FindInstance(train.destination, machine);
  if (destination == nullptr || destination->state() == ProcessState::kDead ||
      separated_machines_.contains(machine) !=
          separated_machines_.contains(config.endpoint.address)) {
    return nullptr;
  }
  if (destination->config().ports[train.port].neighbor_endpoint == config.endpoint) {
    destination->Receive(std::move(train));
    return destination;
  }
  if (destination->state() == ProcessState::kPaused) return nullptr;
  // As SwitchDriver answers a datagram from an unknown source.
  auto notice = BuildMoveNotice(
      destination->config(), destination->shared_state().counters().topology_revision,
      Bytes(train.bytes).first(std::min(train.datagram_size, train.bytes.size())),
      config.endpoint.address);
  if (!notice) return nullptr;
  source.Receive({train.arrival_time + model_.datagram_latency, config.id, source_port,
                  notice->size(), std::move(*notice)});
  return &source;
}

}  // namespace suvi
