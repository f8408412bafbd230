#include "daemon/io/stream_host_port.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/un.h>

#include <fstream>
#include <numeric>
#include <thread>

#include "base/random.h"
#include "core/config/read_progress.h"
#include "daemon/daemon_interface.h"
#include "daemon/socket_test_support.h"
#include "offload_test_support.h"

namespace suvi {
namespace {

using testing::ElementsAre;

constexpr Duration kHoldTimeout = std::chrono::milliseconds(30);

class StreamHostPortTest : public testing::Test {
 protected:
  // Returns whether the port would have woken the switch.
  bool BeginBatch(bool can_read) {
    PollSet poll_set;
    port.AddToPoll(poll_set, can_read ? kAllClasses : 0);
    port.PreparePoll({});
    const bool has_event = poll_set.Wait(Duration::zero());
    port.BeginBatch({});
    return has_event;
  }

  std::vector<std::string> ReadUntilIdle() {
    std::vector<std::string> frames;
    while (BeginBatch(true)) {
      while (const auto frame = port.ReadFrame(kAllClasses))
        frames.emplace_back(frame->begin(), frame->end());
    }
    return frames;
  }

  size_t WriteFrames(std::span<std::string> encoded_frames) {
    std::vector<iovec> pieces;
    for (std::string& frame : encoded_frames) pieces.push_back({frame.data(), frame.size()});
    return port.WriteFrames(pieces);
  }

  size_t WriteFrame(const std::string& frame) {
    std::string encoded_frame = EncodeFrame(frame);
    return WriteFrames({&encoded_frame, 1});
  }

  static std::vector<std::string> MakeEncodedFrames() {
    std::vector<std::string> frames;
    for (size_t index = 0; index < 1000; ++index) {
      frames.push_back(EncodeFrame(std::string(60 + index * 37 % 1400, static_cast<char>(index))));
    }
    return frames;
  }

  SocketDirectory directory;
  std::string path = directory.path() / "host.sock";
  TestStorage storage;
  Counter& malformed_count = storage.Get().counters.refused[RefusalReason::kMalformed];
  StreamHostPort port{path, 0, kHoldTimeout, storage.Get()};
};

// A frame without an IPv4 packet is in the control class.
TEST_F(StreamHostPortTest, ConnectionPausesWithTheClassOfItsLastFrame) {
  const FileDescriptor client = ConnectClient(path);
  const FileDescriptor bulk_client = ConnectClient(path, kBulkClass);
  SendText(client, EncodeFrame("main"));
  SendText(bulk_client, EncodeFrame("first") + EncodeFrame("second"));
  SendText(ConnectClient(path, kTrainingClass), EncodeFrame("training"));
  BeginBatch(true);
  const auto read_frames = [&](ClassSet classes) {
    std::vector<std::string> frames;
    while (const auto frame = port.ReadFrame(classes)) {
      frames.emplace_back(frame->begin(), frame->end());
    }
    return frames;
  };
  port.MarkInput();
  EXPECT_THAT(read_frames(kAllClasses & ~GetClassBit(kBulkClass)), ElementsAre("training", "main"));
  EXPECT_THAT(read_frames(GetClassBit(kBulkClass)), ElementsAre("first"));
  EXPECT_FALSE(port.HasBufferedFrame(GetClassBit(kBulkClass)));
  SendText(client, EncodeFrame("unmarked"));
  EXPECT_EQ(port.FindMarkedInputEnd(), std::nullopt);
  EXPECT_THAT(read_frames(GetClassBit(kControlClass)), ElementsAre("second"));
  EXPECT_EQ(port.FindMarkedInputEnd(), 0);

  EXPECT_EQ(WriteFrame("reply"), 1);
  EXPECT_EQ(ReceiveWaitingText(client), EncodeFrame("reply"));
  EXPECT_EQ(ReceiveWaitingText(bulk_client), "");
}

class TwoConnectionsTest : public StreamHostPortTest {
 protected:
  static constexpr int kFragmentCount = 3;
  static constexpr ClassSet kAllButBulk = kAllClasses & ~GetClassBit(kBulkClass);

