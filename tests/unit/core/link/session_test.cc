#include "connection_pair.h"
#include "core/link/link.h"

namespace suvi {
namespace {

// Routing waits for an uncertain link before it takes a last resort.
TEST(SessionTest, LinkIsUncertainForThirtyPeriodsOfItsHandshake) {
  struct NullListener : LinkListener {
    bool HandleRecord(PortIndex /*port*/, Bytes /*record*/) override { return true; }
    void HandleSessionChange(PortIndex /*port*/) override {}
  } listener;
  TestContext test(MakeLinkConfig(0));
  DatagramRecorder wire;
  HeartbeatState heartbeats(test.context.config);
  Link link(test.context, 0, wire, listener, heartbeats);
  for (const LinkGrade expected : {LinkGrade::kUncertain, LinkGrade::kMaxDown}) {
    test.context.now += 29 * test.context.limits.probe_period;
    link.CheckLiveness(/*spike_periods=*/0);
    EXPECT_EQ(link.GetState().grade, expected);
  }
}

TEST(SessionTest, OneDirectionIsNotEnough) {
  ConnectionPair pair;
  pair.is_delivered = [&](const Buffer&, const LinkEnd& receiver) {
    return &receiver == pair.right.get();
  };
  pair.RunPeriods(20);
  EXPECT_FALSE(pair.left->is_up());
  EXPECT_FALSE(pair.right->is_up());
}

TEST(SessionTest, OneHelloTellsNeighborOfTheEnd) {
  ConnectionPair pair;
  pair.RunPeriods(2);
  ASSERT_TRUE(pair.CarriesRecords());
  pair.left->connection.EndSession();
  pair.Carry(pair.left->Transmit(false), *pair.right);
  EXPECT_FALSE(pair.right->is_up());
  pair.RunPeriods(2);
  EXPECT_TRUE(pair.CarriesRecords());
}

TEST(SessionTest, RejectsReflectedAndEarlierDatagrams) {
  for (const Protection protection :
       {Protection::kToken, Protection::kChecksum, Protection::kSealed}) {
    ConnectionPair pair(protection);
    pair.RunPeriods(2);
    // More sessions than there are session hints.
    for (int session = 0; session < 300; ++session) {
      const Buffer datagram = pair.left->Transmit(false, MakeRecord(20)).at(0);
      EXPECT_FALSE(pair.left->Receive(datagram));
      pair.left->connection.EndSession();
      pair.RunPeriods(2);
      ASSERT_TRUE(pair.right->is_up());
      EXPECT_FALSE(pair.right->Receive(datagram));
    }
    // No datagram is damaged or forged.
    for (const LinkEnd* end : {pair.left.get(), pair.right.get()}) {
      EXPECT_EQ(end->ignored().GetTotal(), end->ignored()[IgnoreReason::kSession].Get());
    }
  }
}

TEST(SessionTest, DamageWithinTheSessionIsNotCountedAsAnotherSession) {
  for (const auto& [protection, reason] :
       {std::pair(Protection::kChecksum, IgnoreReason::kChecksum),
        std::pair(Protection::kSealed, IgnoreReason::kAuthentication)}) {
    ConnectionPair pair(protection);
    pair.RunPeriods(2);
    // The sequences exceed ReplayWindow::kSize, and most do not advance the window.
    constexpr uint64_t kDatagramCount = 70000;
    for (uint64_t index = 0; index < kDatagramCount; ++index) {
      Buffer datagram = pair.left->Transmit(false, MakeRecord(20)).at(0);
      if (index % 10000 == 0) pair.right->Receive(datagram);
      datagram.back() ^= 1;
      ASSERT_FALSE(pair.right->Receive(datagram));
    }
    EXPECT_EQ(pair.right->ignored()[reason].Get(), kDatagramCount);
  }
}

TEST(SessionTest, RestartedNeighborEndsTheSessionOnlyAfterItsProof) {
  ConnectionPair pair;
  pair.RunPeriods(2);
  const uint32_t session_id = pair.left->connection.session_id();
  pair.right = std::make_unique<LinkEnd>(MakeLinkConfig(1), 3);
  pair.Carry(pair.right->Transmit(true), *pair.left);
  EXPECT_EQ(pair.left->connection.session_id(), session_id);
  pair.Carry(pair.left->Transmit(false), *pair.right);
  pair.Carry(pair.right->Transmit(false), *pair.left);
  EXPECT_NE(pair.left->connection.session_id(), session_id);
  EXPECT_TRUE(pair.CarriesRecords());
}

TEST(SessionTest, EntropyAloneChangesTheKeys) {
  std::vector<Buffer> datagrams;
  for (const uint8_t entropy : {1, 2}) {
    SwitchConfig config = MakeLinkConfig(0);
    config.entropy[0] = entropy;
    ConnectionPair pair(config, MakeLinkConfig(1));
    pair.RunPeriods(2);
    const Buffer datagram = pair.left->Transmit(false, MakeRecord(20)).at(0);
    datagrams.emplace_back(datagram.begin() + kSealedHeaderSize, datagram.end());
  }
  EXPECT_NE(datagrams[0], datagrams[1]);
}

TEST(SessionTest, CompletesAcrossSchedulingGaps) {
  for (const int gap_periods : {6, 12, 100, 10000}) {
    ConnectionPair pair;
    std::vector<Buffer> waiting;
    for (int slice = 0; slice < 2; ++slice) {
      for (int period = 0; period < gap_periods; ++period) {
        for (Buffer& datagram : pair.left->Transmit(true)) waiting.push_back(std::move(datagram));
      }
      pair.Carry(std::exchange(waiting, {}), *pair.right);
      pair.Carry(pair.right->Transmit(true), *pair.left);
    }
    EXPECT_TRUE(pair.CarriesRecords()) << gap_periods;
    EXPECT_EQ(pair.left->connection.session_id(), 1);
    EXPECT_EQ(pair.right->connection.session_id(), 1);
  }
}

TEST(SessionTest, CompletesAtNinetyPercentLoss) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    ConnectionPair pair;
    Random random(seed);
    pair.is_delivered = [&](const Buffer&, const LinkEnd&) { return random.DrawBelow(10) == 0; };
    pair.RunPeriods(600);
    EXPECT_EQ(pair.left->connection.session_id(), 1) << seed;
    EXPECT_EQ(pair.right->connection.session_id(), 1) << seed;
  }
}

