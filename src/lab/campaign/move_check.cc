#include "lab/campaign/move_check.h"

#include "core/config/values.h"
#include "core/routing/route_table.h"
#include "lab/campaign/instance_network.h"
#include "lab/campaign/move_hosts.h"
#include "lab/campaign/violation.h"
#include "management/topology/resolve.h"
#include "management/topology/topology_file.h"

namespace suvi {
namespace {

constexpr MachineAddress kFirstMachine = 0x0a000001;
// As for the other variants: the backoff of a retransmission timer after the longest scenario.
constexpr int kProgressTimeoutPeriods = 400;

// What has become of a machine whose switches move.
enum class Loss : uint8_t { kNone, kPause, kPartition, kCrash };

struct Machine {
  // As its last `up` or `apply` has stored it.
  Topology topology;
  TopologyRevision revision;
};

class MoveRun {
 public:
  explicit MoveRun(const Scenario& scenario)
      : choices_(MixBits(scenario.seed + 1)),
        file_(scenario.topology),
        model_(scenario.model),
        network_(scenario.topology, model_, scenario.seed),
        hosts_(scenario.topology, choices_.DrawBits()),
        period_(file_.settings.probe_period.value()) {
    const uint32_t machine_count = choices_.DrawBetween(2, 6);
    for (uint16_t index = 0; TopologySwitch & entry : file_.switches) {
      entry.endpoint = {kFirstMachine + (index < 2 ? index : choices_.DrawBelow(machine_count)),
                        index};
      ++index;
    }
    next_address_ = kFirstMachine + machine_count;
    log_ = FormatTopology(file_);
  }

  void Run() {
    if (file_.switches.size() < 2) return;
    for (const MachineAddress address : ListMachines(file_)) StartMachine(address);
    RunTraffic(choices_.Pick({5, 40}));
    for (uint32_t count = choices_.Pick({1, 1, 2}); count > 0; --count) MoveMachine();
    Heal();
    CheckHealedFabric();
  }

  [[nodiscard]] ScenarioResult GetResult() {
    ScenarioResult result{.sent_count = hosts_.sent_count(),
                          .received_count = hosts_.CountReceivedPackets(),
                          .details = log_};
    for (const SimulatedSwitch& instance : network_.instances()) {
      const SwitchCounters& counters = instance.shared_state().counters();
      result.details += fmt::format(
          "{} on {}: placement {} at {}, {} racks, {} accepted, {} in custody, {} given up\n",
          instance.config().name, FormatIpv4Address(instance.config().endpoint.address),
          counters.placement.Get().generation, FormatIpv4Address(counters.placement.Get().address),
          counters.reachable_rack_count.Get(), counters.accepted.Get(), counters.GetInCustody(),
          counters.dropped.GetTotal() + counters.unconfirmed.GetTotal());
    }
    return result;
  }

 private:
  void Log(std::string_view action, MachineAddress address) {
    log_ += fmt::format("{:.4f} s, before packet {}: {} {}\n",
                        ToSeconds(network_.now().time_since_epoch()), hosts_.sent_count(),
                        FormatIpv4Address(address), action);
  }

  [[nodiscard]] bool IsCurrent(const SimulatedSwitch& instance) {
    const SwitchId id = instance.config().id;
    return network_.FindInstance(id, file_.switches[id].endpoint.address) == &instance;
  }

  [[nodiscard]] std::vector<SimulatedSwitch*> ListInstances(MachineAddress address) {
    std::vector<SimulatedSwitch*> instances;
    for (SimulatedSwitch& instance : network_.instances()) {
      if (instance.config().endpoint.address == address && !removed_instances_.contains(&instance))
        instances.push_back(&instance);
    }
    return instances;
  }

  [[nodiscard]] std::vector<SwitchConfig> MakeConfigs(const Topology& topology) const {
    return MakeSwitchConfigs(topology, {static_cast<uint8_t>(model_.has_fabric_key)});
  }

