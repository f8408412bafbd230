#include "core/custody/transaction.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace suvi {
namespace {

// A seed would double the instructions, so the offset is mixed into the first word.
uint64_t HashWords(RawRecord words, size_t offset) {
  if ((words[0] | words[1] | words[2] | words[3]) == 0) return 0;
  words[0] += offset * XXH_PRIME64_1;
  return XXH3_64bits(&words, sizeof words);
}

}  // namespace

uint64_t HashRecord(const uint8_t* memory, size_t offset) {
  return HashWords(LoadRecord<RawRecord>(memory + offset), offset);
}

void OpenChunk(CustodyMemory& memory, size_t offset) {
  if (offset / kChunkSize >= memory.bytes().size() / kChunkSize ||
      !memory.Reopen(offset - offset % kChunkSize)) {
    throw CustodyError("a chunk is missing");
  }
}

void Transaction::RollBack() {
  OpenChunk(memory_, 0);
  const uint64_t state = undo_log().state.Get();
  const uint64_t stored_number = state / (UndoLog::kCapacity + 1) + 1;
  if (stored_number == number_) {
    for (size_t index = state % (UndoLog::kCapacity + 1); index-- > 0;) {
      const auto& [offset, contents] = undo_log().entries[index];
      if (offset < sizeof(UndoLog) || offset % kChunkSize + sizeof contents > kChunkSize) {
        throw CustodyError("the undo log is damaged");
      }
      OpenChunk(memory_, offset);
      std::memcpy(base_ + offset, &contents, sizeof contents);
      OrderStores();
    }
  } else if (stored_number + 1 != number_) {
    throw CustodyError(state == 0 ? "it is missing" : "its commit count is not the switch's");
  }
  digest_ = counters_.commits.GetLastEntry().digest;
  SetUndoCount(0);
}

void Transaction::StartEmpty() {
  digest_ = 0;
  SetUndoCount(0);
}

inline void Transaction::OrderStores() const {
  std::atomic_signal_fence(std::memory_order_seq_cst);
  if (memory_.step_observer) [[unlikely]] {
    memory_.step_observer();
  }
}

inline void Transaction::SetUndoCount(size_t count) {
  undo_count_ = count;
  OrderStores();
  undo_log().state.Set((number_ - 1) * (UndoLog::kCapacity + 1) + count);
  OrderStores();
}

void Transaction::SaveBytes(const uint8_t* address) {
  undo_log().entries.at(undo_count_) = {static_cast<uint64_t>(address - base_),
                                        LoadRecord<RawRecord>(address)};
  SetUndoCount(undo_count_ + 1);
}

[[gnu::flatten]] void Transaction::WriteRecord(uint8_t* address, const void* record) {
  const auto words = LoadRecord<RawRecord>(record);
  digest_ += HashWords(words, address - base_) - HashRecord(base_, address - base_);
  SaveBytes(address);
  std::memcpy(address, &words, sizeof words);
}

void Transaction::CommitChanges() {
  CommitLog::Entry& entry = counters_.commits.entries[number_ % 2];
  entry.digest = digest_;
  entry.update_count = std::exchange(update_count_, 0);
  OrderStores();
  counters_.commits.count.Set(number_++);
  OrderStores();
  counters_.RedoLastCommit();
  SetUndoCount(0);
}

}  // namespace suvi
