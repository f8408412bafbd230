#include "daemon/io/frame_coalescer.h"

#include <algorithm>
#include <array>
#include <utility>

namespace suvi {
namespace {

// Returns nothing unless `frame` is a TCP segment with data, and without padding, extension headers
// or unusual flags.
std::optional<TcpLayout> ParsePlainData(Bytes frame) {
  const std::optional<IpPacket> packet = ParseIpFrame(frame);
  if (!packet || frame.size() != kEthernetHeaderSize + packet->bytes().size()) return std::nullopt;
  const std::optional<TcpLayout> layout = TcpLayout::Parse(*packet);
  const bool is_plain = layout && frame.size() > layout->payload_offset &&
                        HasPlainFlags(frame, *layout) &&
                        !(packet->is_ipv6() && layout->HasIpOptions(frame));
  return is_plain ? layout : std::nullopt;
}

// True if the headers of `next` are those of the frame that follows the full-size `previous` when a
// large segment is cut.
bool IsSuccessor(Bytes previous, uint16_t previous_packet_count, Bytes next, TcpLayout layout) {
  constexpr size_t kIp = kEthernetHeaderSize;
  const size_t tcp = layout.tcp_offset;
  const auto is_equal = [&](size_t begin, size_t end) {
    return std::equal(previous.begin() + begin, previous.begin() + end, next.begin() + begin);
  };
  const auto has_increment = [&]<typename Integer>(size_t offset, Integer increment) {
    return static_cast<Integer>(LoadInteger<Integer>(&previous[offset]) + increment) ==
           LoadInteger<Integer>(&next[offset]);
  };
  // Left out: the IP packet's size and both checksums. Only the last frame can have PSH.
  const auto has_next_ip_header = [&] {
    if (IsIpv6(&previous[kIp])) {
      return is_equal(0, kIp + 4) && is_equal(kIp + 6, tcp + kTcpSequenceOffset);
    }
    return is_equal(0, kIp + 2) && has_increment(kIp + kIpv4IdOffset, previous_packet_count) &&
           is_equal(kIp + 6, kIp + 10) && is_equal(kIp + 12, tcp + kTcpSequenceOffset);
  };
  return next.size() > layout.payload_offset && has_next_ip_header() &&
         has_increment(tcp + kTcpSequenceOffset,
                       static_cast<uint32_t>(previous.size() - layout.payload_offset)) &&
         is_equal(tcp + 8, tcp + kTcpFlagsOffset) &&
         GetTcpFlags(previous, layout) == (GetTcpFlags(next, layout) & ~kTcpPush) &&
         is_equal(tcp + 14, tcp + kTcpChecksumOffset) && is_equal(tcp + 18, layout.payload_offset);
}

iovec MakePiece(const void* data, size_t size) { return {const_cast<void*>(data), size}; }

}  // namespace

Bytes FrameCoalescer::GetFrame(size_t index) const {
  const Bytes frame =
      Bytes(static_cast<const uint8_t*>(frames_[index].iov_base), frames_[index].iov_len)
          .subspan(kLengthPrefixSize);
  if (GetPacketCount(index) == 1) return frame;
  return frame.first(kEthernetHeaderSize + TcpRun(&frame[kEthernetHeaderSize]).segment().size());
}

size_t FrameCoalescer::GetSegmentSize(size_t index, TcpLayout layout) const {
  const Bytes frame = GetFrame(index);
  return GetPacketCount(index) == 1 ? frame.size() - layout.payload_offset
                                    : TcpRun(&frame[kEthernetHeaderSize]).segment_size();
}

// No host has computed a checksum for the packets of a run.
bool FrameCoalescer::IsIntact(size_t index, TcpLayout layout) const {
  return GetPacketCount(index) > 1 || layout.ComputeTcpChecksum(GetFrame(index)) == 0;
}

size_t FrameCoalescer::WriteFrames(std::span<const iovec> frames, const Writer& write) {
  WriteKeptFrames(write);
  frames_ = frames;
  ProcessCommits& commits = storage_.commits;
  commits.started_frames = commits.finished_frames = {};
  commits.output.Set({.commit_count = storage_.counters.commits.count.Get(), .is_tap = true});
  commits.tap_run.Set({});
  for (size_t index = 0; index < frames.size();) {
    if (has_kept_frames()) return index;
    if (const auto run = PacketRunFrames::Parse(frames[index])) {
      if (!WritePacketRun({.first_index = index}, *run, write)) return index;
      ++index;
      continue;
    }
    const Group group = BuildGroup(index);
    MarkFrames(group, commits.started_frames);
    if (!WriteGroup(group, write)) {
      commits.started_frames = commits.finished_frames;
      has_join_failed_ = group.frame_count > 1;
      return index;
    }
    MarkFrames(group, commits.finished_frames);
    storage_.port_commits().tap_write_count.Add();
    OrderStores();
    index = group.end_index();
  }
  has_join_failed_ = false;
  return frames.size();
}

bool FrameCoalescer::WritePacketRun(const Group& group, const PacketRunFrames& run,
                                    const Writer& write) {
  ProcessCommits& commits = storage_.commits;
  const uint64_t read_number = commits.BeginRead();
  uint8_t* end = commits.read_buffer.data();
  for (size_t index = 0; index < run.count(); ++index) {
    end = std::ranges::copy(run.GetPacket(index), std::ranges::copy(run.header(), end).out).out;
  }
  commits.tap_run.Set({.read_number = read_number,
                       .write_count = storage_.port_commits().tap_write_count.Get(),
                       .frame_count = static_cast<uint32_t>(run.count())});
  MarkFrames(group, commits.started_frames);
  const bool is_written = WriteStoredRun(0, write);
  if (is_written) {
    MarkFrames(group, commits.finished_frames);
  } else {
    commits.started_frames = commits.finished_frames;
  }
  commits.tap_run.Set({});
  return is_written;
}

bool FrameCoalescer::WriteStoredRun(size_t index, const Writer& write) {
  ProcessCommits& commits = storage_.commits;
  Counter& write_count = storage_.port_commits().tap_write_count;
  TapRunCommit run = commits.tap_run.Get();
  // The previous process was killed after it had stored the rest of this run.
  if (has_kept_frames()) {
    kept_frames_.frames().clear();
    kept_frames_.Store();
  }
  const size_t size = kLengthPrefixSize + LoadInteger<uint32_t>(commits.read_buffer.data());
  std::array<iovec, kMaxRunPacketCount> frames;
  for (size_t frame_index = 0; frame_index < run.frame_count; ++frame_index) {
    frames.at(frame_index) = {&commits.read_buffer[frame_index * size], size};
  }
  const auto outer_frames = std::exchange(frames_, std::span(frames).first(run.frame_count));
  while (index < run.frame_count) {
    const Group group = BuildGroup(index);
    run.write_count = write_count.Get();
    run.begin_index = index;
    run.end_index = group.end_index();
    commits.tap_run.Set(run);
    if (WriteGroup(group, write)) {
      write_count.Add();
      index = group.end_index();
    } else if (group.frame_count > 1) {
      has_join_failed_ = true;
    } else {
      break;
    }
  }
  if (index > 0 && index < run.frame_count) {
    storage_.counters.unread.Add(run.frame_count - index);
    for (size_t rest_index = index; rest_index < run.frame_count; ++rest_index) {
      const Bytes frame = GetFrame(rest_index);
      kept_frames_.frames().emplace_back(frame.begin(), frame.end());
    }
    kept_frames_.Store();
  }
  frames_ = outer_frames;
  return index > 0;
}

void FrameCoalescer::WriteKeptFrames(const Writer& write) {
  if (!has_kept_frames()) return;
  kept_frames_.RemoveWrittenFrames();
  for (const VirtioHeader header{}; has_kept_frames(); kept_frames_.frames().pop_front()) {
    const std::vector<uint8_t>& frame = kept_frames_.frames().front();
    const std::array pieces = {MakePiece(&header, sizeof(header)),
                               MakePiece(frame.data(), frame.size())};
    if (!write(pieces)) return;
    storage_.port_commits().tap_write_count.Add();
  }
  kept_frames_.Store();
}

void FrameCoalescer::ReaddressKeptFrames(const MacAddress& old_address,
                                         const MacAddress& new_address) {
  if (!has_kept_frames()) return;
  kept_frames_.RemoveWrittenFrames();
  for (std::vector<uint8_t>& frame : kept_frames_.frames()) {
    if (std::equal(old_address.begin(), old_address.end(), frame.begin())) {
      std::ranges::copy(new_address, frame.begin());
    }
  }
  kept_frames_.Store();
}

bool FrameCoalescer::HasInterruptedWrite() const {
  ProcessCommits& commits = storage_.commits;
  return commits.output.Get().is_tap && storage_.counters.last_host_write.port == storage_.port &&
         commits.started_frames != commits.finished_frames;
}

// The kernel counts a write within the call, and finishes the call before it acts on a signal.
void FrameCoalescer::ResolveInterruptedWrite(uint64_t device_write_count, const Writer& write) {
  ProcessCommits& commits = storage_.commits;
  Counter& write_count = storage_.port_commits().tap_write_count;
  const TapRunCommit run = commits.tap_run.Get();
  // A kill within any assignment of the frames leaves the next process the same decision.
  if (HasInterruptedWrite() && run.frame_count == 0) {
    if (device_write_count == write_count.Get()) commits.started_frames = commits.finished_frames;
    if (device_write_count == write_count.Get() + 1) {
      commits.finished_frames = commits.started_frames;
    }
    OrderStores();
  }
  write_count.Set(device_write_count);
  if (!HasInterruptedWrite() || run.frame_count == 0 ||
      run.read_number != commits.read_count.Get() || device_write_count - run.write_count > 1) {
    return;
  }
  const size_t index = device_write_count == run.write_count ? run.begin_index : run.end_index;
  if (index > 0 && WriteStoredRun(index, write)) {
    commits.finished_frames = commits.started_frames;
  } else {
    commits.started_frames = commits.finished_frames;
  }
  OrderStores();
}

FrameCoalescer::Group FrameCoalescer::BuildGroup(size_t first_index) const {
  const Bytes first = GetFrame(first_index);
  const bool is_run = GetPacketCount(first_index) > 1;
  Group group{.first_index = first_index, .size = first.size()};
  const std::optional<TcpLayout> layout =
      is_run ? TcpLayout::Parse(ParseIpFrame(first).value()) : ParsePlainData(first);
  if (!layout) return group;
  group.layout = *layout;
  group.segment_size = GetSegmentSize(first_index, *layout);
  for (; group.end_index() < frames_.size() && CanAppendNextFrame(group); ++group.frame_count) {
    group.size += GetFrame(group.end_index()).size() - layout->payload_offset;
  }
  if (group.frame_count == 1 && !is_run) group.segment_size = 0;
  return group;
}

bool FrameCoalescer::CanAppendNextFrame(const Group& group) const {
  const size_t index = group.end_index();
  if (PacketRunFrames::Parse(frames_[index])) return false;
  const Bytes last = GetFrame(index - 1);
  const Bytes frame = GetFrame(index);
  const TcpLayout layout = group.layout;
  const size_t last_count = GetPacketCount(index - 1);
  return !has_join_failed_ && group.frame_count < kMaxGroupFrameCount && ParsePlainData(frame) &&
         last.size() - layout.payload_offset == last_count * group.segment_size &&
         IsSuccessor(last, last_count, frame, layout) &&
         (GetPacketCount(index) > 1 ? GetSegmentSize(index, layout) == group.segment_size
                                    : GetSegmentSize(index, layout) <= group.segment_size) &&
         group.size + frame.size() - layout.payload_offset <= UINT16_MAX &&
         (group.frame_count > 1 || IsIntact(group.first_index, layout)) && IsIntact(index, layout);
}

bool FrameCoalescer::WriteGroup(const Group& group, const Writer& write) const {
  const Bytes first = GetFrame(group.first_index);
  VirtioHeader header;
  std::array<iovec, 2 + kMaxGroupFrameCount> pieces;
  pieces[0] = MakePiece(&header, sizeof header);
  if (group.segment_size == 0) {
    pieces[1] = MakePiece(first.data(), first.size());
    return write(std::span(pieces).first(2));
  }

  const TcpLayout layout = group.layout;
  header = {.flags = VirtioHeader::kNeedsChecksum,
            .gso_type = GetGsoType(first),
            .header_size = static_cast<uint16_t>(layout.payload_offset),
            .gso_size = static_cast<uint16_t>(group.segment_size),
            .checksum_start = static_cast<uint16_t>(layout.tcp_offset),
            .checksum_offset = kTcpChecksumOffset};
  std::array<uint8_t, kMaxTcpFrameHeaderSize> headers;
  std::copy_n(first.begin(), layout.payload_offset, headers.begin());
  SetIpSize(&headers[kEthernetHeaderSize], group.size - kEthernetHeaderSize);
  StoreInteger<uint16_t>(&headers[layout.tcp_offset + kTcpFlagsOffset],
                         GetTcpFlags(GetFrame(group.end_index() - 1), layout));
  StoreInteger<uint16_t>(&headers[layout.tcp_offset + kTcpChecksumOffset],
                         ~ComputeChecksum({}, layout.SumPseudoHeader(headers.data(), group.size)));
  pieces[1] = MakePiece(headers.data(), layout.payload_offset);
  for (size_t count = 0; count < group.frame_count; ++count) {
    const Bytes payload = GetFrame(group.first_index + count).subspan(layout.payload_offset);
    pieces[2 + count] = MakePiece(payload.data(), payload.size());
  }
  return write(std::span(pieces).first(2 + group.frame_count));
}

void FrameCoalescer::MarkFrames(const Group& group, FrameSet& frames) {
  for (size_t index = group.first_index; index < group.end_index(); ++index) frames.set(index);
  OrderStores();
}

}  // namespace suvi
