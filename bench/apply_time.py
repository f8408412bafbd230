#!/usr/bin/env python3
"""Times `suvi apply` for a link's rate, a prefix and a setting, on an idle fabric.

Further arguments go to `suvi generate`. REPEATS (default 3) counts the rounds, and HANDOVERS=1 adds
the setting.
"""

import json
import os
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

SUVI = os.environ.get("SUVI", str(Path(__file__).resolve().parents[1] / "build/bin/suvi"))
TARGET_S = 1
CHANGES = {"slow a link": 'links: [{link: "tor-0-0:agg-0-0", rate: 500kbit}]',
           "restore it": "",
           "add a prefix": "hosts: [{host: 0, prefixes: [10.1.0.0/16]}]",
           "move it from a detached host": "hosts: [{host: 9, prefixes: [10.1.0.0/16]}]",
           "remove it from an attached host": ""}


def run_suvi(*arguments: object) -> str:
    return subprocess.check_output([SUVI, *map(str, arguments)], text=True)


def list_pids() -> set[int]:
    return {row["pid"] for row in json.loads(run_suvi("status", "--json"))["switches"]}


def main() -> int:
    text = run_suvi("generate", *(sys.argv[1:] or ["--preset=reference"]))
    longest_s = 0.0
    with tempfile.TemporaryDirectory() as directory, socket.socket(socket.AF_UNIX) as host:
        os.environ["SUVI_RUN_DIR"] = directory + "/run"
        path = Path(directory, "fabric.yaml")
        path.write_text(text)
        try:
            run_suvi("up", path)
            status = json.loads(run_suvi("status", "--json"))
            host.connect(status["hosts"][9]["socket"])
            print("probe_period", status["probe_period_s"], "s")
            for name, section in int(os.environ.get("REPEATS", 3)) * list(CHANGES.items()):
                path.write_text(text + section)
                pids, start_time = list_pids(), time.monotonic()
                output = run_suvi("apply", path)
                duration_s = time.monotonic() - start_time
                longest_s = max(longest_s, duration_s)
                print(f"{name}: {duration_s:.2f} s (target {TARGET_S}), {output.count(' updated')} "
                      f"switches updated, {len(pids - list_pids())} replaced", flush=True)
            if os.environ.get("HANDOVERS"):
                start_time = time.monotonic()
                output = run_suvi("apply", path, "--set=hold_timeout=7s")
                print(f"change hold_timeout: {time.monotonic() - start_time:.1f} s, "
                      f"{output.count(' reconfigured')} handovers")
        finally:
            run_suvi("down")
    return int(longest_s > TARGET_S)


if __name__ == "__main__":
    sys.exit(main())
