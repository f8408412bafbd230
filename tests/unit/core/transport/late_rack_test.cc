// What an ingress ToR sends, accepts and computes for a rack that is late or silent.
#include <gtest/gtest-spi.h>

#include <deque>

#include "core/transport/test_tors.h"

namespace suvi {
namespace {

constexpr size_t kPacketSize = 100;
// Of the late switch, in records for each tenth of a probe period.
constexpr size_t kServiceRate = 2;
constexpr int kStepsPerPeriod = 10;

SwitchConfig MakeWideConfig(SwitchId id, HostPortIndex channel_count) {
  SwitchConfig config = MakeTestConfig(id);
  config.addresses.first_hosts = {0, 2, HostIndex{2} + channel_count};
  if (id == 1) config.host_ports.resize(channel_count, config.host_ports[0]);
  return config;
}

// An ingress ToR with one channel to each host of the egress ToR, and a FIFO between the two.
struct TorPair {
  explicit TorPair(HostPortIndex count) : channel_count(count) {
    for (HostPortIndex port = 0; port < count; ++port) egress.egress.SetHostConnected(port, true);
    ingress.router.log = &fifo;
    ingress.ingress.SetPausable(0, false);
  }

  // Host 0 sends to the channels in turn, while its port takes packets.
  void OfferPackets(size_t count) {
    for (; count > 0 && ingress.ingress.ledger().HasCapacity(0); --count) {
      ingress.SendPacket(kPacketSize, 0, ingress.counters->accepted.Get() % channel_count);
    }
  }

  void DeliverRecord(Record record) {
    if (is_marking) record[0] |= kOverloadFlag;
    ingress.Receive(egress.Receive(record, PeekDataHostPort(ParseRecord(record))));
  }

  void RunPeriods(int period_count, size_t offered_rate, size_t service_rate) {
    for (int step = 0; step < period_count * kStepsPerPeriod; ++step) {
      ingress.context.now += ingress.limits.probe_period / kStepsPerPeriod;
      ingress.context.overload.BeginBatch({});
      ingress.Poll();
      OfferPackets(offered_rate);
      for (size_t count = 0; count < service_rate && !fifo.empty(); ++count) {
        DeliverRecord(fifo.front());
        fifo.pop_front();
      }
    }
  }

  [[nodiscard]] uint64_t GetConfirmedCount() const { return ingress.counters->confirmed.Get(); }
  // What the late switch serves in the target round trip.
  [[nodiscard]] double GetTargetFlight() const {
    const SwitchLimits& limits = ingress.limits;
    return kServiceRate * kStepsPerPeriod * ToSeconds(limits.round_trip + limits.dead_interval) /
           ToSeconds(limits.probe_period);
  }

