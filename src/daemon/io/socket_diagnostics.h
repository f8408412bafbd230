// Questions to the kernel about other processes' sockets; see sock_diag(7).
#pragma once

#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include "base/file_descriptor.h"

namespace suvi {

inline FileDescriptor OpenDiagnosticSocket() {
  return FileDescriptor(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
}

// The kernel answers within the call. Returns false unless the answer fills `response`.
template <typename Body, typename Response>
bool SendDiagnosticQuery(const FileDescriptor& netlink, const Body& body, Response& response) {
  const struct {
    nlmsghdr header;
    Body body;
  } request{{.nlmsg_len = sizeof(request),
             .nlmsg_type = SOCK_DIAG_BY_FAMILY,
             .nlmsg_flags = NLM_F_REQUEST},
            body};
  return send(netlink.get(), &request, sizeof(request), 0) >= 0 &&
         recv(netlink.get(), &response, sizeof(response), MSG_DONTWAIT) == sizeof(response);
}

// Whether it is certain that no socket of this network namespace would take a datagram from the
// caller's UDP socket at `local` to `peer`. It sends none. False without CONFIG_INET_UDP_DIAG.
bool IsUdpPeerMissing(const sockaddr_in& local, const sockaddr_in& peer);

}  // namespace suvi
