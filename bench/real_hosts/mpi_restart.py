#!/usr/bin/env python3
"""Count the TCP retransmissions of the job of mpi_all_reduce.py while every switch is restarted in
turn, ToRs included. Needs root, and the packages openmpi-bin and libopenmpi-dev."""

import concurrent.futures
import time

from host_testbed import run_program
from mpi_all_reduce import IDEAL_S, prepare_job, run_steps
from networks import (FOUR_PODS, FOUR_PODS_RATE_BPS, Network, compare_networks,
                      create_comparison_parser)

KERNEL_COUNTERS = {"timeouts": "TcpExtTCPTimeouts", "fast_retransmissions": "TcpExtTCPFastRetrans"}


def restart_switches(network: Network) -> float:
    """Return the time at which the last restart ended."""
    assert network.testbed
    while network.testbed.read_json("stats")["totals"]["delivered"] < 50_000:
        time.sleep(0.2)
    switches = network.testbed.read_json("status")["switches"]
    network.testbed.run_command("restart", *(row["name"] for row in switches))
    return time.monotonic()


def main() -> None:
    parser = create_comparison_parser(__doc__)
    parser.add_argument("--steps", type=int, default=5)
    parser.add_argument("--no-restart", action="store_true", help="measure the job alone")
    parser.add_argument("--no-loss-probes", action="store_true",
                        help="turn off the probe that TCP sends after two silent round trips")
    options = parser.parse_args()
    if options.linux:
        parser.error("the Linux routers cannot be restarted")

    with prepare_job() as directory, concurrent.futures.ThreadPoolExecutor(1) as executor:
        def measure(network: Network, _trial: int) -> dict[str, float]:
            for host in network.hosts if options.no_loss_probes else ():
                run_program("ip", "netns", "exec", host.namespace, "sysctl",
                            "net.ipv4.tcp_early_retrans=0")
            restarts = None if options.no_restart else executor.submit(restart_switches, network)
            steps_s = run_steps(network, directory, options.steps, [])
            end_time = time.monotonic()
            if restarts and restarts.result() > end_time:
                raise RuntimeError("the job ended before the last restart; give more --steps")
            return {"slowest_over_bound": max(steps_s) / IDEAL_S,
                    **{key: network.sum_host_counter(name)
                       for key, name in KERNEL_COUNTERS.items()}}

        compare_networks(options, FOUR_PODS, FOUR_PODS_RATE_BPS, measure)


if __name__ == "__main__":
    main()
