#include "daemon/io/tap_host_port.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <thread>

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
std::optional<uint64_t> CountUnreadSegmentsInNewNamespace(bool changes_address) {
  std::optional<uint64_t> unread_count;
  std::thread([&] {
    if (unshare(CLONE_NEWNET) == 0 && access("/dev/net/tun", W_OK) == 0)
      unread_count = CountUnreadSegments(changes_address);
  }).join();
  return unread_count;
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
