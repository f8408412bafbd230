#pragma once

#include "daemon/io/host_port_io.h"
#include "emulation/process_commits.h"

namespace suvi {

// Splits a byte stream into frames that each follow a 4-byte big-endian length. A frame of length
// zero or above kMaxFrameSize is skipped, so the stream stays synchronized.
struct FrameCursor {
  struct Totals {
    size_t frame_count = 0;
    size_t invalid_count = 0;
    // Of `rest`, up to the end of its last complete frame.
    size_t complete_size = 0;
    StreamPosition end;
  };

  // Call it after a change of `rest`. Returns the number of invalid lengths that it has passed.
  size_t FindFrame() {
    for (size_t invalid_count = 0;; ++invalid_count) {
      const size_t skipped_size = std::min(skip_size, rest.size());
      rest = rest.subspan(skipped_size);
      skip_size -= skipped_size;
      if (rest.size() < kLengthPrefixSize) return invalid_count;

      const auto length = LoadInteger<uint32_t>(rest.data());
      if (length > 0 && length <= kMaxFrameSize) {
        if (rest.size() >= kLengthPrefixSize + length) frame_size = length;
        return invalid_count;
      }
      skip_size = kLengthPrefixSize + length;
    }
  }

  [[nodiscard]] bool HasFrame() const { return frame_size > 0; }
  // HasFrame must be true.
  Bytes TakeFrame() {
    const Bytes frame = rest.subspan(kLengthPrefixSize, std::exchange(frame_size, 0));
    rest = rest.subspan(kLengthPrefixSize + frame.size());
    return frame;
  }

  [[nodiscard]] Totals ScanRest() const {
    FrameCursor cursor = *this;
    Totals totals{.invalid_count = cursor.FindFrame()};
    for (; cursor.HasFrame(); totals.invalid_count += cursor.FindFrame()) {
      cursor.TakeFrame();
      ++totals.frame_count;
      totals.complete_size = rest.size() - cursor.rest.size();
    }
    const Bytes tail = cursor.rest;
    if (tail.size() >= kLengthPrefixSize) {
      totals.end = {kLengthPrefixSize + LoadInteger<uint32_t>(tail.data()) - tail.size(), true};
    } else {
      totals.end = {cursor.skip_size, false, static_cast<uint8_t>(tail.size())};
      std::ranges::copy(tail, totals.end.prefix.begin());
    }
    return totals;
  }

  // The input that has not been taken or skipped.
  Bytes rest;
  // Bytes of an oversized frame that have yet to be skipped.
  size_t skip_size = 0;
  // Of the complete frame with whose length `rest` begins; zero if there is none.
  size_t frame_size = 0;
};

}  // namespace suvi
