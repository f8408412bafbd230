"""A fabric on two loopback machine addresses, with a faulty relay between them.

The ToRs are on the first machine and all other switches on the second, so each packet crosses the
relay twice. Each machine's topology file gives one of the relay's addresses for the other machine.
"""

import collections
import contextlib
import ipaddress
import multiprocessing
import os
import random
import re
import selectors
import socket
import subprocess
import time

from .fabric import Fabric, generate_topology, prepare_machine
from .packets import FILLER

MAX_DATAGRAM_SIZE = 65535
FAULT_KINDS = ("flip", "truncation", "extension", "duplicate", "replay", "reflection", "delay")
NAME_PREFIXES = ("tor", "(?:agg|spine)")
FILLER_SAMPLE = FILLER[1000:1016]


class Relay:
    """Runs in its own process. The attributes with a `value` are shared with the caller."""

    def __init__(self, addresses, relay_addresses, ports):
        self.fault_fraction = multiprocessing.RawValue("d", 0)
        self.max_size = multiprocessing.RawValue("i", MAX_DATAGRAM_SIZE)
        self.datagram_interval_s = multiprocessing.RawValue("d", 0)
        self.fault_count = multiprocessing.RawValue("q", 0)
        self.oversized_count = multiprocessing.RawValue("q", 0)
        self.clear_text_count = multiprocessing.RawValue("q", 0)
        # The socket that stands for each switch's endpoint.
        self.sockets = {}
        for address, relay_address, machine_ports in zip(addresses, relay_addresses, ports):
            for port in machine_ports:
                udp_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
                udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
                udp_socket.bind((relay_address, port))
                self.sockets[address, port] = udp_socket
        self.generator = random.Random(1)
        self.histories = collections.defaultdict(list)
        self.delayed_datagrams = collections.defaultdict(list)
        self.process = multiprocessing.get_context("fork").Process(
            target=self.forward_datagrams, daemon=True)

    def __enter__(self):
        self.process.start()
        for udp_socket in self.sockets.values():
            udp_socket.close()
        return self

    def __exit__(self, *exception):
        self.process.kill()
        self.process.join()

    def forward_datagrams(self):
        selector = selectors.DefaultSelector()
        for endpoint, udp_socket in self.sockets.items():
            selector.register(udp_socket, selectors.EVENT_READ, endpoint)
        while True:
            events = selector.select()
            if self.datagram_interval_s.value:
                time.sleep(len(events) * self.datagram_interval_s.value)
            for key, _ in events:
                datagram, source = key.fileobj.recvfrom(MAX_DATAGRAM_SIZE)
                self.clear_text_count.value += FILLER_SAMPLE in datagram
                if len(datagram) > self.max_size.value:
                    self.oversized_count.value += 1
                    continue
                for output in self.apply_fault(datagram, source, key.data):
                    self.sockets[source].sendto(output, key.data)

    def apply_fault(self, datagram, source, destination):
        """Returns the datagrams to send in place of `datagram`."""
        generator, link = self.generator, (source, destination)
        history, delayed = self.histories[link], self.delayed_datagrams[link]
        # The first datagrams are the handshake, which is worth replaying.
        if len(history) < 4 or generator.random() < 0.02:
            history.append(datagram)
        if generator.random() >= self.fault_fraction.value:
            return [datagram, delayed.pop()] if delayed else [datagram]
        self.fault_count.value += 1
        kind = generator.choice(FAULT_KINDS)
        if kind == "delay":
            delayed.append(datagram)
            return []
        damaged = bytearray(datagram)
        # Half of the flips are in the headers.
        offset = generator.randrange(generator.choice((min(48, len(datagram)), len(datagram))))
        damaged[offset] ^= 1 << generator.randrange(8)
        return {"flip": [damaged], "truncation": [datagram[:offset]],
                "extension": [datagram + b"\0"], "duplicate": [datagram, datagram],
                "replay": [datagram, generator.choice(history)],
                "reflection": [datagram, *self.histories[destination, source][-1:]]}[kind]


class RelayedFabric(Fabric):
    """The first machine, with the links and faults of the second one added."""

    def __init__(self, suvi, directories, relay):
        super().__init__(suvi, directories[0])
        self.transit_machine = Fabric(suvi, directories[1])
        self.link_rates |= self.transit_machine.link_rates
        self.relay = relay

    def run_command(self, *arguments):
        """Runs a fault on each machine that has its target, and other commands on the first."""
        names = arguments[2].split(":") if arguments[0] == "fault" else ["tor"]
        if not all(name.startswith("tor") for name in names):
            self.transit_machine.run_command(*arguments)
        return super().run_command(*arguments) if any("tor" in name for name in names) else ""


@contextlib.contextmanager
def start_relayed_fabric(suvi, generate_arguments, has_key):
    text = generate_topology(suvi, [*generate_arguments, "--explicit"])
    text = text.replace("key_file: none", f"key_file: {'suvi.key' if has_key else 'none'}")
    all_addresses = [str(ipaddress.IPv4Address("127.128.0.0") + 4 * (os.getpid() % 2**20) + index)
                     for index in range(4)]
    addresses, relay_addresses = all_addresses[:2], all_addresses[2:]
    ports = [[int(port) for port in re.findall(rf"name: {prefix}.* port: (\d+)", text)]
             for prefix in NAME_PREFIXES]
    key = os.urandom(32).hex()
    with contextlib.ExitStack() as stack:
        relay = stack.enter_context(Relay(addresses, relay_addresses, ports))
        directories = []
        for address, options in zip(addresses, (["--no-wait"], [])):
            for prefix, own_address, relay_address in zip(NAME_PREFIXES, addresses,
                                                          relay_addresses):
                text = re.sub(rf"(name: {prefix}.* machine: )[\d.]+",
                              rf"\g<1>{address if own_address == address else relay_address}", text)
            directory, command = stack.enter_context(prepare_machine(suvi, text))
            (directory / "suvi.key").touch(0o600)
            (directory / "suvi.key").write_text(key)
            subprocess.run([*command, "--machine", address, *options], check=True,
                           stdout=subprocess.DEVNULL, timeout=120)
            directories.append(directory)
        yield RelayedFabric(suvi, directories, relay)
