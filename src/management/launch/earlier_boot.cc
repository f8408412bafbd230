#include "management/launch/earlier_boot.h"

#include "base/memory_map.h"
#include "base/text_file.h"
#include "daemon/daemon_interface.h"
#include "emulation/shared_state.h"
#include "management/launch/action_log.h"
#include "management/launch/switch_process.h"

namespace suvi {

void DiscardTimesOfEarlierBoot(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / "fabric.boot";
  const std::string boot_id = ReadTextFile("/proc/sys/kernel/random/boot_id");
  if (!exists(path)) return WriteTextFile(path, boot_id);
  if (ReadTextFile(path) == boot_id) return;
  for (const std::string& name : SwitchProcess::ListNames(directory)) {
    const MemoryMap map = MemoryMap::OpenFile(directory / GetStateFileName(name));
    const SharedState state(map.bytes());
    state.is_drained().SetLeaseEnd({});
    for (size_t port = 0; port < state.port_count(); ++port) {
      state.GetWireControl(port).is_drained.SetLeaseEnd({});
    }
    // Readers skip an event without a time.
    for (Event& event : state.counters().events.entries()) event.time = {};
  }
  ClearActionLog(directory);
  WriteTextFile(path, boot_id);
}

}  // namespace suvi
