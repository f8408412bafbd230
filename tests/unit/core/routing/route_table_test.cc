#include "core/routing/route_table.h"

#include <gtest/gtest.h>

#include "test_context.h"

namespace suvi {
namespace {

constexpr RackId kRack = 1;
constexpr size_t kPortCount = 3;
constexpr Rate kRate = Rate::FromBitsPerSecond(1e8);

SwitchConfig MakeConfig() {
  SwitchConfig config = MakeTestConfig();
  config.ports.clear();
  for (size_t id = 2; id < 2 + kPortCount; ++id) {
    config.ports.push_back({.neighbor = static_cast<SwitchId>(id), .rate = kRate});
  }
  return config;
}

// The table of one ToR. Ports 0 and 1 lead to kRack in 2 links, and port 2 in 4.
class RouteTableTest : public testing::Test {
 protected:
  RouteTableTest() {
    for (PortIndex port = 0; port < kPortCount; ++port) {
      SetLink(port, Suspicion::kNone);
      Advertise(port, port < 2 ? 1 : 3);
    }
  }

  void SetLink(PortIndex port, Suspicion suspicion, bool is_overdue = false) {
    table_.SetLinkState(port, {true, is_overdue, suspicion, kRate});
    Exchange();
  }

  void Advertise(PortIndex port, uint8_t distance, Suspicion suspicion = Suspicion::kNone,
                 Incarnation incarnation = 7) {
    layout_.Write(kRack, {distance, suspicion, 1e8, incarnation}, [&](size_t offset, Bytes bytes) {
      neighbors_[port].Advertise(offset, bytes, /*is_urgent=*/true);
    });
    Exchange();
  }

  void Exchange() {
    std::vector<uint8_t> buffer(table_.max_update_size());
    for (PortIndex port = 0; port < kPortCount; ++port) {
      neighbors_[port].AddBudget(1e6);
      const VectorUpdate update = neighbors_[port].BuildUpdate(buffer.data());
      layout_.EncodeBlockIndexes(MutableBytes(buffer).first(update.entries.size()));
      table_.HandleUpdate(port, update);
    }
    has_added_hop_ |= table_.UpdateRoutes().has_added_hop;
    for (PortIndex port = 0; port < kPortCount; ++port) {
      neighbors_[port].HandleUpdate(
          table_.BuildUpdate(port), [](size_t /*block*/) {},
          [&](size_t index) { return layout_.DecodeBlockIndex(index); });
    }
  }

  void RunPeriods(int count) {
    for (int period = 0; period < count; ++period) {
      test_.context.previous_driver_time = test_.context.driver_time;
      test_.context.driver_time += test_.context.limits.probe_period;
      table_.EndPeriod();
      Exchange();
    }
  }

  [[nodiscard]] uint64_t GetNextHopBits() const { return route_.next_hops.bits(); }
  [[nodiscard]] Advertisement GetOffer(PortIndex port) const {
    return layout_.Read(neighbors_[port].received(), kRack);
  }

