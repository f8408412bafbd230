#!/usr/bin/env python3
"""Runs random `drain` and `apply` commands among partitions and faults, with network namespaces as
machines. Exits with status 1 if the commands that succeeded leave a rack without a path.

It needs root. Each machine removes links from its own file, so the files differ more than the
manual allows. A seed fixes the choices, but not the timing.
"""

import argparse
import collections
import json
import os
import random
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SUVI = Path(os.environ.get("SUVI", Path(__file__).resolve().parents[1] / "build/bin/suvi"))
MACHINE_COUNT = 3
TORS = ["tor-0", "tor-1", "tor-2"]
AGGS = ["agg-0", "agg-1"]
LINKS = [f"{tor}:{agg}" for tor in TORS for agg in AGGS]
SETTINGS = {"probe_period": "25ms", "hold_timeout": "2s"}
# Over the dead interval.
FAULT_DELAY_S = 0.3


def run_ip(command: str) -> None:
    subprocess.run(["ip", *command.split()], check=True)


class Scenario:
    def __init__(self, seed: int, directory: Path) -> None:
        self.random = random.Random(seed)
        self.directory = directory
        self.prefix = f"suvi-partition-{os.getpid()}-{seed}"
        machines = [index % MACHINE_COUNT for index in range(len(TORS + AGGS))]
        self.random.shuffle(machines)
        self.machines = dict(zip(TORS + AGGS, machines))
        self.files = [list(LINKS) for _ in range(MACHINE_COUNT)]
        # Each is a machine and a switch or link.
        self.drains: set[tuple[int, str]] = set()
        self.faults: set[tuple[int, str]] = set()
        self.log = [str(self.machines)]
        self.outcomes: collections.Counter[str] = collections.Counter()

    def run_suvi(self, machine: int, *arguments: str) -> bool:
        result = subprocess.run(
            ["ip", "netns", "exec", f"{self.prefix}-{machine}", SUVI, *arguments],
            env=os.environ | {"SUVI_RUN_DIR": str(self.directory / f"run-{machine}")},
            capture_output=True, text=True)
        self.log.append(f"{machine}: {' '.join(arguments)}: {result.stderr.strip() or 'ok'}")
        return result.returncode == 0

    def write_file(self, links: list[str]) -> str:
        path = self.directory / "fabric.yaml"
        path.write_text(json.dumps({
            "key_file": "none", "defaults": {"link_rate": "10Mbit"}, "settings": SETTINGS,
            "links": links,
            "switches": [{"name": name, "machine": f"192.0.2.{machine + 1}",
                          "hosts": int(name in TORS)} for name, machine in self.machines.items()]}))
        return str(path)

    def start(self) -> None:
        run_ip(f"netns add {self.prefix}")
        for side in range(2):
            run_ip(f"-n {self.prefix} link add side{side} up type bridge")
        for machine in range(MACHINE_COUNT):
            name = f"{self.prefix}-{machine}"
            run_ip(f"netns add {name}")
            run_ip(f"-n {self.prefix} link add port{machine} up master side0 type veth "
                   f"peer name eth0 netns {name}")
            run_ip(f"-n {name} address add 192.0.2.{machine + 1}/24 dev eth0")
            for device in ("lo", "eth0"):
                run_ip(f"-n {name} link set {device} up")
            self.run_suvi(machine, "up", self.write_file(LINKS), "--no-wait",
                          f"--machine=192.0.2.{machine + 1}")
        deadline = time.monotonic() + 30
        while not all(self.run_suvi(machine, "health") for machine in range(MACHINE_COUNT)):
            if time.monotonic() > deadline:
                raise RuntimeError(f"the fabric did not start: {self.log}")
        del self.log[1:]

    def stop(self) -> None:
        for machine in range(MACHINE_COUNT):
            self.run_suvi(machine, "down")
            subprocess.run(["ip", "netns", "delete", f"{self.prefix}-{machine}"])
        subprocess.run(["ip", "netns", "delete", self.prefix])

    def choose_end(self, target: str) -> int:
        return self.machines[self.random.choice(target.split(":"))]

    def change_fault(self) -> None:
        kind = self.random.choice(["partition", "link", "link", "switch", "repair"])
        if kind == "partition":
            sides = [self.random.randrange(2) for _ in range(MACHINE_COUNT)]
            for machine, side in enumerate(sides):
                run_ip(f"-n {self.prefix} link set port{machine} master side{side}")
            self.log.append(f"sides {sides}")
        elif kind != "repair":
            target = self.random.choice(LINKS if kind == "link" else TORS + AGGS)
            machine = self.choose_end(target)
            if self.run_suvi(machine, "fault", "cut" if kind == "link" else "kill", target):
                self.faults.add((machine, target))
        elif self.faults:
            machine, target = self.random.choice(sorted(self.faults))
            self.faults.remove((machine, target))
            self.run_suvi(machine, "fault", "heal" if ":" in target else "restart", target)
        time.sleep(FAULT_DELAY_S)

    def run_command(self) -> None:
        command = self.random.choice(["apply", "apply", "drain", "drain", "undrain"])
        if command == "undrain":
            if self.drains:
                machine, target = self.random.choice(sorted(self.drains))
                if self.run_suvi(machine, "undrain", target):
                    self.drains.remove((machine, target))
            return
        target = self.random.choice(LINKS + (AGGS if command == "drain" else []))
        machine = self.choose_end(target)
        if command == "drain":
            has_succeeded = self.run_suvi(machine, "drain", target, "--timeout=5s")
            if has_succeeded:
                self.drains.add((machine, target))
        else:
            links = [link for link in self.files[machine] if link != target]
            self.log.append(f"without {target}")
            has_succeeded = self.run_suvi(machine, "apply", self.write_file(links), "--timeout=5s")
            if has_succeeded:
                self.files[machine] = links
        self.outcomes[f"{command} {'succeeded' if has_succeeded else 'refused'}"] += 1

    def has_all_paths(self) -> bool:
        """Whether the racks are joined once all faults are repaired."""
        drained = {target for _, target in self.drains}
        links = [ends for link in LINKS
                 if drained.isdisjoint([link, *(ends := link.split(":"))])
                 and all(link in self.files[self.machines[end]] for end in ends)]
        reached = {TORS[0]}
        for _ in self.machines:
            reached.update(*(ends for ends in links if not reached.isdisjoint(ends)))
        return reached.issuperset(TORS)


def run_scenario(seed: int, step_count: int) -> collections.Counter[str]:
    with tempfile.TemporaryDirectory() as directory:
        scenario = Scenario(seed, Path(directory))
        try:
            scenario.start()
            for _ in range(step_count):
                if scenario.random.random() < 0.45:
                    scenario.change_fault()
                else:
                    scenario.run_command()
                if not scenario.has_all_paths():
                    print(f"seed {seed} took a last path:", *scenario.log, sep="\n  ", flush=True)
                    scenario.outcomes["last path taken"] += 1
                    break
        finally:
            scenario.stop()
    return scenario.outcomes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=100)
    parser.add_argument("--steps", type=int, default=24)
    parser.add_argument("--jobs", type=int, default=16)
    options = parser.parse_args()
    outcomes: collections.Counter[str] = collections.Counter()
    with ThreadPoolExecutor(options.jobs) as pool:
        seeds = range(options.first_seed, options.first_seed + options.seeds)
        for counts in pool.map(lambda seed: run_scenario(seed, options.steps), seeds):
            outcomes += counts
    print(json.dumps(outcomes, sort_keys=True))
    sys.exit(1 if outcomes["last path taken"] else 0)


if __name__ == "__main__":
    main()
