// Compares the wires' last send times with the surviving graph. A wire is invalid for a rack while
// its sender has a path to that rack, and its next hop is dead or has none that avoids the sender.
#pragma once

#include <map>
#include <vector>

#include "lab/check/watched_fabric.h"

namespace suvi {

class Separation;

class FailoverMonitor {
 public:
  explicit FailoverMonitor(const WatchedFabric& fabric) : fabric_(fabric) {}

  // Call this after each change of `state`. The change is known not to have happened before
  // `earliest_time`, so later sends are not held against a wire that it made valid.
  void Update(const FabricState& state, Duration earliest_time, Duration now);
  // Records the sends so far, which later valid ones would overwrite.
  void Poll();
  std::vector<FailoverRecord> Finish(Duration now);

 private:
  struct InvalidWire {
    // Indexed by RackId; kNoTime while the wire is valid for the rack.
    std::vector<Duration> since;
    // The switches that the hop reaches; zero if it is dead.
    size_t reach = 0;
    std::optional<uint64_t> polled_packet_count;
    // For each distinct `since`, the latest send at each poll.
    std::vector<FailoverRecord> sends;
  };

  // Fills `is_invalid_` for `wire`, and returns its InvalidWire::reach.
  size_t FindInvalidRacks(const FabricState& state, const Separation& separation, WireIndex wire);
  void UpdateWire(WireIndex wire, InvalidWire& entry, size_t reach, Duration earliest_time,
                  Duration now);
  void ReadSends(WireIndex wire, InvalidWire& entry);
  // Moves the sends of the racks for which `is_closed` holds to `records_`.
  template <typename Predicate>
  void CloseRacks(InvalidWire& entry, Predicate is_closed, Duration until);

  const WatchedFabric& fabric_;
  std::map<WireIndex, InvalidWire> invalid_wires_;
  std::vector<uint8_t> is_invalid_;  // Indexed by RackId.
  std::vector<FailoverRecord> records_;
};

}  // namespace suvi
