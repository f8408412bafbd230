#include "daemon/io/tap_host_port.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <thread>

#include "base/system_time.h"
#include "daemon/socket_test_support.h"
#include "offload_test_support.h"
#include "test_context.h"

namespace suvi {
namespace {

// Returns `unread` after a write of 10 adjacent TCP segments. The thread needs a namespace of its
// own.
uint64_t CountUnreadSegments(bool changes_address) {
  const SwitchConfig config = MakeTestConfig();
  const TestStorage storage;
  const FileDescriptor device = OpenTapDevice("tap0", config.settings.host_mtu);
  TapRecord record;
  record.device_name = "tap0";
  HostIoState state{.is_tap = true, .is_connected = true};
  state.descriptors.push_back(DuplicateDescriptor(device));
  {
    TapHostPort port(
        record, config, storage.Get(), [](const FlowKey& /*flow*/) { return true; },
        std::move(state));
    const MacAddress old_address = port.ExportState().device_mac;
    ifreq request{};
    CheckSystemCall(ioctl(device.get(), SIOCGIFHWADDR, &request), "SIOCGIFHWADDR");
    request.ifr_hwaddr.sa_data[5] ^= changes_address ? 1 : 0;
    CheckSystemCall(ioctl(device.get(), SIOCSIFHWADDR, &request), "SIOCSIFHWADDR");

    std::vector<Frame> frames(10);
    std::vector<iovec> pieces;
    for (uint16_t index = 0; Frame & frame : frames) {
      frame = BuildFrame({.sequence = 1000U * index, .id = index});
      std::ranges::copy(old_address, frame.begin());
      frame.insert(frame.begin(), kLengthPrefixSize, 0);
      pieces.push_back({frame.data(), frame.size()});
      ++index;
    }
    EXPECT_EQ(port.WriteFrames(pieces), frames.size());
  }
  return storage.Get().counters.unread.Get();
}

// Returns nothing if the caller may not create a TAP device.
std::optional<uint64_t> CountInNewNamespace(const std::function<uint64_t()>& count_frames) {
  std::optional<uint64_t> frame_count;
  std::thread([&] {
    if (unshare(CLONE_NEWNET) == 0 && access("/dev/net/tun", W_OK) == 0)
      frame_count = count_frames();
  }).join();
  return frame_count;
}

std::optional<uint64_t> CountUnreadSegmentsInNewNamespace(bool changes_address) {
  return CountInNewNamespace([&] { return CountUnreadSegments(changes_address); });
}

// The bridge is down, so it forwards on no port.
void AddToDisabledBridge(const char* device_name) {
  const FileDescriptor control(
      CheckSystemCall(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
  ifreq request{.ifr_ifrn = {"br0"}};
  CheckSystemCall(ioctl(control.get(), SIOCBRADDBR, request.ifr_name), "SIOCBRADDBR");
  request.ifr_ifindex = static_cast<int>(if_nametoindex(device_name));
  CheckSystemCall(ioctl(control.get(), SIOCBRADDIF, &request), "SIOCBRADDIF");
}

// Returns `unread` after a write of 10 frames, just before which the device has stopped forwarding.
// The thread needs a namespace of its own.
uint64_t CountUnreadFramesOfDisabledBridge() {
  const SwitchConfig config = MakeTestConfig();
  const TestStorage storage;
  TapRecord record;
  record.device_name = "tap0";
  HostIoState state{.is_tap = true, .is_connected = true};
  state.descriptors.push_back(OpenTapDevice("tap0", config.settings.host_mtu));
  TapHostPort port(
      record, config, storage.Get(), [](const FlowKey& /*flow*/) { return true; },
      std::move(state));
  Frame frame = BuildFrame({});
  std::ranges::copy(port.ExportState().device_mac, frame.begin());
  frame.insert(frame.begin(), kLengthPrefixSize, 0);
  const std::vector<iovec> pieces(10, {frame.data(), frame.size()});
  AddToDisabledBridge("tap0");
  EXPECT_EQ(port.WriteFrames(pieces), pieces.size());
  for (int count = 0; count < 10'000 && port.is_connected(); ++count) {
    PollSet poll_set;
    port.AddToPoll(poll_set, /*can_read=*/false);
    poll_set.Wait(std::chrono::milliseconds(1));
    port.BeginBatch(GetMonotonicTime());
  }
  EXPECT_FALSE(port.is_connected());
  return storage.Get().counters.unread.Get();
}

TEST(KnownIssueTest, FramesThatAreWrittenAsABridgeStopsForwardingArrive) {
  const std::optional<uint64_t> unread_count =
      CountInNewNamespace(CountUnreadFramesOfDisabledBridge);
  if (!unread_count) GTEST_SKIP() << "a TAP device needs CAP_SYS_ADMIN and /dev/net/tun";
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(*unread_count, 0), "unread_count");
}

TEST(TapHostPortTest, FramesThatAreWrittenAsABridgeStopsForwardingCountAsUnread) {
  const std::optional<uint64_t> unread_count =
      CountInNewNamespace(CountUnreadFramesOfDisabledBridge);
  if (!unread_count) GTEST_SKIP() << "a TAP device needs CAP_SYS_ADMIN and /dev/net/tun";
  EXPECT_EQ(*unread_count, 10);
}

TEST(KnownIssueTest, FramesThatAreWrittenDuringAChangeOfTheMacAddressArrive) {
  const std::optional<uint64_t> unread_count = CountUnreadSegmentsInNewNamespace(true);
  if (!unread_count) GTEST_SKIP() << "a TAP device needs CAP_SYS_ADMIN and /dev/net/tun";
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(*unread_count, 0), "unread_count");
}

TEST(TapHostPortTest, EachJoinedSegmentForAFormerMacAddressCountsAsUnread) {
  for (const bool changes_address : {false, true}) {
    const std::optional<uint64_t> unread_count = CountUnreadSegmentsInNewNamespace(changes_address);
    if (!unread_count) GTEST_SKIP() << "a TAP device needs CAP_SYS_ADMIN and /dev/net/tun";
    // Before Linux 5.19, the kernel does not count the write itself.
    EXPECT_GE(*unread_count, changes_address ? 9 : 0);
    EXPECT_LE(*unread_count, changes_address ? 10 : 0);
  }
}

}  // namespace
}  // namespace suvi
