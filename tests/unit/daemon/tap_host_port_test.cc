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

// Returns the number of the device's token buckets that have `rate` in the notation of tc.
int CountTokenBuckets(const std::string& rate) {
  const std::string command = "tc qdisc show dev tap0 | grep -c 'tbf.* rate " + rate + " '";
  // NOLINTNEXTLINE(cert-env33-c)
  const std::unique_ptr<FILE, int (*)(FILE*)> output(popen(command.c_str(), "r"), pclose);
  std::array<char, 16> text{};
  return std::stoi(fgets(text.data(), text.size(), output.get()));
}

TEST(TapHostPortTest, WithoutBackpressureAQueueIsThrottledUntilItsBacklogHasLeft) {
  RunInNewNamespace([] {
    TestPort test_port(/*has_hook_programs=*/true, /*may_have_backpressure=*/false);
    // The port replaces the kernel's default qdiscs.
    // NOLINTNEXTLINE(cert-env33-c,concurrency-mt-unsafe)
    ASSERT_EQ(std::system("tc qdisc delete dev tap0 root && ip address add 198.18.0.2/24 dev tap0"),
              0);
    const auto wait_for_buckets = [&](const std::string& rate, int count, bool takes_frames) {
      for (int attempt = 0; attempt < 2000; ++attempt) {
        test_port.RunBatch();
        while (takes_frames && test_port.port->ReadFrame(kAllClasses)) {
        }
        if (CountTokenBuckets(rate) == count) return true;
      }
      return false;
    };
    ASSERT_TRUE(
        wait_for_buckets("64Mbit", kFirstSharedTcpQueue - kIcmpQueue, /*takes_frames=*/true));
    // The port restores the neighbor entries last.
    // NOLINTNEXTLINE(cert-env33-c,concurrency-mt-unsafe)
    while (std::system("ip neighbor | grep -q PERMANENT") != 0) test_port.RunBatch();
    const FileDescriptor sender = OpenSocket(AF_INET);
    const int buffer_size = 8 << 20;
    setsockopt(sender.get(), SOL_SOCKET, SO_SNDBUFFORCE, &buffer_size, sizeof buffer_size);
    const sockaddr_in gateway{AF_INET, htons(9), {inet_addr("198.18.0.1")}};
    const std::array<char, 1400> payload{};
    for (int count = 0; count < 300; ++count) {
      sendto(sender.get(), payload.data(), payload.size(), 0,
             reinterpret_cast<const sockaddr*>(&gateway), sizeof gateway);
    }
    EXPECT_TRUE(wait_for_buckets("1Mbit", 1, /*takes_frames=*/false));
    EXPECT_TRUE(
        wait_for_buckets("64Mbit", kFirstSharedTcpQueue - kIcmpQueue, /*takes_frames=*/true));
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
