// The hosts of ToRs that can have several instances, and the record of their packets.
#pragma once

#include <map>

#include "lab/campaign/choices.h"
#include "lab/campaign/test_frames.h"
#include "lab/sim/simulated_switch.h"
#include "management/topology/topology.h"

namespace suvi {

// Each instance of a ToR has hosts of its own, with the same addresses and 5-tuples. The object
// throws a Violation as soon as a packet arrives twice, damaged, at another host or out of order,
// or although the ToR of its sender or receiver knew, when it was sent, that the other was
// replaced.
class MoveHosts {
 public:
  // `topology` must outlive the object.
  MoveHosts(const Topology& topology, uint64_t seed) : topology_(topology), choices_(seed) {}

  [[nodiscard]] size_t sent_count() const { return packets_.size(); }
  [[nodiscard]] size_t CountReceivedPackets() const;

  // `move_generation` is that of the move that has started `tor`, or zero.
  void ConnectRack(SimulatedSwitch& tor, uint32_t move_generation);
  // From now on, `tor` must exchange no new packet with an instance of `rack` from before the move.
  void RecordKnownMove(const SimulatedSwitch& tor, RackId rack, uint32_t move_generation,
                       TimePoint now);
  // Each host of a ToR for which `may_send` holds sends a packet with `probability`. All read.
  void RunHosts(TimePoint now, double probability,
                const std::function<bool(const SimulatedSwitch&)>& may_send);

  // Describes a packet from `first_id` on that has not arrived, and for whose sender's ToR and
  // destination rack `is_required` holds; empty if there is none.
  [[nodiscard]] std::string FindMissingPacket(
      size_t first_id,
      const std::function<bool(const SimulatedSwitch&, RackId)>& is_required) const;
  // Throws a Violation unless each ToR that runs has counted its hosts' missing packets.
  void CheckCounters() const;

 private:
  struct Rack {
    SimulatedSwitch* tor = nullptr;
    uint32_t move_generation = 0;
    std::vector<std::shared_ptr<SimulatedConnection>> connections;
    // By the rack and the move's generation.
    std::map<std::pair<RackId, uint32_t>, TimePoint> known_move_times;
    // By the sender's index in racks_, its host and the receiver's: the id after the last packet's.
    std::map<std::tuple<size_t, HostIndex, HostIndex>, uint32_t> next_ids;
  };
  struct SentPacket {
    TestPacket packet;
    // Into racks_.
    size_t rack_index = 0;
    HostIndex source = 0;
    HostIndex destination = 0;
    TimePoint send_time;
    bool is_received = false;
  };

  [[nodiscard]] Bytes BuildFrame(const SentPacket& sent);
  void ReceiveFrame(Rack& rack, HostIndex host, Bytes frame);
  [[nodiscard]] std::string DescribePacket(const SentPacket& sent) const;

  const Topology& topology_;
  Choices choices_;
  std::vector<Rack> racks_;
  // By TestPacket::id.
  std::vector<SentPacket> packets_;
  std::vector<uint8_t> frame_;
};

}  // namespace suvi
