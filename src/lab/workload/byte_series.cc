#include "lab/workload/byte_series.h"

#include <algorithm>
#include <utility>

namespace suvi {

void ByteSeries::AddBytes(Duration time, uint64_t byte_count) {
  while (time >= bin_width * int64_t{kMaxBinCount}) {
    for (size_t bin = 1; bin < bytes.size(); ++bin) bytes[bin / 2] += std::exchange(bytes[bin], 0);
    bytes.resize((bytes.size() + 1) / 2);
    bin_width *= 2;
  }
  const size_t bin = std::max(time, Duration::zero()) / bin_width;
  if (bin >= bytes.size()) bytes.resize(bin + 1);
  bytes[bin] += byte_count;
}

double ByteSeries::SumBytes(Duration begin, Duration end) const {
  const double first = std::max(ToSeconds(begin) / ToSeconds(bin_width), 0.0);
  const double last =
      std::min(ToSeconds(end) / ToSeconds(bin_width), static_cast<double>(bytes.size()));
  double sum = 0;
  for (auto bin = static_cast<size_t>(first); static_cast<double>(bin) < last; ++bin) {
    const auto position = static_cast<double>(bin);
    const double overlap = std::min(position + 1, last) - std::max(position, first);
    sum += std::max(overlap, 0.0) * static_cast<double>(bytes[bin]);
  }
  return sum;
}

}  // namespace suvi
