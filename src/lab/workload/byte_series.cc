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

void ByteSeries::SpreadBytes(Duration begin, Duration end, uint64_t byte_count) {
  AddBytes(end - Duration(1), 0);
  while (begin < end) {
    const Duration bin_end = std::min((begin / bin_width + 1) * bin_width, end);
    const auto part =
        bin_end == end ? byte_count
                       : static_cast<uint64_t>(static_cast<double>(byte_count) *
                                               ToSeconds(bin_end - begin) / ToSeconds(end - begin));
    AddBytes(std::exchange(begin, bin_end), part);
    byte_count -= part;
  }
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
