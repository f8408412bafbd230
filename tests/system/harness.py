"""Drives the suvi command and attaches to host ports."""

import itertools
import json
import os
import socket
import struct
import subprocess
import time
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
SUVI = Path(os.environ.get("SUVI", REPOSITORY / "build/bin/suvi")).resolve()
FIXTURES = REPOSITORY / "tests/fixtures/0.1.0"
IS_SANITIZED = SUVI.exists() and b"__asan_init" in SUVI.read_bytes()
# It only ends a command that hangs. Sanitized simulations take about ten times as long.
TIMEOUT_S = 480 if IS_SANITIZED else 120

DEFAULT_SHAPE = {"pods": 2, "tors_per_pod": 2, "aggs_per_pod": 2, "spines_per_plane": 2,
                 "hosts_per_rack": 2, "link_rate": "10Mbit"}
# A dead interval of 250 ms outlasts most stalls of a busy machine.
DEFAULT_SETTINGS = {"probe_period": "50ms", "batch_interval": "2ms"}

# Each test process has its own three loopback addresses, so parallel runs share no UDP endpoint.
LOOPBACK_ADDRESSES = [socket.inet_ntoa(struct.pack("!I", 127 << 24 | index << 22 | os.getpid()))
                      for index in (1, 2, 3)]
# It also has its own ports, from which `suvi netns` derives the names of namespaces.
BASE_PORTS = itertools.cycle(range(20000 + os.getpid() % 500, 32000, 1000))


def run_suvi(*arguments, expected_status=0, prefix=(), **keywords):
    """Runs suvi after the words of `prefix`. An `expected_status` of None accepts any status."""
    result = subprocess.run([*prefix, SUVI, *map(str, arguments)], capture_output=True, text=True,
                            timeout=keywords.pop("timeout", TIMEOUT_S), **keywords)
    assert expected_status in (None, result.returncode), (
        f"suvi {arguments} exited with {result.returncode}:\n{result.stdout}{result.stderr}")
    return result


def wait_until(condition, timeout_s=30):
    """Returns the first true value of condition()."""
    deadline = time.monotonic() + timeout_s
    while not (value := condition()):
        assert time.monotonic() < deadline, f"condition still false after {timeout_s} s"
        time.sleep(0.02)
    return value


def format_settings(settings=None):
    """Returns the --set options for DEFAULT_SETTINGS, overridden by `settings`."""
    return [f"--set={key}={value}" for key, value in (DEFAULT_SETTINGS | (settings or {})).items()]


class Fabric:
    """A topology file and a run directory, both in `directory`."""

    def __init__(self, directory):
        directory.mkdir(parents=True, exist_ok=True)
        self.directory = directory
        self.topology = directory / "topology.yaml"
        self.run_directory = directory / "run"
        self.address = LOOPBACK_ADDRESSES[0]
        self.base_port = next(BASE_PORTS)
        self.environment = os.environ | {"SUVI_RUN_DIR": str(self.run_directory)}
        self._clients = []

    def generate(self, *options, **shape):
        """Writes the topology. Each keyword is an option of `suvi generate`, such as pods=4."""
        values = {"machines": self.address, "base_port": self.base_port}
        values |= shape if "preset" in shape else DEFAULT_SHAPE | shape
        words = [f"--{key.replace('_', '-')}={value}" for key, value in values.items()]
        self.topology.write_text(run_suvi("generate", *words, *options).stdout)

    def run(self, *arguments, **keywords):
        """Runs a command on this fabric; takes the keywords of run_suvi."""
        return run_suvi(*arguments, env=self.environment, **keywords)

    def spawn(self, *arguments, **keywords):
        """Starts a command on this fabric in the background, and returns its Popen."""
        return subprocess.Popen([SUVI, *map(str, arguments)], env=self.environment, text=True,
                                **keywords)

    def query(self, *arguments):
        """Returns the parsed output of a command with --json."""
        return json.loads(self.run(*arguments, "--json").stdout)

    def start(self, *options, settings=None, **keywords):
        return self.run("up", self.topology, *format_settings(settings), *options, **keywords)

    def stop(self):
        while self._clients:
            self._clients.pop().close()
        self.run("down")

    def get_switch(self, name):
        """Returns the switch's entry in `suvi status`."""
        return next(row for row in self.query("status")["switches"] if row["name"] == name)

    def get_link(self, source, destination):
        """Returns the entry in `suvi stats` of the link direction from `source`."""
        return next(row for row in self.query("stats")["links"]
                    if (row["from"], row["to"]) == (source, destination))

    def get_totals(self):
        return self.query("stats")["totals"]

    def connect_host(self, index):
        """Returns a StreamClient that the ToR has answered. stop() closes it."""
        host = next(row for row in self.query("status")["hosts"] if row["index"] == index)
        self._clients.append(StreamClient(host))
        return self._clients[-1]


