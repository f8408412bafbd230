#include "management/launch/host_shaper.h"

#include <linux/filter.h>
#include <netinet/ip.h>

#include <algorithm>
#include <system_error>

#include "base/errors.h"
#include "core/config/values.h"
#include "core/wire/ipv4.h"
#include "daemon/io/qdisc_drop_reader.h"
#include "management/launch/host_origin_filter.h"
#include "management/launch/iproute.h"

namespace suvi {
namespace {

// The shaper is slightly slower than the link, so that a backlog in the ToR drains.
constexpr double kShaperRateFraction = 0.99;
// Makes up for a shaper timer that fires late.
constexpr Duration kShaperBurstTime = std::chrono::milliseconds(2);
// TCP keeps two or three large segments of each flow in the shaper, so a flow's own delay there is
// a multiple of this. The receiver acknowledges each segment, so shorter ones cost link time.
constexpr Duration kLargeSegmentTime = std::chrono::milliseconds(2);
constexpr uint32_t kTcpHashBits = 8;
constexpr uint32_t kOtherHashBits = 4;
constexpr uint32_t kClassCount = (1 << kTcpHashBits) + (1 << kOtherHashBits);
// A flow under this share of the link never waits for another flow's large segment. More bulk
// flows than it allows exceed the shaper's rate together, and the ToR's fair queue marks them.
constexpr double kGuaranteedShare = 1.0 / 64;
// All UDP sockets with one destination share a class. This holds the default send buffers of 256.
constexpr int kOtherQueueLength = 65536;
// A turn can end within a datagram, and Linux discards that if over 64 other fragments come before
// its next. This allows for the turns of two other protocols.
constexpr size_t kMaxOtherQuantumFrameCount = 28;
// 1:100, the first of kClassCount leaves under the root class 1:1.
constexpr uint32_t kFirstClass = 0x10100;
constexpr ClassHash kOtherHash{kOtherHashBits, kFirstClass};
constexpr ClassHash kTcpHash{kTcpHashBits, kFirstClass + (1 << kOtherHashBits)};

// Returns a classic BPF program, in the syntax of tc-bpf(8), that maps a frame to a leaf class.
// Classes take turns, so it reads only fields that are equal in all packets of a flow. Ports are
// missing from fragments, and so are used only for TCP, whose sockets send none. Other packets have
// classes of their own, and are hashed by addresses and protocol.
std::string FormatClassifier() {
  constexpr uint32_t kFragmentOffset = kEthernetHeaderSize + 6;
  constexpr uint32_t kProtocolOffset = kEthernetHeaderSize + 9;
  constexpr uint32_t kSourceOffset = kEthernetHeaderSize + 12;
  constexpr uint32_t kDestinationOffset = kEthernetHeaderSize + 16;
  const auto build_hash = [](ClassHash hash) {
    return std::vector<sock_filter>{BPF_STMT(BPF_MISC | BPF_TAX, 0),
                                    BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kDestinationOffset),
                                    BPF_STMT(BPF_ALU | BPF_MUL | BPF_K, ClassHash::kAddressFactor),
                                    BPF_STMT(BPF_ALU | BPF_ADD | BPF_X, 0),
                                    BPF_STMT(BPF_ALU | BPF_MUL | BPF_K, ClassHash::kHashFactor),
                                    BPF_STMT(BPF_ALU | BPF_RSH | BPF_K, 32 - hash.bit_count),
                                    BPF_STMT(BPF_ALU | BPF_ADD | BPF_K, hash.first_class),
                                    BPF_STMT(BPF_RET | BPF_A, 0)};
  };
  std::vector<sock_filter> other_hash = build_hash(kOtherHash);
  other_hash.insert(
      other_hash.begin(),
      {BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kProtocolOffset), BPF_STMT(BPF_MISC | BPF_TAX, 0),
       BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kSourceOffset), BPF_STMT(BPF_ALU | BPF_ADD | BPF_X, 0)});
  const std::vector<std::vector<sock_filter>> parts = {
      {BPF_STMT(BPF_LD | BPF_H | BPF_ABS, kFragmentOffset),
       BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, IP_MF | IP_OFFMASK, 2, 0),
       BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kProtocolOffset),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, IPPROTO_TCP, static_cast<uint8_t>(other_hash.size()),
                0)},
      other_hash,
      {BPF_STMT(BPF_LDX | BPF_B | BPF_MSH, kEthernetHeaderSize),
       BPF_STMT(BPF_LD | BPF_W | BPF_IND, kEthernetHeaderSize)},
      build_hash(kTcpHash)};
  std::vector<std::string> instructions;
  for (const std::vector<sock_filter>& part : parts) {
    for (const sock_filter& step : part) {
      instructions.push_back(fmt::format("{} {} {} {}", step.code, step.jt, step.jf, step.k));
    }
  }
  return fmt::format("{},{}", instructions.size(), fmt::join(instructions, ","));
}

