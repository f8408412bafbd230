// When an ingress ToR resends a packet, and when it only asks for a report.
#include <set>

#include "core/transport/test_tors.h"

namespace suvi {
namespace {

constexpr size_t kFullSize = 1500;

class LossTest : public testing::Test {
 protected:
  [[nodiscard]] uint64_t GetResentCount() const { return ingress_.counters->retransmitted.Get(); }

  // Loses one copy and delivers the next. Returns the time until the first is resent.
  Duration MeasureRepairTime(Record* late_copy = nullptr) {
    const TimePoint start = ingress_.context.now;
    const uint64_t resent_count = GetResentCount();
    const Record copy = ingress_.SendPacket();
    if (late_copy != nullptr) *late_copy = copy;
    ingress_.Receive(egress_.Receive(ingress_.SendPacket()));
    while (GetResentCount() == resent_count) ingress_.RunFor(period_ / 10, egress_);
    return ingress_.context.now - start;
  }

  [[nodiscard]] double GetWindowSize() const {
    double size = 0;
    ingress_.ingress.ForEachChannel(
        [&](const IngressChannel& channel) { size = channel.window_size(); });
    return size;
  }

  EgressTor egress_{1};
  IngressTor ingress_{2, egress_};
  const SwitchLimits& limits_ = ingress_.limits;
  const Duration period_ = limits_.probe_period;
  const PathDelay delay_{limits_};
  const Duration min_window_ = limits_.round_trip / 2;
};

TEST_F(LossTest, OvertakenCopyIsResentAfterTheRoundTripAndTheReorderWindow) {
  const Duration repair_time = MeasureRepairTime();
  EXPECT_GE(repair_time, min_window_);
  EXPECT_LE(repair_time, limits_.round_trip + min_window_ + period_ / 10);
  EXPECT_EQ(ingress_.counters->confirmed.Get(), 2);
}

TEST_F(LossTest, FlightThatSatOutAPauseRaisesTheRoundTripAtMostFourfold) {
  PathDelay delay(limits_);
  const TimePoint send_time = ingress_.context.now;
  for (int count = 0; count < 100; ++count) {
    delay.RecordEcho(send_time, send_time + 1000 * limits_.round_trip, /*queue_delay=*/0);
  }
  EXPECT_LE(delay.round_trip(), 4 * limits_.round_trip + 2 * limits_.batch_interval);
}

TEST_F(LossTest, LongSilenceLeavesHalfOfTheFlight) {
  size_t flight_size = 0;
  while (!ingress_.SendPacket(kFullSize).empty()) flight_size += kFullSize;
  ASSERT_GT(flight_size, 8 * kFullSize);
  ingress_.router.is_suspect = true;
  ingress_.RunFor(limits_.stall_timeout);
  EXPECT_EQ(GetWindowSize(), flight_size / 2);
}

TEST_F(LossTest, IdleChannelAsksWhetherItsPacingPauseIsOver) {
  const auto deliver_late = [&](Record record) {
    record[kQueueDelayOffset] = UINT8_MAX;
    ingress_.context.now += limits_.round_trip;
    return egress_.Receive(record);
  };
  // The window falls below one packet, and the last packet defers the pause of the one before.
  for (int count = 0; count < 100; ++count) {
    ingress_.router.can_send = false;
    ingress_.SendPacket(kFullSize);
    ingress_.router.can_send = true;
    while (ingress_.counters->GetInCustody() > 0) ingress_.RunFor(period_ / 10, deliver_late);
  }
  const Record request = ingress_.SendPacket(kFullSize);
  EXPECT_FALSE(ParseRecord(request).is_data());
  EXPECT_TRUE(ParseRecord(ingress_.Receive(egress_.Receive(request))).is_data());
}

TEST_F(LossTest, LastCopyIsResentAfterOneRequest) {
  ingress_.SendPacket();
  ingress_.RunFor(5 * period_ / 2, egress_);
  EXPECT_EQ(GetResentCount(), 1);
  EXPECT_EQ(ingress_.counters->confirmed.Get(), 1);
}

TEST_F(LossTest, ReportOfAnEarlierCopyDoesNotPostponeTheRequestForTheLast) {
  const Record report = egress_.Receive(ingress_.SendPacket());
  ingress_.RunFor(period_ / 10);
  ingress_.SendPacket();
  ingress_.RunFor(period_);
  ingress_.Receive(report);
  ingress_.RunFor(period_, egress_);
  // Without the answer to a request, nothing would be resent.
  ingress_.RunFor(3 * period_);
  EXPECT_EQ(GetResentCount(), 1);
}

TEST_F(LossTest, DelaySpikeCausesNoRetransmission) {
  std::vector<Record> delayed = {ingress_.SendPacket(), ingress_.SendPacket()};
  ingress_.RunFor(200 * period_, [&](const Record& record) {
    delayed.push_back(record);
    return Record();
  });
  EXPECT_LE(delayed.size(), 200 / 3) << "requests do not back off";
  for (const Record& record : delayed) ingress_.Receive(egress_.Receive(record));
  EXPECT_EQ(GetResentCount(), 0);
  EXPECT_EQ(ingress_.counters->confirmed.Get(), 2);
}

TEST_F(LossTest, CopyMayBeAsLateAgainAsTheRecordThatOvertookIt) {
  ingress_.SendPacket();
  const Record overtaking_copy = ingress_.SendPacket();
  ingress_.RunFor(20 * period_);
  ingress_.Receive(egress_.Receive(overtaking_copy));
  ingress_.RunFor(18 * period_);
  EXPECT_EQ(GetResentCount(), 0);
  ingress_.RunFor(3 * period_);
  EXPECT_EQ(GetResentCount(), 1);
}

TEST_F(LossTest, OverloadedTorWaitsLongerAndSendsFewerRequests) {
  for (int batch = 0; batch < 8; ++batch) ingress_.context.overload.BeginBatch(period_);
  EXPECT_GE(MeasureRepairTime(), limits_.dead_interval);
  ingress_.SendPacket();
  int request_count = 0;
  ingress_.RunFor(40 * period_, [&](const Record& /*request*/) {
    ++request_count;
    return Record();
  });
  EXPECT_EQ(request_count, 3);
}

TEST_F(LossTest, LostReportCausesNoRetransmission) {
  egress_.Receive(ingress_.SendPacket());
  ingress_.RunFor(5 * period_ / 2, egress_);
  EXPECT_EQ(GetResentCount(), 0);
  EXPECT_EQ(ingress_.counters->confirmed.Get(), 1);
}

TEST_F(LossTest, LateCopyWidensTheReorderWindowUnlessAStallOrAQueueDelayedIt) {
  Record late_copy;
  const Duration first_time = MeasureRepairTime(&late_copy);
  for (const size_t offset : {size_t{0}, kQueueDelayOffset}) {
    Record explained_copy = late_copy;
    explained_copy[offset] |= offset == 0 ? kStallFlag : UINT8_MAX;
    ingress_.Receive(egress_.Receive(explained_copy));
    EXPECT_LE(MeasureRepairTime(), first_time + period_ / 5);
  }
  ingress_.Receive(egress_.Receive(late_copy));
  EXPECT_GT(MeasureRepairTime(), 2 * first_time);
}

TEST(LossTimerTest, RepeatedlyFailedRetriesGetARandomDelayUntilOneArrives) {
  TestContext test(MakeTestConfig());
  const PathDelay delay(test.context.limits);
  ReorderWindow::Common common_window;
  const ReorderWindow reorder_window(test.context.limits, common_window);
  LossTimer timer(test.context, delay, reorder_window);
  timer.BeginLossDetection();
  for (int retry = 0; retry < 3; ++retry) timer.RecordFailedRetry();
  EXPECT_LE(timer.resend_time(), test.context.now);
  timer.RecordFailedRetry();
  const TimePoint first_time = timer.resend_time();
  EXPECT_GT(first_time, test.context.now);
  timer.RecordFailedRetry();
  EXPECT_NE(timer.resend_time(), first_time);
  timer.RecordSuccessfulRetry();
  EXPECT_LE(timer.resend_time(), test.context.now);
}

TEST_F(LossTest, NewPacketsThatArriveDoNotCancelTheRandomDelayOfFailedRetries) {
  ingress_.SendPacket();
  // Each retry of that packet is lost too, and is overtaken by a first transmission.
  std::vector<Duration> intervals;
  for (uint64_t retry_count = 0; retry_count < 12; ++retry_count) {
    const TimePoint start = ingress_.context.now;
    const Record report = egress_.Receive(ingress_.SendPacket());
    ingress_.context.now += limits_.round_trip;
    ingress_.Receive(report);
    while (GetResentCount() == retry_count) ingress_.RunFor(period_ / 10);
    intervals.push_back(ingress_.context.now - start);
  }
  // The delay is uniform between zero and the time to detect a loss.
  EXPECT_GT(std::ranges::max(intervals), intervals.front() * 3 / 2);
}

TEST_F(LossTest, EachFailedRetryHalvesAWideReorderWindow) {
  SwitchContext& context = ingress_.context;
  const PathDelay delay(limits_);
  ReorderWindow::Common common;
  ReorderWindow window(limits_, common);
  window.RecordLag(25 * period_, delay_, context.now);
  LossTimer timer(context, delay, window);
  for (const int divisor : {1, 2}) {
    timer.BeginLossDetection();
    EXPECT_FALSE(timer.CheckLoss(context.now));
    EXPECT_EQ(timer.loss_time() - context.now,
              delay.round_trip() + window.GetSize(delay_, context.now) / divisor);
    timer.RecordFailedRetry();
  }
}

TEST_F(LossTest, OneSpikeWidensTheReorderWindowFourfoldAndItDecays) {
  ReorderWindow::Common common;
  ReorderWindow window(limits_, common);
  const TimePoint end_time(24 * period_);
  for (TimePoint now; now <= end_time; now += period_) window.RecordLag(25 * period_, delay_, now);
  EXPECT_EQ(window.GetSize(delay_, end_time), 4 * limits_.round_trip);
  EXPECT_EQ(window.GetSize(delay_, end_time + 100 * period_), min_window_);
}

TEST_F(LossTest, RepeatedSpikesWidenTheReorderWindowOnlyIfItCanOutlastThem) {
  for (const auto& [lag, size] :
       {std::pair{20 * period_, 60 * period_}, {200 * period_, min_window_}}) {
    ReorderWindow::Common common;
    ReorderWindow window(limits_, common);
    TimePoint now;
    for (int spike = 0; spike < 20; ++spike) window.RecordLag(lag, delay_, now += lag);
    EXPECT_EQ(window.GetSize(delay_, now), size);
  }
}

TEST_F(LossTest, ReorderWindowOfOneRackWidensNoOther) {
  ReorderWindow::Common common;
  std::vector windows(3, ReorderWindow(limits_, common));
  for (int spike = 0; spike < 3; ++spike) windows[0].RecordLag(limits_.round_trip, delay_, {});
  EXPECT_EQ(windows[2].GetSize(delay_, {}), min_window_);
  windows[1].RecordLag(limits_.round_trip / 2, delay_, {});
  EXPECT_EQ(windows[2].GetSize(delay_, {}), windows[1].GetSize(delay_, {}));
  EXPECT_LT(windows[2].GetSize(delay_, {}), windows[0].GetSize(delay_, {}));

  TimePoint now;
  for (int spike = 0; spike < 20; ++spike)
    windows[spike % 2].RecordLag(20 * period_, delay_, now += 20 * period_);
  EXPECT_GT(windows[0].GetSize(delay_, now), 20 * period_);
  EXPECT_LT(windows[2].GetSize(delay_, now), 10 * period_);
}

TEST_F(LossTest, ReportWithoutRoomForAllRunsStillShowsLosses) {
  Record report;
  for (size_t index = 0; index < Ack::kMaxRunCount; ++index) {
    ingress_.SendPacket();
    report = egress_.Receive(ingress_.SendPacket());
  }
  ingress_.Receive(report);
  ingress_.context.now += 2 * limits_.round_trip;
  ingress_.Poll();
  // The runs alternate between one missing and one received packet.
  EXPECT_EQ(GetResentCount(), Ack::kMaxRunCount / 2);
}

TEST_F(LossTest, CopyThatAReportHadNoRoomForGivesNoRoundTrip) {
  std::vector<Record> late_copies;
  Record report;
  for (size_t index = 0; index < Ack::kMaxRunCount; ++index) {
    late_copies.push_back(ingress_.SendPacket());
    report = egress_.Receive(ingress_.SendPacket());
  }
  ingress_.Receive(report);
  for (const Record& copy : late_copies) report = egress_.Receive(copy);
  Ack ack;
  ASSERT_TRUE(ParseAckRecord(ParseRecord(report), ack));
  // The router gets no round trip from the report of a single arrival.
  ack.arrival_count = late_copies.size();
  ingress_.ingress.HandleAck(1, ack);
  ingress_.Poll();
  EXPECT_EQ(ingress_.counters->confirmed.Get(), 2 * Ack::kMaxRunCount);
  // Only the late copies that the first report showed as missing.
  EXPECT_EQ(ingress_.router.round_trip_count, Ack::kMaxRunCount / 2);
}

TEST_F(LossTest, CopiesThatReportsCannotDescribeDoNotOccupyTheWindow) {
  for (size_t index = 0; index < Ack::kMaxRunCount; ++index) {
    ingress_.SendPacket();
    egress_.Receive(ingress_.SendPacket());
  }
  while (!ingress_.SendPacket(kFullSize).empty()) {
  }
  ingress_.RunFor(100 * period_);
  bool is_first = true;
  ingress_.RunFor(10 * period_, [&](const Record& record) {
    return std::exchange(is_first, false) ? egress_.Receive(record) : Record();
  });
  EXPECT_GT(GetResentCount(), 0);
}

TEST_F(LossTest, CopyThatTheEgressDiscardedAfterReportingItIsResent) {
  ingress_.SendPacket();
  ingress_.Receive(egress_.Receive(ingress_.SendPacket()));
  egress_.context.now += 2 * limits_.give_up_timeout;
  egress_.egress.EndPeriod();
  ASSERT_EQ(egress_.egress.GetPacketCount(0), 0);
  ingress_.RunFor(10 * period_, egress_);
  EXPECT_EQ(ingress_.counters->confirmed.Get(), 2);
}

TEST_F(LossTest, WindowRestartsFromOnePacketAfterAnOutage) {
  for (int index = 0; index < 20; ++index) ingress_.SendPacket(kFullSize);
  ingress_.RunFor(100 * period_);
  // Only the answer to the first request gets through.
  bool is_first = true;
  ingress_.RunFor(10 * period_, [&](const Record& record) {
    return std::exchange(is_first, false) ? egress_.Receive(record) : Record();
  });
  EXPECT_EQ(GetResentCount(), 1);
}

TEST_F(LossTest, CongestedWindowOutlivesItsIdleChannelForOneQueueTimeout) {
  Record copy = ingress_.SendPacket(kFullSize);
  copy[kQueueDelayOffset] = UINT8_MAX;
  ingress_.Receive(egress_.Receive(copy));
  const double size = GetWindowSize();
  ASSERT_LT(size, 2 * kFullSize);
  ingress_.RunFor(10 * period_);
  ASSERT_EQ(GetWindowSize(), 0) << "the channel still exists";
  copy = ingress_.SendPacket();
  EXPECT_EQ(GetWindowSize(), size);

  ingress_.Receive(egress_.Receive(copy));
  ingress_.RunFor(2 * limits_.queue_timeout);
  ingress_.SendPacket();
  EXPECT_EQ(GetWindowSize(), limits_.host_rate.GetBytesIn(2 * limits_.round_trip));
}

TEST_F(LossTest, OwnStallCountsTowardAPacingPause) {
  for (int round = 0; round < 30; ++round) {
    ingress_.RunFor(10 * period_);
    Record copy = ingress_.SendPacket(kFullSize);
    copy.at(kQueueDelayOffset) = UINT8_MAX;
    ingress_.Receive(egress_.Receive(copy));
  }
  Record early_copy = ingress_.SendPacket(kFullSize);
  early_copy.at(kQueueDelayOffset) = UINT8_MAX;
  ingress_.Receive(egress_.Receive(early_copy));
  ASSERT_TRUE(ingress_.SendPacket(kFullSize).empty());
  ingress_.context.now += 100 * period_;
  EXPECT_FALSE(ingress_.Poll().empty());
}

TEST(RecoveryPacingTest, ChannelsRecoverAtDifferentTimesAndOnlyWhileUplinksHaveCapacity) {
  constexpr HostPortIndex kChannelCount = 128;
  SwitchConfig ingress_config = MakeTestConfig(0);
  SwitchConfig egress_config = MakeTestConfig(1);
  ingress_config.addresses.first_hosts = egress_config.addresses.first_hosts = {0, 2, 130};
  egress_config.host_ports.resize(kChannelCount, egress_config.host_ports[0]);
  EgressTor egress(1, egress_config);
  IngressTor ingress(2, egress, ingress_config);
  for (HostPortIndex port = 0; port < kChannelCount; ++port) {
    egress.egress.SetHostConnected(port, true);
    ingress.SendPacket(kFullSize, 0, port);
  }
  ingress.SetRoute(0);
  ingress.RunFor(200 * ingress.limits.probe_period);
  ingress.router.can_send = false;
  ingress.SetRoute(egress.context.incarnation);
  std::set<TimePoint> request_times;
  ingress.RunFor(4 * ingress.limits.probe_period, [&](const Record& record) {
    request_times.insert(ingress.context.now);
    return egress.Receive(record);
  });
  EXPECT_EQ(ingress.counters->retransmitted.Get(), 0);
  EXPECT_GT(request_times.size(), 30) << "of 40 steps";
}

TEST(OversizedPacketTest, IsDroppedWithItsReasonAndBlocksNothing) {
  EgressTor egress(1);
  SwitchConfig config = MakeTestConfig(0);
  config.settings.host_mtu = 9000;
  IngressTor ingress(2, egress, config);
  const Record first = ingress.SendPacket();
  EXPECT_FALSE(egress.egress.HandleRecord(ParseRecord(ingress.SendPacket(8000))));
  ingress.Receive(egress.Receive(ingress.SendPacket()));
  ingress.Receive(egress.Receive(first));
  ingress.RunFor(3 * ingress.limits.probe_period, egress);
  EXPECT_EQ(egress.counters->delivered.Get(), 2);
  EXPECT_EQ(ingress.counters->confirmed.Get(), 2);
  EXPECT_EQ(ingress.counters->dropped[LossReason::kTooBig].Get(), 1);
  EXPECT_EQ(ingress.counters->GetInCustody(), 0);
  EXPECT_EQ(egress.egress.GetPacketCount(0), 0);
}

}  // namespace
}  // namespace suvi
