"""Seeded sequences of topology files that each combine several kinds of change.

Network namespaces are the machines. They apply each file in any order, under recorded load, beside
absent hosts, dead ToRs, partitions, killed commands and rollbacks. No packet may be lost, a refusal
must change nothing, and the fabric must end as one that is started from the last file.

    sudo SUVI=build/bin/suvi python3 tests/system/random_changes.py FIRST_SEED COUNT [JOBS]
"""

import collections
import concurrent.futures
import contextlib
import copy
import dataclasses
import json
import random
import select
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path
from typing import Any

from harness import Fabric, StreamClient, wait_until
from manual_machines import Testbed

PREFIX_ADDRESS = "10.1.0.1"
FILE_COUNT = 3
SETTINGS = {"probe_period": "20ms", "max_probe_period": "20ms", "batch_interval": "4ms",
            "hold_timeout": "60s"}
FAULTS = ("none", "dead_tor", "partition", "sigkill", "sigterm")
# The documented refusals of a file on a healthy fabric.
EXPECTED_REFUSALS = ("with one file on several machines", "last working path")


@dataclasses.dataclass
class Model:
    """A topology file. Each ToR has a link to each aggregation switch."""

    # By switch name.
    machines: dict[str, int]
    # By host index.
    host_racks: list[int]
    prefix_owner: int = 0
    link_rate_mbit: int = 10
    link_delay_us: int = 100
    flowlet_table_size: int = 1024
    bulk_dscp: int = 8

    def list_switches(self, kind: str) -> list[str]:
        return sorted(name for name in self.machines if name.startswith(kind))

    def list_machines(self) -> list[int]:
        return sorted(set(self.machines.values()))

    def get_host_machine(self, host: int) -> int:
        return self.machines[f"tor-{self.host_racks[host]}"]

    def format_file(self) -> str:
        switches: list[dict[str, Any]] = []
        for name in self.list_switches("tor") + self.list_switches("agg"):
            index = int(name[4:])
            switches.append({"name": name, "machine": f"10.0.0.{self.machines[name]}",
                             "port": 11000 + index + (100 if name[0] == "a" else 0)})
            hosts = [host for host, rack in enumerate(self.host_racks) if rack == index]
            if name[0] == "t":
                switches[-1] |= {"hosts": len(hosts), "host_indexes": dict(enumerate(hosts)),
                                 "host_link_rate": "10Mbit"}
        return json.dumps({
            "key_file": "none", "switches": switches,
            "defaults": {"link_rate": f"{self.link_rate_mbit}Mbit",
                         "link_delay": f"{self.link_delay_us}us"},
            "links": [f"{tor}:{agg}" for tor in self.list_switches("tor")
                      for agg in self.list_switches("agg")],
            "settings": SETTINGS | {"flowlet_table_size": self.flowlet_table_size},
            "classes": {"bulk": {"dscp": [self.bulk_dscp]}},
            "hosts": [{"host": self.prefix_owner, "prefixes": ["10.1.0.0/16"]}]})


def draw_structure_change(model: Model, generator: random.Random) -> str:
    """Changes at most one of the sets of switches, hosts and machines. Returns the kind."""
    tors, aggs = model.list_switches("tor"), model.list_switches("agg")
    machines = model.list_machines()
    kind = generator.choice(["add_host", "remove_host", "add_rack", "add_agg", "remove_agg",
                             "move_tor", "move_agg", "replace_machine"])
    if kind == "add_host":
        model.host_racks.append(generator.randrange(len(tors)))
    elif kind == "remove_host":
        rack = model.host_racks.pop()
        if rack not in model.host_racks:
            kind = "remove_rack"
            del model.machines[f"tor-{rack}"]
            if rack != len(tors) - 1 or len(tors) <= 2:
                return ""
    elif kind == "add_rack":
        model.machines[f"tor-{len(tors)}"] = generator.choice(machines)
        model.host_racks.append(len(tors))
    elif kind == "add_agg":
        model.machines[f"agg-{int(aggs[-1][4:]) + 1}"] = generator.choice(machines)
    elif kind == "remove_agg":
        if len(aggs) <= 2:
            return ""
        del model.machines[generator.choice(aggs)]
    elif len(machines) == 1:
        return ""
    elif kind == "replace_machine":
        old, new = generator.choice(machines), min({1, 2, 3, 4} - set(machines))
        model.machines = {name: new if machine == old else machine
                          for name, machine in model.machines.items()}
    else:
        name = generator.choice(tors if kind == "move_tor" else aggs)
        model.machines[name] = generator.choice([machine for machine in machines
                                                 if machine != model.machines[name]])
    return kind if len(model.list_machines()) == len(machines) else ""


