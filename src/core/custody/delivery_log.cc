#include "core/custody/delivery_log.h"

#include "base/errors.h"
#include "base/prefetch.h"
#include "core/custody/custody_checksum.h"
#include "core/wire/ip_packet.h"

namespace suvi {
namespace {

constexpr uint64_t kBlockSize = 64;

uint64_t GetBlockStart(uint64_t sequence) { return sequence - sequence % kBlockSize; }

EgressChannelKey GetChannelKey(HostPortIndex port, const FrameEntry& frame) {
  return {frame.source_rack, port, static_cast<TrafficClass>(frame.traffic_class)};
}

bool IsSuccessor(const FrameEntry& next, const FrameEntry& frame) {
  return next.source_rack == frame.source_rack && next.traffic_class == frame.traffic_class &&
         next.replaced_owner == frame.replaced_owner &&
         next.cumulative + next.distance == frame.cumulative + frame.distance + 1;
}

}  // namespace

DeliveryLog::DeliveryLog(Custody& custody, SwitchCounters& counters)
    : custody_(custody),
      transaction_(custody.transaction()),
      counters_(counters),
      port_count_(custody.header().identity.host_port_count),
      channels_(custody.header().identity.rack_count * port_count_) {
  const std::vector<Slot> slots = std::move(custody.recovered_contents().delivery_slots);
  for (const Slot slot : slots) {
    DeliveryRecord* record = GetRecord(slot);
    if (record->bits != 0) continue;
    const Window window{.record = record};
    if (record->is_replaced) {
      replaced_windows_[{&GetChannel(record->key()), record->owner}] = window;
    } else {
      GetChannel(record->key()) = window;
      ++channel_count_;
    }
  }
  for (const Slot slot : slots) {
    const DeliveryRecord* record = GetRecord(slot);
    if (record->bits == 0) continue;
    if (Window* window = FindWindow(record->key(), record->owner)) {
      blocks_.emplace(BlockKey{window->record, record->sequence}, slot);
      ++window->block_count;
    } else {
      EraseBlock(slot);
    }
  }
  if (!Reserve(0)) throw OperationError(Custody::kNoSpaceMessage);
}

DeliveryLog::Window* DeliveryLog::FindWindow(EgressChannelKey key, Incarnation owner) {
  Window& current = GetChannel(key);
  if (current.record != nullptr && current.record->owner == owner) return &current;
  const auto replaced = replaced_windows_.find({&current, owner});
  return replaced == replaced_windows_.end() ? nullptr : &replaced->second;
}

bool DeliveryLog::ReserveWindow(EgressChannelKey key, Incarnation owner, size_t packet_count) {
  const bool has_slot = GetChannel(key).record == nullptr ? channel_count_ < channels_.size()
                                                          : FindWindow(key, owner) != nullptr;
  return has_slot || Reserve(packet_count + 1);
}

// Leaves the transaction open, and `current` with the window of `owner` or without a record.
void DeliveryLog::ReplaceWindow(Window& current, Incarnation owner) {
  DeliveryRecord record = *current.record;
  record.is_replaced = 1;
  transaction_.Write(current.record, record);
  replaced_windows_[{&current, record.owner}] = current;
  const auto returning = replaced_windows_.extract({&current, owner});
  current = returning.empty() ? Window() : returning.mapped();
}

uint64_t DeliveryLog::SetOwner(EgressChannelKey key, Incarnation owner, uint64_t base) {
  Window& window = GetChannel(key);
  if (window.record == nullptr) {
    ++channel_count_;
  } else if (window.record->owner != owner) {
    ReplaceWindow(window, owner);
  }
  uint64_t cumulative = base;
  if (window.record == nullptr) {
    window = {.record = GetRecord(custody_.slots().Allocate(kDeliverySizeClass))};
  } else {
    cumulative = SkipResolved(window, std::max(base, window.record->GetWritableBegin()));
  }
  transaction_.Write(window.record, DeliveryRecord{.sequence = cumulative,
                                                   .owner = owner,
                                                   .source_rack = key.source_rack,
                                                   .port = key.port,
                                                   .traffic_class = key.traffic_class});
  transaction_.Commit();
  EraseBlocksBelow(window, cumulative);
  return cumulative;
}

void DeliveryLog::Seal(EgressChannelKey key, uint64_t cumulative) {
  Window& window = GetChannel(key);
  DeliveryRecord record = *window.record;
  record.sequence = std::max(record.sequence, cumulative);
  record.is_sealed = 1;
  transaction_.Write(window.record, record);
  transaction_.Commit();
  EraseBlocksBelow(window, record.sequence);
}

void DeliveryLog::ResolveInWindow(Window& window, uint64_t cumulative, uint64_t sequence) {
  DeliveryRecord record = *window.record;
  record.sequence = std::max(record.sequence, cumulative);
  if (sequence == record.sequence) {
    record.sequence = window.block_count == 0 ? sequence + 1 : SkipResolved(window, sequence + 1);
  } else if (sequence > record.sequence) {
    SetBit(window, sequence);
  }
  if (record.sequence != window.record->sequence) transaction_.Write(window.record, record);
  transaction_.Commit();
  if (window.block_count > 0) EraseBlocksBelow(window, record.sequence);
}

void DeliveryLog::SetBit(Window& window, uint64_t sequence) {
  const auto [block, is_new] = blocks_.try_emplace({window.record, GetBlockStart(sequence)});
  if (is_new) {
    block->second = custody_.slots().Allocate(kDeliverySizeClass);
    ++window.block_count;
  }
  DeliveryRecord record = *window.record;
  record.sequence = GetBlockStart(sequence);
  record.bits = GetRecord(block->second)->bits | uint64_t{1} << sequence % kBlockSize;
  transaction_.Write(GetRecord(block->second), record);
}

uint64_t DeliveryLog::SkipResolved(const Window& window, uint64_t sequence) const {
  while (true) {
    const uint64_t start = GetBlockStart(sequence);
    const auto block = blocks_.find({window.record, start});
    if (block == blocks_.end()) return sequence;
    sequence += std::countr_one(GetRecord(block->second)->bits >> sequence % kBlockSize);
    if (sequence < start + kBlockSize) return sequence;
  }
}

void DeliveryLog::EraseBlocksBelow(Window& window, uint64_t end) {
  auto block = blocks_.lower_bound({window.record, 0});
  for (uint32_t& count = window.block_count; count > 0; --count) {
    if (block->first.second + std::bit_width(GetRecord(block->second)->bits) > end) return;
    EraseBlock(block->second);
    block = blocks_.erase(block);
  }
}

void DeliveryLog::EraseBlock(Slot slot) {
  transaction_.Erase(GetRecord(slot));
  transaction_.Commit();
  custody_.slots().Free(slot);
}

uint64_t DeliveryLog::GetCountedFrameCount(HostPortIndex port) const {
  return counters_.host_ports[port].tx_frames.Get() + counters_.in_doubt.Get();
}

void DeliveryLog::StoreWriteSummary(HostPortIndex port, std::span<const FrameEntry> frames) {
  HostWriteSummary& summary = counters_.last_host_write;
  static_assert(std::tuple_size_v<decltype(summary.frames)> == WriteProgress::kMaxFrameCount);
  // From here on, the previous write's progress no longer matches.
  summary.commit_count = transaction_.number();
  std::atomic_signal_fence(std::memory_order_seq_cst);
  summary.counted_frame_count = GetCountedFrameCount(port);
  summary.port = port;
  summary.frame_count = frames.size();
  std::ranges::transform(frames, summary.frames.begin(), [](const FrameEntry& frame) {
    return HostWriteSummary::Frame{frame.size, static_cast<uint8_t>(frame.packet_count),
                                   static_cast<uint8_t>(frame.traffic_class)};
  });
}

void DeliveryLog::BeginWrite(HostPortIndex port, std::span<const FrameEntry> frames) {
  std::ranges::copy(frames, custody_.header().frames.begin());
  StoreWriteSummary(port, frames);
  transaction_.Write(
      &custody_.header().write,
      WriteRecord{transaction_.number(), HashStoredBytes(frames.data(), frames.size_bytes()),
                  frames.size(), port});
  transaction_.Commit();
  for (const FrameEntry& frame : frames) {
    if (frame.cumulative != 0) PrefetchLine(GetChannel(GetChannelKey(port, frame)).record);
  }
}

void DeliveryLog::FinishWrite(HostPortIndex port, std::span<const FrameEntry> frames,
                              size_t in_doubt_count) {
  for (size_t index = 0; index < frames.size();) {
    FrameEntry frame = frames[index++];
    if (frame.cumulative == 0) continue;
    // Consecutive sequences from a channel's cumulative one on take a single commit.
    for (; index < frames.size() && frame.distance == 0 && IsSuccessor(frames[index], frame);
         ++index) {
      ++frame.cumulative;
    }
    Window* window = &GetChannel(GetChannelKey(port, frame));
    if (frame.replaced_owner != 0) window = &replaced_windows_.at({window, frame.replaced_owner});
    ResolveInWindow(*window, frame.cumulative, frame.cumulative + frame.distance);
  }
  const auto count_packets = [](std::span<const FrameEntry> entries) {
    size_t count = 0;
    for (const FrameEntry& entry : entries) count += entry.packet_count;
    return count;
  };
  const std::span<const FrameEntry> written = frames.first(frames.size() - in_doubt_count);
  size_t frame_count = 0;
  size_t stream_size = 0;
  PerClass<size_t> packet_counts{};
  PerClass<size_t> stream_sizes{};
  for (const FrameEntry& frame : written) {
    stream_size += frame.size;
    if (frame.packet_count == 0) {
      ++frame_count;
      continue;
    }
    packet_counts[frame.traffic_class] += frame.packet_count;
    stream_sizes[frame.traffic_class] += frame.size;
  }
  size_t packet_count = 0;
  for (size_t index = 0; index < kTrafficClassCount; ++index) {
    const size_t count = packet_counts[index];
    if (count == 0) continue;
    packet_count += count;
    HostClassCounters::Direction& received = counters_.host_classes[port][index].received;
    transaction_.Count(received.packets, count);
    transaction_.Count(received.bytes,
                       stream_sizes[index] - count * (kLengthPrefixSize + kEthernetHeaderSize));
  }
  frame_count += packet_count;
  transaction_.Count(counters_.delivered, packet_count);
  transaction_.Count(counters_.host_ports[port].delivered, packet_count);
  if (in_doubt_count > 0) {
    transaction_.Count(counters_.in_doubt, count_packets(frames.last(in_doubt_count)));
  }
  transaction_.Count(counters_.host_ports[port].tx_frames, frame_count);
  transaction_.Count(counters_.host_ports[port].tx_bytes,
                     stream_size - frame_count * kLengthPrefixSize);
  transaction_.Erase(&custody_.header().write);
  transaction_.Commit();
}

void DeliveryLog::FinishInterruptedWrite(const WriteProgress& progress) {
  const WriteRecord write = custody_.header().write;
  const HostWriteSummary& summary = counters_.last_host_write;
  if (write.frame_count > 0) {
    const bool has_begun = progress.commit_count == write.commit_count;
    ApplyProgress(write.port,
                  std::span(custody_.header().frames).first(has_begun ? write.frame_count : 0),
                  progress);
  } else if (progress.commit_count == summary.commit_count && summary.frame_count > 0 &&
             summary.counted_frame_count == GetCountedFrameCount(summary.port)) {
    // The sequences are lost with the memory, and only the counters remain to be updated.
    std::vector<FrameEntry> frames;
    for (const auto [size, packet_count, traffic_class] :
         std::span(summary.frames).first(summary.frame_count)) {
      frames.push_back(
          {.packet_count = packet_count, .traffic_class = traffic_class, .size = size});
    }
    ApplyProgress(summary.port, frames, progress);
  }
}

void DeliveryLog::ApplyProgress(HostPortIndex port, std::span<const FrameEntry> listed_frames,
                                const WriteProgress& progress) {
  std::vector<FrameEntry> frames;
  std::vector<FrameEntry> frames_in_doubt;
  for (size_t index = 0, end = 0; index < listed_frames.size(); ++index) {
    const FrameEntry& frame = listed_frames[index];
    end += frame.size;
    const bool is_cut_run = frame.packet_count > 1 && end - frame.size < progress.written_size;
    if (end <= progress.written_size || progress.finished_frames[index]) {
      frames.push_back(frame);
    } else if (progress.started_frames[index] || is_cut_run) {
      frames_in_doubt.push_back(frame);
    }
  }
  frames.insert(frames.end(), frames_in_doubt.begin(), frames_in_doubt.end());
  FinishWrite(port, frames, frames_in_doubt.size());
}

std::vector<DeliveryRecord> DeliveryLog::ListRecords() const {
  std::vector<DeliveryRecord> records;
  channels_.ForEachElement([&](const Window& window) {
    if (window.record != nullptr) records.push_back(*window.record);
  });
  for (const auto& [key, window] : replaced_windows_) records.push_back(*window.record);
  for (const auto& [key, slot] : blocks_) records.push_back(*GetRecord(slot));
  return records;
}

std::vector<uint64_t> DeliveryLog::ListResolved(EgressChannelKey key) {
  const Window& window = GetChannel(key);
  std::vector<uint64_t> sequences;
  auto block = blocks_.lower_bound({window.record, 0});
  for (size_t count = window.block_count; count > 0; --count, ++block) {
    const DeliveryRecord& record = *GetRecord(block->second);
    for (uint64_t bits = record.bits; bits != 0; bits &= bits - 1) {
      sequences.push_back(record.sequence + std::countr_zero(bits));
    }
  }
  return sequences;
}

}  // namespace suvi