  void StartSwitch(const SwitchConfig& config, TopologyRevision revision) {
    SimulatedSwitch& instance = network_.StartInstance(config, revision);
    if (config.is_tor()) hosts_.ConnectRack(instance, file_.switches[config.id].move_generation);
  }

  void RemoveInstance(SimulatedSwitch& instance) {
    instance.Kill();
    removed_instances_.insert(&instance);
  }

  // `suvi up` knows of no move, and of a generation only if the file states it.
  void StartMachine(MachineAddress address) {
    Log("starts", address);
    for (SimulatedSwitch* instance : ListInstances(address)) RemoveInstance(*instance);
    Machine& machine =
        machines_[address] = {file_, {choices_.DrawChance(0.5) ? generation_ : 0, generation_ + 1}};
    for (TopologySwitch& entry : machine.topology.switches) entry.move_generation = 0;
    for (const SwitchConfig& config : MakeConfigs(machine.topology)) {
      if (config.endpoint.address == address) StartSwitch(config, machine.revision);
    }
  }

  // The steps of a Rollout, before it publishes the revision.
  void ConfigureMachine(MachineAddress address, const Topology& topology) {
    for (const SwitchConfig& config : MakeConfigs(topology)) {
      SimulatedSwitch* instance = network_.FindInstance(config.id, address);
      if (instance != nullptr && removed_instances_.contains(instance)) instance = nullptr;
      if (config.endpoint.address != address) {
        if (instance != nullptr) RemoveInstance(*instance);
        continue;
      }
      if (instance == nullptr) {
        StartSwitch(config, machines_.at(address).revision);
        continue;
      }
      bool needs_handover = false;
      for (size_t port = 0; port < config.ports.size(); ++port)
        needs_handover |= config.IsRemote(port) != instance->config().IsRemote(port);
      needs_handover ? instance->Reconfigure(network_.now(), config)
                     : instance->UpdateConfig(config);
      RunTraffic(choices_.Pick({0, 0, 1, 4}));
    }
  }

  void ApplyFile(MachineAddress address) {
    Machine& machine = machines_.at(address);
    Topology target = file_;
    for (size_t id = 0; id < target.switches.size(); ++id) {
      const TopologySwitch& running = machine.topology.switches[id];
      const bool moves = running.endpoint != target.switches[id].endpoint;
      target.switches[id].move_generation = moves ? generation_ : running.move_generation;
    }
    if (choices_.DrawChance(0.1)) {
      Log("begins to apply the file, and rolls back", address);
      ConfigureMachine(address, target);
      ConfigureMachine(address, machine.topology);
      RunTraffic(choices_.Pick({0, 10}));
    }
    Log("begins to apply the file", address);
    ConfigureMachine(address, target);
    machine = {target, {generation_, generation_ + 1}};
    for (SimulatedSwitch* instance : ListInstances(address))
      instance->shared_state().counters().topology_revision.Configure(machine.revision);
    Log("has applied the file", address);
  }

  void SetLost(MachineAddress address, Loss loss, bool is_lost) {
    Log(is_lost ? fmt::format("is lost in way {}", fmt::underlying(loss)) : "returns", address);
    if (loss == Loss::kPartition)
      network_.SetPartition(is_lost ? std::set{address} : std::set<MachineAddress>());
    for (SimulatedSwitch* instance : ListInstances(address)) {
      if (loss == Loss::kPause) instance->SetPaused(is_lost);
      if (loss == Loss::kCrash) is_lost ? instance->Kill() : instance->Start(network_.now());
    }
  }

  MachineAddress PickMachine(const std::vector<MachineAddress>& machines) {
    return machines[choices_.DrawBelow(machines.size())];
  }

  void DisturbMachines() {
    const std::vector<MachineAddress> machines = ListMachines(file_);
    std::set<MachineAddress> side;
    if (choices_.DrawChance(0.5)) {
      for (const auto& [address, machine] : machines_) {
        if (choices_.DrawChance(0.4)) Log("is separated", *side.insert(address).first);
      }
      return network_.SetPartition(side);
    }
    const MachineAddress address = PickMachine(machines);
    Log("restarts switches", address);
    for (SimulatedSwitch* instance : ListInstances(address)) {
      if (instance->state() != ProcessState::kRunning || choices_.DrawChance(0.3)) continue;
      instance->Kill();
      instance->Start(network_.now());
    }
  }

