#pragma once

#include <future>
#include <string>

#include "base/file_descriptor.h"

namespace suvi {

// Reads how many packets the root qdisc of a device has dropped. A query takes the kernel's RTNL
// lock, which other programs hold for many milliseconds, so all but the first run on a thread.
class QdiscDropReader {
 public:
  // The device is in the calling thread's network namespace.
  explicit QdiscDropReader(const std::string& device_name);

  // Returns the result of the latest finished query. With `needs_update`, a later call returns one
  // that is no older than this call.
  uint64_t PollTotal(bool needs_update);
  [[nodiscard]] bool is_updating() const { return query_.valid(); }

 private:
  [[nodiscard]] uint64_t QueryTotal() const;

  FileDescriptor socket_;
  int device_index_;
  uint64_t total_;
  bool needs_update_ = false;
  std::future<uint64_t> query_;
};

}  // namespace suvi
