#include "core/custody/custody_checksum.h"

#include <gtest/gtest.h>
#include <xxhash.h>

#include <numeric>
#include <vector>

namespace suvi {
namespace {

TEST(CustodyChecksumTest, EqualsTheLibraryHashAtEverySize) {
  std::vector<uint8_t> bytes(2100);
  std::iota(bytes.begin(), bytes.end(), uint8_t{0});
  for (size_t size = 0; size < bytes.size(); ++size) {
    ASSERT_EQ(HashStoredBytes(&bytes[1], size), XXH3_64bits(&bytes[1], size)) << "size " << size;
  }
}

}  // namespace
}  // namespace suvi
