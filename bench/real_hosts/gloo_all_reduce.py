#!/usr/bin/env python3
"""Time an all-reduce of 16 MiB with PyTorch's gloo backend on 16 hosts in 4 pods. The ranks are
told nothing but the master's name. Needs root, and the package python3-torch."""

import contextlib
import sys

from host_testbed import start_process
from mpi_all_reduce import BYTE_COUNT, IDEAL_S
from networks import (FOUR_POD_RING, FOUR_PODS, FOUR_PODS_RATE_BPS, Network, compare_networks,
                      create_comparison_parser)

RANK_PROGRAM = """
import datetime, sys, time, torch, torch.distributed as distributed
rank, rank_count, byte_count = map(int, sys.argv[1:])
distributed.init_process_group("gloo", "tcp://host-0:29500", datetime.timedelta(seconds=60),
                               rank_count, rank)
for step in range(4):
    values = torch.full((byte_count // 4,), rank + step, dtype=torch.int32)
    distributed.barrier()
    start_s = time.monotonic()
    distributed.all_reduce(values)
    print(time.monotonic() - start_s)
    assert (values == sum(range(step, step + rank_count))).all()
"""


def measure(network: Network, _trial: int) -> dict[str, float]:
    if not network.testbed:
        raise ValueError("gloo needs host names, which the Linux routers' hosts do not have")
    durations_s: list[float] = []
    with contextlib.ExitStack() as stack:
        ranks = [stack.enter_context(start_process(
            network.testbed.program, "netns", "exec", "--run-dir", network.testbed.run_directory,
            host, sys.executable, "-c", RANK_PROGRAM, rank, len(FOUR_POD_RING), BYTE_COUNT))
            for rank, host in enumerate(FOUR_POD_RING)]
        for process in ranks:
            # The first step is a warm-up.
            durations_s += map(float, process.communicate()[0].split()[1:])
            if process.returncode != 0:
                raise RuntimeError(f"a rank exited with status {process.returncode}")
    return {"slowest_over_bound": max(durations_s) / IDEAL_S}


if __name__ == "__main__":
    compare_networks(create_comparison_parser(__doc__).parse_args(), FOUR_PODS, FOUR_PODS_RATE_BPS,
                     measure)
