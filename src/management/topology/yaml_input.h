#pragma once

#include <streambuf>
#include <string>

#include "management/topology/yaml_document.h"

namespace suvi {

// The text that YAML::Parser reads, with a bound on the parser's memory.
//
// yaml-cpp queues all tokens of a {...} or [...] that could be a key, at about 240 bytes each, and
// reports no node meanwhile. Only its scanner knows which those are, so the memory is measured.
class YamlInput : public std::streambuf {
 public:
  // `document` gets the parser's events. Both references must outlive the object.
  YamlInput(std::string text, std::string_view file_name, const YamlDocument& document);

 private:
  // Throws InputError if the parser has allocated too much since it last reported a node.
  int_type underflow() override;

  std::string text_;
  std::string_view file_name_;
  const YamlDocument& document_;
  // Of `document_` when that last grew, with the heap's size and the input's offset then.
  size_t node_count_ = 0;
  size_t heap_size_ = 0;
  size_t offset_ = 0;
};

}  // namespace suvi
