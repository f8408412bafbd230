"""Checks a running fabric on several machines: `record` on each, then `check` on all records."""

import argparse
import json
import sys
import time
from pathlib import Path

from .checks import Violation
from .fabric import Fabric
from .machine_record import Recorder, read_fault_rows
from .machine_verdict import check_records


def write_record(options):
    host_ips = options.hosts.split(",")
    if len(set(host_ips)) != len(host_ips) or not 2 <= len(host_ips) <= 128:
        raise ValueError(f"--hosts={options.hosts} must list 2 to 128 different addresses")
    if options.start_at < time.time():
        raise ValueError(f"--start-at={options.start_at} has passed")
    fault_rows = read_fault_rows(options.faults) if options.faults else []
    recorder = Recorder(Fabric(options.suvi, options.run_dir), options.start_at)
    options.output.write_text(json.dumps(recorder.record_run(
        host_ips, options.rate_bps, options.duration, options.drain_time, fault_rows)))


def print_verdict(options):
    records = [json.loads(path.read_text()) for path in options.records]
    outages = [(machine, float(begin), float(end)) for machine, begin, end in options.outage]
    print("pass:", check_records(records, options.lost_machine, outages, options.clock_error,
                                 options.hold_timeout))


def build_parser():
    parser = argparse.ArgumentParser(prog="python3 -m tests.independent.machines",
                                     description=__doc__)
    commands = parser.add_subparsers(required=True)
    record = commands.add_parser("record", help="run this machine's hosts and faults")
    record.set_defaults(handler=write_record)
    record.add_argument("--hosts", required=True, metavar="IP,...",
                        help="addresses of the hosts to attach, on all machines")
    record.add_argument("--rate-bps", type=float, required=True, help="offered by each host")
    record.add_argument("--start-at", type=float, required=True, metavar="UNIX_TIME")
    record.add_argument("--output", type=Path, required=True)
    record.add_argument("--duration", type=float, default=20, help="seconds of sending")
    record.add_argument("--drain-time", type=float, default=15, help="further seconds of receiving")
    record.add_argument("--faults", type=Path, help="a comma-separated fault file, at_s in seconds")
    record.add_argument("--suvi", default="build/bin/suvi")
    record.add_argument("--run-dir")
    check = commands.add_parser("check", help="merge and check all machines' records")
    check.set_defaults(handler=print_verdict)
    check.add_argument("records", type=Path, nargs="+")
    check.add_argument("--lost-machine", metavar="ADDRESS", help="crashed, and left no record")
    check.add_argument("--outage", nargs=3, action="append", default=[],
                       metavar=("ADDRESS", "BEGIN", "END"),
                       help="Unix times between which a machine was down, frozen or cut off")
    check.add_argument("--clock-error", type=float, default=0.005,
                       help="seconds by which the machines' clocks may differ")
    check.add_argument("--hold-timeout", type=float, default=5, help="the fabric's, in seconds")
    return parser


def main():
    parser = build_parser()
    options = parser.parse_args()
    try:
        options.handler(options)
    except Violation as violation:
        print(f"FAIL: {violation}")
        return 1
    except (OSError, ValueError) as error:
        parser.error(str(error))
    return 0


if __name__ == "__main__":
    sys.exit(main())
