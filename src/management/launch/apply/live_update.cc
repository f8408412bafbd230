#include "management/launch/apply/live_update.h"

#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <future>
#include <nlohmann/json.hpp>

#include "base/text_file.h"
#include "management/client/control_client.h"

namespace suvi {
namespace {

// A switch answers at the end of its next batch, so the threads mostly sleep.
constexpr size_t kMaxThreadCount = 64;

bool UpdateSwitch(const Fabric& fabric, const ConfigFile& file, Duration timeout) try {
  const std::filesystem::path path = fabric.directory() / GetUpdateFileName(file.config.name);
  const absl::Cleanup remove_file = [&] { unlink(path.c_str()); };
  WriteTextFile(path, file.text);
  return ControlClient(fabric.directory(), file.config.label, timeout)
      .SendRequest({{"command", "reconfigure"}})
      .at("is_applied");
} catch (const ControlConnectionError&) {
  return false;
} catch (const OperationError& error) {
  throw OperationError(file.config.name + ": " + error.what());
}

}  // namespace

std::set<SwitchId> UpdateRunningSwitches(Transaction& transaction,
                                         std::span<const ConfigFile* const> files) {
  const Fabric& fabric = transaction.fabric();
  // Longer than a stall of the machine, and short enough for a stop request to wait for it.
  const Duration timeout = std::max<Duration>(
      std::chrono::seconds(5),
      kDeadIntervalPeriods * fabric.topology().settings.max_probe_period.value());
  std::atomic<size_t> next_index = 0;
  const auto update_switches = [&] {
    std::set<SwitchId> ids;
    for (size_t index = next_index++; index < files.size(); index = next_index++) {
      if (UpdateSwitch(fabric, *files[index], timeout)) ids.insert(files[index]->config.id);
    }
    return ids;
  };
  std::vector<std::future<std::set<SwitchId>>> results(std::min(files.size(), kMaxThreadCount));
  // Under a limit on tasks, this thread does the work.
  for (auto& result : results)
    result = std::async(std::launch::async | std::launch::deferred, update_switches);
  std::set<SwitchId> ids;
  for (auto& result : results) {
    // The wait renews the transaction's drains.
    while (!transaction.WaitUntil(
        [&] { return result.wait_for(Duration::zero()) != std::future_status::timeout; })) {
    }
    ids.merge(result.get());
  }
  return ids;
}

}  // namespace suvi
