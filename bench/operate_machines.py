#!/usr/bin/env python3
"""Runs the procedures of docs/machines.md under load, with network namespaces as the machines.

Every packet is checked. It needs root.
"""

import argparse
import importlib
import sys
import tempfile
from pathlib import Path

MAX_GAP_PERIODS = 10
MAX_RECOVERY_S = 5


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--link-rate-bps", type=int, default=5_000_000)
    parser.add_argument("--load", type=float, default=0.7)
    parser.add_argument("--probe-period-ms", type=int, default=20)
    options = parser.parse_args()
    sys.path.append(str(Path(__file__).resolve().parents[1] / "tests/system"))
    run_procedures = importlib.import_module("manual_machines").run_procedures
    has_miss = False
    with tempfile.TemporaryDirectory() as directory:
        for name, duration_s, recovery_s, gap_s in run_procedures(
                Path(directory), options.link_rate_bps, options.load,
                f"{options.probe_period_ms}ms"):
            gap_periods = 1000 * gap_s / options.probe_period_ms
            print(f"{name}: {duration_s:.1f} s, healthy {recovery_s:.2f} s later "
                  f"(target {MAX_RECOVERY_S}), longest gap {gap_periods:.1f} probe periods "
                  f"(target {MAX_GAP_PERIODS})", flush=True)
            has_miss |= recovery_s > MAX_RECOVERY_S or gap_periods > MAX_GAP_PERIODS
    print("no packet was lost between surviving hosts, reordered, repeated or misdelivered")
    return int(has_miss)


if __name__ == "__main__":
    sys.exit(main())
