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
  constexpr auto kSharedPermissions =
      std::filesystem::perms::group_all | std::filesystem::perms::others_all;
  if (const auto permissions = std::filesystem::status(path).permissions();
      (permissions & kSharedPermissions) != std::filesystem::perms::none) {
    throw InputError(fmt::format(
        "key_file {0} has mode {1:04o}, which gives other users access; run `chmod 600 {0}`, and "
        "replace the key on every machine if they may have read it",
        path.string(), static_cast<unsigned>(permissions)));
  }
  return std::string(key);
}

}  // namespace

FabricKeys ComputeFabricKeys(const Topology& topology) {
  FabricKeys keys{};
  for (size_t index = 0; index < topology.key_files.size(); ++index) {
    const std::string text = "suvi fabric key " + ReadKeyFile(topology.key_files[index]);
    if (sodium_init() < 0) throw OperationError("sodium_init failed");
    crypto_generichash(keys.at(index).data(), sizeof(FabricKey),
                       reinterpret_cast<const uint8_t*>(text.data()), text.size(), nullptr, 0);
  }
  return keys;
}

void RequireCompatibleKeys(const FabricKeys& running, const FabricKeys& next) {
  if (running[0] == next[0]) return;
  if (running[0] == FabricKey{} || next[0] == FabricKey{})
    throw OperationError("changing key_file from or to none needs `suvi down` and `suvi up`");
  if (running[0] == next[1] && running[1] == next[0]) return;
  throw OperationError(
      "refusing to change the first key of key_file, since other machines may not accept it; apply "
      "[OLD, NEW], [NEW, OLD] and NEW, each on every machine before the next");
}

}  // namespace suvi
