// Whole switches with established sessions and traffic. The input edits their datagrams in flight,
// so it starts from valid tokens, incarnations and sequences.
#include <netinet/in.h>

#include "core/wire/byte_io.h"
#include "draining_hosts.h"
#include "fuzz_support.h"
#include "lab/campaign/test_frames.h"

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
  } else {
    const std::vector<uint8_t> records(bytes.begin() + kDatagramHeaderSize, bytes.end());
    bytes.insert(bytes.end(), records.begin(), records.end());
  }
}

void SendPackets(const AddressPlan& addresses, DrainingHosts& hosts, uint32_t round) {
  std::vector<uint8_t> frame;
  for (RackId rack = 0; rack < kRackCount; ++rack) {
    const HostLocation destination{static_cast<RackId>((rack + 2) % kRackCount), 0};
    const TestFlow flow{.source_address = addresses.GetHostAddress({rack, 0}),
                        .destination_address = addresses.GetHostAddress(destination),
                        .protocol = IPPROTO_UDP,
                        .ports = round % 2};
    const FragmentKind fragment = round == 3 ? FragmentKind::kFirst : FragmentKind::kWhole;
    BuildTestFrame(flow, {.id = round, .fragment = fragment}, frame);
    hosts.Send(addresses.GetHostIndex({rack, 0}), frame);
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  SimulatedFabric fabric(BuildRackLine(kRackCount), MachineModel{}, /*seed=*/1);
  DrainingHosts hosts(fabric);
  fabric.RunFor(5 * fabric.probe_period());
  ByteReader input({data, size});
  fabric.SetDatagramFilter([&](DatagramTrain& train) { EditDatagram(input, train); });
  for (uint32_t round = 0; round < 25; ++round) {
    if (round < 8) SendPackets(fabric.topology().addresses, hosts, round);
    fabric.RunFor(fabric.probe_period());
  }
  return 0;
}

}  // namespace suvi
