#include "core/routing/route_table.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "core/routing/forwarding_table.h"
#include "test_context.h"

namespace suvi {
namespace {

constexpr RackId kRack = 1;
constexpr LinkState kHealthyLink = {.has_session = true,
                                    .is_up = true,
                                    .has_recent_proof = true,
                                    .is_live = true,
                                    .grade = LinkGrade::kHealthy,
                                    .rate = Rate::FromBitsPerSecond(1e8)};

// Tables that exchange their updates without loss. Ports 0 and 1 of switch 0 lead to kRack in two
// links, port 2 in three, and port 3 in four.
class RouteTableTest : public testing::Test {
 protected:
  struct Switch {
    explicit Switch(const SwitchConfig& config) : test(config) {}

    TestContext test;
    RouteTable table{test.context};
  };

  RouteTableTest() {
    std::vector<SwitchConfig> configs(9, MakeTestConfig());
    for (size_t id = 0; id < configs.size(); ++id) {
      configs[id].id = configs[id].label = id;
      configs[id].ports.clear();
    }
    for (const std::vector<SwitchId>& path :
         {std::vector<SwitchId>{0, 2, 1}, {0, 3, 1}, {0, 4, 5, 1}, {0, 6, 7, 8, 1}}) {
      for (size_t index = 1; index < path.size(); ++index) {
        SwitchConfig& first = configs[path[index - 1]];
        SwitchConfig& second = configs[path[index]];
        const PortIndex first_port = first.ports.size();
        const PortIndex second_port = second.ports.size();
        first.ports.push_back({second.id, second.label, second_port, {}, kHealthyLink.rate});
        second.ports.push_back({first.id, first.label, first_port, {}, kHealthyLink.rate});
      }
    }
    for (const SwitchConfig& config : configs) {
      RouteTable& routes = switches_.emplace_back(config).table;
      for (size_t port = 0; port < config.ports.size(); ++port)
        routes.SetLinkState(port, kHealthyLink);
    }
    links_.fill(kHealthyLink);
    RunPeriods(10);
  }

  RouteTable& table() { return switches_[0].table; }

  void RunPeriods(int count) {
    for (int period = 0; period < count; ++period) {
      ++timestamp_;
      for (Switch& entry : switches_) RunSwitch(entry);
    }
  }

  void RunSwitch(Switch& entry) {
    entry.table.UpdateRoutes();
    entry.table.EndPeriod();
    const SwitchConfig& config = entry.test.context.config;
    for (size_t port = 0; port < config.ports.size(); ++port) {
      RouteTable& peer = switches_[config.ports[port].neighbor].table;
      const PortIndex peer_port = config.ports[port].neighbor_port;
      if (config.id == 0) {
        entry.table.SetLinkState(port, links_[port]);
        peer.SetLinkState(peer_port, links_[port]);
      }
      peer.HandleUpdate(peer_port, entry.table.BuildUpdate(port));
      const uint64_t echo = timestamp_ - (config.ports[port].neighbor > config.id ? 1 : 0);
      peer.flooder().HandleUpdate(peer_port, entry.table.flooder().BuildUpdate(port, timestamp_),
                                  echo);
    }
  }

  // Lets the tables converge on links_, and returns the ports of switch 0 for kRack.
  uint64_t ComputeHopBits() {
    RunPeriods(10);
    return table().GetForwardingHops(kRack).bits();
  }

  void SetDown(PortIndex port, int level = 1) {
    links_[port] = {.has_session = true,
                    .grade = static_cast<LinkGrade>(static_cast<int>(LinkGrade::kDown) + level),
                    .rate = kHealthyLink.rate};
  }

