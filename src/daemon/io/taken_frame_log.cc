#include "daemon/io/taken_frame_log.h"

#include <sys/mman.h>

#include <atomic>

#include "base/errors.h"
#include "base/system_time.h"
#include "core/wire/fragment.h"
#include "daemon/io/tap_steering.h"

namespace suvi {
namespace {

// The slot of a datagram that is forgotten keeps its class until Settle.
constexpr size_t kMaxOpenDatagramCount = 128;
// Linux's ipfrag_time, after which the receiver has discarded the datagram.
constexpr Duration kReassemblyTimeout = std::chrono::seconds(30);

template <typename Count>
Count LoadCount(Count& count) {
  return std::atomic_ref(count).load();
}

template <typename Count>
void StoreCount(Count& count, Count value) {
  std::atomic_ref(count).store(value, std::memory_order_release);
}

uint32_t LoadEnteredState(SteeringChoice& choice) {
  return LoadCount(choice.state) & ~SteeringChoice::kChoiceMask;
}

// XDP can add frames that the steering program has not counted.
void AddLeftFrames(SteeringChoice& choice, size_t frame_count) {
  const uint32_t increment = std::min<size_t>(frame_count << SteeringChoice::kCountShift,
                                              LoadEnteredState(choice) - choice.left_state);
  StoreCount(choice.left_state, choice.left_state + increment);
}

void AddCount(uint64_t& count, uint64_t increment, uint64_t& max_count) {
  count = std::min(count + increment, LoadCount(max_count));
}

// Repeats the count of the device's egress program.
int CountAnnouncements(Bytes frame, uint64_t& arp_source) {
  if (frame.size() < kEthernetHeaderSize) return 0;
  const uint64_t source = LoadInteger<uint32_t>(&frame[kSourceSuffixOffset]);
  const bool has_new_source =
      LoadInteger<uint16_t>(&frame[kEthernetHeaderSize - 2]) == kArpEtherType &&
      std::exchange(arp_source, source) != source;
  return static_cast<int>(has_new_source) +
         static_cast<int>(
             std::ranges::count(kBroadcastAddresses, LoadInteger<uint64_t>(frame.data()) >> 16));
}

void AddTakenCount(FrameCounterValue& value, size_t queue_index, size_t frame_count) {
  uint64_t& taken_count = value.taken_counts[queue_index];
  StoreCount(taken_count, std::min<uint64_t>(taken_count + frame_count,
                                             LoadCount(value.sent.entered_counts[queue_index])));
}

}  // namespace

TakenFrameLog::TakenFrameLog(const FileDescriptor& counter) {
  if (!counter.is_open()) return;
  constexpr size_t kSize = sizeof(FrameCounterValue);
  void* address = mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_SHARED, counter.get(), 0);
  CheckSystemCall(address == MAP_FAILED ? -1 : 0, "map the frame counter");
  value_.reset(static_cast<FrameCounterValue*>(address),
               [](FrameCounterValue* value) { munmap(value, kSize); });
}

void TakenFrameLog::AddRead(size_t queue_index, Bytes frame, size_t frame_count) {
  if (!value_) return;
  if (is_adopted()) {
    AddCount(value_->read_packet_count, 1, value_->passed_packet_count);
    AddCount(value_->read_announcement_count, CountAnnouncements(frame, value_->read_arp_source),
             value_->offered_announcement_count);
  } else if (queue_index == kDiscardQueue) {
    AddTakenCount(*value_, queue_index, frame_count);
  } else if (queue_index == kUnpausedQueue) {
    if (const std::optional<size_t> index = GetSourceSlotIndex(frame)) {
      AddLeftFrames(value_->source_slots[*index], frame_count);
    }
  } else if (const std::optional<size_t> index = GetFlowSlotIndex(frame)) {
    LeaveFlowSlot(*index, queue_index, frame, frame_count);
  }
}

// Later fragments have no ports, and count in another slot. So the first stands for them until the
// last is read, or a flow that shares its slot could change the class in between.
void TakenFrameLog::LeaveFlowSlot(size_t slot_index, size_t queue_index, Bytes frame,
                                  size_t frame_count) {
  if (const std::optional<IpPacket> packet = ParseIpFrame(frame); packet && packet->is_fragment()) {
    const FragmentInfo fragment(*packet);
    if (fragment.is_first && !fragment.is_last) {
      if (open_datagrams_.size() == kMaxOpenDatagramCount)
        open_datagrams_.erase(open_datagrams_.begin());
      return open_datagrams_.push_back({fragment.datagram_hash, queue_index, slot_index,
                                        GetMonotonicTime() + kReassemblyTimeout});
    }
    const auto datagram = std::ranges::find_if(open_datagrams_, [&](const OpenDatagram& other) {
      return other.hash == fragment.datagram_hash && other.queue_index == queue_index;
    });
    if (fragment.is_last && datagram != open_datagrams_.end()) {
      AddLeftFrames(value_->flow_slots[datagram->slot_index], 1);
      open_datagrams_.erase(datagram);
    }
  }
  AddLeftFrames(value_->flow_slots[slot_index], frame_count);
}

