#include <sys/mman.h>

#include <set>

#include "base/errors.h"
#include "core/transport/test_tors.h"

namespace suvi {
namespace {

// Like a file system with `chunk_limit` chunks of space. Touching any other chunk is a fault.
class LimitedMemory : public AnonymousCustodyMemory {
 public:
  LimitedMemory() : AnonymousCustodyMemory(kSize) { LimitedMemory::Release(0, kSize); }

  bool Allocate(size_t offset) override {
    if (!chunks.contains(offset) && chunks.size() >= chunk_limit) return false;
    chunks.insert(offset);
    mprotect(&bytes()[offset], kChunkSize, PROT_READ | PROT_WRITE);
    return AnonymousCustodyMemory::Allocate(offset);
  }
  void Release(size_t offset, size_t size) override {
    chunks.erase(chunks.lower_bound(offset), chunks.lower_bound(offset + size));
    AnonymousCustodyMemory::Release(offset, size);
    mprotect(&AnonymousCustodyMemory::bytes()[offset], size, PROT_NONE);
  }

  size_t chunk_limit = SIZE_MAX;
  std::set<size_t> chunks;

 private:
  static constexpr size_t kSize = 64 * kChunkSize;
};

class CustodyTest : public testing::Test {
 protected:
  struct Process {
    Process(SwitchCounters& counters, CustodyMemory& memory)
        : context(MakeTestConfig(), counters, counters.commits.count.Get(), &memory) {}

    SwitchContext context;
    Custody& custody = *context.custody;
    RecordingRouter router{context};
    Ingress ingress{context, router};
    Egress egress{context, router};
  };

  void Start(const WriteProgress& progress = {}) {
    tor_ = std::make_unique<Process>(*counters_, memory_);
    tor_->egress.Restore(progress);
    tor_->egress.SetHostConnected(0, true);
  }

  void AcceptPacket(size_t size) {
    std::vector<uint8_t> packet(size, 0x45);
    SetIpSize(packet.data(), size);
    tor_->custody.transaction().Count(counters_->accepted);
    tor_->ingress.AcceptPacket(0, IpPacket::Parse(packet).value(), /*flow_hash=*/1, {1, 0});
  }

  // Returns the frames that the copy makes ready.
  std::vector<FrameEntry> ReceiveCopy(uint64_t sequence, uint64_t predecessor = 0) {
    Packet* packet = tor_->context.pool.CopyIpPacket(std::vector<uint8_t>(kMinIpv4HeaderSize));
    DataHeader header{.ingress_incarnation = sender_,
                      .egress_incarnation = tor_->context.incarnation,
                      .sequence = sequence,
                      .base = 1,
                      .predecessor = predecessor};
    header.replaced_owner = replaced_sender_;
    packet->SetOutputWithHeader(PrependDataHeader(0, header, packet->ip_packet()));
    tor_->router.SendControl(packet);
    tor_->egress.HandleRecord(ParseRecord(tor_->router.last_record));
    tor_->egress.ReleasePackets();
    std::vector<FrameEntry> frames;
    while (Packet* ready = tor_->egress.PopPacket(0)) {
      ready->SetOutputWithHeader(kLengthPrefixSize);
      frames.push_back(tor_->egress.DescribeFrame(0, *ready));
    }
    return frames;
  }

  // The next copy takes the channel for `sender`.
  void ChangeSender(Incarnation sender) { replaced_sender_ = std::exchange(sender_, sender); }

  // Everything that a recovery takes from the memory.
  std::vector<uint8_t> ReadRecoveredState() {
    std::vector<uint8_t> state;
    const auto append = [&](const void* data, size_t size) {
      std::copy_n(static_cast<const uint8_t*>(data), size, std::back_inserter(state));
    };
    Custody& custody = tor_->custody;
    append(&custody.header().identity, offsetof(CustodyHeader, frames) - sizeof(UndoLog));
    for (const Slot slot : custody.recovered_contents().packet_slots) {
      const auto record = LoadRecord<PacketRecord>(custody.slots().GetRecord(slot));
      append(&record, sizeof record);
      append(custody.slots().GetPacket(slot), record.ip_size);
    }
    for (const DeliveryRecord& record : tor_->egress.log().ListRecords()) {
      append(&record, sizeof record);
    }
    return state;
  }

