// Brings this machine's switches to a topology while they forward.
//
// Each switch's configuration file says what that switch runs, and every step compares it with the
// target. So a rollout that stopped anywhere is completed, or undone, by the next one.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "management/launch/apply/config_files.h"
#include "management/launch/apply/prefix_stages.h"
#include "management/launch/maintenance/process_replacement.h"
#include "management/topology/fabric_key.h"

namespace suvi {

class Rollout {
 public:
  // `action` is "started", "stopped", "updated" (in its process) or "reconfigured" (by a new one).
  using ProgressHandler =
      std::function<void(const std::string& switch_name, std::string_view action)>;

  // `finished` has the last topology that a rollout has finished, and must outlive the object.
  // `file` is what `target` was derived from. With `is_forced`, it removes links without a record
  // of their drain. Changes nothing.
  Rollout(Transaction& transaction, const Fabric& finished, Topology target, const Topology& file,
          const FabricKeys& keys, bool is_forced);
  // A rollback: the rollout to that finished topology. Create it before `undone` runs.
  Rollout(const Rollout* undone, const FabricKeys& keys);

  // With the generations of its moves.
  [[nodiscard]] const Topology& target() const { return target_; }
  // Of the target's local switches. A rollback has them only once it runs.
  [[nodiscard]] const std::vector<ConfigFile>& files() const { return files_; }
  // What the machine has after Run.
  [[nodiscard]] TopologyRevision revision() const { return revision_; }
  // Whether the stored topology has the switch, and it runs another configuration than `file`.
  [[nodiscard]] bool IsOutdated(const ConfigFile& file) const;
  // If not, the switch itself may still ask for one.
  [[nodiscard]] bool NeedsNewProcess(const ConfigFile& file) const;
  // Throws OperationError if the target lacks the last path between two racks of `previous`.
  void RequireRemainingPaths(const Fabric& previous) const;
  // Returns the TAP hosts that the target lacks, and that an unfinished rollout has added. Only
  // these are removed with their devices.
  [[nodiscard]] std::vector<HostIndex> ListUnfinishedTapHosts() const;
  // Upper bounds, in bytes, of the files that Run writes beside those that they replace, and of
  // what it adds to the fabric's directory.
  [[nodiscard]] size_t EstimateTemporarySize() const;
  [[nodiscard]] size_t EstimateGrowth() const;

  // Waits for the packets of the hosts that the target lacks, moves the prefixes, stores the target
  // as the fabric's topology, drains the links that it lacks, stops and starts switches, and
  // updates each outdated one, or hands it over to a new process. `require_unused_racks` is the
  // last step before the moves take effect, if there were handovers.
  void Run(
      const ProgressHandler& on_progress,
      const std::function<void()>& require_unused_racks = [] {});

 private:
  struct Handover;

  void FormatFiles();
  [[nodiscard]] bool IsTargetStored() const;
  void RequirePathsWithoutLinks(const Fabric& previous, const std::vector<uint32_t>& links,
                                bool is_leased = false) const;
  // Tells the other machines that the switches of `changed` may run either topology.
  void PublishChange(const Fabric& changed) const;
  [[nodiscard]] const Fabric& fabric() const { return transaction_.fabric(); }
  // Returns null unless the target has the switch, with the same label and endpoint.
  [[nodiscard]] const SwitchConfig* FindNextConfig(const SwitchConfig& running) const;
  // Checks and drains the links that the target lacks, and an unfinished rollout has left in
  // service in `previous`.
  void DrainUnfinishedLinks(const Fabric& previous);
  void WaitForRemovedHosts();
  // Ends the switches that neither the stored topology nor the target has.
  void RemoveUnlistedSwitches(const ProgressHandler& on_progress) const;
  // Returns the time in which the traffic leaves the links that the target lacks.
  Duration StoreTarget();
  // Also makes the transaction repeat the wait and the path check if the links' drains expire.
  void WaitForRemovedLinks(const Fabric& previous, const std::vector<uint32_t>& links,
                           Duration settle_time);
  // Waits until the traffic has left the local links of the running switches that the target moves.
  void DrainMovedSwitches();
  [[nodiscard]] std::vector<AddressPlan> ListRunningPlans();
  // The first of `stages`, unless the prefixes are all that changes for the ToRs.
  void MovePrefixes(const PrefixStages& stages, const ProgressHandler& on_progress);
  // Returns files_ with the interim prefixes; nothing if those are the target's.
  [[nodiscard]] std::vector<ConfigFile> FormatInterimFiles(const PrefixStages& stages);
  void ResetAddedPorts();
  void StartNewSwitches(const ProgressHandler& on_progress);
  // Brings the switches of `files`, which the stored topology has, and the namespaces to those.
  void RunStage(const std::vector<ConfigFile>& files, const ProgressHandler& on_progress);
  bool ReconcileNamespaces();
  // Updates or hands over each outdated switch, and waits for the replies from moved prefixes.
  void ReconfigureSwitches(const std::vector<ConfigFile>& files,
                           const ProgressHandler& on_progress);
  // Returns the switches of `files` that still are outdated.
  std::vector<SwitchId> UpdateSwitchesInPlace(std::vector<const ConfigFile*> files,
                                              const ProgressHandler& on_progress);
  // See PlanHandoverWaves. It throws the first error once no new process is left unwatched.
  void ReconfigureWave(const std::vector<ConfigFile>& files, std::span<const SwitchId> ids,
                       const ProgressHandler& on_progress);
  // Returns false if the switch stays dead, with its new configuration.
  bool PrepareHandover(Handover& handover);
  // After `error`. Returns the message for it.
  std::string UndoHandover(Handover& handover, const std::exception& error);
  void WaitForRestoredLinks();

  Transaction& transaction_;
  const Fabric& finished_;
  Topology target_;
  TopologyTexts texts_;
  FabricKeys keys_;
  bool is_forced_;
  const Rollout* undone_;
  TopologyRevision revision_;
  std::vector<ConfigFile> files_;
  // A rollback shares that of `undone_`.
  std::shared_ptr<ConfigFileReader> running_files_;
  // The switches on which this rollout has started a new process.
  std::set<std::string> replaced_names_;
  ReplacementTimes replacement_times_;
  // Only for a rollback: the links that were up before `undone_` ran.
  std::map<SwitchId, std::vector<SwitchId>> previous_neighbors_;
};

// Returns the running configuration of a local switch. All have the same address and key.
SwitchConfig ReadFirstConfig(const Fabric& fabric);
// Includes the switches that an interrupted rollout has left running outside the stored topology.
std::vector<SwitchConfig> ListRunningConfigs(const Fabric& fabric);

}  // namespace suvi
