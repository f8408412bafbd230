#!/usr/bin/env python3
"""Run one machine's part of a measurement on many machines.

Give every machine the same arguments but --machine, and the same key file:

    bench/many_machines.py mesh --machines 10.0.0.1,10.0.0.2 --machine 10.0.0.1 \\
        --key-file suvi.key --start-at 1800000000 --output-dir part

Each generates the same topology and flows, starts its switches, sends from --start-at on while it
measures bare UDP round trips, and stops them. The clocks must agree within a few milliseconds. Then
copy every machine's part/result to one machine, and print the figures:

    bench/many_machines.py figures result-* --summary merged.json

For the large preset on 64 machines of 4 cores, allow 130 s until --start-at, and give `swing`:

    --preset large --link-mbps 0.8 --ping-peers 8 --open-flows 32000000 --phase 12 --duration 84
"""

import argparse
import csv
import dataclasses
import ipaddress
import json
import random
import re
import shutil
import statistics
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

from experiment import DEFAULT_PROGRAM, FLOW_COLUMNS, FlowRow
from figures import Figure, FigureTable
from mesh_traffic import GroupRecord, generate_mesh_flows, run_mesh_client
from underlay_ping import measure_round_trips

MESH_LOAD = 0.7
MESH_POLL_INTERVAL_S = 0.002
IDLE_TIMEOUT_S = 2
RING_SIZE = 128
# The share of the hosts that train, each at line rate.
TRAINING_LOAD = 0.55
STEP_S = 1.5
STEP_COUNT = 6
# Of a 1,442-byte frame.
PAYLOAD_SHARE = 1400 / 1442
# Two peaks, and then a plateau. `balance` needs half of the loaded time without steps or faults.
PHASE_COUNT = 4
DEFAULT_DURATIONS_S = {"mesh": 10, "training": (STEP_COUNT + 1) * STEP_S, "swing": 48}


