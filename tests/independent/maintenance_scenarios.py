"""Handover, `suvi apply` and supervision under load, checked against docs/operations.md."""

import collections
import contextlib
import json
import os
import re
import signal
import subprocess
import time
from pathlib import Path

from . import checks
from .checks import require, wait_until
from .fabric import TOPOLOGY_FILE, Fabric, generate_topology, prepare_machine
from .packets import PROTOCOLS
from .trial import TORS, configure_fabric, inject_random_faults

OPERATION_FAILED = 3
SLOW_READ_RATE = 40_000


def start_load_with_slow_reader(trial):
    """Returns a host of the first ToR that reads SLOW_READ_RATE bytes/s, and the ring's flows.

    The first hosts of the racks send every kind to all hosts, and so have a backlog for the slow
    reader. The second hosts form a ring of steady flows, which that backlog must not delay.
    """
    traffic = trial.traffic
    first_hosts, second_hosts = traffic.hosts[::2], traffic.hosts[1::2]
    reader = first_hosts[0]
    reader.read_rate = SLOW_READ_RATE
    for source in first_hosts:
        for kind in PROTOCOLS:
            for destination in (*traffic.hosts, reader):
                traffic.add_flow(source, destination, kind)
    ring_flows = [traffic.add_flow(source, destination, "udp") for source, destination
                  in zip(second_hosts, second_hosts[1:] + second_hosts[:1])]
    traffic.set_rate(trial.link_rate_bps / 2)
    trial.fabric.sleep_periods(20)
    return reader, ring_flows


def format_ring_gap(ring_flows):
    return f"{max(flow.longest_gap_s for flow in ring_flows):.2f} s on the steady flows"


def count_disconnections(trial):
    return sum(host.disconnect_count for host in trial.traffic.hosts)


def check_undisturbed_hosts(trial):
    for host in trial.traffic.hosts:
        host.read_rate = None
    trial.check_record()
    require(count_disconnections(trial) == 0, "order: a host's connection was closed")


def run_operation(fabric, *arguments):
    result = subprocess.run(fabric.format_command(*arguments), capture_output=True, text=True,
                            timeout=600)
    require(result.returncode == 0, f"operation: suvi {arguments[0]} failed: {result.stderr}")


def run_handovers(trial):
    """ToRs are replaced one after another, behind lossy links and beside a slow reader."""
    fabric = trial.fabric
    for link in fabric.link_rates:
        if link[0] in TORS[:2]:
            fabric.inject_fault("set-loss", ":".join(link), "2%")
    _, ring_flows = start_load_with_slow_reader(trial)
    handover_count = 0
    end_time = time.monotonic() + trial.duration_s
    while time.monotonic() < end_time:
        tor = trial.generator.choice([TORS[0], *TORS])
        process_id = fabric.get_switch_status(tor)["pid"]
        run_operation(fabric, "restart", tor)
        require(fabric.get_switch_status(tor)["pid"] not in (process_id, None),
                f"operation: {tor} has no new process")
        handover_count += 1
    check_undisturbed_hosts(trial)
    return f"{handover_count} handovers, {format_ring_gap(ring_flows)}"


def find_launcher(fabric):
    arguments = f"--launcher\0{fabric.status['directory']}\0".encode()
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (path / "cmdline").read_bytes().endswith(arguments):
                return path.name
    raise ProcessLookupError("the fabric has no launcher")


def open_new_process(launcher_id, switch, owner_id, command):
    """Returns a pidfd of the process that `command` starts for `switch`, or None."""
    children = Path(f"/proc/{launcher_id}/task/{launcher_id}/children")
    arguments = f"\0{switch}\0".encode()
    while command.poll() is None:
        with contextlib.suppress(OSError):
            for child in children.read_text().split():
                if child != str(owner_id) and arguments in Path(
                        f"/proc/{child}/cmdline").read_bytes():
                    return os.pidfd_open(int(child))
    return None


def send_signal(process_descriptor, signal_number):
    with contextlib.suppress(ProcessLookupError):
        signal.pidfd_send_signal(process_descriptor, signal_number)


def interrupt_handover(trial, victim, signal_number):
    """Signals the "owner", "successor" or "command". Returns the exit status, or "missed"."""
    fabric, generator = trial.fabric, trial.generator
    launcher_id = find_launcher(fabric)
    owner_id = fabric.get_switch_status(TORS[0])["pid"]
    descriptors = {"owner": os.pidfd_open(owner_id)}
    with subprocess.Popen(fabric.format_command("restart", TORS[0]), stdout=subprocess.DEVNULL,
                          stderr=subprocess.DEVNULL) as command:
        descriptors["command"] = os.pidfd_open(command.pid)
        # A stall of this process can hide the whole handover.
        if (successor := open_new_process(launcher_id, TORS[0], owner_id, command)) is not None:
            descriptors["successor"] = successor
            time.sleep(generator.uniform(0, 0.1) ** 2)
            send_signal(descriptors[victim], signal_number)
            time.sleep(generator.uniform(0.01, 0.15) * trial.hold_timeout_s)
            send_signal(descriptors[victim], signal.SIGCONT)
    for descriptor in descriptors.values():
        os.close(descriptor)
    require(command.returncode in (0, OPERATION_FAILED, -signal_number),
            f"operation: restart has exit status {command.returncode}")
    return "missed" if successor is None else command.returncode


