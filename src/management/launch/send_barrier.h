// Makes a namespace's programs fail to send by a port that is about to be removed, as they will
// afterwards. The frames in the device's queues stay, and the host still receives.
#pragma once

#include <vector>

#include "daemon/io/tap_record.h"
#include "management/topology/topology.h"

namespace suvi {

// It removes the device's routes, and blocks its source addresses. After a killed command, `suvi
// netns add` restores the fabric's routes.
class SendBarrier {
 public:
  // Does nothing if the device is gone, or if the namespace filters all devices by reverse path,
  // because it would then discard what it receives.
  SendBarrier(const AddressPlan& addresses, HostLocation host, const TapRecord& record);
  // Restores the routes if the device still exists.
  ~SendBarrier();
  SendBarrier(const SendBarrier&) = delete;
  SendBarrier& operator=(const SendBarrier&) = delete;

 private:
  const TapRecord& record_;
  // The device's rp_filter, and the text that it had. The path is empty if nothing has changed.
  std::filesystem::path filter_path_;
  std::string filter_text_;
  std::vector<std::vector<std::byte>> routes_;
};

}  // namespace suvi
