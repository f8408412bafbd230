#include "core/routing/rack_differences.h"

namespace suvi {

void RackDifferences::RecordChange(size_t block) {
  const size_t offset = block * kProbeBlockSize;
  const size_t rack = offset < layout_.GetCapacityOffset(0)
                          ? offset - layout_.GetDelayOffset(0)
                          : (offset - layout_.GetCapacityOffset(0)) / sizeof(uint16_t);
  stale_words_[rack / kRacksPerWord] = true;
  // It has the successor of this word's last rack.
  stale_words_[std::min(rack / kRacksPerWord + 1, stale_words_.size() - 1)] = true;
}

void RackDifferences::Update(std::span<const ProbeExchange> exchanges) {
  for (size_t word = 0; word < words_.size(); ++word) {
    if (!stale_words_[word]) continue;
    stale_words_[word] = false;
    words_[word] = 0;
    for (const ProbeExchange& exchange : exchanges)
      words_[word] |= CompareRacks(exchange.received(), word);
  }
}

uint64_t RackDifferences::CompareRacks(Bytes vector, size_t word) const {
  // The word's racks, and the one before them.
  const size_t first_rack = std::max<size_t>(word * kRacksPerWord, 1) - 1;
  const size_t end_rack = (word + 1) * kRacksPerWord;
  const auto is_constant = [&](size_t begin, size_t end, size_t stride) {
    return begin >= vector.size() ||
           (end <= vector.size() &&
            std::memcmp(&vector[begin], &vector[begin + stride], end - begin - stride) == 0);
  };
  if (is_constant(layout_.GetDelayOffset(first_rack), layout_.GetDelayOffset(end_rack), 1) &&
      is_constant(layout_.GetCapacityOffset(first_rack), layout_.GetCapacityOffset(end_rack),
                  sizeof(uint16_t))) {
    return 0;
  }
  uint64_t bits = 0;
  for (size_t rack = first_rack + 1; rack < end_rack; ++rack) {
    const bool is_different =
        layout_.ReadDelayLevel(vector, rack) != layout_.ReadDelayLevel(vector, rack - 1) ||
        layout_.ReadCapacityCode(vector, rack) != layout_.ReadCapacityCode(vector, rack - 1);
    bits |= uint64_t{is_different} << rack % kRacksPerWord;
  }
  return bits;
}

}  // namespace suvi
