#!/usr/bin/env python3
"""Restart every switch in turn, ToRs included, under uniform load and beside a slow reader.

The first host sends to the last one for the whole run, twice as fast as that reads. Exits with
status 1 if a packet is lost or reordered, a connection closes, or a gap exceeds 0.5 s.
"""

import contextlib
import json
import socket
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from experiment import FlowRow, Testbed, create_parser

MAX_GAP_S = 0.5
SLOW_READER_SHARE = 0.1  # Of its link's rate.
READ_SIZE = 2000


def copy_stream(source: socket.socket, destination: socket.socket, read_interval_s: float) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(READ_SIZE):
            destination.sendall(data)
            time.sleep(read_interval_s)
        destination.shutdown(socket.SHUT_RDWR)


def start_slow_relay(path: Path, rate_bps: float) -> None:
    """Stand between the port at `path` and its next client, and read the port at `rate_bps`."""
    port_path = path.rename(path.with_suffix(".port"))
    listener = socket.create_server(str(path), family=socket.AF_UNIX)

    def relay() -> None:
        with listener, listener.accept()[0] as client, socket.socket(socket.AF_UNIX) as port:
            port.connect(str(port_path))
            threading.Thread(target=copy_stream, args=(client, port, 0), daemon=True).start()
            copy_stream(port, client, 8 * READ_SIZE / rate_bps)

    threading.Thread(target=relay, daemon=True).start()


def generate_flows(testbed: Testbed, load: float, duration_s: float, seed: int) -> list[FlowRow]:
    pair = {0, testbed.host_count - 1}
    flows = [flow for flow in testbed.generate_flows("uniform", duration_s, seed, f"--load={load}")
             if not pair & {int(flow["src_host"]), int(flow["dst_host"])}]
    read_rate_bps = SLOW_READER_SHARE * testbed.host_rate_bps
    return [*flows, {"flow_id": int(flows[-1]["flow_id"]) + 1, "start_s": 0, "src_host": 0,
                     "dst_host": max(pair), "size_bytes": int(read_rate_bps * duration_s / 8),
                     "rate_bps": int(2 * read_rate_bps)}]


def run_trial(testbed: Testbed, load: float, duration_s: float, seed: int) -> bool:
    """Print one line, and return whether the hosts noticed nothing."""
    restart_times_s = []

    def restart_switches(run_directory: str) -> None:
        while json.loads(testbed.run_suvi("stats", "--json", run_directory))["totals"][
                "accepted"] == 0:
            time.sleep(0.2)
        start_time = time.monotonic()
        testbed.run_suvi("restart", *testbed.switch_names, run_directory)
        restart_times_s.append(time.monotonic() - start_time)

    @contextlib.contextmanager
    def restart_during_run(run_directory: str) -> Iterator[None]:
        hosts = json.loads(testbed.run_suvi("status", "--json", run_directory))["hosts"]
        start_slow_relay(Path(hosts[-1]["socket"]), SLOW_READER_SHARE * testbed.host_rate_bps)
        thread = threading.Thread(target=restart_switches, args=(run_directory,), daemon=True)
        thread.start()
        yield
        thread.join()

    result = testbed.run(f"seed-{seed}", generate_flows(testbed, load, duration_s, seed),
                         during_run=restart_during_run)
    if not restart_times_s or restart_times_s[0] > duration_s:
        sys.exit(f"the restarts failed, or outlasted --duration: {restart_times_s}")
    packets = result.summary["packets"]
    gap_s = result.summary["failover"]["longest_delivery_gap_s"]
    closed_count = len(result.evidence["hosts"]["port_failures"])
    problems = result.describe_problems()
    print(f"seed {seed}: {len(testbed.switch_names)} restarts in {restart_times_s[0]:.1f} s, "
          f"{packets['sent']} packets, {packets['missing']} missing, {packets['reordered']} "
          f"reordered, {closed_count} connections closed, longest gap {gap_s:.3f} s, "
          f"cpu_limited {result.summary['cpu_limited']}", *problems, sep="\n  ", flush=True)
    return not (problems or packets["missing"] or closed_count or gap_s > MAX_GAP_S)


def main() -> None:
    parser = create_parser(__doc__, "small")
    parser.add_argument("--load", type=float, default=0.7)
    parser.add_argument("--duration", type=float, default=15, help="seconds of load")
    options = parser.parse_args()
    if options.simulate:
        parser.error("this benchmark needs real processes")
    with tempfile.TemporaryDirectory() as directory:
        testbed = Testbed(options, options.output_dir or Path(directory))
        print(testbed.describe_fabric(), flush=True)
        results = [run_trial(testbed, options.load, options.duration, seed)
                   for seed in options.seeds]
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
