"""ToRs are killed under load, checked against docs/custody.md."""

import concurrent.futures
import os
import signal
import subprocess
import time
from pathlib import Path

from . import checks
from .checks import require, wait_until
from .fabric import CRASH_REASONS
from .maintenance_scenarios import (SLOW_READ_RATE, find_launcher, open_new_process, send_signal,
                                    start_load_with_slow_reader, start_supervised_fabric)
from .trial import TORS, configure_fabric

# Two racks with flows between them, in both directions.
CRASH_TORS = TORS[:2]


def kill_tor(trial, tor):
    """SIGKILL. Half of the time after SIGSTOP, so that its hosts' sockets are full."""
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


def saturate_port(trial):
    """A host exceeds its link rate, so its ToR has frames that are read and not yet accepted."""
    trial.list_hosts(TORS[0])[0].rate_bps = 1.5 * trial.link_rate_bps


def repeat_crashes(trial, crash_tor):
    """Calls `crash_tor(trial, tor)` for both CRASH_TORS independently. Returns each one's kills."""
    end_time = time.monotonic() + trial.duration_s

    def repeat_for_tor(tor):
        kill_count = 0
        while not kill_count or time.monotonic() < end_time:
            wait_for_delivery(trial, tor)
            time.sleep(trial.generator.uniform(0, 0.2))
            kill_count += crash_tor(trial, tor)
        return kill_count

    with concurrent.futures.ThreadPoolExecutor(len(CRASH_TORS)) as executor:
        return dict(zip(CRASH_TORS, executor.map(repeat_for_tor, CRASH_TORS)))


def check_lossless_crashes(trial, crash_tor):
    reader, _ = start_load_with_slow_reader(trial)
    saturate_port(trial)
    kill_counts = repeat_crashes(trial, crash_tor)
    reader.read_rate = None
    trial.check_record()
    checks.check_host_counters(trial.fabric, trial.traffic)
    trial.check_recovery()
    return f"{sum(kill_counts.values())} kills"


def run_kills(trial):
    return check_lossless_crashes(trial, kill_and_restart)


def kill_and_await_respawn(trial, tor):
    kill_count = trial.generator.choice((1, 2))
    for _ in range(kill_count):
        process_id = kill_tor(trial, tor)
        wait_until(lambda: trial.fabric.get_switch_status(tor)["pid"] not in (process_id, None),
                   f"the respawn of {tor}")
    return kill_count


@configure_fabric(start_fabric=start_supervised_fabric)
def run_supervised_kills(trial):
    """The supervisor's backoff reaches its limit, which must stay below hold_timeout."""
    return check_lossless_crashes(trial, kill_and_await_respawn)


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
            fabric.sleep_periods(checks.NEWS_PERIODS + 20)
        trial.check_record()
    totals = fabric.get_stats()["totals"]
    require(totals["dropped"]["hold_timeout"] > 0,
            "progress: no packet for the dead rack was given up within 1.5 times hold_timeout")


def run_aborts(trial):
    """One abort costs no accepted packet. A second one within 10 s discards the state."""
    fabric, tor = trial.fabric, TORS[0]
    for is_repeated in (False, True):
        flow = trial.start_lone_flow(1)
        flow.destination.is_reading = False
        wait_until(lambda: fabric.get_switch_stats(tor)["in_custody"] > 100, "a backlog")
        death_time = time.monotonic()
        os.kill(fabric.get_switch_status(tor)["pid"], signal.SIGABRT)
        wait_until(lambda: fabric.get_switch_status(tor)["state"] == "dead", "the abort")
        fabric.inject_fault("restart", tor)
        if is_repeated:
            fabric.record_lossy_outage(tor, death_time, CRASH_REASONS)
        flow.destination.is_reading = True
        trial.check_record()
    require(fabric.get_switch_stats(tor)["unconfirmed"]["ingress_crash"] > 0,
            f"operation: {tor} kept its state after two aborts")


def run_wiped_input(trial):
    """A wipe also counts the frames that the ToR had read and not yet accepted."""
    fabric, flow = trial.fabric, trial.start_lone_flow(1.5)
    wait_until(lambda: len(flow.source.send_queue) > 100, "backpressure")
    fabric.inject_fault("wipe", TORS[0])
    trial.check_record()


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


def damage_files(trial, patterns):
    """For each of DAMAGES, kills a ToR, damages its files that match `patterns`, and starts it."""
    fabric, (tor, other_tor) = trial.fabric, CRASH_TORS
    directory = Path(fabric.status["directory"])
    trial.traffic.set_rate(trial.link_rate_bps / 2)
    saturate_port(trial)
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
            foreign = path.with_name(path.name.replace(tor, other_tor)).read_bytes()
            path.write_bytes(damage(path.read_bytes(), older, foreign, trial.generator))
        fabric.inject_fault("restart", tor)
        fabric.record_lossy_outage(tor, death_time, CRASH_REASONS if "custody" in patterns else ())
        fabric.sleep_periods(checks.NEWS_PERIODS + 20)


def run_damaged_files(trial):
    reader, _ = start_load_with_slow_reader(trial)
    # The input files come first: their damage may cost no accepted packet.
    for patterns in (["*.input"], ["custody"], ["custody", "*.input"]):
        reader.read_rate = SLOW_READ_RATE
        damage_files(trial, patterns)
        reader.read_rate = None
        trial.check_record()
    trial.check_recovery()


CRASH_SCENARIOS = (run_kills, run_supervised_kills, run_long_deaths, run_aborts, run_wiped_input,
                   run_damaged_files)