TEST(SessionTest, HellosAreBoundedWithoutReplyAndUnderAFlood) {
  constexpr int kPeriodCount = 1000;
  ConnectionPair pair;
  for (int period = 0; period < kPeriodCount; ++period) pair.left->Transmit(true);
  // 2% of 5 Mbit/s in periods of 11 ms.
  EXPECT_LT(pair.left->control_byte_count, kPeriodCount * 137 / 3);

  const Buffer hello = pair.right->Transmit(true).at(0);
  size_t reply_count = 0;
  for (int batch = 0; batch < 100; ++batch) {
    pair.left->Receive(hello);
    reply_count += pair.left->Transmit(batch == 0).size();
  }
  EXPECT_EQ(reply_count, Session::kMaxHellosPerPeriod);
}

// Restarts, ended sessions, loss and reordering produce a history of hellos. The ends must then
// agree on a session, and keep it while that history is replayed.
TEST(SessionTest, ConvergesFromAnyHistoryAndSurvivesItsReplay) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    ConnectionPair pair(Protection::kToken);
    Random random(seed);
    const std::array ends = {&pair.left, &pair.right};
    std::array<std::vector<Buffer>, 2> histories;
    for (int step = 0; step < 80; ++step) {
      const SwitchId id = random.DrawBelow(2);
      std::unique_ptr<LinkEnd>& end = *ends[id];
      const uint32_t action = random.DrawBelow(30);
      if (action == 0) end = std::make_unique<LinkEnd>(end->test.context.config, random());
      if (action == 1) end->connection.EndSession();
      if (const std::vector<Buffer>& history = histories[id]; !history.empty()) {
        const size_t age = random.DrawBelow(std::min<size_t>(history.size(), 4));
        end->Receive(history[history.size() - 1 - age]);
      }
      for (Buffer& hello : end->Transmit(true)) histories[1 - id].push_back(std::move(hello));
    }
    pair.RunPeriods(2 * Session::kHelloBackoffPeriods);
    ASSERT_TRUE(pair.CarriesRecords()) << seed;

    const std::pair ids(pair.left->connection.session_id(), pair.right->connection.session_id());
    for (SwitchId id = 0; id < 2; ++id) {
      for (const Buffer& hello : histories[id]) {
        EXPECT_FALSE((*ends[id])->Receive(hello)) << seed;
        pair.RunPeriods(1);
      }
    }
    EXPECT_EQ(std::pair(pair.left->connection.session_id(), pair.right->connection.session_id()),
              ids)
        << seed;
  }
}

}  // namespace
}  // namespace suvi
