// Queries through simulated switches. An answer is a pattern of its subject and of its agent's
// start, so pieces of two answers that were joined would show.
#include <gmock/gmock.h>

#include "core/link/query_queue.h"
#include "core/switch/query_relay.h"
#include "lab/sim/test_fabric.h"
#include "management/query/query_exchange.h"
#include "management/topology/name_index.h"

namespace suvi {
namespace {

using Answers = std::vector<std::optional<std::vector<uint8_t>>>;

constexpr size_t kHeaderSize = 6;

std::vector<uint8_t> BuildAnswer(SwitchId subject, SwitchId agent, uint16_t start, size_t size) {
  std::vector<uint8_t> answer(size);
  Random random(uint64_t{subject} << 32 | uint64_t{agent} << 16 | start);
  std::ranges::generate(answer, [&] { return static_cast<uint8_t>(random()); });
  ByteWriter writer(answer.data());
  for (const uint16_t value : {subject, agent, start}) writer.Write<uint16_t>(value);
  return answer;
}

SwitchId GetAgent(Bytes answer) { return LoadInteger<uint16_t>(&answer[2]); }
uint16_t GetStart(Bytes answer) { return LoadInteger<uint16_t>(&answer[4]); }

Topology BuildMachines() {
  Topology topology = BuildTestClos();
  PlaceOnMachines(topology, 4);
  return topology;
}

// The command runs on the machine of switch 0, and asks about all switches of the others.
class QueryTest : public testing::Test {
 protected:
  QueryTest() {
    for (size_t id = 0; id < topology().switches.size(); ++id) {
      if (IsLocal(id)) {
        exchange_.SetGateway(id, true);
      } else {
        subjects_.push_back(id);
      }
    }
    fabric_.SetBatchObserver([&](const SimulatedSwitch& process) { Serve(process.config().id); });
  }

  [[nodiscard]] const Topology& topology() const { return fabric_.topology(); }
  [[nodiscard]] Ipv4Address GetMachine(SwitchId id) const {
    return topology().switches[id].endpoint.address;
  }
  [[nodiscard]] bool IsLocal(SwitchId id) const { return GetMachine(id) == GetMachine(0); }
  [[nodiscard]] SwitchId GetId(std::string_view name) const {
    return NameIndex(topology()).GetSwitch(name);
  }

  void Serve(SwitchId id) {
    SimulatedSwitch& process = fabric_.GetProcess(id);
    process.queries().Serve(
        fabric_.now(),
        [&](Bytes question) {
          ++answer_count_;
          return BuildAnswer(LoadInteger<uint16_t>(question.data()), id,
                             process.shared_state().counters().start_count.Get(), answer_size_);
        },
        [&](uint32_t, Bytes record) {
          received_size_ += record.size();
          exchange_.HandleRecord(record, fabric_.now());
        });
    if (!IsLocal(id)) return;
    if (is_repeating_ && exchange_.is_finished()) {
      EXPECT_THAT(ListUnanswered(exchange_.TakeAnswers()), testing::IsEmpty());
      ++round_count_;
      BeginQuestions();
    }
    if (exchange_.is_finished()) return;
    exchange_.Poll(fabric_.now(), [&](SwitchId gateway, Bytes record) {
      EXPECT_TRUE(fabric_.GetProcess(gateway).queries().HandleRecord(record));
    });
  }

