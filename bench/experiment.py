"""Runs single experiments through the suvi command."""

import argparse
import csv
import io
import itertools
import json
import math
import signal
import subprocess
import sys
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import AbstractContextManager, nullcontext
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any, NamedTuple

DEFAULT_PROGRAM = Path(__file__).resolve().parents[1] / "build/bin/suvi"
FLOW_COLUMNS = ["flow_id", "start_s", "src_host", "dst_host", "size_bytes", "rate_bps",
                "packet_bytes", "burst_packets", "job", "after", "dscp"]

FlowRow = dict[str, Any]


class Fault(NamedTuple):
    at_s: float
    action: str
    target: str
    value: float | str = ""


@dataclass
class Result:
    """The output directory of one run."""

    directory: Path

    @cached_property
    def summary(self) -> Any:
        return json.loads((self.directory / "summary.json").read_text())

    @cached_property
    def evidence(self) -> Any:
        return json.loads((self.directory / "evidence.json").read_text())

    @cached_property
    def flows(self) -> list[FlowRow]:
        with (self.directory / "flows.csv").open() as file:
            return list(csv.DictReader(file))

    def list_broken_promises(self) -> list[str]:
        return [name for name, verdict in self.summary["promises"].items() if verdict == "fail"]

    def has_valid_times(self) -> bool:
        """Whether all flows completed in order. A baseline may break the balance promise."""
        tolerated = set() if self.summary["policy"] == "suvi" else {"balance"}
        return bool(self.summary["flows"]["completed"] == self.summary["flows"]["total"]
                    and set(self.list_broken_promises()) <= tolerated)

    def describe_problems(self) -> list[str]:
        problems = [f"{name} failed: {self.summary['promise_details'][name]['violations'][0]}"
                    for name in self.list_broken_promises()]
        if incomplete_count := self.summary["flows"]["total"] - self.summary["flows"]["completed"]:
            problems.append(f"{incomplete_count} flows did not complete")
        return problems


def get_completion_time(flow: FlowRow) -> float:
    """Return seconds; infinity for a flow that did not complete."""
    return float(flow["fct_s"] or math.inf)


def compute_p99(values: Iterable[float]) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(0.99 * len(ordered)) - 1] if ordered else math.nan


def write_inputs(directory: Path, flows: Sequence[FlowRow], faults: Sequence[Fault]) -> list[str]:
    """Write to `directory`/input. Return the options of a run whose results go to `directory`."""
    (directory / "input").mkdir(parents=True, exist_ok=True)
    flow_path, fault_path = directory / "input/flows.csv", directory / "input/faults.csv"
    with flow_path.open("w", newline="") as file:
        writer = csv.DictWriter(file, FLOW_COLUMNS)
        writer.writeheader()
        writer.writerows(flows)
    with fault_path.open("w", newline="") as file:
        csv.writer(file).writerows([Fault._fields, *faults])
    return [f"--flows={flow_path}", f"--faults={fault_path}", f"--output-dir={directory}"]


