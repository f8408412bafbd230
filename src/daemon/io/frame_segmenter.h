#pragma once

#include <vector>

#include "core/wire/run.h"
#include "daemon/io/offload_headers.h"

namespace suvi {

// Turns one read from a TAP device into the frames that a NIC would put on the wire: it completes
// the checksum, and cuts a large TCP segment. It leaves the read unchanged, so that the next
// process can resume at any frame.
class FrameSegmenter {
 public:
  // `buffer` follows `header` in the read, and must outlive the object. If `header` does not fit
  // it, the result is the unchanged buffer as one frame.
  FrameSegmenter(const VirtioHeader& header, Bytes buffer);

  // `frame` has an Ethernet header and a valid TCP run.
  static FrameSegmenter FromRun(Bytes frame);

  [[nodiscard]] Bytes buffer() const { return buffer_; }
  [[nodiscard]] size_t frame_count() const { return frame_count_; }
  // The most frames that may form one run.
  [[nodiscard]] size_t GetMaxRunCount() const;
  // Returns how many frames from `index` on form the next run. A read of over `max_count` is cut at
  // multiples of that many segments in the flow's sequence space, so that its last run and the next
  // read's first take the room of one in a datagram; see journal/tcp-runs.md.
  [[nodiscard]] size_t GetRunCount(size_t index, size_t max_count) const;
  // With a `count` above 1, both are for one frame with a run of that many, from `index` on.
  [[nodiscard]] size_t GetFrameSize(size_t index, size_t count = 1) const;
  // Builds it in `frame`, which has the size of GetFrameSize.
  void CopyFrame(size_t index, MutableBytes frame, size_t count = 1) const;

 private:
  VirtioHeader header_;
  Bytes buffer_;
  TcpLayout layout_;
  // Zero if the buffer is one frame.
  size_t payload_size_ = 0;
  size_t frame_count_ = 1;
  // Of the TCP pseudo-header without its length.
  uint32_t pseudo_header_sum_ = 0;
};

// Calls `visit` with each ordinary frame that `frame` stands for.
template <typename Visitor>
void ForEachFrame(Bytes frame, size_t packet_count, Visitor visit) {
  if (packet_count == 1) return visit(frame);
  std::vector<uint8_t> buffer;
  if (const Bytes run = frame.subspan(kEthernetHeaderSize); IsPacketRun(run, packet_count)) {
    return ForEachIpHeader(run.data(), run.size(), packet_count, [&](const uint8_t* packet) {
      buffer.assign(frame.begin(), frame.begin() + kEthernetHeaderSize);
      buffer.insert(buffer.end(), packet, packet + GetIpSize(packet));
      visit(Bytes(buffer));
    });
  }
  const FrameSegmenter segmenter = FrameSegmenter::FromRun(frame);
  for (size_t index = 0; index < packet_count; ++index) {
    buffer.resize(segmenter.GetFrameSize(index));
    segmenter.CopyFrame(index, buffer);
    visit(Bytes(buffer));
  }
}

}  // namespace suvi
