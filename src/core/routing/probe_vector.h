// The layout of the vector that a switch advertises on a link. With R racks, rounded up to a
// multiple of 32, it has four sections:
//
//   loads         R / 2 bytes   4-bit index into kLoadLevels; even racks in the low bits
//   distances     R bytes       32 * suspicion + 16 - distance, so 0 is unreachable
//   capacities    2 R bytes     bit/s, as bits 15 to 30 of an IEEE 754 binary32
//   incarnations  4 R bytes     of the rack's ToR
//
// A probe numbers the blocks as if R were kMaxRackCount, so neighbors may differ in R.
#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "base/prefetch.h"
#include "core/link/link_state.h"
#include "core/wire/probe_record.h"

namespace suvi {

inline constexpr uint8_t kUnreachable = kMaxHopCount + 1;

// Finest between half load and full load, where the choice of a hop depends on it most.
inline constexpr std::array<float, 16> kLoadLevels = {
    0,     0.125F,  0.25F,  0.375F,  0.5F, 0.5625F, 0.625F, 0.6875F,
    0.75F, 0.8125F, 0.875F, 0.9375F, 1,    1.125F,  1.25F,  1.75F};

// Returns the index of the level nearest to `load`.
inline uint8_t QuantizeLoad(float load) {
  uint8_t level = 0;
  while (level + 1U < kLoadLevels.size() &&
         2 * load > kLoadLevels[level] + kLoadLevels[level + 1]) {
    ++level;
  }
  return level;
}

// Orders paths, best first.
struct PathRank {
  bool operator==(const PathRank&) const = default;

  // A degraded path ranks as one and a half links longer. That leaves it for a detour, but not for
  // one through the neighbors that send to it, which need it once their other paths are full.
  [[nodiscard]] int GetCost() const {
    if (distance >= kUnreachable) return INT32_MAX;
    if (suspicion == Suspicion::kDegraded) return 2 * distance + 3;
    // The second level of silence ranks as two and a half links. If it outranked any distance, a
    // stale route among slow switches would win until it had counted to kUnreachable. Higher
    // levels do, so that a dead link cannot hide a long detour.
    const Suspicion level = suspicion == Suspicion::kLongSilent ? Suspicion::kSilent : suspicion;
    return 2 * distance + 2 * kUnreachable * static_cast<int>(level) +
           5 * (static_cast<int>(suspicion) - static_cast<int>(level));
  }

  uint8_t distance = kUnreachable;
  Suspicion suspicion = Suspicion::kNone;
};

// No path yet, but the sender will offer one soon.
inline constexpr PathRank kPendingDetour{kUnreachable, Suspicion::kDegraded};
// No path, because a switch on the former one has restarted and may not have its sessions yet.
inline constexpr PathRank kPendingRestart{kUnreachable, Suspicion::kLossy};

// What a switch tells a neighbor about one rack, apart from the load.
struct Advertisement {
  bool operator==(const Advertisement&) const = default;
  [[nodiscard]] PathRank rank() const { return {distance, suspicion}; }

  uint8_t distance = kUnreachable;
  Suspicion suspicion = Suspicion::kNone;
  float capacity_bps = 0;
  Incarnation incarnation = 0;
};

class ProbeLayout {
 public:
  static constexpr size_t kRacksPerLoadBlock = 2 * kProbeBlockSize;

  explicit ProbeLayout(size_t rack_count)
      : slot_count_((rack_count + kRacksPerLoadBlock - 1) / kRacksPerLoadBlock *
                    kRacksPerLoadBlock) {}

  [[nodiscard]] size_t size() const { return GetIncarnationOffset(slot_count_); }
  [[nodiscard]] size_t load_block_count() const { return slot_count_ / kRacksPerLoadBlock; }

  [[nodiscard]] bool IsCapacityOffset(size_t offset) const {
    return offset >= GetCapacityOffset(0) && offset < GetIncarnationOffset(0);
  }

  // Returns the first rack and the number of racks that a block after the loads describes.
  [[nodiscard]] std::pair<size_t, size_t> GetRacksOfBlock(size_t block) const {
    const size_t offset = block * kProbeBlockSize;
    if (offset >= GetIncarnationOffset(0)) {
      return {(offset - GetIncarnationOffset(0)) / 4, kProbeBlockSize / 4};
    }
    if (offset >= GetCapacityOffset(0)) {
      return {(offset - GetCapacityOffset(0)) / 2, kProbeBlockSize / 2};
    }
    return {offset - GetDistanceOffset(0), kProbeBlockSize};
  }

