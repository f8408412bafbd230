"""Runs the shell blocks of docs/machines.md, with network namespaces as the machines."""

import contextlib
import json
import os
import re
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from harness import REPOSITORY, SUVI, TIMEOUT_S, Fabric, StreamClient, wait_until

PAYLOAD_SIZE = 1222
FRAME_BITS = 8 * (PAYLOAD_SIZE + 42)
SCRIPTS = {
    # ssh -n ADDRESS suvi ...
    "ssh": """cd "$ROOT/$2" && export SUVI_RUN_DIR=$PWD/run && namespace=$PREFIX${2##*.} && shift 2
nsenter --net="/run/netns/$namespace" "$@" || exit
hook=$ROOT/after_apply
if [ "$2" = apply ] && [ -e "$hook" ]; then sh "$hook" && rm "$hook"; fi
""",
    # scp -p FILE... ADDRESS:
    "scp": 'target=${*: -1}; cp "${@:1:$#-1}" "$ROOT/${target%:}"\n'}


def read_blocks() -> dict[str, list[str]]:
    """Returns the shell blocks of each section, by its heading."""
    parts = re.split(r"^#+ (.*)\n", (REPOSITORY / "docs/machines.md").read_text(), flags=re.M)
    return {heading: re.findall(r"```sh\n(.*?)```", text, re.S)
            for heading, text in zip(parts[1::2], parts[2::2])}


class Testbed:
    """Machine N has the address 10.0.0.N, on a bridge with an MTU of 1,500."""

    __test__ = False

    def __init__(self, root: Path, machine_count: int = 8) -> None:
        self.root = root
        self.prefix = f"suvi-manual-{os.getpid()}-"
        self.machines = {index: Fabric(root / f"10.0.0.{index}")
                         for index in range(1, machine_count + 1)}
        (root / "bin").mkdir()
        (root / "bin/suvi").symlink_to(SUVI)
        for name, text in SCRIPTS.items():
            (root / "bin" / name).write_text("#!/bin/bash\n" + text)
            (root / "bin" / name).chmod(0o755)
        (root / "state").touch()

    def __enter__(self) -> "Testbed":
        self.run_block(f"""
ip netns add ${{PREFIX}}0
ip -n ${{PREFIX}}0 link add underlay up mtu 1500 type bridge
for index in $(seq {len(self.machines)}); do
  ip netns add $PREFIX$index
  ip -n ${{PREFIX}}0 link add port$index up master underlay type veth peer eth0 netns $PREFIX$index
  ip -n $PREFIX$index link set lo up
  ip -n $PREFIX$index link set eth0 up
  ip -n $PREFIX$index address add 10.0.0.$index/24 dev eth0
done""")
        return self

    def __exit__(self, *exception: object) -> None:
        for machine in self.machines.values():
            machine.stop()
        self.run_block(f"seq -f $PREFIX%g 0 {len(self.machines)} | xargs -n1 ip netns delete")

    def run_block(self, text: str) -> None:
        """Stops at the first error. Variables and functions carry over to the next block."""
        script = (f"set -e; . ./state\n{text}\n"
                  "{ declare -p machines shape 2>/dev/null || true; declare -f; } >state")
        result = subprocess.run(
            ["bash", "-c", script], cwd=self.root, capture_output=True, text=True,
            timeout=4 * TIMEOUT_S, env=os.environ | {
                "ROOT": str(self.root), "PREFIX": self.prefix,
                "PATH": f"{self.root}/bin:{os.environ['PATH']}"})
        assert result.returncode == 0 and "suvi: " not in result.stderr.replace(
            "suvi: warning", ""), f"{text}\n{result.stdout}{result.stderr}"

    def format_cable_command(self, index: int, is_connected: bool) -> str:
        return (f"ip -n {self.prefix}0 link set port{index} "
                + ("master underlay" if is_connected else "nomaster"))

    def list_problems(self, index: int) -> list[dict[str, str]]:
        output = self.machines[index].run("health", "--json", expected_status=None).stdout
        return list(json.loads(output)["problems"])

    def wait_until_healthy(self, indexes: list[int]) -> None:
        wait_until(lambda: not any(self.list_problems(index) for index in indexes))

    def connect_hosts(self, index: int) -> list[StreamClient]:
        machine = self.machines[index]
        return [machine.connect_host(row["index"]) for row in machine.query("status")["hosts"]]


