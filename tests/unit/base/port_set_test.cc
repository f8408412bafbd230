#include "base/port_set.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

namespace suvi {
namespace {

using Model = std::set<PortIndex>;

template <typename Set>
void ExpectPorts(const Set& ports, const Model& expected) {
  std::vector<PortIndex> listed;
  for (const PortIndex port : ports) listed.push_back(port);
  ASSERT_TRUE(std::ranges::equal(listed, expected));
  EXPECT_EQ(ports.size(), expected.size());
  EXPECT_EQ(ports.empty(), expected.empty());
  EXPECT_EQ(ports.has_several(), expected.size() > 1);
  EXPECT_EQ(std::min(std::popcount(ports.bits()), 2), std::min<int>(expected.size(), 2));
  for (size_t port = 0; port < kMaxLinksPerSwitch; ++port)
    EXPECT_EQ(ports.contains(port), expected.contains(port));
  for (size_t index = 0; index < listed.size(); ++index)
    EXPECT_EQ(PortSet(ports).GetNth(index), listed[index]);
}

TEST(PortSetTest, BothFormsMatchAnOrderedSet) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    Random random(seed);
    const uint32_t port_count = std::array{63U, 65U, uint32_t{kMaxLinksPerSwitch}}[seed % 3];
    std::array<Model, 2> models;
    PortSet first;
    CompactPortSet second;
    for (uint32_t count = random.DrawBelow(seed % 2 == 0 ? 5 : 300); count > 0; --count) {
      const PortIndex port = port_count - 1 - random.DrawBelow(port_count);
      const bool is_member = random.DrawBelow(3) > 0;
      Model& model = models[count % 2];
      is_member ? static_cast<void>(model.insert(port)) : static_cast<void>(model.erase(port));
      count % 2 == 0 ? first.Assign(port, is_member) : second.Assign(port, is_member);
    }
    ExpectPorts(first, models[0]);
    ExpectPorts(CompactPortSet(second), models[1]);
    Model both;
    Model either = models[1];
    Model only_first;
    for (const PortIndex port : models[0]) {
      either.insert(port);
      (models[1].contains(port) ? both : only_first).insert(port);
    }
    ExpectPorts(first & second, both);
    ExpectPorts(first | second, either);
    ExpectPorts(first - second, only_first);
    EXPECT_EQ(first == second, models[0] == models[1]);
    second = first;
    ExpectPorts(second, models[0]);
  }
}

}  // namespace
}  // namespace suvi
