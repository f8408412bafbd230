#pragma once

#include "daemon/io/host_port_io.h"

namespace suvi {

// A port that could not be opened. It has no host until a reload or a restart opens it again.
class FailedHostPort final : public HostPortIo {
 public:
  void AddToPoll(PollSet& /*poll_set*/, ClassSet /*readable_classes*/) override {}
  void BeginBatch(TimePoint /*now*/) override {}
  [[nodiscard]] bool is_tap() const override { return false; }
  [[nodiscard]] uint64_t connection_id() const override { return 0; }
  [[nodiscard]] bool HasBufferedFrame(ClassSet /*readable_classes*/) const override {
    return false;
  }
  std::optional<Bytes> ReadFrame(ClassSet /*readable_classes*/) override { return std::nullopt; }
  [[nodiscard]] TimePoint input_time() const override { return {}; }
  size_t WriteFrames(std::span<const iovec> /*frames*/) override { return 0; }
  [[nodiscard]] bool IsInUse() const override { return false; }
  [[nodiscard]] HostIoState ExportState() const override { return {}; }
};

}  // namespace suvi
