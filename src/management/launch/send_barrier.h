// Makes a namespace's programs fail to send by a port that is about to be removed, as they will
// afterwards. The frames in the device's queues stay, and the host still receives.
#pragma once

#include <vector>

#include "base/file_descriptor.h"
#include "daemon/io/tap_record.h"
#include "management/topology/topology.h"

namespace suvi {

// It removes the device's routes, and blocks its source addresses. After a killed command, `suvi
// netns add` restores the fabric's routes.
class SendBarrier {
 public:
  // Does nothing if the device is gone.
  SendBarrier(const AddressPlan& addresses, HostLocation host, const TapRecord& record);
  // Restores the filters, and the routes if the device still exists.
  ~SendBarrier();
  SendBarrier(const SendBarrier&) = delete;
  SendBarrier& operator=(const SendBarrier&) = delete;

 private:
  // Without its routes, a device that filters by reverse path would discard what it receives. The
  // other devices keep their filters.
  void DisableFilter(const std::string& device_name);
  void SetFilter(const std::string& device_name, const std::string& text);

  const TapRecord& record_;
  FileDescriptor namespace_file_;
  // Each changed rp_filter's device and former text, in the order of the changes.
  std::vector<std::pair<std::string, std::string>> former_filters_;
  std::vector<std::vector<std::byte>> routes_;
};

}  // namespace suvi
