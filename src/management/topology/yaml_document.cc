#include "management/topology/yaml_document.h"

namespace suvi {

bool YamlDocument::HasScalar() const {
  return std::ranges::count(nodes_, Kind::kScalar, &Node::kind) > 0;
}

std::string_view YamlDocument::GetText(NodeIndex index) const {
  const Node& node = nodes_[index];
  if (node.kind != Kind::kScalar) return {};
  return std::string_view(text_).substr(node.offset, node.size);
}

std::span<const YamlDocument::NodeIndex> YamlDocument::GetChildren(NodeIndex index) const {
  const Node& node = nodes_[index];
  if (node.kind == Kind::kScalar) return {};
  return std::span(children_).subspan(node.offset, node.size);
}

void YamlDocument::OnNull(const YAML::Mark& mark, YAML::anchor_t anchor) {
  AddNode(Kind::kNull, mark, anchor);
}

void YamlDocument::OnAlias(const YAML::Mark& /*mark*/, YAML::anchor_t anchor) {
  pending_.push_back(anchors_.at(anchor));
}

void YamlDocument::OnScalar(const YAML::Mark& mark, const std::string& /*tag*/,
                            YAML::anchor_t anchor, const std::string& value) {
  Node& node = AddNode(Kind::kScalar, mark, anchor);
  node.offset = text_.size();
  node.size = value.size();
  text_ += value;
}

void YamlDocument::OnSequenceStart(const YAML::Mark& mark, const std::string& /*tag*/,
                                   YAML::anchor_t anchor, YAML::EmitterStyle::value /*style*/) {
  OpenCollection(Kind::kList, mark, anchor);
}

void YamlDocument::OnMapStart(const YAML::Mark& mark, const std::string& /*tag*/,
                              YAML::anchor_t anchor, YAML::EmitterStyle::value /*style*/) {
  OpenCollection(Kind::kMap, mark, anchor);
}

YamlDocument::Node& YamlDocument::AddNode(Kind kind, const YAML::Mark& mark,
                                          YAML::anchor_t anchor) {
  pending_.push_back(nodes_.size());
  if (anchor != YAML::NullAnchor) {
    anchors_.resize(std::max(anchors_.size(), anchor + 1));
    anchors_[anchor] = pending_.back();
  }
  return nodes_.emplace_back(Node{kind, ConvertToLine(mark)});
}

void YamlDocument::OpenCollection(Kind kind, const YAML::Mark& mark, YAML::anchor_t anchor) {
  Node& node = AddNode(kind, mark, anchor);
  node.offset = pending_.size();
  open_collections_.push_back(pending_.back());
}

void YamlDocument::CloseCollection() {
  Node& node = nodes_[open_collections_.back()];
  open_collections_.pop_back();
  const std::span children = std::span(pending_).subspan(node.offset);
  node.offset = children_.size();
  node.size = children.size();
  children_.insert(children_.end(), children.begin(), children.end());
  pending_.resize(pending_.size() - children.size());
}

}  // namespace suvi