  void BeginQuestions() {
    std::vector<Question> questions;
    for (const SwitchId id : subjects_) {
      Question& question = questions.emplace_back(Question{id, std::vector<uint8_t>(4), true});
      StoreInteger<uint32_t>(question.bytes.data(), id << 16 | serial_++);
    }
    exchange_.Begin(std::move(questions), fabric_.now());
    start_time_ = fabric_.now();
  }
  Answers WaitForAnswers() {
    EXPECT_TRUE(fabric_.WaitUntil([&] { return exchange_.is_finished(); }, 10s));
    duration_ = fabric_.now() - start_time_;
    return exchange_.TakeAnswers();
  }
  Answers AskAll() {
    BeginQuestions();
    return WaitForAnswers();
  }
  // Also checks each byte of the others.
  std::vector<SwitchId> ListUnanswered(const Answers& answers) {
    std::vector<SwitchId> ids;
    for (size_t index = 0; index < answers.size(); ++index) {
      const SwitchId subject = subjects_[index];
      if (const auto& answer = answers[index]; answer && answer->size() >= kHeaderSize) {
        EXPECT_EQ(*answer,
                  BuildAnswer(subject, GetAgent(*answer), GetStart(*answer), answer_size_));
        EXPECT_EQ(GetMachine(GetAgent(*answer)), GetMachine(subject));
      } else {
        ids.push_back(subject);
      }
    }
    return ids;
  }
  void InjectOnAllLinks(std::string_view action, std::string_view value = "") {
    for (const TopologyLink& link : topology().links) {
      fabric_.Inject(action,
                     topology().switches[link.switches[0]].name + ':' +
                         topology().switches[link.switches[1]].name,
                     value);
    }
  }

