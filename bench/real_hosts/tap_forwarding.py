#!/usr/bin/env python3
"""Measure one TCP flow between two TAP hosts through one ToR that is pinned to one core. Needs
root, and for --vde the package vde2."""

import argparse
import os
import pathlib
import subprocess
import tempfile
import time

from host_testbed import Host, create_namespaces, create_parser, run_batch, start_testbed
from networks import set_congestion_control
from tcp_transfer import time_transfers

# The rate is high enough that no shaper limits the flow.
ONE_RACK = ("--pods 1 --tors-per-pod 1 --aggs-per-pod 1 --spines-per-plane 0 --hosts-per-rack 2 "
            "--link-rate 40Gbit")


def read_cpu_seconds(pid: int) -> float:
    return int(pathlib.Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1e9


def run_trial(name: str, pid: int, hosts: list[Host], options: argparse.Namespace) -> None:
    set_congestion_control(hosts, options.congestion_control)
    os.sched_setaffinity(pid, [options.cpu])
    start_cpu_s = read_cpu_seconds(pid)
    [duration_s] = time_transfers([(hosts[0], hosts[1])], options.flow_bytes)
    print(f"{name:<10} {options.flow_bytes * 8 / duration_s / 1e9:.2f} Gbit/s, switch CPU "
          f"{(read_cpu_seconds(pid) - start_cpu_s) / duration_s:.0%}", flush=True)


def measure_suvi(name: str, program: str, options: argparse.Namespace) -> None:
    with start_testbed(options, ONE_RACK, program) as testbed:
        hosts = testbed.add_namespaces([0, 1])
        run_trial(name, testbed.read_json("status")["switches"][0]["pid"], hosts, options)


def measure_vde_switch(options: argparse.Namespace) -> None:
    with create_namespaces(["switch", "a", "b"]) as namespaces, \
            tempfile.TemporaryDirectory() as directory, \
            subprocess.Popen(["ip", "netns", "exec", namespaces["switch"], "vde_switch", "--sock",
                              f"{directory}/control", "--tap", "a", "--tap", "b"],
                             stdin=subprocess.PIPE, stdout=subprocess.DEVNULL,
                             stderr=subprocess.DEVNULL) as switch:
        # vde_switch ends when its standard input closes, and has no signal of readiness.
        time.sleep(0.5)
        hosts = [Host(namespaces["a"], "198.18.0.2"), Host(namespaces["b"], "198.18.0.3")]
        for device, host in zip("ab", hosts):
            run_batch("ip", namespaces["switch"], [f"link set dev {device} netns {host.namespace}"])
            run_batch("ip", host.namespace, [f"address add {host.address}/24 dev {device}",
                                             f"link set dev {device} up"])
        run_trial("vde_switch", switch.pid, hosts, options)


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--flow-bytes", type=int, default=1_000_000_000)
    parser.add_argument("--vde", action="store_true", help="also measure vde_switch")
    parser.add_argument("--cpu", type=int, default=max(os.sched_getaffinity(0)))
    options = parser.parse_args()
    for _ in range(options.trials):
        measure_suvi("suvi", options.suvi, options)
        if options.baseline:
            measure_suvi("baseline", options.baseline, options)
        if options.vde:
            measure_vde_switch(options)


if __name__ == "__main__":
    main()
