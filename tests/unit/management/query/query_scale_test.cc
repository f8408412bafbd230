// Queries on fabrics that are too large for whole simulated switches: only the relays and the
// links' query queues run, in batches of half a probe period.
#include <gtest/gtest.h>

#include "core/link/query_queue.h"
#include "core/switch/query_relay.h"
#include "management/query/query_exchange.h"
#include "management/topology/clos.h"

namespace suvi {
namespace {

using std::chrono_literals::operator""ms;

// What a snapshot takes under load, for the switch and for each of its ports.
constexpr size_t kBaseAnswerSize = 300;
constexpr size_t kPortAnswerSize = 50;

struct RelayNetwork {
  struct Node : QueryLinks {
    Node(RelayNetwork& owner, SwitchId switch_id)
        : network(owner), id(switch_id), relay(owner.labels.GetLabel(id), *this) {}

    bool SendQueryRecord(SwitchLabel label, Bytes record) override {
      const SwitchId neighbor = network.labels.FindSwitch(label).value();
      if (network.IsLinkDown(id, neighbor)) return false;
      queues[neighbor].Push(record);
      return true;
    }
    [[nodiscard]] std::vector<SwitchLabel> ListDownNeighbors() const override {
      std::vector<SwitchLabel> down_labels;
      for (size_t port = 0; port < network.topology.switches[id].links.size(); ++port) {
        const SwitchId neighbor = GetNeighbor(network.topology, id, port);
        if (network.IsLinkDown(id, neighbor))
          down_labels.push_back(network.labels.GetLabel(neighbor));
      }
      return down_labels;
    }

    RelayNetwork& network;
    SwitchId id;
    QueryRelay relay;
    std::map<SwitchId, QueryQueue> queues;
  };

  // Switch N is on machine N modulo `machine_count`. The command runs on the first, and the last is
  // dead.
  RelayNetwork(const ClosShape& shape, Duration probe_period, size_t machine_count)
      : topology(BuildClos(shape)), labels(topology), dead_machine(machine_count - 1) {
    topology.settings.probe_period = probe_period;
    for (size_t id = 0; id < topology.switches.size(); ++id) {
      topology.switches[id].endpoint.address = id % machine_count;
      nodes.emplace_back(*this, id);
    }
  }

  [[nodiscard]] bool IsDead(SwitchId id) const {
    return topology.switches[id].endpoint.address == dead_machine;
  }

  [[nodiscard]] bool IsLinkDown(SwitchId id, SwitchId neighbor) const {
    const auto [low, high] = std::minmax(topology.switches[id].endpoint.address,
                                         topology.switches[neighbor].endpoint.address);
    return IsDead(neighbor) || (now < join_time && low == 0 && high > 1);
  }

  void RunBatches(QueryExchange& exchange, double load, double loss_fraction) {
    std::vector<std::pair<SwitchId, std::vector<uint8_t>>> records;
    const Duration interval = *topology.settings.probe_period / 2;
    for (Node& node : nodes) {
      const size_t size =
          kBaseAnswerSize + kPortAnswerSize * topology.switches[node.id].port_count();
      node.relay.Serve(
          now, [&](Bytes) { return std::vector<uint8_t>(size); },
          [&](uint32_t, Bytes record) { exchange.HandleRecord(record, now); });
      for (auto& entry : node.queues) {
        if (entry.second.empty()) continue;
        const Rate rate = topology.links[FindLink(topology, node.id, entry.first).value()].rate;
        entry.second.WriteRecords(now, rate, load, interval, [&](Bytes record) {
          if (random.DrawFraction() >= loss_fraction)
            records.emplace_back(entry.first, std::vector(record.begin(), record.end()));
        });
        entry.second.ReleaseSentRecords();
      }
    }
    for (const auto& [id, record] : records) nodes[id].relay.HandleRecord(record);
    now += interval;
  }

  // Returns the duration in probe periods.
  double AskAllSwitches(double load, double loss_fraction) {
    QueryExchange exchange(topology, labels, /*seed=*/1);
    std::vector<Question> questions;
    for (const Node& node : nodes) {
      if (topology.switches[node.id].endpoint.address == 0) {
        exchange.SetGateway(node.id, true);
      } else {
        questions.push_back({node.id, std::vector<uint8_t>(50), true});
        StoreInteger<uint16_t>(questions.back().bytes.data(), node.id);
      }
    }
    const TimePoint start_time = now;
    exchange.Begin(questions, now);
    while (!exchange.is_finished()) {
      exchange.Poll(now, [&](SwitchId id, Bytes record) { nodes[id].relay.HandleRecord(record); });
      RunBatches(exchange, load, loss_fraction);
    }
    const auto answers = exchange.TakeAnswers();
    for (size_t index = 0; index < answers.size(); ++index)
      EXPECT_NE(answers[index].has_value(), IsDead(questions[index].subject)) << index;
    const double period_count =
        ToSeconds(now - start_time) / ToSeconds(*topology.settings.probe_period);
    testing::Test::RecordProperty("periods", static_cast<int>(period_count));
    return period_count;
  }

  Topology topology;
  SwitchLabels labels;
  MachineAddress dead_machine;
  std::deque<Node> nodes;
  Random random{1};
  TimePoint now{std::chrono::seconds(100)};
  // Until then, the first machine has links only to the second.
  TimePoint join_time;
};

const ClosShape kReferenceShape = {32, 16, 8, 8, 8, Rate::FromBitsPerSecond(5e6)};
const ClosShape kLargeShape = {64, 32, 16, 16, 16, Rate::FromBitsPerSecond(600e3)};

TEST(QueryScaleTest, ReferenceAnswersWithinThreeSecondsOnFullLinks) {
  EXPECT_LT(RelayNetwork(kReferenceShape, 30ms, 48).AskAllSwitches(1, 0), 100);
}

TEST(QueryScaleTest, ReferenceAnswersOnLossyLinks) {
  RelayNetwork(kReferenceShape, 30ms, 48).AskAllSwitches(0.7, 0.05);
}

// The machine's 208 links or more give the 7.5 MB of answers 3.9 MB/s, which takes 20 periods.
TEST(QueryScaleTest, LargeOn256MachinesAnswersNearTheRateOfTheAskingMachine) {
  EXPECT_LT(RelayNetwork(kLargeShape, 100ms, 256).AskAllSwitches(0, 0), 3 * 20);
}

// A new machine's links come up as the others apply the file that has it.
TEST(QueryScaleTest, LinksThatComeUpDuringTheQueryAreUsed) {
  RelayNetwork network(kLargeShape, 100ms, 255);
  network.join_time = network.now + 10 * 100ms;
  EXPECT_LT(network.AskAllSwitches(0, 0), 10 + 3 * 20);
}

}  // namespace
}  // namespace suvi
