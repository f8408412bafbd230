"""A traffic host replaces a class connection that has closed beside its main one."""

import contextlib
import ctypes
import os
import socket
import stat
from collections.abc import Callable
from pathlib import Path

from flow_runs import assert_clean_delivery, read_summary, write_file
from harness import TIMEOUT_S, Fabric, wait_until
from namespace_hosts import REQUIRES_ROOT

SYS_PIDFD_GETFD = 438
FLOWS = """flow_id,start_s,src_host,dst_host,size_bytes,dscp
first,0,0,2,1000,CS1
other,0,0,2,1000,AF41
second,3,0,2,1000,CS1
"""


def shut_down_bulk_connections(pid: int) -> int:
    """Returns the number of such connections that the ToR `pid` has."""
    count = 0
    with open(os.pidfd_open(pid), "rb") as process:
        for path in Path(f"/proc/{pid}/fd").iterdir():
            descriptor = ctypes.CDLL(None).syscall(SYS_PIDFD_GETFD, process.fileno(),
                                                   int(path.name), 0)
            if descriptor < 0:
                continue
            if not stat.S_ISSOCK(os.fstat(descriptor).st_mode):
                os.close(descriptor)
                continue
            with socket.socket(fileno=descriptor) as connection, contextlib.suppress(OSError):
                if "suvi-class=bulk" in str(connection.getpeername()):
                    connection.shutdown(socket.SHUT_RD)
                    count += 1
    return count


@REQUIRES_ROOT
def test_run_goes_on_after_a_class_connection_closes(start_fabric: Callable[..., Fabric]) -> None:
    fabric = start_fabric(pods=1, aggs_per_pod=1)
    flow_path = write_file(fabric, "input.csv", FLOWS)
    tor_pid = fabric.get_switch("tor-0-0")["pid"]
    with fabric.spawn("run", "--flows", flow_path, "--output-dir", fabric.directory) as run:
        try:
            wait_until(lambda: shut_down_bulk_connections(tor_pid))
            run.wait(TIMEOUT_S)
        finally:
            run.kill()
    assert_clean_delivery(read_summary(fabric.directory))
