#include "daemon/handover/process_state.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "base/errors.h"

namespace suvi {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

ProcessState MakeState() {
  ProcessState state{.connections = {{.is_connected = true, .max_packet_size = 9000}}};
  HostIoState& port = state.host_ports.emplace_back(HostIoState{.socket_inode = 8});
  port.descriptors.resize(2);
  return state;
}

std::string ReadContents(const FileDescriptor& file) {
  std::string contents(4096, '\0');
  contents.resize(pread(file.get(), contents.data(), contents.size(), 0));
  return contents;
}

TEST(ProcessStateTest, FileKeepsEachField) {
  const ProcessState state = ReadStateFile(WriteStateFile(MakeState()));
  EXPECT_TRUE(state.connections.at(0).is_connected);
  EXPECT_EQ(state.connections[0].max_packet_size, 9000);
  EXPECT_EQ(state.host_ports.at(0).socket_inode, 8);
  EXPECT_EQ(state.host_ports[0].descriptors.size(), 2);
}

TEST(ProcessStateTest, RefusesAnotherVersion) {
  const FileDescriptor file = WriteStateFile(MakeState());
  const std::string key = "version";
  const uint8_t version = kHandoverVersion + 1;
  ASSERT_EQ(pwrite(file.get(), &version, 1, ReadContents(file).find(key) + key.size()), 1);
  EXPECT_THAT([&] { ReadStateFile(file); },
              ThrowsMessage<OperationError>(HasSubstr("has version")));
}

TEST(ProcessStateTest, RefusesEveryTruncatedFile) {
  const FileDescriptor file = WriteStateFile(MakeState());
  for (auto size = std::ssize(ReadContents(file)) - 1; size > 0; --size) {
    ASSERT_EQ(ftruncate(file.get(), size), 0);
    EXPECT_THROW(ReadStateFile(file), OperationError) << size;
  }
}

}  // namespace
}  // namespace suvi
