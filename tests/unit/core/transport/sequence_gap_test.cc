// A channel's sequences jump when its ingress ToR restarts, and the delivery log follows only with
// the next write.
#include "core/transport/test_tors.h"

namespace suvi {
namespace {

class SequenceGapTest : public testing::Test {
 protected:
  static constexpr Incarnation kOwner = 7;

  struct Process {
    Process(SwitchCounters& counters, CustodyMemory& memory)
        : context(MakeTestConfig(), counters, counters.commits.count.Get(), &memory) {}

    SwitchContext context;
    RecordingRouter router{context};
    Egress egress{context, router};
  };

  void StartProcess() {
    tor_ = std::make_unique<Process>(*counters_, memory_);
    tor_->egress.Restore({});
    tor_->egress.SetHostConnected(0, true);
  }

  // Returns the packet for the host, or null if the copy is a duplicate.
  Packet* ReceiveCopy(uint64_t sequence, uint64_t base) {
    Packet* packet = tor_->context.pool.CopyIpPacket(ip_packet_);
    const DataHeader header{.ingress_incarnation = kOwner,
                            .egress_incarnation = tor_->context.incarnation,
                            .sequence = sequence,
                            .base = base};
    packet->SetOutputWithHeader(PrependDataHeader(0, header, packet->ip_packet()));
    tor_->router.SendControl(packet);
    tor_->egress.HandleRecord(ParseRecord(tor_->router.last_record));
    return tor_->egress.PopPacket(0);
  }

  void WritePacket(Packet* packet) {
    packet->SetOutputWithHeader(kLengthPrefixSize);
    const std::array frames = {tor_->egress.DescribeFrame(0, *packet)};
    tor_->egress.log().BeginWrite(0, frames);
    tor_->egress.log().FinishWrite(0, frames);
    tor_->egress.HandleWritten(0, packet);
  }

  const std::vector<uint8_t> ip_packet_ = std::vector<uint8_t>(kMinIpv4HeaderSize);
  std::unique_ptr<SwitchCounters> counters_ = std::make_unique<SwitchCounters>();
  AnonymousCustodyMemory memory_{64 * kChunkSize};
  std::unique_ptr<Process> tor_;
};

TEST_F(SequenceGapTest, FrameThatASuccessorWritesIsNotWrittenAgain) {
  constexpr uint64_t kBase = 100'000;
  constexpr uint64_t kSequence = kBase + kSequenceWindow - 1;
  StartProcess();
  WritePacket(ReceiveCopy(1, 1));
  ASSERT_NE(ReceiveCopy(kSequence, kBase), nullptr);
  StartProcess();
  WritePacket(ReceiveCopy(kSequence, kBase));
  StartProcess();
  EXPECT_EQ(ReceiveCopy(kSequence, kBase), nullptr);
  EXPECT_NE(ReceiveCopy(kBase, kBase), nullptr) << "an unwritten sequence counts as resolved";
}

}  // namespace
}  // namespace suvi
