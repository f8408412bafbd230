#include "management/topology/yaml_value.h"

#include <yaml-cpp/eventhandler.h>

#include <algorithm>
#include <set>
#include <sstream>

#include "base/text_file.h"
#include "core/config/values.h"

namespace suvi {
namespace {

size_t GetLine(const YAML::Mark& mark) { return std::max(mark.line, 0) + 1; }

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

// Notes where the latest document began, and whether it is empty.
struct DocumentScanner : YAML::EventHandler {
  void OnDocumentStart(const YAML::Mark& mark) override {
    line = GetLine(mark);
    is_empty = true;
  }
  void OnDocumentEnd() override {}
  void OnNull(const YAML::Mark&, YAML::anchor_t) override {}
  void OnAlias(const YAML::Mark&, YAML::anchor_t) override {}
  void OnScalar(const YAML::Mark&, const std::string&, YAML::anchor_t,
                const std::string&) override {
    is_empty = false;
  }
  void OnSequenceStart(const YAML::Mark&, const std::string&, YAML::anchor_t,
                       YAML::EmitterStyle::value) override {}
  void OnSequenceEnd() override {}
  void OnMapStart(const YAML::Mark&, const std::string&, YAML::anchor_t,
                  YAML::EmitterStyle::value) override {}
  void OnMapEnd() override {}

  size_t line = 0;
  bool is_empty = true;
};

// Returns its line. YAML::LoadAll is no alternative: after a stray comma it finds empty documents
// without end.
std::optional<size_t> FindSecondDocument(const std::string& text) {
  std::istringstream stream(text);
  YAML::Parser parser(stream);
  DocumentScanner scanner;
  parser.HandleNextDocument(scanner);
  if (!parser.HandleNextDocument(scanner) || (scanner.is_empty && !parser)) return std::nullopt;
  return scanner.line;
}

}  // namespace

YamlValue YamlValue::ParseDocument(std::string_view original_text, std::string_view file_name) {
  // yaml-cpp knows no CR line ending, and text pasted from a web page has no-break spaces.
  const std::string text =
      ReplaceAll(ReplaceAll(ReplaceAll(original_text, "\r\n", "\n"), "\r", "\n"), "\u00a0", " ");
  if (const size_t offset = FindTabIndentation(text); offset != std::string::npos) {
    ThrowFileError(file_name, GetLineAt(text, offset), "YAML is indented with spaces, not tabs");
  }
  try {
    const YAML::Node root = YAML::Load(text);
    // YAML::Load would silently ignore a second document.
    if (const std::optional<size_t> line = FindSecondDocument(text)) {
      ThrowFileError(file_name, *line,
                     "expected one YAML document, but another begins here, with a marker or with "
                     "less indentation than the first line");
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
