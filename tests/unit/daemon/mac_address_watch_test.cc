#include "daemon/io/mac_address_watch.h"

#include <gtest/gtest.h>
#include <net/if.h>

namespace suvi {
namespace {

TEST(MacAddressWatchTest, ReportsAChangeSinceTheWatchOfAnEarlierProcess) {
  const auto device_index = static_cast<int>(if_nametoindex("lo"));
  EXPECT_FALSE(MacAddressWatch(device_index, {}).UpdateAddress());
  EXPECT_TRUE(MacAddressWatch(device_index, {2, 0, 0, 0, 0, 7}).UpdateAddress());
}

}  // namespace
}  // namespace suvi
