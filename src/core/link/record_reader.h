#pragma once

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "core/link/replay_window.h"
#include "core/wire/datagram.h"
#include "core/wire/record.h"

namespace suvi {

// Finds the records in one session's datagrams, and joins those that were split. The datagrams must
// have passed a ReplayWindow, and may be in any order within it.
class RecordReader {
 public:
  // Beyond this number of incomplete pieces, the oldest is discarded.
  static constexpr size_t kMaxPieceCount = 64;

  // `discarded_piece_count` counts the pieces whose record never became complete.
  explicit RecordReader(Counter& discarded_piece_count)
      : discarded_piece_count_(discarded_piece_count) {}

  void Reset() { discarded_piece_count_.Add(std::exchange(piece_count_, 0)); }

  // Passes each complete record to `handle`. Shows those that are not split to `prefetch` first.
  // Returns false if the bytes are malformed.
  template <typename Handler, typename Prefetcher = void (*)(Bytes)>
  bool Read(
      const RecordsHeader& header, Bytes bytes, Handler handle,
      Prefetcher prefetch = [](Bytes) {}) {
    if (piece_count_ > 0) DiscardExpiredPieces(header.sequence);
    const auto add_piece = [&](const Extent& extent, Bytes piece) {
      const std::optional<Bytes> record = JoinPiece(extent, piece);
      if (!record) return true;
      const bool is_valid =
          record->size() >= kRecordPrefixSize && GetRecordSize(*record) == record->size();
      if (is_valid) handle(*record);
      return is_valid;
    };

    Extent extent{.first_sequence = header.sequence, .last_sequence = header.sequence};
    if (header.continuation_size > 0) {
      const size_t size = std::min<size_t>(header.continuation_size, bytes.size());
      extent.has_end = size == header.continuation_size;
      if (!add_piece(extent, bytes.first(size))) return false;
      bytes = bytes.subspan(size);
    }
    ForEachWholeRecord(bytes, prefetch);
    bytes = ForEachWholeRecord(bytes, handle);
    if (bytes.size() >= kRecordPrefixSize && GetRecordSize(bytes) < kRecordPrefixSize) return false;
    extent.has_start = true;
    extent.has_end = false;
    return bytes.empty() || add_piece(extent, bytes);
  }

 private:
  // The consecutive datagrams that a piece of a split record came from.
  struct Extent {
    [[nodiscard]] bool Precedes(const Extent& next) const {
      return !has_end && !next.has_start && last_sequence + 1 == next.first_sequence;
    }

    uint64_t first_sequence = 0;
    uint64_t last_sequence = 0;
    // Whether the piece holds the record's first byte, and its last.
    bool has_start = false;
    bool has_end = false;
  };

  struct Piece {
    void Append(const Extent& next, Bytes next_bytes);

    Extent extent;
    std::vector<uint8_t> bytes;
  };

  // Returns the bytes from the first record that is incomplete or malformed.
  template <typename Visitor>
  static Bytes ForEachWholeRecord(Bytes bytes, Visitor visit) {
    while (bytes.size() >= kRecordPrefixSize) {
      const size_t size = GetRecordSize(bytes);
      if (size < kRecordPrefixSize || size > bytes.size()) break;
      visit(bytes.first(size));
      bytes = bytes.subspan(size);
    }
    return bytes;
  }

  // Discards the pieces whose missing datagrams the ReplayWindow rejects after `sequence`.
  void DiscardExpiredPieces(uint64_t sequence);
  // Returns the record if this piece completes it. The view is valid until the next call.
  std::optional<Bytes> JoinPiece(const Extent& extent, Bytes bytes);
  // Returns the index of a new, empty piece.
  size_t CreatePiece(const Extent& extent);
  void DiscardOldestPiece();
  void RemovePiece(size_t index);

  Counter& discarded_piece_count_;
  // The first piece_count_ are in use, oldest first. The others keep their buffers for reuse.
  std::vector<Piece> pieces_;
  size_t piece_count_ = 0;
};

}  // namespace suvi
