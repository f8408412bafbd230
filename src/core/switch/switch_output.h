#pragma once

#include <sys/uio.h>

#include <span>

#include "base/ids.h"
#include "base/traffic_class.h"
#include "core/wire/datagram.h"

namespace suvi {

// Where a switch's output goes. The memory behind the arguments is valid only during the call.
class SwitchOutput {
 public:
  virtual ~SwitchOutput() = default;

  // Sends the datagrams to the neighbor on `port`. Like any wire, it may lose them.
  virtual void SendDatagrams(PortIndex port, const DatagramBatch& batch) = 0;
  // The driver may hold datagrams back until this call, which each batch makes after its last send.
  virtual void FlushDatagrams() {}
  // Whether it is certain that no process has the socket of the neighbor on `port`.
  [[nodiscard]] virtual bool IsNeighborGone(PortIndex /*port*/) { return false; }
  // While IsCapturing is true, CaptureRecord gets every record that a link sends or accepts, whole
  // and unsealed.
  [[nodiscard]] virtual bool IsCapturing() const { return false; }
  virtual void CaptureRecord(PortIndex /*port*/, bool /*is_outgoing*/, Bytes /*record*/) {}

  // Writes up to 1,024 frames, each with its 4-byte big-endian length in front, to a connected
  // host. Returns how many are now completely written. The next call starts with the first frame
  // that was not, so a driver that wrote part of it only has to remember the offset. The driver
  // must not call into the switch from here.
  virtual size_t WriteFrames(HostPortIndex port, std::span<const iovec> frames) = 0;
  // Whether the host is known to have left a written frame unread. It may take a system call.
  [[nodiscard]] virtual bool HasUnreadFrames(HostPortIndex /*port*/) const { return false; }
};

}  // namespace suvi
