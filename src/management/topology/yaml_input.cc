#include "management/topology/yaml_input.h"

#include <malloc.h>

#include <optional>
#include <utility>

#include "base/text_file.h"
#include "core/config/values.h"

namespace suvi {
namespace {

constexpr size_t kChunkSize = 16 << 10;
// Enough for a list of 65,536 links, each with a rate.
constexpr size_t kMaxQueueSize = 160 << 20;

size_t GetHeapSize() {
  const struct mallinfo2 status = mallinfo2();
  return status.uordblks + status.hblkhd;
}

// No key can follow a document marker on its line, so a JSON file of any size needs no queue.
void PrefixFlowRootWithMarker(std::string& text) {
  constexpr std::string_view kMarker = "---";
  std::optional<size_t> marker_offset;
  for (size_t start = 0; start < text.size();) {
    const size_t end = std::min(text.find('\n', start), text.size());
    const std::string_view line = Trim(std::string_view(text).substr(start, end - start));
    if (line.starts_with('{') || line.starts_with('[')) {
      text.insert(start, "--- ");
      if (marker_offset) text.erase(*marker_offset, kMarker.size());
      return;
    }
    if (line == kMarker && text[start] == '-' && !marker_offset) {
      marker_offset = start;
    } else if (!line.empty() && !line.starts_with('#')) {
      return;
    }
    start = end + 1;
  }
}

}  // namespace

YamlInput::YamlInput(std::string text, std::string_view file_name, const YamlDocument& document)
    : text_(std::move(text)), file_name_(file_name), document_(document) {
  PrefixFlowRootWithMarker(text_);
  setg(text_.data(), text_.data(), text_.data());
}

YamlInput::int_type YamlInput::underflow() {
  const size_t offset = gptr() - eback();
  if (offset == text_.size()) return traits_type::eof();
  if (std::exchange(node_count_, document_.node_count()) != document_.node_count()) {
    heap_size_ = GetHeapSize();
    offset_ = offset;
  } else if (GetHeapSize() > heap_size_ + kMaxQueueSize) {
    ThrowFileError(file_name_, GetLineAt(text_, offset_),
                   "this {...} or [...] is too large for a list item or the start of a line; "
                   "begin it on the line of its key, or write one item on each line after `- `");
  }
  setg(eback(), gptr(), gptr() + std::min(kChunkSize, text_.size() - offset));
  return traits_type::to_int_type(*gptr());
}

}  // namespace suvi
