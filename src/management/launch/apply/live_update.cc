#include "management/launch/apply/live_update.h"

#include <absl/cleanup/cleanup.h>

#include <deque>
#include <future>
#include <nlohmann/json.hpp>

#include "base/text_file.h"
#include "daemon/io/descriptor_passing.h"
#include "management/client/control_client.h"

namespace suvi {
namespace {

constexpr size_t kThreadCount = 16;
// How long a stop request can wait for a switch that does not answer.
constexpr int kCancellationIntervalMs = 100;

// A request that has been sent. Destroying it earlier than Finish withdraws it.
class PendingUpdate {
 public:
  PendingUpdate(const Fabric& fabric, const ConfigFile& file)
      : fabric_(fabric),
        file_(file),
        path_(fabric.directory() / GetUpdateFileName(file.config.name)) {}
  PendingUpdate(const PendingUpdate&) = delete;
  PendingUpdate& operator=(const PendingUpdate&) = delete;
  ~PendingUpdate() { unlink(path_.c_str()); }

  void Begin(Duration timeout) {
    deadline_ = GetMonotonicTime() + timeout;
    RunStep([&] {
      WriteTextFile(path_, file_.text);
      client_.emplace(fabric_.directory(), file_.config.label, timeout);
      client_->WriteRequest({{"command", "reconfigure"}});
    });
  }
  void Finish(const std::atomic<bool>& is_canceled, std::set<SwitchId>& updated_ids) {
    if (!client_) return;
    RunStep([&] {
      while (!WaitForInput(client_->connection(), kCancellationIntervalMs)) {
        if (is_canceled || GetMonotonicTime() >= deadline_)
          throw OperationError("the switch did not respond before the timeout; it may be paused");
      }
      if (client_->ReadResponse().at("is_applied")) updated_ids.insert(file_.config.id);
    });
  }

 private:
  // A switch that is dead, or dies, stays outdated.
  void RunStep(const std::function<void()>& step) try {
    step();
  } catch (const ControlConnectionError&) {
    client_.reset();
  } catch (const OperationError& error) {
    throw OperationError(file_.config.name + ": " + error.what());
  }

  const Fabric& fabric_;
  const ConfigFile& file_;
  std::filesystem::path path_;
  std::optional<ControlClient> client_;
  TimePoint deadline_;
};

}  // namespace

std::set<SwitchId> UpdateRunningSwitches(Transaction& transaction,
                                         std::span<const ConfigFile* const> files) {
  const Fabric& fabric = transaction.fabric();
  const Duration timeout = transaction.timeout();
  std::atomic<bool> is_canceled = false;
  // A switch answers at the end of its next batch, so many requests must wait at once.
  const auto update_switches = [&](size_t first_index) {
    std::set<SwitchId> ids;
    std::deque<PendingUpdate> updates;
    for (size_t index = first_index; index < files.size(); index += kThreadCount) {
      if (updates.size() == kMaxPendingUpdateCount / kThreadCount) {
        updates.front().Finish(is_canceled, ids);
        updates.pop_front();
      }
      updates.emplace_back(fabric, *files[index]).Begin(timeout);
    }
    for (PendingUpdate& update : updates) update.Finish(is_canceled, ids);
    return ids;
  };
  std::vector<std::future<std::set<SwitchId>>> results(std::min(files.size(), kThreadCount));
  // Under a limit on tasks, this thread does the work.
  for (size_t index = 0; index < results.size(); ++index)
    results[index] = std::async(std::launch::async | std::launch::deferred, update_switches, index);
  // It runs before the destructors of `results`, which wait for their threads.
  const absl::Cleanup cancel = [&] { is_canceled = true; };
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
