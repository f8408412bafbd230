#include "management/topology/yaml_value.h"

#include <yaml-cpp/exceptions.h>
#include <yaml-cpp/parser.h>

#include <algorithm>
#include <istream>
#include <set>

#include "base/text_file.h"
#include "core/config/values.h"
#include "management/topology/yaml_input.h"

namespace suvi {
namespace {

// Returns the offset of the first tab in the indentation of a line that has content.
size_t FindTabIndentation(std::string_view text) {
  for (size_t start = 0; start < text.size();) {
    const size_t end = std::min(text.find('\n', start), text.size());
    const std::string_view line = text.substr(start, end - start);
    const size_t content = line.find_first_not_of(" \t");
    if (content != std::string_view::npos && line[content] != '#' && line.find('\t') < content)
      return start;
    start = end + 1;
  }
  return std::string::npos;
}

}  // namespace

YamlValue YamlValue::ParseDocument(std::string_view original_text, std::string_view file_name) {
  // yaml-cpp knows no CR line ending, and text pasted from a web page has no-break spaces.
  std::string text =
      ReplaceAll(ReplaceAll(ReplaceAll(original_text, "\r\n", "\n"), "\r", "\n"), "\u00a0", " ");
  if (const size_t offset = FindTabIndentation(text); offset != std::string::npos) {
    ThrowFileError(file_name, GetLineAt(text, offset), "YAML is indented with spaces, not tabs");
  }
  try {
    const auto document = std::make_shared<YamlDocument>();
    YamlInput input(std::move(text), file_name, *document);
    std::istream stream(&input);
    YAML::Parser parser(stream);
    parser.HandleNextDocument(*document);
    // A loop over all documents would not end: after a stray comma, each further one is empty.
    if (YamlDocument next; parser.HandleNextDocument(next) && (next.HasScalar() || parser)) {
      ThrowFileError(file_name, next.start_line(),
                     "expected one YAML document, but another begins here, with a marker or with "
                     "less indentation than the first line");
    }
    return {document, document->root(), file_name, document->GetLine(document->root()), ""};
  } catch (const YAML::Exception& error) {
    ThrowFileError(file_name, YamlDocument::ConvertToLine(error.mark),
                   "invalid YAML: " + error.msg);
  }
}

std::vector<YamlValue> YamlValue::GetMapEntries() const {
  if (!is_map()) Fail("expected entries of the form `key: value`");
  std::vector<YamlValue> entries;
  std::set<std::string> keys;
  const std::span children = document_->GetChildren(node_);
  for (size_t index = 0; index + 1 < children.size(); index += 2) {
    const size_t line = document_->GetLine(children[index]);
    const std::string key = NormalizeName(document_->GetText(children[index]));
    if (!keys.insert(key).second) ThrowFileError(file_name_, line, "duplicate key " + Quote(key));
    entries.push_back(MakeValue(children[index + 1], line, key));
  }
  return entries;
}

std::vector<YamlValue> YamlValue::GetListItems() const {
  if (kind() != Kind::kList) return {*this};
  std::vector<YamlValue> items;
  const std::span children = document_->GetChildren(node_);
  items.reserve(children.size());
  for (const NodeIndex item : children)
    items.push_back(MakeValue(item, document_->GetLine(item), key_));
  return items;
}

std::string YamlValue::GetText() const {
  if (kind() != Kind::kScalar) Fail("expected a single value");
  return std::string(document_->GetText(node_));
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

void YamlMap::RequireValues() const {
  for (const YamlValue& entry : entries_) {
    if (entry.is_null()) entry.Fail("the value is missing");
    if (entry.GetListItems().empty()) entry.Fail("the list is empty");
  }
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
