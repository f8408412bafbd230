#pragma once

#include <string_view>
#include <vector>

#include "base/random.h"

namespace suvi {

// A distribution of flow sizes: a cumulative distribution function, linear between its points.
class SizeDistribution {
 public:
  struct Point {
    double size_bytes;
    double fraction;
  };

  // Neither field of `points` may decrease, and the last fraction must be 1.
  explicit SizeDistribution(std::vector<Point> points) : points_(std::move(points)) {}

  static std::vector<std::string_view> ListBuiltInNames();
  // Throws InputError for an unknown name.
  static SizeDistribution GetBuiltIn(std::string_view name);
  // Parses lines of "<size in bytes> <cumulative fraction or percent>". Throws InputError with file
  // and line.
  static SizeDistribution Parse(std::string_view text, std::string_view file_name);

  // Returns at least 1.
  uint64_t DrawSize(Random& random) const;
  [[nodiscard]] double GetMean() const;

 private:
  std::vector<Point> points_;
};

}  // namespace suvi