// Returns the commands of tc that add or change the shaper's classes, as `verb` says. It also
// limits the size of the device's segments.
std::string PrepareShaperClasses(const Topology& topology, Rate rate,
                                 const std::string& device_name, std::string_view verb) {
  const size_t frame_size = kEthernetHeaderSize + topology.settings.host_mtu;
  const auto segment_count = static_cast<size_t>(
      std::clamp(rate.GetBytesIn(kLargeSegmentTime) / frame_size, 1.0, double{UINT16_MAX}));
  RunIprouteCommand(
      {"ip", "link", "set", "dev", device_name, "gso_max_segs", std::to_string(segment_count)});

  // HTB takes whole bytes per second.
  const double shaper_bps = std::max(kShaperRateFraction * rate.bits_per_second(), 8.0);
  const auto burst_size = std::clamp<size_t>(rate.GetBytesIn(kShaperBurstTime), 1, INT32_MAX);
  const auto format_limits = [&](size_t frame_count) {
    return fmt::format("ceil {:.0f}bit cburst {} quantum {}", shaper_bps, burst_size,
                       std::min<size_t>(frame_count * frame_size, UINT16_MAX));
  };
  const std::string limits = format_limits(segment_count);
  const std::string other_limits =
      format_limits(std::min(segment_count, kMaxOtherQuantumFrameCount));
  std::string commands =
      fmt::format("class {} dev {} parent 1: classid 1:1 htb rate {:.0f}bit burst {} {}\n", verb,
                  device_name, shaper_bps, burst_size, limits);
  for (uint32_t index = 0; index < kClassCount; ++index) {
    const double class_bps = std::max(kGuaranteedShare * shaper_bps, 8.0);
    commands +=
        fmt::format("class {} dev {} parent 1:1 classid 1:{:x} htb rate {:.0f}bit burst {} {}\n",
                    verb, device_name, (kFirstClass + index) & 0xffff, class_bps,
                    std::min(burst_size / 4 + 1, frame_size),
                    index < (1 << kOtherHashBits) ? other_limits : limits);
  }
  return commands;
}

}  // namespace

// A TAP device takes frames at any rate and releases the socket's memory at once, so only a qdisc
// can hold a socket back. HTB stands in for fq_codel, which small kernels lack and which would drop
// packets; see journal/host-queues.md. A flow below its class's guaranteed rate is sent at once,
// and the others take turns.
void AddHostShaper(const Topology& topology, HostLocation host, Rate rate,
                   const std::string& device_name) {
  std::string class_commands = PrepareShaperClasses(topology, rate, device_name, "add");
  for (uint32_t index = 0; index < 1 << kOtherHashBits; ++index) {
    class_commands += fmt::format("qdisc add dev {} parent 1:{:x} pfifo limit {}\n", device_name,
                                  (kFirstClass + index) & 0xffff, kOtherQueueLength);
  }
  RunIprouteCommand(
      {"tc", "-batch", "-"},
      fmt::format("qdisc replace dev {0} root handle 2: pfifo\n"
                  "qdisc replace dev {0} root handle 1: htb default 0\n"
                  "{1}filter add dev {0} parent 1: protocol ip prio 2 bpf bytecode \"{2}\"\n",
                  device_name, class_commands, FormatClassifier()));
  try {
    AddOriginFilter(device_name, topology.addresses.GetHostAddress(host), kFirstClass, kTcpHash);
  } catch (const std::system_error& error) {
    PrintWarning(fmt::format("packets that host {} forwards will wait in its shaper: {}",
                             topology.addresses.GetHostIndex(host), error.what()));
  }
}

bool HasHostShaper(int device_index) {
  RouteSocket socket;
  const auto statistics = QueryTransmitStatistics(socket, device_index);
  return statistics && statistics->qdisc_handle == kShaperHandle;
}

void ChangeHostShaper(const Topology& topology, Rate rate, const std::string& device_name) {
  RunIprouteCommand({"tc", "-batch", "-"},
                    PrepareShaperClasses(topology, rate, device_name, "change"));
}

}  // namespace suvi