def create_parser(description: str | None, preset: str) -> argparse.ArgumentParser:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    parser = argparse.ArgumentParser(description=description,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--preset", default=preset, help="default: %(default)s")
    parser.add_argument("--shape", action="append", default=[], metavar="OPTION=VALUE",
                        help="an option of `suvi generate`, such as link-rate=1Gbit")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", dest="settings")
    parser.add_argument("--seeds", type=lambda text: [int(seed) for seed in text.split(",")],
                        default=[1, 2, 3], help="such as 1,2,3")
    parser.add_argument("--simulate", nargs="?", const="machine", choices=["machine", "network"],
                        help="run in virtual time, by default with the machine model")
    parser.add_argument("--output-dir", type=Path, help="keep every run's files here")
    parser.add_argument("--base-port", type=int, default=11000, help="first UDP port")
    parser.add_argument("--suvi", type=Path, default=DEFAULT_PROGRAM, help="the program to measure")
    return parser


def parse_assignments(assignments: Iterable[str]) -> dict[str, str]:
    return {key: value for key, _, value in (text.partition("=") for text in assignments)}


class Testbed:
    """One fabric shape with its settings. Each run gets a fresh fabric and its own directory."""

    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self.options = options
        self.directory = directory
        self.settings = parse_assignments(options.settings)
        self._file_numbers = itertools.count()
        directory.mkdir(parents=True, exist_ok=True)
        self.topology_path = self.generate_topology({})

        # One packet shows what the program resolves `auto` to, and how it names the fabric.
        result = self.run("calibration", [dict(flow_id=0, start_s=0, src_host=0, dst_host=1,
                                               size_bytes=1)])
        self.period_s: float = result.summary["probe_period_s"]
        self.batch_interval_s: float = result.summary["batch_interval_s"]
        for key in ("probe_period", "batch_interval"):
            self.settings[key] = result.summary["settings"][key]
        self.topology = result.evidence["topology"]
        self.switch_names: list[str] = [switch["name"] for switch in self.topology["switches"]]
        self.link_rates: dict[str, float] = {
            ":".join(self.switch_names[index] for index in link["switches"]): link["rate"]
            for link in self.topology["links"]}
        self.host_rate_bps: float = self.topology["switches"][0]["host_ports"][0]["rate"]
        self.host_count: int = self.topology["addresses"]["first_hosts"][-1]
        self.hosts_per_rack: int = self.topology["addresses"]["first_hosts"][1]

    def describe_fabric(self) -> str:
        return (f"{self.options.preset} {' '.join(self.options.shape + self.options.settings)}"
                .strip() + f": {len(self.switch_names)} switches, "
                f"{self.host_rate_bps / 1e6:g} Mbit/s hosts, probe period "
                f"{self.period_s * 1e3:g} ms, batch interval {self.batch_interval_s * 1e3:g} ms, "
                + (f"simulated, {self.options.simulate} model" if self.options.simulate
                   else "real processes"))

    def list_switches(self, prefix: str) -> list[str]:
        return [name for name in self.switch_names if name.startswith(prefix)]

    def get_rack_hosts(self, tor: str) -> range:
        first_host = self.switch_names.index(tor) * self.hosts_per_rack
        return range(first_host, first_host + self.hosts_per_rack)

    def run_suvi(self, *arguments: object) -> str:
        """Run suvi and return its output. A broken promise is a result, not an error."""
        command = [str(word) for word in (self.options.suvi, *arguments)]
        process = subprocess.run(command, capture_output=True, text=True)
        if process.returncode not in (0, 1):
            sys.exit(f"{' '.join(command)} exited with {process.returncode}:\n{process.stderr}")
        return process.stdout

    def generate_topology(self, shape: Mapping[str, str]) -> Path:
        values = parse_assignments(self.options.shape) | dict(shape)
        path = self.directory / f"topology-{next(self._file_numbers)}.yaml"
        path.write_text(self.run_suvi("generate", f"--preset={self.options.preset}",
                                      f"--base-port={self.options.base_port}",
                                      *(f"--{key}={value}" for key, value in values.items())))
        return path

    def generate_flows(self, workload: str, duration_s: float, seed: int, *options: str,
                       delay_s: float = 0) -> list[FlowRow]:
        text = self.run_suvi("workload", workload, f"--topology={self.topology_path}",
                             f"--duration={duration_s:.9f}s", f"--seed={seed}", *options)
        flows: list[FlowRow] = list(csv.DictReader(io.StringIO(text)))
        for flow in flows:
            if not flow.get("after"):
                flow["start_s"] = f"{float(flow['start_s']) + delay_s:.9f}"
        return flows

    def run(self, name: str, flows: Sequence[FlowRow], faults: Sequence[Fault] = (),
            settings: Mapping[str, str] | None = None, topology_path: Path | None = None,
            seed: int = 1,
            during_run: Callable[[str], AbstractContextManager[object]] = nullcontext) -> Result:
        """`during_run` takes the --run-dir option of a real fabric, and surrounds its run."""
        directory = self.directory / name
        fabric = [topology_path or self.topology_path,
                  *(f"--set={key}={value}"
                    for key, value in (self.settings | dict(settings or {})).items())]
        files = write_inputs(directory, flows, faults)
        if self.options.simulate:
            model = ["--machine-model"] if self.options.simulate == "machine" else []
            self.run_suvi("simulate", *fabric, *files, *model, f"--seed={seed}")
            return Result(directory)
        run_directory = f"--run-dir={self.directory / 'run'}"
        try:
            self.run_suvi("up", *fabric, run_directory)
            with during_run(run_directory):
                self.run_suvi("run", *files, run_directory)
        finally:
            self.run_suvi("down", run_directory)
        return Result(directory)
