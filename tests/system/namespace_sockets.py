"""Sockets of the test process in the network namespaces of hosts, and numbered datagrams."""

import concurrent.futures
import contextlib
import ctypes
import socket
from collections.abc import Callable, Iterable
from typing import Any

CLONE_NEWNET = 0x40000000
SO_SNDBUFFORCE = 32
SO_RCVBUFFORCE = 33
UDP_PORT = 2000


def call_in_namespace(namespace: str, function: Callable[[], Any]) -> Any:
    """Returns the result of `function`, which runs on a thread in `namespace`."""

    def call_in_thread() -> Any:
        with open(f"/run/netns/{namespace}") as namespace_file:
            if ctypes.CDLL(None, use_errno=True).setns(namespace_file.fileno(), CLONE_NEWNET):
                raise OSError(ctypes.get_errno(), f"setns to {namespace} failed")
        return function()

    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        return pool.submit(call_in_thread).result()


def open_socket(namespace: str, kind: int = socket.SOCK_DGRAM, protocol: int = 0,
                family: int = socket.AF_INET) -> socket.socket:
    """Returns a socket whose buffers are too large to block or overflow in a test."""
    result = call_in_namespace(namespace, lambda: socket.socket(family, kind, protocol))
    for option in (SO_SNDBUFFORCE, SO_RCVBUFFORCE):
        result.setsockopt(socket.SOL_SOCKET, option, 128 << 20)
    result.settimeout(15)
    return result


def open_udp_socket(namespace: str, address: str = "") -> socket.socket:
    """Returns a socket that is bound to UDP_PORT."""
    result = open_socket(namespace)
    result.bind((address, UDP_PORT))
    return result


def send_numbers(sender: socket.socket, address: str, numbers: Iterable[int],
                 size: int = 1400) -> None:
    for number in numbers:
        sender.sendto(number.to_bytes(size, "big"), (address, UDP_PORT))


def receive_numbers(receiver: socket.socket, count: int) -> list[int]:
    """Returns the numbers of `count` datagrams, or of fewer after the socket's timeout."""
    numbers: list[int] = []
    with contextlib.suppress(TimeoutError):
        while len(numbers) < count:
            numbers.append(int.from_bytes(receiver.recv(65535)[-4:], "big"))
    return numbers
