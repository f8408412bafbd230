#include "daemon/io/tap_queue_reader.h"

#include <sys/epoll.h>

#include "base/errors.h"
#include "daemon/io/host_port_io.h"

namespace suvi {
namespace {

// About a millisecond of reads, so that a flooding host cannot delay probes.
constexpr size_t kMaxReadsPerBatch = 1024;
constexpr size_t kMaxReadSizePerBatch = 2 << 20;

// An OutageBacklog has at least this many frames. It must shrink at a rate that ends it within
// kMaxOutageDrainTime, but may lag by this fraction of its frames.
constexpr uint64_t kMinOutageFrameCount = kTapQueueLength / 4;
constexpr Duration kMaxOutageDrainTime = std::chrono::seconds(8);
constexpr double kMaxOutageLag = 1.0 / 16;

// Returns the frame, or nothing if the ring is empty.
std::optional<Bytes> ReadRing(const FileDescriptor& queue, MutableBytes header,
                              MutableBytes frame) {
  const std::array<iovec, 2> pieces{{{header.data(), header.size()}, {frame.data(), frame.size()}}};
  const ssize_t size = readv(queue.get(), pieces.data(), pieces.size());
  if (size < std::ssize(header)) return std::nullopt;
  return frame.first(std::min(size - header.size(), frame.size()));
}

VirtioHeader ParseHeader(Bytes bytes) {
  VirtioHeader header;
  std::memcpy(&header, bytes.data(), sizeof header);
  return header;
}

}  // namespace

TapQueueReader::TapQueueReader(std::span<const FileDescriptor> queues, const Limits& limits,
                               TapInputQueue& input, TakenFrameLog& log)
    : queues_(queues),
      limits_(limits),
      first_layout_index_(limits.tcp_backlog && queues.size() == 1 ? kTcpQueue : 0),
      input_(input),
      log_(log),
      epoll_(CheckSystemCall(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")) {
  for (uint32_t index = 0; index < queues.size(); ++index) {
    epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.u32 = index}};
    CheckSystemCall(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, queues[index].get(), &event),
                    "epoll_ctl");
  }
}

void TapQueueReader::AddToPoll(PollSet& poll_set, bool can_read) {
  events_ = 0;
  if (can_read) {
    poll_set.Add(epoll_, POLLIN, events_);
  } else {
    may_have_events_ = true;
  }
}

void TapQueueReader::BeginBatch(size_t paced_backlog) {
  paced_backlog_ = paced_backlog;
  may_have_events_ |= events_ != 0;
  // Only a read shows that the wait for a fragment is in vain.
  ready_queues_ |= input_.ListAwaitedQueues() >> first_layout_index_;
  read_count_ = read_size_ = 0;
  is_input_file_full_ = false;
  if (queues_.size() > 1) UpdateOutageBacklog();
}

void TapQueueReader::UpdateOutageBacklog() {
  const uint64_t count = log_.CountPendingFrames(kUnpausedQueue);
  const uint64_t former_count = std::exchange(unpaused_pending_count_, count);
  // A flood keeps the port's backlog full, so late batches begin no OutageBacklog beside it.
  if (count >= former_count + kMinOutageFrameCount &&
      input_.GetBacklog(kUnpausedQueue) < limits_.tcp_backlog.value() / 2 && !outage_backlog_) {
    outage_backlog_ = {limits_.get_time(), count - former_count, count};
  }
  if (!outage_backlog_) return;
  const double due_fraction =
      ToSeconds(limits_.get_time() - outage_backlog_->start_time) / ToSeconds(kMaxOutageDrainTime);
  const double max_count = outage_backlog_->pending_count +
                           outage_backlog_->frame_count * (kMaxOutageLag - due_fraction);
  if (count < kMinOutageFrameCount || count > max_count) outage_backlog_.reset();
}

size_t TapQueueReader::GetBacklogLimit(size_t layout_index) const {
  // The capacity for kUnpausedQueue equals tcp_backlog, and the rest takes the largest read.
  if (layout_index == kUnpausedQueue && outage_backlog_) return limits_.tcp_backlog.value() / 8 * 7;
  if (!IsPausableQueue(layout_index)) return SIZE_MAX;
  if (is_input_file_full_ || input_.MustYieldSpace(layout_index)) return 0;
  // An announcement must not wait in a device's only queue while frames go to the former address.
  if (log_.HasUnreadAnnouncement()) return SIZE_MAX;
  return IsTcpQueue(layout_index) ? limits_.tcp_backlog.value() + paced_backlog_
                                  : limits_.other_backlog;
}

