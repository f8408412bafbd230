#pragma once

#include "base/counter.h"
#include "base/ids.h"

namespace suvi {

// Identifies the topology file that a switch's machine has last applied completely.
struct TopologyRevision {
  bool operator==(const TopologyRevision&) const = default;

  // Orders the files of one fabric.
  uint32_t generation = 0;
  // A hash of the file's content. Only a simulated switch has zero.
  uint32_t digest : 31 = 0;
  // A later `apply` has begun, so the switch may have, gain or lose links of another file.
  uint32_t is_changing : 1 = 0;
};

// Where a switch runs, and the generation of the file that moved it there. Of two instances of one
// switch, that with the lower generation is fenced.
struct alignas(uint64_t) Placement {
  bool operator==(const Placement&) const = default;

  // Zero if the switch has never moved.
  uint32_t generation = 0;
  MachineAddress address = 0;
};

// A switch's revision, which changes without a new process.
//
// A file without a number gets one from `apply`, which a machine that starts later cannot know. So
// each switch adopts the highest generation with which any other runs the same digest.
class SharedRevision {
 public:
  [[nodiscard]] TopologyRevision Get() const {
    TopologyRevision revision = configured_.Get();
    if (const TopologyRevision adopted = adopted_.Get(); adopted.digest == revision.digest) {
      revision.generation = std::max(revision.generation, adopted.generation);
    }
    return revision;
  }
  // Only for tools.
  void Configure(TopologyRevision revision) { configured_.Set(revision); }
  // Only for the switch.
  void AdoptGeneration(TopologyRevision other) {
    const TopologyRevision own = Get();
    if (other.digest == own.digest && other.generation > own.generation) adopted_.Set(other);
  }

 private:
  SharedValue<TopologyRevision> configured_;
  SharedValue<TopologyRevision> adopted_;
};

}  // namespace suvi
