#include "config/yaml_value.h"

#include <algorithm>
#include <set>

#include "config/text_file.h"
#include "config/values.h"

namespace suvi {
namespace {

size_t GetLine(const YAML::Mark& mark) { return std::max(mark.line, 0) + 1; }

}  // namespace

YamlValue YamlValue::ParseDocument(std::string_view text, std::string_view file_name) {
  try {
    const YAML::Node root = YAML::Load(std::string(text));
    // YAML::Load would silently ignore a second document.
    for (const std::string_view marker : {"\n---", "\n..."}) {
      const size_t offset = text.find(marker, std::max(root.Mark().pos, 0));
      if (offset == std::string_view::npos || Trim(text.substr(offset + marker.size())).empty()) {
        continue;
      }
      ThrowFileError(file_name, 2 + std::count(text.data(), text.data() + offset, '\n'),
                     "expected one YAML document, but more follows this marker");
    }
    return {root, file_name, GetLine(root.Mark()), ""};
  } catch (const YAML::Exception& error) {
    ThrowFileError(file_name, GetLine(error.mark), "invalid YAML: " + error.msg);
  }
}

std::vector<YamlValue> YamlValue::GetMapEntries() const {
  if (!is_map()) Fail("expected entries of the form `key: value`");
  std::vector<YamlValue> entries;
  std::set<std::string> keys;
  for (const auto& entry : node_) {
    const size_t line = GetLine(entry.first.Mark());
    const std::string key = NormalizeName(entry.first.Scalar());
    if (!keys.insert(key).second) ThrowFileError(file_name_, line, "duplicate key " + Quote(key));
    entries.push_back({entry.second, file_name_, line, key});
  }
  return entries;
}

std::vector<YamlValue> YamlValue::GetListItems() const {
  if (!node_.IsSequence()) return {*this};
  std::vector<YamlValue> items;
  items.reserve(node_.size());
  for (const auto& item : node_) items.push_back({item, file_name_, GetLine(item.Mark()), key_});
  return items;
}

const std::string& YamlValue::GetText() const {
  if (!node_.IsScalar()) Fail("expected a single value");
  return node_.Scalar();
}

void YamlValue::Fail(std::string_view message) const {
  ThrowFileError(file_name_, line_, fmt::format("{}{}{}", key_, key_.empty() ? "" : ": ", message));
}

YamlMap::YamlMap(const YamlValue& value, std::initializer_list<std::string_view> known_keys)
    : value_(value), entries_(value.GetMapEntries()) {
  for (const YamlValue& entry : entries_) {
    if (std::find(known_keys.begin(), known_keys.end(), entry.key()) != known_keys.end()) continue;
    entry.WithoutKey().Fail(fmt::format("unknown key {}; expected one of {}", Quote(entry.key()),
                                        fmt::join(known_keys, ", ")));
  }
}

const YamlValue* YamlMap::Find(std::string_view key) const {
  for (const YamlValue& entry : entries_) {
    if (entry.key() == key && !entry.is_null()) return &entry;
  }
  return nullptr;
}

const YamlValue& YamlMap::Get(std::string_view key) const {
  const YamlValue* entry = Find(key);
  if (entry == nullptr) value_.Fail(fmt::format("{} is missing", key));
  return *entry;
}

std::vector<YamlValue> YamlMap::GetList(std::string_view key) const {
  const YamlValue* entry = Find(key);
  return entry != nullptr ? entry->GetListItems() : std::vector<YamlValue>();
}

}  // namespace suvi
