// Runs the steering program in the kernel, on frames of the test's own queues.
#include "daemon/io/tap_steering.h"

#include <bpf/bpf.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <set>

#include "base/random.h"
#include "daemon/io/taken_frame_log.h"
#include "daemon/io/tap_lanes.h"
#include "ipv6_frames.h"
#include "offload_test_support.h"

namespace suvi {
namespace {

constexpr Ipv4Address kHostAddress = 0xc6120002;
constexpr uint8_t kBulkService = 8 << 2;
constexpr uint8_t kTrainingService = 34 << 2;
constexpr PerClass<uint8_t> kServices = {46 << 2, kTrainingService, 0, kBulkService};

Frame BuildUdpFrame(Ipv4Address destination, TestSegment segment) {
  segment.protocol = IPPROTO_UDP;
  segment.payload_size = 0;
  Frame frame = BuildFrame(segment);
  StoreInteger<uint32_t>(&frame[kEthernetHeaderSize + 16], destination);
  SetIpSize(&frame[kEthernetHeaderSize], frame.size() - kEthernetHeaderSize);
  return frame;
}

enum class Origin : uint8_t { kLocal, kBridged, kRouted };

class TapSteeringTest : public testing::Test {
 protected:
  void SetUp() override {
    try {
      counter_ = CreateFrameCounter();
    } catch (const std::system_error&) {
      GTEST_SKIP() << "eBPF needs CAP_BPF";
    }
    log_ = TakenFrameLog(counter_);
    LoadProgram({});
  }

  void LoadProgram(const ClassPlan& classes, uint64_t port_prefix = 0) {
    program_ = LoadSteeringProgram(counter_, {kHostAddress, port_prefix}, classes).descriptor;
  }

  size_t SelectQueue(Frame frame, bool has_socket = true, Origin origin = Origin::kLocal) {
    // The kernel removes one Ethernet header, whose type gives the packet's socket its family.
    frame.insert(frame.begin(), kEthernetHeaderSize, 0);
    if (has_socket) StoreInteger<uint16_t>(&frame[kEthernetHeaderSize - 2], kIpv4EtherType);
    // Any destination but the loopback device's makes it PACKET_OTHERHOST.
    frame[0] = origin == Origin::kBridged ? 2 : 0;
    return RunProgram(frame, origin);
  }

  size_t RunProgram(const Frame& frame, Origin origin) {
    const __sk_buff context{.ingress_ifindex = origin == Origin::kLocal ? 0U : 1U};
    bpf_test_run_opts options{.sz = sizeof options,
                              .data_in = frame.data(),
                              .data_size_in = static_cast<uint32_t>(frame.size()),
                              .ctx_in = &context,
                              .ctx_size_in = sizeof context};
    EXPECT_EQ(bpf_prog_test_run_opts(program_.get(), &options), 0);
    return options.retval;
  }

  void TakeFrame(size_t queue_index, const Frame& frame) {
    log_.AddRead(queue_index, frame, 1);
    log_.AddTaken(queue_index, frame);
    log_.Flush();
  }

  template <typename Value, typename Integer = Value>
  std::vector<ValueRange<Value>> DrawRanges(Integer first, size_t count) {
    std::vector<ValueRange<Value>> ranges;
    for (; count > 0; --count) {
      first += 1 + random_.DrawBelow(6);
      const auto last = static_cast<Integer>(first + random_.DrawBelow(3));
      ranges.push_back({first, last});
      first = last;
    }
    return ranges;
  }

