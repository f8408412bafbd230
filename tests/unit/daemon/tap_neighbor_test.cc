// How a ToR learns the MAC address on a port whose frames pass each other, in virtual time.
#include <gmock/gmock.h>

#include "base/memory_map.h"
#include "emulation/emulated_switch.h"
#include "offload_test_support.h"
#include "test_context.h"

namespace suvi {
namespace {

using std::chrono_literals::operator""ms;
using testing::Each;
using testing::SizeIs;

constexpr HostPortIndex kTapPort = 1;
constexpr Ipv4Address kSenderAddress = 0xc6120002;
constexpr Ipv4Address kTapAddress = kSenderAddress + kTapPort;
// The last bytes of MAC addresses.
constexpr uint8_t kOldMac = 7;
constexpr uint8_t kNewMac = 8;

class TapNeighborTest : public testing::Test, private SwitchOutput {
 protected:
  TapNeighborTest() {
    tor_.BeginBatch(now_, {});
    tor_.SetHostCoalescing(kTapPort, true);
    for (const HostPortIndex port : {0, 1}) tor_.SetHostConnected(port, true);
    tor_.FinishBatch();
    Run(20, kOldMac);
  }

  // In each millisecond, the TAP host gets a packet, and sends one from `source_mac` unless that
  // is 0. Returns the destinations of the packets that it has got.
  std::vector<uint8_t> Run(int duration_ms, uint8_t source_mac, bool reconnects = false) {
    for (int step = 0; step < duration_ms; ++step) {
      tor_.BeginBatch(now_ += 1ms, {});
      if (reconnects && step == 0) {
        for (const bool is_connected : {false, true}) tor_.SetHostConnected(kTapPort, is_connected);
      }
      if (std::exchange(has_request_, false) && answers_) {
        tor_.HandleFrame(kTapPort, BuildArpReply(), now_);
      }
      if (source_mac != 0) {
        tor_.HandleFrame(kTapPort, BuildPacket(source_mac, kTapAddress, kSenderAddress), now_);
      }
      tor_.HandleFrame(0, BuildPacket(1, kSenderAddress, kTapAddress), now_);
      tor_.FinishBatch();
      tor_.BeginBatch(now_ + std::chrono::microseconds(500), {});
      tor_.FinishBatch();
    }
    return std::exchange(destinations_, {});
  }

  uint8_t mac_ = kOldMac;
  bool answers_ = true;

 private:
  static Frame BuildPacket(uint8_t mac, Ipv4Address source, Ipv4Address destination) {
    Frame frame = BuildFrame({.payload_size = 100, .protocol = IPPROTO_UDP});
    std::ranges::copy(MacAddress{2, 0, 0, 0, 0, mac}, &frame[sizeof(MacAddress)]);
    StoreInteger<uint32_t>(&frame[26], source);
    StoreInteger<uint32_t>(&frame[30], destination);
    SetIpSize(&frame[kEthernetHeaderSize], frame.size() - kEthernetHeaderSize);
    return frame;
  }

  [[nodiscard]] Frame BuildArpReply() const {
    const MacAddress mac{2, 0, 0, 0, 0, mac_};
    Frame frame(42);
    ByteWriter writer(frame.data());
    writer.WriteBytes(MacAddress{});
    writer.WriteBytes(mac);
    writer.Write<uint16_t>(kArpEtherType);
    writer.Write<uint64_t>(0x0001'0800'06'04'0002);
    writer.WriteBytes(mac);
    writer.Write<uint32_t>(kTapAddress);
    return frame;
  }

  void SendDatagrams(PortIndex /*port*/, const DatagramBatch& /*batch*/) override {}
  size_t WriteFrames(HostPortIndex port, std::span<const iovec> frames) override {
    for (const iovec& piece : frames.first(port == kTapPort ? frames.size() : 0)) {
      const uint8_t* frame = static_cast<const uint8_t*>(piece.iov_base) + kLengthPrefixSize;
      if (LoadInteger<uint16_t>(frame + 12) == kArpEtherType) {
        has_request_ = true;
      } else {
        destinations_.push_back(frame[sizeof(MacAddress) - 1]);
      }
    }
    return frames.size();
  }

  const SwitchConfig config_ = MakeTestConfig();
  MemoryMap memory_ = MemoryMap::CreateAnonymous(SharedState::GetSize(config_));
  TimePoint now_{std::chrono::seconds(1)};
  EmulatedSwitch tor_{config_, SharedState::Initialize(memory_.bytes(), config_), *this, 1, now_};
  bool has_request_ = false;
  std::vector<uint8_t> destinations_;
};

TEST_F(TapNeighborTest, BacklogDoesNotRestoreTheFormerAddress) {
  mac_ = kNewMac;
  std::vector<uint8_t> destinations = Run(1, kNewMac);
  std::ranges::copy(Run(2999, kOldMac), std::back_inserter(destinations));
  EXPECT_THAT(destinations, SizeIs(3000));
  EXPECT_THAT(destinations, Each(kNewMac));
}

TEST_F(TapNeighborTest, BacklogDoesNotHideASilentChange) {
  mac_ = kNewMac;
  EXPECT_LE(std::ranges::count(Run(2000, kOldMac), kOldMac), 101);
}

TEST_F(TapNeighborTest, BacklogOfAnEarlierConnectionDoesNotResolveTheAddress) {
  mac_ = kNewMac;
  const std::vector<uint8_t> destinations = Run(100, kOldMac, /*reconnects=*/true);
  EXPECT_THAT(destinations, SizeIs(100));
  EXPECT_THAT(destinations, Each(kNewMac));
}

TEST_F(TapNeighborTest, HostThatIgnoresArpLosesNothingInAChange) {
  answers_ = false;
  const std::vector<uint8_t> destinations = Run(500, kNewMac);
  EXPECT_THAT(destinations, SizeIs(500));
  EXPECT_THAT(destinations, Each(kNewMac));
}

}  // namespace
}  // namespace suvi