class Recorder:
    """Sends numbered packets, and records when each host receives which."""

    def __init__(self) -> None:
        self.names: dict[StreamClient, str] = {}
        # By the sender's name and the destination's address.
        self.sent_counts: dict[tuple[str, str], int] = {}
        # By the sender's name and the receiver's: each packet's number and time.
        self.receipts: dict[tuple[str, str], list[tuple[int, float]]] = {}
        self.stop_event = threading.Event()
        self.senders: list[threading.Thread] = []

    def add_host(self, host: StreamClient, name: str) -> None:
        self.names[host] = name
        host.socket.settimeout(None)
        threading.Thread(target=self.receive_packets, args=[host], daemon=True).start()

    def receive_packets(self, host: StreamClient) -> None:
        with contextlib.suppress(EOFError, OSError):
            while True:
                sender, number = host.receive_udp().split()
                self.receipts.setdefault((sender.decode(), self.names[host]), []).append(
                    (int(number), time.monotonic()))

    def start_sender(self, host: StreamClient, rates_bps: dict[str, float]) -> None:
        """Sends to each address at its rate."""
        def send_packets() -> None:
            start_time = time.monotonic()
            with contextlib.suppress(OSError):
                while not self.stop_event.wait(0.004):
                    for address, rate_bps in rates_bps.items():
                        key = self.names[host], address
                        for number in range(self.sent_counts.setdefault(key, 0), int(
                                (time.monotonic() - start_time) * rate_bps / FRAME_BITS)):
                            payload = f"{key[0]} {number}".encode().ljust(PAYLOAD_SIZE)
                            host.send_udp(address, payload)
                            self.sent_counts[key] = number + 1
        self.senders.append(threading.Thread(target=send_packets, daemon=True))
        self.senders[-1].start()

    def list_numbers(self, sender: StreamClient, receiver: StreamClient) -> list[int]:
        return [number for number, _ in
                self.receipts.get((self.names[sender], self.names[receiver]), [])]


