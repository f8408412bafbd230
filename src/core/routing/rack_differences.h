#pragma once

#include <span>
#include <vector>

#include "core/routing/probe_exchange.h"
#include "core/routing/probe_vector.h"

namespace suvi {

// Finds the racks for which some neighbor advertises another delay or capacity than for the
// previous rack. It reads only the parts of the vectors that have changed.
class RackDifferences {
 public:
  explicit RackDifferences(ProbeLayout layout)
      : layout_(layout), words_(layout.word_count()), stale_words_(layout.word_count()) {}

  // As of the last Update.
  [[nodiscard]] bool IsDifferent(size_t rack) const {
    return (words_[rack / kRacksPerWord] >> rack % kRacksPerWord & 1) != 0;
  }

  // For a block of delays or capacities.
  void RecordChange(size_t block);
  void RecordChangeOfAll() { stale_words_.assign(stale_words_.size(), true); }
  void Update(std::span<const ProbeExchange> exchanges);

 private:
  [[nodiscard]] uint64_t CompareRacks(Bytes vector, size_t word) const;

  ProbeLayout layout_;
  std::vector<uint64_t> words_;
  std::vector<bool> stale_words_;
};

}  // namespace suvi
