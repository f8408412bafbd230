// The output of commands that read the fabric. Each builds one JSON document, and prints either
// that or tables made from it.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace suvi {

using OrderedJson = nlohmann::ordered_json;

// Formats `value` for a table. The suffix of `key` gives its unit: _s, _bps, _bytes or _fraction.
std::string FormatField(std::string_view key, const OrderedJson& value);

// Prints the objects of the array `rows`, with a column for each of `keys`; by default, for each
// key of the first row.
void PrintTable(const OrderedJson& rows, std::vector<std::string> keys = {});

void PrintJson(const OrderedJson& document);
// Prints {"<name>": rows} if `is_json`, and otherwise the table.
void PrintRows(const std::string& name, const OrderedJson& rows, bool is_json,
               const std::vector<std::string>& keys = {});

}  // namespace suvi