def draw_change(model: Model, generator: random.Random) -> tuple[Model, list[str]]:
    while True:
        target = copy.deepcopy(model)
        kinds = [draw_structure_change(target, generator)] if generator.random() < 0.85 else []
        if "" not in kinds:
            break
    kinds += generator.sample(["prefix", "prefix", "rate", "delay", "setting", "classes"], 3)[
        :generator.randint(3 - 2 * len(kinds), 3)]
    host_count = len(target.host_racks)
    if "prefix" in kinds or target.prefix_owner >= host_count:
        is_new = host_count > len(model.host_racks) and generator.random() < 0.5
        target.prefix_owner = host_count - 1 if is_new else generator.choice(
            [host for host in range(host_count) if host != model.prefix_owner])
    target.link_rate_mbit ^= 2 * ("rate" in kinds)
    target.link_delay_us ^= 64 * ("delay" in kinds)
    target.flowlet_table_size ^= 3072 * ("setting" in kinds)
    target.bulk_dscp ^= 1 * ("classes" in kinds)
    return target, kinds


class Load:
    """Each connected host sends numbered packets to the prefix and to each of `addresses`."""

    def __init__(self) -> None:
        self.lock = threading.Lock()
        self.clients: dict[int, StreamClient] = {}
        self.addresses: dict[int, str] = {}
        # By the source host and the destination address.
        self.sent_counts: collections.Counter[tuple[int, str]] = collections.Counter()
        self.arrivals: dict[tuple[int, str], set[int]] = collections.defaultdict(set)
        # By those and the receiver.
        self.last_numbers: dict[tuple[int, str, int], int] = {}
        self.errors: list[str] = []
        self.stop_event = threading.Event()
        threading.Thread(target=self.exchange_packets, daemon=True).start()

    def connect_host(self, index: int, machine: Fabric) -> None:
        client = machine.connect_host(index)
        client.socket.setblocking(False)
        with self.lock:
            self.clients[index], self.addresses[index] = client, client.ip

    def disconnect_host(self, index: int) -> None:
        """It leaves no frame unread."""
        with self.lock:
            if client := self.clients.pop(index, None):
                client.socket.shutdown(socket.SHUT_RDWR)
                self.receive_packets(index, client)
                client.close()

    def receive_packets(self, index: int, client: StreamClient) -> None:
        with contextlib.suppress(BlockingIOError, EOFError):
            while True:
                source, address, number = json.loads(client.receive_udp())
                if (number in self.arrivals[source, address]
                        or number <= self.last_numbers.get((source, address, index), -1)
                        or address not in (client.ip, PREFIX_ADDRESS)):
                    self.errors.append(f"host {index} got {number} from {source} to {address}")
                self.arrivals[source, address].add(number)
                self.last_numbers[source, address, index] = number

    def exchange_packets(self) -> None:
        generator = random.Random(0)
        while not self.stop_event.wait(0.015):
            with self.lock:
                for index, client in self.clients.items():
                    self.receive_packets(index, client)
                    if not select.select([], [client.socket], [], 0)[1]:
                        continue
                    for address in (PREFIX_ADDRESS, generator.choice([*self.addresses.values()])):
                        number = self.sent_counts[index, address]
                        client.send_udp(address, json.dumps([index, address, number]).encode())
                        self.sent_counts[index, address] += 1

    def wait_for_packets(self, address: str | None = None) -> None:
        """Waits for those that have been sent so far, to `address` or to all."""
        with self.lock:
            counts = {key: count for key, count in self.sent_counts.items()
                      if address in (None, key[1])}

        def list_missing() -> dict[tuple[int, str], set[int]]:
            with self.lock:
                return {key: missing for key, count in counts.items()
                        if (missing := set(range(count)) - self.arrivals[key])}
        with contextlib.suppress(AssertionError):
            wait_until(lambda: not list_missing())
        assert not list_missing() and not self.errors, (list_missing(), self.errors)


def read_configs(machine: Fabric) -> dict[str, Any]:
    status = machine.query("status")
    return {row["name"]: json.loads(Path(status["directory"], row["name"] + ".json").read_text())
            for row in status["switches"]}


def read_state(machine: Fabric) -> tuple[Any, ...]:
    status = machine.query("status")
    return (read_configs(machine), status["generation"],
            [(row["pid"], row["is_drained"]) for row in status["switches"]])


