"""Background TCP flows between namespaces. Needs iperf3."""

import contextlib
import subprocess
from collections.abc import Iterator

from host_testbed import Host, start_in_namespace


@contextlib.contextmanager
def run_elephants(pairs: list[tuple[Host, Host]], stream_count: int = 1) -> Iterator[None]:
    """Send without pause from each source to its destination, from one second before the body."""
    with contextlib.ExitStack() as stack:
        def start_iperf(host: Host, *arguments: object) -> subprocess.Popen[str]:
            return stack.enter_context(
                start_in_namespace(host, "iperf3", "--forceflush", *arguments,
                                   stderr=subprocess.STDOUT))

        for index, (_, destination) in enumerate(pairs):
            server = start_iperf(destination, "--server", "--interval=0", f"--port={5201 + index}")
            assert server.stdout
            server.stdout.readline()
        clients = [start_iperf(source, "--client", destination.address, f"--port={5201 + index}",
                               "--time=0", f"--parallel={stream_count}")
                   for index, (source, destination) in enumerate(pairs)]
        for client in clients:
            if not any("bits/sec" in line for line in client.stdout or ()):
                raise RuntimeError(f"{client.args!r} ended before its first report")
        yield
        if any(client.poll() is not None for client in clients):
            raise RuntimeError("an elephant flow ended during the measurement")
