"""Asks the kernel, by sock_diag(7), how many bytes a stream socket's peer has yet to read."""

import os
import select
import socket
import struct

NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST = 4, 20, 1
# Pairs of a UDIAG_SHOW_* flag and the UNIX_DIAG_* attribute that it selects.
PEER_INODE, UNREAD_BYTES = (0x04, 2), (0x10, 4)
# A nlmsghdr and a unix_diag_req; a nlmsghdr and a unix_diag_msg; an attribute's first 8 bytes.
REQUEST, REPLY, ATTRIBUTE = (struct.Struct(text) for text in ("IHH8xB3xiIIq", "4xH26x", "HHI"))


def query_socket(inode, field):
    """Returns PEER_INODE or UNREAD_BYTES of the Unix socket `inode`, or None if it is closed."""
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_SOCK_DIAG) as netlink:
        netlink.send(REQUEST.pack(REQUEST.size, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, socket.AF_UNIX,
                                  -1, inode, field[0], -1))
        reply = netlink.recv(4096)
    if REPLY.unpack_from(reply)[0] != SOCK_DIAG_BY_FAMILY:
        return None
    _, attribute, value = ATTRIBUTE.unpack_from(reply, REPLY.size)
    return value if attribute == field[1] else None


def count_unread_bytes(stream_socket):
    """Returns None unless the peer has accepted the connection, and has not closed it."""
    peer_inode = query_socket(os.fstat(stream_socket.fileno()).st_ino, PEER_INODE)
    byte_count = query_socket(peer_inode, UNREAD_BYTES) if peer_inode else None
    # A peer that closes signals POLLHUP before the kernel empties its queue.
    poller = select.poll()
    poller.register(stream_socket, select.POLLHUP)
    return None if poller.poll(0) else byte_count