  // Replaces the block indexes in a probe's `entries` by those of the wire.
  void EncodeBlockIndexes(MutableBytes entries) const {
    for (size_t offset = 0; offset < entries.size(); offset += kProbeEntrySize) {
      const size_t block = LoadInteger<uint16_t>(&entries[offset]);
      StoreInteger<uint16_t>(&entries[offset],
                             ConvertBlockIndex(block, ProbeLayout(kMaxRackCount)));
    }
  }
  // Returns UINT16_MAX for a block of racks that this layout does not have.
  [[nodiscard]] size_t DecodeBlockIndex(size_t wire_index) const {
    return ProbeLayout(kMaxRackCount).ConvertBlockIndex(wire_index, *this);
  }

  static uint8_t ReadLoadLevel(Bytes vector, RackId rack) {
    return (vector[rack / 2] >> (rack % 2 * 4)) & 0x0f;
  }

  static void PrefetchLoadLevel(Bytes vector, RackId rack) { PrefetchLine(&vector[rack / 2]); }

  [[nodiscard]] PathRank ReadRank(Bytes vector, RackId rack) const {
    const uint8_t field = vector[GetDistanceOffset(rack)];
    const auto closeness = std::min<uint8_t>(field % kSuspicionUnit, kUnreachable);
    return {static_cast<uint8_t>(kUnreachable - closeness),
            static_cast<Suspicion>(field / kSuspicionUnit)};
  }

  [[nodiscard]] Advertisement Read(Bytes vector, RackId rack) const {
    const uint32_t capacity = LoadInteger<uint16_t>(&vector[GetCapacityOffset(rack)]);
    const PathRank rank = ReadRank(vector, rack);
    return {rank.distance, rank.suspicion,
            std::bit_cast<float>(std::clamp(capacity, kMinCapacityCode, kMaxCapacityCode) << 15),
            LoadInteger<uint32_t>(&vector[GetIncarnationOffset(rack)])};
  }

  // Calls `write(offset, bytes)` for each field. An unreachable rack changes only its distance.
  template <typename Writer>
  void Write(RackId rack, const Advertisement& advertisement, Writer write) const {
    std::array<uint8_t, 4> field{};
    field[0] = kSuspicionUnit * static_cast<uint8_t>(advertisement.suspicion) + kUnreachable -
               advertisement.distance;
    write(GetDistanceOffset(rack), Bytes(field).first(1));
    if (advertisement.distance == kUnreachable) return;
    StoreInteger<uint16_t>(field.data(), std::bit_cast<uint32_t>(advertisement.capacity_bps) >> 15);
    write(GetCapacityOffset(rack), Bytes(field).first(2));
    StoreInteger<uint32_t>(field.data(), advertisement.incarnation);
    write(GetIncarnationOffset(rack), Bytes(field));
  }

 private:
  static constexpr uint8_t kSuspicionUnit = 32;
  // Whatever a neighbor sends, capacities stay positive and their sums finite.
  static constexpr uint32_t kMinCapacityCode = std::bit_cast<uint32_t>(1.0F) >> 15;
  static constexpr uint32_t kMaxCapacityCode = std::bit_cast<uint32_t>(1e18F) >> 15;

  // Returns the index in `other` of this layout's `block`, or UINT16_MAX if either lacks it.
  [[nodiscard]] uint16_t ConvertBlockIndex(size_t block, const ProbeLayout& other) const {
    size_t other_start = 0;
    // Each section is twice as long as the one before it.
    for (const size_t factor : {1, 2, 4, 8}) {
      const size_t count = factor * load_block_count();
      const size_t other_count = factor * other.load_block_count();
      if (block < count) return block < other_count ? other_start + block : UINT16_MAX;
      block -= count;
      other_start += other_count;
    }
    return UINT16_MAX;
  }

  [[nodiscard]] size_t GetDistanceOffset(size_t rack) const { return slot_count_ / 2 + rack; }
  [[nodiscard]] size_t GetCapacityOffset(size_t rack) const {
    return GetDistanceOffset(slot_count_) + 2 * rack;
  }
  [[nodiscard]] size_t GetIncarnationOffset(size_t rack) const {
    return GetCapacityOffset(slot_count_) + 4 * rack;
  }

  size_t slot_count_;
};

}  // namespace suvi
