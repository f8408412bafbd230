#include "daemon/io/socket_diagnostics.h"

#include <linux/inet_diag.h>

#include <cerrno>

namespace suvi {
namespace {

// Returns 0 if a socket would take a datagram from `source` to `destination`, and else an errno.
int FindUdpSocket(const FileDescriptor& netlink, const sockaddr_in& source,
                  const sockaddr_in& destination) {
  // For UDP, `id` describes the datagram and not the socket (udp_dump_one).
  const inet_diag_req_v2 body{.sdiag_family = AF_INET,
                              .sdiag_protocol = IPPROTO_UDP,
                              .id = {.idiag_sport = source.sin_port,
                                     .idiag_dport = destination.sin_port,
                                     .idiag_src = {source.sin_addr.s_addr},
                                     .idiag_dst = {destination.sin_addr.s_addr},
                                     .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}};
  struct {
    nlmsghdr header;
    int error;
  } response{};
  if (!SendDiagnosticQuery(netlink, body, response)) return EIO;
  return response.header.nlmsg_type == NLMSG_ERROR ? -response.error : 0;
}

}  // namespace

bool IsUdpPeerMissing(const sockaddr_in& local, const sockaddr_in& peer) {
  const FileDescriptor netlink = OpenDiagnosticSocket();
  // A kernel that cannot search answers ENOENT too, and then also for the caller's socket.
  return FindUdpSocket(netlink, local, peer) == ENOENT && FindUdpSocket(netlink, peer, local) == 0;
}

}  // namespace suvi
