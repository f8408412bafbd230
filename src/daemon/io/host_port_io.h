#pragma once

#include <sys/uio.h>

#include <functional>
#include <optional>
#include <span>

#include "core/wire/ipv4.h"
#include "daemon/io/host_io_state.h"
#include "daemon/io/poll_set.h"

namespace suvi {

// An Ethernet header with a VLAN tag, and the largest IPv4 packet. The core enforces the host MTU.
inline constexpr size_t kMaxFrameSize = 18 + 65535;

// The I/O of one host port. Each batch calls AddToPoll, polls, and calls BeginBatch before it reads
// or writes. No call blocks.
class HostPortIo {
 public:
  virtual ~HostPortIo() = default;

  // Unless `can_read`, input does not wake the switch.
  virtual void AddToPoll(PollSet& poll_set, bool can_read) = 0;
  virtual void BeginBatch(TimePoint now) = 0;

  [[nodiscard]] virtual bool is_tap() const = 0;
  [[nodiscard]] virtual bool has_tap_device() const { return false; }
  // Differs for each host that connects, and is zero while none takes frames. Input can remain
  // after a host has disconnected.
  [[nodiscard]] virtual uint64_t connection_id() const = 0;
  [[nodiscard]] bool is_connected() const { return connection_id() != 0; }
  // True if ReadFrame has a frame that polling would not report.
  [[nodiscard]] virtual bool HasBufferedFrame() const = 0;
  // For a stream port: the bytes that it has read from the host, and the core has not taken.
  [[nodiscard]] virtual size_t GetBufferedSize() const { return 0; }
  // True if the queues of a TAP device may have frames. Only ReadFrame moves them to the port.
  [[nodiscard]] virtual bool HasDeviceInput() const { return false; }
  // Returns the next frame, valid until the next call. The work in one batch is bounded.
  virtual std::optional<Bytes> ReadFrame() = 0;
  // Call it after ReadFrame, before that of another port. Invalidates the last frame.
  virtual void FinishReading() {}
  // When the frame that ReadFrame returned last could start to cross the host link.
  [[nodiscard]] virtual TimePoint input_time() const = 0;
  // True if that frame may be of an earlier host than the connected one.
  [[nodiscard]] virtual bool IsInputStale() const { return false; }
  // While ReadFrame cannot get to a new host's first frames, shows them to `visit` now and then.
  virtual void PeekFrames(TimePoint /*now*/, const std::function<void(Bytes)>& /*visit*/) {}
  // As SwitchOutput::WriteFrames.
  virtual size_t WriteFrames(std::span<const iovec> frames) = 0;
  // True if the host has read since the last such result, although WriteFrames takes no frame.
  virtual bool PollReadProgress(TimePoint /*now*/) { return false; }

  // For a port that another has replaced, and that gets no other call from then on. Returns true
  // once its destructor will not block.
  virtual bool PollClose() { return true; }
  // True while the port has yet to count the losses of a device that it closes.
  [[nodiscard]] virtual bool IsClosing() const { return false; }

  // True if a host is connected, or ReadFrame has input of an earlier one to return.
  [[nodiscard]] virtual bool IsInUse() const = 0;
  // Changes nothing. A port that is constructed from the result has connection_id 1 or 0.
  [[nodiscard]] virtual HostIoState ExportState() const = 0;
};

}  // namespace suvi
