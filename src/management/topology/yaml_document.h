#pragma once

#include <yaml-cpp/eventhandler.h>
#include <yaml-cpp/mark.h>

#include <algorithm>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace suvi {

// The nodes of one YAML document, built from the events of YAML::Parser. A node takes about 24
// bytes, against 470 for a YAML::Node, of which a file at the size limit can have millions.
class YamlDocument : public YAML::EventHandler {
 public:
  using NodeIndex = uint32_t;
  enum class Kind : uint8_t { kNull, kScalar, kList, kMap };

  // The root of an empty document is null.
  [[nodiscard]] NodeIndex root() const { return pending_.back(); }
  [[nodiscard]] size_t start_line() const { return start_line_; }
  [[nodiscard]] size_t node_count() const { return nodes_.size(); }
  [[nodiscard]] bool HasScalar() const;

  [[nodiscard]] Kind GetKind(NodeIndex index) const { return nodes_[index].kind; }
  [[nodiscard]] size_t GetLine(NodeIndex index) const { return nodes_[index].line; }
  // Empty unless the node is a scalar.
  [[nodiscard]] std::string_view GetText(NodeIndex index) const;
  // The items of a list, or the alternating keys and values of a map. An alias is its anchor's
  // node.
  [[nodiscard]] std::span<const NodeIndex> GetChildren(NodeIndex index) const;

  // Returns a line number from 1 on.
  static uint32_t ConvertToLine(const YAML::Mark& mark) { return std::max(mark.line, 0) + 1; }

 private:
  struct Node {
    Kind kind = Kind::kNull;
    uint32_t line = 1;
    // A range of `text_` or `children_`. While a collection is open, `offset` is into `pending_`.
    uint32_t offset = 0;
    uint32_t size = 0;
  };

  void OnDocumentStart(const YAML::Mark& mark) override { start_line_ = ConvertToLine(mark); }
  void OnDocumentEnd() override {}
  void OnNull(const YAML::Mark& mark, YAML::anchor_t anchor) override;
  void OnAlias(const YAML::Mark& mark, YAML::anchor_t anchor) override;
  void OnScalar(const YAML::Mark& mark, const std::string& tag, YAML::anchor_t anchor,
                const std::string& value) override;
  void OnSequenceStart(const YAML::Mark& mark, const std::string& tag, YAML::anchor_t anchor,
                       YAML::EmitterStyle::value style) override;
  void OnSequenceEnd() override { CloseCollection(); }
  void OnMapStart(const YAML::Mark& mark, const std::string& tag, YAML::anchor_t anchor,
                  YAML::EmitterStyle::value style) override;
  void OnMapEnd() override { CloseCollection(); }

  Node& AddNode(Kind kind, const YAML::Mark& mark, YAML::anchor_t anchor);
  void OpenCollection(Kind kind, const YAML::Mark& mark, YAML::anchor_t anchor);
  void CloseCollection();

  std::vector<Node> nodes_ = {Node()};
  std::string text_;
  std::vector<NodeIndex> children_;
  // The nodes that no closed collection has as a child yet.
  std::vector<NodeIndex> pending_ = {0};
  std::vector<NodeIndex> open_collections_;
  // Indexed by YAML::anchor_t.
  std::vector<NodeIndex> anchors_;
  size_t start_line_ = 1;
};

}  // namespace suvi
