#include "lab/workload/flow_array.h"

#include <gtest/gtest.h>

namespace suvi {
namespace {

struct Record {
  int value = -1;
};

TEST(FlowArray, StoresOnlyTheChosenFlows) {
  constexpr int kFlowCount = 200;
  for (const int stride : {1, 3, 31, 70}) {
    FlowArray<Record> records(kFlowCount, [&](FlowIndex flow) { return flow % stride == 0; });
    for (int flow = 0; flow < kFlowCount; flow += stride) records[flow].value = flow;
    const FlowArray<int> values(records, &Record::value);
    EXPECT_EQ(values.size(), kFlowCount);
    EXPECT_EQ(values.end() - values.begin(), (kFlowCount + stride - 1) / stride);
    for (int flow = 0; flow < kFlowCount; ++flow) {
      EXPECT_EQ(records[flow].value, flow % stride == 0 ? flow : -1);
      EXPECT_EQ(values[flow], flow % stride == 0 ? flow : 0);
    }
  }
}

}  // namespace
}  // namespace suvi