  FileDescriptor counter_;
  FileDescriptor program_;
  TakenFrameLog log_{FileDescriptor()};
  Random random_{1};
};

TEST_F(TapSteeringTest, TcpQueueIsThatOfTheClassPlan) {
  for (int plan_index = 0; plan_index < 20; ++plan_index) {
    ClassPlan classes;
    for (TrafficClass& value : classes.dscp_classes) value = random_.DrawBelow(kTrafficClassCount);
    const bool is_largest = plan_index == 0;
    classes.rules.resize(is_largest ? ClassPlan::kMaxRuleCount : random_.DrawBelow(4));
    const size_t range_count = ClassPlan::kMaxRangeCount / ClassPlan::kMaxRuleCount / 2;
    for (ClassRule& rule : classes.rules) {
      rule = {
          static_cast<TrafficClass>(random_.DrawBelow(kTrafficClassCount)),
          std::array<uint8_t, 3>{0, IPPROTO_TCP, IPPROTO_UDP}[random_.DrawBelow(3)],
          DrawRanges<IpAddress>(kHostAddress - 3, is_largest ? range_count : random_.DrawBelow(3)),
          DrawRanges<uint16_t>(uint16_t{75}, is_largest ? range_count : random_.DrawBelow(3))};
    }
    LoadProgram(classes);
    for (int count = 0; count < 200; ++count) {
      Frame frame = BuildFrame({.port = static_cast<uint16_t>(75 + random_.DrawBelow(16)),
                                .payload_size = 0,
                                .type_of_service = static_cast<uint8_t>(random_.DrawBelow(256))});
      StoreInteger<uint32_t>(&frame[kEthernetHeaderSize + 16],
                             kHostAddress + random_.DrawBelow(12));
      SetIpSize(&frame[kEthernetHeaderSize], frame.size() - kEthernetHeaderSize);
      const size_t queue_index = SelectQueue(frame);
      ASSERT_EQ(queue_index, kTcpQueue + GetQueueOffset(classes.ClassifyFrame(frame)));
      TakeFrame(queue_index, frame);
    }
  }
  EXPECT_FALSE(log_.HasPendingFrames());
}

TEST_F(TapSteeringTest, TcpQueueOfEitherFamilyIsThatOfTheClassPlan) {
  // Each word is at or near an end of its range, so that the ranges cross words in every way.
  const auto draw_address = [&] {
    IpAddress::Value value = 0x2001'0db8 + random_.DrawBelow(2);
    for (int word = 1; word < 4; ++word)
      value = value << 32 | static_cast<uint32_t>(random_.DrawBelow(4) - 2);
    return IpAddress::FromValue(value);
  };
  for (int plan_index = 0; plan_index < 30; ++plan_index) {
    std::set<IpAddress> ends;
    while (ends.size() < 6) ends.insert(draw_address());
    ClassRule rule{.traffic_class = kBulkClass};
    if (plan_index % 2 == 0) rule.addresses.push_back({kHostAddress, kHostAddress});
    for (auto end = ends.begin(); end != ends.end();) rule.addresses.push_back({*end++, *end++});
    const ClassPlan classes{.rules = {rule, {kTrainingClass, 0, {{Ipv4Address{0}, UINT32_MAX}}}}};
    LoadProgram(classes, Ipv6Frame().source.high);
    for (int count = 0; count < 200; ++count) {
      Ipv6Frame fields{.protocol = IPPROTO_TCP,
                       .type_of_service = kServices[random_.DrawBelow(kServices.size())]};
      (count % 2 == 0 ? fields.source : fields.destination) = draw_address();
      const Frame frame = count == 0 ? BuildFrame({}) : fields.Build();
      const size_t queue_index = SelectQueue(frame);
      ASSERT_EQ(queue_index, kTcpQueue + GetQueueOffset(classes.ClassifyFrame(frame)));
      TakeFrame(queue_index, frame);
    }
  }
  EXPECT_FALSE(log_.HasPendingFrames());
}

TEST_F(TapSteeringTest, LargestIpv6PlanIsLoaded) {
  ClassRule rule{.traffic_class = kBulkClass};
  for (uint32_t index = 0; index < ClassPlan::kMaxRangeCount; ++index)
    rule.addresses.push_back({2 * index, 2 * index});
  for (uint32_t index = 1; index <= ClassPlan::kMaxRangeCount; ++index) {
    const IpAddress address = IpAddress::FromHalves(Ipv6Frame().destination.high, 2 * index);
    rule.addresses.push_back({address, address});
  }
  LoadProgram({.rules = {rule}}, Ipv6Frame().source.high);
  EXPECT_EQ(SelectQueue(Ipv6Frame{.protocol = IPPROTO_TCP}.Build()),
            kTcpQueue + GetQueueOffset(kBulkClass));
}

TEST_F(TapSteeringTest, RulesBeyondTheOffsetOfAJumpKeepTheQueuesOfWaitingFlows) {
  const Frame frame = BuildUdpFrame(1, {.type_of_service = kBulkService});
  const size_t queue_index = SelectQueue(frame);
  ClassRule rule{.traffic_class = kTrainingClass};
  for (uint32_t index = 0; index < ClassPlan::kMaxRangeCount; ++index) {
    const uint64_t high = Ipv6Frame().destination.high + 4 * index;
    rule.addresses.push_back(
        {IpAddress::FromHalves(high - 1, 1), IpAddress::FromHalves(high + 1, (1UL << 32) + 1)});
  }
  const ClassPlan classes{.rules = {rule}};
  const HostAddresses host{kHostAddress, Ipv6Frame().source.high};
  ASSERT_GT(bpf::Classify(classes, /*has_ipv6=*/true, BPF_REG_8).size(), INT16_MAX);
  SteeringProgram program = LoadSteeringProgram(counter_, host, classes);
  program_ = std::move(program.descriptor);
  EXPECT_EQ(SelectQueue(frame), queue_index);
  // A verifier may refuse the rules, and the hash says so.
  const bool has_rules = program.hash == HashSteeringProgram(host, classes);
  EXPECT_EQ(SelectQueue(Ipv6Frame{.protocol = IPPROTO_TCP}.Build()),
            kTcpQueue + GetQueueOffset(has_rules ? kTrainingClass : kDefaultClass));
}

TEST_F(TapSteeringTest, TcpForAnotherDestinationTakesAnotherQueue) {
  std::set<size_t> queue_indexes;
  for (Ipv4Address destination = 1; destination <= 1 + kSharedTcpQueueCount; ++destination) {
    Frame frame = BuildFrame({});
    StoreInteger<uint32_t>(&frame[kEthernetHeaderSize + 16], destination);
    const size_t queue_index = SelectQueue(frame);
    EXPECT_TRUE(IsTcpQueue(queue_index));
    EXPECT_TRUE(queue_indexes.insert(queue_index).second);
    EXPECT_EQ(SelectQueue(frame, /*has_socket=*/false), queue_index);
  }
}

TEST_F(TapSteeringTest, IcmpForAnotherDestinationTakesAnotherQueue) {
  Frame frame = BuildFrame({.protocol = IPPROTO_ICMP});
  Frame other_frame = frame;
  StoreInteger<uint32_t>(&other_frame[kEthernetHeaderSize + 16], 1);
  EXPECT_EQ(SelectQueue(frame), kIcmpQueue);
  const size_t queue_index = SelectQueue(other_frame);
  EXPECT_GE(queue_index, kFirstSharedQueue);
  TakeFrame(kIcmpQueue, frame);
  TakeFrame(queue_index, other_frame);
  EXPECT_EQ(SelectQueue(other_frame), kIcmpQueue);
}

TEST_F(TapSteeringTest, FlowKeepsItsQueueWhenItsPacketsLoseTheirSocket) {
  for (const Origin origin : {Origin::kLocal, Origin::kBridged}) {
    Frame frame = BuildUdpFrame(1, {});
    StoreInteger<uint32_t>(&frame[kEthernetHeaderSize + 12], kHostAddress + 1);
    const size_t queue_index = SelectQueue(frame, /*has_socket=*/true, origin);
    EXPECT_GE(queue_index, kFirstHashedQueue);
    EXPECT_EQ(SelectQueue(frame, /*has_socket=*/false, origin), queue_index);
  }
}

// Linux can clear ingress_ifindex when it fragments a routed IPv6 packet again.
TEST_F(TapSteeringTest, RoutedIpv6FlowKeepsItsLaneWithoutItsIngressDevice) {
  program_ = LoadLaneClassifier({});
  const Frame frame = Ipv6Frame().Build();
  const size_t class_id = RunProgram(frame, Origin::kRouted);
  EXPECT_EQ(class_id, 1 + GetLaneIndex(GetFlowKey(ParseIpFrame(frame).value())));
  for (const uint16_t field : {1, 1448}) {
    const Frame fragment = Ipv6Frame{.headers = {{IPPROTO_FRAGMENT, field}}}.Build();
    EXPECT_EQ(RunProgram(fragment, Origin::kLocal), class_id);
  }
}

using TapSteeringKnownIssueTest = TapSteeringTest;

TEST_F(TapSteeringKnownIssueTest, RoutedIpv6FlowKeepsItsQueueWithoutItsIngressDevice) {
  LoadProgram({}, Ipv6Frame().source.high + 1);
  const Frame fragment = Ipv6Frame{.headers = {{IPPROTO_FRAGMENT, 1}}}.Build();
  const size_t queue_index =
      SelectQueue(Ipv6Frame().Build(), /*has_socket=*/false, Origin::kRouted);
  ASSERT_EQ(SelectQueue(fragment, /*has_socket=*/false, Origin::kRouted), queue_index);
  const size_t fragment_queue_index = SelectQueue(fragment, /*has_socket=*/false, Origin::kLocal);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(fragment_queue_index, queue_index), "fragment_queue_index");
}

TEST_F(TapSteeringTest, BridgedPacketsWithoutASocketArePausedOnlyFromTheHostsAddresses) {
  LoadProgram({}, Ipv6Frame().source.high);
  Frame frame = BuildUdpFrame(1, {});
  StoreInteger<uint32_t>(&frame[kEthernetHeaderSize + 12], kHostAddress);
  for (const Frame& own_frame : {frame, Ipv6Frame().Build()}) {
    EXPECT_GE(SelectQueue(own_frame, /*has_socket=*/false, Origin::kBridged), kFirstHashedQueue);
  }
  StoreInteger<uint32_t>(&frame[kEthernetHeaderSize + 12], kHostAddress + 1);
  const Ipv6Frame fields{.source = IpAddress::FromHalves(Ipv6Frame().source.high + 1, 2)};
  for (const Frame& other_frame : {frame, fields.Build()}) {
    EXPECT_EQ(SelectQueue(other_frame, /*has_socket=*/false, Origin::kBridged), kUnpausedQueue);
  }
}

TEST_F(TapSteeringTest, FloodOfManyFlowsLeavesASocketsFrameOfAUsersDevicePausable) {
  program_ = LoadCountingFilter(counter_);
  *log_.former_ring_length() = 1;
  const Frame own_frame = BuildUdpFrame(1, {});
  SelectQueue(own_frame);
  std::vector<Frame> flood;
  for (uint16_t port = 0; port < 40'000; ++port) {
    SelectQueue(flood.emplace_back(BuildUdpFrame(2, {.port = port})), /*has_socket=*/false);
  }
  EXPECT_TRUE(log_.IsPausable(own_frame));
  log_.AddRead(0, own_frame, 1);
  for (const Frame& frame : flood) {
    ASSERT_FALSE(log_.IsPausable(frame));
    log_.AddRead(0, frame, 1);
  }
}

TEST_F(TapSteeringTest, SourceBecomesPausableOnceItsUnpausedFramesAreRead) {
  const Frame frame = BuildUdpFrame(1, {});
  EXPECT_EQ(SelectQueue(frame, /*has_socket=*/false, Origin::kRouted), kUnpausedQueue);
  EXPECT_EQ(SelectQueue(frame, /*has_socket=*/true, Origin::kRouted), kUnpausedQueue);
  log_.AddRead(kUnpausedQueue, frame, 2);
  EXPECT_GE(SelectQueue(frame, /*has_socket=*/true, Origin::kRouted), kFirstHashedQueue);
}

TEST_F(TapSteeringTest, FullQueueDiscardsOnlyPacketsWithoutASocket) {
  const Frame frame = BuildUdpFrame(1, {});
  const size_t queue_index = SelectQueue(frame);
  for (int count = 1; count < kMaxSocketlessBacklog; ++count) {
    ASSERT_EQ(SelectQueue(frame, /*has_socket=*/false), queue_index);
  }
  EXPECT_EQ(SelectQueue(frame, /*has_socket=*/false), kDiscardQueue);
  EXPECT_EQ(SelectQueue(frame), queue_index);
  log_.AddRead(kDiscardQueue, frame, 1);
  for (int count = 0; count <= kMaxSocketlessBacklog; ++count) TakeFrame(queue_index, frame);
  EXPECT_FALSE(log_.HasPendingFrames());
  // The flow slot is empty, so it follows a new class.
  const size_t default_queue = SelectQueue(BuildUdpFrame(1, {.port = 2}));
  EXPECT_NE(SelectQueue(BuildUdpFrame(1, {.type_of_service = kBulkService})), default_queue);
}

TEST_F(TapSteeringTest, ForwardedPacketsWithoutASocketAreNotPaused) {
  Frame frame = BuildUdpFrame(1, {});
  StoreInteger<uint32_t>(&frame[kEthernetHeaderSize + 12], kHostAddress);
  EXPECT_GE(SelectQueue(frame), kFirstHashedQueue);
  EXPECT_EQ(SelectQueue(frame, /*has_socket=*/false, Origin::kRouted), kUnpausedQueue);
  EXPECT_EQ(SelectQueue(Ipv6Frame().Build()), kUnpausedQueue);
  LoadProgram({}, Ipv6Frame().source.high);
  EXPECT_GE(SelectQueue(Ipv6Frame().Build()), kFirstHashedQueue);
  EXPECT_EQ(SelectQueue(Ipv6Frame().Build(), /*has_socket=*/false, Origin::kRouted),
            kUnpausedQueue);
  for (int type = 128; type < 140; ++type) {
    const Ipv6Frame fields{.protocol = IPPROTO_ICMPV6, .payload = {static_cast<uint8_t>(type)}};
    EXPECT_EQ(SelectQueue(fields.Build()),
              type >= 133 && type <= 137 ? kUnpausedQueue : kIcmpQueue);
  }
}

// If they differed, a flow slot would keep pending frames, and so its class.
TEST_F(TapSteeringTest, TorAndProgramReadAnyExtensionHeadersAlike) {
  LoadProgram({}, Ipv6Frame().source.high);
  constexpr std::array<uint8_t, 5> kTypes = {IPPROTO_HOPOPTS, IPPROTO_ROUTING, IPPROTO_FRAGMENT,
                                             IPPROTO_DSTOPTS, IPPROTO_AH};
  for (int count = 0; count < 5000; ++count) {
    Ipv6Frame fields{.protocol = count % 2 == 0 ? uint8_t{IPPROTO_UDP} : uint8_t{IPPROTO_TCP}};
    fields.headers.resize(random_.DrawBelow(kMaxExtensionHeaderCount + 3));
    for (auto& [type, value] : fields.headers) {
      type = kTypes[random_.DrawBelow(kTypes.size())];
      value = random_.DrawBelow(2) * random_.DrawBelow(12);
    }
    const TrafficClass traffic_class = random_.DrawBelow(kTrafficClassCount);
    fields.type_of_service = kServices[traffic_class];
    Frame frame = fields.Build();
    frame.resize(frame.size() - random_.DrawBelow(2) * random_.DrawBelow(9));
    const size_t queue_index = SelectQueue(frame);
    if (PacketFields::Read(frame).value().protocol == IPPROTO_TCP) {
      ASSERT_EQ(queue_index, kTcpQueue + GetQueueOffset(traffic_class)) << count;
    } else {
      ASSERT_GE(queue_index, kFirstHashedQueue) << count;
    }
    TakeFrame(queue_index, frame);
    const std::optional<IpPacket> packet = ParseIpFrame(frame);
    if (!packet || !packet->is_fragment() || packet->is_later_fragment()) continue;
    // A first fragment stays in its slot until the last one is read.
    std::ranges::find_if(fields.headers, [](const TestExtensionHeader& header) {
      return header.type == IPPROTO_FRAGMENT && header.value % 2 == 1;
    })->value = 8;
    frame = fields.Build();
    TakeFrame(SelectQueue(frame), frame);
  }
}

TEST_F(TapSteeringTest, LaterIpv6FragmentsFollowTheirFirst) {
  LoadProgram({}, Ipv6Frame().source.high);
  const size_t queue_index = SelectQueue(Ipv6Frame{.type_of_service = kBulkService}.Build());
  for (const uint16_t field : {1, 801, 1600}) {
    const Ipv6Frame fields{.headers = {{IPPROTO_DSTOPTS}, {IPPROTO_FRAGMENT, field}},
                           .type_of_service = kTrainingService,
                           .datagram_id = 7};
    EXPECT_EQ(SelectQueue(fields.Build()), queue_index) << field;
  }
}

TEST_F(TapSteeringTest, LaterFragmentsFollowTheirFirstAcrossNewRules) {
  constexpr uint16_t kDatagramCount = 2000;
  const size_t queue_index = SelectQueue(BuildUdpFrame(1, {}));
  for (uint16_t id = 0; id < kDatagramCount; ++id) {
    SelectQueue(BuildUdpFrame(1, {.id = id, .fragment_field = 0x2000}));
  }
  ClassPlan classes;
  classes.dscp_classes[0] = kBulkClass;
  LoadProgram(classes);
  for (const uint16_t field : {0x2001, 2}) {
    for (uint16_t id = 0; id < kDatagramCount; ++id) {
      ASSERT_EQ(SelectQueue(BuildUdpFrame(1, {.id = id, .fragment_field = field})), queue_index);
    }
  }
}

TEST_F(TapSteeringTest, NoClassSharesAQueueWithTheBacklogsOfAnother) {
  std::map<size_t, uint8_t> queue_services;
  uint16_t port = 0;
  for (const uint8_t service : {kBulkService, uint8_t{0}, kTrainingService, kServices[0]}) {
    for (Ipv4Address destination = 1; destination <= 20; ++destination) {
      const size_t queue_index =
          SelectQueue(BuildUdpFrame(destination, {.port = ++port, .type_of_service = service}));
      EXPECT_EQ(queue_services.try_emplace(queue_index, service).first->second, service);
    }
  }
  EXPECT_EQ(queue_services.size(), kFirstSharedTcpQueue - kFirstHashedQueue);
}

TEST_F(TapSteeringTest, FlowChangesItsQueueOnceItsLostFramesAreSettled) {
  const size_t bulk_queue = SelectQueue(BuildFrame({.type_of_service = kBulkService}));
  const SentFrameCounts outdated_counts = ReadFrameCounter(counter_).value();
  const Frame frame = BuildFrame({.type_of_service = kTrainingService});
  EXPECT_EQ(SelectQueue(frame), bulk_queue);
  log_.Settle(outdated_counts, /*is_synchronized=*/true);
  EXPECT_EQ(SelectQueue(frame), bulk_queue);
  // The missing frames can be with a stalled processor.
  EXPECT_FALSE(log_.Settle(ReadFrameCounter(counter_).value(), /*is_synchronized=*/false));
  EXPECT_EQ(SelectQueue(frame), bulk_queue);
  EXPECT_TRUE(log_.Settle(ReadFrameCounter(counter_).value(), /*is_synchronized=*/true));
  EXPECT_EQ(SelectQueue(frame), kTcpQueue + GetQueueOffset(kTrainingClass));
}

// Each flow is a thread that can stop within a datagram. The queues are read in any order.
TEST_F(TapSteeringTest, FlowInTheSameSlotChangesNoClassWithinADatagram) {
  for (const bool has_rest_entered : {true, false}) {
    SCOPED_TRACE(has_rest_entered);
    const auto build_frame = [&](uint16_t fragment_field) {
      return BuildUdpFrame(kHostAddress + 1, {.port = static_cast<uint16_t>(1 + has_rest_entered),
                                              .type_of_service = kTrainingService,
                                              .fragment_field = fragment_field});
    };
    const Frame first = build_frame(0x2000);
    const Frame last = build_frame(4);
    const Frame whole = build_frame(0);
    Frame other;
    for (uint16_t port = 1; GetFlowSlotIndex(other) != GetFlowSlotIndex(first); ++port)
      other = BuildUdpFrame(kHostAddress + 2, {.port = port});

    const size_t queue_index = SelectQueue(first);
    TakeFrame(queue_index, first);
    ASSERT_TRUE(log_.Settle(log_.ReadSentCounts().value(), /*is_synchronized=*/false));
    size_t last_index = has_rest_entered ? SelectQueue(last) : 0;
    const size_t other_index = SelectQueue(other);
    if (!has_rest_entered) last_index = SelectQueue(last);
    const size_t whole_index = SelectQueue(whole);
    EXPECT_EQ(whole_index, last_index);

    TakeFrame(last_index, last);
    TakeFrame(other_index, other);
    TakeFrame(whole_index, whole);
    // The slot is free again, so the other flow joins the group of its own class.
    const Frame sibling = BuildUdpFrame(kHostAddress + 2, {.port = 0});
    const size_t default_index = SelectQueue(sibling);
    EXPECT_EQ(SelectQueue(other), default_index);
    TakeFrame(default_index, sibling);
    TakeFrame(default_index, other);
  }
}

TEST_F(TapSteeringTest, FlowsThatChangeTheirClassesAndSendFragmentsStayInOrder) {
  LoadProgram({.rules = {{kTrainingClass, IPPROTO_UDP, {}, {{1, 2}}}}});
  struct Flow {
    uint32_t sent_count = 0;
    uint32_t read_count = 0;
    uint8_t service = 0;
    std::deque<Frame> unsent_frames;
  };
  struct QueuedFrame {
    Frame frame;
    Flow* flow;
    uint32_t position;
  };
  std::array<Flow, 8> flows;
  std::array<std::deque<QueuedFrame>, kTapQueueCount> queues;
  // What the ToR has read and not yet passed on.
  std::deque<std::pair<size_t, Frame>> read_frames;
  size_t change_count = 0;
  std::array<size_t, flows.size()> last_queues{};
  for (uint16_t step = 0; step < 60'000; ++step) {
    const size_t index = random_.DrawBelow(flows.size());
    Flow& flow = flows[index];
    if (flow.unsent_frames.empty()) {
      if (random_.DrawBelow(3) == 0) flow.service = kServices[random_.DrawBelow(kServices.size())];
      const int frame_count = random_.DrawBelow(4) == 0 ? 3 : 1;
      for (int offset = 0; offset < frame_count; ++offset) {
        const int flag = offset + 1 < frame_count ? 0x2000 : 0;
        flow.unsent_frames.push_back(
            BuildUdpFrame(1 + index % 2, {.port = static_cast<uint16_t>(offset == 0 ? index : step),
                                          .id = step,
                                          .type_of_service = flow.service,
                                          .fragment_field = static_cast<uint16_t>(flag + offset)}));
      }
    }
    const size_t selected_index = SelectQueue(flow.unsent_frames.front());
    change_count += std::exchange(last_queues[index], selected_index) != selected_index ? 1 : 0;
    queues.at(selected_index).push_back({flow.unsent_frames.front(), &flow, flow.sent_count++});
    flow.unsent_frames.pop_front();
    for (int count = 0; count < 8; ++count) {
      const size_t queue_index = random_.DrawBelow(kFirstSharedTcpQueue);
      if (queues[queue_index].empty()) continue;
      const QueuedFrame& next = queues[queue_index].front();
      ASSERT_EQ(next.position, next.flow->read_count++) << step;
      log_.AddRead(queue_index, next.frame, 1);
      read_frames.emplace_back(queue_index, next.frame);
      queues[queue_index].pop_front();
    }
    for (; !read_frames.empty() && random_.DrawBelow(4) != 0; read_frames.pop_front()) {
      log_.AddTaken(read_frames.front().first, read_frames.front().second);
      log_.Flush();
    }
  }
  EXPECT_GT(change_count, 1000);
}

}  // namespace
}  // namespace suvi