  std::unique_ptr<SwitchCounters> counters_ = std::make_unique<SwitchCounters>();
  LimitedMemory memory_;
  std::unique_ptr<Process> tor_;
  Incarnation sender_ = 7;
  Incarnation replaced_sender_ = 0;
};

TEST_F(CustodyTest, ChangedByteIsRefusedOrHasNoEffect) {
  Start();
  AcceptPacket(40);
  AcceptPacket(110);
  tor_->egress.log().FinishWrite(0, ReceiveCopy(3));
  tor_->egress.log().BeginWrite(0, ReceiveCopy(5));
  const WriteProgress progress{counters_->commits.count.Get(), 1000};
  tor_->custody.transaction().Write(&tor_->custody.header().sequences, SequenceRecord{9});
  const MutableBytes bytes = memory_.GetUsedBytes();
  const std::vector<uint8_t> image(bytes.begin(), bytes.end());
  const auto saved_counters = std::make_unique<SwitchCounters>(*counters_);
  Start(progress);
  ASSERT_TRUE(tor_->custody.is_recovered());
  const std::vector<uint8_t> expected_state = ReadRecoveredState();

  Random random(1);
  size_t refusal_count = 0;
  for (size_t offset = 0; offset < image.size(); ++offset) {
    if (image[offset] == 0 && random.DrawBelow(offset % kChunkSize < 1024 ? 20 : 5000) != 0)
      continue;
    for (size_t chunk = 0; chunk < image.size(); chunk += kChunkSize) memory_.Allocate(chunk);
    std::ranges::copy(image, bytes.begin());
    *counters_ = *saved_counters;
    bytes[offset] ^= 1U << random.DrawBelow(8);
    Start(progress);
    if (tor_->custody.is_recovered()) {
      ASSERT_EQ(ReadRecoveredState(), expected_state) << offset;
    } else {
      ASSERT_EQ(counters_->unconfirmed[LossReason::kIngressCrash].Get(), 2) << offset;
      ++refusal_count;
    }
  }
  EXPECT_GT(refusal_count, 150);
}

TEST_F(CustodyTest, FullMemoryStopsAcceptanceButNotDeliveryAndUnusedChunksAreReturned) {
  memory_.chunk_limit = 5;
  Start();
  while (tor_->custody.HasPacketSlot()) AcceptPacket(counters_->accepted.Get() < 100 ? 1500 : 40);
  EXPECT_EQ(counters_->accepted.Get(), 3 * kSlotsPerChunk[GetSizeClass(1500)]);
  Start();
  EXPECT_EQ(tor_->custody.recovered_contents().packet_slots.size(), counters_->accepted.Get());
  EXPECT_FALSE(tor_->custody.HasPacketSlot());
  EXPECT_EQ(ReceiveCopy(1).size(), 1);

  memory_.chunk_limit = 6;
  for (int period = 0; period < 2; ++period) tor_->custody.ReleaseUnusedMemory();
  EXPECT_TRUE(tor_->custody.HasPacketSlot());
  tor_->ingress.Restore();
  // The destination is gone.
  tor_->router.advertised = 0;
  while (counters_->GetInCustody() > 0) {
    tor_->context.now += tor_->context.limits.give_up_timeout;
    tor_->ingress.Poll();
  }
  for (int interval = 0; interval < 2; ++interval) tor_->custody.slots().EndUsageInterval();
  tor_->custody.ReleaseUnusedMemory();
  EXPECT_EQ(memory_.chunks.size(), 3);
  Start();
  EXPECT_TRUE(tor_->custody.is_recovered());
}

TEST_F(CustodyTest, BacklogInFullMemoryLeavesSlotsToOtherPorts) {
  memory_.chunk_limit = 42;
  Start();
  for (; tor_->custody.HasPacketSlotFor(0); counters_->host_ports[0].accepted.Add()) {
    AcceptPacket(1500);
  }
  const size_t slot_count = 40 * kSlotsPerChunk[GetSizeClass(1500)];
  EXPECT_NEAR(counters_->accepted.Get(), static_cast<double>(slot_count) * 16 / 17, 1);
  for (const bool restarts : {false, true}) {
    if (restarts) Start();
    EXPECT_FALSE(tor_->custody.HasPacketSlotFor(0));
    EXPECT_TRUE(tor_->custody.HasPacketSlotFor(1));
  }
  memory_.chunk_limit = 43;
  for (int period = 0; period < 2; ++period) tor_->custody.ReleaseUnusedMemory();
  EXPECT_TRUE(tor_->custody.HasPacketSlotFor(0));
}

TEST_F(CustodyTest, StartWithoutSpaceIsRefused) {
  for (const size_t chunk_limit : {0, 1}) {
    memory_.chunk_limit = chunk_limit;
    EXPECT_THROW(Start(), OperationError);
  }
}

TEST_F(CustodyTest, InterruptedWriteIsCountedInItsClass) {
  Start();
  FrameEntry frame = ReceiveCopy(1).at(0);
  frame.size = kLengthPrefixSize + kEthernetHeaderSize + 100;
  // The kernel has cut this run after its first packet.
  FrameEntry run = ReceiveCopy(2).at(0);
  run.packet_count = 2;
  run.size = 2 * frame.size;
  tor_->egress.log().BeginWrite(0, std::array{frame, run});
  const WriteProgress progress{counters_->commits.count.Get(), run.size};
  Start(progress);
  Start(progress);
  const auto& received = counters_->host_classes[0][frame.traffic_class].received;
  EXPECT_EQ(received.packets.Get(), 1);
  EXPECT_EQ(received.bytes.Get(), 100);
  EXPECT_EQ(counters_->in_doubt.Get(), 2);
}

TEST_F(CustodyTest, FrameInDoubtIsCountedOnceAndNotWrittenAgain) {
  Start();
  tor_->egress.log().BeginWrite(
      0, std::array{ReceiveCopy(1).at(0), ReceiveCopy(2).at(0), ReceiveCopy(3).at(0)});
  const WriteProgress progress{.commit_count = counters_->commits.count.Get(),
                               .started_frames = 0b101,
                               .finished_frames = 0b001};
  Start(progress);
  Start(progress);
  EXPECT_EQ(counters_->delivered.Get(), 1);
  EXPECT_EQ(counters_->in_doubt.Get(), 1);
  EXPECT_EQ(ReceiveCopy(1).size() + ReceiveCopy(3).size(), 0);
  EXPECT_EQ(ReceiveCopy(2).size(), 1);
}

TEST_F(CustodyTest, ReplacedOwnersWindowSurvivesARestart) {
  Start();
  tor_->egress.log().FinishWrite(0, std::array{ReceiveCopy(1).at(0), ReceiveCopy(3).at(0)});
  ChangeSender(8);
  tor_->egress.log().FinishWrite(0, ReceiveCopy(2));
  Start();
  ChangeSender(7);
  EXPECT_EQ(ReceiveCopy(1).size() + ReceiveCopy(3).size(), 0);
  EXPECT_EQ(ReceiveCopy(2).size(), 1);
  Start();
  ChangeSender(8);
  EXPECT_EQ(ReceiveCopy(2).size(), 0);
  EXPECT_EQ(ReceiveCopy(1).size() + ReceiveCopy(3).size(), 2);
}

TEST_F(CustodyTest, InterruptedWriteOfAReplacedOwnersPacketIsNotRepeated) {
  Start();
  ReceiveCopy(1);
  Packet* queued = tor_->context.pool.CopyIpPacket(std::vector<uint8_t>(kMinIpv4HeaderSize));
  queued->SetOutputWithHeader(kLengthPrefixSize);
  queued->owner = sender_;
  queued->sequence = 1;
  queued->source_rack = ParseRecord(tor_->router.last_record).source_rack();
  queued->traffic_class = kDefaultClass;
  ChangeSender(8);
  ReceiveCopy(1);
  ChangeSender(9);
  const FrameEntry successor = ReceiveCopy(2).at(0);
  tor_->egress.log().BeginWrite(0, std::array{tor_->egress.DescribeFrame(0, *queued), successor});
  Start({counters_->commits.count.Get(), 1000});
  EXPECT_EQ(ReceiveCopy(2).size(), 0);
  EXPECT_EQ(ReceiveCopy(1).size(), 1);
  ChangeSender(8);
  EXPECT_EQ(ReceiveCopy(1).size(), 1);
  ChangeSender(7);
  EXPECT_EQ(ReceiveCopy(1).size(), 0);
  EXPECT_EQ(ReceiveCopy(2).size(), 1);
}

TEST_F(CustodyTest, ChannelKeepsTheWindowOfEachOwner) {
  for (Incarnation sender = 10; sender < 110; ++sender) {
    Start();
    ChangeSender(sender);
    tor_->egress.log().FinishWrite(0, ReceiveCopy(2));
  }
  EXPECT_EQ(tor_->egress.log().ListRecords().size(), 2 * 100);
  for (Incarnation sender = 10; sender < 110; ++sender) {
    ChangeSender(sender);
    EXPECT_EQ(ReceiveCopy(2).size(), 0) << sender;
    EXPECT_EQ(ReceiveCopy(1).size(), 1) << sender;
  }
}

// Sequences 1 and 3 are one flow, and 2 is another flow of its bucket.
TEST_F(CustodyTest, PacketDoesNotOvertakeOneThatTheCrashTookFromTheQueue) {
  Start();
  ReceiveCopy(1);
  tor_->egress.log().FinishWrite(0, ReceiveCopy(2, 1));
  Start();
  EXPECT_EQ(ReceiveCopy(3, 2).size(), 0);
  EXPECT_EQ(ReceiveCopy(1).size(), 2);
}

TEST_F(CustodyTest, MoreRacksWithoutSpaceAreRefusedAndLeaveTheStateUsable) {
  memory_.chunk_limit = 3;
  Start();
  AcceptPacket(1500);
  SwitchConfig config = MakeTestConfig();
  for (HostIndex host = 5; host < 1100; ++host) config.addresses.first_hosts.push_back(host);
  InheritedState state;
  state.memory = &memory_;
  state.connections.emplace(2);
  EXPECT_NO_THROW(Custody::CheckHandover(MakeTestConfig(), state));
  EXPECT_THROW(Custody::CheckHandover(config, state), OperationError);
  const auto start_with_more_racks = [&] {
    const SwitchContext context(config, *counters_, 1, &memory_);
    const DeliveryLog log(*context.custody, *counters_);
  };
  EXPECT_THROW(start_with_more_racks(), OperationError);
  Start();
  EXPECT_EQ(tor_->custody.recovered_contents().packet_slots.size(), 1);

  // The check takes the space, so that nothing else can before the commit.
  memory_.chunk_limit = SIZE_MAX;
  Custody::CheckHandover(config, state);
  memory_.chunk_limit = 0;
  EXPECT_NO_THROW(start_with_more_racks());
}

// A rollback of `suvi apply` brings the rack back, and it can then resend its packets.
TEST_F(CustodyTest, WindowOfARemovedRackIsKeptUntilItReturns) {
  SwitchConfig larger_config = MakeTestConfig();
  for (HostIndex host = 5; host < 300; ++host) larger_config.addresses.first_hosts.push_back(host);
  // Beyond the first chunk of a ClassTable.
  const EgressChannelKey key{.source_rack = 200};
  {
    const SwitchContext context(larger_config, *counters_, 1, &memory_);
    DeliveryLog log(*context.custody, *counters_);
    log.SetOwner(key, sender_, /*base=*/5);
    context.custody->transaction().Commit();
  }
  Start();
  ASSERT_EQ(tor_->egress.log().ListRecords().size(), 1);
  const SwitchContext context(larger_config, *counters_, 2, &memory_);
  EXPECT_EQ(DeliveryLog(*context.custody, *counters_).SetOwner(key, sender_, /*base=*/1), 5);
}

TEST_F(CustodyTest, EmptyChunksBelowAPacketAreReturnedAndReused) {
  const size_t packet_count = size_t{10} * kSlotsPerChunk[GetSizeClass(1500)];
  Start();
  for (size_t round = 1; round <= 3; ++round) {
    Custody& custody = tor_->custody;
    std::vector<Slot> slots;
    for (size_t index = 0; index < round * packet_count; ++index) {
      slots.push_back(custody.AllocatePacketSlot(1500));
      custody.transaction().Commit();
    }
    AcceptPacket(1500);
    for (const Slot slot : slots) custody.slots().Free(slot);
    for (int interval = 0; interval < 5; ++interval) {
      custody.slots().EndUsageInterval();
      custody.ReleaseUnusedMemory();
    }
    // The header, delivery records, the next free slot, and one chunk for each packet.
    EXPECT_LE(memory_.chunks.size(), 3 + round);
  }
  Start();
  EXPECT_EQ(tor_->custody.recovered_contents().packet_slots.size(), 3);
}

TEST_F(CustodyTest, RunSlotStaysAvailableWhileTheMemoryCannotGrow) {
  Start();
  Custody& custody = tor_->custody;
  ASSERT_TRUE(custody.ReserveRunSlot());
  memory_.chunk_limit = 0;
  for (int interval = 0; interval < 5; ++interval) {
    custody.slots().EndUsageInterval();
    custody.ReleaseUnusedMemory();
  }
  EXPECT_TRUE(custody.ReserveRunSlot());
}

TEST_F(CustodyTest, InterruptedWriteIsCountedOnceThoughTheMemoryIsLost) {
  Start();
  const std::array frames = {ReceiveCopy(1).at(0), ReceiveCopy(2).at(0), ReceiveCopy(3).at(0)};
  tor_->egress.log().BeginWrite(0, frames);
  const WriteProgress progress{counters_->commits.count.Get(), uint64_t{2} * frames[0].size + 1};
  for (int wipe = 0; wipe < 2; ++wipe) {
    memory_.Release(0, memory_.bytes().size());
    Start(progress);
    ASSERT_FALSE(tor_->custody.is_recovered());
    EXPECT_EQ(counters_->delivered.Get(), 2);
  }
}

// On a full disk, fallocate can fail even for a range that is allocated.
TEST_F(CustodyTest, RecoveryNeedsNoAllocation) {
  class FullMemory : public AnonymousCustodyMemory {
   public:
    using AnonymousCustodyMemory::AnonymousCustodyMemory;
    bool Allocate(size_t offset) override { return !is_full && Reopen(offset); }
    bool Reopen(size_t offset) override { return AnonymousCustodyMemory::Allocate(offset); }

    bool is_full = false;
  } memory(8 * kChunkSize);
  const Incarnation incarnation = Process(*counters_, memory).context.incarnation;
  memory.is_full = true;
  EXPECT_EQ(Process(*counters_, memory).context.incarnation, incarnation);
}

}  // namespace
}  // namespace suvi
