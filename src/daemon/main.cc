// The switch process. daemon_interface.h describes its command line.
#include <sodium.h>
#include <sys/prctl.h>

#include <csignal>
#include <cstdio>

#include "base/cgroup_limits.h"
#include "base/errors.h"
#include "base/memory_map.h"
#include "base/text_file.h"
#include "base/version.h"
#include "core/routing/configured_graph.h"
#include "core/runtime/switch_limits.h"
#include "daemon/control/switch_config_json.h"
#include "daemon/custody_file.h"
#include "daemon/daemon_interface.h"
#include "daemon/handover/take_over.h"
#include "daemon/holder/accept_process.h"
#include "daemon/huge_page_heap.h"
#include "daemon/io/memory_budget.h"
#include "daemon/space_reserve.h"
#include "daemon/state_trust.h"
#include "daemon/switch_driver.h"

namespace suvi {
namespace {

// The default of 50 us is half the default link delay.
constexpr Duration kTimerSlack = std::chrono::microseconds(1);

// The graph only saves work, so a switch also starts without a valid one.
std::shared_ptr<const ConfiguredGraph> LoadConfiguredGraph() try {
  return std::make_shared<const ConfiguredGraph>(MemoryMap::OpenFile(kGraphFileName));
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s is not used: %s\n", kGraphFileName, error.what());
  return nullptr;
}

// `successor_config_file` is null unless the process takes over a running switch.
void RunSwitch(const std::filesystem::path& run_directory, const std::string& switch_name,
               bool is_check, const char* successor_config_file) {
  // Relative names keep socket addresses short.
  std::filesystem::current_path(run_directory);
  // A file that reaches RLIMIT_FSIZE then causes backpressure, as a full file system does.
  static_cast<void>(signal(SIGXFSZ, SIG_IGN));
  prctl(PR_SET_TIMERSLACK, kTimerSlack.count());
  if (sodium_init() < 0) throw OperationError("sodium_init failed");
  SwitchConfig config = ParseSwitchConfigJson(ReadTextFile(
      successor_config_file != nullptr ? successor_config_file : GetConfigFileName(switch_name)));
  randombytes_buf(config.entropy.data(), config.entropy.size());
  if (!IsLoopback(config.endpoint.address)) config.arp_retry_interval = kArpRetryInterval;
  const MemoryMap state_map = MemoryMap::OpenFile(GetStateFileName(switch_name));
  const SharedState state(state_map.bytes());
  if (is_check) return static_cast<void>(std::fputs(kCheckResponse, stdout));
  config.graph = LoadConfiguredGraph();
  GetProcessMemoryBudget() = MemoryBudget(config.addresses.rack_count());
  const size_t rack_count = config.addresses.rack_count();
  const size_t transit_count =
      config.graph ? config.graph->node_count() - config.graph->rack_count() : rack_count;
  const size_t heap_size =
      ChooseHugePageHeapSize(config.is_tor(), rack_count, transit_count, GetMemoryLimit());
  ReserveHugePageHeap(heap_size);
  // A process that was started through /proc/PID/fd would be named after the descriptor.
  prctl(PR_SET_NAME, kSwitchProgramName);
  const bool is_successor = successor_config_file != nullptr;
  SpaceReserve space_reserve;
  const int lock_file = OpenLockFile(switch_name);
  if (!is_successor) {
    LockAsOwner(lock_file);
    WaitForAcceptProcess(GetStateFileName(switch_name));
    if (config.is_tor()) RemoveUntrustedState(switch_name, state.process_commits());
  }
  const auto custody_file =
      config.is_tor() ? std::make_unique<CustodyFile>(GetCustodyFileName(switch_name),
                                                      GetMaxCustodySize(config), is_successor)
                      : nullptr;
  ProcessState inherited_state;
  if (is_successor) {
    // The owner still counts, so a torn reading can be negative.
    const auto packet_count = static_cast<int64_t>(state.counters().GetInCustody());
    RequireAddressSpace(config, std::max<int64_t>(packet_count, 0));
    inherited_state = TakeOverSwitch(config, successor_config_file, lock_file, custody_file.get());
  }
  if (custody_file && heap_size > 0 && config.batch_interval() > kColdCacheGap) {
    custody_file->PinHugePage(config.addresses.rack_count());
  }
  RecordFaultSignals(state.process_commits());
  state.Reconfigure(config);
  state.counters().version_number.Set(GetVersionNumber());
  try {
    SwitchDriver driver(config, state, custody_file.get(), std::move(inherited_state));
    if (is_successor) FinishTakeOver(lock_file);
    space_reserve.Refill();
    driver.Run();
  } catch (const std::logic_error&) {
    state.process_commits().fault_time.Set(GetMonotonicTime());
    throw;
  }
}

}  // namespace
}  // namespace suvi

int main(int argument_count, char** arguments) {
  const bool is_check = argument_count == 4 && std::string_view(arguments[3]) == suvi::kCheckOption;
  const bool is_successor =
      argument_count == 5 && std::string_view(arguments[3]) == suvi::kTakeOverOption;
  if (argument_count != 3 && !is_check && !is_successor) {
    std::fputs(
        "usage: suvi-switch RUN_DIRECTORY SWITCH_NAME [--check | --take-over CONFIG_FILE]\n"
        "`suvi up` starts this program.\n",
        stderr);
    return 2;
  }
  try {
    suvi::RunSwitch(arguments[1], arguments[2], is_check, is_successor ? arguments[4] : nullptr);
    return 0;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 3;
  }
}
