#!/usr/bin/env python3
"""Changes a fabric with `suvi apply` under load, and reports loss and the longest delivery gap.

It adds a pod, removes a link, and then changes a rate, a prefix and hold_timeout. With several
loopback addresses, they apply each file one at a time, in a random order.
"""

import argparse
import contextlib
import json
import os
import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path

SUVI = os.environ.get("SUVI", str(Path(__file__).resolve().parents[1] / "build/bin/suvi"))
POD_COUNTS = {"small": 4, "medium": 8}
MAX_GAP_S = 0.5


def run_suvi(*arguments: object) -> str:
    return subprocess.check_output([SUVI, *map(str, arguments)], text=True)


def build_files(options: argparse.Namespace, addresses: list[str]) -> dict[str, str]:
    """Returns the text of each topology file by the name of its change, the initial one first."""
    command = ["generate", "--preset", options.preset, "--machines", ",".join(addresses),
               "--base-port", options.base_port, *options.generate_options]
    grown_command = [*command, "--pods", POD_COUNTS[options.preset] + 1]
    without_link = run_suvi(*grown_command, "--explicit").replace("  - tor-0-1:agg-0-0\n", "")
    return {
        "initial": run_suvi(*command),
        "add a pod": run_suvi(*grown_command),
        "remove a link": without_link,
        "rate, prefix, hold_timeout": without_link.replace(
            "  - tor-1-0:agg-1-1\n", '  - {link: "tor-1-0:agg-1-1", rate: 200Mbit}\n')
        + "hosts: [{host: 5, prefixes: [10.1.0.0/16]}]\n"}


def measure_changes(options: argparse.Namespace, directory: Path) -> bool:
    addresses = [f"127.0.77.{index + 1}" for index in range(options.machines)]
    (_, initial_text), *changes = build_files(options, addresses).items()
    topology, flows = directory / "topology.yaml", directory / "flows.csv"
    topology.write_text(initial_text)
    flows.write_text(run_suvi("workload", "permutation", "--topology", topology, "--inter-pod",
                              "--load", options.load, "--duration", options.duration,
                              "--seed", options.seed))
    machines = [["--machine", address, "--run-dir", str(directory / address)]
                for address in addresses]
    results = [directory / f"result-{address}" for address in addresses]
    with contextlib.ExitStack() as stack:
        for machine in machines:
            stack.callback(run_suvi, "down", *machine[2:])
            run_suvi("up", topology, *machine, *([] if machine is machines[-1] else ["--no-wait"]))
        start_time = time.time() + 2
        runs = [stack.enter_context(subprocess.Popen(
            [SUVI, "run", "--flows", flows, "--output-dir", result, "--start-at", str(start_time),
             *machine], stdout=subprocess.DEVNULL)) for machine, result in zip(machines, results)]
        time.sleep(3)
        order = random.Random(options.seed)
        for name, text in changes:
            topology.write_text(text)
            settings = ["--set=hold_timeout=8s"] if "hold_timeout" in name else []
            begin_time = time.monotonic()
            output = "".join(run_suvi("apply", topology, *machine, *settings)
                             for machine in order.sample(machines, len(machines)))
            print(f"{name}: {output.count('updated')} switches updated and "
                  f"{output.count('reconfigured')} replaced in "
                  f"{time.monotonic() - begin_time:.1f} s")
        if any(run.poll() is not None for run in runs):
            sys.exit("the load ended before the last change; give a longer --duration")
        for run in runs:
            run.wait()
        for machine in machines:
            run_suvi("health", *machine[2:])
    summary_path = directory / "summary.json"
    subprocess.run([SUVI, "report", *results, "--summary", summary_path, "--output",
                    directory / "report.html"], stdout=subprocess.DEVNULL)
    summary = json.loads(summary_path.read_text())
    packets, gap_s = summary["packets"], summary["failover"]["longest_delivery_gap_s"]
    print(json.dumps({"packets": packets, "promises": summary["promises"],
                      "cpu_limited": summary["cpu_limited"], "longest_delivery_gap_s": gap_s}))
    return bool(packets["sent"] == packets["received"] and gap_s <= MAX_GAP_S
                and "fail" not in summary["promises"].values())


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--preset", choices=POD_COUNTS, default="small")
    parser.add_argument("--machines", type=int, default=1, help="number of loopback addresses")
    parser.add_argument("--load", default="0.5")
    parser.add_argument("--duration", default="12s")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--base-port", default="14700")
    parser.add_argument("generate_options", nargs="*", help="after --, for `suvi generate`")
    with tempfile.TemporaryDirectory() as directory:
        return 0 if measure_changes(parser.parse_args(), Path(directory)) else 1


if __name__ == "__main__":
    sys.exit(main())
