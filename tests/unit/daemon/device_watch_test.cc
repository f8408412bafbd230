#include "daemon/io/device_watch.h"

#include <gtest/gtest.h>
#include <net/if.h>

namespace suvi {
namespace {

TEST(DeviceWatchTest, ReportsAChangeSinceTheWatchOfAnEarlierProcess) {
  const auto device_index = static_cast<int>(if_nametoindex("lo"));
  EXPECT_FALSE(DeviceWatch(device_index, {}).UpdateAddress());
  EXPECT_TRUE(DeviceWatch(device_index, {2, 0, 0, 0, 0, 7}).UpdateAddress());
}

}  // namespace
}  // namespace suvi
