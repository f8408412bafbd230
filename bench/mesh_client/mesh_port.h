#pragma once

#include <netinet/in.h>

#include <functional>
#include <memory>
#include <string>

#include "base/units.h"

namespace suvi {

// Carries the UDP datagrams of one host. No call blocks.
class MeshPort {
 public:
  virtual ~MeshPort() = default;

  // Returns false, and sends nothing, under backpressure.
  virtual bool Send(in_addr destination, Bytes payload) = 0;
  virtual void Receive(const std::function<void(Bytes payload)>& on_datagram) = 0;
  // Returns whether everything that Send took has been written.
  virtual bool Flush() { return true; }
  [[nodiscard]] virtual uint64_t disconnect_count() const { return 0; }
};

// The port connects again whenever its ToR has closed the connection, and goes on with the first
// frame that it had not written whole.
std::unique_ptr<MeshPort> OpenStreamPort(const std::string& socket_path, in_addr address,
                                         const std::string& gateway_mac);
// A kernel UDP socket in the network namespace of a TAP host.
std::unique_ptr<MeshPort> OpenNamespacePort(const std::string& namespace_path);

}  // namespace suvi