def run_procedures(root: Path, link_rate_bps: int, load: float,
                   probe_period: str) -> Iterator[tuple[str, float, float, float]]:
    """Yields each step's name, its duration, the time from its end until all machines are healthy,
    and the longest delivery gap between surviving hosts. Checks every packet."""
    blocks = read_blocks()
    recorder = Recorder()
    with Testbed(root) as testbed:
        testbed.run_block(blocks["Several machines"][0])
        testbed.run_block(
            'shape="--pods 4 --tors-per-pod 2 --aggs-per-pod 2 --spines-per-plane 2 '
            f'--hosts-per-rack 2 --link-rate {link_rate_bps}bit --set probe_period={probe_period}"')
        testbed.run_block(blocks["Several machines"][1])
        indexes = [1, 2, 3, 4, 5, 6]
        testbed.wait_until_healthy(indexes)
        survivors = [host for index in (1, 2, 4) for host in testbed.connect_hosts(index)]
        old_hosts = testbed.connect_hosts(3)
        assert (len(survivors), len(old_hosts)) == (12, 4)
        for host in survivors + old_hosts:
            recorder.add_host(host, host.ip)
        pairs = list(zip(survivors, survivors[4:] + survivors[:4]))
        side_rate_bps = 0.05 * link_rate_bps
        for index, (sender, receiver) in enumerate(pairs):
            recorder.start_sender(sender, {receiver.ip: load * link_rate_bps - side_rate_bps,
                                           old_hosts[index % 4].ip: side_rate_bps})
        for sender, receiver in zip(old_hosts, survivors):
            recorder.start_sender(sender, {receiver.ip: side_rate_bps})
        wait_until(lambda: len(recorder.receipts) == 2 * len(pairs) + len(old_hosts))

        def run_step(name: str, text: str, removed: int = 0,
                     added: int = 0) -> tuple[str, float, float, float]:
            indexes[:] = [index for index in [*indexes, added] if index not in (0, removed)]
            start_time = time.monotonic()
            testbed.run_block(text)
            end_time = time.monotonic()
            testbed.wait_until_healthy(indexes)
            healthy_time = time.monotonic()
            # A stall of a busy machine can take a link down for a moment.
            testbed.run_block(f"check_health() {{ {blocks['See the whole fabric'][0]} }}\n"
                              "check_health || check_health || { sleep 2; check_health; }")
            gap_s = 0.0
            for sender, receiver in pairs:
                receipts = recorder.receipts[sender.ip, receiver.ip]
                wait_until(lambda: receipts[-1][1] > healthy_time)
                times = [receipt_time for _, receipt_time in receipts]
                gap_s = max(gap_s, *(later - earlier for earlier, later in zip(times, times[1:])
                                     if later > start_time))
            return name, end_time - start_time, healthy_time - end_time, gap_s

        replacement = blocks["Replace a machine"][0]
        # The pod's machine returns as soon as the first other one has applied the file.
        (root / "after_apply").write_text(
            f"{sys.executable} -c 'import time; print(time.monotonic())' >$ROOT/return_time\n"
            + testbed.format_cable_command(3, True))
        lose_pod = testbed.format_cable_command(3, False) + "; sleep 0.2\n"
        step = run_step("replace a pod's machine", lose_pod + replacement, 3, 7)
        stale_counts = {key: len(receipts) for key, receipts in recorder.receipts.items()
                        if {*key} & {host.ip for host in old_hosts}}
        return_time = float((root / "return_time").read_text())
        late_keys = [key for key in stale_counts if recorder.receipts[key][-1][1] > return_time]
        assert stale_counts and not late_keys, [
            (key, sum(entry[1] > return_time for entry in recorder.receipts[key]))
            for key in late_keys]
        yield step
        new_hosts = testbed.connect_hosts(7)
        for host in new_hosts:
            recorder.add_host(host, "new-" + host.ip)
        wait_until(lambda: any(problem["cause"] == "fenced" and "10.0.0.7" in problem["detail"]
                               for problem in testbed.list_problems(3)))
        yield run_step("add a machine", blocks["Add a machine"][0], added=8)
        yield run_step("empty a machine", blocks["Empty a machine"][0], removed=6)
        replacement = replacement.replace("10.0.0.3", "10.0.0.5").replace("10.0.0.7", "10.0.0.6")
        yield run_step("replace a spine's machine",
                       f"{testbed.format_cable_command(5, False)}\n{replacement}", 5, 6)
        testbed.run_block(testbed.format_cable_command(5, True))
        wait_until(lambda: "fenced" in {problem["cause"] for problem in testbed.list_problems(5)})
        yield run_step("rotate the key", blocks["Rotate the key"][0])
        old_keys = {path.name: path.read_text() for path in root.glob("*.key")}
        testbed.run_block(blocks["Rotate the key"][0])
        (name,) = {path.name for path in root.glob("*.key")} - {*old_keys}
        for directory in (testbed.machines[index].directory for index in indexes):
            assert f"key_file: {name}\n" in (directory / "fabric.yaml").read_text()
            assert old_keys == {old: (directory / old).read_text() for old in old_keys}

        recorder.stop_event.set()
        for host in old_hosts:
            host.socket.shutdown(socket.SHUT_WR)
        for thread in recorder.senders:
            thread.join()
        for index, (sender, receiver) in enumerate(pairs):
            expected_numbers = list(range(recorder.sent_counts[sender.ip, receiver.ip]))
            wait_until(lambda: expected_numbers[-1] in recorder.list_numbers(sender, receiver))
            assert recorder.list_numbers(sender, receiver) == expected_numbers
            old_host, new_host = old_hosts[index % 4], new_hosts[index % 4]
            last_number = recorder.sent_counts[sender.ip, new_host.ip] - 1
            wait_until(lambda: recorder.list_numbers(sender, new_host)[-1:] == [last_number])
            numbers = [number for host in (old_host, new_host)
                       for number in recorder.list_numbers(sender, host)]
            assert numbers == sorted(set(numbers))
        assert stale_counts == {key: len(recorder.receipts[key]) for key in stale_counts}