class Sequence:
    def __init__(self, testbed: Testbed, seed: int) -> None:
        self.testbed, self.generator, self.load = testbed, random.Random(seed), Load()
        self.counts: collections.Counter[str] = collections.Counter()
        self.log: list[str] = []
        self.health: dict[str, Any] = {}
        # Before the current step.
        self.generation = 0
        machine_count = self.generator.choice([1, 2, 3, 3])
        names = ["tor-0", "tor-1", "agg-0", "tor-2", "agg-1", "agg-2"]
        placement = [1, 2, 3] + [self.generator.randint(1, 3) for _ in range(3)]
        self.model = Model({name: (machine - 1) % machine_count + 1
                            for name, machine in zip(names, placement)}, [0, 0, 1, 2])
        self.model.prefix_owner = self.generator.randrange(4)

    def write_file(self, index: int, model: Model) -> Fabric:
        machine = self.testbed.machines[index]
        machine.topology.write_text(model.format_file())
        return machine

    def start_machine(self, index: int, model: Model) -> None:
        machine = self.write_file(index, model)
        machine.run("up", machine.topology, "--machine", f"10.0.0.{index}", "--no-wait",
                    prefix=["nsenter", f"--net=/run/netns/{self.testbed.prefix}{index}"])

    def apply_file(self, index: int, model: Model, *options: str,
                   signal_number: int | None = None) -> tuple[int, str]:
        machine = self.write_file(index, model)
        state = read_state(machine)
        was_finished = "apply_unfinished" not in machine.run("health", "--json",
                                                             expected_status=None).stdout
        with machine.spawn("apply", machine.topology, *options, stdout=subprocess.PIPE,
                           stderr=subprocess.STDOUT) as process:
            if signal_number:
                time.sleep(self.generator.uniform(0, 1) ** 2)
                process.send_signal(signal_number)
            output = process.communicate()[0]
        self.log.append(f"apply on {index}: {process.returncode}\n{output}")
        if process.returncode == 3 and was_finished and "did not finish" not in output:
            is_rolled_back = "previous topology again" in output
            self.counts["rollbacks" if is_rolled_back else "refusals"] += 1
            length = 2 if is_rolled_back else None
            assert read_state(machine)[:length] == state[:length]
        return process.returncode, output

    def apply_with_fault(self, index: int, target: Model) -> bool:
        fault = self.generator.choice(FAULTS)
        tor = self.generator.choice(self.model.list_switches("tor"))
        cut_index = self.generator.choice(self.model.list_machines())
        self.log.append(f"fault: {fault}, {tor}, machine {cut_index}")
        self.counts[fault] += 1
        if fault == "none":
            return False
        tor_machine = self.testbed.machines[self.model.machines[tor]]
        if fault == "dead_tor":
            tor_machine.run("fault", "kill", tor)
        elif fault == "partition":
            self.testbed.run_block(self.testbed.format_cable_command(cut_index, False))
            time.sleep(self.generator.uniform(0, 0.4))
        signal_number = {"sigkill": signal.SIGKILL, "sigterm": signal.SIGTERM}.get(fault)
        status, _ = self.apply_file(index, target, *([] if signal_number else ["--timeout=1500ms"]),
                                    signal_number=signal_number)
        if fault == "partition":
            self.testbed.run_block(self.testbed.format_cable_command(cut_index, True))
        elif fault == "dead_tor" and tor in read_configs(tor_machine):
            tor_machine.run("fault", "restart", tor)
        if fault == "sigkill":
            # It may have finished, apart from its exit.
            return bool(self.testbed.machines[index].query("status")["generation"]
                        > self.generation)
        return status == 0

    def disconnect_hosts(self, target: Model) -> None:
        for host in range(len(self.model.host_racks)):
            if host >= len(target.host_racks):
                with self.load.lock:
                    address = self.load.addresses.pop(host)
                self.load.wait_for_packets(address)
                self.load.disconnect_host(host)
            elif target.get_host_machine(host) != self.model.get_host_machine(host):
                self.load.disconnect_host(host)
        # A ToR that moves or is removed must first deliver its own packets.
        racks = {rack for host, rack in enumerate(self.model.host_racks)
                 if target.machines.get(f"tor-{rack}") != self.model.get_host_machine(host)}
        if not racks and self.generator.random() < 0.6:
            self.load.disconnect_host(self.model.prefix_owner)
        time.sleep(0.1)

    def run_step(self) -> None:
        target, kinds = draw_change(self.model, self.generator)
        self.log.append(f"change: {kinds} {target}")
        self.counts.update(set(kinds))
        old_indexes, indexes = self.model.list_machines(), target.list_machines()
        self.generation = self.testbed.machines[old_indexes[0]].query("status")["generation"]
        self.disconnect_hosts(target)
        for index in set(indexes) - set(old_indexes):
            self.start_machine(index, target)
        first_index = self.generator.choice([index for index in indexes if index in old_indexes])
        is_applied = self.apply_with_fault(first_index, target)
        if not is_applied and self.generator.random() < 0.8:
            status, output = self.apply_file(first_index, target, "--timeout=10s")
            is_applied = status == 0
            assert is_applied or self.is_expected_refusal(output, target)
        if is_applied:
            self.counts["applied_files"] += 1
            self.model = target
        else:
            for index in set(indexes) - set(old_indexes):
                self.testbed.machines[index].stop()
        indexes = self.model.list_machines()
        for index in self.generator.sample(indexes, len(indexes)):
            assert self.apply_file(index, self.model)[0] == 0
        for index in set(old_indexes) - set(indexes):
            self.testbed.machines[index].stop()
        self.check_service()

    def is_expected_refusal(self, output: str, target: Model) -> bool:
        """A ToR that leaves can also hold packets for the absent hosts of one that leaves."""
        leaving_machines = {self.model.get_host_machine(host) for host in self.load.addresses
                            if host not in self.load.clients} | {
            machine for name, machine in self.model.machines.items()
            if name[0] == "t" and name not in target.machines}
        return any(text in output for text in EXPECTED_REFUSALS) or any(
            self.testbed.machines[index].get_totals()["in_custody"] for index in leaving_machines
        ) and ("hosts or packets" in output or "yet to deliver" in output)

    def check_service(self) -> None:
        for host in range(len(self.model.host_racks)):
            if host not in self.load.clients:
                self.load.connect_host(host,
                                       self.testbed.machines[self.model.get_host_machine(host)])
        for index in self.model.list_machines():
            def is_healthy() -> bool:
                health = json.loads(self.testbed.machines[index].run(
                    "health", "--json", expected_status=None).stdout)
                self.health = health
                return bool(health["healthy"]) and all(
                    warning["cause"] == "link_degraded" for warning in health["warnings"])
            wait_until(is_healthy)
        self.load.wait_for_packets()

    def compare_with_fresh_fabric(self) -> None:
        for index in self.model.list_machines():
            machine = self.testbed.machines[index]
            configs = read_configs(machine)
            machine.stop()
            self.start_machine(index, self.model)
            fresh_configs = read_configs(machine)
            for config in (*configs.values(), *fresh_configs.values()):
                config.pop("moves", None)
            assert configs == fresh_configs

    def run(self) -> None:
        self.log.append(f"start: {self.model}")
        for index in self.model.list_machines():
            self.start_machine(index, self.model)
        self.testbed.wait_until_healthy(self.model.list_machines())
        self.check_service()
        for _ in range(FILE_COUNT):
            self.run_step()
        self.load.stop_event.set()
        self.counts["packets"] = self.load.sent_counts.total()
        for host in list(self.load.clients):
            self.load.disconnect_host(host)
        self.compare_with_fresh_fabric()


