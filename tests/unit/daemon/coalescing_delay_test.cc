// When a ToR writes frames to a host port that joins TCP segments, in virtual time.
#include <gmock/gmock.h>

#include "base/memory_map.h"
#include "emulation/emulated_switch.h"
#include "offload_test_support.h"
#include "test_context.h"

namespace suvi {
namespace {

using std::chrono_literals::operator""us;
using testing::ElementsAre;

class CoalescingDelayTest : public testing::Test, private SwitchOutput {
 protected:
  CoalescingDelayTest() {
    tor_.BeginBatch(now_, {});
    tor_.SetHostCoalescing(1, true);
    for (const HostPortIndex port : {0, 1}) tor_.SetHostConnected(port, true);
    tor_.FinishBatch();
    // The ToR learns the MAC address of host 1, and then has nothing to do.
    Run(1, {Readdress(BuildFrame({}), 3, 2)}, 20'000us);
  }

  // Sends `segments` from host 0 to host 1, and returns the frame count of each write.
  std::vector<size_t> Transfer(const std::vector<TestSegment>& segments, Duration duration) {
    std::vector<Frame> frames;
    frames.reserve(segments.size());
    for (const TestSegment& segment : segments)
      frames.push_back(Readdress(BuildFrame(segment), 2, 3));
    Run(0, frames, duration);
    return std::exchange(frame_counts_, {});
  }

  // The source port of each frame that host 1 has got.
  std::vector<uint16_t> written_ports_;

 private:
  static Frame Readdress(Frame frame, uint8_t source, uint8_t destination) {
    frame[sizeof(MacAddress)] = 2;
    StoreInteger<uint32_t>(&frame[26], 0xc6120000 + source);
    StoreInteger<uint32_t>(&frame[30], 0xc6120000 + destination);
    SetIpSize(&frame[kEthernetHeaderSize], frame.size() - kEthernetHeaderSize);
    return frame;
  }

  // Runs batches only at the ToR's own deadlines.
  void Run(HostPortIndex port, const std::vector<Frame>& frames, Duration duration) {
    auto frame = frames.begin();
    for (const TimePoint end = now_ + duration; now_ < end;) {
      tor_.BeginBatch(now_, {});
      while (frame != frames.end() && tor_.CanReadFrame(port))
        tor_.HandleFrame(port, *frame++, now_);
      now_ = std::clamp(tor_.FinishBatch(), now_ + 1us, std::max(end, now_ + 1us));
    }
  }

  void SendDatagrams(PortIndex /*port*/, const DatagramBatch& /*batch*/) override {}
  size_t WriteFrames(HostPortIndex port, std::span<const iovec> frames) override {
    if (port != 1) return frames.size();
    const size_t old_count = written_ports_.size();
    for (const iovec& piece : frames) {
      const uint8_t* frame = static_cast<const uint8_t*>(piece.iov_base) + kLengthPrefixSize;
      if (LoadInteger<uint16_t>(frame + 12) == kArpEtherType) continue;
      written_ports_.push_back(LoadInteger<uint16_t>(frame + kTestTcpOffset));
    }
    if (written_ports_.size() > old_count)
      frame_counts_.push_back(written_ports_.size() - old_count);
    return frames.size();
  }

  const SwitchConfig config_ = MakeTestConfig();
  MemoryMap memory_ = MemoryMap::CreateAnonymous(SharedState::GetSize(config_));
  TimePoint now_{std::chrono::seconds(1)};
  EmulatedSwitch tor_{config_, SharedState::Initialize(memory_.bytes(), config_), *this, 1, now_};
  std::vector<size_t> frame_counts_;
};

// At 100 Mbit/s, each of these frames takes 85 us on each of the two host links.
TEST_F(CoalescingDelayTest, PushEndsTheWait) {
  EXPECT_THAT(Transfer({{}, {}, {}, {.flags = kTcpAck | kTcpPush}}, 600us), ElementsAre(4));
}

TEST_F(CoalescingDelayTest, WaitEndsAfterTheTimeout) {
  EXPECT_THAT(Transfer({{}, {}}, 2600us), ElementsAre());
  EXPECT_THAT(Transfer({}, 200us), ElementsAre(2));
}

TEST_F(CoalescingDelayTest, OtherFlowPassesAnIncompleteSegment) {
  EXPECT_THAT(Transfer({{}, {}, {.protocol = IPPROTO_UDP}}, 600us), ElementsAre(1));
  EXPECT_THAT(Transfer({{.flags = kTcpAck | kTcpPush}}, 300us), ElementsAre(3));
}

TEST_F(CoalescingDelayTest, FramesOfInterleavedFlowsBecomeAdjacent) {
  Transfer({{}, {.port = 2}, {}, {.port = 2}, {}}, 3000us);
  EXPECT_THAT(written_ports_, ElementsAre(1, 1, 1, 2, 2));
}

TEST_F(CoalescingDelayTest, NoFramePassesAFragmentToJoinItsFlow) {
  Transfer({{}, {.port = 2}, {.port = 9, .fragment_field = 100}, {}}, 4000us);
  EXPECT_THAT(written_ports_, ElementsAre(1, 2, 9, 1));
}

TEST_F(CoalescingDelayTest, OtherFramesNeverWait) {
  EXPECT_THAT(Transfer({{.protocol = IPPROTO_UDP}}, 300us), ElementsAre(1));
  EXPECT_THAT(Transfer({{}, {.payload_size = 0}}, 300us), ElementsAre(2));
}

}  // namespace
}  // namespace suvi
