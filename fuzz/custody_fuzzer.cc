// Recovery from custody memory after a kill at any step, with any damage. Either the ToR refuses
// the memory, or no packet is lost; the ledger sees no reordered, repeated or changed one in any
// case.
#include "core/wire/byte_io.h"
#include "draining_hosts.h"
#include "fuzz_support.h"

namespace suvi {
namespace {

constexpr size_t kPageSize = 4096;

void SendPackets(ByteReader& input, DrainingHosts& hosts, PacketLedger& ledger) {
  for (int count = input.Read<uint8_t>() % 64; count > 0; --count) {
    const auto choice = input.Read<uint8_t>();
    const size_t flow = choice % ledger.flows().size();
    TestPacket packet;
    packet.size = TestPacket::kMinSize + 2 * choice;
    hosts.Send(ledger.flows()[flow].source, ledger.RecordSend(flow, packet, {}));
  }
}

void DamageMemory(ByteReader& input, MutableBytes memory, std::vector<uint8_t> old_copy) {
  old_copy.resize(memory.size());
  for (int count = input.Read<uint8_t>() % 4; count > 0; --count) {
    const auto choice = input.Read<uint8_t>();
    const size_t chunk_offset = input.Read<uint8_t>() * CustodyMemory::kChunkSize % memory.size();
    // The records are at the start of a chunk.
    const size_t offset = chunk_offset + (input.Read<uint16_t>() >> choice / 32);
    const size_t page = offset - offset % kPageSize;
    if (choice % 4 == 0) memory[offset] = input.Read<uint8_t>();
    if (choice % 4 == 1) std::copy_n(&old_copy[page], kPageSize, &memory[page]);
    if (choice % 4 == 2) std::ranges::fill(memory.subspan(offset), 0);
    if (choice % 4 == 3) std::ranges::copy(old_copy, memory.begin());
  }
}

void AddFlows(const Topology& topology, PacketLedger& ledger) {
  for (HostIndex index = 0; index < 16; ++index) {
    TestFlow flow;
    flow.source = index / 4;
    flow.destination = index % 4;
    flow.source_address = topology.addresses.GetHostAddress(GetHostLocation(topology, flow.source));
    flow.destination_address =
        topology.addresses.GetHostAddress(GetHostLocation(topology, flow.destination));
    ledger.AddFlow(flow);
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  Topology topology = BuildRackLine(2);
  topology.settings.hold_timeout = std::chrono::seconds(1);
  SimulatedFabric fabric(topology, MachineModel{}, /*seed=*/1);
  SimulatedSwitch& process = fabric.GetProcess(0);
  PacketLedger ledger;
  AddFlows(topology, ledger);
  std::optional<DrainingHosts> hosts(std::in_place, fabric, &ledger);
  // The ToRs learn the MAC addresses.
  for (HostIndex host = 0; host < 4; ++host) hosts->Send(host, ledger.RecordSend(4 * host, {}, {}));
  fabric.RunFor(10 * fabric.probe_period());

  ByteReader input({data, size});
  SendPackets(input, *hosts, ledger);
  fabric.RunFor(fabric.probe_period());
  const Bytes memory = process.GetCustodyBytes();
  const std::vector<uint8_t> old_copy(memory.begin(), memory.end());
  SendPackets(input, *hosts, ledger);
  process.ScheduleKill(input.Read<uint16_t>() % 2048);
  fabric.RunFor(2 * fabric.probe_period());
  fabric.ApplyFault({.action = FaultAction::kKill});
  DamageMemory(input, process.GetCustodyBytes(), old_copy);
  fabric.ApplyFault({.action = FaultAction::kRestart});
  hosts.emplace(fabric, &ledger);
  AbortUnless(fabric.WaitUntil([&] { return fabric.IsIdle(); }, 500 * fabric.probe_period()));

  int64_t accepted_count = 0;
  for (const SimulatedSwitch& tor : fabric.switches()) {
    accepted_count += tor.shared_state().counters().accepted.Get();
  }
  AbortUnless(!process.core().discard_reason().empty() ||
              std::ranges::count(ledger.entries(), PacketState::kReceived, &LedgerEntry::state) ==
                  accepted_count);
  return 0;
}

}  // namespace suvi
