#pragma once

#include <functional>
#include <vector>

#include "base/units.h"
#include "daemon/control/capture_record.h"
#include "management/client/control_client.h"

namespace suvi {

// Receives a capture from a switch. A link's records are decoded here, at no cost to the switch.
class CaptureClient {
 public:
  // `packet` is an Ethernet frame on a host port, and an IP packet on a link.
  using PacketHandler = std::function<void(Duration unix_time, Bytes packet)>;

  // Captures everything from the return on.
  CaptureClient(const std::filesystem::path& run_directory, SwitchLabel label, CapturePoint point);

  // Waits up to `timeout` for packets. Returns false if the switch has closed the connection.
  bool ReadPackets(Duration timeout, const PacketHandler& handler);

  // Ends the capture, and reads the backlog. Returns false if the switch closes the connection or
  // is silent for `timeout` before the end, so that missed_count is only a lower bound.
  bool ReadRemainingPackets(Duration timeout, const PacketHandler& handler);

  // Frames or records that the switch left out because this client read too slowly.
  [[nodiscard]] uint64_t missed_count() const { return missed_count_; }

 private:
  bool WaitForInput(Duration timeout);

  ControlClient control_;
  bool is_host_port_;
  std::vector<uint8_t> input_;
  size_t input_size_ = 0;
  uint64_t missed_count_ = 0;
  bool has_final_header_ = false;
};

}  // namespace suvi
