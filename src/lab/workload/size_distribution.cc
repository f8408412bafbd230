#include "lab/workload/size_distribution.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/text_file.h"
#include "core/config/values.h"
#include "lab/workload/token_lines.h"
#include "management/csv/csv_number.h"

namespace suvi {
namespace {

constexpr auto kQuantiles =
    std::to_array({0.0, 0.1, 0.25, 0.5, 0.6, 0.7, 0.8, 0.9, 0.95, 0.975, 0.99, 0.999, 1.0});

struct BuiltInDistribution {
  std::string_view name;
  std::array<double, kQuantiles.size()> sizes;
};

// Quantiles of published measurements, to two digits. docs/workloads.md names the sources.
constexpr auto kBuiltInDistributions = std::to_array<BuiltInDistribution>({
    {"storage", {0, 1700, 4200, 6300, 7200, 8600, 16e3, 31e3, 93e3, 250e3, 1.3e6, 1.9e6, 2e6}},
    {"hadoop", {0, 310, 460, 650, 960, 6300, 49e3, 120e3, 270e3, 1.1e6, 3.1e6, 8.9e6, 10e6}},
    {"web-search", {0, 6700, 25e3, 73e3, 200e3, 1e6, 2e6, 5e6, 8.6e6, 13e6, 23e6, 29e6, 30e6}},
    {"data-mining", {100, 1300, 3200, 6300, 7500, 8800, 10e3, 390e3, 3e6, 60e6, 100e6, 910e6, 1e9}},
});

constexpr double kMaxSizeBytes = 1e12;

// Besides whitespace, a spreadsheet's semicolon or comma may separate the two numbers. They may be
// quoted, and followed by empty fields.
SizeDistribution::Point ParsePoint(Tokens tokens) {
  std::string line = fmt::format("{}", fmt::join(tokens, " "));
  std::erase(line, '"');
  // "1,5;" may be a size with a decimal comma, whose probability is missing.
  const bool is_ambiguous = line.ends_with(';') && line.find_first_of(". ") == std::string::npos;
  line.erase(line.find_last_not_of(" ,;") + 1);
  const bool has_semicolon = is_ambiguous || line.find(';') != std::string::npos;
  const std::string_view delimiters = has_semicolon ? "; " : ", ";
  const size_t separator = has_semicolon ? line.find(';') : line.find_first_of(delimiters);
  const size_t second = line.find_first_not_of(delimiters, separator);
  if (second == std::string::npos || line.find_first_of(delimiters, second) != std::string::npos) {
    throw InputError(fmt::format("expected a size in bytes and a cumulative probability, found {}",
                                 Quote(fmt::format("{}", fmt::join(tokens, " ")))));
  }
  if (line.ends_with('%')) line.pop_back();
  const std::string size = line.substr(0, separator);
  const std::string probability = line.substr(second);
  // Only the probability's decimal point shows that a size such as 16.000 has decimals.
  const bool has_decimal_point = probability.find('.') != std::string::npos;
  return {ParseNumber(NormalizeNumber(size, '\t', /*is_integral=*/!has_decimal_point)),
          ParseNumber(NormalizeNumber(probability, ';', /*is_integral=*/false))};
}

}  // namespace

std::vector<std::string_view> SizeDistribution::ListBuiltInNames() {
  std::vector<std::string_view> names(kBuiltInDistributions.size());
  std::ranges::transform(kBuiltInDistributions, names.begin(), &BuiltInDistribution::name);
  return names;
}

SizeDistribution SizeDistribution::GetBuiltIn(std::string_view name) {
  for (const BuiltInDistribution& distribution : kBuiltInDistributions) {
    if (NormalizeName(distribution.name) != NormalizeName(name)) continue;
    std::vector<Point> points;
    for (size_t index = 0; index < kQuantiles.size(); ++index) {
      points.push_back({distribution.sizes[index], kQuantiles[index]});
    }
    return SizeDistribution(std::move(points));
  }
  throw InputError(fmt::format("unknown distribution {}; expected one of {}", Quote(name),
                               fmt::join(ListBuiltInNames(), ", ")));
}

SizeDistribution SizeDistribution::Parse(std::string_view text, std::string_view file_name) {
  std::vector<Point> points;
  size_t last_line = 1;
  ParseTokenLines(text, file_name, [&](Tokens tokens, size_t line) {
    const bool is_title =
        points.empty() && !IsNumeric(tokens[0].substr(tokens[0].starts_with('"') ? 1 : 0));
    const bool is_empty_row = tokens[0].find_first_not_of(",;\"") == std::string_view::npos;
    if (is_title || (is_empty_row && tokens.size() == 1)) return;
    const Point point = ParsePoint(tokens);
    if (point.size_bytes > kMaxSizeBytes) {
      throw InputError(fmt::format("size {} exceeds the limit of 1 TB", point.size_bytes));
    }
    if (!points.empty() &&
        (point.size_bytes < points.back().size_bytes || point.fraction < points.back().fraction)) {
      throw InputError("the size or the cumulative probability is lower than in the line before");
    }
    points.push_back(point);
    last_line = line;
  });
  if (points.empty()) ThrowFileError(file_name, 1, "no line has a size and a probability");
  const double total = points.back().fraction;
  if (std::abs(total - 1) > 1e-6 && std::abs(total - 100) > 1e-4) {
    ThrowFileError(file_name, last_line,
                   fmt::format("the last cumulative probability is {}; expected 1 or 100", total));
  }
  for (Point& point : points) point.fraction /= total;
  return SizeDistribution(std::move(points));
}

uint64_t SizeDistribution::DrawSize(Random& random) const {
  const double fraction = random.DrawFraction();
  const auto high = std::ranges::upper_bound(points_, fraction, {}, &Point::fraction);
  double size_bytes = high->size_bytes;
  if (high != points_.begin()) {
    const Point& low = high[-1];
    size_bytes = std::lerp(low.size_bytes, high->size_bytes,
                           (fraction - low.fraction) / (high->fraction - low.fraction));
  }
  return static_cast<uint64_t>(std::max(size_bytes, 1.0));
}

double SizeDistribution::GetMean() const {
  double mean = 0;
  Point low{points_.front().size_bytes, 0};
  for (const Point& high : points_) {
    mean += (high.fraction - low.fraction) * std::midpoint(low.size_bytes, high.size_bytes);
    low = high;
  }
  return std::max(mean, 1.0);
}

}  // namespace suvi
