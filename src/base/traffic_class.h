// Traffic classes, and the one rule by which every link and port chooses among them.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <string_view>

namespace suvi {

// An index. A lower one has priority.
using TrafficClass = uint8_t;
inline constexpr TrafficClass kControlClass = 0;
inline constexpr TrafficClass kTrainingClass = 1;
inline constexpr TrafficClass kDefaultClass = 2;
inline constexpr TrafficClass kBulkClass = 3;
inline constexpr size_t kTrafficClassCount = 4;

template <typename T>
using PerClass = std::array<T, kTrafficClassCount>;

inline constexpr PerClass<std::string_view> kTrafficClassNames = {"control", "training", "default",
                                                                  "bulk"};

// The class of a DSCP value, unless the topology assigns another.
constexpr TrafficClass GetDefaultTrafficClass(uint8_t dscp) {
  switch (dscp) {
    case 46:  // EF
    case 40:  // CS5 to CS7
    case 48:
    case 56:
      return kControlClass;
    case 24:  // CS3, AF3x
    case 26:
    case 28:
    case 30:
    case 32:  // CS4, AF4x
    case 34:
    case 36:
    case 38:
      return kTrainingClass;
    case 1:  // LE
    case 8:  // CS1, AF1x
    case 10:
    case 12:
    case 14:
      return kBulkClass;
    default:
      return kDefaultClass;
  }
}

// Bit `i` stands for class `i`.
using ClassSet = uint8_t;
inline constexpr ClassSet kAllClasses = (1U << kTrafficClassCount) - 1;
constexpr ClassSet GetClassBit(TrafficClass traffic_class) { return 1U << traffic_class; }

// The percentage of the bytes that each class gets at least, while it has a backlog.
using MinimumShares = PerClass<uint8_t>;
inline constexpr MinimumShares kDefaultMinimumShares = {0, 25, 3, 2};

// Strict priority with minimum shares. A waiting class earns its share of every byte that is sent,
// and passes the higher classes once that amounts to kQuantum.
class ClassScheduler {
 public:
  // `waiting` must not be empty.
  [[nodiscard]] TrafficClass Select(ClassSet waiting) const {
    const ClassSet due = waiting & due_;
    return std::countr_zero(due != 0 ? due : waiting);
  }

  // Accounts for `size` bytes of class `sent`. `waiting` is the set that Select was given.
  void Charge(TrafficClass sent, size_t size, ClassSet waiting, const MinimumShares& shares) {
    if (waiting == GetClassBit(sent)) return;
    const auto byte_count = static_cast<int32_t>(size);
    int32_t& sent_credit = credits_[sent];
    // What a class sends by its priority incurs no debt.
    const int32_t floor = (due_ & GetClassBit(sent)) != 0 ? INT32_MIN : std::min(sent_credit, 0);
    sent_credit = std::max(floor, sent_credit - byte_count * kPercent);
    due_ = 0;
    for (TrafficClass index = 0; index < kTrafficClassCount; ++index) {
      if ((waiting & GetClassBit(index)) != 0) credits_[index] += byte_count * shares[index];
      if (credits_[index] >= kQuantum * kPercent) due_ |= GetClassBit(index);
    }
  }

 private:
  static constexpr int32_t kPercent = 100;
  // In bytes. A short burst of a higher class therefore meets no packet of a lower one.
  static constexpr int32_t kQuantum = 4096;

  // In hundredths of a byte.
  PerClass<int32_t> credits_ = {};
  ClassSet due_ = 0;
};

}  // namespace suvi