def run_paused_handovers(trial):
    """Either process or the command pauses, or the command dies, at any step of a handover."""
    start_load_with_slow_reader(trial)
    cases = [("owner", signal.SIGSTOP), ("successor", signal.SIGSTOP)] * 2 + [
        ("command", signal.SIGSTOP), ("command", signal.SIGKILL)]
    exit_statuses = collections.Counter()
    end_time = time.monotonic() + trial.duration_s
    while time.monotonic() < end_time:
        exit_statuses[interrupt_handover(trial, *trial.generator.choice(cases))] += 1
    check_undisturbed_hosts(trial)
    return f"exit statuses {dict(exit_statuses)}"


def run_killed_handovers(trial):
    """Either process dies, which costs no packet and no connection."""
    fabric, traffic = trial.fabric, trial.traffic
    reader, _ = start_load_with_slow_reader(trial)
    outcomes = collections.Counter()
    end_time = time.monotonic() + trial.duration_s
    while time.monotonic() < end_time:
        victim = trial.generator.choice(("owner", "successor"))
        interrupt_handover(trial, victim, signal.SIGKILL)
        is_dead = fabric.get_switch_status(TORS[0])["state"] == "dead"
        if is_dead:
            fabric.inject_fault("restart", TORS[0])
        reader.read_rate = None
        trial.check_record()
        outcomes[f"{victim}, {'dead' if is_dead else 'running'}"] += 1
        reader.read_rate = SLOW_READ_RATE
        traffic.set_rate(trial.link_rate_bps / 2)
        fabric.sleep_periods(15)
    reader.read_rate = None
    trial.check_record()
    checks.check_host_counters(fabric, traffic)
    trial.check_recovery()
    return f"killed: {dict(outcomes)}"


def scale_values(topology_text, key, factor, increment=0):
    """Changes the number after `key` in a topology file from `suvi generate`."""
    text, count = re.subn(rf"(\b{key}: )([\d.]+)", lambda match: (
        f"{match[1]}{float(match[2]) * factor + increment:g}"), topology_text)
    assert count == 1, key
    return text


def run_apply(trial):
    """The fabric grows, changes its rates and settings, and shrinks again."""
    fabric = trial.fabric
    topology = fabric.directory / TOPOLOGY_FILE
    original_text = topology.read_text()
    grown_text = scale_values(original_text, "pods", 1, 1)
    steps = [(grown_text, ()), (scale_values(grown_text, "spines_per_plane", 1, 1), ()),
             (scale_values(original_text, "link_rate", 2), ("--set=ingress_buffer=8",)),
             (scale_values(original_text, "aggs_per_pod", 1, -1),
              ("--set=egress_buffer=8", "--set=hold_buffer=8")), (original_text, ())]
    _, ring_flows = start_load_with_slow_reader(trial)
    for text, options in steps:
        topology.write_text(text)
        run_operation(fabric, "apply", topology, *options)
        fabric.sleep_periods(10)
    require({(link["from"], link["to"]): link["rate_bps"] for link in fabric.get_stats()["links"]}
            == fabric.link_rates, "operation: apply did not restore the original links")
    note = format_ring_gap(ring_flows)
    inject_random_faults(trial)
    check_undisturbed_hosts(trial)
    return note


def is_healthy(suvi, directory):
    return subprocess.run([suvi, "health", "--run-dir", directory], capture_output=True,
                          timeout=60).returncode == 0


@contextlib.contextmanager
def start_supervised_fabric(suvi, generate_arguments):
    with prepare_machine(suvi, generate_topology(suvi, generate_arguments)) as (directory, command):
        with subprocess.Popen([*command, "--foreground"], stdout=subprocess.DEVNULL,
                              stderr=subprocess.DEVNULL) as supervisor:
            try:
                wait_until(lambda: is_healthy(suvi, directory), "starting")
                yield Fabric(suvi, directory)
            finally:
                supervisor.terminate()


@configure_fabric(start_fabric=start_supervised_fabric)
def run_supervision(trial):
    """Switches die from outside and return by themselves. A handover is no death."""
    fabric = trial.fabric
    transit_switches = sorted({name for name, _ in fabric.link_rates if not name.startswith("tor")})
    planned_switch = transit_switches.pop()
    fabric.inject_fault("kill", planned_switch)
    trial.start_all_to_all()
    killed_switches = []
    end_time = time.monotonic() + trial.duration_s
    while time.monotonic() < end_time:
        run_operation(fabric, "restart", TORS[1])
        for name in trial.generator.sample(transit_switches, 2) + (
                [] if TORS[0] in killed_switches else [TORS[0]]):
            process_id = fabric.get_switch_status(name)["pid"]
            os.kill(process_id, signal.SIGKILL)
            killed_switches.append(name)
            wait_until(lambda: fabric.get_switch_status(name)["pid"] not in (process_id, None),
                       f"the respawn of {name}")
    require(fabric.get_switch_status(planned_switch)["state"] == "dead",
            f"operation: {planned_switch} was started after `suvi fault kill`")
    events = json.loads(fabric.run_command("events", "--json"))["events"]
    dead_switches = [event["switch"] for event in events if event["event"] == "died"]
    require(dead_switches == killed_switches,
            f"operation: the events name {dead_switches}, expected {killed_switches}")
    fabric.inject_fault("restart", planned_switch)
    fabric.crashed_switches.add(TORS[0])
    trial.check_record()
    trial.check_recovery()
    wait_until(lambda: is_healthy(fabric.suvi, fabric.directory), "becoming healthy")
    return f"{len(killed_switches)} respawns"


MAINTENANCE_SCENARIOS = (run_handovers, run_paused_handovers, run_killed_handovers, run_apply,
                         run_supervision)
