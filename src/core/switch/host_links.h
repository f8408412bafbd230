#pragma once

#include "core/link/link_ports.h"

namespace suvi {

// The links between a ToR and its hosts.
class HostLinks {
 public:
  virtual ~HostLinks() = default;

  // Returns false if a record for this rack is due. Otherwise the wire keeps it in `pool`, and
  // later passes that packet to SwitchCore::HandleDeferredRecords.
  virtual bool DeferRecord(RoutedRecord record, TimePoint ready_time, PacketPool& pool) = 0;

  // Its turn_wait is the time until the port may write.
  [[nodiscard]] virtual PortStatus GetHostPortStatus(HostPortIndex port) const = 0;
  // Returns the time, before which the frame must not be written.
  virtual TimePoint ScheduleFrame(HostPortIndex port, size_t frame_size, TimePoint ready_time) = 0;
  // As SwitchOutput::WriteFrames.
  virtual size_t WriteFrames(HostPortIndex port, std::span<const iovec> frames) = 0;
};

}  // namespace suvi
