// Building blocks for state that one process writes and others read without a lock. All of them
// are valid when their memory is zero.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

namespace suvi {

// A value with one writer at a time and any number of readers. A copy is a snapshot.
template <typename T>
class SharedValue {
 public:
  SharedValue() = default;
  SharedValue(const SharedValue& other) : value_(other.Get()) {}
  SharedValue& operator=(const SharedValue& other) {
    if (this != &other) Set(other.Get());
    return *this;
  }
  ~SharedValue() = default;

  [[nodiscard]] T Get() const { return value_.load(std::memory_order_acquire); }
  void Set(T value) { value_.store(value, std::memory_order_release); }
  void Add(T amount = 1) { Set(Get() + amount); }

 private:
  static_assert(std::atomic<T>::is_always_lock_free);
  std::atomic<T> value_{};
};

using Counter = SharedValue<uint64_t>;

// Specialized for each enum as an array of the enumerators' names, in order.
template <typename Enum>
inline constexpr std::array<std::string_view, 0> kEnumNames{};

template <typename Enum>
constexpr std::string_view GetName(Enum value) {
  return kEnumNames<Enum>[static_cast<size_t>(value)];
}

// One counter for each enumerator of Reason.
template <typename Reason>
struct ReasonCounters {
  Counter& operator[](Reason reason) { return counters[static_cast<size_t>(reason)]; }
  const Counter& operator[](Reason reason) const { return counters[static_cast<size_t>(reason)]; }

  [[nodiscard]] uint64_t GetTotal() const {
    uint64_t total = 0;
    for (const Counter& counter : counters) total += counter.Get();
    return total;
  }

  std::array<Counter, kEnumNames<Reason>.size()> counters;
};

// Keeps the newest kCapacity entries of an append-only log.
template <typename Entry, size_t kCapacity>
class SharedRing {
 public:
  void Append(const Entry& entry) {
    // A reader that sees any of the new entry must also see the count that invalidates the old one.
    std::atomic_thread_fence(std::memory_order_release);
    entries_[count_.Get() % kCapacity] = entry;
    count_.Add();
  }

  // For a copy of another ring. The skipped entries keep what their slots have.
  void SkipEntries(uint64_t count) { count_.Add(count); }

  [[nodiscard]] uint64_t count() const { return count_.Get(); }
  // For the writer only, in no particular order.
  [[nodiscard]] std::span<Entry> entries() {
    return std::span(entries_).first(std::min<uint64_t>(count(), kCapacity));
  }

  // Returns the entry `index`, unless it has been overwritten.
  [[nodiscard]] std::optional<Entry> Find(uint64_t index) const {
    if (index >= count()) return std::nullopt;
    const Entry entry = entries_[index % kCapacity];
    std::atomic_thread_fence(std::memory_order_acquire);
    return count() - index < kCapacity ? std::optional(entry) : std::nullopt;
  }

  // Calls `visit` for each intact entry from index `cursor` on, and returns the next cursor.
  template <typename Visitor>
  uint64_t ReadFrom(uint64_t cursor, Visitor visit) const {
    const uint64_t end = count();
    if (end - cursor > kCapacity) cursor = end - kCapacity;
    for (; cursor < end; ++cursor) {
      if (const std::optional<Entry> entry = Find(cursor)) visit(*entry);
    }
    return end;
  }

 private:
  Counter count_;
  std::array<Entry, kCapacity> entries_;
};

}  // namespace suvi
