#include "daemon/handover/process_state.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "base/errors.h"

namespace suvi {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::array<uint8_t, 6> kPacketBytes = {1, 2, 3, 4, 5, 6};

ProcessState MakeState() {
  const Bytes bytes = kPacketBytes;
  ProcessState state{.edge = {.incarnation = 7}};
  state.edge.ingress.channels.push_back(
      {.destination = {300, 2},
       .packets = {{.ip_packet = bytes.first(2), .sequence = uint64_t{1} << 40}, {}}});
  state.edge.host_ports.push_back({.staged_frames = {{.packet = {bytes.subspan(2, 1)}}},
                                   .egress = {.queue = {{bytes.subspan(3)}}}});
  HostIoState& port = state.host_ports.emplace_back(HostIoState{.input = {8, 9}});
  port.descriptors.resize(2);
  return state;
}

std::string ReadContents(const FileDescriptor& file) {
  std::string contents(4096, '\0');
  contents.resize(pread(file.get(), contents.data(), contents.size(), 0));
  return contents;
}

TEST(ProcessStateTest, FileKeepsEachPacketWithItsFields) {
  const ProcessState state = ReadStateFile(WriteStateFile(MakeState()));
  EXPECT_EQ(state.edge.incarnation, 7);
  const IngressChannelState& channel = state.edge.ingress.channels.at(0);
  EXPECT_EQ(channel.destination, (HostLocation{300, 2}));
  EXPECT_EQ(channel.packets.at(0).sequence, uint64_t{1} << 40);
  std::vector<std::vector<uint8_t>> packets;
  EdgeState::ForEachPacket(
      state.edge, [&](Bytes packet) { packets.emplace_back(packet.begin(), packet.end()); });
  EXPECT_THAT(packets,
              ElementsAre(ElementsAre(1, 2), ElementsAre(), ElementsAre(3), ElementsAre(4, 5, 6)));
  EXPECT_THAT(state.host_ports.at(0).input, ElementsAre(8, 9));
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
