#include "management/topology/fabric_key.h"

#include <sodium.h>

#include <cstring>
#include <fstream>

#include "core/config/values.h"

namespace suvi {
namespace {

constexpr size_t kMinKeySize = 16;
constexpr size_t kMaxKeySize = 4096;

std::string ReadKeyFile(const std::filesystem::path& path) {
  const std::string advice = fmt::format(
      "create it once with `(umask 077; head -c 32 /dev/urandom | base64 > {})` and copy it to "
      "every machine",
      path.string());
  std::ifstream file(path, std::ios::binary);
  if (!file) {
    throw InputError(fmt::format("cannot read key_file {}: {}; {}", path.string(),
                                 std::strerror(errno), advice));
  }
  std::string content(kMaxKeySize + 1, '\0');
  content.resize(file.read(content.data(), kMaxKeySize + 1).gcount());
  // An editor may add or change the final line ending.
  const std::string_view key = Trim(content);
  if (key.size() < kMinKeySize || content.size() > kMaxKeySize) {
    throw InputError(fmt::format("key_file {} must hold {} to {} bytes; {}", path.string(),
                                 kMinKeySize, kMaxKeySize, advice));
  }
  return std::string(key);
}

}  // namespace

FabricKey ComputeFabricKey(const Topology& topology) {
  std::string text = fmt::format("suvi fabric {}/{}\n", topology.addresses.network,
                                 topology.addresses.rack_prefix_length);
  const auto output = std::back_inserter(text);
  for (const TopologySwitch& entry : topology.switches) {
    fmt::format_to(output, "switch {} {}\n", entry.name, entry.host_ports.size());
  }
  for (const TopologyLink& link : topology.links) {
    fmt::format_to(output, "link {} {}\n", link.switches[0], link.switches[1]);
  }
  if (!topology.key_file.empty()) text += "key " + ReadKeyFile(topology.key_file);

  if (sodium_init() < 0) throw OperationError("sodium_init failed");
  FabricKey key;
  crypto_generichash(key.data(), key.size(), reinterpret_cast<const uint8_t*>(text.data()),
                     text.size(), nullptr, 0);
  return key;
}

}  // namespace suvi
