#pragma once

#include <filesystem>

#include "base/memory_map.h"
#include "base/switch_counters.h"
#include "core/config/class_plan.h"
#include "emulation/process_commits.h"

namespace suvi {

class HolderClient;

inline const ClassPlan kDefaultClassPlan;

// Where a host port keeps the state that outlives the process.
struct PortStorage {
  [[nodiscard]] PortCommits& port_commits() const { return commits.ports[port]; }
  [[nodiscard]] StreamCommits& stream_commits() const {
    return port_commits().streams[stream_class];
  }
  // For the connections of a class. Call it on the storage of the whole port.
  [[nodiscard]] PortStorage SelectStreamClass(TrafficClass traffic_class) const;
  // The core increments it in the commit that takes a frame.
  [[nodiscard]] uint64_t rx_frames() const { return counters.host_ports[port].rx_frames.Get(); }
  // Stores `next` and counts `frame_count` refusals, atomically given RedoRefusals.
  template <typename Commit>
  void CommitRefusals(DoubleBuffer<Commit>& commit, Commit next, RefusalReason reason,
                      size_t frame_count, size_t byte_count = 0) const {
    const HostPortCounters& host = counters.host_ports[port];
    next.refusals = {counters.refused[reason].Get() + frame_count,
                     host.port_refused_frames.Get() + frame_count,
                     host.port_refused_bytes.Get() + byte_count, port, reason};
    commit.Set(next).refusals.Apply(counters);
  }

  // Adds the bytes of a stream port's read, if it has one, to its commit, and counts their invalid
  // lengths.
  void CommitStreamRead() const;
  // Returns the last valid commit of a TAP port's previous process. Its frame_count includes a read
  // that the process had not parsed. Those frames are lost unless `device_totals` give its size.
  [[nodiscard]] TapInputCommit RecoverTapCommit(
      std::optional<TapReadTotals> device_totals = std::nullopt) const;
  // Call it before a TapFrameStore recovers. It completes that read.
  void CommitTapReadTotals(TapReadTotals device_totals, bool is_same_device) const;
  // These count the frames that the core has not taken as input_lost. The second covers all
  // classes.
  void DiscardTapInput() const;
  void DiscardStreamInput() const;
  void ReplaceStreamInput(const StreamInputCommit& next) const;

  std::filesystem::path input_path;
  ProcessCommits& commits;
  SwitchCounters& counters;
  HostPortIndex port = 0;
  // Only a stream port needs these.
  HolderClient* holders = nullptr;
  TrafficClass stream_class = kDefaultClass;
};

// The mapped file that holds what a port has read from its host and the core has yet to take.
class InputFile {
 public:
  // Creates the file if it is missing. Throws if there is no space for its minimum size.
  InputFile(std::filesystem::path path, size_t max_size);

  // All of them are allocated.
  [[nodiscard]] MutableBytes bytes() const { return {map_.bytes().data(), size_}; }
  // Extends bytes() to at least `size`. Returns false if that is above max_size, or if the file
  // system is full or was a moment ago.
  bool Reserve(size_t size) { return size <= size_ || Grow(size); }
  // Frees all but the minimum size.
  void Shrink();

 private:
  bool Grow(size_t size);

  // First, because each poll reads it.
  size_t size_ = 0;
  std::filesystem::path path_;
  size_t max_size_;
  MemoryMap map_;
  TimePoint retry_time_;
  bool has_warned_ = false;
};

}  // namespace suvi
