"""Simultaneous kernel TCP transfers between namespaces."""

import concurrent.futures
import contextlib
import socket
import threading
import time

from host_testbed import Host, open_tcp_socket

TIMEOUT_S = 120
CHUNK = memoryview(bytes(4 << 20))


def send_bytes(sender: socket.socket, byte_count: int, start_event: threading.Event) -> None:
    start_event.wait(TIMEOUT_S)
    for offset in range(0, byte_count, len(CHUNK)):
        sender.sendall(CHUNK[:byte_count - offset])
    sender.shutdown(socket.SHUT_WR)


def receive_bytes(receiver: socket.socket, byte_count: int, buffer: bytearray) -> float:
    """Return the time at which the last byte arrived."""
    while byte_count > 0:
        # MSG_WAITALL keeps the threads out of the interpreter, whose lock they would queue for.
        size = receiver.recv_into(buffer, min(byte_count, len(buffer)), socket.MSG_WAITALL)
        if size == 0:
            raise ConnectionError(f"the connection ended with {byte_count} bytes missing")
        byte_count -= size
    return time.monotonic()


def shut_down(connection: socket.socket) -> None:
    with contextlib.suppress(OSError):
        connection.shutdown(socket.SHUT_RDWR)


def time_transfers(pairs: list[tuple[Host, Host]], byte_count: int) -> list[float]:
    """Send `byte_count` bytes for each (source, destination); return the durations."""
    start_event = threading.Event()
    buffer = bytearray(len(CHUNK))
    with concurrent.futures.ThreadPoolExecutor(2 * len(pairs)) as executor, \
            contextlib.ExitStack() as stack:
        stack.callback(start_event.set)
        finish_times = []
        for source, destination in pairs:
            listener = stack.enter_context(open_tcp_socket(destination.namespace))
            listener.listen()
            sender = stack.enter_context(open_tcp_socket(source.namespace))
            sender.connect((destination.address, listener.getsockname()[1]))
            receiver = stack.enter_context(listener.accept()[0])
            # After an error, this wakes the threads that are blocked on the connection.
            stack.callback(shut_down, sender)
            stack.callback(shut_down, receiver)
            executor.submit(send_bytes, sender, byte_count, start_event)
            finish_times.append(executor.submit(receive_bytes, receiver, byte_count, buffer))
        start_time = time.monotonic()
        start_event.set()
        durations = [future.result(TIMEOUT_S) - start_time for future in finish_times]
    return durations