def run_sequence(root: Path, seed: int) -> collections.Counter[str]:
    """Returns how often each kind of change, fault and outcome has occurred."""
    with Testbed(root, machine_count=4) as testbed:
        sequence = Sequence(testbed, seed)
        try:
            sequence.run()
        except Exception as error:
            raise AssertionError("\n".join([f"seed {seed}", *sequence.log,
                                            f"last health: {sequence.health}"])) from error
        finally:
            sequence.load.stop_event.set()
    return sequence.counts


def run_seed(seed: int) -> collections.Counter[str]:
    with tempfile.TemporaryDirectory() as directory:
        try:
            return run_sequence(Path(directory), seed) + collections.Counter(passed=1)
        except AssertionError:
            print(traceback.format_exc(), flush=True)
            return collections.Counter(failed=1)


def main(first_seed: int, count: int, job_count: int = 1) -> int:
    totals: collections.Counter[str] = collections.Counter()
    with concurrent.futures.ProcessPoolExecutor(job_count) as pool:
        for counts in pool.map(run_seed, range(first_seed, first_seed + count)):
            totals += counts
            print(f"{totals['passed']} passed, {totals['failed']} failed", flush=True)
    print(dict(sorted(totals.items())))
    return int(totals["failed"] > 0)


if __name__ == "__main__":
    sys.exit(main(*map(int, sys.argv[1:])))
