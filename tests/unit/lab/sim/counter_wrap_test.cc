// Sequences and counts that a test could never reach by sending packets.
#include "core/custody/transaction.h"
#include "lab/sim/scripted_hosts.h"
#include "lab/sim/test_fabric.h"
#include "management/topology/clos.h"

namespace suvi {
namespace {

class CounterWrapTest : public testing::TestWithParam<int> {
 protected:
  static constexpr SwitchId kTorCount = 2;

  // All channels' sequences, and the counts of commits, written frames and connections, start just
  // below `boundary_`.
  CounterWrapTest() {
    for (SwitchId id = 0; id < kTorCount; ++id) {
      SimulatedSwitch& process = fabric_.GetProcess(id);
      fabric_.Inject("kill", GetTorName(id));
      SwitchCounters& counters = process.shared_state().counters();
      uint8_t* memory = process.GetCustodyBytes().data();
      auto& header = *reinterpret_cast<CustodyHeader*>(memory);
      CommitLog::Entry entry{.digest = counters.commits.GetLastEntry().digest};
      entry.digest -= HashRecord(memory, offsetof(CustodyHeader, sequences));
      header.sequences.end = boundary_ - kSequenceWindow - 50;
      entry.digest += HashRecord(memory, offsetof(CustodyHeader, sequences));
      counters.commits.entries = {entry, entry};
      counters.commits.count.Set(boundary_ - 100);
      header.undo_log.state.Set(counters.commits.count.Get() * (UndoLog::kCapacity + 1));
      for (HostPortIndex port = 0; port < 2; ++port) {
        counters.host_ports[port].tx_frames.Set(boundary_ - 30);
        counters.host_ports[port].connection_count.Set(boundary_ - 2);
      }
      fabric_.Inject("restart", GetTorName(id));
    }
    fabric_.WaitUntilConverged();
  }

  static std::string GetTorName(SwitchId id) { return "tor-0-" + std::to_string(id); }
  static Topology BuildTopology() {
    Topology topology = BuildClos({1, kTorCount, 2, 1, 2, Rate::FromBitsPerSecond(kLinkBps)});
    ApplyTestSettings(topology, {"hold_timeout=1s"});
    return topology;
  }

  void SendPackets() {
    hosts_.Send(0, 2, 100);
    hosts_.Send(3, 1, 100);
    hosts_.Send(1, 0, 100);
  }
  void ExpectAllPacketsToArrive() {
    EXPECT_TRUE(fabric_.WaitUntil(
        [&] { return hosts_.CountMissingPackets() == 0 && fabric_.IsIdle(); }, 900ms));
    for (SwitchId id = 0; id < kTorCount; ++id) {
      const SwitchCounters& counters = fabric_.GetCounters(GetTorName(id));
      EXPECT_EQ(counters.confirmed.Get(), counters.accepted.Get());
      EXPECT_GT(counters.commits.count.Get(), boundary_);
      EXPECT_GT(counters.host_ports[0].tx_frames.Get(), boundary_);
      const Bytes memory = fabric_.GetProcess(id).GetCustodyBytes();
      EXPECT_GT(reinterpret_cast<const CustodyHeader*>(memory.data())->sequences.end, boundary_);
    }
  }

  const uint64_t boundary_ = uint64_t{1} << GetParam();
  TestFabric fabric_{BuildTopology()};
  ScriptedHosts hosts_{fabric_};
};

TEST_P(CounterWrapTest, LostCopiesAreResentAcrossTheBoundary) {
  fabric_.model().loss_probability = fabric_.model().duplication_probability = 0.1;
  SendPackets();
  ExpectAllPacketsToArrive();
}

TEST_P(CounterWrapTest, HandoversAndKillsRestoreWindowsThatSpanTheBoundary) {
  // The pipe of host 2 fills, so later packets stay unresolved.
  hosts_.SetReading(2, false);
  hosts_.Send(0, 2, 100);
  fabric_.model().loss_probability = 0.05;
  SendPackets();
  for (int round = 0; round < 12; ++round) {
    fabric_.RunFor(15ms);
    const SwitchId id = round % kTorCount;
    if (round / kTorCount % 2 == 0) {
      fabric_.HandOver(id);
    } else {
      fabric_.Inject("kill", GetTorName(id));
      fabric_.Inject("restart", GetTorName(id));
    }
    hosts_.SetReading(2, round >= 4);
  }
  SendPackets();
  ExpectAllPacketsToArrive();
}

// A varint grows by a byte at 2^35 and 2^56.
INSTANTIATE_TEST_SUITE_P(Bits, CounterWrapTest, testing::Values(31, 32, 35, 56),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace suvi