  TestFabric fabric_{BuildMachines()};
  SwitchLabels labels_{fabric_.topology()};
  QueryExchange exchange_{fabric_.topology(), labels_, /*seed=*/1};
  std::vector<SwitchId> subjects_;
  size_t answer_size_ = 2 * kQueryPieceSize + 100;
  size_t answer_count_ = 0;
  size_t received_size_ = 0;
  size_t round_count_ = 0;
  bool is_repeating_ = false;
  uint16_t serial_ = 0;
  TimePoint start_time_;
  Duration duration_{};
};

TEST_F(QueryTest, EachSwitchComputesOneAnswer) {
  EXPECT_THAT(ListUnanswered(AskAll()), testing::IsEmpty());
  EXPECT_EQ(answer_count_, subjects_.size());
}

TEST_F(QueryTest, AnswersOfBoundarySizesAreWhole) {
  for (const size_t size : {kHeaderSize, kQueryPieceSize, kQueryPieceSize + 1, kMaxAnswerSize}) {
    answer_size_ = size;
    EXPECT_THAT(ListUnanswered(AskAll()), testing::IsEmpty()) << size;
  }
}

TEST_F(QueryTest, AnotherSwitchOfTheMachineAnswersForADeadOrPausedOne) {
  for (const char* action : {"kill", "pause"}) {
    fabric_.Inject(action, "tor-1-0");
    EXPECT_THAT(ListUnanswered(AskAll()), testing::IsEmpty()) << action;
    fabric_.Inject("restart", "tor-1-0");
    fabric_.WaitUntilConverged();
  }
}

TEST_F(QueryTest, OnlyTheSwitchesOfADeadMachineStayUnanswered) {
  std::vector<SwitchId> dead_ids = subjects_;
  std::erase_if(dead_ids,
                [&](SwitchId id) { return GetMachine(id) != GetMachine(GetId("tor-1-0")); });
  for (const SwitchId id : dead_ids) fabric_.Inject("kill", topology().switches[id].name);
  EXPECT_EQ(ListUnanswered(AskAll()), dead_ids);
  // Dead ends decide it, long before the 2 s without progress.
  EXPECT_LT(duration_, 200ms);

  for (const SwitchId id : dead_ids) fabric_.Inject("restart", topology().switches[id].name);
  fabric_.WaitUntilConverged();
  EXPECT_THAT(ListUnanswered(AskAll()), testing::IsEmpty());
}

TEST_F(QueryTest, IsolatedMachineGetsNoAnswer) {
  InjectOnAllLinks("cut");
  EXPECT_EQ(ListUnanswered(AskAll()), subjects_);
}

TEST_F(QueryTest, DrainedLinksCarryQueries) {
  for (const SimulatedSwitch& process : fabric_.switches()) {
    for (size_t port = 0; port < process.config().ports.size(); ++port)
      process.shared_state().GetWireControl(port).is_drained.Set(true);
  }
  fabric_.RunFor(20ms);
  EXPECT_THAT(ListUnanswered(AskAll()), testing::IsEmpty());
}

TEST_F(QueryTest, AllAnswerIfEachLinkLosesATenth) {
  InjectOnAllLinks("set-loss", "0.1");
  for (int round = 0; round < 10; ++round)
    EXPECT_THAT(ListUnanswered(AskAll()), testing::IsEmpty()) << round;
}

TEST_F(QueryTest, RestartWithinAnAnswerJoinsNoPiecesOfTwoProcesses) {
  answer_size_ = kMaxAnswerSize;
  subjects_ = {GetId("tor-1-0")};
  BeginQuestions();
  ASSERT_TRUE(fabric_.WaitUntil([&] { return received_size_ > kMaxAnswerSize / 8; }, 1s));
  ASSERT_FALSE(exchange_.is_finished());
  fabric_.HandOver(subjects_.front());
  EXPECT_THAT(ListUnanswered(WaitForAnswers()), testing::IsEmpty());
  EXPECT_EQ(answer_count_, 2);
}

TEST_F(QueryTest, EndlessQueriesTakeAtMostAQuarterOfAnIdleLink) {
  answer_size_ = kMaxAnswerSize;
  const auto count_bytes = [&] {
    std::vector<uint64_t> counts;
    for (const SimulatedSwitch& process : fabric_.switches()) {
      for (size_t port = 0; port < process.config().ports.size(); ++port) {
        counts.push_back(process.shared_state().GetWireCounters(port).tx_bytes.Get() -
                         process.shared_state().counters().links[port].tx_probe_bytes.Get());
      }
    }
    return counts;
  };
  const std::vector<uint64_t> first_counts = count_bytes();
  BeginQuestions();
  is_repeating_ = true;
  fabric_.RunFor(500ms);
  std::vector<uint64_t> counts = count_bytes();
  std::ranges::transform(counts, first_counts, counts.begin(), std::minus());
  const double share = 8.0 * static_cast<double>(std::ranges::max(counts)) / (0.5 * kLinkBps);
  EXPECT_LT(share, QueryQueue::kIdleShare);
  EXPECT_GT(share, QueryQueue::kIdleShare / 2);
}

// Each rack fills both its uplinks, so the flows yield only the queries' minimum share.
TEST_F(QueryTest, EndlessQueriesAreAnsweredOnFullLinksAndBarelySlowTheFlows) {
  FlowTable flows;
  for (HostIndex host = 0; host < 12; ++host)
    flows.AddFlow(MakeFlow(host, (host + 4) % 12, 2 * kLinkBps, 300ms));
  const auto measure_duration = [&](TestFabric& fabric) {
    const TimePoint start_time = fabric.now();
    EXPECT_TRUE(IsLossless(fabric.Simulate(flows)));
    return ToSeconds(fabric.now() - start_time);
  };
  TestFabric quiet_fabric(BuildMachines());
  const double quiet_duration_s = measure_duration(quiet_fabric);
  BeginQuestions();
  is_repeating_ = true;
  EXPECT_LT(measure_duration(fabric_), quiet_duration_s * (1 + 2 * QueryQueue::kMinShare));
  EXPECT_GE(round_count_, 3);
}

class NoLinks : public QueryLinks {
  bool SendQueryRecord(SwitchLabel /*neighbor*/, Bytes /*record*/) override { return false; }
  [[nodiscard]] std::vector<SwitchLabel> ListDownNeighbors() const override { return {}; }
};

TEST(QueryRelayTest, FloodOfQuestionsGetsABoundedRateOfAnswers) {
  NoLinks links;
  QueryRelay relay(/*label=*/0, links);
  size_t answer_count = 0;
  const auto answer = [&](Bytes) { return std::vector<uint8_t>(++answer_count); };
  TimePoint now(1s);
  for (uint32_t client_id = 0; client_id < 10000; ++client_id, now += 10us) {
    relay.HandleRecord(FormatQueryRecord({.client_id = client_id, .route = {0}}));
    relay.Serve(now, answer, [](uint32_t, Bytes) {});
  }
  EXPECT_NEAR(answer_count, 100ms / QueryRelay::kAnswerSpacing + QueryRelay::kMaxAnswerBurst, 1);
  for (const TimePoint end_time = now + QueryRelay::kCacheTimeout + 1s; now < end_time; now += 10ms)
    relay.Serve(now, answer, [](uint32_t, Bytes) {});
  EXPECT_FALSE(relay.has_work());
}

}  // namespace
}  // namespace suvi
