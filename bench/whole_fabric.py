#!/usr/bin/env python3
"""Times the commands with --all on an idle fabric with a key, before and after a machine dies.

The machines are network namespaces with an MTU of 1,500, which needs root, or else loopback
addresses. Further arguments go to `suvi generate`.
"""

import argparse
import concurrent.futures
import contextlib
import importlib
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

SUVI = os.environ.get("SUVI", str(Path(__file__).resolve().parents[1] / "build/bin/suvi"))
TARGET_S = 3
START_TIMEOUT_S = 240


def run_suvi(root: Path, address: str, *arguments: object, prefix: str = "") -> str:
    """Enters the namespace of `address` if those have a `prefix`."""
    enter = ["nsenter", f"--net=/run/netns/{prefix}{address.split('.')[-1]}"] if prefix else []
    return subprocess.run([*enter, SUVI, *map(str, arguments), "--run-dir", root / address / "run"],
                          stdout=subprocess.PIPE, text=True, check=False).stdout


def time_command(root: Path, address: str, command: str) -> tuple[float, Any]:
    start_time = time.monotonic()
    output = run_suvi(root, address, *command.split(), "--all", "--json")
    return time.monotonic() - start_time, json.loads(output)


def time_commands(root: Path, address: str, commands: list[str], unknown_count: int) -> bool:
    """Returns whether `health` and `stats` met the target, and no other switch was unknown."""
    is_met = True
    for command in commands:
        times_s, counts = [], []
        for _ in range(3):
            duration_s, document = time_command(root, address, command)
            times_s.append(duration_s)
            counts.append(len(document["unknown"]) if "unknown" in document else
                          sum(row["cause"] == "unknown" for row in document["problems"]))
        print(f"  {command}:", *(f"{value:.2f}" for value in times_s), "s; unknown:", *counts,
              flush=True)
        if command in ("health", "stats"):
            is_met &= max(times_s) < TARGET_S and set(counts) == {unknown_count}
    return is_met


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--machine-count", type=int, default=24)
    parser.add_argument("--loopback", action="store_true")
    parser.add_argument("--commands", default="health,stats,events,trace 8 31,ping")
    options, shape = parser.parse_known_args()
    sys.path.append(str(Path(__file__).resolve().parents[1] / "tests/system"))
    with contextlib.ExitStack() as stack:
        root = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        indexes = range(1, options.machine_count + 1)
        prefix = ""
        if options.loopback:
            addresses = [f"127.46.{index // 200}.{index % 200 + 1}" for index in indexes]
        else:
            addresses = [f"10.0.0.{index}" for index in indexes]
            testbed = importlib.import_module("manual_machines").Testbed(root, len(addresses))
            prefix = stack.enter_context(testbed).prefix
        path = root / "fabric.yaml"
        lines = subprocess.check_output(
            [SUVI, "generate", *(shape or ["--preset=reference"]), "--machines",
             ",".join(addresses)], text=True).splitlines()
        path.write_text("\n".join([line for line in lines if not line.startswith("key_file:")]
                                  + ["key_file: suvi.key\n"]))
        (root / "suvi.key").write_bytes(os.urandom(32))
        (root / "suvi.key").chmod(0o600)
        pool = stack.enter_context(concurrent.futures.ThreadPoolExecutor(os.cpu_count()))
        stack.callback(lambda: list(pool.map(lambda name: run_suvi(root, name, "down"), addresses)))
        list(pool.map(lambda address: run_suvi(root, address, "up", path, "--machine", address,
                                               "--no-wait", prefix=prefix), addresses))
        deadline = time.monotonic() + START_TIMEOUT_S
        while not time_command(root, addresses[0], "health")[1]["healthy"]:
            if time.monotonic() > deadline:
                sys.exit(f"the fabric is not healthy after {START_TIMEOUT_S} s")
        status = time_command(root, addresses[0], "status")[1]
        print(f"{len(status['switches'])} switches on {len(addresses)} machines, "
              f"probe_period {status['probe_period_s']} s")
        is_met = time_commands(root, addresses[0], options.commands.split(","), 0)
        dead_count = sum(row["address"].startswith(addresses[-1] + ":")
                         for row in status["switches"])
        run_suvi(root, addresses[-1], "down")
        print(f"from the moment that a machine with {dead_count} switches has died")
        is_met &= time_commands(root, addresses[0], ["health", "stats"], dead_count)
    return int(not is_met)


if __name__ == "__main__":
    sys.exit(main())