  void MoveMachine() {
    std::vector<MachineAddress> survivors = ListMachines(file_);
    const MachineAddress lost = PickMachine(survivors);
    std::erase(survivors, lost);
    const Loss loss = choices_.Pick({Loss::kNone, Loss::kPause, Loss::kPartition, Loss::kCrash});
    SetLost(lost, loss, true);
    RunTraffic(choices_.Pick({0, 3, 20, 60}));

    std::vector<std::function<void()>> steps;
    std::vector<MachineAddress> destinations = survivors;
    if (survivors.empty() || choices_.DrawChance(0.7)) {
      const bool reuses_machine = last_lost_machine_ && choices_.DrawChance(0.3);
      destinations = {reuses_machine ? *last_lost_machine_ : next_address_++};
      // A machine that was replaced is stopped before it gets switches again.
      for (SimulatedSwitch* instance : ListInstances(destinations[0])) RemoveInstance(*instance);
      steps.emplace_back([this, spare = destinations[0]] { StartMachine(spare); });
    }
    last_lost_machine_ = lost;
    ++generation_;
    for (TopologySwitch& entry : file_.switches) {
      if (entry.endpoint.address != lost) continue;
      entry.endpoint.address = PickMachine(destinations);
      entry.move_generation = generation_;
    }
    for (const MachineAddress address : survivors)
      steps.emplace_back([this, address] { ApplyFile(address); });
    steps.emplace_back([&] { SetLost(lost, loss, false); });
    for (uint32_t count = choices_.Pick({0, 1, 3}); count > 0; --count)
      steps.emplace_back([this] { DisturbMachines(); });
    while (!steps.empty()) {
      const auto step = steps.begin() + choices_.DrawBelow(steps.size());
      (*step)();
      steps.erase(step);
      RunTraffic(choices_.Pick({0, 1, 5, 20}));
    }
  }

  // A ToR's own file outlasts its process, unlike its map.
  void RecordKnownMoves() {
    for (const SimulatedSwitch& tor : network_.instances()) {
      if (!tor.config().is_tor() || tor.state() != ProcessState::kRunning) continue;
      const FabricMap& map = tor.core().routes().map();
      const uint32_t generation = map.nodes()[map.own_index()].revision.generation;
      for (const auto& [label, placement] : tor.config().moves) {
        if (label < kMaxRackCount && placement.generation <= generation)
          hosts_.RecordKnownMove(tor, label, placement.generation, network_.now());
      }
    }
  }

  void RunTraffic(int period_count) { RunHosts(period_count, send_probability_); }

  void RunHosts(int period_count, double probability) {
    for (int step = 0; step < 2 * period_count; ++step) {
      RecordKnownMoves();
      hosts_.RunHosts(network_.now(), probability, [&](const SimulatedSwitch& tor) {
        return !removed_instances_.contains(&tor);
      });
      network_.RunFor(period_ / 2);
    }
  }

  void Heal() {
    network_.SetPartition({});
    model_.loss_probability = model_.duplication_probability = model_.delay_probability =
        model_.stall_probability = 0;
    model_.socket_buffer_bytes.reset();
  }

  // Runs until `find_problem` returns an empty text. Each delivery restarts the timeout.
  void WaitUntilNoProblem(const std::function<std::string()>& find_problem) {
    size_t received_count = 0;
    for (int idle_periods = 0;; idle_periods += 4) {
      RunHosts(4, 0);
      const std::string problem = find_problem();
      if (problem.empty()) return;
      if (const size_t count = hosts_.CountReceivedPackets();
          std::exchange(received_count, count) != count)
        idle_periods = 0;
      Require(idle_periods < kProgressTimeoutPeriods, "on the healed fabric, {}", problem);
    }
  }

