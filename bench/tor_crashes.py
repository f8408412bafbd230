#!/usr/bin/env python3
"""Kills ToRs with SIGKILL at random times, under the mesh traffic of an outside client at 70% load.

Each ToR is killed and restarted independently, so both ends of a flow are often down together.
Half of the kills come within 10 ms of a start. The client is the CMake target mesh-client. The
exit status is 1 if a packet is lost, a connection is closed, or a counter is not exact.
"""

import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from experiment import Testbed, create_parser
from fault_isolation import Scenario, ScenarioRun
from figures import Figure, FigureTable
from mesh_traffic import GroupRecord

MAX_UPTIME_S = 1.0
MAX_START_TIME_S = 0.01
MAX_DOWNTIME_S = 0.03
HOLDER_KILL_INTERVAL_S = 1.0


class CrashRun(ScenarioRun):
    def get_pid(self, tor: str) -> int | None:
        switches = json.loads(self.run_suvi("status", "--json"))["switches"]
        pid: int | None = next(row["pid"] for row in switches if row["name"] == tor)
        return pid

    def crash_repeatedly(self, tor: str, end_unix_s: float) -> int:
        """Return the number of kills."""
        generator = random.Random(f"{self.flows[0]} {tor}")
        command = [self.testbed.options.suvi, "fault", "restart", tor,
                   f"--run-dir={self.testbed.directory / 'run'}"]
        kill_count = 0
        while time.time() < end_unix_s:
            time.sleep(generator.uniform(0, MAX_UPTIME_S))
            os.kill(self.get_pid(tor) or sys.exit(f"{tor} has died by itself"), signal.SIGKILL)
            time.sleep(generator.uniform(0, MAX_DOWNTIME_S))
            # The later command kills the process that the earlier one is starting.
            with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL):
                time.sleep(generator.uniform(0, MAX_START_TIME_S))
                subprocess.run(command, capture_output=True)
            kill_count += 2
        return kill_count

    def kill_holders_repeatedly(self, end_unix_s: float) -> int:
        """Kill the holders in turn, and return the number of kills."""
        directory = json.loads(self.run_suvi("status", "--json"))["directory"]
        kill_count = 0
        while self.testbed.options.kills_holders and time.time() < end_unix_s:
            record = Path(directory, f"fabric+holder{kill_count % 2}.lock").read_bytes()
            os.kill(int.from_bytes(record, sys.byteorder), signal.SIGKILL)
            kill_count += 1
            time.sleep(HOLDER_KILL_INTERVAL_S)
        return kill_count

    def apply_faults(self, start_unix_s: float) -> None:
        tors = self.testbed.list_switches("tor-")
        end_unix_s = start_unix_s + self.scenario.duration_s - MAX_UPTIME_S
        time.sleep(max(start_unix_s - time.time(), 0) + MAX_UPTIME_S)
        with ThreadPoolExecutor(len(tors) + 1) as executor:
            holder_kills = executor.submit(self.kill_holders_repeatedly, end_unix_s)
            self.kill_count = sum(executor.map(self.crash_repeatedly, tors,
                                               [end_unix_s] * len(tors)))
            self.holder_kill_count = holder_kills.result()

    def list_crash_figures(self) -> Iterator[Figure]:
        total = sum(self.record.groups.values(), GroupRecord())
        counters = self.stats["totals"]
        yield Figure("kills", self.kill_count)
        yield Figure("of these, before the process had finished starting",
                     self.kill_count - sum(row["starts"] - 1 for row in self.stats["switches"]))
        yield Figure("kills of holders", self.holder_kill_count)
        yield Figure("received packets", total.received_count)
        yield Figure("lost packets", total.lost_count, at_most=0)
        yield Figure("closed connections", self.record.disconnect_count, at_most=0)
        yield Figure("misordered, duplicated or damaged",
                     total.misordered_count + self.record.damaged_count, at_most=0)
        for name in ("accepted", "delivered", "confirmed"):
            yield Figure(f"difference between {name} and received",
                         abs(counters[name] - total.received_count), at_most=0)
        yield Figure("median delay, ms", 1e3 * total.get_delay_quantile(0.5))
        yield Figure("longest delay, ms", 1e3 * total.max_delay_s)


def main() -> int:
    parser = create_parser(__doc__, "small")
    parser.add_argument("--duration-s", type=float, default=80, help="default: %(default)s")
    parser.add_argument("--packet-bytes", type=int, default=1400, help="UDP payload, at least 8")
    parser.add_argument("--kill-holders", dest="kills_holders", action="store_true",
                        help="also kill the two holders in turn")
    parser.set_defaults(tap_every=None)
    options = parser.parse_args()
    table = FigureTable()
    with tempfile.TemporaryDirectory() as directory:
        testbed = Testbed(options, options.output_dir or Path(directory))
        for seed in options.seeds:
            run = CrashRun(testbed, Scenario(options.duration_s), seed)
            table.add_figures(run.list_crash_figures())
    print(testbed.describe_fabric(), table.format_header(), *table.format_lines(), sep="\n")
    return int(table.count_misses() > 0)


if __name__ == "__main__":
    sys.exit(main())
