#include "cli/json_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace suvi {
namespace {

struct Unit {
  std::string_view key_suffix;
  // The value of the first symbol; each later one is 1,000 times larger.
  double scale;
  std::vector<std::string_view> symbols;
};

const auto kUnits = std::to_array<Unit>({{"_s", 1e-6, {"us", "ms", "s"}},
                                         {"_bps", 1, {"bit", "kbit", "Mbit", "Gbit"}},
                                         {"_bytes", 1, {"B", "KB", "MB", "GB", "TB"}},
                                         {"_fraction", 0.01, {"%"}}});

const Unit* FindUnit(std::string_view key) {
  const auto* unit = std::find_if(kUnits.begin(), kUnits.end(), [key](const Unit& candidate) {
    return key.ends_with(candidate.key_suffix);
  });
  return unit == kUnits.end() ? nullptr : unit;
}

std::string FormatQuantity(double value, const Unit& unit) {
  if (value == 0) return "0";
  value /= unit.scale;
  size_t index = 0;
  for (; value >= 999.5 && index + 1 < unit.symbols.size(); ++index) value /= 1000;
  return value < 100 ? fmt::format("{:.3g}{}", value, unit.symbols[index])
                     : fmt::format("{:.0f}{}", value, unit.symbols[index]);
}

std::string RemoveUnitSuffix(std::string key) {
  if (const Unit* unit = FindUnit(key)) key.resize(key.size() - unit->key_suffix.size());
  return key;
}

std::string FormatHeading(std::string key) {
  key = RemoveUnitSuffix(key);
  if (key.starts_with("is_")) key.erase(0, 3);
  std::transform(key.begin(), key.end(), key.begin(), toupper);
  return key;
}

}  // namespace

std::string FormatField(std::string_view key, const OrderedJson& value) {
  if (value.is_string()) return value;
  if (value.is_boolean()) return value ? "yes" : "no";
  if (value.is_number()) {
    const Unit* unit = FindUnit(key);
    return unit != nullptr ? FormatQuantity(value, *unit) : value.dump();
  }
  std::vector<std::string> parts;
  for (const auto& item : value.items()) {
    if (value.is_array()) {
      parts.push_back(FormatField(key, item.value()));
    } else if (item.value() != 0) {
      const std::string_view unit_key = FindUnit(key) != nullptr ? key : item.key();
      parts.push_back(RemoveUnitSuffix(item.key()) + '=' + FormatField(unit_key, item.value()));
    }
  }
  return parts.empty() ? "-" : fmt::to_string(fmt::join(parts, " "));
}

void PrintTable(const OrderedJson& rows, std::vector<std::string> keys) {
  if (rows.empty()) return fmt::print("(none)\n");
  if (keys.empty()) {
    for (const auto& item : rows.front().items()) keys.push_back(item.key());
  }
  std::vector<std::vector<std::string>> lines(rows.size() + 1);
  std::vector<size_t> widths;
  for (const std::string& key : keys) {
    lines[0].push_back(FormatHeading(key));
    for (size_t row = 0; row < rows.size(); ++row) {
      lines[row + 1].push_back(FormatField(key, rows[row].value(key, OrderedJson())));
    }
    widths.push_back(0);
    for (const auto& line : lines) widths.back() = std::max(widths.back(), line.back().size());
  }
  widths.back() = 0;
  for (const auto& line : lines) {
    for (size_t column = 0; column < line.size(); ++column) {
      fmt::print("{:{}}{}", line[column], widths[column], column + 1 < line.size() ? "  " : "\n");
    }
  }
}

void PrintJson(const OrderedJson& document) { fmt::print("{}\n", document.dump()); }

void PrintRows(const std::string& name, const OrderedJson& rows, bool is_json,
               const std::vector<std::string>& keys) {
  is_json ? PrintJson({{name, rows}}) : PrintTable(rows, keys);
}

}  // namespace suvi
