#!/usr/bin/env python3
"""Time an OpenMPI ring all-reduce of 16 MiB on 16 hosts in 4 pods, over the time that the host
links allow. Needs root, and the packages openmpi-bin and libopenmpi-dev."""

import contextlib
import pathlib
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator

from host_testbed import run_program, start_in_namespace
from networks import (FOUR_POD_RING, FOUR_PODS, FOUR_PODS_RATE_BPS, FRAME_BYTES_PER_BYTE, Network,
                      compare_networks, create_comparison_parser)

SOURCE = pathlib.Path(__file__).resolve().parents[2] / "examples/mpi_all_reduce.c"
BYTE_COUNT = 16 << 20
RANK_COUNT = len(FOUR_POD_RING)
IDEAL_S = (2 * (RANK_COUNT - 1) / RANK_COUNT * BYTE_COUNT * FRAME_BYTES_PER_BYTE * 8
           / FOUR_PODS_RATE_BPS)
# Three of each pod's four links to the spines survive.
SURVIVING_BOUND_S = IDEAL_S * 4 / 3
# Stands in for ssh. The host names are the namespaces' names, which works on every network.
AGENT = """#!/bin/sh
host=$1
shift
exec ip netns exec "$host" unshare --uts sh -c "hostname $host; $*"
"""
MPI_PARAMETERS = {
    "pml": "ob1", "btl": "tcp,self", "mpi_yield_when_idle": 1, "coll_tuned_use_dynamic_rules": 1,
    "coll_tuned_allreduce_algorithm": "ring"}


@contextlib.contextmanager
def prepare_job() -> Iterator[pathlib.Path]:
    """Yield a directory with the compiled job and its agent."""
    with tempfile.TemporaryDirectory() as name:
        directory = pathlib.Path(name)
        run_program("mpicc", "-O2", "-o", directory / "all_reduce", SOURCE)
        (directory / "agent").write_text(AGENT)
        (directory / "agent").chmod(0o700)
        yield directory


def run_steps(network: Network, directory: pathlib.Path, step_count: int, parameters: list[str],
              on_warm_up_end: Callable[[], None] | None = None,
              byte_count: int = BYTE_COUNT) -> list[float]:
    """Return the duration of each step after the warm-up."""
    hosts = [network.hosts[index] for index in FOUR_POD_RING]
    words = [word for item in (*MPI_PARAMETERS.items(), ("plm_rsh_agent", directory / "agent"),
                               *(text.split("=", 1) for text in parameters))
             for word in ("--mca", *item)]
    durations_s = []
    with start_in_namespace(hosts[0], directory / "agent", hosts[0].namespace, "exec", "mpirun",
                            "--allow-run-as-root", "--bind-to", "none", "--host",
                            ",".join(host.namespace for host in hosts), *words,
                            directory / "all_reduce", byte_count, step_count) as mpirun:
        for line in mpirun.stdout or ():
            durations_s.append(float(line.split()[2]))
            if on_warm_up_end and len(durations_s) == 1:
                on_warm_up_end()
        if mpirun.wait() != 0:
            raise RuntimeError(f"mpirun exited with status {mpirun.returncode}")
    return durations_s[1:]


def main() -> None:
    parser = create_comparison_parser(__doc__)
    parser.add_argument("--steps", type=int, default=3)
    parser.add_argument("--kill-spine", action="store_true",
                        help="kill a spine in mid-step, and divide by the bound without it")
    parser.add_argument("--fault", metavar="ARGUMENTS",
                        help="for `suvi fault` before the job, such as 'cut agg-0-1:spine-1-0'")
    parser.add_argument("--mca", action="append", default=[], metavar="KEY=VALUE")
    options = parser.parse_args()
    if (options.kill_spine or options.fault) and options.linux:
        parser.error("the Linux routers have no routing protocol, so a fault excludes --linux")
    bound_s = SURVIVING_BOUND_S if options.kill_spine else IDEAL_S

    with prepare_job() as directory:
        def measure(network: Network, _trial: int) -> dict[str, float]:
            def kill_spine() -> None:
                assert network.testbed
                time.sleep(IDEAL_S / 10)
                network.testbed.run_command("fault", "kill", "spine-0-0")

            if options.fault and network.testbed:
                network.testbed.run_command("fault", *options.fault.split())
            steps_s = run_steps(network, directory, options.steps, options.mca,
                                kill_spine if options.kill_spine else None)
            return {"mean_over_bound": statistics.mean(steps_s) / bound_s,
                    "slowest_over_bound": max(steps_s) / bound_s}

        compare_networks(options, FOUR_PODS, FOUR_PODS_RATE_BPS, measure)


if __name__ == "__main__":
    main()