def list_training_flows(hosts: list[int], host_rate_bps: float, seed: int) -> Iterator[FlowRow]:
    """Yield independent rings, whose first steps start at random times within one step."""
    generator = random.Random(seed)
    training_hosts = generator.sample(hosts, round(TRAINING_LOAD * len(hosts)))
    ring_count = max(len(training_hosts) // RING_SIZE, 1)
    for ring_index in range(ring_count):
        ring = training_hosts[ring_index::ring_count]
        start_s = generator.uniform(0, STEP_S)
        for step in range(STEP_COUNT):
            for source, destination in zip(ring, ring[1:] + ring[:1]):
                yield dict(start_s=0 if step else f"{start_s:.6f}", src_host=source,
                           dst_host=destination, job=f"ring-{ring_index}-step-{step}",
                           size_bytes=int(STEP_S * host_rate_bps / 8 * PAYLOAD_SHARE),
                           after=f"@ring-{ring_index}-step-{step - 1}" if step else "")


def run_suvi(program: Path, *arguments: object, output: Path | None = None) -> None:
    """A broken promise is a result, not an error."""
    process = subprocess.run([str(word) for word in (program, *arguments)],
                             stdout=output.open("w") if output else None)
    if process.returncode not in (0, 1):
        sys.exit(f"suvi {arguments[0]} exited with {process.returncode}")


class MachineRun:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        directory: Path = options.output_dir
        self.topology_path, self.flow_path = directory / "fabric.yaml", directory / "flows.csv"
        self.run_directory, self.result_directory = directory / "run", directory / "result"
        self.result_directory.mkdir(parents=True, exist_ok=True)
        run_suvi(options.suvi, "generate", "--explicit", f"--preset={options.preset}",
                 f"--machines={options.machines}", f"--key-file={options.key_file.resolve()}",
                 f"--link-rate={options.link_mbps}Mbit", f"--base-port={options.base_port + 1}",
                 *(f"--{text}" for text in options.shape),
                 *(f"--set={text}" for text in options.settings), output=self.topology_path)
        racks = re.findall(r"hosts: (\d+),.* machine: ([\d.]+)", self.topology_path.read_text())
        self.hosts_per_rack = int(racks[0][0])
        self.host_machines = [machine for count, machine in racks for _ in range(int(count))]

    def run_fabric_command(self, *arguments: object, output: Path | None = None) -> None:
        run_suvi(self.options.suvi, *arguments, f"--run-dir={self.run_directory}", output=output)

    def write_flows(self) -> None:
        options = self.options
        if options.workload == "swing":
            run_suvi(options.suvi, "workload", "swing", f"--topology={self.topology_path}",
                     f"--period={options.phase}s", f"--duration={options.duration}s",
                     f"--plateau={options.duration - PHASE_COUNT * options.phase}s",
                     *([f"--skew={options.skew}"] if options.skew else []),
                     f"--seed={options.seed}",
                     f"--open-flows={options.open_flows}", output=self.flow_path)
            return
        flows = list_training_flows(list(range(len(self.host_machines))), 1e6 * options.link_mbps,
                                    options.seed)
        with self.flow_path.open("w", newline="") as file:
            writer = csv.DictWriter(file, FLOW_COLUMNS)
            writer.writeheader()
            writer.writerows(flow | dict(flow_id=index) for index, flow in enumerate(flows))

    def send_flow_file(self) -> None:
        options = self.options
        self.run_fabric_command(
            "run", f"--flows={self.flow_path}", f"--output-dir={self.result_directory}",
            f"--start-at={options.start_at}", f"--machine={options.machine}",
            *([f"--faults={options.faults}"] if options.faults else []))

    def list_host_addresses(self, local_host: Any) -> list[str]:
        """Racks have consecutive subnets of one size, so one host's address gives all others."""
        def get_offset(index: int) -> int:
            rack, port = divmod(index, self.hosts_per_rack)
            return (rack << (32 - int(local_host["prefix_length"]))) + port
        first_address = ipaddress.ip_address(local_host["ip"]) - get_offset(local_host["index"])
        return [str(first_address + get_offset(index)) for index in range(len(self.host_machines))]

    def send_mesh(self) -> dict[str, Any] | None:
        """Return the client's record, in which a group is the index of the sending machine."""
        options, status_path = self.options, self.options.output_dir / "status.json"
        self.run_fabric_command("status", "--json", output=status_path)
        hosts = json.loads(status_path.read_text())["hosts"]
        if not hosts:
            return None
        machines: list[str] = options.machines.split(",")
        flows = generate_mesh_flows(len(self.host_machines), 1e6 * options.link_mbps, MESH_LOAD,
                                    options.duration, options.seed)
        record = run_mesh_client(
            hosts, self.list_host_addresses(hosts[0]), flows, options.start_at,
            lambda flow: machines.index(self.host_machines[flow["src_host"]]),
            poll_interval_s=MESH_POLL_INTERVAL_S, client=options.suvi.with_name("mesh-client"))
        return dataclasses.asdict(dataclasses.replace(record, groups=dict(record.groups)))

    def wait_for_other_machines(self) -> None:
        """Return after --drain-time, once the local links carry no more data."""
        options = self.options
        time.sleep(max(options.start_at + options.duration + options.drain_time - time.time(), 0))
        stats_path, previous_count = self.result_directory / "stats.json", None
        while True:
            self.run_fabric_command("stats", "--json", output=stats_path)
            links = json.loads(stats_path.read_text())["links"]
            packet_count = sum(link["tx_data_packets"] for link in links)
            if packet_count == previous_count:
                return
            previous_count = packet_count
            time.sleep(IDLE_TIMEOUT_S)

    def measure_traffic(self) -> None:
        options = self.options
        machines = options.machines.split(",")
        record = dict(machines=machines, machine=options.machine)
        index = machines.index(options.machine)
        peers = (machines[index + 1:] + machines[:index])[:options.ping_peers]
        with ProcessPoolExecutor(1) as executor:
            round_trips = executor.submit(measure_round_trips, options.machine, peers,
                                          options.base_port, options.start_at, options.duration)
            if options.workload == "mesh":
                record["mesh"] = self.send_mesh()
            else:
                self.send_flow_file()
            record["round_trips_s"] = round_trips.result()
        (self.result_directory / "machine.json").write_text(json.dumps(record))

    def run(self) -> None:
        if self.options.rejoin:
            shutil.rmtree(self.run_directory, ignore_errors=True)
        elif self.options.workload != "mesh":
            self.write_flows()
        try:
            self.run_fabric_command("up", self.topology_path, f"--machine={self.options.machine}",
                                    "--no-wait" if self.options.rejoin else "--timeout=60s")
            if not self.options.rejoin:
                if time.time() > self.options.start_at:
                    sys.exit("--start-at passed before the fabric was up")
                self.measure_traffic()
            self.wait_for_other_machines()
        finally:
            self.run_fabric_command("down")


def list_mesh_figures(records: list[Any], failed_machines: list[str],
                      max_delay_s: float) -> Iterator[Figure]:
    """`records` are those of the machines that did not fail."""
    machines = records[0]["machines"]
    meshes = [record["mesh"] for record in records if record["mesh"]]
    groups = [(machines[int(index)], GroupRecord(**group))
              for mesh in meshes for index, group in mesh["groups"].items()]
    total = sum((group for sender, group in groups if sender not in failed_machines), GroupRecord())
    yield Figure("packets, millions", total.received_count / 1e6)
    yield Figure("lost packets", total.lost_count, 0)
    yield Figure("misordered packets", sum(group.misordered_count for _, group in groups), 0)
    yield Figure("damaged packets", sum(mesh["damaged_count"] for mesh in meshes), 0)
    yield Figure("delay, median (ms)", 1e3 * total.get_delay_quantile(0.5), 50)
    yield Figure("delay, p99 (ms)", 1e3 * total.get_delay_quantile(0.99))
    yield Figure("delay, longest (ms)", 1e3 * total.max_delay_s, 1e3 * max_delay_s)
    yield Figure("client's longest stall (ms)",
                 1e3 * max(mesh["max_poll_interval_s"] for mesh in meshes))


def list_summary_figures(summary: Any) -> Iterator[Figure]:
    ratios = [job["duration_s"] / job["lower_bound_s"] for job in summary["jobs"]
              if job["name"].startswith("ring-") and job["duration_s"]]
    if ratios:
        yield Figure("step / bound, median", statistics.median(ratios), 1.12)
        yield Figure("step / bound, worst", max(ratios), 1.4)
    else:
        yield Figure("achieved load (%)", 100 * summary["load"]["achieved_share"], at_least=99)
    flows, switches = summary["flows"], summary["switches"]
    yield Figure("incomplete flows", flows["total"] - flows["completed"], 0)
    yield Figure("bytes resent (%)", 100 * switches["retransmitted_byte_share"], 0.3)
    yield Figure("session resets", switches["session_resets"], 0)


def print_figures(options: argparse.Namespace) -> None:
    records = [json.loads((path / "machine.json").read_text()) for path in options.results]
    records = [record for record in records if record["machine"] not in options.failed]
    missing_machines = set(records[0]["machines"]).difference(
        options.failed, (record["machine"] for record in records))
    if missing_machines:
        sys.exit(f"no result of {', '.join(sorted(missing_machines))}, which are not --failed")
    round_trips = sorted(value for record in records
                         for peer, values in record["round_trips_s"].items()
                         if peer not in options.failed for value in values)
    table = FigureTable()
    if "mesh" in records[0]:
        max_delay_s = max(options.max_delay, 4 * round_trips[-1])
        table.add_figures(list_mesh_figures(records, options.failed, max_delay_s))
    else:
        run_suvi(options.suvi, "report", *options.results, f"--summary={options.summary}")
        table.add_figures(list_summary_figures(json.loads(options.summary.read_text())))
    table.add_figures(
        Figure(f"bare round trip, {name} (ms)",
               1e3 * round_trips[round(fraction * (len(round_trips) - 1))])
        for name, fraction in (("median", 0.5), ("p99", 0.99), ("longest", 1)))
    print(FigureTable.format_header(), *table.format_lines(), sep="\n")


def add_run_options(command: argparse.ArgumentParser, workload: str) -> None:
    command.add_argument("--machines", required=True, metavar="ADDRESS,...")
    command.add_argument("--machine", required=True, metavar="ADDRESS")
    command.add_argument("--key-file", required=True, type=Path)
    command.add_argument("--start-at", required=True, type=int, metavar="UNIX_TIME")
    command.add_argument("--output-dir", required=True, type=Path)
    command.add_argument("--preset", default="reference", help="default: %(default)s")
    command.add_argument("--link-mbps", type=float, default=5, help="default: %(default)s")
    command.add_argument("--base-port", type=int, default=10999,
                         help="first UDP port (default: %(default)s)")
    command.add_argument("--shape", action="append", default=[], metavar="OPTION=VALUE",
                         help="an option of `suvi generate`, such as cores-per-machine=8")
    command.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", dest="settings")
    command.add_argument("--seed", type=int, default=1)
    command.add_argument("--ping-peers", type=int, metavar="COUNT",
                         help="measure bare round trips to this many machines (default: all)")
    command.add_argument("--drain-time", type=float, default=5, metavar="SECONDS",
                         help="least time from the traffic's end to `down` (default: %(default)s)")
    command.add_argument("--rejoin", action="store_true",
                         help="after a power loss: start the switches without their state or hosts")
    if workload != "training":
        command.add_argument("--duration", type=float, metavar="SECONDS",
                             help="default: %(default)s")
    command.set_defaults(duration=DEFAULT_DURATIONS_S[workload])
    if workload != "mesh":
        command.add_argument("--faults", type=Path, help="a fault file")
    if workload == "swing":
        command.add_argument("--open-flows", type=int, default=4_000_000)
        command.add_argument("--phase", type=float, default=4, metavar="SECONDS",
                             help="of each of two troughs and two peaks (default: %(default)s)")
        command.add_argument("--skew", type=float, help="of the racks' loads (default: even)")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="workload", required=True)
    for workload in DEFAULT_DURATIONS_S:
        add_run_options(commands.add_parser(workload), workload)
    command = commands.add_parser("figures")
    command.add_argument("results", nargs="+", type=Path)
    command.add_argument("--summary", type=Path, default=Path("merged.json"),
                         help="where to write the merged summary (default: %(default)s)")
    command.add_argument("--failed", type=lambda text: text.split(","), default=[],
                         metavar="ADDRESS,...", help="leave these out of the delays and losses")
    command.add_argument("--max-delay", type=float, default=0.3, metavar="SECONDS",
                         help="the target, unless 4 of the longest bare round trips are more")
    for command in commands.choices.values():
        command.add_argument("--suvi", type=Path, default=DEFAULT_PROGRAM)
    options = parser.parse_args()
    if options.workload == "figures":
        print_figures(options)
    else:
        MachineRun(options).run()


if __name__ == "__main__":
    main()
