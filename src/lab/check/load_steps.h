// Finds the steps in offered load, and the rack pairs that caused each.
//
// A step is a change between two adjacent windows, of over 10% of a rack's link rate, in what one
// rack offers another, in what it offers all others, or in what all others offer it. A step of such
// a sum belongs to the pairs that changed in its direction by at least half the mean. Traffic
// within a rack crosses no link, and makes no step.
#pragma once

#include <functional>
#include <vector>

#include "lab/check/evidence.h"

namespace suvi {

class LoadSteps {
 public:
  // Windows are indexed by their first bins. `evidence` must outlive the object.
  LoadSteps(const Evidence& evidence, size_t window_count);

  // Returns, for each source, the racks to which its load stepped during `window` or in the
  // kSettlingPeriods before it. The load of the pairs for which `is_rerouted` holds counts as
  // changed in full.
  [[nodiscard]] std::vector<std::vector<RackId>> ListChangedPairs(
      size_t window, const std::function<bool(RackId, RackId)>& is_rerouted) const;
  // Returns the racks to which `source` offers any load during `window`.
  [[nodiscard]] std::vector<RackId> ListLoadedDestinations(RackId source, size_t window) const;
  // Returns the bytes that `source` offers other racks during `window`.
  [[nodiscard]] double GetOfferedBytes(RackId source, size_t window) const;
  // Returns the change of a window's bytes that is a step for `rack`.
  [[nodiscard]] double GetStepBytes(RackId rack) const { return step_bytes_[rack]; }

 private:
  // Bytes by bin, as prefix sums from the first bin with any.
  class Series {
   public:
    Series(int64_t first_bin, std::span<const uint64_t> bytes);

    [[nodiscard]] int64_t first_bin() const { return first_bin_; }
    [[nodiscard]] int64_t end_bin() const { return first_bin_ + std::ssize(sums_) - 1; }
    [[nodiscard]] double SumBytes(int64_t first_bin, int64_t bin_count) const;
    // The bytes of the window that starts at `bin`, less those of the one that ends there.
    [[nodiscard]] double GetChange(int64_t bin) const;
    // Whether `window` and the settling time before it are level to within `step_bytes`.
    [[nodiscard]] bool IsLevel(int64_t window, double step_bytes) const;

   private:
    int64_t first_bin_ = 0;
    std::vector<uint64_t> sums_ = {0};
  };

  // An index into pairs_.
  using PairIndex = uint32_t;

  [[nodiscard]] Series SumSeries(std::span<const PairIndex> pairs) const;
  // Marks the steps of `total`, which is the sum of `pairs`.
  void MarkSteps(const Series& total, std::span<const PairIndex> pairs, double step_bytes);

  int64_t window_count_;
  std::span<const PairLoad> pairs_;
  // Indexed by window, and then by PairIndex.
  std::vector<std::vector<bool>> has_step_;
  // Indexed by the source.
  std::vector<std::vector<PairIndex>> outgoing_pairs_;
  std::vector<Series> totals_;
  std::vector<double> step_bytes_;  // Indexed by RackId.
};

}  // namespace suvi
