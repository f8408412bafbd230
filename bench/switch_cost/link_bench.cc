#include "link_bench.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/system_time.h"
#include "bench_host.h"
#include "bench_support.h"
#include "core/config/values.h"
#include "management/topology/placement.h"

namespace suvi {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

constexpr size_t kPayloadSize = 1400;
constexpr size_t kIpPacketSize = kPayloadSize + 28;
constexpr size_t kSmallPayloadSize = 18;
constexpr size_t kSmallFrameSize = 60;
constexpr int kDelaySampleCount = 101;

struct LinkCase {
  Rate rate;
  Duration delay;
  Duration batch_interval;
  // If set, a link of this rate and a transit switch precede the measured link.
  std::optional<Rate> upstream_rate;
};

constexpr Rate FromMegabits(double value) { return Rate::FromBitsPerSecond(value * 1e6); }

constexpr auto kCases = std::to_array<LinkCase>({
    {FromMegabits(5), microseconds(100), milliseconds(20)},
    {FromMegabits(100), microseconds(100), milliseconds(1)},
    {FromMegabits(100), milliseconds(10), milliseconds(1)},
    {FromMegabits(1000), milliseconds(1), microseconds(200)},
    {FromMegabits(100), microseconds(100), milliseconds(1), FromMegabits(1000)},
});

// The measured link is the last one, and leads to host 1's ToR.
Topology BuildTopology(const LinkCase& link, uint16_t base_port, const Settings& settings) {
  Topology topology{.settings = settings};
  topology.settings.batch_interval = link.batch_interval;
  topology.settings.probe_period = std::max<Duration>(milliseconds(10), 2 * link.batch_interval);
  const Rate host_rate = Rate::FromBitsPerSecond(10 * link.rate.bits_per_second());
  SwitchId sender = AddSwitch(topology, "ingress", 1, host_rate);
  const SwitchId egress = AddSwitch(topology, "egress", 1, host_rate);
  if (link.upstream_rate) {
    sender = AddSwitch(topology, "transit");
    AddLink(topology, 0, sender, *link.upstream_rate, Duration::zero());
  }
  AddLink(topology, sender, egress, link.rate, link.delay);
  AssignHostAddresses(topology);
  PlaceSwitches(topology, {&kLoopbackAddress, 1}, base_port);
  return topology;
}

// Returns the median time from host to host of single small packets on an idle fabric.
Duration MeasureDelay(const ScopedFabric& fabric, BenchHost& receiver) {
  const Topology& topology = fabric->topology();
  // One frame is due for each second that SendFrames is told has elapsed.
  BenchHost sender(fabric.ConnectHost(0), topology, 0,
                   HostLoad{1, kSmallPayloadSize, 1, Rate::FromBitsPerSecond(8 * kSmallFrameSize)});
  Random random(1);
  std::vector<Duration> delays;
  for (int index = 1; index <= kDelaySampleCount; ++index) {
    SleepInterruptibly(*topology.settings.batch_interval * random.DrawBelow(3000) / 1000);
    const TimePoint start_time = GetMonotonicTime();
    sender.SendFrames(std::chrono::seconds(index));
    while (receiver.received_count() < static_cast<uint64_t>(index)) {
      receiver.ReceiveFrames();
      if (GetMonotonicTime() > start_time + std::chrono::seconds(10)) {
        throw OperationError("a packet did not arrive within 10 s");
      }
    }
    delays.push_back(GetMonotonicTime() - start_time);
  }
  std::sort(delays.begin(), delays.end());
  return delays[delays.size() / 2];
}

// Rates in bit/s of the saturated link's UDP payload, and of the IP packets that the host receives.
struct MeasuredRates {
  double wire;
  double ip;
};

MeasuredRates MeasureRates(const ScopedFabric& fabric, Duration duration) {
  const Topology& topology = fabric->topology();
  BenchHost receiver(fabric.ConnectHost(1), topology, 1, std::nullopt);
  BenchHost sender(fabric.ConnectHost(0), topology, 0, HostLoad{1, kPayloadSize});
  const std::jthread thread = StartHostThread({&sender, &receiver}, microseconds(100));
  SleepInterruptibly(std::chrono::seconds(1));

  const TopologyLink& link = topology.links.back();
  const Counter& tx_bytes =
      fabric->GetSharedState(link.switches[0]).GetWireCounters(link.ports[0]).tx_bytes;
  const TimePoint start_time = GetMonotonicTime();
  const uint64_t start_byte_count = tx_bytes.Get();
  const uint64_t start_packet_count = receiver.received_count();
  SleepInterruptibly(duration);
  const double scale = 8 / ToSeconds(GetMonotonicTime() - start_time);
  if (receiver.error_count() > 0) throw OperationError("the flow lost or reordered packets");
  return {scale * static_cast<double>(tx_bytes.Get() - start_byte_count),
          scale * static_cast<double>((receiver.received_count() - start_packet_count) *
                                      kIpPacketSize)};
}

}  // namespace

void RunLinkBench(Duration duration, uint16_t base_port, const Settings& settings) {
  fmt::print("{:>16} {:>9} {:>9} {:>10} {:>10} {:>9} {:>9}\n", "rate", "delay_ms", "batch_ms",
             "median_ms", "wire/rate", "ip/rate", "resent");
  for (const LinkCase& link : kCases) {
    const ScopedFabric fabric(BuildTopology(link, base_port, settings));
    BenchHost receiver(fabric.ConnectHost(1), fabric->topology(), 1, std::nullopt);
    const Duration delay = MeasureDelay(fabric, receiver);
    const MeasuredRates rates = MeasureRates(fabric, duration);
    const std::string step = link.upstream_rate ? FormatRate(*link.upstream_rate) + " > " : "";
    fmt::print("{:>16} {:>9.2f} {:>9.2f} {:>10.2f} {:>10.4f} {:>9.4f} {:>9}\n",
               step + FormatRate(link.rate), 1e3 * ToSeconds(link.delay),
               1e3 * ToSeconds(link.batch_interval), 1e3 * ToSeconds(delay),
               rates.wire / link.rate.bits_per_second(), rates.ip / link.rate.bits_per_second(),
               fabric->ReadCounters(0).retransmitted.Get());
    std::fflush(stdout);
  }
}

}  // namespace suvi
