#pragma once

#include <initializer_list>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/errors.h"
#include "management/topology/yaml_document.h"

namespace suvi {

// A node of a YAML file that knows its key and line, so that every error names them. Keys match
// after NormalizeName, and a key without a value counts as absent.
class YamlValue {
 public:
  // `file_name` must outlive the document's values.
  static YamlValue ParseDocument(std::string_view original_text, std::string_view file_name);

  [[nodiscard]] const std::string& key() const { return key_; }
  [[nodiscard]] bool is_map() const { return kind() == Kind::kMap; }
  [[nodiscard]] bool is_null() const { return kind() == Kind::kNull; }

  // Returns the values of a map. Fails on a duplicate key.
  [[nodiscard]] std::vector<YamlValue> GetMapEntries() const;
  // Returns the items of a list; any other node is a list of one.
  [[nodiscard]] std::vector<YamlValue> GetListItems() const;
  [[nodiscard]] std::string GetText() const;

  // Returns the result of `action`, and adds this node's file, line and key to its InputError.
  template <typename Action>
  auto Attribute(Action action) const {
    try {
      return action();
    } catch (const InputError& error) {
      Fail(error.what());
    }
  }
  // Returns parse(text, arguments...), likewise.
  template <typename Parser, typename... Arguments>
  auto Parse(Parser parse, Arguments... arguments) const {
    const std::string text = GetText();
    return Attribute([&] { return parse(text, arguments...); });
  }

  [[noreturn]] void Fail(std::string_view message) const;
  // Returns a copy whose errors do not name the key.
  [[nodiscard]] YamlValue WithoutKey() const { return MakeValue(node_, line_, ""); }

 private:
  using Kind = YamlDocument::Kind;
  using NodeIndex = YamlDocument::NodeIndex;

  YamlValue(std::shared_ptr<const YamlDocument> document, NodeIndex node,
            std::string_view file_name, size_t line, std::string key)
      : document_(std::move(document)),
        node_(node),
        file_name_(file_name),
        line_(line),
        key_(std::move(key)) {}

  [[nodiscard]] Kind kind() const { return document_->GetKind(node_); }
  [[nodiscard]] YamlValue MakeValue(NodeIndex node, size_t line, std::string key) const {
    return {document_, node, file_name_, line, std::move(key)};
  }

  std::shared_ptr<const YamlDocument> document_;
  NodeIndex node_;
  std::string_view file_name_;
  size_t line_;
  std::string key_;
};

// A map with a fixed set of keys.
class YamlMap {
 public:
  // Fails on a key that `known_keys` lacks.
  YamlMap(const YamlValue& value, std::initializer_list<std::string_view> known_keys);

  [[nodiscard]] const YamlValue& value() const { return value_; }
  // Returns null if the key is absent.
  [[nodiscard]] const YamlValue* Find(std::string_view key) const;
  [[nodiscard]] const YamlValue& Get(std::string_view key) const;
  // Fails on a key without a value or items, for a map in which an absent key means "any".
  void RequireValues() const;
  // Returns the key's value, or the map if the key is absent, for attributing an error.
  [[nodiscard]] const YamlValue& FindOrSelf(std::string_view key) const {
    const YamlValue* entry = Find(key);
    return entry != nullptr ? *entry : value_;
  }
  // Returns no items if the key is absent.
  [[nodiscard]] std::vector<YamlValue> GetList(std::string_view key) const;

  template <typename Parser, typename... Arguments>
  auto ParseOptional(std::string_view key, Parser parse, Arguments... arguments) const {
    const YamlValue* entry = Find(key);
    return entry != nullptr ? std::optional(entry->Parse(parse, arguments...)) : std::nullopt;
  }

 private:
  YamlValue value_;
  std::vector<YamlValue> entries_;
};

}  // namespace suvi
