#include "daemon/io/tap_host_port.h"

#include <gtest/gtest.h>
#include <linux/if_packet.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <thread>

#include "base/system_time.h"
#include "daemon/daemon_interface.h"
#include "daemon/socket_test_support.h"
#include "offload_test_support.h"
#include "test_context.h"

namespace suvi {
namespace {

FileDescriptor OpenSocket(int family, int protocol = 0) {
  return FileDescriptor(
      CheckSystemCall(socket(family, SOCK_DGRAM | SOCK_CLOEXEC, protocol), "socket"));
}

// A port on a new device tap0 of the thread's namespace.
class TestPort {
 public:
  explicit TestPort(bool has_hook_programs = true, bool may_have_backpressure = true) {
    config_.host_ports[0].rate = Rate::FromBitsPerSecond(64e6);
    RecordTapPort(".", 0, "tap0");
    const TapRecord record = ReadTapRecord(".", 0).value();
    HostIoState state = TapHostPort::OpenDevice(record, config_, 0);
    if (!has_hook_programs) {
      DetachHookPrograms(state.device_location.index, ReadTapRecord(".", 0)->sent_counter_id);
      state.device_properties.has_hook_programs = false;
    }
    state.device_properties.has_backpressure &= may_have_backpressure;
    port.emplace(
        record, config_, storage_.Get(), [](const FlowKey&, TrafficClass) { return true; },
        std::move(state));
    address_ = port->ExportState().device_mac;
  }

  // Writes 10 adjacent TCP segments to the device's first MAC address.
  size_t WriteSegments() {
    std::vector<Frame> frames(10);
    std::vector<iovec> pieces;
    for (uint16_t index = 0; Frame & frame : frames) {
      frame = BuildFrame({.sequence = 1000U * index, .id = index});
      std::ranges::copy(address_, frame.begin());
      frame.insert(frame.begin(), kLengthPrefixSize, 0);
      pieces.push_back({frame.data(), frame.size()});
      ++index;
    }
    return port->WriteFrames(pieces);
  }

  void RunBatch() {
    PollSet poll_set;
    port->AddToPoll(poll_set, /*readable_classes=*/0);
    poll_set.Wait(Duration::zero());
    port->BeginBatch(GetMonotonicTime());
  }

  // Closes the port.
  uint64_t CountUnreadFrames() {
    port.reset();
    return storage_.Get().counters.unread.Get();
  }

 private:
  SwitchConfig config_ = MakeTestConfig();
  TestStorage storage_;
  MacAddress address_{};

