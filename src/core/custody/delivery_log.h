#pragma once

#include <map>
#include <memory_resource>

#include "base/class_table.h"
#include "base/prefetch.h"
#include "core/custody/custody.h"

namespace suvi {

// Stores which sequences each egress channel has resolved, so that no process of this incarnation
// writes a packet twice. It stores no packet: the ingress ToR keeps each until it is resolved.
//
// A channel has a window of sequences for its owner, and keeps that of each replaced owner: one can
// return if its ToR runs on two machines, and nothing proves that it will not.
//
// A write to a host is committed before it happens, as a list of frames. Applying its result is
// idempotent, so after a kill the next process does it with the same code, from WriteProgress.
class DeliveryLog {
 public:
  // Takes the recovered delivery records. Throws OperationError if there is no space for one record
  // for each rack and host port.
  DeliveryLog(Custody& custody, SwitchCounters& counters);

  // Makes sure that `packet_count` packets can be resolved ahead of their channels' cumulative
  // sequences. Returns false if the memory is exhausted. Other packets need no space.
  bool Reserve(size_t packet_count) {
    return custody_.slots().Reserve(kDeliverySizeClass, std::max(channels_.size(), channel_count_) +
                                                            replaced_windows_.size() +
                                                            blocks_.size() + packet_count);
  }
  // The same, with room for SetOwner(key, owner).
  bool ReserveWindow(EgressChannelKey key, Incarnation owner, size_t packet_count);

  void LoadBatchState() const { channels_.LoadChunkPointers(); }
  void PrefetchChannel(EgressChannelKey key) { PrefetchLine(&GetChannel(key)); }
  // Call some time after PrefetchChannel.
  void PrefetchRecord(EgressChannelKey key) { PrefetchLine(GetChannel(key).record); }

  // Makes the window of `owner` the current one, resolves all its sequences below `base` and those
  // that a seal covers, and returns its cumulative sequence.
  uint64_t SetOwner(EgressChannelKey key, Incarnation owner, uint64_t base);
  // Resolves all sequences below `cumulative`, and marks the channel until the next SetOwner.
  void Seal(EgressChannelKey key, uint64_t cumulative);
  // Resolves `sequence`, and all below `cumulative`.
  void Resolve(EgressChannelKey key, uint64_t cumulative, uint64_t sequence) {
    ResolveInWindow(GetChannel(key), cumulative, sequence);
  }
  // Returns the record without bits of a replaced `owner`.
  const DeliveryRecord& GetReplacedRecord(EgressChannelKey key, Incarnation owner) {
    return *replaced_windows_.at({&GetChannel(key), owner}).record;
  }

  void BeginWrite(HostPortIndex port, std::span<const FrameEntry> frames);
  // `frames` are the first of those from BeginWrite. The host has them, apart from the last
  // `in_doubt_count`, which it may have.
  void FinishWrite(HostPortIndex port, std::span<const FrameEntry> frames,
                   size_t in_doubt_count = 0);
  // Does nothing unless the previous process was killed between those two calls.
  void FinishInterruptedWrite(const WriteProgress& progress);

  // Those of the channels' owners without bits come first.
  [[nodiscard]] std::vector<DeliveryRecord> ListRecords() const;
  // The sequences of the channel's owner that were resolved out of order, ascending.
  [[nodiscard]] std::vector<uint64_t> ListResolved(EgressChannelKey key);

 private:
  struct Window {
    DeliveryRecord* record = nullptr;
    uint32_t block_count = 0;
  };

  // Window::record, and the first of the 64 sequences in one record.
  using BlockKey = std::pair<const DeliveryRecord*, uint64_t>;

  // Returns the window of the channel's owner.
  Window& GetChannel(EgressChannelKey key) {
    return channels_.GetElement(key.traffic_class, key.source_rack * port_count_ + key.port);
  }
  // Returns null if the channel has no window for `owner`.
  Window* FindWindow(EgressChannelKey key, Incarnation owner);
  void ReplaceWindow(Window& current, Incarnation owner);
  void ResolveInWindow(Window& window, uint64_t cumulative, uint64_t sequence);
  [[nodiscard]] DeliveryRecord* GetRecord(Slot slot) const {
    return reinterpret_cast<DeliveryRecord*>(custody_.slots().GetRecord(slot));
  }
  [[nodiscard]] uint64_t GetCountedFrameCount(HostPortIndex port) const;
  void StoreWriteSummary(HostPortIndex port, std::span<const FrameEntry> frames);
  void ApplyProgress(HostPortIndex port, std::span<const FrameEntry> listed_frames,
                     const WriteProgress& progress);
  void SetBit(Window& window, uint64_t sequence);
  // Returns the first sequence from `sequence` on whose bit is not set.
  [[nodiscard]] uint64_t SkipResolved(const Window& window, uint64_t sequence) const;
  void EraseBlocksBelow(Window& window, uint64_t end);
  void EraseBlock(Slot slot);

  Custody& custody_;
  Transaction& transaction_;
  SwitchCounters& counters_;
  size_t port_count_;
  ClassTable<Window> channels_;
  // Those with a record.
  size_t channel_count_ = 0;
  // By element of channels_ and owner.
  std::map<std::pair<const Window*, Incarnation>, Window> replaced_windows_;
  std::pmr::unsynchronized_pool_resource block_memory_;
  std::pmr::map<BlockKey, Slot> blocks_{&block_memory_};
};

}  // namespace suvi