  std::deque<Switch> switches_;
  // Both ends of the links of switch 0.
  std::array<LinkState, 4> links_;
  uint64_t timestamp_ = 0;
};

TEST_F(RouteTableTest, OverdueHopIsAvoidedButNeverForALongerPath) {
  EXPECT_EQ(ComputeHopBits(), 0b0011);
  links_[0].is_overdue = true;
  EXPECT_EQ(ComputeHopBits(), 0b0010);
  links_[1].is_overdue = true;
  EXPECT_EQ(ComputeHopBits(), 0b0011);
}

TEST_F(RouteTableTest, DegradedPathIsLeftOnlyForOneMoreLink) {
  for (const PortIndex port : {0, 1}) {
    links_[port].is_degraded = true;
    links_[port].grade = LinkGrade::kDegraded;
  }
  EXPECT_EQ(ComputeHopBits(), 0b0100);
  SetDown(2);
  EXPECT_EQ(ComputeHopBits(), 0b0011);
  // Two degraded links cost more than the four healthy ones through port 3.
  for (const SwitchId id : {2, 3}) switches_[id].table.SetLinkState(1, links_[0]);
  EXPECT_EQ(ComputeHopBits(), 0b0011);
}

TEST_F(RouteTableTest, DegradedHopTakesTheOverflowUntilTheLoadHasStayedLow) {
  links_[0].is_degraded = true;
  EXPECT_EQ(ComputeHopBits(), 0b0010);
  table().SetLinkLoad(1, 0.85F);
  EXPECT_EQ(ComputeHopBits(), 0b0011);
  table().SetLinkLoad(1, 0.5F);
  EXPECT_EQ(ComputeHopBits(), 0b0011);
  RunPeriods(50);
  EXPECT_EQ(ComputeHopBits(), 0b0010);
}

TEST_F(RouteTableTest, SlowHopTakesItsShareOnlyOnceASharedBottleneckHasAQueue) {
  links_[0].delay_level = 4;
  for (const float load : {1.0F, 1.75F}) {
    for (const SwitchId id : {2, 3}) switches_[id].table.SetLinkLoad(1, load);
    RunPeriods(20);
    EXPECT_EQ(table().GetRoute(kRack).slow_weight > 0, load > 1);
  }
}

TEST_F(RouteTableTest, PathThatOverflowsOntoAnIdleSlowHopIsAdvertisedBelowTheTargetLoad) {
  // Switch 4 then reaches kRack only through switch 0.
  for (const auto& [id, port] : {std::pair{4, 1}, {5, 0}}) {
    switches_[id].table.SetLinkState(port,
                                     {.grade = LinkGrade::kRemoved, .rate = kHealthyLink.rate});
  }
  links_[0].delay_level = 4;
  table().SetLinkLoad(1, 0.875F);
  RunPeriods(20);
  EXPECT_EQ(switches_[4].table.GetAdvertisedLoad(kRack, 0), 0.8125F);
}

TEST_F(RouteTableTest, NoHopIsSlowWhileTheProbePeriodIsLongerThanConfigured) {
  links_[0].delay_level = 4;
  EXPECT_EQ(ComputeHopBits(), 0b0010);
  switches_[0].test.context.limits.period_scale = 24;
  EXPECT_EQ(ComputeHopBits(), 0b0011);
  switches_[0].test.context.limits.period_scale = 1;
  EXPECT_EQ(ComputeHopBits(), 0b0010);
}

TEST_F(RouteTableTest, HealthyDetourOfAnyLengthReplacesLossyAndSilentPaths) {
  links_[0].is_live = false;
  links_[0].grade = LinkGrade::kLossy;
  SetDown(1);
  SetDown(2);
  EXPECT_EQ(ComputeHopBits(), 0b1000);
  SetDown(3);
  EXPECT_EQ(ComputeHopBits(), 0b0001);
  EXPECT_EQ(table().GetStatus(kRack), RouteStatus::kUnverified);
}

TEST_F(RouteTableTest, LastResortTakesTheShortestSilenceUnlessAPathIsUncertain) {
  for (const PortIndex port : {0, 1, 2, 3}) SetDown(port, /*level=*/4 - port);
  EXPECT_EQ(ComputeHopBits(), 0);
  EXPECT_EQ(table().GetForwardingHops(kRack, RecordType::kAck).bits(), 0b1000);
  for (LinkState& link : links_) link.is_up = true;
  EXPECT_EQ(ComputeHopBits(), 0b1000);
  EXPECT_EQ(table().GetStatus(kRack), RouteStatus::kSuspect);
  links_[2].grade = LinkGrade::kUncertain;
  RunPeriods(50);
  EXPECT_EQ(ComputeHopBits(), 0);
}

TEST_F(RouteTableTest, UnderJitterTheLastResortWaitsAndNeedsEchoes) {
  for (const PortIndex port : {0, 1, 2, 3}) SetDown(port);
  links_[1].has_jitter = links_[1].is_up = true;
  EXPECT_EQ(ComputeHopBits(), 0);
  RunPeriods(30);
  EXPECT_EQ(ComputeHopBits(), 0b0010);
}

TEST_F(RouteTableTest, RackIsCutOffOnlyByRemovedLinksInACompleteMap) {
  const Switch restarted(switches_[0].test.context.config);
  EXPECT_EQ(restarted.table.GetStatus(kRack), RouteStatus::kSuspect);
  links_.fill({.grade = LinkGrade::kRemoved, .rate = kHealthyLink.rate});
  EXPECT_EQ(ComputeHopBits(), 0);
  for (const PortIndex port : {0, 1, 2, 3}) {
    EXPECT_EQ(table().GetStatus(kRack), RouteStatus::kSilent);
    links_[port].grade = LinkGrade::kClosed;
    EXPECT_EQ(ComputeHopBits(), 0);
  }
  EXPECT_EQ(table().GetStatus(kRack), RouteStatus::kNone);
}

TEST_F(RouteTableTest, PathHasTheCapacityOfItsSlowestLink) {
  LinkState slow_link = kHealthyLink;
  slow_link.rate = Rate::FromBitsPerSecond(25e6);
  switches_[2].table.SetLinkState(1, slow_link);
  RunPeriods(5);
  // The vector has eight bits of mantissa.
  EXPECT_NEAR(table().GetPathCapacity(kRack, 0), 25e6, 25e6 / 256);
  EXPECT_EQ(table().GetPathCapacity(kRack, 1), 1e8F);
}

TEST_F(RouteTableTest, NewSessionForgetsTheVector) {
  table().HandleSessionChange(0);
  table().SetLinkState(0, kHealthyLink);
  table().UpdateRoutes();
  EXPECT_EQ(table().GetNextHops(kRack).bits(), 0b0010);
}

TEST_F(RouteTableTest, ForwardingTableNeverDiffersFromTheNextHops) {
  ForwardingTable forwarding_table(table(), switches_[0].test.context.config);
  ASSERT_NE(forwarding_table.FindGroup(kRack), nullptr);
  EXPECT_EQ(forwarding_table.FindGroup(kRack)->hop_bits, 0b11);
  Random random(1);
  std::set<uint64_t> group_bits;
  const auto check_group = [&] {
    const HopGroup* group = forwarding_table.FindGroup(kRack);
    group_bits.insert(group != nullptr ? group->hop_bits : 0);
    if (group == nullptr) return;
    EXPECT_EQ(group->hop_bits, table().GetNextHops(kRack).bits());
    for (const PortIndex port : group->hops)
      EXPECT_EQ(links_[port].rate, links_[group->first_hop].rate);
  };
  for (int step = 0; step < 500; ++step) {
    const PortIndex port = random.DrawBelow(2);
    links_[port] = kHealthyLink;
    switch (random.DrawBelow(8)) {
      case 0:
        SetDown(port);
        break;
      case 1:
        links_[port].is_overdue = true;
        break;
      case 2:
        links_[port].is_degraded = true;
        break;
      case 3:
        links_[port].delay_level = 12;
        break;
      case 4:
        links_[port].rate = Rate::FromBitsPerSecond(1e7);
        break;
      default:
        break;
    }
    table().SetLinkLoad(port, static_cast<float>(random.DrawFraction()));
    table().SetLinkState(port, links_[port]);
    check_group();
    for (size_t count = random.DrawBelow(4); count > 0; --count) {
      RunPeriods(1);
      check_group();
    }
  }
  EXPECT_EQ(group_bits, (std::set<uint64_t>{0, 0b01, 0b10, 0b11}));
}

}  // namespace
}  // namespace suvi
