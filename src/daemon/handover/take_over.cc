#include "daemon/handover/take_over.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "base/system_time.h"
#include "base/text_file.h"
#include "core/wire/ipv4.h"
#include "daemon/daemon_interface.h"
#include "daemon/handover/handover_channel.h"
#include "daemon/io/link_sockets.h"
#include "emulation/emulated_switch.h"

namespace suvi {
namespace {

// A stall of the machine can make one attempt time out.
constexpr int kAttemptCount = 3;

class DiscardingOutput final : public SwitchOutput {
  void SendDatagrams(PortIndex /*port*/, const DatagramBatch& /*batch*/) override {}
  size_t WriteFrames(HostPortIndex /*port*/, std::span<const iovec> /*frames*/) override {
    return 0;
  }
};

// Does on private counters what could fail after the commit.
void TryImport(const SwitchConfig& config, const ProcessState& state) {
  const MemoryMap memory = MemoryMap::CreateAnonymous(SharedState::GetSize(config));
  const SharedState shared_state = SharedState::Initialize(memory.bytes(), config);
  // The hosts wait meanwhile, and the packets' payloads would cost as much as the real import.
  EdgeState edge = state.edge;
  EdgeState::ForEachPacket(edge, [&](Bytes& packet) {
    if (packet.size() > config.settings.host_mtu) return;
    packet = packet.first(std::min(packet.size(), kMinIpv4HeaderSize));
  });
  DiscardingOutput output;
  const EmulatedSwitch core(config, shared_state, output, 0, GetMonotonicTime(), edge);
  if (state.endpoint.address != config.endpoint.address ||
      state.endpoint.port != config.endpoint.port) {
    const LinkSockets sockets(config, shared_state.counters().ignored_datagrams);
  }
}

void SetLock(int lock_file, struct flock lock) {
  CheckSystemCall(fcntl(lock_file, F_SETLK, &lock), "change the switch's lock");
}

}  // namespace

int OpenLockFile(const std::string& switch_name) {
  const std::string path = switch_name + kLockExtension;
  return CheckSystemCall(open(path.c_str(), O_RDWR), path.c_str());
}

ProcessState TakeOverSwitch(const SwitchConfig& config, const std::string& config_file,
                            int lock_file) {
  const std::string owner_config_file = GetConfigFileName(config.name);
  const SwitchLabel owner_label =
      nlohmann::json::parse(ReadTextFile(owner_config_file)).at("label");
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    std::optional<ProcessState> state =
        RequestState(GetControlSocketName(owner_label),
                     [&](const ProcessState& offered_state) { TryImport(config, offered_state); });
    if (!state) continue;
    SetLock(lock_file, {.l_type = F_WRLCK, .l_start = kOwnerLockOffset, .l_len = 1});
    std::filesystem::rename(config_file, owner_config_file);
    return std::move(*state);
  }
  throw OperationError(
      fmt::format("the handover timed out {} times; is the machine overloaded?", kAttemptCount));
}

void FinishTakeOver(int lock_file) {
  SetLock(lock_file, {.l_type = F_UNLCK, .l_start = kSuccessorLockOffset, .l_len = 1});
}

}  // namespace suvi
