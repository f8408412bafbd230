"""bench/balance_sweep.py, on the real program and on one that breaks the balance promise."""

import shlex
import subprocess
import sys

import pytest

from harness import REPOSITORY, SUVI, TIMEOUT_S


def run_sweep(program, output_directory, *options):
    return subprocess.run(
        [sys.executable, "-B", REPOSITORY / "bench/balance_sweep.py", f"--suvi={program}",
         f"--output-dir={output_directory}", "--jobs=2", *options],
        capture_output=True, text=True, timeout=TIMEOUT_S)


def write_program(path, command):
    path.write_text(f"#!/bin/sh\n{command}\n")
    path.chmod(0o755)
    return path


def test_passing_seeds_exercise_the_promise_and_leave_no_files(tmp_path):
    process = run_sweep(SUVI, tmp_path, "--seeds=8")
    assert process.returncode == 0, process.stdout + process.stderr
    assert " pass" in process.stdout and process.stdout.endswith("0 of 8 seeds failed\n")
    assert not list(tmp_path.iterdir())


def test_static_hashing_fails_and_the_printed_command_replays_it(tmp_path):
    program = write_program(tmp_path / "suvi",
                            f'exec {shlex.quote(str(SUVI))} "$@" --set=policy=ecmp')
    # Seed 2 draws a lone flow at line rate, which fills any single path.
    process = run_sweep(program, tmp_path, "--seeds=1", "--first-seed=2")
    assert process.returncode == 1 and "balance failed" in process.stdout
    summary_path = tmp_path / "seed-2/summary.json"
    expected_summary = summary_path.read_text()
    summary_path.unlink()

    command = shlex.split(process.stdout.split("replay: ")[1].splitlines()[0])
    assert subprocess.run(command, capture_output=True, timeout=TIMEOUT_S).returncode == 1
    assert summary_path.read_text() == expected_summary


def test_simulation_without_a_result_is_a_failure(tmp_path):
    process = run_sweep(write_program(tmp_path / "suvi", "exit 3"), tmp_path, "--seeds=2")
    assert process.returncode == 1 and "exit status 3" in process.stdout
    assert process.stdout.endswith("2 of 2 seeds failed\n")


def count_failures_beside_backlog(tmp_path, seeds):
    """Simulates a fabric with unequal delays and a pod's outage, with each of `seeds`."""
    program = tmp_path / "suvi"
    failure_count = 0
    for seed in seeds:
        write_program(program, f'exec {shlex.quote(str(SUVI))} "$@" --seed={seed}')
        process = run_sweep(program, tmp_path, "--family=delays", "--seeds=1", "--first-seed=90723")
        failure_count += process.returncode != 0
    return failure_count


def test_traffic_beside_a_backlog_and_a_slow_hop_follows_the_probes(tmp_path):
    # Half of the seeds fail if it ignores them, and one in 40 by the known issue below.
    assert count_failures_beside_backlog(tmp_path, range(1, 17)) <= 2


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a delayed or lossy hop gets its weight too slowly")
def test_balance_holds_among_unequal_delays(tmp_path):
    process = run_sweep(SUVI, tmp_path, "--family=graphs", "--seeds=1", "--first-seed=810166",
                        "--set=wire_sample_interval=1")
    assert "balance failed" not in process.stdout
    for seed in range(1, 200):
        assert count_failures_beside_backlog(tmp_path, [seed]) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="not traced")
def test_balance_holds_among_lossy_links(tmp_path):
    for seed in (920132, 920203):
        process = run_sweep(SUVI, tmp_path, "--family=graphs", "--seeds=1", f"--first-seed={seed}",
                            "--set=wire_sample_interval=1")
        assert "balance failed" not in process.stdout


@pytest.mark.parametrize("family, seed", [
    # The first link of one path loses datagrams, and so does a later link of the other.
    ("clos", 810137),
    # A cut link leaves the topology, while other traffic fills one of several detours.
    ("detours", 810087)])
def test_balance_holds_with_every_packet_sampled(tmp_path, family, seed):
    process = run_sweep(SUVI, tmp_path, f"--family={family}", "--seeds=1", f"--first-seed={seed}",
                        "--set=wire_sample_interval=1")
    assert process.returncode == 0, process.stdout + process.stderr