// Two classes share a queue only if they have taken it at the same instant.
SteeringChoice* TakenFrameLog::FindGroup(size_t queue_index, Bytes frame) const {
  if (queue_index == kUnpausedQueue) return nullptr;
  const std::optional<size_t> index = GetGroupIndex(frame);
  if (!index) return nullptr;
  const size_t choice = queue_index ^ GetInitialQueue(IsTcpQueue(queue_index));
  SteeringChoice* found_group = nullptr;
  for (SteeringChoice& group : value_->groups[*index]) {
    const uint32_t state = LoadCount(group.state);
    if ((state & SteeringChoice::kChoiceMask) != choice ||
        (state & ~SteeringChoice::kChoiceMask) == group.left_state) {
      continue;
    }
    if (std::exchange(found_group, &group) != nullptr) return nullptr;
  }
  return found_group;
}

void TakenFrameLog::AddTaken(size_t queue_index, Bytes frame, size_t frame_count) {
  if (!value_) return;
  frame_count_ = frame_count;
  queue_index_ = queue_index;
  group_ = FindGroup(queue_index, frame);
}

void TakenFrameLog::Flush() {
  if (frame_count_ == 0) return;
  AddTakenCount(*value_, queue_index_, frame_count_);
  if (group_ != nullptr) AddLeftFrames(*group_, frame_count_);
  frame_count_ = 0;
}

bool TakenFrameLog::Settle(const SentFrameCounts& counts, bool is_synchronized) {
  if (!value_) return true;
  if (!is_synchronized &&
      !std::ranges::equal(value_->taken_counts, counts.entered_counts, std::greater_equal())) {
    return false;
  }
  for (size_t index = 0; index < kTapQueueCount; ++index) {
    uint64_t& taken_count = value_->taken_counts[index];
    StoreCount(taken_count, std::max(taken_count, counts.entered_counts[index]));
  }
  value_->passed_frame_count = 0;
  const uint64_t entered_count = counts.GetEnteredCount();
  if (is_adopted()) {
    // The filter counts a packet's frames first.
    const uint64_t passed_count = LoadCount(value_->passed_packet_count);
    if (CountPendingFrames(0) == 0) value_->read_packet_count = passed_count;
    value_->read_announcement_count = LoadCount(value_->offered_announcement_count);
    value_->unentered_count = counts.offered_count - std::min(counts.offered_count, entered_count);
    return true;
  }
  if (entered_count == settled_count_) return true;
  std::erase_if(open_datagrams_, [now = GetMonotonicTime()](const OpenDatagram& datagram) {
    return datagram.expiry_time <= now;
  });
  // A state covers only frames of `counts` if no other had begun when it was read.
  const auto settle_choice = [&](SteeringChoice& choice) {
    const uint32_t state = LoadEnteredState(choice);
    const auto is_in_slot = [&](const OpenDatagram& datagram) {
      return &value_->flow_slots[datagram.slot_index] == &choice;
    };
    if (state == choice.left_state || std::ranges::any_of(open_datagrams_, is_in_slot)) return true;
    if (LoadCount(value_->begun_count) != entered_count) return false;
    StoreCount(choice.left_state, state);
    return true;
  };
  const auto settle_groups = [&](PerClass<SteeringChoice>& groups) {
    return std::ranges::all_of(groups, settle_choice);
  };
  if (std::ranges::all_of(value_->groups, settle_groups) &&
      std::ranges::all_of(value_->flow_slots, settle_choice) &&
      std::ranges::all_of(value_->source_slots, settle_choice)) {
    settled_count_ = entered_count;
  }
  return true;
}

bool TakenFrameLog::IsPausable(Bytes frame) const {
  const std::optional<size_t> index = GetFlowSlotIndex(frame);
  return index && LoadCount(value_->pausable_positions[*index]) > value_->read_packet_count;
}

bool TakenFrameLog::HasUnreadAnnouncement() const {
  return is_adopted() &&
         LoadCount(value_->offered_announcement_count) > value_->read_announcement_count;
}

TakenFrameLog::SourceAge TakenFrameLog::CheckSource(Bytes frame, size_t frame_count) {
  if (!value_ || frame.size() < kEthernetHeaderSize) return SourceAge::kUnknown;
  const uint64_t source = LoadInteger<uint32_t>(&frame[kSourceSuffixOffset]);
  if (source == value_->announced_source) return SourceAge::kUnknown;
  const auto ether_type = LoadInteger<uint16_t>(&frame[kEthernetHeaderSize - 2]);
  if (ether_type != kArpEtherType && (ether_type != kIpv6EtherType || PacketFields::Read(frame))) {
    const uint64_t count = value_->passed_frame_count;
    if (count == 0) return SourceAge::kUnknown;
    value_->passed_frame_count -= std::min<uint64_t>(count, frame_count);
    return SourceAge::kFormer;
  }
  // A frame that enters the ring meanwhile counts twice, which is safe.
  uint64_t count = 0;
  if (is_adopted()) {
    const uint64_t left_count = LoadCount(value_->sent.entered_counts[0]) + value_->unentered_count;
    count = std::max(LoadCount(value_->sent.offered_count), left_count) - left_count;
  }
  for (size_t index = 0; index < kTapQueueCount; ++index) count += CountPendingFrames(index);
  // The frame itself is pending too.
  value_->passed_frame_count = count - std::min<uint64_t>(count, frame_count);
  value_->announced_source = source;
  return SourceAge::kNew;
}

uint64_t TakenFrameLog::CountPendingFrames(size_t queue_index) const {
  if (!value_) return 0;
  return LoadCount(value_->sent.entered_counts[queue_index]) - value_->taken_counts[queue_index];
}

bool TakenFrameLog::HasPendingFrames() const {
  for (size_t index = 0; index < kTapQueueCount; ++index) {
    if (CountPendingFrames(index) > 0) return true;
  }
  return false;
}

}  // namespace suvi
