#include "daemon/io/peer_queue.h"

#include <linux/sockios.h>
#include <linux/unix_diag.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <cerrno>

#include "daemon/io/socket_diagnostics.h"

namespace suvi {
namespace {

template <typename Response>
bool SendQuery(const FileDescriptor& netlink, uint32_t inode, uint32_t show_flag,
               Response& response) {
  const unix_diag_req body{.sdiag_family = AF_UNIX,
                           .udiag_ino = inode,
                           .udiag_show = show_flag,
                           .udiag_cookie = {UINT32_MAX, UINT32_MAX}};
  return SendDiagnosticQuery(netlink, body, response);
}

// Returns 0 on failure, as before Linux 5.14. No namespace has that cookie.
uint64_t GetNamespaceCookie(const FileDescriptor& socket) {
  uint64_t cookie = 0;
  socklen_t size = sizeof(cookie);
  getsockopt(socket.get(), SOL_SOCKET, SO_NETNS_COOKIE, &cookie, &size);
  return cookie;
}

// Returns the first word of `attribute`, which `show_flag` requests, for the socket at `inode`.
std::optional<uint32_t> QueryAttribute(const FileDescriptor& netlink, uint32_t inode,
                                       uint32_t show_flag, uint16_t attribute) {
  // The requested attribute comes first.
  struct {
    nlmsghdr header;
    unix_diag_msg body;
    nlattr attribute;
    uint32_t value;
  } response{};
  if (!SendQuery(netlink, inode, show_flag, response) ||
      response.header.nlmsg_type != SOCK_DIAG_BY_FAMILY ||
      response.attribute.nla_type != attribute) {
    return std::nullopt;
  }
  return response.value;
}

}  // namespace

std::optional<uint32_t> QueryPeerUnreadSize(const FileDescriptor& socket) {
  const FileDescriptor netlink = OpenDiagnosticSocket();
  struct stat status {};
  if (!netlink.is_open() || fstat(socket.get(), &status) != 0) return std::nullopt;
  const std::optional<uint32_t> peer_inode =
      QueryAttribute(netlink, status.st_ino, UDIAG_SHOW_PEER, UNIX_DIAG_PEER);
  if (!peer_inode) return std::nullopt;
  return QueryAttribute(netlink, *peer_inode, UDIAG_SHOW_RQLEN, UNIX_DIAG_RQLEN);
}

bool IsPeerVisible(const FileDescriptor& socket) {
  const FileDescriptor netlink = OpenDiagnosticSocket();
  // An accepted socket belongs to the namespace from which its peer has connected.
  const uint64_t cookie = GetNamespaceCookie(socket);
  if (cookie == 0) return QueryPeerUnreadSize(socket).has_value();
  if (cookie != GetNamespaceCookie(netlink)) return false;
  // The kernel refuses inode 0 at once, and with ENOENT if it lacks CONFIG_UNIX_DIAG.
  struct {
    nlmsghdr header;
    int error;
  } response{};
  return SendQuery(netlink, /*inode=*/0, /*show_flag=*/0, response) &&
         response.header.nlmsg_type == NLMSG_ERROR && response.error == -EINVAL;
}

std::optional<uint32_t> QueryUnfinishedWriteSize(const FileDescriptor& socket) {
  int size = 0;
  if (ioctl(socket.get(), SIOCOUTQ, &size) != 0) return std::nullopt;
  return size;
}

}  // namespace suvi
