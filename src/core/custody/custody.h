#pragma once

#include <string>

#include "core/config/switch_config.h"
#include "core/custody/slot_pool.h"

namespace suvi {

// The state of a ToR that outlives its process: the incarnation, the packets of the ingress
// channels, and the sequences that the egress channels have resolved; see docs/custody.md.
class Custody {
 public:
  static constexpr const char* kNoSpaceMessage = "no space is left for the ToR's stored state";

  // Recovers the state in `memory` if it is exactly that of the last commit in `counters`, and fits
  // `config`. Otherwise starts empty with `new_incarnation`, and counts the packets that were in
  // custody. Throws OperationError if the memory has no space for an empty state.
  Custody(const SwitchConfig& config, SwitchCounters& counters, CustodyMemory& memory,
          Incarnation new_incarnation, TimePoint now);

  // Throws OperationError if a handover of `state` to `config` would lose packets, or lack space.
  // It changes no contents, so the state's owner can go on.
  static void CheckHandover(const SwitchConfig& config, const InheritedState& state);

  [[nodiscard]] bool is_recovered() const { return is_recovered_; }
  // Why an earlier state was not recovered; empty if it was, or if there was none.
  [[nodiscard]] const std::string& discard_reason() const { return discard_reason_; }
  // The channels take their slots from here at the start.
  [[nodiscard]] CustodyContents& recovered_contents() { return contents_; }

  [[nodiscard]] CustodyHeader& header() const { return header_; }
  [[nodiscard]] Transaction& transaction() { return transaction_; }
  [[nodiscard]] SlotPool& slots() { return slots_; }

  // Whether AllocatePacketSlot has a slot for any packet of up to host_mtu bytes.
  [[nodiscard]] bool HasPacketSlot() const { return slots_.HasFreeSlot(full_size_class_); }
  // The same for a packet of `port`. The memory grows ahead of its use. Once it cannot, the spare
  // slots go to the ports with few packets, by a dynamic threshold (Choudhury and Hahne, 1998).
  [[nodiscard]] bool HasPacketSlotFor(HostPortIndex port) const {
    return !LacksSpareSlots() ||
           (HasPacketSlot() && counters_.host_ports[port].GetInCustody() <
                                   kThresholdFactor * slots_.GetFreeCount(full_size_class_));
  }
  // Whether it has one for any run. It may commit, so no transaction may be open.
  bool ReserveRunSlot();
  // Is a part of the open transaction.
  Slot AllocatePacketSlot(size_t ip_size);
  // For a packet of about `ip_size` bytes.
  void PrefetchNextSlot(size_t size_class, size_t ip_size) const;
  // As for SlotPool. It also restores HasPacketSlot after a failure to grow.
  void ReleaseUnusedMemory();

  // Prefetches what each transaction and each write to a host touch.
  void PrefetchCommitState() const;

  void CommitHost(HostPortIndex port, const HostRecord& record) {
    transaction_.Write(&header_.hosts[port], record);
    transaction_.Commit();
  }

 private:
  static constexpr size_t kThresholdFactor = 4;
  static constexpr size_t kSpareSlotDivisor = 16;

  // The free slots for full packets at which the memory grows.
  [[nodiscard]] size_t GetSpareSlotCount() const {
    return std::max(min_spare_slot_count_,
                    slots_.GetUsedCount(full_size_class_) / kSpareSlotDivisor);
  }
  [[nodiscard]] bool LacksSpareSlots() const {
    return !HasPacketSlot() || slots_.GetFreeCount(full_size_class_) <= GetSpareSlotCount();
  }
  void ReservePacketSlots();
  void Recover(const SwitchConfig& config);
  void VerifyChecksums() const;
  void StartEmpty();

  CustodyMemory& memory_;
  CustodyHeader& header_;
  const SwitchCounters& counters_;
  size_t full_size_class_;
  size_t min_spare_slot_count_ = kSlotsPerChunk[full_size_class_] / 4;
  Transaction transaction_;
  SlotPool slots_;
  bool is_recovered_ = false;
  std::string discard_reason_;
  CustodyContents contents_;
};

}  // namespace suvi