  [[nodiscard]] std::string FindUnsettledInstance() {
    for (const SimulatedSwitch& instance : network_.instances()) {
      if (removed_instances_.contains(&instance)) continue;
      const SwitchConfig& config = instance.config();
      const SwitchCounters& counters = instance.shared_state().counters();
      const FabricMap& map = instance.core().routes().map();
      const auto describe = [&](std::string_view problem) {
        return fmt::format("{} on {} {}", config.name, FormatIpv4Address(config.endpoint.address),
                           problem);
      };
      if (!IsCurrent(instance)) {
        if (!map.is_fenced() && MustBeFenced(config)) return describe("is not fenced");
        continue;
      }
      if (map.is_fenced() || map.is_contested()) return describe("is fenced or contested");
      if (counters.reachable_rack_count.Get() != config.addresses.rack_count())
        return describe("lacks a route");
      if (counters.GetInCustody() > 0) return describe("holds packets");
      for (size_t port = 0; port < config.ports.size(); ++port) {
        if (counters.links[port].is_up.Get() == 0 || map.IsLinkFenced(port))
          return describe("lacks a link");
      }
    }
    return "";
  }

  // An old instance sends hellos once its sessions have expired, and a neighbor that has applied
  // its move answers them.
  [[nodiscard]] bool MustBeFenced(const SwitchConfig& config) {
    return CanTimeOut() && std::ranges::any_of(config.ports, [&](const PortConfig& link) {
             const SimulatedSwitch* neighbor =
                 network_.FindInstance(link.neighbor, link.neighbor_endpoint.address);
             return neighbor != nullptr && IsCurrent(*neighbor) &&
                    std::ranges::count(neighbor->config().moves, config.label, &SwitchMove::label) >
                        0;
           });
  }

  [[nodiscard]] bool CanTimeOut() const {
    return file_.settings.hold_timeout < std::chrono::seconds(10);
  }

  void CheckHealedFabric() {
    // Datagrams that the underlay still delays, and stalls that have begun.
    RunHosts(static_cast<int>(std::max(model_.max_delay, model_.max_stall) / period_), 0);
    WaitUntilNoProblem([&] { return FindUnsettledInstance(); });
    const size_t first_id = hosts_.sent_count();
    RunHosts(10, 0.5);
    WaitUntilNoProblem([&] {
      const std::string packet = hosts_.FindMissingPacket(
          first_id, [&](const SimulatedSwitch& tor, RackId /*rack*/) { return IsCurrent(tor); });
      return packet.empty() ? packet : packet + " does not arrive";
    });
    const std::string packet =
        hosts_.FindMissingPacket(0, [&](const SimulatedSwitch& tor, RackId rack) {
          return !CanTimeOut() && file_.switches[tor.config().id].move_generation == 0 &&
                 file_.switches[rack].move_generation == 0;
        });
    Require(packet.empty(), "lost between racks that have not moved: {}", packet);
    // The hosts read what the last batches have written.
    hosts_.RunHosts(network_.now(), 0, [](const SimulatedSwitch& /*tor*/) { return false; });
    hosts_.CheckCounters();
  }

  Choices choices_;
  // The newest file, with the true generation of each move.
  Topology file_;
  uint32_t generation_ = 0;
  MachineModel model_;
  InstanceNetwork network_;
  MoveHosts hosts_;
  Duration period_;
  double send_probability_ = choices_.Pick({0.05, 0.3, 1.0});
  std::map<MachineAddress, Machine> machines_;
  MachineAddress next_address_ = 0;
  std::optional<MachineAddress> last_lost_machine_;
  // Those that `apply` or `down` has stopped.
  std::set<const SimulatedSwitch*> removed_instances_;
  std::string log_;
};

}  // namespace

ScenarioResult RunMoves(const Scenario& scenario) {
  MoveRun run(scenario);
  std::optional<std::string> violation;
  try {
    run.Run();
  } catch (const Violation& error) {
    violation = error.what();
  }
  ScenarioResult result = run.GetResult();
  result.violation = violation;
  return result;
}

}  // namespace suvi
