#pragma once

#include <cstring>
#include <utility>

#include "base/switch_counters.h"
#include "core/custody/custody_layout.h"

namespace suvi {

// The term of the digest for the record at `offset`. It is zero for an unused record.
uint64_t HashRecord(const uint8_t* memory, size_t offset);

template <typename Record>
Record LoadRecord(const void* address) {
  Record record;
  std::memcpy(&record, address, sizeof record);
  return record;
}

// Changes records in custody memory and the switch's counters atomically, even if the process is
// killed at any instruction.
//
// Each change first saves the former contents in an undo log. The commit is one store, to
// SwitchCounters::commits, which lies outside the memory. It publishes the counters' new values and
// a digest: the sum of the hashes of all records, which a change updates in constant time (AdHash;
// Bellare and Micciancio, 1997). So a record that is altered, missing or outdated shows.
//
// A killed process's stores all reach the memory, so only the compiler can reorder them.
class Transaction {
 public:
  Transaction(CustodyMemory& memory, SwitchCounters& counters)
      : memory_(memory), base_(memory.bytes().data()), counters_(counters) {}

  // Call one of these first. The first undoes an interrupted transaction, and throws CustodyError
  // if it cannot. The second needs memory that is all zero.
  void RollBack();
  void StartEmpty();

  // The commit count after this transaction.
  [[nodiscard]] uint64_t number() const { return number_; }
  [[nodiscard]] uint64_t digest() const { return digest_; }

  template <typename Record>
  void Write(void* address, const Record& record) {
    static_assert(sizeof(Record) == sizeof(RawRecord) &&
                  std::has_unique_object_representations_v<Record>);
    WriteRecord(static_cast<uint8_t*>(address), &record);
  }
  void Erase(void* address) { Write(address, RawRecord{}); }
  // Call before changing sizeof(RawRecord) bytes that a record's checksum covers.
  void SaveBytes(const uint8_t* address);
  // The counter increases at the commit. At most once for each counter.
  void Count(Counter& counter, uint64_t amount = 1) {
    counters_.commits.entries[number_ % 2].updates.at(update_count_++) = {
        reinterpret_cast<uintptr_t>(&counter) - reinterpret_cast<uintptr_t>(&counters_),
        counter.Get() + amount};
  }
  // Also begins the next transaction.
  void Commit() {
    if (undo_count_ + update_count_ > 0) CommitChanges();
  }

 private:
  [[nodiscard]] UndoLog& undo_log() const {
    return reinterpret_cast<CustodyHeader*>(base_)->undo_log;
  }
  void WriteRecord(uint8_t* address, const void* record);
  void CommitChanges();
  void SetUndoCount(size_t count);
  // No store crosses this call.
  void OrderStores() const;

  CustodyMemory& memory_;
  uint8_t* base_;
  SwitchCounters& counters_;
  uint64_t number_ = counters_.commits.count.Get() + 1;
  uint64_t digest_ = 0;
  size_t undo_count_ = 0;
  size_t update_count_ = 0;
};

// Makes the chunk that holds `offset` accessible. Throws CustodyError if it cannot.
void OpenChunk(CustodyMemory& memory, size_t offset);

}  // namespace suvi
