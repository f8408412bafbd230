// Whole switches with established sessions and traffic. The input edits their datagrams in flight,
// so it starts from valid tokens, incarnations and sequences. Between machines, where a checksum or
// a seal protects the datagrams, it also edits the handshake, and no edit may change, duplicate or
// reorder what a host receives.
#include <netinet/in.h>

#include "core/wire/byte_io.h"
#include "draining_hosts.h"
#include "fuzz_support.h"

namespace suvi {
namespace {

constexpr SwitchId kRackCount = 3;

enum class Edit : uint8_t {
  kKeep,
  kOverwrite,
  kAdd,
  kTruncate,
  kAppend,
  kDuplicateRecords,
  kCount
};

void EditDatagram(ByteReader& input, DatagramTrain& train) {
  std::vector<uint8_t>& bytes = train.bytes;
  const auto edit = static_cast<Edit>(input.Read<uint8_t>() % static_cast<uint8_t>(Edit::kCount));
  if (edit == Edit::kKeep) return;
  const size_t offset = input.Read<uint8_t>() % bytes.size();
  const auto value = input.Read<uint8_t>();
  if (edit == Edit::kOverwrite) {
    for (size_t index = offset; index < std::min(bytes.size(), offset + value % 8 + 1); ++index) {
      bytes[index] = input.Read<uint8_t>();
    }
  } else if (edit == Edit::kAdd) {
    bytes[offset] += value;
  } else if (edit == Edit::kTruncate) {
    bytes.resize(offset);
  } else if (edit == Edit::kAppend) {
    for (int count = value % 64; count > 0; --count) bytes.push_back(input.Read<uint8_t>());
  } else if (bytes.size() > kDatagramHeaderSize) {
    const std::vector<uint8_t> records(bytes.begin() + kDatagramHeaderSize, bytes.end());
    bytes.insert(bytes.end(), records.begin(), records.end());
  }
}

// Adds two flows from the first host of each rack.
void AddFlows(const AddressPlan& addresses, PacketLedger& ledger) {
  for (RackId index = 0; index < 2 * kRackCount; ++index) {
    const HostLocation source{static_cast<RackId>(index % kRackCount), 0};
    const HostLocation destination{static_cast<RackId>((index + 2) % kRackCount), 0};
    ledger.AddFlow({.source = addresses.GetHostIndex(source),
                    .destination = addresses.GetHostIndex(destination),
                    .source_address = addresses.GetHostAddress(source),
                    .destination_address = addresses.GetHostAddress(destination),
                    .protocol = IPPROTO_UDP,
                    .ports = index});
  }
}

void SendPackets(PacketLedger& ledger, DrainingHosts& hosts, uint32_t round) {
  const FragmentKind fragment = round == 3 ? FragmentKind::kFirst : FragmentKind::kWhole;
  for (RackId rack = 0; rack < kRackCount; ++rack) {
    const uint32_t flow = round % 2 * kRackCount + rack;
    hosts.Send(ledger.flows()[flow].source, ledger.RecordSend(flow, {.fragment = fragment}, {}));
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  ByteReader input({data, size});
  const auto mode = input.Read<uint8_t>();
  const bool is_protected = mode % 4 == 3;
  Topology topology = BuildRackLine(kRackCount);
  for (SwitchId id = 0; is_protected && id < kRackCount; ++id) {
    topology.switches[id].endpoint.address = kLoopbackAddress + id;
  }
  SimulatedFabric fabric(topology, {.has_fabric_key = mode % 8 == 7}, /*seed=*/1);
  PacketLedger ledger;
  AddFlows(topology.addresses, ledger);
  DrainingHosts hosts(fabric, is_protected ? &ledger : nullptr);
  if (!is_protected) fabric.RunFor(5 * fabric.probe_period());
  fabric.SetDatagramFilter([&](DatagramTrain& train) { EditDatagram(input, train); });
  for (uint32_t round = 0; round < 25; ++round) {
    if (round < 8) SendPackets(ledger, hosts, round);
    fabric.RunFor(fabric.probe_period());
  }
  return 0;
}

}  // namespace suvi
