// The acknowledgments that wait for one link, in order of arrival.
//
// They lie back to back in one buffer. A Packet and its buffer would take three cache lines for
// about 50 bytes, scattered among those of the other links.
#pragma once

#include <cstring>
#include <vector>

#include "core/link/class_queue.h"

namespace suvi {

class AckQueue {
 public:
  // As in Packet.
  struct Header {
    TimePoint ready_time;
    uint16_t route_version = 0;
  };
  struct Entry {
    Header header;
    MutableBytes record;
  };

  [[nodiscard]] bool empty() const { return begin_ == end_; }

  // `write_record` writes a record of up to `max_size` bytes to the buffer that it is given, and
  // returns its size, which is also the result. It invalidates the records of earlier entries.
  template <typename Writer>
  size_t PushBack(Header header, size_t max_size, Writer write_record) {
    if (empty()) begin_ = end_ = 0;
    if (end_ + kHeaderSize + max_size > buffer_.size()) MakeRoom(kHeaderSize + max_size);
    uint8_t* const entry = &buffer_[end_];
    WriteHeader(header, entry);
    const size_t size = write_record(entry + kHeaderSize);
    end_ += kHeaderSize + size;
    return size;
  }
  // The queue must not be empty.
  Entry PopFront() {
    const Entry entry = ReadEntry(begin_);
    begin_ += kHeaderSize + entry.record.size();
    return entry;
  }

  // Prepares for about as many PushBack calls as before the latest send.
  void LoadBuffer() const { LoadBytes(buffer_.data(), std::min(end_, kMaxLoadedSize)); }

  void PrefetchFront() const {
    PrefetchBytes(buffer_.data() + begin_, std::min(end_ - begin_, kMaxLoadedSize));
  }

  // As ClassQueue::Scan. `visit` may change the header of an entry that it keeps.
  void Scan(absl::FunctionRef<ClassQueue::Action(Entry&)> visit);

 private:
  static constexpr size_t kHeaderSize = sizeof(TimePoint) + sizeof(uint16_t);

  static constexpr size_t kMaxLoadedSize = 512;

  static void WriteHeader(Header header, uint8_t* entry) {
    std::memcpy(entry, &header.ready_time, sizeof(TimePoint));
    StoreInteger<uint16_t>(entry + sizeof(TimePoint), header.route_version);
  }
  Entry ReadEntry(size_t offset) {
    const MutableBytes rest = MutableBytes(buffer_).subspan(offset + kHeaderSize);
    Entry entry{.record = rest.first(GetRecordSize(rest))};
    std::memcpy(&entry.header.ready_time, &buffer_[offset], sizeof(TimePoint));
    entry.header.route_version = LoadInteger<uint16_t>(&buffer_[offset + sizeof(TimePoint)]);
    return entry;
  }
  void MakeRoom(size_t entry_size);

  std::vector<uint8_t> buffer_;
  // The offsets of the entries in buffer_.
  size_t begin_ = 0;
  size_t end_ = 0;
};

}  // namespace suvi
