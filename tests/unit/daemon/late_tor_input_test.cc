// What a ToR that keeps running late takes from its hosts, in virtual time.
#include <gtest/gtest.h>
#include <netinet/ip.h>

#include "base/memory_map.h"
#include "emulation/emulated_switch.h"
#include "offload_test_support.h"
#include "test_context.h"

namespace suvi {
namespace {

// The hosts read nothing, so no accepted packet leaves the ingress buffer.
class BlockedOutput : public SwitchOutput {
  void SendDatagrams(PortIndex /*port*/, const DatagramBatch& /*batch*/) override {}
  size_t WriteFrames(HostPortIndex /*port*/, std::span<const iovec> /*frames*/) override {
    return 0;
  }
};

// Returns the part of what port 0's link has carried since the previous batch that the ToR accepts.
double MeasureAdmittedFraction(bool is_tap, size_t payload_size) {
  const SwitchConfig config = MakeTestConfig();
  const MemoryMap memory = MemoryMap::CreateAnonymous(SharedState::GetSize(config));
  const SharedState state = SharedState::Initialize(memory.bytes(), config);
  BlockedOutput output;
  TimePoint now(std::chrono::seconds(1));
  EmulatedSwitch tor(config, state, output, 1, now);
  const Duration lateness = 4 * config.probe_period();
  for (int batch = 0; batch < 30; ++batch, now += lateness) {
    tor.BeginBatch(now, lateness);
    tor.SetHostCoalescing(0, is_tap);
    for (const HostPortIndex port : {0, 1}) tor.SetHostConnected(port, true);
    tor.FinishBatch();
  }
  Frame frame = BuildFrame({.payload_size = payload_size});
  frame[sizeof(MacAddress)] = 2;
  StoreInteger<uint32_t>(&frame[kEthernetHeaderSize + offsetof(iphdr, saddr)], 0xc6120002);
  StoreInteger<uint32_t>(&frame[kEthernetHeaderSize + offsetof(iphdr, daddr)], 0xc6120003);
  const size_t ip_size = frame.size() - kEthernetHeaderSize;
  SetIpSize(&frame[kEthernetHeaderSize], ip_size);
  for (int batch = 0; batch < 2; ++batch, now += lateness) {
    tor.BeginBatch(now, lateness);
    while (tor.CanReadFrame(0)) tor.HandleFrame(0, frame, now - lateness);
    tor.FinishBatch();
  }
  const double link_size = config.host_ports[0].rate.GetBytesIn(2 * lateness);
  return static_cast<double>(state.counters().accepted.Get() * frame.size()) / link_size;
}

TEST(LateTorInputTest, ThrottlesOnlyHostsThatCanBePaused) {
  for (const size_t payload_size : {10, 1000}) {
    EXPECT_LT(MeasureAdmittedFraction(/*is_tap=*/false, payload_size), 0.5) << payload_size;
    EXPECT_GT(MeasureAdmittedFraction(/*is_tap=*/true, payload_size), 0.99) << payload_size;
  }
}

}  // namespace
}  // namespace suvi
