#!/usr/bin/env python3
"""Measure how long a ToR that holds many packets pauses its hosts at a restart and at a SIGKILL.

The pause is the longest round trip of a ping through the ToR; after a kill, the time from the
signal to the first reply. It includes the supervisor's delay, and new link sessions.
"""

import argparse
import concurrent.futures
import json
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

from outside_client import BULK_PAYLOAD_SIZE, PING_SIZE, HostEntry, OutsideHost

TOR = "tor-0-0"


def measure_ping(client: OutsideHost, server: OutsideHost) -> float:
    start_time = time.monotonic()
    for sender, receiver in ((client, server), (server, client)):
        sender.port.sendall(sender.build_frame(receiver.ip, PING_SIZE))
        receiver.receive_packet()
    return time.monotonic() - start_time


def reconnect_host(entry: HostEntry) -> OutsideHost:
    while True:
        try:
            return OutsideHost(entry)
        except ConnectionError:
            time.sleep(0.001)


def run_trial(suvi: str, packet_count: int) -> None:
    def query(command: str) -> Any:
        return json.loads(subprocess.check_output([suvi, command, "--json"]))

    hosts = query("status")["hosts"]
    client, sender, server, slow_reader = map(OutsideHost, hosts)
    sender.port.sendall(packet_count * sender.build_frame(slow_reader.ip, BULK_PAYLOAD_SIZE))
    round_trips_s = [measure_ping(client, server)]
    with concurrent.futures.ThreadPoolExecutor() as pool:
        restart = pool.submit(lambda: subprocess.check_output([suvi, "restart", TOR]))
        while not restart.done():
            round_trips_s.append(measure_ping(client, server))
        restart.result()
    held_count = query("stats")["totals"]["in_custody"]
    os.kill(query("status")["switches"][0]["pid"], signal.SIGKILL)
    kill_time = time.monotonic()
    while client.port.recv(4096):
        pass
    measure_ping(reconnect_host(hosts[0]), server)
    crash_pause_s = time.monotonic() - kill_time
    for _ in range(packet_count):
        slow_reader.receive_packet()
    print(f"{held_count} packets held, and all delivered: restart {max(round_trips_s):.3f} s, "
          f"SIGKILL {crash_pause_s:.3f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--suvi", default=str(Path(__file__).parents[1] / "build/bin/suvi"))
    parser.add_argument("--packets", type=int, default=160_000)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--base-port", type=int, default=14300)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        os.environ["SUVI_RUN_DIR"] = f"{directory}/run"
        topology = Path(directory, "fabric.yaml")
        topology.write_bytes(subprocess.check_output([
            options.suvi, "generate", "--pods=1", "--tors-per-pod=2", "--hosts-per-rack=2",
            "--link-rate=1Gbit", f"--base-port={options.base_port}", "--set=hold_timeout=60s",
            "--set=probe_period=10ms", "--aggs-per-pod=2", "--spines-per-plane=1"]))
        for _ in range(options.runs):
            with subprocess.Popen([options.suvi, "up", topology, "--foreground"],
                                  stdout=subprocess.DEVNULL) as supervisor:
                try:
                    while supervisor.poll() is None and subprocess.run(
                            [options.suvi, "health"], capture_output=True).returncode:
                        time.sleep(0.1)
                    run_trial(options.suvi, options.packets)
                finally:
                    supervisor.terminate()


if __name__ == "__main__":
    main()
