#include "emulation/shared_state.h"

#include <gtest/gtest.h>

#include "base/errors.h"
#include "base/memory_map.h"
#include "test_context.h"

namespace suvi {
namespace {

PortConfig MakePort(SwitchLabel neighbor, double rate_bps = 1e8) {
  return {.neighbor_label = neighbor, .rate = Rate::FromBitsPerSecond(rate_bps)};
}

TEST(SharedStateTest, CountersAndFaultsFollowTheirLinks) {
  SwitchConfig config = MakeTestConfig();
  config.ports = {MakePort(5000), MakePort(5001), MakePort(5002)};
  const MemoryMap memory = MemoryMap::CreateAnonymous(SharedState::GetMaxSize());
  const SharedState state = SharedState::Initialize(memory.bytes(), config);
  state.counters().accepted.Set(7);
  for (PortIndex port = 0; port < 3; ++port) {
    if (port < 2) state.GetWireControl(port).rate_bps.Set(1e6);
    state.GetWireControl(port).is_drained.Set(true);
    state.GetWireCounters(port).tx_bytes.Set(10 + port);
    state.GetSendTimes(port)[1].Set(TimePoint(Duration(20 + port)));
    state.counters().links[port].down_count.Set(30 + port);
    state.counters().events.Append({.subject = port, .kind = EventKind::kLinkUp});
  }

  config.ports = {MakePort(5001), MakePort(5002, 2e8), MakePort(5003), MakePort(5004)};
  config.addresses.first_hosts.push_back(6);
  // The second call is that of a later restart.
  for (int call = 0; call < 2; ++call) {
    state.Reconfigure(config);
    EXPECT_EQ(state.counters().accepted.Get(), 7);
    for (PortIndex port = 0; port < 4; ++port) {
      const bool is_kept = port < 2;
      EXPECT_EQ(state.GetWireControl(port).rate_bps.Get(), port == 0 ? 1e6 : port == 1 ? 2e8 : 1e8);
      EXPECT_EQ(state.GetWireControl(port).is_drained.Get(), is_kept);
      EXPECT_EQ(state.GetWireCounters(port).tx_bytes.Get(), is_kept ? 11 + port : 0);
      EXPECT_EQ(state.GetSendTimes(port)[1].Get(), TimePoint(Duration(is_kept ? 21 + port : 0)));
      EXPECT_EQ(state.GetSendTimes(port)[2].Get(), TimePoint());
      EXPECT_EQ(state.counters().links[port].down_count.Get(), is_kept ? 31 + port : 0);
    }
    EXPECT_EQ(state.counters().events.Find(0)->subject, SharedState::kRemovedPort);
    EXPECT_EQ(state.counters().events.Find(2)->subject, 1);
  }
}

TEST(SharedStateTest, AccessThatOverlapsAChangeOfPortsIsRepeated) {
  SwitchConfig config = MakeTestConfig();
  config.ports = {MakePort(5000), MakePort(5001)};
  const MemoryMap memory = MemoryMap::CreateAnonymous(SharedState::GetMaxSize());
  const SharedState state = SharedState::Initialize(memory.bytes(), config);
  config.ports = {MakePort(5001)};
  state.AccessPorts([&] {
    WireControl& control = state.GetWireControl(state.FindPort(5001).value());
    state.Reconfigure(config);
    control.is_outgoing_cut.Set(true);
  });
  EXPECT_TRUE(state.GetWireControl(0).is_outgoing_cut.Get());
}

TEST(SharedStateTest, RefusesAConfigurationThatDoesNotFit) {
  SwitchConfig config = MakeTestConfig();
  const MemoryMap memory = MemoryMap::CreateAnonymous(SharedState::GetSize(config));
  const SharedState state = SharedState::Initialize(memory.bytes(), config);
  config.ports.push_back(MakePort(5000));
  EXPECT_THROW(state.Reconfigure(config), OperationError);
  EXPECT_EQ(state.port_count(), 1);
}

}  // namespace
}  // namespace suvi