  // Sends the fragments from `begin` to `end` of a datagram.
  static void SendFragments(const FileDescriptor& socket, uint8_t dscp, uint16_t id, int begin = 0,
                            int end = kFragmentCount) {
    for (int index = begin; index < end; ++index) {
      const Frame frame = BuildFrame({.id = id,
                                      .payload_size = 104,
                                      .type_of_service = static_cast<uint8_t>(dscp << 2),
                                      .protocol = IPPROTO_UDP,
                                      .fragment_field = static_cast<uint16_t>(
                                          (index + 1 < kFragmentCount ? 0x2000 : 0) | 13 * index)});
      ASSERT_TRUE(SendText(socket, EncodeFrame(std::string(frame.begin(), frame.end()))));
    }
  }
  void SendBulkFragments(int begin, int end) { SendFragments(bulk_client_, 8, 1, begin, end); }
  void SendOtherDatagrams() {
    for (uint16_t id = 2; id < 12; ++id) SendFragments(client_, 0, id);
  }
  // Returns the identifications of one batch's frames.
  std::vector<uint16_t> ReadIds(ClassSet classes, Duration time = {}, size_t max_count = SIZE_MAX) {
    PollSet poll_set;
    port.AddToPoll(poll_set, classes);
    poll_set.Wait({});
    port.BeginBatch(TimePoint(time));
    std::vector<uint16_t> ids;
    for (std::optional<Bytes> frame; ids.size() < max_count && (frame = port.ReadFrame(classes));
         storage.CountFrame()) {
      ids.push_back(ParseIpFrame(*frame).value().datagram_id());
      dscp_values_.push_back(ParseIpFrame(*frame).value().dscp());
    }
    port.FinishReading();
    return ids;
  }

  // The bulk connection pauses within a datagram, beside a backlog of the other connection.
  // Returns the most fragments that come between two of the datagram.
  size_t MeasurePausedDatagram(uint16_t id, Duration time) {
    std::vector<uint16_t> ids;
    const auto read_ids = [&] {
      std::ranges::copy(ReadIds(kAllClasses, time), back_inserter(ids));
    };
    SendFragments(bulk_client_, 8, id, 0, 1);
    read_ids();
    SendOtherDatagrams();
    read_ids();
    SendFragments(bulk_client_, 8, id, 1);
    read_ids();
    EXPECT_EQ(std::ranges::count(ids, id), kFragmentCount);
    size_t distance = 0;
    for (auto last = std::ranges::find(ids, id), next = last;
         last != ids.end() && (next = std::find(last + 1, ids.end(), id)) != ids.end();
         last = next) {
      distance = std::max<size_t>(distance, next - last - 1);
    }
    return distance;
  }
  // Takes 500 ms.
  void ExpireLoneFragment(uint16_t id, Duration time) {
    SendFragments(bulk_client_, 8, id, 0, 1);
    ReadIds(kAllClasses, time);
    SendOtherDatagrams();
    ReadIds(kAllClasses, time);
    ReadIds(kAllClasses, time + std::chrono::milliseconds(500));
    ASSERT_EQ(port.GetMaxUnreadSize(), 0);
  }