 public:
  std::optional<TapHostPort> port;
};

// Runs `test` with a network namespace and a working directory of its own.
void RunInNewNamespace(const std::function<void()>& test) {
  const SocketDirectory directory;
  bool is_allowed = false;
  std::thread([&] {
    is_allowed = unshare(CLONE_NEWNET | CLONE_FS) == 0 && access("/dev/net/tun", W_OK) == 0;
    if (!is_allowed) return;
    std::filesystem::current_path(directory.path());
    test();
  }).join();
  if (!is_allowed) GTEST_SKIP() << "a TAP device needs CAP_SYS_ADMIN and /dev/net/tun";
}

void ChangeMacAddress() {
  const FileDescriptor control = OpenSocket(AF_INET);
  ifreq request{.ifr_ifrn = {"tap0"}};
  CheckSystemCall(ioctl(control.get(), SIOCGIFHWADDR, &request), "SIOCGIFHWADDR");
  request.ifr_hwaddr.sa_data[5] ^= 1;
  CheckSystemCall(ioctl(control.get(), SIOCSIFHWADDR, &request), "SIOCSIFHWADDR");
}

// The bridge is down, so it forwards on no port.
void AddToDisabledBridge() {
  const FileDescriptor control = OpenSocket(AF_INET);
  ifreq request{.ifr_ifrn = {"br0"}};
  CheckSystemCall(ioctl(control.get(), SIOCBRADDBR, request.ifr_name), "SIOCBRADDBR");
  request.ifr_ifindex = static_cast<int>(if_nametoindex("tap0"));
  CheckSystemCall(ioctl(control.get(), SIOCBRADDIF, &request), "SIOCBRADDIF");
}

TEST(TapHostPortTest, NoFrameIsWrittenOnceABridgeHasStoppedForwarding) {
  RunInNewNamespace([] {
    TestPort test_port;
    AddToDisabledBridge();
    EXPECT_EQ(test_port.WriteSegments(), 0);
    EXPECT_FALSE(test_port.port->is_connected());
    test_port.RunBatch();
    EXPECT_EQ(test_port.CountUnreadFrames(), 0);
  });
}

// The port cannot tell whether the change came before or after the write.
TEST(TapHostPortTest, FramesThatAreWrittenAsABridgeStopsForwardingCountAsUnread) {
  RunInNewNamespace([] {
    TestPort test_port;
    EXPECT_EQ(test_port.WriteSegments(), 10);
    AddToDisabledBridge();
    test_port.RunBatch();
    EXPECT_FALSE(test_port.port->is_connected());
    EXPECT_EQ(test_port.CountUnreadFrames(), 10);
  });
}

TEST(TapHostPortTest, FramesThatAreWrittenDuringAChangeOfTheMacAddressArrive) {
  RunInNewNamespace([] {
    TestPort test_port;
    const FileDescriptor receiver = OpenSocket(AF_PACKET, htons(kIpv4EtherType));
    ChangeMacAddress();
    EXPECT_EQ(test_port.WriteSegments(), 10);
    sockaddr_ll source{};
    socklen_t source_size = sizeof source;
    EXPECT_GT(recvfrom(receiver.get(), nullptr, 0, MSG_TRUNC | MSG_DONTWAIT,
                       reinterpret_cast<sockaddr*>(&source), &source_size),
              10'000);
    EXPECT_EQ(source.sll_pkttype, PACKET_HOST);
    EXPECT_EQ(test_port.CountUnreadFrames(), 0);
  });
}

int RunShell(const std::string& command) {
  return std::system(command.c_str());  // NOLINT(cert-env33-c,concurrency-mt-unsafe)
}

// With sch_plug, the buckets have no rate. Without it, theirs would need 340 s for the datagrams.
TEST(TapHostPortTest, WithoutBackpressureTheRingGetsOnlyTheCreditsThatThePortRenews) {
  RunInNewNamespace([] {
    constexpr uint32_t kDatagramCount = 30'000;
    TestPort test_port(/*has_hook_programs=*/true, /*may_have_backpressure=*/false);
    // The port replaces the kernel's default qdiscs.
    ASSERT_EQ(RunShell("tc qdisc delete dev tap0 root && ip link set tap0 txqueuelen 16384 && "
                       "ip address add 198.18.0.2/24 dev tap0"),
              0);
    const TimePoint deadline = GetMonotonicTime() + std::chrono::seconds(100);
    while (RunShell("ip neighbor | grep -q PERMANENT && tc qdisc | grep -q 'tbf 5520:'") != 0) {
      ASSERT_LT(GetMonotonicTime(), deadline);
      test_port.RunBatch();
    }
    const FileDescriptor sender = OpenSocket(AF_INET);
    const int buffer_size = 128 << 20;
    setsockopt(sender.get(), SOL_SOCKET, SO_SNDBUFFORCE, &buffer_size, sizeof buffer_size);
    const sockaddr_in gateway{AF_INET, htons(9), {inet_addr("198.18.0.1")}};
    for (std::array<uint32_t, 350> payload{}; payload.back() < kDatagramCount; ++payload.back()) {
      sendto(sender.get(), payload.data(), sizeof payload, 0,
             reinterpret_cast<const sockaddr*>(&gateway), sizeof gateway);
    }
    // The ring would have taken over half of them.
    EXPECT_EQ(RunShell("tc -s qdisc show dev tap0 root | grep -q 'backlog .* 2[0-9]\\{4\\}p'"), 0);
    for (uint32_t number = 0; number < kDatagramCount;) {
      ASSERT_LT(GetMonotonicTime(), deadline) << number;
      test_port.RunBatch();
      while (const std::optional<Bytes> frame = test_port.port->ReadFrame(kAllClasses)) {
        ASSERT_EQ(std::memcmp(frame->last(sizeof number).data(), &number, sizeof number), 0);
        ++number;
      }
      test_port.port->FinishReading();
    }
  });
}

TEST(TapHostPortTest, PausedPortShowsEachArpFrameOnceAndKeepsIt) {
  RunInNewNamespace([] {
    TestPort test_port;
    const sockaddr_ll destination{.sll_family = AF_PACKET,
                                  .sll_protocol = htons(kArpEtherType),
                                  .sll_ifindex = static_cast<int>(if_nametoindex("tap0")),
                                  .sll_halen = sizeof(MacAddress)};
    const std::array<uint8_t, 28> packet{};
    ASSERT_GT(sendto(OpenSocket(AF_PACKET).get(), packet.data(), packet.size(), 0,
                     reinterpret_cast<const sockaddr*>(&destination), sizeof destination),
              0);
    int frame_count = 0;
    for (int batch = 0; batch < 2; ++batch) {
      test_port.RunBatch();
      test_port.port->PeekFrames(GetMonotonicTime(), [&](Bytes) { ++frame_count; });
    }
    EXPECT_EQ(frame_count, 1);
    EXPECT_TRUE(test_port.port->ReadFrame(kAllClasses));
  });
}

TEST(TapHostPortTest, WithoutEbpfEachJoinedSegmentForAFormerMacAddressCountsAsUnread) {
  for (const bool changes_address : {false, true}) {
    RunInNewNamespace([&] {
      TestPort test_port(/*has_hook_programs=*/false);
      if (changes_address) ChangeMacAddress();
      EXPECT_EQ(test_port.WriteSegments(), 10);
      const uint64_t unread_count = test_port.CountUnreadFrames();
      // Before Linux 5.19, the kernel does not count the write itself.
      EXPECT_GE(unread_count, changes_address ? 9 : 0);
      EXPECT_LE(unread_count, changes_address ? 10 : 0);
    });
  }
}

}  // namespace
}  // namespace suvi
