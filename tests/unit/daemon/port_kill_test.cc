// Kills child processes that drive a port, and checks what the next process finds.
#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

#include "base/random.h"
#include "base/system_time.h"
#include "daemon/io/frame_coalescer.h"
#include "daemon/io/stream_host_port.h"
#include "daemon/io/tap_input_queue.h"
#include "daemon/socket_test_support.h"
#include "offload_test_support.h"

namespace suvi {
namespace {

constexpr int kKillCount = 150;
constexpr TapInputQueue::Limits kTapLimits{
    .capacity = 1 << 20, .quantum = 1514, .max_frame_size = 1514};

class PortKillTest : public testing::Test {
 protected:
  // Runs `child`, and calls `serve` until a random time after `get_progress` has changed.
  void RunAndKill(const std::function<void()>& child, const std::function<uint64_t()>& get_progress,
                  const std::function<void()>& serve) {
    const uint64_t progress = get_progress();
    const pid_t pid = fork();
    if (pid == 0) {
      child();
      _exit(1);
    }
    TimePoint end = GetMonotonicTime() + std::chrono::seconds(20);
    for (; get_progress() == progress && GetMonotonicTime() < end; sched_yield()) serve();
    end = GetMonotonicTime() + Duration(random_.DrawBelow(500'000));
    while (GetMonotonicTime() < end) serve();
    kill(pid, SIGKILL);
    int status = 0;
    waitpid(pid, &status, 0);
    ASSERT_TRUE(WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL) << "the child's check failed";
  }

  // Connects client_ to a new port, and returns what the holders would keep of that.
  HostIoState Connect(FileDescriptor (*connect_client)(const std::string&) = nullptr) {
    StreamHostPort port(socket_path_, 0, std::chrono::seconds(5), storage_);
    client_ =
        connect_client != nullptr ? connect_client(socket_path_) : ConnectClient(socket_path_);
    PollSet poll_set;
    port.AddToPoll(poll_set, /*readable_classes=*/0);
    poll_set.Wait(Duration::zero());
    port.BeginBatch({});
    return port.ExportState();
  }

  static std::string MakeFrame(uint64_t index) {
    return std::to_string(index) + std::string(index * 37 % 1400, 'x');
  }

  // Reads two frames into a new buffer. Unless `is_committed`, the process dies in the read.
  void ReadFrames(bool is_committed) {
    FrameBuffer buffer(storage_, 4096, /*has_stream_ended=*/true);
    for (; buffer.HasFrame(); test_storage_.CountFrame()) buffer.TakeFrame();
    mmsghdr& message = buffer.PrepareInput();
    message.msg_len = (EncodeFrame("first") + EncodeFrame("second"))
                          .copy(static_cast<char*>(message.msg_hdr.msg_iov->iov_base), 100);
    if (!is_committed) return;
    buffer.CommitInput();
    buffer.ReleaseReadBuffer();
  }

  // Stores `segment` and `header` as the kernel would, and returns the stored segment.
  static MutableBytes ReadSegment(TapInputQueue& queue, const Frame& segment,
                                  const VirtioHeader& header) {
    const TapFrameStore::ReadBuffers buffers = queue.BeginRead();
    std::ranges::copy(segment, buffers.frame.begin());
    std::memcpy(&buffers.header[1], reinterpret_cast<const uint8_t*>(&header) + 1,
                sizeof header - 1);
    OrderStores();
    buffers.header[0] = header.flags;
    return buffers.frame.first(segment.size());
  }

  [[nodiscard]] uint64_t GetLostCount() const {
    return storage_.counters.refused[RefusalReason::kInputLost].Get();
  }
  bool RecoversFrame() { return FrameBuffer(storage_, 4096, /*has_stream_ended=*/true).HasFrame(); }
  void AlterFile(size_t offset) { MemoryMap::OpenFile(storage_.input_path).bytes()[offset] ^= 1; }

  TestStorage test_storage_;
  PortStorage storage_ = test_storage_.Get();
  std::string socket_path_ = storage_.input_path.string() + ".sock";
  Random random_{1};
  FileDescriptor client_;
};

TEST_F(PortKillTest, StreamPortReturnsEachFrameOfOneConnectionOnce) {
  HostIoState state = Connect();
  std::string unsent;
  uint64_t next_index = 0;
  for (int kill_index = 0; kill_index < kKillCount && !HasFailure(); ++kill_index) {
    RunAndKill(
        [&] {
          StreamHostPort port(socket_path_, 1e6, std::chrono::seconds(5), storage_,
                              std::move(state));
          for (;; port.BeginBatch({})) {
            for (; const auto frame = port.ReadFrame(kAllClasses); test_storage_.CountFrame()) {
              if (std::string(frame->begin(), frame->end()) != MakeFrame(storage_.rx_frames()))
                return;
            }
            port.FinishReading();
          }
        },
        [&] { return storage_.rx_frames(); },
        [&] {
          while (unsent.size() < 30'000) unsent += EncodeFrame(MakeFrame(next_index++));
          const size_t size = 1 + random_.DrawBelow(30'000);
          unsent.erase(
              0, std::max<ssize_t>(send(client_.get(), unsent.data(), size, MSG_DONTWAIT), 0));
        });
  }
  EXPECT_GE(storage_.rx_frames(), kKillCount);
  EXPECT_EQ(storage_.counters.refused.GetTotal(), 0);
}

TEST_F(PortKillTest, StreamPortReturnsEachFrameOfAllClassConnectionsOnce) {
  PerClass<FileDescriptor> clients;
  HostIoState state;
  {
    StreamHostPort port(socket_path_, 0, std::chrono::seconds(5), storage_);
    for (TrafficClass index = 0; index < kTrafficClassCount; ++index) {
      clients[index] = ConnectClient(socket_path_, index);
    }
    PollSet poll_set;
    port.AddToPoll(poll_set, /*readable_classes=*/0);
    poll_set.Wait(Duration::zero());
    port.BeginBatch({});
    state = port.ExportState();
  }
  // The class of the frame that follows each value of rx_frames. It is stored before that rises.
  const MemoryMap log = MemoryMap::CreateShared(1 << 24);
  const ClassPlan classes{.minimum_shares = {0, 25, 25, 25}};
  PerClass<std::string> unsent;
  PerClass<uint64_t> sent_counts{};
  PerClass<uint64_t> taken_counts{};
  uint64_t logged_count = 0;
  for (int kill_index = 0; kill_index < kKillCount && !HasFailure(); ++kill_index) {
    for (; logged_count < storage_.rx_frames(); ++logged_count) {
      ++taken_counts[log.bytes()[logged_count]];
    }
    RunAndKill(
        [&] {
          StreamHostPort port(socket_path_, 1e6, std::chrono::seconds(5), storage_,
                              std::move(state), classes);
          for (;; port.BeginBatch({})) {
            for (; const auto frame = port.ReadFrame(kAllClasses); test_storage_.CountFrame()) {
              const TrafficClass index = log.bytes()[storage_.rx_frames()] = frame->front();
              if (std::string(frame->begin() + 1, frame->end()) != MakeFrame(taken_counts[index]++))
                return;
              OrderStores();
            }
            port.FinishReading();
          }
        },
        [&] { return storage_.rx_frames(); },
        [&] {
          const size_t index = random_.DrawBelow(kTrafficClassCount);
          std::string& text = unsent[index];
          while (text.size() < 30'000) {
            text += EncodeFrame(static_cast<char>(index) + MakeFrame(sent_counts[index]++));
          }
          const size_t size = 1 + random_.DrawBelow(30'000);
          text.erase(
              0, std::max<ssize_t>(send(clients[index].get(), text.data(), size, MSG_DONTWAIT), 0));
        });
  }
  EXPECT_GT(std::ranges::min(taken_counts), 0);
  EXPECT_EQ(storage_.counters.refused.GetTotal(), 0);
}

TEST_F(PortKillTest, StreamGoesOnAtTheNextFrameWhereverItsInputFileIsLost) {
  const std::string stream =
      EncodeFrame("lost") + EncodeFrame("") + EncodeFrame("split") + EncodeFrame("last");
  const auto read_text = [](FrameBuffer& buffer, const std::string& text) {
    mmsghdr& message = buffer.PrepareInput();
    message.msg_len = text.copy(static_cast<char*>(message.msg_hdr.msg_iov->iov_base), text.size());
    buffer.CommitInput();
  };
  for (size_t split_offset = 1; split_offset <= stream.size() - EncodeFrame("last").size();
       ++split_offset) {
    const TestStorage test_storage;
    const PortStorage storage = test_storage.Get();
    {
      FrameBuffer buffer(storage, 4096, /*has_stream_ended=*/true);
      read_text(buffer, stream.substr(0, split_offset));
      buffer.ReleaseReadBuffer();
    }
    // The second start loses what the first has kept.
    for (int count = 0; count < 2; ++count) {
      std::filesystem::remove(storage.input_path);
      EXPECT_FALSE(FrameBuffer(storage, 4096, /*has_stream_ended=*/false).HasFrame());
    }
    FrameBuffer buffer(storage, 4096, /*has_stream_ended=*/false);
    read_text(buffer, stream.substr(split_offset));
    std::string last_frame;
    for (; buffer.HasFrame(); test_storage.CountFrame()) {
      const Bytes frame = buffer.TakeFrame();
      last_frame.assign(frame.begin(), frame.end());
    }
    EXPECT_EQ(last_frame, "last") << split_offset;
    EXPECT_EQ(storage.counters.refused[RefusalReason::kMalformed].Get(), 1) << split_offset;
    EXPECT_EQ(storage.rx_frames() + storage.counters.refused.GetTotal(), 4) << split_offset;
  }
}

TEST_F(PortKillTest, WriteProgressEqualsWhatTheClientReceives) {
  std::string frame = EncodeFrame(std::string(1000, 'x'));
  const std::vector frames(40, iovec{frame.data(), frame.size()});
  // It stands for the frames that the core has committed as written, above a count of calls.
  Counter& commit_count = storage_.counters.commits.count;
  for (int kill_index = 0; kill_index < kKillCount && !HasFailure(); ++kill_index) {
    HostIoState state = Connect();
    commit_count.Set(static_cast<uint32_t>(commit_count.Get() + 1));
    size_t received_size = 0;
    std::array<char, 1 << 16> buffer{};
    const auto receive = [&] {
      received_size +=
          std::max<ssize_t>(recv(client_.get(), buffer.data(), buffer.size(), MSG_DONTWAIT), 0);
    };
    RunAndKill(
        [&] {
          StreamHostPort port(socket_path_, 0, std::chrono::seconds(5), storage_, std::move(state));
          while (true) commit_count.Add((port.WriteFrames(frames) << 32) + 1);
        },
        [&] { return received_size; }, receive);
    const WriteProgress progress = storage_.commits.GetWriteProgress();
    const size_t written_size =
        progress.commit_count == commit_count.Get() ? progress.written_size : 0;
    EXPECT_EQ(received_size + ReceiveWaitingText(client_).size(),
              (commit_count.Get() >> 32) * frame.size() + written_size);
    EXPECT_EQ(written_size % frame.size(), 0);
  }
}

TEST_F(PortKillTest, SuccessorFinishesARunForAClientInAnotherNetworkNamespace) {
  constexpr size_t kPacketCount = 20;
  Frame run = BuildPrefixedPacketRun(0, kPacketCount);
  const size_t run_size = kPacketCount * BuildPrefixedPacketRun(0, 1).size();
  const std::vector frames(3, iovec{run.data(), run.size()});
  Counter& commit_count = storage_.counters.commits.count;
  for (int kill_index = 0; kill_index < kKillCount && !HasFailure(); ++kill_index) {
    HostIoState state = Connect(ConnectFromNewNamespace);
    if (!client_.is_open()) GTEST_SKIP() << "a network namespace needs CAP_SYS_ADMIN";
    commit_count.Set(static_cast<uint32_t>(commit_count.Get() + 1));
    size_t received_size = 0;
    RunAndKill(
        [&] {
          StreamHostPort port(socket_path_, 0, std::chrono::seconds(5), storage_, std::move(state));
          while (true) commit_count.Add((port.WriteFrames(frames) << 32) + 1);
        },
        [&] { return received_size; },
        [&] { received_size += ReceiveWaitingText(client_).size(); });
    const StreamHostPort successor(socket_path_, 0, std::chrono::seconds(5), storage_,
                                   std::move(state));
    const WriteProgress progress = storage_.commits.GetWriteProgress();
    const size_t written_size =
        progress.commit_count == commit_count.Get() ? progress.written_size : 0;
    EXPECT_EQ(received_size + ReceiveWaitingText(client_).size(),
              (commit_count.Get() >> 32) * run_size + written_size);
    EXPECT_EQ(written_size % run_size, 0);
  }
}

TEST_F(PortKillTest, TapQueueReturnsEachFrameOnceAndInOrder) {
  constexpr size_t kSegmentFrameCount = 10;
  // Counters that the queue does not use.
  Counter& segment_count = storage_.counters.flowlets;
  Counter& last_sequence = storage_.counters.flowlet_bytes;
  const auto take_frames = [&](TapInputQueue& queue) {
    while (const std::optional<Bytes> frame = queue.Pop({})) {
      const auto sequence = LoadInteger<uint32_t>(&(*frame)[kTestTcpOffset + kTcpSequenceOffset]);
      if (sequence <= last_sequence.Get()) return false;
      test_storage_.CountFrame();
      last_sequence.Set(sequence);
    }
    return true;
  };
  const VirtioHeader header = MakeGsoHeader(100 / kSegmentFrameCount);
  const FlowFilter accept_flow = [](const FlowKey&, TrafficClass) { return true; };
  for (int kill_index = 0; kill_index < kKillCount && !HasFailure(); ++kill_index) {
    const auto count_unaccounted_frames = [&] {
      return static_cast<int64_t>(segment_count.Get() * kSegmentFrameCount - storage_.rx_frames() -
                                  storage_.counters.refused.GetTotal());
    };
    const int64_t earlier_count = count_unaccounted_frames();
    RunAndKill(
        [&] {
          for (TapInputQueue queue(kTapLimits, accept_flow, storage_); take_frames(queue);) {
            const auto sequence = static_cast<uint32_t>((segment_count.Get() + 1) * 100);
            const MutableBytes buffer =
                ReadSegment(queue, BuildFrame({.sequence = sequence, .payload_size = 100}), header);
            segment_count.Add();
            queue.Push(header, buffer, {});
          }
        },
        [&] { return storage_.rx_frames(); }, [] {});
    storage_.commits.RedoRefusals(storage_.counters);
    const TapInputCommit last = storage_.port_commits().tap.Get();
    const uint64_t read_count =
        last.read_totals.count + (last.is_reading && last.read_header[0] == header.flags ? 1 : 0);
    storage_.CommitTapReadTotals(
        {read_count, read_count * BuildFrame({.payload_size = 100}).size()},
        /*is_same_device=*/true);
    TapInputQueue queue(kTapLimits, accept_flow, storage_);
    ASSERT_TRUE(take_frames(queue));
    // The kill can also fall between a read and the test's count of it.
    const bool has_uncounted_read = last.is_reading && last.read_header[0] == header.flags &&
                                    count_unaccounted_frames() != earlier_count;
    EXPECT_EQ(earlier_count - count_unaccounted_frames(),
              has_uncounted_read ? kSegmentFrameCount : 0);
    if (has_uncounted_read) segment_count.Add();
  }
  EXPECT_EQ(storage_.rx_frames(), segment_count.Get() * kSegmentFrameCount);
  EXPECT_EQ(storage_.counters.refused.GetTotal(), 0);
}

TEST_F(PortKillTest, TapQueueReturnsEachRunOnceAndInOrder) {
  constexpr size_t kSegmentSize = 1000;
  constexpr size_t kSegmentFrameCount = 30;
  const VirtioHeader header = MakeGsoHeader(kSegmentSize);
  const auto build_segment = [&](uint64_t index) {
    return BuildFrame({.sequence = static_cast<uint32_t>(index * kSegmentFrameCount * kSegmentSize),
                       .payload_size = kSegmentFrameCount * kSegmentSize});
  };
  const size_t read_size = build_segment(0).size();
  const FlowFilter accept_flow = [](const FlowKey&, TrafficClass) { return true; };
  const auto take_frames = [&](TapInputQueue& queue, size_t max_count) {
    for (std::optional<Bytes> frame; max_count-- > 0 && (frame = queue.Pop({}));) {
      if (LoadInteger<uint32_t>(&(*frame)[kTestTcpOffset + kTcpSequenceOffset]) !=
          static_cast<uint32_t>(storage_.rx_frames() * kSegmentSize)) {
        return false;
      }
      storage_.counters.host_ports[0].rx_frames.Add(queue.last_packet_count());
    }
    return true;
  };
  DoubleBuffer<TapInputCommit>& commit = storage_.port_commits().tap;
  for (int kill_index = 0; kill_index < kKillCount && !HasFailure(); ++kill_index) {
    RunAndKill(
        [&] {
          TapInputQueue queue(kTapLimits, accept_flow, storage_);
          queue.SetRunPolicy(
              {[&](const FlowKey&, TrafficClass) { return 1 + random_.DrawBelow(21); }});
          while (take_frames(queue, random_.DrawBelow(12))) {
            if (queue.GetBacklog(kUnpausedQueue) > kTapLimits.capacity / 2) continue;
            const Frame segment = build_segment(commit.Get().read_totals.count);
            queue.Push(header, ReadSegment(queue, segment, header), {});
          }
        },
        [&] { return storage_.rx_frames(); }, [] {});
    const TapInputCommit last = commit.Get();
    const uint64_t read_count =
        last.read_totals.count + (last.is_reading && last.read_header[0] == header.flags ? 1 : 0);
    storage_.CommitTapReadTotals({read_count, read_count * read_size}, /*is_same_device=*/true);
  }
  TapInputQueue queue(kTapLimits, accept_flow, storage_);
  ASSERT_TRUE(take_frames(queue, SIZE_MAX));
  EXPECT_EQ(storage_.rx_frames(), commit.Get().read_totals.count * kSegmentFrameCount);
  EXPECT_EQ(storage_.counters.refused.GetTotal(), 0);
}

TEST_F(PortKillTest, OnlyTheFramesOfOneTapWriteAreInDoubt) {
  std::array frames = {BuildFrame({}), BuildFrame({.sequence = 1000, .id = 1}),
                       BuildFrame({.port = 2}), BuildFrame({.port = 3})};
  std::vector<iovec> pieces;
  for (Frame& frame : frames) {
    frame.insert(frame.begin(), kLengthPrefixSize, 0);
    pieces.push_back({frame.data(), frame.size()});
  }
  std::vector<std::pair<FrameSet, FrameSet>> states;
  FrameCoalescer(storage_).WriteFrames(pieces, [&](std::span<const iovec> /*pieces*/) {
    const WriteProgress progress = storage_.commits.GetWriteProgress();
    states.emplace_back(progress.started_frames, progress.finished_frames);
    return true;
  });
  EXPECT_EQ(states, (decltype(states){{0b0011, 0}, {0b0111, 0b0011}, {0b1111, 0b0111}}));
}

TEST_F(PortKillTest, StreamInputOfAnOlderOrAlteredFileIsDiscardedAndCounted) {
  const std::filesystem::path copy_path = storage_.input_path.string() + ".copy";
  EXPECT_FALSE(RecoversFrame());
  std::filesystem::copy(storage_.input_path, copy_path);
  ReadFrames(/*is_committed=*/true);
  std::filesystem::rename(copy_path, storage_.input_path);
  EXPECT_FALSE(RecoversFrame());

  ReadFrames(/*is_committed=*/true);
  std::filesystem::resize_file(storage_.input_path, 14);
  EXPECT_FALSE(RecoversFrame());

  ReadFrames(/*is_committed=*/true);
  test_storage_.CountFrame();
  AlterFile(14);
  EXPECT_FALSE(RecoversFrame());
  EXPECT_EQ(GetLostCount(), 5);
}

TEST_F(PortKillTest, ReadWithoutAChecksumDoesNotDependOnTheFile) {
  ReadFrames(/*is_committed=*/false);
  AlterFile(kLengthPrefixSize);
  FrameBuffer buffer(storage_, 4096, /*has_stream_ended=*/true);
  ASSERT_TRUE(buffer.HasFrame());
  EXPECT_TRUE(std::ranges::equal(buffer.TakeFrame(), std::string("first")));
}

TEST_F(PortKillTest, NextProcessResumesAnUnparsedTapRead) {
  const FlowFilter accept_flow = [](const FlowKey&, TrafficClass) { return true; };
  const Frame segment = BuildFrame({.payload_size = 3000});
  {
    TapInputQueue queue(kTapLimits, {}, storage_);
    ReadSegment(queue, segment, MakeGsoHeader(1000));
  }
  storage_.CommitTapReadTotals({1, segment.size()}, /*is_same_device=*/true);
  TapInputQueue queue(kTapLimits, accept_flow, storage_);
  for (const uint16_t id : {0, 1, 2}) {
    EXPECT_TRUE(
        std::ranges::equal(queue.Pop({}).value(), BuildFrame({.sequence = 1000U * id, .id = id})));
  }
  EXPECT_EQ(GetLostCount(), 0);
}

TEST_F(PortKillTest, UnparsedTapReadIsCountedIfAnotherPortHasReadSince) {
  {
    TapInputQueue queue(kTapLimits, {}, storage_);
    ReadSegment(queue, BuildFrame({.payload_size = 3000}), MakeGsoHeader(1000));
  }
  storage_.commits.BeginRead();
  EXPECT_TRUE(TapInputQueue(kTapLimits, {}, storage_).empty());
  EXPECT_EQ(GetLostCount(), 3);
}

TEST_F(PortKillTest, InterruptedTapReadOfATruncatedFrameGainsNoBytes) {
  const FlowFilter accept_flow = [](const FlowKey&, TrafficClass) { return true; };
  Frame frame = BuildFrame({.payload_size = 1000});
  storage_.CommitTapReadTotals({7, 5000}, /*is_same_device=*/false);
  {
    TapInputQueue queue(kTapLimits, accept_flow, storage_);
    queue.Push({}, ReadSegment(queue, frame, {}), {});
    queue.Pop({});
    test_storage_.CountFrame();
    ReadSegment(queue, Frame(frame.begin(), frame.begin() + 100), {});
  }
  storage_.CommitTapReadTotals({9, 5000 + frame.size() + 100}, /*is_same_device=*/true);
  frame.resize(100);
  TapInputQueue queue(kTapLimits, accept_flow, storage_);
  EXPECT_TRUE(std::ranges::equal(queue.Pop({}).value(), frame));
  EXPECT_EQ(GetLostCount(), 0);
}

TEST_F(PortKillTest, UnparsedTapReadIsCountedIfTheDeviceDoesNotGiveItsSize) {
  const Frame segment = BuildFrame({.payload_size = 3000});
  // The device is gone; another program has read from it; it is another device.
  for (const int variant : {0, 1, 2}) {
    storage_.CommitTapReadTotals({}, /*is_same_device=*/false);
    {
      TapInputQueue queue(kTapLimits, {}, storage_);
      ReadSegment(queue, segment, MakeGsoHeader(1000));
    }
    if (variant == 1) storage_.CommitTapReadTotals({2, segment.size()}, /*is_same_device=*/true);
    if (variant == 2) storage_.CommitTapReadTotals({1, segment.size()}, /*is_same_device=*/false);
    EXPECT_TRUE(TapInputQueue(kTapLimits, {}, storage_).empty());
    EXPECT_EQ(GetLostCount(), 3 * (variant + 1));
  }
}

TEST_F(PortKillTest, DevicesWriteCountDecidesAnInterruptedTapWrite) {
  Frame frame = BuildFrame({});
  frame.insert(frame.begin(), kLengthPrefixSize, 0);
  const std::vector<iovec> pieces(3, {frame.data(), frame.size()});
  // The process is killed in the second write.
  for (const auto& [write_count, started, finished] :
       {std::tuple(1, 0b01, 0b01), {2, 0b11, 0b11}, {3, 0b11, 0b01}}) {
    storage_.port_commits().tap_write_count.Set(0);
    int call_count = 0;
    EXPECT_THROW(FrameCoalescer(storage_).WriteFrames(pieces,
                                                      [&](std::span<const iovec> /*pieces*/) {
                                                        if (++call_count < 2) return true;
                                                        throw std::runtime_error("killed");
                                                      }),
                 std::runtime_error);
    FrameCoalescer(storage_).ResolveInterruptedWrite(write_count, {});
    const WriteProgress progress = storage_.commits.GetWriteProgress();
    EXPECT_EQ(progress.started_frames, started);
    EXPECT_EQ(progress.finished_frames, finished);
  }
}

TEST_F(PortKillTest, TapDeviceGetsEachPacketOfARunOnceWhereverItsWriterIsKilled) {
  constexpr uint16_t kPacketCount = 4;
  Frame run = BuildPrefixedPacketRun(0, kPacketCount);
  const std::vector<iovec> frames = {{run.data(), run.size()}};
  // A write has two steps, before and after the kernel takes it. Two processes are killed.
  for (int kill_steps = 0; kill_steps < 4 * kPacketCount * kPacketCount; ++kill_steps) {
    std::vector<uint16_t> ids;
    int step_count = kill_steps % (2 * kPacketCount);
    const FrameCoalescer::Writer write = [&](std::span<const iovec> pieces) {
      if (step_count-- == 0) throw std::runtime_error("killed");
      ids.push_back(LoadInteger<uint16_t>(static_cast<const uint8_t*>(pieces[1].iov_base) +
                                          kEthernetHeaderSize + kIpv4IdOffset));
      if (step_count-- == 0) throw std::runtime_error("killed");
      return true;
    };
    storage_.port_commits().tap_write_count.Set(0);
    EXPECT_THROW(FrameCoalescer(storage_).WriteFrames(frames, write), std::runtime_error);
    step_count = kill_steps / (2 * kPacketCount);
    try {
      FrameCoalescer(storage_).ResolveInterruptedWrite(ids.size(), write);
    } catch (const std::runtime_error&) {
      FrameCoalescer(storage_).ResolveInterruptedWrite(ids.size(), write);
    }
    const WriteProgress progress = storage_.commits.GetWriteProgress();
    EXPECT_EQ(progress.started_frames, progress.finished_frames);
    step_count = -1;
    if (progress.finished_frames.none()) FrameCoalescer(storage_).WriteFrames(frames, write);
    EXPECT_EQ(ids, std::vector<uint16_t>({0, 1, 2, 3})) << kill_steps;
    EXPECT_EQ(storage_.port_commits().tap_write_count.Get(), kPacketCount);
  }
  EXPECT_EQ(storage_.counters.unread.Get(), 0);
}

TEST_F(PortKillTest, RestOfARunThatATapDeviceRefusesIsCounted) {
  Frame run = BuildPrefixedPacketRun(0, 5);
  const std::vector<iovec> frames(2, {run.data(), run.size()});
  int write_count = 0;
  EXPECT_EQ(FrameCoalescer(storage_).WriteFrames(
                frames, [&](std::span<const iovec> /*pieces*/) { return write_count++ < 2; }),
            1);
  EXPECT_EQ(storage_.counters.unread.Get(), 3);
}

TEST_F(PortKillTest, RestOfARunThatATapDeviceRefusesPrecedesItsLaterFrames) {
  Frame first_run = BuildPrefixedPacketRun(0, 5);
  Frame second_run = BuildPrefixedPacketRun(5, 2);
  const std::vector<iovec> frames = {{first_run.data(), first_run.size()},
                                     {second_run.data(), second_run.size()}};
  std::vector<uint16_t> ids;
  size_t max_count = 2;
  const FrameCoalescer::Writer write = [&](std::span<const iovec> pieces) {
    if (ids.size() == max_count) return false;
    ids.push_back(LoadInteger<uint16_t>(static_cast<const uint8_t*>(pieces[1].iov_base) +
                                        kEthernetHeaderSize + kIpv4IdOffset));
    return true;
  };
  for (const bool restarts : {false, true}) {
    ids.clear();
    storage_.port_commits().tap_write_count.Set(0);
    std::optional<FrameCoalescer> output;
    const auto write_frames = [&](size_t frame_count, size_t new_max_count) {
      max_count = new_max_count;
      if (restarts || !output) output.emplace(storage_);
      return output->WriteFrames(std::span(frames).last(frame_count), write);
    };
    EXPECT_EQ(write_frames(2, 2), 1);
    EXPECT_EQ(write_frames(1, 4), 0);
    EXPECT_EQ(write_frames(1, SIZE_MAX), 1);
    EXPECT_EQ(ids, std::vector<uint16_t>({0, 1, 2, 3, 4, 5, 6}));
    EXPECT_EQ(storage_.port_commits().tap_write_count.Get(), ids.size());
  }
}

TEST_F(PortKillTest, RestOfARunIsNotWrittenToAnotherTapDevice) {
  Frame run = BuildPrefixedPacketRun(0, 5);
  const iovec frame{run.data(), run.size()};
  int write_count = 0;
  FrameCoalescer(storage_).WriteFrames({&frame, 1},
                                       [&](auto /*pieces*/) { return write_count++ < 2; });
  storage_.port_commits().tap_loss.Set({.device_id = 1});
  FrameCoalescer output(storage_);
  ASSERT_TRUE(output.has_kept_frames());
  output.WriteKeptFrames([&](auto /*pieces*/) { return ++write_count > 0; });
  EXPECT_EQ(write_count, 3);
  EXPECT_FALSE(FrameCoalescer(storage_).has_kept_frames());
}

TEST_F(PortKillTest, StreamPortReturnsEachPacketOfItsRunsOnce) {
  HostIoState state = Connect();
  std::string unsent;
  uint16_t next_id = 0;
  for (int kill_index = 0; kill_index < kKillCount && !HasFailure(); ++kill_index) {
    RunAndKill(
        [&] {
          StreamHostPort port(socket_path_, 1e6, std::chrono::seconds(5), storage_,
                              std::move(state));
          port.SetRunPolicy({.get_max_count = [](const FlowKey&, TrafficClass) { return 7; }});
          for (;; port.BeginBatch({})) {
            while (const auto frame = port.ReadFrame(kAllClasses)) {
              const Frame run =
                  BuildPrefixedPacketRun(storage_.rx_frames(), port.input_packet_count());
              if (!std::ranges::equal(*frame, Bytes(run).subspan(kLengthPrefixSize))) return;
              storage_.counters.host_ports[0].rx_frames.Add(port.input_packet_count());
              storage_.counters.accepted.Add(port.input_packet_count() > 1 ? 1 : 0);
            }
            port.FinishReading();
          }
        },
        [&] { return storage_.rx_frames(); },
        [&] {
          while (unsent.size() < 30'000) {
            const Frame frame = BuildPrefixedPacketRun(next_id++, 1);
            unsent.append(frame.begin(), frame.end());
          }
          const size_t size = 1 + random_.DrawBelow(30'000);
          unsent.erase(
              0, std::max<ssize_t>(send(client_.get(), unsent.data(), size, MSG_DONTWAIT), 0));
        });
  }
  EXPECT_GE(storage_.counters.accepted.Get(), kKillCount / 2);
  EXPECT_EQ(storage_.counters.refused.GetTotal(), 0);
}

TEST_F(PortKillTest, AlteredTapInputIsDiscardedAndCounted) {
  Frame buffer = BuildFrame({.payload_size = 3000});
  TapInputQueue(kTapLimits, {}, storage_).Push(MakeGsoHeader(1000), buffer, {});
  // The slots follow the space for one read.
  AlterFile(kMaxFrameSize + 200);
  EXPECT_TRUE(TapInputQueue(kTapLimits, {}, storage_).empty());
  EXPECT_EQ(GetLostCount(), 3);
}

}  // namespace
}  // namespace suvi
