"""Helpers for the tests of Linux hosts in network namespaces."""

import contextlib
import itertools
import os
import re
import subprocess
import sys

import pytest


def can_create_namespaces():
    return os.access("/dev/net/tun", os.W_OK) and os.geteuid() == 0 and subprocess.run(
        ["unshare", "--net", "--mount", "true"], capture_output=True).returncode == 0


REQUIRES_ROOT = pytest.mark.skipif(not can_create_namespaces(), reason="TAP ports need root")
REQUIRES_DROP_COUNTERS = pytest.mark.skipif(
    tuple(map(int, re.findall(r"\d+", os.uname().release)[:2])) < (6, 13),
    reason="older kernels may lack the tcx hook, or count no drop without a carrier")
NAMESPACE_INDEXES = itertools.count()

DATAGRAM_COUNTER = """
import socket, sys
udp = socket.socket(type=socket.SOCK_DGRAM)
udp.bind(("", 2000))
udp.settimeout(20)
print(flush=True)
for _ in range(int(sys.argv[1])):
    udp.recv(2000)
"""
# Echoes TCP connections and UDP datagrams.
ECHO_SERVER = """
import socket, threading
def echo_datagrams():
    while True:
        udp.sendto(*udp.recvfrom(65535))
udp = socket.socket(type=socket.SOCK_DGRAM)
udp.bind(("", 7))
threading.Thread(target=echo_datagrams).start()
listener = socket.create_server(("", 7))
print(flush=True)
while True:
    with listener.accept()[0] as connection:
        connection.sendall(connection.makefile("rb").read())
"""
ECHO_CLIENT = """
import random, socket, sys
data = random.randbytes(500_000)
tcp = socket.create_connection((sys.argv[1], 7), 60)
tcp.sendall(data)
tcp.shutdown(socket.SHUT_WR)
assert tcp.makefile("rb").read() == data
udp = socket.socket(type=socket.SOCK_DGRAM)
udp.settimeout(60)
for size in (1, 1472, 30_000):
    udp.sendto(data[:size], (sys.argv[1], 7))
    assert udp.recv(65535) == data[:size]
"""


def add_namespaces(fabric, *hosts):
    """Returns the hosts' addresses."""
    return [row["ip"] for row in fabric.query("netns", "add", *hosts)["namespaces"]]


def get_namespace(fabric, host):
    return next(row["namespace"] for row in fabric.query("netns", "list")["namespaces"]
                if row["host"] == host)


def run_in_host(fabric, host, *arguments, **keywords):
    return fabric.run("netns", "exec", host, *arguments, **keywords)


@contextlib.contextmanager
def start_in_host(fabric, host, *arguments):
    with fabric.spawn("netns", "exec", host, *arguments, stdout=subprocess.PIPE) as process:
        try:
            yield process
        finally:
            process.kill()


def ping(fabric, host, address, *options, **keywords):
    return run_in_host(fabric, host, "ping", "-c1", "-W30", *options, address, **keywords)


@contextlib.contextmanager
def create_namespace():
    """Yields the name of a namespace that the fabric knows nothing of."""
    name = f"suvi-test{os.getpid()}-{next(NAMESPACE_INDEXES)}"
    subprocess.run(["ip", "netns", "add", name], check=True)
    try:
        yield name
    finally:
        subprocess.run(["ip", "netns", "delete", name], check=True)


@contextlib.contextmanager
def create_mount_namespace(fabric, tmpfs_size):
    """Yields the command prefix and the root of a mount namespace with its own /dev/shm."""
    script = f"mount -t tmpfs -o size={tmpfs_size} tmpfs /dev/shm && echo && exec cat"
    with subprocess.Popen(["unshare", "--mount", "sh", "-c", script], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as process:
        assert process.stdout.readline()
        prefix = ("nsenter", "--mount", f"--target={process.pid}", f"--wd={fabric.directory}")
        try:
            yield prefix, f"/proc/{process.pid}/root"
        finally:
            fabric.run("down", prefix=prefix)


def run_ip(namespace, *commands):
    """Runs `commands` with `ip` in `namespace`, and returns their output."""
    return subprocess.run(["ip", "-netns", namespace, "-batch", "-"], input="\n".join(commands),
                          text=True, stdout=subprocess.PIPE, check=True).stdout


@contextlib.contextmanager
def start_python(namespace, program, *arguments):
    """Yields the process, once `program` has printed a line."""
    with subprocess.Popen(["ip", "netns", "exec", namespace, sys.executable, "-c", program,
                           *map(str, arguments)], stdout=subprocess.PIPE, text=True) as process:
        try:
            process.stdout.readline()
            yield process
        finally:
            process.kill()
