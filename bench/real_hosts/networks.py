"""Runs a measurement alternately on Suvi, on another build of it, and on Linux routers."""

import argparse
import collections
import contextlib
import statistics
from collections.abc import Callable, Iterator
from typing import NamedTuple

from host_testbed import Host, Testbed, create_parser, run_batch, run_program, start_testbed
from kernel_fabric import start_kernel_fabric

# 16 hosts in 4 pods, with equal capacity at every tier.
FOUR_PODS = ("--pods 4 --tors-per-pod 2 --aggs-per-pod 2 --spines-per-plane 2 --hosts-per-rack 2 "
             "--link-rate 100Mbit")
# Neighbors in this order are in different pods.
FOUR_POD_RING = [4 * pod + index for index in range(4) for pod in range(4)]
FOUR_PODS_RATE_BPS = 100e6
# A full frame, over its TCP payload with timestamps.
FRAME_BYTES_PER_BYTE = 1514 / 1448


class Network(NamedTuple):
    hosts: list[Host]
    # None for Linux routers.
    testbed: Testbed | None

    def count_refused_packets(self) -> int:
        totals = self.testbed.read_json("stats")["totals"] if self.testbed else {"refused": {}}
        return sum(totals["refused"].values())

    def sum_host_counter(self, name: str) -> int:
        return sum(int(run_program("ip", "netns", "exec", host.namespace, "nstat", "-asz",
                                   name).split()[-2]) for host in self.hosts)


def create_comparison_parser(description: str | None) -> argparse.ArgumentParser:
    parser = create_parser(description)
    parser.add_argument("--linux", action="store_true",
                        help="also measure Linux routers with ECMP; needs Linux 6.11")
    return parser


def set_congestion_control(hosts: list[Host], algorithm: str) -> None:
    """Use route attributes, since a namespace's sysctl accepts only what the machine allows."""
    for host in hosts:
        routes = run_program("ip", "-netns", host.namespace, "route").replace("linkdown", "")
        run_batch("ip", host.namespace,
                  [f"route change {route} congctl {algorithm}" for route in routes.splitlines()])


@contextlib.contextmanager
def start_network(name: str, options: argparse.Namespace, shape: str,
                  host_rate_bps: float) -> Iterator[Network]:
    program = options.baseline if name == "baseline" else options.suvi
    with start_testbed(options, shape, program) as testbed:
        status, stats = testbed.read_json("status"), testbed.read_json("stats")
        if name != "linux":
            yield Network(testbed.add_namespaces(range(len(status["hosts"]))), testbed)
            return
    with start_kernel_fabric(status, stats, host_rate_bps) as hosts:
        yield Network(hosts, None)


def compare_networks(options: argparse.Namespace, shape: str, host_rate_bps: float,
                     measure: Callable[[Network, int], dict[str, float]]) -> None:
    """Print the figures that `measure` returns for each trial, and then their ranges."""
    names = ["suvi", *(name for name in ("baseline", "linux") if getattr(options, name))]
    samples: dict[tuple[str, str], list[float]] = collections.defaultdict(list)
    for trial in range(options.trials):
        for name in names:
            with start_network(name, options, shape, host_rate_bps) as network:
                set_congestion_control(network.hosts, options.congestion_control)
                figures = measure(network, trial) | {
                    "refused": network.count_refused_packets(),
                    "tcp_retransmissions": network.sum_host_counter("TcpRetransSegs"),
                    "tcp_loss_probes": network.sum_host_counter("TcpExtTCPLossProbes")}
            print(f"trial {trial} {name}:",
                  ", ".join(f"{key} {value:.4g}" for key, value in figures.items()), flush=True)
            for key, value in figures.items():
                samples[key, name].append(value)
    for (key, name), values in sorted(samples.items()):
        print(f"{key:<24} {name:<8} median {statistics.median(values):.4g}, "
              f"{min(values):.4g} to {max(values):.4g}")