TapQueueSet TapQueueReader::GetReadableQueues() const {
  if (input_.has_kept_read()) return {};
  TapQueueSet queues = ready_queues_;
  if (queues_.size() > 1) queues &= ~input_.GetYieldingQueues();
  for (uint64_t bits = queues.to_ulong(); bits != 0; bits &= bits - 1) {
    const size_t index = std::countr_zero(bits);
    const size_t layout_index = GetLayoutIndex(index);
    if (input_.GetBacklog(layout_index) >= GetBacklogLimit(layout_index)) queues.reset(index);
  }
  return queues;
}

void TapQueueReader::CollectEvents() {
  std::array<epoll_event, kTapQueueCount> events;
  const int count = epoll_wait(epoll_.get(), events.data(), events.size(), /*timeout=*/0);
  for (int index = 0; index < count; ++index) ready_queues_.set(events[index].data.u32);
}

bool TapQueueReader::ReadReadyQueues() {
  if (std::exchange(may_have_events_, false)) CollectEvents();
  const size_t earlier_read_count = read_count_;
  while (read_count_ < kMaxReadsPerBatch && read_size_ < kMaxReadSizePerBatch) {
    const TapQueueSet queues = GetReadableQueues();
    if (queues.none()) break;
    const bool has_paused_queue = queues != ready_queues_ || paced_backlog_ > 0;
    for (uint64_t bits = queues.to_ulong(); bits != 0; bits &= bits - 1) {
      const size_t index = std::countr_zero(bits);
      if (input_.has_kept_read()) break;
      if (IsPausableQueue(GetLayoutIndex(index)) && !input_.ReserveRead()) {
        is_input_file_full_ = true;
        input_.ReleaseHeldFragments();
      } else if (!ReadQueue(index, has_paused_queue)) {
        ready_queues_.reset(index);
      }
    }
  }
  return read_count_ > earlier_read_count;
}

bool TapQueueReader::ReadQueue(size_t index, bool has_paused_queue) {
  const size_t layout_index = GetLayoutIndex(index);
  const auto [header, buffer] = input_.BeginRead(layout_index);
  const std::optional<Bytes> frame = ReadRing(queues_[index], header, buffer);
  const TimePoint now = limits_.get_time();
  if (frame) {
    const bool has_no_socket = log_.is_adopted() && !log_.IsPausable(*frame);
    const size_t frame_count = input_.Push(ParseHeader(header), *frame, now,
                                           has_no_socket ? kUnpausedQueue : layout_index);
    const TakenFrameLog::SourceAge age = log_.CheckSource(*frame, frame_count);
    if (age != TakenFrameLog::SourceAge::kUnknown || log_.HasUnreadAnnouncement()) {
      announcement_time_ = now + Duration(age == TakenFrameLog::SourceAge::kFormer ? 1 : 0);
    }
    log_.AddRead(index, *frame, frame_count);
    Totals& totals = totals_[index];
    ++totals.read_count;
    totals.frame_count += frame_count;
    totals.size += frame->size() + (frame_count - 1) * kMaxTcpFrameHeaderSize;
    ++read_count_;
    // A large segment can be cut into tiny frames.
    read_size_ += std::max(frame->size(), frame_count * kMaxTcpFrameHeaderSize);
  }
  input_.ExpireDatagrams(layout_index, now, has_paused_queue);
  return frame.has_value();
}

TapQueueSet TapQueueReader::SelectEmptyQueues(TapQueueSet queues) {
  if ((queues & ~ready_queues_).any()) CollectEvents();
  return queues & ~ready_queues_;
}

bool HasRingInput(std::span<const FileDescriptor> queues) {
  std::vector<pollfd> entries;
  for (const FileDescriptor& queue : queues) entries.push_back({queue.get(), POLLIN});
  poll(entries.data(), entries.size(), /*timeout=*/0);
  return std::ranges::any_of(entries, [](pollfd entry) { return (entry.revents & POLLIN) != 0; });
}

size_t DiscardRingInput(std::span<const FileDescriptor> queues) {
  // Bounds the time beside a host that goes on sending.
  constexpr size_t kMaxReadCount = 1 << 16;
  std::array<uint8_t, sizeof(VirtioHeader)> header{};
  std::vector<uint8_t> buffer(kMaxFrameSize);
  size_t frame_count = 0;
  for (const FileDescriptor& queue : queues) {
    for (size_t count = 0; count < kMaxReadCount; ++count) {
      const std::optional<Bytes> frame = ReadRing(queue, header, buffer);
      if (!frame) break;
      frame_count += FrameSegmenter(ParseHeader(header), *frame).frame_count();
    }
  }
  return frame_count;
}

}  // namespace suvi
