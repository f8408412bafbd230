#!/usr/bin/env python3
"""Time an MPI job and replicated Redis while ToRs of a supervised fabric get SIGKILL. Needs root,
and the packages openmpi-bin, libopenmpi-dev and redis-server."""

import concurrent.futures
import contextlib
import os
import random
import signal
import statistics
import threading
import time
from collections.abc import Iterator

from mpi_all_reduce import prepare_job, run_steps
from networks import (FOUR_PODS, FOUR_PODS_RATE_BPS, Network, compare_networks,
                      create_comparison_parser)
from redis_replication import connect_to_replicated_redis, time_request

# The racks of the Redis client, primary and replicas. Each also has two MPI ranks.
TORS = [f"tor-{pod}-0" for pod in range(4)]
# Longer than the uptime after which the supervisor starts a switch without a backoff.
KILL_INTERVAL_S = 2.5
# A step is then short enough to show a gap, and still fills the host links.
STEP_BYTE_COUNT = 1 << 20
STEP_COUNT = 80


def kill_tors(network: Network, has_job_started: threading.Event) -> None:
    assert network.testbed
    pids = {row["name"]: row["pid"] for row in network.testbed.read_json("status")["switches"]}
    has_job_started.wait()
    for tor in TORS:
        time.sleep(KILL_INTERVAL_S + random.uniform(0, 0.1))
        os.kill(pids[tor], signal.SIGKILL)


@contextlib.contextmanager
def schedule_kills(network: Network) -> Iterator[threading.Event]:
    """Kill each of TORS once after the event is set. The block must outlast the kills."""
    has_job_started = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        kills = executor.submit(kill_tors, network, has_job_started)
        try:
            yield has_job_started
        finally:
            has_job_started.set()
        kills.result(timeout=0)


def measure(network: Network, _trial: int) -> dict[str, float]:
    assert network.testbed
    with prepare_job() as directory, schedule_kills(network) as has_job_started:
        steps_s = run_steps(network, directory, STEP_COUNT, [], has_job_started.set,
                            STEP_BYTE_COUNT)
    requests_s = []
    with connect_to_replicated_redis(network) as client, schedule_kills(network) as has_job_started:
        has_job_started.set()
        end_time = time.monotonic() + (len(TORS) + 1) * KILL_INTERVAL_S
        while time.monotonic() < end_time:
            requests_s.append(time_request(client))
    totals = network.testbed.read_json("stats")["totals"]
    return {"mpi_median_step_s": statistics.median(steps_s),
            "mpi_longest_gap_s": max(steps_s) - statistics.median(steps_s),
            "redis_longest_request_s": max(requests_s),
            # The hosts' DNS queries have no destination.
            "given_up": totals["accepted"] - totals["confirmed"] - totals["in_custody"]
            - totals["dropped"]["no_such_host"],
            "in_doubt": totals["in_doubt"]}


if __name__ == "__main__":
    parser = create_comparison_parser(__doc__)
    parser.set_defaults(is_supervised=True)
    compare_networks(parser.parse_args(), FOUR_PODS, FOUR_PODS_RATE_BPS, measure)
