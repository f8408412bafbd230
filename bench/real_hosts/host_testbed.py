"""Fabrics and network namespaces for the benchmarks in this directory."""

import argparse
import concurrent.futures
import contextlib
import ctypes
import json
import os
import pathlib
import signal
import socket
import subprocess
import tempfile
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

CLONE_NEWNET = 0x40000000
DEFAULT_PROGRAM = pathlib.Path(__file__).resolve().parents[2] / "build/bin/suvi"


class Host(NamedTuple):
    namespace: str
    address: str


def run_program(*arguments: object, input_text: str | None = None) -> str:
    """Return the standard output of a program that must succeed."""
    return subprocess.run([str(argument) for argument in arguments], input=input_text, text=True,
                          stdout=subprocess.PIPE, check=True).stdout


@contextlib.contextmanager
def start_process(*arguments: object, stderr: int | None = None) -> Iterator[subprocess.Popen[str]]:
    """Run a program, with a pipe for its standard output, until the end of the block."""
    with subprocess.Popen([str(argument) for argument in arguments], stdin=subprocess.DEVNULL,
                          stdout=subprocess.PIPE, stderr=stderr, text=True) as process:
        try:
            yield process
        finally:
            # mpirun needs SIGTERM to end its ranks, and can hang after that.
            process.terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(3)
            process.kill()


def start_in_namespace(host: Host, *arguments: object, stderr: int | None = None
                       ) -> contextlib.AbstractContextManager[subprocess.Popen[str]]:
    return start_process("ip", "netns", "exec", host.namespace, *arguments, stderr=stderr)


def create_parser(description: str | None) -> argparse.ArgumentParser:
    """Return a parser with the options of every benchmark, and make SIGTERM run cleanups."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--suvi", default=DEFAULT_PROGRAM, help="the suvi program")
    parser.add_argument("--baseline", metavar="PROGRAM", help="also measure this build of suvi")
    parser.add_argument("--congestion-control", default="cubic", help="of the hosts' TCP")
    parser.add_argument("--base-port", type=int, default=11000, help="first UDP port")
    parser.add_argument("--trials", type=int, default=3)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", dest="settings")
    parser.set_defaults(is_supervised=False)
    return parser


class Testbed:
    """A running fabric."""

    def __init__(self, program: str, run_directory: str) -> None:
        self.program = program
        self.run_directory = run_directory

    def run_command(self, *arguments: object) -> str:
        return run_program(self.program, *arguments, "--run-dir", self.run_directory)

    def read_json(self, *arguments: object) -> Any:
        return json.loads(self.run_command(*arguments, "--json"))

    def add_namespaces(self, hosts: Iterable[int]) -> list[Host]:
        rows = self.read_json("netns", "add", *hosts)["namespaces"]
        return [Host(row["namespace"], row["ip"]) for row in rows]


@contextlib.contextmanager
def start_testbed(options: argparse.Namespace, shape: str, program: str) -> Iterator[Testbed]:
    """Run the fabric that `suvi generate SHAPE` describes."""
    with tempfile.TemporaryDirectory(prefix="suvi-bench-") as directory:
        topology_path = pathlib.Path(directory, "topology.yaml")
        topology_path.write_text(
            run_program(program, "generate", *shape.split(), "--base-port", options.base_port))
        testbed = Testbed(program, f"{directory}/run")
        arguments = ["up", topology_path, *(f"--set={setting}" for setting in options.settings)]
        with contextlib.ExitStack() as stack:
            stack.callback(testbed.run_command, "down")
            if options.is_supervised:
                supervisor = stack.enter_context(start_process(
                    program, *arguments, "--foreground", "--run-dir", testbed.run_directory))
                # Its first output says that the fabric is ready.
                next(iter(supervisor.stdout or ()))
            else:
                testbed.run_command(*arguments)
            yield testbed


@contextlib.contextmanager
def create_namespaces(names: Iterable[str]) -> Iterator[dict[str, str]]:
    """Create a namespace for each name, and map the names to theirs."""
    namespaces = {name: f"suvi-bench{os.getpid()}-{name}" for name in names}
    try:
        run_batch("ip", None, [f"netns add {namespace}" for namespace in namespaces.values()])
        yield namespaces
    finally:
        run_batch("ip", None, [f"netns delete {namespace}" for namespace in namespaces.values()
                               if os.path.exists(f"/run/netns/{namespace}")])


def run_batch(program: str, namespace: str | None, commands: Iterable[str]) -> None:
    """Run `commands` in one process of `ip` or `tc`."""
    namespace_option = ["-netns", namespace] if namespace else []
    run_program(program, *namespace_option, "-batch", "-", input_text="\n".join(commands) + "\n")


def open_tcp_socket(namespace: str) -> socket.socket:
    """Return a socket that belongs to `namespace`. It is made in a thread that then ends."""
    def open_in_thread() -> socket.socket:
        with open(f"/run/netns/{namespace}") as namespace_file:
            if ctypes.CDLL(None, use_errno=True).setns(namespace_file.fileno(), CLONE_NEWNET) != 0:
                raise OSError(ctypes.get_errno(), f"cannot enter namespace {namespace}")
        return socket.socket()

    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        return executor.submit(open_in_thread).result()
