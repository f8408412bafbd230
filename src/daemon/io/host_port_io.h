#pragma once

#include <sys/uio.h>

#include <functional>
#include <optional>
#include <span>

#include "base/traffic_class.h"
#include "core/wire/run.h"
#include "daemon/io/host_io_state.h"
#include "daemon/io/poll_set.h"
#include "daemon/io/working_set.h"

namespace suvi {

// An Ethernet header with a VLAN tag, and the largest IPv4 packet. The core enforces the host MTU.
inline constexpr size_t kMaxFrameSize = 18 + 65535;

// `frames` are as for HostPortIo::WriteFrames.
inline size_t CountPrefixedPackets(std::span<const iovec> frames) {
  size_t count = 0;
  for (const iovec& frame : frames) count += GetPrefixedPacketCount(frame.iov_base);
  return count;
}

// The I/O of one host port. Each batch calls AddToPoll, may wait, calls PreparePoll, polls, and
// calls BeginBatch before it reads or writes. No call blocks.
class HostPortIo {
 public:
  virtual ~HostPortIo() = default;

  // Input that would have to wait for another than `readable_classes` need not wake the switch.
  virtual void AddToPoll(PollSet& poll_set, ClassSet readable_classes) = 0;
  // Adds what each batch touches.
  virtual void AddToWorkingSet(WorkingSet& /*working_set*/) const {}
  // Takes the samples that only the poll's result can validate.
  virtual void PreparePoll(TimePoint /*now*/) {}
  virtual void BeginBatch(TimePoint now) = 0;

  [[nodiscard]] virtual bool is_tap() const = 0;
  [[nodiscard]] virtual bool has_tap_device() const { return false; }
  // Differs for each host that connects, and is zero while none takes frames. Input can remain
  // after a host has disconnected.
  [[nodiscard]] virtual uint64_t connection_id() const = 0;
  [[nodiscard]] bool is_connected() const { return connection_id() != 0; }
  // True if ReadFrame has a frame that polling would not report.
  [[nodiscard]] virtual bool HasBufferedFrame(ClassSet readable_classes) const = 0;
  // An upper bound on the bytes that the host has sent, and the core has not taken.
  [[nodiscard]] virtual size_t GetMaxUnreadSize() const { return 0; }
  // Notes what the host has sent so far.
  virtual void MarkInput() {}
  // Returns a number of further bytes, within which ReadFrame returns the rest of that. A port that
  // does not keep its frames' order knows none until the rest is empty.
  virtual std::optional<size_t> FindMarkedInputEnd() { return 0; }
  // Returns the next frame, valid until the next call. The work in one batch is bounded.
  virtual std::optional<Bytes> ReadFrame(ClassSet readable_classes) = 0;
  // Call it after ReadFrame, before that of another port. Invalidates the last frame.
  virtual void FinishReading() {}
  // When the frame that ReadFrame returned last could start to cross the host link.
  [[nodiscard]] virtual TimePoint input_time() const = 0;
  // Above 1 if that frame has a run.
  [[nodiscard]] virtual size_t input_packet_count() const { return 1; }
  // True if that frame may be of an earlier host than the connected one.
  [[nodiscard]] virtual bool IsInputStale() const { return false; }
  // While ReadFrame cannot get to a new host's first frames, shows them to `visit` now and then.
  virtual void PeekFrames(TimePoint /*now*/, const std::function<void(Bytes)>& /*visit*/) {}
  // As SwitchOutput::WriteFrames.
  virtual size_t WriteFrames(std::span<const iovec> frames) = 0;
  // As SwitchOutput::HasUnreadFrames.
  [[nodiscard]] virtual bool HasUnreadFrames() const { return false; }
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