  // Of all frames that ReadIds has read.
  std::vector<int> dscp_values_;
  const FileDescriptor client_ = ConnectClient(path);
  const FileDescriptor bulk_client_ = ConnectClient(path, kBulkClass);
};

TEST_F(TwoConnectionsTest, PausedConnectionFinishesItsDatagramAndBeginsNoOther) {
  SendBulkFragments(0, kFragmentCount);
  SendFragments(bulk_client_, 8, 100);
  ASSERT_THAT(ReadIds(kAllClasses, {}, 1), ElementsAre(1));
  SendOtherDatagrams();
  const std::vector<uint16_t> ids = ReadIds(kAllButBulk);
  ASSERT_EQ(ids.size(), 32);
  EXPECT_EQ(ids[8], 1);
  EXPECT_EQ(ids[17], 1);
}

TEST_F(TwoConnectionsTest, FewFragmentsPassAnInterleavedDatagramOfAPausedConnection) {
  SendBulkFragments(0, 1);
  SendFragments(bulk_client_, 8, 100);
  SendBulkFragments(1, kFragmentCount);
  ASSERT_THAT(ReadIds(kAllClasses, {}, 1), ElementsAre(1));
  SendOtherDatagrams();
  EXPECT_EQ(ReadIds(kAllButBulk).size(), 8);
  EXPECT_FALSE(port.HasBufferedFrame(kAllButBulk));
  EXPECT_EQ(ReadIds(kAllButBulk, std::chrono::seconds(20)).size(), 0);
  const std::vector<uint16_t> ids = ReadIds(kAllClasses, std::chrono::seconds(20));
  ASSERT_EQ(ids.size(), 27);
  EXPECT_THAT(std::span(ids).first(4), ElementsAre(100, 100, 100, 1));
}

TEST_F(TwoConnectionsTest, DatagramThatAnEarlierProcessBeganIsContinuedFirst) {
  SendBulkFragments(1, kFragmentCount);
  SendOtherDatagrams();
  const std::vector<uint16_t> ids = ReadIds(kAllButBulk);
  ASSERT_EQ(ids.size(), 32);
  EXPECT_EQ(ids[0], 1);
}

TEST_F(TwoConnectionsTest, DatagramThatItsHostDoesNotContinueIsAwaitedUntilATimeout) {
  SendBulkFragments(0, 1);
  ASSERT_THAT(ReadIds(kAllClasses), ElementsAre(1));
  SendOtherDatagrams();
  EXPECT_EQ(ReadIds(kAllClasses, std::chrono::milliseconds(499)).size(), 8);
  EXPECT_EQ(ReadIds(kAllClasses, std::chrono::milliseconds(500)).size(), 22);
}

TEST_F(TwoConnectionsTest, CompleteDatagramInAnyOrderIsNotAwaited) {
  for (const int index : {0, 2, 1}) SendBulkFragments(index, index + 1);
  ASSERT_EQ(ReadIds(kAllClasses).size(), kFragmentCount);
  SendOtherDatagrams();
  EXPECT_EQ(ReadIds(kAllClasses).size(), 30);
}

TEST_F(TwoConnectionsTest, WaitsForIncompleteDatagramsDoNotFollowEachOther) {
  for (uint16_t round = 0; round < 60; ++round) {
    const Duration time = round * std::chrono::milliseconds(200);
    SendFragments(bulk_client_, 8, 100 + round, 0, 1);
    ReadIds(kAllClasses, time);
    SendOtherDatagrams();
    ReadIds(kAllClasses, time);
    ASSERT_EQ(std::ranges::count(dscp_values_, 0) < 30 * (round + 1), round < 4) << round;
  }
}

TEST_F(TwoConnectionsTest, DatagramsAreStillAwaitedAfterOneLoneFragment) {
  ExpireLoneFragment(100, {});
  for (uint16_t second = 1; second < 20; ++second)
    EXPECT_EQ(MeasurePausedDatagram(100 + second, std::chrono::seconds(second)), 8) << second;
}

TEST_F(TwoConnectionsTest, DatagramsAreAwaitedAgainOnceTheLoneFragmentsHaveEnded) {
  for (uint16_t second = 0; second < 4; ++second)
    ExpireLoneFragment(50 + second, std::chrono::seconds(second));
  for (uint16_t second = 4; second < 20; ++second) {
    const size_t distance = MeasurePausedDatagram(100 + second, std::chrono::seconds(second));
    if (second >= 10) {
      EXPECT_EQ(distance, 8) << second;
    }
  }
}

TEST_F(TwoConnectionsTest, PausedDatagramStaysTogetherAmidLoneFragments) {
  for (uint16_t second = 0; second < 20; ++second) {
    const Duration time = std::chrono::seconds(second);
    ExpireLoneFragment(50 + second, time);
    EXPECT_LE(MeasurePausedDatagram(100 + second, time + std::chrono::milliseconds(500)), 8);
    ASSERT_EQ(port.GetMaxUnreadSize(), 0);
  }
}

TEST_F(TwoConnectionsTest, DeferredFragmentDelaysNoLaterFrameOfItsConnection) {
  for (uint16_t second = 0; second < 2; ++second)
    ExpireLoneFragment(50 + second, std::chrono::seconds(second));
  SendFragments(bulk_client_, 8, 100, 0, 1);
  EXPECT_THAT(ReadIds(kAllClasses, std::chrono::seconds(2)), testing::IsEmpty());
  SendFragments(bulk_client_, 8, 101);
  EXPECT_THAT(ReadIds(kAllClasses, std::chrono::seconds(2)), ElementsAre(100, 101, 101, 101));
}

TEST_F(TwoConnectionsTest, DatagramsWithOneIdentificationDoNotInterleave) {
  SendBulkFragments(0, kFragmentCount);
  ASSERT_THAT(ReadIds(kAllClasses, {}, 1), ElementsAre(1));
  SendFragments(client_, 0, 1);
  ReadIds(kAllButBulk);
  EXPECT_THAT(dscp_values_, ElementsAre(8, 8, 8, 0, 0, 0));
}

TEST_F(StreamHostPortTest, WritesRunsAsTheirPacketsFrames) {
  const FileDescriptor client = ConnectClient(path);
  BeginBatch(false);
  std::vector<std::string> frames;
  std::string expected;
  uint16_t id = 0;
  for (const size_t packet_count : {3, 1, 20, 20, 2}) {
    const Frame run = BuildPrefixedPacketRun(id, packet_count);
    frames.emplace_back(run.begin(), run.end());
    for (size_t index = 0; index < packet_count; ++index) {
      const Frame frame = BuildPrefixedPacketRun(id++, 1);
      expected.append(frame.begin(), frame.end());
    }
  }
  EXPECT_EQ(WriteFrames(frames), frames.size());
  EXPECT_TRUE(ReceiveWaitingText(client) == expected);
}

TEST_F(StreamHostPortTest, OnlyTheFirstReadOfABacklogCutsARunShort) {
  constexpr size_t kRunPacketCount = 13;
  port.SetRunPolicy(
      {.get_max_count = [](const FlowKey&, TrafficClass) { return kRunPacketCount; }});
  const FileDescriptor client = ConnectClient(path);
  std::string stream;
  for (uint16_t id = 0; stream.size() < 170'000; ++id) {
    const Frame frame = BuildPrefixedPacketRun(id, 1);
    stream.append(frame.begin(), frame.end());
  }
  ASSERT_TRUE(SendText(client, stream));
  std::vector<size_t> counts;
  while (BeginBatch(true)) {
    while (port.ReadFrame(kAllClasses)) counts.push_back(port.input_packet_count());
  }
  EXPECT_EQ(std::reduce(counts.begin(), counts.end()) * BuildPrefixedPacketRun(0, 1).size(),
            stream.size());
  counts.pop_back();
  EXPECT_LE(counts.size() - std::ranges::count(counts, kRunPacketCount), 1);
}

TEST_F(StreamHostPortTest, ReadsOldConnectionsFirstAndWritesToTheNewest) {
  SendText(ConnectClient(path), EncodeFrame("first") + EncodeFrame("truncated").substr(0, 7));
  const FileDescriptor superseded_client = ConnectClient(path);
  SendText(superseded_client, EncodeFrame("second"));
  const FileDescriptor client = ConnectClient(path);
  SendText(client, EncodeFrame("third"));

  BeginBatch(false);
  EXPECT_EQ(WriteFrame("reply"), 1);
  EXPECT_EQ(ReceiveWaitingText(client), EncodeFrame("reply"));
  EXPECT_FALSE(SendText(superseded_client, EncodeFrame("late")));
  EXPECT_THAT(ReadUntilIdle(), ElementsAre("first", "second", "third"));
  EXPECT_EQ(malformed_count.Get(), 1);
}

TEST_F(StreamHostPortTest, SeesEachFrameThatAClientInAnotherNetworkNamespaceReads) {
  const FileDescriptor client = ConnectFromNewNamespace(path);
  if (!client.is_open()) GTEST_SKIP() << "a network namespace needs CAP_SYS_ADMIN";
  BeginBatch(false);
  std::vector<std::string> frames = MakeEncodedFrames();
  ASSERT_LT(WriteFrames(frames), frames.size());

  TimePoint now;
  const auto poll_progress = [&] { return port.PollReadProgress(now += std::chrono::seconds(1)); };
  poll_progress();
  for (const std::string& frame : std::span(frames).first(5)) {
    EXPECT_FALSE(poll_progress());
    std::string received(frame.size(), '\0');
    ASSERT_EQ(recv(client.get(), received.data(), received.size(), 0), frame.size());
    EXPECT_EQ(received, frame);
    EXPECT_TRUE(poll_progress());
  }
}

TEST_F(StreamHostPortTest, SeesEachFrameOfARunThatAClientInAnotherNetworkNamespaceReads) {
  const FileDescriptor client = ConnectFromNewNamespace(path);
  if (!client.is_open()) GTEST_SKIP() << "a network namespace needs CAP_SYS_ADMIN";
  BeginBatch(false);
  constexpr size_t kPacketCount = 20;
  std::vector<std::string> runs;
  for (size_t index = 0; index < 200; ++index) {
    const Frame run = BuildPrefixedPacketRun(index * kPacketCount, kPacketCount);
    runs.emplace_back(run.begin(), run.end());
  }
  const size_t run_count = WriteFrames(runs);
  ASSERT_THAT(run_count, testing::AllOf(testing::Gt(0), testing::Lt(runs.size())));
  EXPECT_FALSE(BeginBatch(false));

  TimePoint now;
  const auto poll_progress = [&] { return port.PollReadProgress(now += std::chrono::seconds(1)); };
  poll_progress();
  for (size_t id = 0; id < run_count * kPacketCount; ++id) {
    const Frame expected = BuildPrefixedPacketRun(id, 1);
    Frame received(expected.size());
    ASSERT_FALSE(poll_progress());
    ASSERT_EQ(recv(client.get(), received.data(), received.size(), 0), received.size());
    ASSERT_EQ(received, expected);
    ASSERT_TRUE(poll_progress()) << id;
  }
  EXPECT_EQ(ReceiveWaitingText(client), "");
}

TEST_F(StreamHostPortTest, ClassConnectionWaitsUntilItsFileCanBeCreated) {
  const std::filesystem::path file = storage.Get().SelectStreamClass(kBulkClass).input_path;
  std::filesystem::create_directory(file);
  SendText(ConnectClient(path, kBulkClass), EncodeFrame("bulk"));
  SendText(ConnectClient(path), EncodeFrame("main"));
  EXPECT_THAT(ReadUntilIdle(), ElementsAre("main"));
  EXPECT_TRUE(port.IsInUse());

  StreamHostPort successor(path, 0, kHoldTimeout, storage.Get(), port.ExportState());
  successor.BeginBatch({});
  EXPECT_EQ(successor.ReadFrame(kAllClasses), std::nullopt);
  std::filesystem::remove(file);
  successor.BeginBatch(TimePoint(std::chrono::seconds(1)));
  const Bytes frame = successor.ReadFrame(kAllClasses).value();
  EXPECT_EQ(std::string(frame.begin(), frame.end()), "bulk");
}

TEST_F(StreamHostPortTest, SeesReadsSeveralTimesInAShortHoldTimeout) {
  const FileDescriptor client = ConnectClient(path);
  BeginBatch(false);
  std::vector<std::string> frames = MakeEncodedFrames();
  ASSERT_LT(WriteFrames(frames), frames.size());
  TimePoint now;
  for (std::string& frame : std::span(frames).first(8)) {
    ASSERT_EQ(recv(client.get(), frame.data(), frame.size(), 0), frame.size());
    EXPECT_TRUE(port.PollReadProgress(now += kHoldTimeout / 4));
  }
}

// A query needs a descriptor, and makes the kernel walk all Unix sockets of the namespace.
TEST_F(StreamHostPortTest, FirstBlockedWriteNeedsNoQuery) {
  const FileDescriptor client = ConnectClient(path);
  BeginBatch(false);
  const Frame packet = BuildPrefixedPacketRun(0, 1);
  std::vector<std::string> frames(1000, std::string(packet.begin(), packet.end()));
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit no_descriptors{0, limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &no_descriptors), 0);
  const size_t written_count = WriteFrames(frames);
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  ASSERT_LT(written_count, frames.size());

