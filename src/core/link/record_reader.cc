#include "core/link/record_reader.h"

namespace suvi {

void RecordReader::Piece::Append(const Extent& next, Bytes next_bytes) {
  extent.last_sequence = next.last_sequence;
  extent.has_end = next.has_end;
  bytes.insert(bytes.end(), next_bytes.begin(), next_bytes.end());
}

void RecordReader::DiscardExpiredPieces(uint64_t sequence) {
  while (piece_count_ > 0 && pieces_[0].extent.last_sequence + ReplayWindow::kSize < sequence) {
    DiscardOldestPiece();
  }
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
  if (piece_count_ == kMaxPieceCount) DiscardOldestPiece();
  if (piece_count_ == pieces_.size()) pieces_.emplace_back();
  pieces_[piece_count_].extent = extent;
  pieces_[piece_count_].bytes.clear();
  return piece_count_++;
}

void RecordReader::DiscardOldestPiece() {
  RemovePiece(0);
  discarded_piece_count_.Add();
}

void RecordReader::RemovePiece(size_t index) {
  for (--piece_count_; index < piece_count_; ++index) std::swap(pieces_[index], pieces_[index + 1]);
}

}  // namespace suvi
