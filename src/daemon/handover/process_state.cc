#include "daemon/handover/process_state.h"

#include <sys/mman.h>
#include <sys/uio.h>

#include <climits>

#include "core/wire/byte_io.h"
#include "daemon/control/switch_config_serializers.h"

template <>
struct nlohmann::adl_serializer<suvi::Bytes> {
  static void to_json(json& node, suvi::Bytes bytes) { node = bytes.size(); }
  // ReadStateFile replaces the pointer.
  static void from_json(const json& node, suvi::Bytes& bytes) {
    static constexpr std::array<uint8_t, UINT16_MAX> kLargestPacket{};
    bytes = suvi::Bytes(kLargestPacket).first(node.get<uint16_t>());
  }
};

namespace suvi {

void to_json(Json& node, const FileDescriptor& /*descriptor*/) { node = nullptr; }
void from_json(const Json& /*node*/, FileDescriptor& /*descriptor*/) {}

// There can be tens of thousands of packets, so each is an array without keys.
#define SUVI_DEFINE_JSON_ARRAY(Type, ...)                                            \
  void to_json(Json& node, const Type& value) { node = Json::array({__VA_ARGS__}); } \
  void from_json(const Json& node, Type& value) {                                    \
    size_t index = 0;                                                                \
    std::apply([&](auto&... field) { (node.at(index++).get_to(field), ...); },       \
               std::tie(__VA_ARGS__));                                               \
  }

SUVI_DEFINE_JSON_ARRAY(IngressPacketState, value.ip_packet, value.flow_hash, value.is_fragment,
                       value.source_port, value.sequence, value.predecessor)
SUVI_DEFINE_JSON_ARRAY(EgressPacketState, value.ip_packet, value.flow_hash, value.is_fragment,
                       value.source_rack, value.owner, value.sequence)
SUVI_DEFINE_JSON_ARRAY(IngressChannelState, value.destination.rack, value.destination.port,
                       value.next_sequence, value.target, value.advertised, value.packets)
SUVI_DEFINE_JSON_ARRAY(EgressChannelState, value.source_rack, value.owner, value.cumulative,
                       value.resolved_sequences)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(IngressState, unused_sequence, channels)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EgressPortState, progress_count, held_count, channels, queue)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StagedFrameState, destination_mac, ether_type, packet)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostPortState, is_connected, host_mac, staged_frames, egress)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EdgeState, gateway_address, rack, incarnation, timestamp,
                                   ingress, host_ports)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostIoState, is_tap, is_connected, descriptors, socket_path,
                                   skip_size, output_offset, kernel_drop_total)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProcessState, endpoint, edge, host_ports)

namespace {

void WritePieces(const FileDescriptor& file, std::span<const iovec> pieces) {
  while (!pieces.empty()) {
    const auto batch = pieces.first(std::min<size_t>(pieces.size(), IOV_MAX));
    ssize_t size = 0;
    for (const iovec& piece : batch) size += static_cast<ssize_t>(piece.iov_len);
    if (writev(file.get(), batch.data(), static_cast<int>(batch.size())) != size) {
      throw OperationError("there is no memory for the handover state");
    }
    pieces = pieces.subspan(batch.size());
  }
}

// Removes the first `size` bytes of `bytes`, and returns them.
template <typename Span>
Span TakePrefix(Span& bytes, size_t size) {
  if (size > bytes.size()) throw OperationError("the handover state is truncated");
  return std::exchange(bytes, bytes.subspan(size)).first(size);
}

}  // namespace

FileDescriptor WriteStateFile(const ProcessState& state) {
  Json node = state;
  node["version"] = kHandoverVersion;
  for (size_t port = 0; port < state.host_ports.size(); ++port) {
    node["host_ports"][port]["input"] = Json::binary(state.host_ports[port].input);
  }
  const std::vector<uint8_t> header = Json::to_cbor(node);
  std::array<uint8_t, sizeof(uint64_t)> header_size{};
  StoreInteger<uint64_t>(header_size.data(), header.size());
  std::vector<iovec> pieces;
  const auto add_piece = [&](Bytes bytes) {
    pieces.push_back({const_cast<uint8_t*>(bytes.data()), bytes.size()});
  };
  add_piece(header_size);
  add_piece(header);
  EdgeState::ForEachPacket(state.edge, add_piece);
  FileDescriptor file(CheckSystemCall(memfd_create("handover", MFD_CLOEXEC), "memfd_create"));
  WritePieces(file, pieces);
  return file;
}

ProcessState ReadStateFile(const FileDescriptor& file) try {
  MemoryMap map = MemoryMap::OpenFile(fmt::format("/proc/self/fd/{}", file.get()));
  Bytes rest = map.bytes();
  const auto header_size = LoadInteger<uint64_t>(TakePrefix(rest, sizeof(uint64_t)).data());
  const Bytes header = TakePrefix(rest, header_size);
  Json node = Json::from_cbor(header.begin(), header.end());
  if (node.at("version") != kHandoverVersion) {
    throw OperationError(fmt::format("the handover state has version {}; this program reads {}",
                                     node["version"].dump(), kHandoverVersion));
  }
  auto state = node.get<ProcessState>();
  for (size_t port = 0; port < state.host_ports.size(); ++port) {
    state.host_ports[port].input = std::move(node["host_ports"][port].at("input").get_binary());
  }
  EdgeState::ForEachPacket(state.edge,
                           [&](Bytes& packet) { packet = TakePrefix(rest, packet.size()); });
  state.file_map = std::move(map);
  return state;
} catch (const Json::exception& error) {
  throw OperationError(fmt::format("malformed handover state: {}", error.what()));
}

}  // namespace suvi
