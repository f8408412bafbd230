#include <gmock/gmock.h>
#include <netinet/ip.h>
#include <rapidcheck/gtest.h>

#include <deque>
#include <map>

#include "core/switch/segment_batching.h"
#include "daemon/io/frame_coalescer.h"
#include "daemon/io/frame_segmenter.h"
#include "daemon/io/host_port_io.h"
#include "daemon/socket_test_support.h"
#include "ipv6_frames.h"
#include "offload_test_support.h"

namespace suvi {
namespace {

std::vector<Frame> CutFrames(const VirtioHeader& header, const Frame& buffer) {
  const FrameSegmenter segmenter(header, buffer);
  std::vector<Frame> frames(segmenter.frame_count());
  // A process that resumes a read begins at any frame.
  for (size_t index = frames.size(); index-- > 0;) {
    frames[index].resize(segmenter.GetFrameSize(index));
    segmenter.CopyFrame(index, frames[index]);
  }
  return frames;
}

// The frames that a host gets, if its kernel cuts each write again.
struct Delivery {
  std::vector<Frame> frames;
  size_t write_count = 0;
};

// Every `failure_interval`-th write fails.
Delivery DeliverFrames(std::vector<Frame> frames, size_t failure_interval = SIZE_MAX,
                       const std::vector<size_t>& packet_counts = {}) {
  std::vector<iovec> pending;
  for (Frame& frame : frames) {
    frame.insert(frame.begin(), kLengthPrefixSize, 0);
    if (!packet_counts.empty()) frame[0] = packet_counts[pending.size()] - 1;
    pending.push_back({frame.data(), frame.size()});
  }
  Delivery delivery;
  const auto write = [&](std::span<const iovec> pieces) {
    if (++delivery.write_count % failure_interval == 0) return false;
    Frame buffer;
    for (const iovec& piece : pieces.subspan(1)) {
      const auto* data = static_cast<const uint8_t*>(piece.iov_base);
      buffer.insert(buffer.end(), data, data + piece.iov_len);
    }
    const VirtioHeader header = *static_cast<const VirtioHeader*>(pieces[0].iov_base);
    if (header.flags == VirtioHeader::kNeedsChecksum) {
      const size_t tcp_offset = header.checksum_start;
      EXPECT_EQ(LoadInteger<uint16_t>(&buffer[tcp_offset + header.checksum_offset]),
                SumWords(buffer, tcp_offset == kTestTcpOffset ? 26 : 22, tcp_offset,
                         IPPROTO_TCP + buffer.size() - tcp_offset));
    }
    for (Frame& frame : CutFrames(header, buffer)) delivery.frames.push_back(std::move(frame));
    return true;
  };
  const TestStorage storage;
  FrameCoalescer coalescer(storage.Get());
  for (std::span rest(pending); !rest.empty();) {
    rest = rest.subspan(coalescer.WriteFrames(rest, write));
    EXPECT_EQ(delivery.frames.size() + CountPrefixedPackets(rest), CountPrefixedPackets(pending));
  }
  return delivery;
}

RC_GTEST_PROP(FrameSegmenterTest, CutsAsANicDoes, (uint16_t id, uint32_t sequence)) {
  const auto gso_size = *rc::gen::inRange<size_t>(1, 3000);
  const auto payload_size = *rc::gen::inRange<size_t>(1, std::min<size_t>(40 * gso_size, 65000));
  const uint16_t flags = kTcpAck | kTcpPush | kTcpFin;
  sequence = -(sequence % 100'000);
  std::vector<Frame> expected;
  for (size_t offset = 0; offset < payload_size; offset += gso_size) {
    expected.push_back(BuildFrame({.sequence = static_cast<uint32_t>(sequence + offset),
                                   .id = static_cast<uint16_t>(id + expected.size()),
                                   .payload_size = std::min(gso_size, payload_size - offset),
                                   .flags = offset + gso_size < payload_size ? kTcpAck : flags}));
  }
  const Frame buffer =
      BuildFrame({.sequence = sequence, .id = id, .payload_size = payload_size, .flags = flags});
  RC_ASSERT(CutFrames(MakeGsoHeader(gso_size), buffer) == expected);
}

RC_GTEST_PROP(FrameCoalescerTest, DeliversTheFramesOfAnySplitIntoRuns, (uint16_t id)) {
  const auto gso_size = *rc::gen::inRange<size_t>(1, 3000);
  const auto payload_size = *rc::gen::inRange<size_t>(1, std::min<size_t>(90 * gso_size, 65000));
  const Frame buffer =
      BuildFrame({.id = id, .payload_size = payload_size, .flags = kTcpAck | kTcpPush});
  const FrameSegmenter segmenter(MakeGsoHeader(gso_size), buffer);
  std::vector<Frame> frames;
  std::vector<size_t> counts;
  std::vector<Frame> captured_frames;
  for (size_t index = 0; index < segmenter.frame_count(); index += counts.back()) {
    const size_t max_count = std::min(segmenter.GetMaxRunCount(), segmenter.frame_count() - index);
    const size_t count = counts.emplace_back(*rc::gen::inRange<size_t>(1, max_count + 1));
    Frame& frame = frames.emplace_back(segmenter.GetFrameSize(index, count));
    segmenter.CopyFrame(index, frame, count);
    RC_ASSERT(count == 1 ||
              TcpRun::Parse(Bytes(frame).subspan(kEthernetHeaderSize), count).has_value());
    ForEachFrame(frame, count,
                 [&](Bytes bytes) { captured_frames.emplace_back(bytes.begin(), bytes.end()); });
  }
  const std::vector<Frame> expected = CutFrames(MakeGsoHeader(gso_size), buffer);
  RC_ASSERT(captured_frames == expected);
  const Delivery delivery = DeliverFrames(frames, SIZE_MAX, counts);
  RC_ASSERT(delivery.frames == expected);
  RC_ASSERT(delivery.write_count == 1U);
  RC_ASSERT(DeliverFrames(frames, 2, counts).frames == expected);
}

TEST(FrameSegmenterTest, RunsOfAdjacentLongReadsAddUpToWholeRuns) {
  const auto cut_read = [](uint32_t first_index, size_t frame_count) {
    const Frame buffer =
        BuildFrame({.sequence = 77 + 1000 * first_index, .payload_size = 1000 * frame_count});
    const FrameSegmenter segmenter(MakeGsoHeader(1000), buffer);
    std::vector<size_t> counts;
    for (size_t index = 0; index < frame_count; index += counts.back()) {
      counts.push_back(segmenter.GetRunCount(index, 21));
    }
    return counts;
  };
  EXPECT_EQ(cut_read(0, 45), (std::vector<size_t>{21, 21, 3}));
  EXPECT_EQ(cut_read(45, 45), (std::vector<size_t>{18, 21, 6}));
  // A read that fits one run stays whole.
  EXPECT_EQ(cut_read(90, 21), std::vector<size_t>{21});
}

TEST(FrameSegmenterTest, CompletesAPartialChecksum) {
  const Frame expected = BuildFrame({.payload_size = 33});
  Frame buffer = expected;
  StoreInteger<uint16_t>(
      &buffer[kTestTcpOffset + kTcpChecksumOffset],
      SumWords(buffer, 26, kTestTcpOffset, IPPROTO_TCP + buffer.size() - kTestTcpOffset));
  VirtioHeader header = MakeGsoHeader(0);
  header.gso_type = VirtioHeader::kGsoNone;
  EXPECT_THAT(CutFrames(header, buffer), testing::ElementsAre(expected));
}

TEST(FrameSegmenterTest, ChecksumHasTheFinalDestinationOfASourceRoute) {
  const auto add_source_route = [](Frame frame) {
    frame.insert(frame.begin() + 30, {198, 18, 9, 9, IPOPT_NOP, IPOPT_LSRR, 7, 4});
    frame[kEthernetHeaderSize] += 2;
    SetIpSize(&frame[kEthernetHeaderSize], frame.size() - kEthernetHeaderSize);
    return frame;
  };
  Frame buffer = BuildFrame({.payload_size = 1500});
  StoreInteger<uint16_t>(
      &buffer[kTestTcpOffset + kTcpChecksumOffset],
      SumWords(buffer, 26, kTestTcpOffset, IPPROTO_TCP + buffer.size() - kTestTcpOffset));
  EXPECT_THAT(CutFrames(MakeGsoHeader(1000), add_source_route(buffer)),
              testing::ElementsAre(
                  add_source_route(BuildFrame({})),
                  add_source_route(BuildFrame({.sequence = 1000, .id = 1, .payload_size = 500}))));
}

TEST(FrameSegmenterTest, PassesOnABufferThatItsHeaderDoesNotFit) {
  Frame buffer = BuildFrame({});
  buffer.resize(kTestTcpOffset + 10);
  EXPECT_THAT(CutFrames(MakeGsoHeader(5), buffer), testing::ElementsAre(buffer));
}

TEST(FrameCoalescerTest, JoinsEachFlowUpToTheLargestPacket) {
  std::vector<Frame> frames;
  for (const uint16_t port : {1, 2}) {
    for (uint16_t index = 0; index < 130; ++index) {
      frames.push_back(BuildFrame({.port = port, .sequence = 1000U * index, .id = index}));
    }
  }
  EXPECT_EQ(DeliverFrames(frames).write_count, 4);
}

TEST(FrameCoalescerTest, JoinsInterleavedFlowsUpToTheLargestPacket) {
  std::deque<Frame> buffers;
  std::deque<Packet> packets;
  PacketQueue staged;
  for (uint16_t index = 0; index < 130; ++index) {
    for (const uint16_t port : {1, 2}) {
      Frame& buffer =
          buffers.emplace_back(BuildFrame({.port = port, .sequence = 1000U * index, .id = index}));
      Packet& packet = packets.emplace_back();
      packet.ip_size = buffer.size() - kEthernetHeaderSize;
      buffer.insert(buffer.begin(), Packet::kHeadroom - kEthernetHeaderSize, 0);
      packet.buffer = buffer.data();
      packet.SetOutputWithHeader(kEthernetHeaderSize);
      packet.flow_hash = port;
      packet.owner = 1;
      staged.PushBack(&packet);
    }
  }
  MoveCompleteSegmentsToFront(staged, /*now=*/{}, /*host_mtu=*/1500);
  std::vector<Frame> frames;
  staged.Drain([&](const Packet* packet) {
    frames.emplace_back(packet->output().begin(), packet->output().end());
  });
  ASSERT_EQ(frames.size(), packets.size());
  EXPECT_EQ(DeliverFrames(frames).write_count, 4);
}

TEST(FrameCoalescerTest, ReportsOnlyFramesThatTheDeviceTook) {
  const std::vector<Frame> frames = {BuildFrame({}), BuildFrame({.port = 2}),
                                     BuildFrame({.sequence = 1000, .id = 1})};
  EXPECT_THAT(DeliverFrames(frames, /*failure_interval=*/2).frames,
              testing::UnorderedElementsAreArray(frames));
}

TEST(FrameCoalescerTest, WritesFramesSeparatelyIfTheKernelRefusesTheJoinedOne) {
  std::array frames = {BuildFrame({}), BuildFrame({.sequence = 1000, .id = 1})};
  std::vector<iovec> pending;
  for (Frame& frame : frames) {
    frame.insert(frame.begin(), kLengthPrefixSize, 0);
    pending.push_back({frame.data(), frame.size()});
  }
  const auto refuse_gso = [](std::span<const iovec> pieces) {
    return static_cast<const VirtioHeader*>(pieces[0].iov_base)->gso_type == VirtioHeader::kGsoNone;
  };
  const TestStorage storage;
  FrameCoalescer coalescer(storage.Get());
  EXPECT_EQ(coalescer.WriteFrames(pending, refuse_gso), 0);
  EXPECT_EQ(coalescer.WriteFrames(pending, refuse_gso), 2);
}

TEST(FrameCoalescerTest, NothingPassesAFragment) {
  const std::vector<Frame> frames = {BuildFrame({}), BuildFrame({.port = 9, .fragment_field = 100}),
                                     BuildFrame({.sequence = 1000, .id = 1})};
  EXPECT_EQ(DeliverFrames(frames).frames, frames);
}

RC_GTEST_PROP(FrameCoalescerTest, KeepsEachFlowsFramesAndOrder, ()) {
  const auto draw = [](int end) { return *rc::gen::resize(100, rc::gen::inRange(0, end)); };
  std::array<TestSegment, 3> segments = {{{.port = 0}, {.port = 1}, {.port = 2}}};
  std::vector<Frame> frames;
  for (int count = draw(100); count > 0; --count) {
    TestSegment& segment = segments[draw(3)];
    segment.payload_size = draw(8) == 0 ? draw(200) : 100;
    segment.flags = kTcpAck ^ (draw(8) == 0 ? 1 << draw(12) : 0);
    segment.type_of_service = draw(16) == 0 ? 3 : 2;
    Frame frame = BuildFrame(segment);
    // Damage, which the host must still be able to detect, or a change of the Ethernet header.
    if (const int offset = draw(1500); offset < std::ssize(frame) && offset != kTestTcpOffset + 1) {
      frame[offset] ^= 1 << draw(8);
    }
    segment.sequence += segment.payload_size + (draw(16) == 0 ? 1 : 0);
    segment.id += draw(16) == 0 ? 0 : 1;
    frames.push_back(frame);
  }
  // A damaged frame may have left its flow.
  const auto group_by_flow = [](const std::vector<Frame>& list) {
    std::map<Frame, std::vector<Frame>> flows;
    for (const Frame& frame : list) {
      Frame key(&frame[26], &frame[kTestTcpOffset + 4]);
      key.push_back(ParseIpFrame(frame).has_value() ? 1 : 0);
      flows[key].push_back(frame);
    }
    return flows;
  };
  RC_ASSERT(group_by_flow(DeliverFrames(frames, 2 + draw(20)).frames) == group_by_flow(frames));
}

Frame BuildIpv6Segment(const TestSegment& segment, Ipv6Frame fields = {}) {
  const Frame frame = BuildFrame(segment);
  fields.protocol = IPPROTO_TCP;
  fields.payload.assign(frame.begin() + kTestTcpOffset, frame.end());
  return fields.Build();
}

TEST(Ipv6OffloadTest, SegmentIsCutAndJoinedAgain) {
  const VirtioHeader header{.gso_type = VirtioHeader::kGsoTcpV6, .gso_size = 1000};
  const Frame segment = BuildIpv6Segment({.payload_size = 2500});
  const std::vector<Frame> frames = {BuildIpv6Segment({}), BuildIpv6Segment({.sequence = 1000}),
                                     BuildIpv6Segment({.sequence = 2000, .payload_size = 500})};
  EXPECT_EQ(CutFrames(header, segment), frames);
  const FrameSegmenter segmenter(header, segment);
  Frame run(segmenter.GetFrameSize(0, 2));
  segmenter.CopyFrame(0, run, 2);
  EXPECT_TRUE(TcpRun::Parse(Bytes(run).subspan(kEthernetHeaderSize), 2));
  for (const Delivery& delivery :
       {DeliverFrames(frames), DeliverFrames({run, frames[2]}, SIZE_MAX, {2, 1})}) {
    EXPECT_EQ(delivery.frames, frames);
    EXPECT_EQ(delivery.write_count, 1);
  }
}

TEST(Ipv6OffloadTest, FramesWithOtherHeadersAreNotJoined) {
  for (const Ipv6Frame& fields :
       {Ipv6Frame{.hop_limit = 3}, Ipv6Frame{.type_of_service = 3}, Ipv6Frame{.flow_label = 1},
        Ipv6Frame{.destination = Ipv6Frame().source}}) {
    EXPECT_EQ(DeliverFrames({BuildIpv6Segment({}), BuildIpv6Segment({.sequence = 1000}, fields)})
                  .write_count,
              2);
  }
  const Ipv6Frame fields{.headers = {{IPPROTO_DSTOPTS, 20}}};
  EXPECT_EQ(
      DeliverFrames({BuildIpv6Segment({}, fields), BuildIpv6Segment({.sequence = 1000}, fields)})
          .write_count,
      2);
  EXPECT_EQ(DeliverFrames({BuildIpv6Segment({}), BuildFrame({.sequence = 1000})}).write_count, 2);
}

}  // namespace
}  // namespace suvi