  TimePoint now;
  EXPECT_FALSE(port.PollReadProgress(now += kHoldTimeout));
  ASSERT_EQ(recv(client.get(), frames[0].data(), 1, 0), 1);
  EXPECT_TRUE(port.PollReadProgress(now += kHoldTimeout));
  EXPECT_FALSE(port.PollReadProgress(now += kHoldTimeout));
}

TEST_F(StreamHostPortTest, BatchThatFollowsALongOneGivesTheClientTimeToRead) {
  const FileDescriptor client = ConnectClient(path);
  BeginBatch(false);
  std::vector<std::string> frames = MakeEncodedFrames();
  ASSERT_LT(WriteFrames(frames), frames.size());
  ASSERT_EQ(recv(client.get(), frames[0].data(), 1, 0), 1);
  // Only a query shows a read of one byte.
  const Duration interval = GetReadProgressInterval(kHoldTimeout);
  EXPECT_FALSE(port.PollReadProgress(TimePoint(2 * interval)));
  EXPECT_TRUE(port.PollReadProgress(TimePoint(3 * interval)));
}

TEST_F(StreamHostPortTest, KeepsOrderAcrossMoreReconnectionsThanItAcceptsAtOnce) {
  std::vector<std::string> expected_frames;
  for (int index = 0; index < 50; ++index) {
    expected_frames.push_back(std::to_string(index));
    SendText(ConnectClient(path), EncodeFrame(expected_frames.back()));
  }
  EXPECT_EQ(ReadUntilIdle(), expected_frames);
  EXPECT_FALSE(port.is_connected());
}

TEST_F(StreamHostPortTest, OnlyInputOfTheConnectedClientIsCurrent) {
  SendText(ConnectClient(path), EncodeFrame("closed"));
  const FileDescriptor superseded_client = ConnectClient(path);
  SendText(superseded_client, EncodeFrame("superseded"));
  const FileDescriptor client = ConnectClient(path);
  SendText(client, EncodeFrame("current"));
  std::vector<bool> stale_flags;
  while (BeginBatch(true)) {
    while (port.ReadFrame(kAllClasses)) stale_flags.push_back(port.IsInputStale());
  }
  EXPECT_THAT(stale_flags, ElementsAre(true, true, false));
}

TEST_F(StreamHostPortTest, HasUnreadFramesUntilTheClientReads) {
  EXPECT_FALSE(port.HasUnreadFrames());
  const FileDescriptor client = ConnectClient(path);
  BeginBatch(false);
  EXPECT_FALSE(port.HasUnreadFrames());
  EXPECT_EQ(WriteFrame("frame"), 1);
  EXPECT_TRUE(port.HasUnreadFrames());
  EXPECT_EQ(ReceiveWaitingText(client), EncodeFrame("frame"));
  EXPECT_FALSE(port.HasUnreadFrames());
}

TEST_F(StreamHostPortTest, WritesToANewClientWhileManyOldConnectionsAreUnread) {
  for (int index = 0; index < 100; ++index) SendText(ConnectClient(path), EncodeFrame("unread"));
  const FileDescriptor client = ConnectClient(path);
  BeginBatch(false);
  EXPECT_EQ(WriteFrame("reply"), 1);
  EXPECT_EQ(ReceiveWaitingText(client), EncodeFrame("reply"));
  EXPECT_EQ(ReadUntilIdle().size(), 100);
}

TEST_F(StreamHostPortTest, BatchWaitsForOneAcceptingProcessAtMost) {
  const std::filesystem::path run_directory = storage.Get().input_path.parent_path();
  std::ofstream(run_directory / GetStateFileName("tor")).close();
  const FileDescriptor holder(socket(AF_UNIX, SOCK_DGRAM, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  (run_directory / GetHolderSocketName(0)).string().copy(address.sun_path, sizeof address.sun_path);
  ASSERT_EQ(bind(holder.get(), reinterpret_cast<sockaddr*>(&address), sizeof address), 0);
  storage.Get().holders->Synchronize({});
  std::vector<FileDescriptor> clients(3);
  for (FileDescriptor& client : clients) client = ConnectClient(path);
  for (const FileDescriptor& client : clients) {
    BeginBatch(false);
    EXPECT_EQ(WriteFrame("reply"), 1);
    EXPECT_EQ(ReceiveWaitingText(client), EncodeFrame("reply"));
  }
}

TEST_F(StreamHostPortTest, CloseIsProgressOnlyIfTheClientHasReadEverything) {
  for (const bool is_reading : {true, false}) {
    {
      const FileDescriptor client = ConnectClient(path);
      ReadUntilIdle();
      ASSERT_EQ(WriteFrame("request"), 1);
      if (is_reading) ReceiveWaitingText(client);
    }
    BeginBatch(true);
    EXPECT_EQ(port.PollReadProgress({}), is_reading);
    EXPECT_FALSE(port.PollReadProgress({}));
  }
}

TEST_F(StreamHostPortTest, KeepsWritingAfterAHalfClose) {
  FileDescriptor client = ConnectClient(path);
  SendText(client, EncodeFrame("request"));
  shutdown(client.get(), SHUT_WR);
  EXPECT_THAT(ReadUntilIdle(), ElementsAre("request"));
  EXPECT_EQ(WriteFrame("reply"), 1);
  EXPECT_EQ(ReceiveWaitingText(client), EncodeFrame("reply"));
  client = {};
  EXPECT_TRUE(BeginBatch(true));
  EXPECT_FALSE(port.is_connected());
}

TEST_F(StreamHostPortTest, ReadsInputThatPrecededABrokenPipe) {
  FileDescriptor client = ConnectClient(path);
  BeginBatch(false);
  EXPECT_EQ(WriteFrame("unread"), 1);
  SendText(client, EncodeFrame("last"));
  client = {};
  EXPECT_EQ(WriteFrame("refused"), 0);
  EXPECT_FALSE(port.is_connected());
  EXPECT_THAT(ReadUntilIdle(), ElementsAre("last"));
}

TEST_F(StreamHostPortTest, PausedInputCausesNoWakeUps) {
  FileDescriptor client = ConnectClient(path);
  SendText(client, EncodeFrame("waiting"));
  BeginBatch(false);
  EXPECT_FALSE(BeginBatch(false));
  client = {};
  EXPECT_TRUE(BeginBatch(false));
  EXPECT_FALSE(BeginBatch(false));
  EXPECT_THAT(ReadUntilIdle(), ElementsAre("waiting"));
}

TEST_F(StreamHostPortTest, KeepsFramingAcrossBlockedWrites) {
  const FileDescriptor client = ConnectClient(path);
  BeginBatch(true);
  std::vector<std::string> frames = MakeEncodedFrames();
  std::string received;
  size_t written_count = 0;
  while ((written_count += WriteFrames(std::span(frames).subspan(written_count))) < frames.size()) {
    ASSERT_FALSE(BeginBatch(true));
    received += ReceiveWaitingText(client);
    ASSERT_TRUE(BeginBatch(true));
  }
  received += ReceiveWaitingText(client);
  std::string expected;
  for (const std::string& frame : frames) expected += frame;
  EXPECT_TRUE(received == expected);
}

TEST_F(StreamHostPortTest, WritesARefusedFrameToTheNextConnection) {
  const FileDescriptor stuck_client = ConnectClient(path);
  BeginBatch(true);
  std::vector<std::string> frames = MakeEncodedFrames();
  const size_t written_count = WriteFrames(frames);
  ASSERT_LT(written_count, frames.size());
  const FileDescriptor client = ConnectClient(path);
  BeginBatch(true);
  EXPECT_EQ(WriteFrames(std::span(frames).subspan(written_count, 1)), 1);
  EXPECT_EQ(ReceiveWaitingText(client), frames[written_count]);
}

TEST_F(StreamHostPortTest, SuccessorContinuesAPartlyReadFrameAndABlockedWrite) {
  const FileDescriptor client = ConnectClient(path);
  const std::string input = EncodeFrame("first") + EncodeFrame("second") + EncodeFrame("third");
  SendText(client, input.substr(0, input.size() - 2));
  BeginBatch(true);
  ASSERT_TRUE(port.ReadFrame(kAllClasses));
  storage.CountFrame();
  std::vector<std::string> output = MakeEncodedFrames();
  size_t written_count = WriteFrames(output);
  ASSERT_LT(written_count, output.size());

  StreamHostPort successor(path, 0, kHoldTimeout, storage.Get(), port.ExportState());
  EXPECT_EQ(successor.connection_id(), 1);
  SendText(client, input.substr(input.size() - 2));
  successor.BeginBatch({});
  std::vector<std::string> frames;
  while (const auto frame = successor.ReadFrame(kAllClasses))
    frames.emplace_back(frame->begin(), frame->end());
  EXPECT_THAT(frames, ElementsAre("second", "third"));
  std::string received;
  for (; written_count < output.size(); received += ReceiveWaitingText(client)) {
    const iovec piece{output[written_count].data(), output[written_count].size()};
    written_count += successor.WriteFrames({&piece, 1});
  }
  EXPECT_TRUE(received == std::accumulate(output.begin(), output.end(), std::string()));
}

TEST_F(StreamHostPortTest, NoWriteEndsWithinAFrame) {
  Random random(1);
  for (const double batch_size : {0.0, 1e6}) {
    const FileDescriptor client = ConnectClient(path);
    BeginBatch(true);
    StreamHostPort writer(path, batch_size, kHoldTimeout, storage.Get(), port.ExportState());
    size_t unread_size = 0;
    for (int round = 0; round < 1000; ++round) {
      std::string frame = EncodeFrame(std::string(1 + random.DrawBelow(kMaxHostMtu), 'x'));
      const std::vector frames(1 + random.DrawBelow(100), iovec{frame.data(), frame.size()});
      unread_size += writer.WriteFrames(frames) * frame.size();
      int queued_size = 0;
      ASSERT_EQ(ioctl(client.get(), FIONREAD, &queued_size), 0);
      ASSERT_EQ(queued_size, unread_size);
      ASSERT_GT(queued_size, 0);
      std::string buffer(1 + random.DrawBelow(100'000), '\0');
      unread_size -= recv(client.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
    }
  }
}

TEST_F(StreamHostPortTest, SuccessorSkipsAHeldConnectionThatWasReadToItsEnd) {
  SendText(ConnectClient(path), EncodeFrame("old"));
  const FileDescriptor client = ConnectClient(path);
  const std::string input = EncodeFrame("new");
  SendText(client, input.substr(0, 5));
  BeginBatch(false);
  HostIoState outdated_state = port.ExportState();
  ASSERT_EQ(outdated_state.connection_ids.size(), 2);
  BeginBatch(true);
  for (; port.ReadFrame(kAllClasses); BeginBatch(true)) storage.CountFrame();
  ReadUntilIdle();

  StreamHostPort successor(path, 0, kHoldTimeout, storage.Get(), std::move(outdated_state));
  SendText(client, input.substr(5));
  successor.BeginBatch({});
  const std::optional<Bytes> frame = successor.ReadFrame(kAllClasses);
  ASSERT_TRUE(frame);
  EXPECT_EQ(std::string(frame->begin(), frame->end()), "new");
  EXPECT_EQ(malformed_count.Get(), 0);
}

TEST_F(StreamHostPortTest, SuccessorListensAgainIfTheSocketFileIsGone) {
  const FileDescriptor client = ConnectClient(path);
  BeginBatch(true);
  std::filesystem::remove(path);
  const StreamHostPort successor(path, 0, kHoldTimeout, storage.Get(), port.ExportState());
  EXPECT_TRUE(successor.is_connected());
  EXPECT_TRUE(ConnectClient(path).is_open());
}

TEST_F(StreamHostPortTest, ReplacesAStaleSocketFile) {
  const StreamHostPort restarted_port(path, 0, kHoldTimeout, storage.Get());
  EXPECT_TRUE(ConnectClient(path).is_open());
}

}  // namespace
}  // namespace suvi
