#include "lab/workload/generators.h"

#include "base/errors.h"
#include "lab/workload/workload_builder.h"

namespace suvi {

FlowTable GenerateWorkload(WorkloadKind kind, const Topology& topology,
                           const WorkloadOptions& options) {
  // In the order of WorkloadKind.
  constexpr std::array kGenerators = {
      AddPermutation, AddAllReduce, AddAllToAll, AddIncast,   AddStorage,    AddUniform, AddStep,
      AddSwing,       AddBursts,    AddMixed,    AddTraining, AddCheckpoint, AddRebuild, AddRpc};
  static_assert(kGenerators.size() == kEnumNames<WorkloadKind>.size());
  if (options.load == 0.0 && kind != WorkloadKind::kMixed) {
    throw InputError("--load must be above 0");
  }
  if (options.duration == Duration::zero()) throw InputError("--duration must be above 0");
  if (options.size_bytes == 0U) throw InputError("--size must be above 0");
  if (options.period == Duration::zero()) throw InputError("--period must be above 0");
  WorkloadBuilder builder(topology, options);
  kGenerators[static_cast<size_t>(kind)](builder);
  for (const WorkloadKind other_kind : options.training.beside) {
    // Its flows do not depend on which other workloads run.
    builder.random = Random(MixBits(options.seed) + static_cast<uint64_t>(other_kind));
    builder.load = other_kind == WorkloadKind::kRpc ? std::nullopt : options.load;
    kGenerators[static_cast<size_t>(other_kind)](builder);
  }
  return std::move(builder.flows);
}

}  // namespace suvi
