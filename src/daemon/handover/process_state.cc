#include "daemon/handover/process_state.h"

#include <sys/mman.h>

#include "base/memory_map.h"
#include "daemon/control/switch_config_serializers.h"

namespace suvi {

void to_json(Json& node, const FileDescriptor& /*descriptor*/) { node = nullptr; }
void from_json(const Json& /*node*/, FileDescriptor& /*descriptor*/) {}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostConnectionState, is_connected, max_packet_size)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TapProperties, creation_id, device_id, is_owned,
                                   has_backpressure, has_hook_programs, has_counter)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostIoState, is_tap, is_connected, descriptors, socket_path,
                                   socket_inode, connection_ids, device_mac, device_properties)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProcessState, endpoint, connections, host_ports, used_ports)

std::string EncodeHostIoState(const HostIoState& state) {
  std::string text;
  Json::to_cbor(Json(state), text);
  return text;
}

HostIoState DecodeHostIoState(const std::string& text) try {
  Json node = HostIoState();
  node.update(Json::from_cbor(text));
  return node.get<HostIoState>();
} catch (const Json::exception& error) {
  throw OperationError(fmt::format("malformed state of a host port: {}", error.what()));
}

FileDescriptor WriteStateFile(const ProcessState& state) {
  Json node = state;
  node["version"] = kHandoverVersion;
  const std::vector<uint8_t> bytes = Json::to_cbor(node);
  FileDescriptor file(CheckSystemCall(memfd_create("handover", MFD_CLOEXEC), "memfd_create"));
  if (write(file.get(), bytes.data(), bytes.size()) != std::ssize(bytes)) {
    throw OperationError("there is no memory for the handover state");
  }
  return file;
}

ProcessState ReadStateFile(const FileDescriptor& file) try {
  const MemoryMap map = MemoryMap::OpenFile(fmt::format("/proc/self/fd/{}", file.get()));
  Json node = Json::from_cbor(map.bytes().begin(), map.bytes().end());
  if (node.at("version") != kHandoverVersion) {
    throw OperationError(fmt::format("the handover state has version {}; this program reads {}",
                                     node["version"].dump(), kHandoverVersion));
  }
  return node.get<ProcessState>();
} catch (const Json::exception& error) {
  throw OperationError(fmt::format("malformed handover state: {}", error.what()));
}

}  // namespace suvi
