#pragma once

#include <fstream>

#include "base/counter.h"
#include "base/memory_map.h"
#include "daemon/io/host_port_io.h"
#include "daemon/io/tap_device.h"

namespace suvi {

// A host port on a persistent TAP device. It is connected until the device is deleted.
class TapHostPort final : public HostPortIo {
 public:
  // Frames that the kernel drops from the device's queue are added to `kernel_drop_count`.
  TapHostPort(const TapRecord& record, uint32_t mtu, Counter& kernel_drop_count);

  void AddToPoll(PollSet& poll_set, bool can_read) override;
  void BeginBatch(TimePoint now) override;
  [[nodiscard]] bool is_tap() const override { return true; }
  [[nodiscard]] uint64_t connection_id() const override { return device_.is_open() ? 1 : 0; }
  [[nodiscard]] bool HasBufferedFrame() const override { return false; }
  std::optional<Bytes> ReadFrame() override;
  size_t WriteFrames(std::span<const iovec> frames) override;
  void StopInput() override { is_stopping_ = true; }
  [[nodiscard]] bool IsInputFinished() const override {
    return is_input_finished_ || !device_.is_open();
  }

 private:
  std::optional<uint64_t> ReadKernelDropTotal();
  void CountKernelDrops();

  std::string device_name_;
  FileDescriptor device_;
  PollEvents events_ = 0;
  MemoryMap frame_memory_ = MemoryMap::CreateAnonymous(kMaxFrameSize);
  bool is_input_polled_ = false;
  int remaining_read_count_ = 0;
  bool is_output_blocked_ = false;
  bool is_stopping_ = false;
  bool is_input_finished_ = false;

  // /proc/net/dev of the device's namespace.
  std::ifstream device_statistics_;
  Counter& kernel_drop_count_;
  uint64_t kernel_drop_total_ = 0;
  bool has_read_since_drop_check_ = false;
  TimePoint next_drop_check_time_;
};

}  // namespace suvi
