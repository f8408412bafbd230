#include "core/link/ack_queue.h"

namespace suvi {

void AckQueue::Scan(absl::FunctionRef<ClassQueue::Action(Entry&)> visit) {
  uint8_t* const data = buffer_.data();
  size_t kept_size = 0;
  size_t offset = begin_;
  while (offset < end_) {
    Entry entry = ReadEntry(offset);
    const ClassQueue::Action action = visit(entry);
    if (action == ClassQueue::Action::kStop) break;
    const size_t entry_size = kHeaderSize + entry.record.size();
    if (action == ClassQueue::Action::kKeep) {
      WriteHeader(entry.header, data + offset);
      std::memmove(data + begin_ + kept_size, data + offset, entry_size);
      kept_size += entry_size;
    }
    offset += entry_size;
  }
  // The kept entries move up to the unvisited ones, so the work does not depend on the backlog.
  const size_t removed_size = offset - begin_ - kept_size;
  if (removed_size == 0) return;
  std::memmove(data + begin_ + removed_size, data + begin_, kept_size);
  begin_ += removed_size;
}

// At least half of the buffer is free afterwards, so a byte is moved about once.
void AckQueue::MakeRoom(size_t entry_size) {
  if (begin_ > 0) std::memmove(buffer_.data(), &buffer_[begin_], end_ - begin_);
  end_ -= std::exchange(begin_, 0);
  buffer_.resize(std::max(buffer_.size(), 2 * (end_ + entry_size)));
}

}  // namespace suvi
