"""ToRs are killed under load, checked against "A ToR's stored state" in docs/operations.md."""

import concurrent.futures
import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

from . import checks
from .checks import require, wait_until
from .fabric import CRASH_REASONS
from .maintenance_scenarios import (find_launcher, open_new_process, send_signal,
                                    start_load_with_slow_reader, start_supervised_fabric)
from .trial import TORS, configure_fabric

# Two racks with flows between them, in both directions.
CRASH_TORS = TORS[:2]


def kill_tor(trial, tor):
    """SIGKILL. Half of the time after SIGSTOP, so that the hosts know exactly what it has read."""
    process_id = trial.fabric.get_switch_status(tor)["pid"]
    trial.fabric.crashed_switches.add(tor)
    if trial.generator.random() < 0.5:
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(0.03)
    os.kill(process_id, signal.SIGKILL)
    return process_id


def kill_starting_process(trial, descriptor):
    """Kills the process of the pidfd `descriptor` within 20 ms, and most often within 5."""
    time.sleep(0.02 * trial.generator.random() ** 3)
    send_signal(descriptor, signal.SIGKILL)
    os.close(descriptor)


def kill_and_restart(trial, tor):
    """Returns the number of kills, of which all but the first interrupt a start."""
    fabric = trial.fabric
    launcher_id, process_id = find_launcher(fabric), kill_tor(trial, tor)
    time.sleep(0.1 * trial.generator.random() ** 2)
    kill_count = 1
    for _ in range(trial.generator.randrange(3)):
        with subprocess.Popen(fabric.format_command("fault", "restart", tor),
                              stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as command:
            if descriptor := open_new_process(launcher_id, tor, process_id, command):
                kill_starting_process(trial, descriptor)
                kill_count += 1
    fabric.inject_fault("restart", tor)
    return kill_count


def wait_for_delivery(trial, tor):
    """Ends the ToR's outage, so that several deaths in a row do not add up to hold_timeout."""
    start_time = time.monotonic()
    flows = [flow for flow in trial.traffic.flows
             if flow.source.tor == tor and flow.destination.tor not in CRASH_TORS]
    wait_until(lambda: any(flow.received_sequences and start_time < flow.send_times[
        flow.received_sequences[-1]] for flow in flows), f"delivery from {tor} after its start")


def repeat_crashes(trial, crash_tor):
    """Calls `crash_tor(trial, tor)` for both CRASH_TORS independently, and checks the record."""
    reader, _ = start_load_with_slow_reader(trial)
    end_time = time.monotonic() + trial.duration_s

    def repeat_for_tor(tor):
        kill_count = 0
        while not kill_count or time.monotonic() < end_time:
            wait_for_delivery(trial, tor)
            time.sleep(trial.generator.uniform(0, 0.2))
            kill_count += crash_tor(trial, tor)
        return kill_count

    with concurrent.futures.ThreadPoolExecutor(len(CRASH_TORS)) as executor:
        kill_count = sum(executor.map(repeat_for_tor, CRASH_TORS))
    reader.read_rate = None
    trial.check_record()
    checks.check_host_counters(trial.fabric, trial.traffic)
    trial.check_recovery()
    return f"{kill_count} kills"


def run_kills(trial):
    return repeat_crashes(trial, kill_and_restart)


def kill_and_await_respawn(trial, tor):
    fabric = trial.fabric
    process_id = kill_tor(trial, tor)
    wait_until(lambda: fabric.get_switch_status(tor)["pid"] not in (process_id, None),
               f"the respawn of {tor}")
    return 1


@configure_fabric(start_fabric=start_supervised_fabric)
def run_supervised_kills(trial):
    """The supervisor's backoff reaches its limit, which must stay below hold_timeout."""
    return repeat_crashes(trial, kill_and_await_respawn)


def run_long_deaths(trial):
    """A ToR that is dead for 70% of hold_timeout loses nothing; for 150%, only counted packets."""
    fabric = trial.fabric
    trial.start_all_to_all(load=0.7)
    for fraction in (0.7, 1.5):
        trial.traffic.set_rate(0.7 * trial.link_rate_bps)
        wait_for_delivery(trial, TORS[0])
        death_time = time.monotonic()
        kill_tor(trial, TORS[0])
        time.sleep(fraction * trial.hold_timeout_s)
        fabric.inject_fault("restart", TORS[0])
        if fraction > 1:
            fabric.record_lossy_outage(TORS[0], death_time, ("hold_timeout",))
            fabric.sleep_periods(70)
        trial.check_record()
    totals = fabric.get_stats()["totals"]
    require(totals["dropped"]["hold_timeout"] > 0,
            "progress: no packet for the dead rack was given up within 1.5 times hold_timeout")


def alter_bytes(content, generator):
    """Changes one bit in 1 or in 100 nonzero bytes, since most of a file is zero and unused."""
    content = bytearray(content)
    offsets = [offset for offset, value in enumerate(content) if value]
    for offset in generator.sample(offsets, min(len(offsets), generator.choice((1, 100)))):
        content[offset] ^= 1 << generator.randrange(8)
    return content


# Each takes a file's content, an older copy, the same file of another ToR, and a generator.
DAMAGES = {
    "truncated": lambda content, older, foreign, generator: content[:generator.choice(
        (0, len(content) // 2, generator.randint(0, len(content))))],
    "altered": lambda content, older, foreign, generator: alter_bytes(content, generator),
    "older": lambda content, older, foreign, generator: older,
    "partly older": lambda content, older, foreign, generator: content[:4096] + older[4096:],
    "foreign": lambda content, older, foreign, generator: foreign}


def run_damaged_files(trial):
    """A dead ToR's custody file, its input files, or all of them are damaged in each way."""
    fabric, (tor, other_tor) = trial.fabric, CRASH_TORS
    directory = Path(fabric.status["directory"])
    reader, _ = start_load_with_slow_reader(trial)
    # The input files come first: until then, no accepted packet may be lost.
    for patterns in (["*.input"], ["custody"], ["custody", "*.input"]):
        for damage in DAMAGES.values():
            wait_for_delivery(trial, tor)
            paths = [path for pattern in patterns for path in directory.glob(f"{tor}.{pattern}")]
            assert paths, f"{directory} has no file {tor}.{patterns}"
            fabric.inject_fault("pause", tor)
            older_contents = [path.read_bytes() for path in paths]
            fabric.inject_fault(trial.generator.choice(("resume", "restart")), tor)
            time.sleep(0.3 * trial.generator.random() ** 2)
            death_time = time.monotonic()
            fabric.inject_fault("kill", tor)
            for path, older in zip(paths, older_contents):
                foreign = b""
                with contextlib.suppress(FileNotFoundError):
                    foreign = path.with_name(path.name.replace(tor, other_tor)).read_bytes()
                path.write_bytes(damage(path.read_bytes(), older, foreign, trial.generator))
            fabric.inject_fault("restart", tor)
            fabric.record_lossy_outage(tor, death_time,
                                       CRASH_REASONS if "custody" in patterns else ())
            fabric.sleep_periods(70)
        read_rate, reader.read_rate = reader.read_rate, None
        trial.check_record()
        reader.read_rate = read_rate
        trial.traffic.set_rate(trial.link_rate_bps / 2)
    return f"ingress_crash={fabric.get_stats()['totals']['unconfirmed']['ingress_crash']}"


CRASH_SCENARIOS = (run_kills, run_supervised_kills, run_long_deaths, run_damaged_files)
