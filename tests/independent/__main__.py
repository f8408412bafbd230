"""Runs every scenario at length: python3 -m tests.independent [SCENARIO]..."""

import argparse
import sys

from .checks import Violation
from .runner import SCENARIOS, run_scenario


def main():
    parser = argparse.ArgumentParser(prog="python3 -m tests.independent", description=__doc__)
    parser.add_argument("scenarios", nargs="*", help=f"default: {' '.join(SCENARIOS)}")
    parser.add_argument("--suvi", default="build/bin/suvi")
    parser.add_argument("--generate", default="--preset small --link-rate 20Mbit",
                        help="arguments of `suvi generate`, for at least 3 pods of 2 racks")
    parser.add_argument("--base-port", default="19000")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--duration", type=float, default=20, help="seconds of random faults")
    parser.add_argument("--hold-timeout", type=float, default=5, help="seconds")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    if unknown_names := set(options.scenarios) - SCENARIOS.keys():
        parser.error(f"unknown scenarios: {', '.join(sorted(unknown_names))}")
    generate_arguments = [*options.generate.split(), "--base-port", options.base_port]
    settings = dict(setting.split("=", 1) for setting in options.set)
    exit_status = 0
    for name in options.scenarios or SCENARIOS:
        try:
            figures = run_scenario(name, options.suvi, generate_arguments, settings,
                                   duration_s=options.duration, seed=options.seed,
                                   hold_timeout_s=options.hold_timeout)
            print(f"pass {name}: {figures}", flush=True)
        except Violation as violation:
            print(f"FAIL {name}: {violation}", flush=True)
            exit_status = 1
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