  HostPortIndex channel_count;
  EgressTor egress{1, MakeWideConfig(1, channel_count)};
  IngressTor ingress{2, egress, MakeWideConfig(0, channel_count)};
  std::deque<Record> fifo;
  bool is_marking = true;
};

// The host cannot be paused, so only the rack's window and request budget act.
TEST(LateRackTest, FlightFollowsTheServiceAtFourTimesItsRate) {
  for (const HostPortIndex channel_count : {1, 8, int{kMaxHostsPerRack}}) {
    SCOPED_TRACE(+channel_count);
    TorPair tors(channel_count);
    tors.RunPeriods(100, 4 * kServiceRate, kServiceRate);
    const uint64_t old_count = tors.GetConfirmedCount();
    tors.RunPeriods(100, 4 * kServiceRate, kServiceRate);
    EXPECT_NEAR(tors.fifo.size(), tors.GetTargetFlight(), tors.GetTargetFlight() / 4);
    EXPECT_GT(tors.GetConfirmedCount() - old_count, 0.95 * 100 * kStepsPerPeriod * kServiceRate);
    EXPECT_EQ(tors.ingress.counters->retransmitted.Get(), 0);
  }
}

// On shared cores a round trip mostly waits for others' packets, so it does not follow the window.
// Without `are_ports_limited`, as on a ToR with a TAP port, the later rack loses its share.
TEST(KnownIssueTest, SlightlyLaterRackKeepsItsShareOfAnOverloadedFabric) {
  const Duration target = std::chrono::milliseconds(100);
  const auto measure_flight = [&](double round_trip_factor) {
    const Duration round_trip = FromSeconds(round_trip_factor * ToSeconds(target));
    RackWindow::Common common;
    RackWindow window(common);
    TimePoint now;
    uint32_t count = 0;
    for (int round = 0; round < 10; ++round, now += round_trip) {
      for (count = 0; count < 100 && window.HasCapacity(now, target); ++count)
        window.RecordSent(now);
      for (uint32_t index = 0; index < count; ++index) window.RecordLeftFabric();
      window.RecordReport(count, /*is_marked=*/true, round_trip, target, now + round_trip);
    }
    return count;
  };
  const uint32_t later_flight = measure_flight(1.3);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(2 * later_flight, measure_flight(1)), "later_flight");
}

TEST(LateRackTest, ChannelsTakeEqualTurnsInTheWindow) {
  constexpr HostPortIndex kChannelCount = 8;
  TorPair tors(kChannelCount);
  tors.OfferPackets(400 * kChannelCount);
  tors.RunPeriods(400, 4 * kServiceRate, kServiceRate);
  std::vector<size_t> queued_counts;
  tors.ingress.ingress.ForEachChannel([&](const IngressChannel& channel) {
    queued_counts.push_back(channel.queued_count() + channel.sent_count());
  });
  ASSERT_EQ(queued_counts.size(), kChannelCount);
  const auto [fewest, most] = std::ranges::minmax(queued_counts);
  EXPECT_LT(most, 1.1 * static_cast<double>(fewest));
}

// The default class's copies wait in a remote queue, so the rack sends no report.
TEST(LateRackTest, UnreportedCopiesOfOneClassDelayNoOtherClass) {
  TorPair tors(8);
  tors.OfferPackets(200);
  tors.RunPeriods(20, 1, 0);
  tors.fifo.clear();
  std::vector<uint8_t> packet(kPacketSize);
  packet[0] = 0x45;
  packet[8] = 64;
  SetIpSize(packet.data(), packet.size());
  for (int count = 0; count < 3; ++count) {
    tors.ingress.ingress.AcceptPacket(1, IpPacket::Parse(packet).value(), /*flow_hash=*/2, {1, 0},
                                      kControlClass);
  }
  tors.ingress.Poll();
  EXPECT_EQ(std::ranges::count_if(tors.fifo,
                                  [](const Record& record) {
                                    return ParseRecord(record).is_data() &&
                                           ParseRecord(record).traffic_class() == kControlClass;
                                  }),
            3);
}

TEST(LateRackTest, PortThatCanBePausedHoldsWhatItDeliversInTwoRoundTrips) {
  TorPair tors(kMaxHostsPerRack);
  tors.ingress.ingress.SetPausable(0, true);
  tors.RunPeriods(200, 4 * kServiceRate, kServiceRate);
  EXPECT_NEAR(tors.ingress.counters->GetInCustody(), 2.25 * tors.GetTargetFlight(),
              tors.GetTargetFlight() / 2);
  EXPECT_FALSE(tors.fifo.empty());
}

TEST(LateRackTest, PortInTheLongCycleHoldsWhatItDeliversInOneUnloadedRoundTrip) {
  TorPair tors(kMaxHostsPerRack);
  tors.ingress.ingress.SetPausable(0, true);
  tors.ingress.context.overload.SetLongCycle(true);
  tors.RunPeriods(200, 4 * kServiceRate, kServiceRate);
  const uint64_t old_count = tors.GetConfirmedCount();
  tors.RunPeriods(100, 4 * kServiceRate, kServiceRate);
  EXPECT_LT(tors.ingress.counters->GetInCustody(), tors.GetTargetFlight());
  EXPECT_EQ(tors.GetConfirmedCount() - old_count, 100 * kStepsPerPeriod * kServiceRate);
}

TEST(LateRackTest, IdlePortOfALateTorTakesARoundTripOfPackets) {
  TorPair tors(8);
  tors.ingress.ingress.SetPausable(0, true);
  tors.RunPeriods(100, 0, 0);
  const SwitchLimits& limits = tors.ingress.limits;
  for (int batch = 0; batch < 4; ++batch)
    tors.ingress.context.overload.BeginBatch(2 * limits.probe_period);
  ASSERT_TRUE(tors.ingress.context.overload.is_fabric_overloaded());
  tors.OfferPackets(10'000);
  const double round_trip_count = limits.host_rate.GetBytesIn(limits.max_round_trip) / 1500;
  EXPECT_GT(tors.ingress.counters->GetInCustody(),
            tors.ingress.ingress.ledger().min_packet_count() + round_trip_count / 2);
}

TEST(LateRackTest, LimitsEndWithTheMarks) {
  TorPair tors(8);
  tors.ingress.ingress.SetPausable(0, true);
  tors.RunPeriods(100, 4 * kServiceRate, kServiceRate);
  tors.is_marking = false;
  tors.RunPeriods(50, 0, kServiceRate);
  ASSERT_EQ(tors.ingress.counters->GetInCustody(), 0);
  tors.OfferPackets(1000);
  EXPECT_EQ(tors.fifo.size(), 1000);
}

// Without a mark, a long round trip is that of a long path.
TEST(LateRackTest, UnmarkedReportsLimitNothing) {
  TorPair tors(kMaxHostsPerRack);
  tors.is_marking = false;
  tors.RunPeriods(50, 4 * kServiceRate, kServiceRate);
  EXPECT_GT(tors.fifo.size(), 10 * tors.GetTargetFlight());
}

TEST(LateRackTest, FlightStopsGrowingWithoutReports) {
  TorPair tors(kMaxHostsPerRack);
  tors.RunPeriods(50, 4 * kServiceRate, 0);
  const auto data_count = std::ranges::count_if(
      tors.fifo, [](const Record& record) { return ParseRecord(record).is_data(); });
  EXPECT_NEAR(data_count, 4 * tors.GetTargetFlight(), 4 * kServiceRate);
}

size_t CountRequestsToSilentRack(HostPortIndex channel_count) {
  TorPair tors(channel_count);
  tors.OfferPackets(channel_count);
  tors.fifo.clear();
  tors.RunPeriods(200, 0, 0);
  return tors.fifo.size();
}

TEST(LateRackTest, RequestsToASilentRackDoNotFollowTheNumberOfChannels) {
  EXPECT_LT(CountRequestsToSilentRack(kMaxHostsPerRack), 2 * CountRequestsToSilentRack(1));
}

TEST(LateRackTest, OneAnswerMakesAllChannelsAskAtOnce) {
  constexpr HostPortIndex kChannelCount = kMaxHostsPerRack;
  TorPair tors(kChannelCount);
  tors.is_marking = false;
  tors.OfferPackets(kChannelCount);
  tors.RunPeriods(50, 0, 0);
  const Record request = tors.fifo.back();
  tors.fifo.clear();
  tors.DeliverRecord(request);
  EXPECT_GE(tors.fifo.size(), kChannelCount - 1);
  tors.RunPeriods(10, 0, SIZE_MAX);
  EXPECT_EQ(tors.GetConfirmedCount(), kChannelCount);
}

TEST(LateRackTest, UnderOverloadOnlyAMuchLaterRecordShowsALoss) {
  TorPair tors(1);
  tors.RunPeriods(20, kServiceRate, kServiceRate);
  ASSERT_TRUE(tors.ingress.context.overload.is_fabric_overloaded());
  tors.OfferPackets(2);
  tors.DeliverRecord(tors.fifo.back());
  tors.fifo.clear();
  tors.ingress.RunFor(100 * tors.ingress.limits.probe_period);
  EXPECT_EQ(tors.ingress.counters->retransmitted.Get(), 0);
  tors.DeliverRecord(tors.fifo.back());
  EXPECT_EQ(tors.ingress.counters->retransmitted.Get(), 1);
}

// Returns the time from a copy's loss to its retransmission, under overload.
Duration MeasureRecoveryTime(bool has_socket_overflow) {
  TorPair tors(1);
  tors.RunPeriods(20, 4 * kServiceRate, kServiceRate);
  while (tors.ingress.counters->GetInCustody() > 0) tors.RunPeriods(1, 0, kServiceRate);
  EXPECT_TRUE(tors.ingress.context.overload.is_fabric_overloaded());
  if (has_socket_overflow) tors.ingress.context.overload.RecordSocketOverflow();
  tors.OfferPackets(1);
  tors.fifo.clear();
  const TimePoint send_time = tors.ingress.context.now;
  while (tors.ingress.counters->retransmitted.Get() == 0)
    tors.ingress.RunFor(tors.ingress.limits.probe_period, tors.egress);
  return tors.ingress.context.now - send_time;
}

TEST(LateRackTest, OnlyASocketOverflowShortensTheRecoveryUnderOverload) {
  EXPECT_LE(MeasureRecoveryTime(true) + MakeTestConfig().probe_period() * kDeadIntervalPeriods,
            MeasureRecoveryTime(false));
}

// The ToR asks its router whenever it schedules or checks a channel. Here, each of `channel_count`
// channels has one packet that waits for the rack's window.
size_t CountRouterQueries(HostPortIndex channel_count,
                          const std::function<void(IngressTor&)>& action) {
  TorPair tors(channel_count);
  tors.ingress.ingress.UpdatePath(1);
  tors.RunPeriods(100, 4 * kServiceRate, kServiceRate);
  const size_t old_count = tors.ingress.router.query_count;
  action(tors.ingress);
  return tors.ingress.router.query_count - old_count;
}

TEST(BacklogWorkTest, StallAndChangeOfOtherRoutesVisitNoChannel) {
  const auto change_routes = [](IngressTor& tor) {
    tor.ingress.HandleStall(tor.limits.probe_period);
    tor.ingress.HandleRouteChange(1);
    tor.ingress.UpdatePath(1);
    tor.Poll();
  };
  EXPECT_EQ(CountRouterQueries(kMaxHostsPerRack, change_routes),
            CountRouterQueries(1, change_routes));
}

TEST(BacklogWorkTest, WaitingChannelHasNoTimerInEachPeriod) {
  constexpr int kPeriodCount = 200;
  constexpr HostPortIndex kChannelCount = kMaxHostsPerRack;
  const auto wait = [&](IngressTor& tor) { tor.RunFor(kPeriodCount * tor.limits.probe_period); };
  // A timer in each period would take at least two queries.
  EXPECT_LT(CountRouterQueries(kChannelCount, wait), kChannelCount * kPeriodCount / 2);
}

TEST(BacklogWorkTest, DeadlineTableVisitsOnlyDueIndexes) {
  DeadlineTable table;
  const auto get_time = [](size_t index) { return TimePoint(Duration(index * 7 % 1000)); };
  for (size_t index = 0; index < 1000; ++index) table.SetDeadline(index, get_time(index));
  table.SetDeadline(0, kNever);
  for (TimePoint now(Duration(1)); now < TimePoint(Duration(1000)); now += Duration(1)) {
    std::vector<TimePoint> times;
    const TimePoint next_time =
        table.HandleDueDeadlines(now, [&](size_t index) { times.push_back(get_time(index)); });
    ASSERT_EQ(times, std::vector{now});
    ASSERT_EQ(next_time, now == TimePoint(Duration(999)) ? kNever : now + Duration(1));
  }
}

}  // namespace
}  // namespace suvi