def create_machines(make_fabric, addresses, **options):
    """Returns a Fabric for each address. All have the same topology, and pod N is on machine N."""
    machines = [make_fabric() for _ in addresses]
    for machine, address in zip(machines, addresses):
        machine.generate(machines=",".join(addresses), base_port=machines[0].base_port, **options)
        machine.address = address
    return machines


def start_two_machines(make_fabric, settings=None):
    """Returns two running Fabrics: one with hosts 0 to 3, and one with hosts 4 to 7."""
    machines = create_machines(make_fabric, LOOPBACK_ADDRESSES[:2])
    for machine, options in zip(machines, (["--no-wait"], [])):
        machine.start("--machine", machine.address, *options, settings=settings)
    return machines


def compute_checksum(data):
    total = sum(struct.unpack(f"!{len(data) // 2}H", data))
    return 0xFFFF - (total % 0xFFFF or 0xFFFF)


class StreamClient:
    """A host on a stream port. `host` is an entry of `suvi status --json`."""

    def __init__(self, host):
        self.host = host
        self.ip = host["ip"]
        self.mac = b"\x02\x00" + socket.inet_aton(self.ip)
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(30)
        self.socket.connect(host["socket"])
        self._input = bytearray()
        self.send_frame(b"\xff" * 6 + self.mac + b"\x08\x06" + struct.pack(
            "!HHBBH6s4s6s4s", 1, 0x0800, 6, 4, 1, self.mac, socket.inet_aton(self.ip), bytes(6),
            socket.inet_aton(host["gateway_ip"])))
        self.receive_frame(peek=True)

    def close(self):
        self.socket.close()

    def send_frame(self, frame):
        self.socket.sendall(struct.pack("!I", len(frame)) + frame)

    def receive_frame(self, peek=False):
        """Raises TimeoutError after the socket's timeout, and EOFError if the ToR has ended."""
        while len(self._input) < (end := 4 + int.from_bytes(self._input[:4], "big")):
            data = self.socket.recv(65536)
            if not data:
                raise EOFError(f"the port of {self.ip} was closed")
            self._input += data
        frame = bytes(self._input[4:end])
        if not peek:
            del self._input[:end]
        return frame

    def build_udp_frame(self, destination_ip, payload, source_port=1000, destination_port=2000):
        header = struct.pack("!BBHIBBH4s4s", 0x45, 0, 28 + len(payload), 0, 64, 17, 0,
                             socket.inet_aton(self.ip), socket.inet_aton(destination_ip))
        header = header[:10] + struct.pack("!H", compute_checksum(header)) + header[12:]
        return (bytes.fromhex(self.host["gateway_mac"].replace(":", "")) + self.mac + b"\x08\x00"
                + header + struct.pack("!4H", source_port, destination_port, 8 + len(payload), 0)
                + payload)

    def send_udp(self, destination_ip, payload, **ports):
        self.send_frame(self.build_udp_frame(destination_ip, payload, **ports))

    def receive_udp(self):
        """Returns the payload of the next UDP packet, and skips other frames."""
        while True:
            frame = self.receive_frame()
            if frame[12:14] == b"\x08\x00" and frame[23] == 17:
                return frame[42:14 + int.from_bytes(frame[16:18], "big")]


def assert_delivery(sender, receiver, packet_count=20, **ports):
    """Sends numbered packets, and checks that exactly those arrive, in order."""
    payloads = [b"packet %d" % index for index in range(packet_count)]
    for payload in payloads:
        sender.send_udp(receiver.ip, payload, **ports)
    assert [receiver.receive_udp() for _ in payloads] == payloads
