#pragma once

#include <optional>
#include <vector>

#include "base/traffic_class.h"
#include "base/units.h"

namespace suvi {

// One direction of a stream socket that carries frames, each behind a 4-byte big-endian length.
class StreamPipe {
 public:
  // `capacity` must hold the largest frame and its length.
  explicit StreamPipe(size_t capacity) : capacity_(capacity) {}

  [[nodiscard]] size_t GetFreeSpace() const {
    return capacity_ - std::min(capacity_, GetContents().size());
  }
  // An empty pipe takes a write of any size whole, as a Unix socket does for that of a run.
  [[nodiscard]] bool CanWrite(size_t size) const {
    return std::min(size, capacity_) <= GetFreeSpace();
  }
  // The part of GetContents that the reader sees.
  [[nodiscard]] Bytes GetVisibleContents() const {
    return visible_size_ ? GetContents().first(*visible_size_) : GetContents();
  }
  // Valid until the next Write.
  [[nodiscard]] Bytes GetContents() const { return Bytes(buffer_).subspan(read_offset_); }
  // Returns the first frame, without its length, if all of it has been written.
  [[nodiscard]] std::optional<Bytes> PeekFrame() const;

  // Between these two calls, the reader does not see what is written.
  void HideWrites() { visible_size_ = GetContents().size(); }
  void ShowWrites() { visible_size_.reset(); }

  // Appends as much of `data` as fits, and returns that size.
  size_t Write(Bytes data);
  // Appends all of `data`, also beyond the capacity.
  void Append(Bytes data);
  // Appends `frame` behind its length. Both must fit.
  void WriteFrame(Bytes frame);
  // Consumes and returns the frame that PeekFrame returns.
  std::optional<Bytes> ReadFrame();

 private:
  size_t capacity_;
  std::vector<uint8_t> buffer_;
  size_t read_offset_ = 0;
  std::optional<size_t> visible_size_;
};

// A host's connection to its ToR. Either end can still read after the other has closed it.
struct SimulatedConnection {
  SimulatedConnection(size_t to_switch_capacity, size_t to_host_capacity)
      : to_switch(to_switch_capacity), to_host(to_host_capacity) {}

  // Gives each of `classes` an input pipe of its own, as a stream host's class connections do.
  void SeparateClasses(ClassSet classes) {
    separate_classes = classes;
    if (classes != 0) class_pipes.assign(kTrafficClassCount, to_switch);
  }
  [[nodiscard]] StreamPipe& GetInput(TrafficClass traffic_class) {
    return (separate_classes & GetClassBit(traffic_class)) != 0 ? class_pipes[traffic_class]
                                                                : to_switch;
  }
  // The classes whose pipes have a frame. That of `to_switch` is the default one.
  [[nodiscard]] ClassSet GetWaitingClasses() const;

  StreamPipe to_switch;
  ClassSet separate_classes = 0;
  // Empty, or indexed by TrafficClass.
  std::vector<StreamPipe> class_pipes;
  StreamPipe to_host;
  bool is_closed = false;
  // Set, with is_closed, when the port is removed: the ToR never reads the rest of to_switch.
  bool is_reset = false;
};

}  // namespace suvi
