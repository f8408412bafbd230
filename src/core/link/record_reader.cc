#include "core/link/record_reader.h"

namespace suvi {

void RecordReader::Piece::Append(const Extent& next, Bytes next_bytes) {
  extent.last_sequence = next.last_sequence;
  extent.has_end = next.has_end;
  bytes.insert(bytes.end(), next_bytes.begin(), next_bytes.end());
}

bool RecordReader::RegisterSequence(uint16_t sequence) {
  const auto is_in_window = [&](uint16_t candidate) {
    return static_cast<uint16_t>(newest_sequence_ - candidate) < kWindowSize;
  };
  if (is_in_window(sequence)) {
    if (is_received_[sequence % kWindowSize]) return false;
  } else {
    // After a long loss a new sequence looks like an old one, so any other moves the window.
    const uint16_t advance = std::min<uint16_t>(sequence - newest_sequence_, kWindowSize);
    for (uint16_t age = 1; age < advance; ++age) {
      is_received_[static_cast<uint16_t>(sequence - age) % kWindowSize] = false;
    }
    newest_sequence_ = sequence;
    // An older piece could be joined to another record's when the sequence wraps.
    for (size_t index = piece_count_; index-- > 0;) {
      if (!is_in_window(pieces_[index].extent.last_sequence)) RemovePiece(index);
    }
  }
  is_received_[sequence % kWindowSize] = true;

  const uint16_t next_sequence = sequence + 1;
  if (static_cast<int16_t>(next_sequence - end_sequence_) > 0) end_sequence_ = next_sequence;
  ++received_count_;
  return true;
}

std::optional<Bytes> RecordReader::JoinPiece(const Extent& extent, Bytes bytes) {
  size_t index = 0;
  while (index < piece_count_ && !pieces_[index].extent.Precedes(extent)) ++index;
  if (index == piece_count_) index = CreatePiece(extent);
  pieces_[index].Append(extent, bytes);

  for (size_t next = 0; next < piece_count_; ++next) {
    if (!pieces_[index].extent.Precedes(pieces_[next].extent)) continue;
    pieces_[index].Append(pieces_[next].extent, pieces_[next].bytes);
    RemovePiece(next);
    if (next < index) --index;
    break;
  }

  const Piece& piece = pieces_[index];
  const bool is_whole = piece.extent.has_start && piece.extent.has_end;
  if (!is_whole && piece.bytes.size() <= UINT16_MAX) return std::nullopt;
  RemovePiece(index);
  return pieces_[piece_count_].bytes;
}

size_t RecordReader::CreatePiece(const Extent& extent) {
  if (piece_count_ == kMaxPieceCount) RemovePiece(0);
  if (piece_count_ == pieces_.size()) pieces_.emplace_back();
  pieces_[piece_count_].extent = extent;
  pieces_[piece_count_].bytes.clear();
  return piece_count_++;
}

void RecordReader::RemovePiece(size_t index) {
  for (--piece_count_; index < piece_count_; ++index) std::swap(pieces_[index], pieces_[index + 1]);
}

}  // namespace suvi