  TestContext test_{MakeConfig()};
  RouteTable table_{test_.context};
  const Route& route_ = table_.GetRoute(kRack);
  const ProbeLayout layout_{2};
  bool has_added_hop_ = false;
  std::vector<ProbeExchange> neighbors_{kPortCount, ProbeExchange(layout_.size())};
};

TEST_F(RouteTableTest, UsesShortestHopsAndOffersThemNoRoute) {
  EXPECT_EQ(GetNextHopBits(), 0b011);
  EXPECT_EQ(GetOffer(0).distance, kUnreachable);
  EXPECT_EQ(GetOffer(2).distance, 2);
}

TEST_F(RouteTableTest, OverdueHopIsAvoidedLocallyAndNeverForALongerPath) {
  const Advertisement offer = GetOffer(2);
  SetLink(0, Suspicion::kNone, /*is_overdue=*/true);
  EXPECT_EQ(GetNextHopBits(), 0b010);
  EXPECT_EQ(GetOffer(2), offer);
  SetLink(1, Suspicion::kNone, /*is_overdue=*/true);
  EXPECT_EQ(GetNextHopBits(), 0b011);
  EXPECT_EQ(GetOffer(2).suspicion, Suspicion::kDegraded);
}

TEST_F(RouteTableTest, TrustedDetourReplacesLossyLateAndSilentPaths) {
  for (const Suspicion suspicion : {Suspicion::kLossy, Suspicion::kLate, Suspicion::kSilent}) {
    SetLink(0, suspicion);
    Advertise(1, 1, suspicion);
    EXPECT_EQ(GetNextHopBits(), 0b100);
    EXPECT_EQ(GetOffer(1).distance, 4);
    EXPECT_EQ(table_.FindAlternateHop(kRack, PortSet(0b101), kMaxHopCount).bits(),
              suspicion == Suspicion::kSilent ? 0 : 0b010);
  }
  SetLink(0, Suspicion::kNone);
  EXPECT_EQ(GetNextHopBits(), 0b001);
}

TEST_F(RouteTableTest, SilentPathIsAnAlternateToALateRoute) {
  SetLink(0, Suspicion::kSilent);
  Advertise(1, kUnreachable);
  Advertise(2, 3, Suspicion::kLate);
  EXPECT_EQ(GetNextHopBits(), 0b100);
  EXPECT_EQ(table_.FindAlternateHop(kRack, PortSet(0b100), kMaxHopCount).bits(), 0b001);
}

TEST_F(RouteTableTest, ShorterRouteOverTheSameHopReleasesParkedRecords) {
  Advertise(1, kUnreachable);
  Advertise(2, kUnreachable);
  Advertise(0, 9);
  has_added_hop_ = false;
  Advertise(0, 1);
  EXPECT_TRUE(has_added_hop_);
}

TEST_F(RouteTableTest, DegradedPathIsLeftOnlyForOneMoreLink) {
  SetLink(0, Suspicion::kDegraded);
  SetLink(1, Suspicion::kDegraded);
  EXPECT_EQ(GetNextHopBits(), 0b011);
  Advertise(2, 2);
  EXPECT_EQ(GetNextHopBits(), 0b100);
}

TEST_F(RouteTableTest, DegradedHopTakesTheOverflow) {
  SetLink(0, Suspicion::kDegraded);
  EXPECT_EQ(GetNextHopBits(), 0b010);
  table_.SetLinkLoad(1, 0.85F);
  RunPeriods(1);
  EXPECT_EQ(GetNextHopBits(), 0b011);
  table_.SetLinkLoad(1, 0.5F);
  RunPeriods(70);
  EXPECT_EQ(GetNextHopBits(), 0b010);
}

TEST_F(RouteTableTest, IdleOverdueHopDoesNotPreventTheOverflow) {
  Advertise(2, 1, Suspicion::kDegraded);
  SetLink(0, Suspicion::kNone, /*is_overdue=*/true);
  table_.SetLinkLoad(1, 0.85F);
  RunPeriods(1);
  EXPECT_EQ(GetNextHopBits(), 0b110);
}

TEST_F(RouteTableTest, WithoutATrustedPathTheShortestSilenceWins) {
  SetLink(0, Suspicion::kMax);
  SetLink(1, Suspicion::kMax);
  SetLink(2, Suspicion::kSilent);
  EXPECT_TRUE(route_.is_suspect());
  EXPECT_EQ(GetNextHopBits(), 0b100);
  EXPECT_EQ(test_.counters->reachable_rack_count.Get(), 1);
}

TEST_F(RouteTableTest, FallingBackToASilentLinkWaitsAndKeepsTheNewerIncarnation) {
  Advertise(2, kUnreachable);
  SetLink(0, Suspicion::kMax);
  Advertise(1, 1, Suspicion::kNone, /*incarnation=*/8);
  Advertise(1, kUnreachable);
  EXPECT_EQ(GetNextHopBits(), 0);
  RunPeriods(kDeadIntervalPeriods);
  EXPECT_EQ(GetNextHopBits(), 0b001);
  EXPECT_EQ(route_.summary.incarnation, 8);
}

TEST_F(RouteTableTest, FallingBackToARecentlyProvenLinkDoesNotWait) {
  Advertise(1, kUnreachable);
  table_.SetLinkState(0, {.is_usable = true,
                          .suspicion = Suspicion::kSilent,
                          .rate = kRate,
                          .has_recent_proof = true});
  Exchange();
  Advertise(2, kUnreachable);
  EXPECT_EQ(GetNextHopBits(), 0b001);
  SetLink(0, Suspicion::kSilent);
  EXPECT_EQ(GetNextHopBits(), 0);
}

TEST_F(RouteTableTest, LinkSilentFor125PeriodsHidesNoDetourOverSlowSwitches) {
  Advertise(1, kUnreachable);
  Advertise(2, kMaxHopCount - 1, Suspicion::kLongSilent);
  SetLink(0, Suspicion{6});
  EXPECT_EQ(route_.shortest_hops.bits(), 0b100);
}

TEST_F(RouteTableTest, JitterDelaysTheOfferOfADetour) {
  table_.SetJitter(2 * test_.context.limits.probe_period);
  Advertise(0, 1, Suspicion::kSilent);
  EXPECT_EQ(GetNextHopBits(), 0b010);
  RunPeriods(3);
  EXPECT_EQ(GetOffer(0).rank(), kPendingDetour);
  RunPeriods(1);
  EXPECT_EQ(GetOffer(0).distance, 2);
}

TEST_F(RouteTableTest, RecoveredPathIsOfferedToTheDetourHopAtOnce) {
  table_.SetJitter(2 * test_.context.limits.probe_period);
  SetLink(0, Suspicion::kSilent);
  SetLink(1, Suspicion::kSilent);
  EXPECT_EQ(GetNextHopBits(), 0b100);
  SetLink(0, Suspicion::kNone);
  EXPECT_EQ(GetOffer(2).distance, 2);
}

TEST_F(RouteTableTest, SilentPathCarriesNothingWhileADetourIsPending) {
  Advertise(2, kPendingDetour.distance, kPendingDetour.suspicion);
  SetLink(0, Suspicion::kSilent);
  SetLink(1, Suspicion::kSilent);
  EXPECT_EQ(GetNextHopBits(), 0);
  RunPeriods(kDeadIntervalPeriods);
  EXPECT_EQ(GetNextHopBits(), 0);
  Advertise(2, kUnreachable);
  EXPECT_EQ(GetNextHopBits(), 0b011);
}

TEST_F(RouteTableTest, PendingDetourIsPassedOnTowardTheFailure) {
  Advertise(2, kPendingDetour.distance, kPendingDetour.suspicion);
  Advertise(1, kUnreachable);
  EXPECT_EQ(GetOffer(0).rank(), PathRank());
  Advertise(0, 1, Suspicion::kSilent);
  EXPECT_EQ(GetOffer(0).rank(), kPendingDetour);
  Advertise(2, kUnreachable);
  EXPECT_EQ(GetOffer(0).rank(), PathRank());
}

TEST_F(RouteTableTest, SecondFailureDoesNotBringBackTheFirstDeadHopAtOnce) {
  Advertise(2, kUnreachable);
  SetLink(0, Suspicion::kSilent);
  SetLink(1, Suspicion::kSilent);
  EXPECT_EQ(GetNextHopBits(), 0b010);
  RunPeriods(kDeadIntervalPeriods);
  EXPECT_EQ(GetNextHopBits(), 0b011);
}

TEST_F(RouteTableTest, UnderJitterASilentLinkCarriesNothingBeforeItsNextEcho) {
  Advertise(1, kUnreachable);
  Advertise(2, kUnreachable);
  SetLink(0, Suspicion::kSilent, /*is_overdue=*/true);
  EXPECT_EQ(GetNextHopBits(), 0b001);
  table_.SetJitter(test_.context.limits.probe_period);
  Exchange();
  EXPECT_EQ(GetNextHopBits(), 0);
  SetLink(0, Suspicion::kSilent, /*is_overdue=*/false);
  EXPECT_EQ(GetNextHopBits(), 0b001);
}

TEST_F(RouteTableTest, WithdrawalByANewSessionIsPendingWhileTheNeighborConnects) {
  Advertise(1, kUnreachable);
  Advertise(2, kUnreachable);
  table_.HandleSessionChange(0);
  neighbors_[0].Reset();
  table_.SetLinkState(0, {.is_connecting = true});
  Exchange();
  EXPECT_TRUE(table_.IsRestartPending(kRack));
  EXPECT_EQ(GetOffer(2).rank(), kPendingRestart);
  table_.SetLinkState(0, {});
  Exchange();
  EXPECT_FALSE(table_.IsRestartPending(kRack));
  EXPECT_EQ(GetOffer(2).rank(), PathRank());
}

TEST_F(RouteTableTest, NeighborsPendingRestartIsPassedOnUntilRestartTimeout) {
  Advertise(1, kUnreachable);
  Advertise(2, kUnreachable);
  Advertise(0, kPendingRestart.distance, kPendingRestart.suspicion);
  EXPECT_EQ(GetOffer(2).rank(), kPendingRestart);
  test_.context.driver_time += test_.context.limits.restart_timeout;
  Exchange();
  EXPECT_FALSE(table_.IsRestartPending(kRack));
}

TEST_F(RouteTableTest, NewSessionForgetsTheVector) {
  table_.HandleSessionChange(0);
  neighbors_[0].Reset();
  SetLink(0, Suspicion::kNone);
  EXPECT_EQ(GetNextHopBits(), 0b010);
  EXPECT_EQ(GetOffer(0).distance, 2);
}

}  // namespace
}  // namespace suvi
