#include "daemon/io/socket_calls.h"

#include <gtest/gtest.h>

#include <vector>

namespace suvi {
namespace {

std::vector<uint8_t> Concatenate(std::span<const iovec> pieces) {
  std::vector<uint8_t> bytes;
  for (const iovec& piece : pieces) {
    const auto* data = static_cast<const uint8_t*>(piece.iov_base);
    bytes.insert(bytes.end(), data, data + piece.iov_len);
  }
  return bytes;
}

// Returns `count` overlapping pieces of `bytes`, which start at descending offsets.
std::vector<iovec> MakePieces(std::vector<uint8_t>& bytes, size_t count, size_t piece_size) {
  bytes.resize(count + piece_size);
  for (size_t index = 0; index < bytes.size(); ++index) bytes[index] = index * 7 + piece_size;
  std::vector<iovec> pieces;
  for (size_t offset = count; offset > 0; --offset) pieces.push_back({&bytes[offset], piece_size});
  return pieces;
}

TEST(JoinSmallPiecesTest, JoinsSmallPiecesInOrderWhateverThePreviousCallJoined) {
  for (const size_t count : {100, 1024, 20}) {
    std::vector<uint8_t> bytes;
    const std::vector<iovec> pieces = MakePieces(bytes, count, 110);
    const std::span<const iovec> joined = JoinSmallPieces(pieces);
    EXPECT_EQ(joined.size(), 1U);
    EXPECT_EQ(Concatenate(joined), Concatenate(pieces));
  }
}

TEST(JoinSmallPiecesTest, DoesNotCopyLargePieces) {
  std::vector<uint8_t> bytes;
  const std::vector<iovec> pieces = MakePieces(bytes, 40, 1450);
  EXPECT_EQ(JoinSmallPieces(pieces).data(), pieces.data());
}

}  // namespace
}  // namespace suvi
