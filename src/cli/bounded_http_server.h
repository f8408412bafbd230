#pragma once

#include <httplib.h>

#include <list>

#include "core/config/switch_config.h"
#include "daemon/io/poll_set.h"

namespace suvi {

// Serves requests without a body, one for each connection, in one thread. cpp-httplib parses and
// formats them in memory, because on a socket it bounds neither their size nor their duration.
class BoundedHttpServer : private httplib::Server {
 public:
  // Port 0 selects a free one.
  explicit BoundedHttpServer(Endpoint endpoint);

  using httplib::Server::Get;
  [[nodiscard]] uint16_t GetPort() const;
  [[noreturn]] void ServeRequests();

 private:
  struct Connection {
    FileDescriptor socket;
    TimePoint deadline;
    PollEvents events = 0;
    std::string request;
    std::string response;
    size_t sent_size = 0;
  };

  void AcceptClient();
  // Returns false once the connection must be closed.
  bool ServeConnection(Connection& connection);
  std::string BuildResponse(std::string_view request);

  FileDescriptor listener_;
  // Oldest first.
  std::list<Connection> connections_;
};

}  // namespace suvi
