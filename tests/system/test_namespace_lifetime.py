"""What happens to a port and its packets when a namespace or its device ends or changes names."""

import contextlib
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import SUVI, TIMEOUT_S, Fabric, format_settings, wait_until
from namespace_hosts import (REQUIRES_ROOT, add_namespaces, create_namespace, get_namespace, ping,
                             run_in_host, run_ip)
from namespace_sockets import open_socket, open_udp_socket, receive_numbers, send_numbers

pytestmark = REQUIRES_ROOT

# The ToR checks an attached namespace once a second.
TWO_CHECKS_S = 2.2
UNIT_CAPABILITIES = ["setpriv", "--bounding-set=-all,+net_admin,+sys_admin"]
CONTAINER = "import sys; print(flush=True); sys.stdin.read()"
THREADED_CONTAINER = """
import ctypes, sys, threading
threading.Thread(target=threading.Event().wait).start()
print(flush=True)
sys.stdin.read()
ctypes.CDLL(None).pthread_exit(0)
"""
# Only its second thread is in the new namespace.
WORKER_CONTAINER = """
import ctypes, os, sys, threading
threading.Thread(target=threading.Event().wait).start()
with open(f"/proc/{os.getppid()}/ns/net") as namespace:
    print(flush=True)
    sys.stdin.read()
    assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0
"""
# Its namespace's only process is replaced by a child every millisecond, until the input ends.
FORKING_CONTAINER = """
import ctypes, os, select, signal, sys
libc = ctypes.CDLL(None)
PR_SET_CHILD_SUBREAPER, CLONE_NEWNET = 36, 0x40000000
libc.prctl(PR_SET_CHILD_SUBREAPER, 1)
signal.signal(signal.SIGCHLD, signal.SIG_IGN)
if os.fork():
    os.wait()
assert libc.unshare(CLONE_NEWNET) == 0
print(os.getpid(), flush=True)
os.read(0, 1)
while not select.select([0], [], [], 0.001)[0] and not os.fork():
    pass
os._exit(0)
"""


@contextlib.contextmanager
def start_container(program: str = CONTAINER, option: str = "--net") -> Iterator[subprocess.Popen]:
    """Yields a process in a new network namespace. It goes on at the end of its standard input."""
    with subprocess.Popen(["unshare", option, sys.executable, "-c", program],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        try:
            process.stdout.readline()
            yield process
        finally:
            process.kill()


def attach_container(fabric: Fabric, host: int, container: subprocess.Popen, *options: str) -> str:
    """Returns the name of the namespace."""
    fabric.run("netns", "add", host, "--attach", container.pid, *options)
    return get_namespace(fabric, host)


def wait_for_release(fabric: Fabric, host: int) -> None:
    wait_until(lambda: not fabric.query("status")["hosts"][host]["is_connected"])


@pytest.mark.parametrize("command", [("fault", "restart", "tor-0-0"), ("netns", "delete", 0),
                                     ("netns", "add", 0)], ids=lambda command: command[1])
def test_reused_name_does_not_give_a_namespace_to_its_earlier_host(fabric: Fabric,
                                                                   command: tuple) -> None:
    name = f"suvi-test{os.getpid()}-web"
    with start_container() as container:
        attach_container(fabric, 0, container, "--name", name)
    wait_for_release(fabric, 0)
    with start_container() as container:
        attach_container(fabric, 1, container, "--name", name)
        run_in_host(fabric, 0, "true", expected_status=3)
        fabric.run(*command)
        sender = fabric.connect_host(7)
        with open_udp_socket(name) as receiver:
            sender.send_udp("198.18.0.3", b"\x05")
            assert receive_numbers(receiver, 1) == [5]


@pytest.mark.parametrize("ending", ["pause", "successor", "delete"])
def test_last_datagrams_of_a_container_arrive(start_fabric, ending: str) -> None:
    fabric = start_fabric(settings={"hold_timeout": "20s"})
    [address] = add_namespaces(fabric, 7)
    with (open_udp_socket(get_namespace(fabric, 7)) as receiver, start_container() as container,
          start_container() as successor):
        with open_udp_socket(attach_container(fabric, 0, container)) as sender:
            ping(fabric, 0, address)
            if ending == "pause":
                fabric.run("fault", "pause", "tor-0-0")
            send_numbers(sender, address, range(1500))
        container.communicate()
        if ending == "pause":
            time.sleep(1.1)
            fabric.run("fault", "resume", "tor-0-0")
        elif ending == "successor":
            attach_container(fabric, 0, successor)
        else:
            fabric.run("netns", "delete", 0)
        assert receive_numbers(receiver, 1500) == list(range(1500))


@pytest.mark.parametrize("ending", ["release", "successor", "delete"])
def test_datagrams_in_the_device_of_a_container_arrive(start_fabric, ending: str) -> None:
    fabric = start_fabric(settings={"hold_timeout": "20s", "ingress_buffer": 1, "hold_buffer": 1})
    [address] = add_namespaces(fabric, 7)
    with (open_udp_socket(get_namespace(fabric, 7)) as receiver, start_container() as container,
          start_container() as successor):
        namespace = attach_container(fabric, 0, container)
        with open_udp_socket(namespace) as sender:
            send_numbers(sender, address, [0])
            assert receive_numbers(receiver, 1) == [0]
            # With a full ingress buffer, the ToR does not read the device.
            fabric.run("fault", "pause", "tor-1-1")
            send_numbers(sender, address, [1])
            wait_until(lambda: fabric.get_totals()["accepted"] == 2)
            send_numbers(sender, address, range(2, 20))
        container.communicate()
        arguments = {"release": ["status"], "delete": ["netns", "delete", 0],
                     "successor": ["netns", "add", 0, "--attach", successor.pid]}[ending]
        with fabric.spawn(*arguments) as command:
            time.sleep(TWO_CHECKS_S if ending == "release" else 1)
            fabric.run("fault", "resume", "tor-1-1")
            assert command.wait(TIMEOUT_S) == 0
        assert receive_numbers(receiver, 19) == list(range(1, 20))


@pytest.mark.parametrize("ending", ["release", "successor", "delete"])
def test_backlog_that_outlasts_hold_timeout_arrives(start_fabric, ending: str) -> None:
    # The link needs 7 s for the datagrams.
    fabric = start_fabric(host_link_rate="1Mbit", settings={"hold_timeout": "2s"})
    [address] = add_namespaces(fabric, 1)
    with (open_udp_socket(get_namespace(fabric, 1)) as receiver, start_container() as container,
          start_container() as successor):
        with open_udp_socket(attach_container(fabric, 0, container)) as sender:
            send_numbers(sender, address, range(600))
        container.communicate()
        if ending == "successor":
            attach_container(fabric, 0, successor)
        elif ending == "delete":
            fabric.run("netns", "delete", 0)
        assert receive_numbers(receiver, 600) == list(range(600))
        if ending == "release":
            wait_for_release(fabric, 0)
    assert not any(fabric.get_totals()["refused"].values())


def test_last_tcp_data_of_a_container_arrives(fabric: Fabric) -> None:
    [address] = add_namespaces(fabric, 7)
    with (open_socket(get_namespace(fabric, 7), socket.SOCK_STREAM) as listener,
          start_container() as container):
        listener.bind(("", 0))
        listener.listen()
        with open_socket(attach_container(fabric, 0, container), socket.SOCK_STREAM) as sender:
            sender.connect((address, listener.getsockname()[1]))
            sender.sendall(bytes(2_000_000))
        container.communicate()
        received_size = 0
        with listener.accept()[0] as connection, contextlib.suppress(TimeoutError):
            connection.settimeout(15)
            while data := connection.recv(1 << 20):
                received_size += len(data)
    assert received_size == 2_000_000
    wait_for_release(fabric, 0)


@pytest.mark.parametrize("program", [THREADED_CONTAINER, WORKER_CONTAINER], ids=["exit", "setns"])
def test_namespace_outlasts_the_main_thread_of_its_process(fabric: Fabric, program: str) -> None:
    with start_container(program) as container:
        attach_container(fabric, 0, container)
        container.stdin.close()
        time.sleep(TWO_CHECKS_S)
        ping(fabric, 0, "198.18.0.1")
    wait_for_release(fabric, 0)


@pytest.mark.parametrize("is_on_fabric, size", [(True, 0), (False, 1000)])
def test_closed_socket_without_data_for_the_fabric_does_not_delay_the_release(
        start_fabric, is_on_fabric: bool, size: int) -> None:
    fabric = start_fabric(settings={"hold_timeout": "60s"})
    [address] = add_namespaces(fabric, 7)
    peer = get_namespace(fabric, 7)
    with open_socket(peer, socket.SOCK_STREAM) as listener, start_container() as container:
        namespace = attach_container(fabric, 0, container)
        run_ip(peer, f"link add veth0 up type veth peer name veth0 netns {namespace}",
               "address add 192.0.2.1/24 dev veth0")
        run_ip(namespace, "link set dev veth0 up", "address add 192.0.2.2/24 dev veth0")
        listener.bind((address if is_on_fabric else "192.0.2.1", 0))
        listener.listen()
        with open_socket(namespace, socket.SOCK_STREAM) as sender:
            sender.connect(listener.getsockname())
            run_ip(peer, "address flush dev eth0", "address flush dev veth0")
            sender.sendall(bytes(size))
        container.communicate()
        wait_for_release(fabric, 0)


def test_namespace_lasts_while_any_mount_names_it(fabric: Fabric, tmp_path: Path) -> None:
    mount_point = tmp_path / "other name"
    mount_point.touch()
    with start_container(option=f"--net={mount_point}") as container:
        try:
            attach_container(fabric, 0, container)
            container.communicate()
            time.sleep(TWO_CHECKS_S)
            ping(fabric, 0, "198.18.0.1")
        finally:
            subprocess.run(["umount", mount_point], check=True)
    wait_for_release(fabric, 0)


def test_tor_keeps_a_namespace_whose_process_it_cannot_see(make_fabric) -> None:
    fabric = make_fabric()
    fabric.generate()
    # Other mount namespaces see only the names that are added once /run/netns is a shared mount.
    with create_namespace():
        fabric.start(prefix=["unshare", "--mount", "--propagation=slave", "sh", "-c",
                             'mount -t proc -o hidepid=2,gid=4242 proc /proc && exec "$@"', "sh",
                             *UNIT_CAPABILITIES])
    for _ in range(2):
        with start_container() as container:
            attach_container(fabric, 0, container)
            time.sleep(TWO_CHECKS_S / 2)
            ping(fabric, 0, "198.18.0.1")


def test_down_in_a_slave_mount_namespace_removes_the_names(make_fabric) -> None:
    fabric = make_fabric()
    fabric.generate()
    # As under systemd, /run is shared before `ip netns` makes /run/netns a mount point.
    script = """
        mount -t tmpfs tmpfs /run && mount --make-shared /run && "$0" up "$@" >&2 &&
        "$0" netns add 0 >&2 && unshare --mount --propagation=slave "$0" down >&2 && ls /run/netns
    """
    result = subprocess.run(
        ["unshare", "--mount", "sh", "-c", script, SUVI, fabric.topology, *format_settings()],
        env=fabric.environment, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert (result.returncode, result.stdout) == (0, ""), result.stderr


def test_fabric_starts_again_after_a_down_that_cannot_remove_a_name(make_fabric) -> None:
    fabric = make_fabric()
    fabric.generate()
    # As systemd does for ProtectSystem, this leaves the original mounts below a new root.
    script = """
        mount -t tmpfs tmpfs /run && mkdir /run/root && "$0" up "$@" >&2 &&
        "$0" netns add 0 >&2 && unshare --mount sh -c '
            mount --rbind / /run/root && cd /run/root && mount --no-mtab --move . / &&
            chroot . "$0" down' "$0" >&2 && "$0" up "$@" >&2
    """
    result = subprocess.run(
        ["unshare", "--mount", "sh", "-c", script, SUVI, fabric.topology, *format_settings()],
        env=fabric.environment, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert result.returncode == 0, result.stderr
    assert "`ip netns delete` removes the name" in result.stderr


def test_unit_has_no_mount_namespace() -> None:
    unit = (Path(__file__).parents[2] / "packaging" / "suvi@.service.in").read_text()
    assert not re.findall(r"^(?:Protect(?!Clock|Hostname)|Private|Bind|Mount|Root|\w+Paths)\w*=",
                          unit, re.MULTILINE)


def test_renamed_device_of_a_namespace_remains_the_port(fabric: Fabric) -> None:
    with start_container() as container:
        namespace = attach_container(fabric, 0, container)
        run_ip(namespace, "link set dev eth0 down", "link set dev eth0 name fabric0 up")
        fabric.run("fault", "restart", "tor-0-0")
        assert "eth0" not in run_ip(namespace, "link show")
        _, address = add_namespaces(fabric, 0, 7)
        ping(fabric, 0, address)
        run_ip(namespace, "link set dev fabric0 down", "link set dev fabric0 name fabric1")
        fabric.run("netns", "delete", 0)
        assert "fabric1" not in Path(f"/proc/{container.pid}/net/dev").read_text()


def test_renamed_device_of_the_topology_remains_the_port(make_fabric) -> None:
    fabric = make_fabric()
    fabric.generate()
    with fabric.topology.open("a") as topology:
        topology.write("taps: [{host: 0, device: port0}]\n")
    with create_namespace() as namespace:
        prefix = ["nsenter", f"--net=/run/netns/{namespace}"]
        run_ip(namespace, "link set dev lo up")
        fabric.start(prefix=prefix)
        run_ip(namespace, "link set dev port0 down", "link set dev port0 name fabric0 up")
        fabric.run("fault", "restart", "tor-0-0", prefix=prefix)
        assert "port0" not in run_ip(namespace, "link show")
        assert "LOWER_UP" in run_ip(namespace, "link show dev fabric0")
        fabric.run("down", prefix=prefix)
        assert "fabric0" not in run_ip(namespace, "link show")


def test_other_device_with_the_index_of_a_listed_one_is_left_alone(make_fabric) -> None:
    fabric = make_fabric()
    fabric.generate()
    with fabric.topology.open("a") as topology:
        topology.write("taps: [{host: 0, device: port0}]\n")
    with create_namespace() as namespace, create_namespace() as later_namespace:
        run_ip(namespace, "link set dev lo up")
        fabric.start(prefix=["nsenter", f"--net=/run/netns/{namespace}"])

        def list_processes() -> list[bytes]:
            return subprocess.check_output(["ip", "netns", "pids", namespace]).split()

        for pid in list_processes():
            os.kill(int(pid), signal.SIGKILL)
        wait_until(lambda: not list_processes())
        run_ip(later_namespace, "tuntap add unrelated0 mode tap")
        fabric.run("down", prefix=["nsenter", f"--net=/run/netns/{later_namespace}"])
        assert "unrelated0" in run_ip(later_namespace, "link show")


@pytest.mark.parametrize("setup", ["umask 277", "trap '' XFSZ"])
def test_exec_passes_on_the_umask_and_ignored_signals(fabric: Fabric, setup: str) -> None:
    add_namespaces(fabric, 0)
    prefix = ["sh", "-c", f'{setup}; exec "$@"', "sh"]
    program = ["grep", "-E", "Umask|SigIgn", "/proc/self/status"]
    expected = subprocess.check_output([*prefix, *program], text=True)
    assert fabric.run("netns", "exec", 0, "--", *program, prefix=prefix).stdout == expected


def receive_from_exited_container(listener: socket.socket, namespace: str,
                                  container: subprocess.Popen, pause_count: int) -> int:
    """The container sends 1 MB and exits. Returns the size that arrives at a reader that pauses for
    two checks before each of its first `pause_count` reads of 200 KB."""
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
    listener.listen()
    with open_socket(namespace, socket.SOCK_STREAM) as sender:
        sender.connect(listener.getsockname())
        sender.sendall(bytes(1_000_000))
    container.communicate()
    received_size = 0
    with listener.accept()[0] as connection, contextlib.suppress(TimeoutError):
        connection.settimeout(15)
        with connection.makefile("rb") as stream:
            for index in range(5):
                time.sleep(TWO_CHECKS_S if index < pause_count else 0)
                received_size += len(stream.read(200_000))
    return received_size


def test_slow_reader_gets_the_last_tcp_data_of_a_container(start_fabric) -> None:
    fabric = start_fabric(settings={"hold_timeout": "5s"})
    [address] = add_namespaces(fabric, 7)
    with (open_socket(get_namespace(fabric, 7), socket.SOCK_STREAM) as listener,
          start_container() as container):
        listener.bind((address, 0))
        namespace = attach_container(fabric, 0, container)
        assert receive_from_exited_container(listener, namespace, container, 5) == 1_000_000


@pytest.mark.parametrize("has_source_rule", [False, True])
def test_last_tcp_data_in_a_tunnel_arrives(start_fabric, has_source_rule: bool) -> None:
    fabric = start_fabric(settings={"hold_timeout": "60s"})
    [address] = add_namespaces(fabric, 7)
    peer = get_namespace(fabric, 7)
    with open_socket(peer, socket.SOCK_STREAM) as listener, start_container() as container:
        namespace = attach_container(fabric, 0, container)
        for name, remote, number in (peer, "198.18.0.2", 1), (namespace, address, 2):
            run_ip(name, f"link add vx0 up mtu 1400 type vxlan id 1 dstport 4789 remote {remote}",
                   f"address add 192.0.2.{number}/24 dev vx0")
        if has_source_rule:
            run_ip(namespace, "route add 192.0.2.1 dev lo src 192.0.2.2",
                   "route add 192.0.2.1 dev vx0 table 5", "rule add from 192.0.2.2 table 5")
        listener.bind(("192.0.2.1", 0))
        assert receive_from_exited_container(listener, namespace, container, 1) == 1_000_000


def test_namespace_whose_processes_replace_each_other_keeps_its_port(fabric: Fabric) -> None:
    with subprocess.Popen([sys.executable, "-c", FORKING_CONTAINER], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as container:
        fabric.run("netns", "add", 0, "--attach", int(container.stdout.readline()))
        os.write(container.stdin.fileno(), b"1")
        time.sleep(2 * TWO_CHECKS_S)
        assert fabric.query("status")["hosts"][0]["is_connected"]
    wait_for_release(fabric, 0)


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
def test_thread_of_the_tor_does_not_keep_a_container(fabric: Fabric) -> None:
    pid = fabric.get_switch("tor-0-0")["pid"]
    with start_container() as container, start_container() as successor:
        name_path = Path("/run/netns", attach_container(fabric, 0, container))
        namespace = os.readlink(f"/proc/{container.pid}/ns/net")

        def has_tor_entered() -> bool:
            with contextlib.suppress(FileNotFoundError, ProcessLookupError, PermissionError):
                return namespace in map(os.readlink, Path(f"/proc/{pid}/task").glob("*/ns/net"))
            return False

        # The thread that examines the abandoned namespace stays there, as behind the RTNL lock.
        with subprocess.Popen(["strace", "-f", "-o", "/dev/null", "-e", "trace=setns", "-e",
                               "inject=setns:delay_exit=1s:when=1", "-p", str(pid)],
                              stderr=subprocess.PIPE) as tracer:
            try:
                tracer.stderr.readline()
                container.communicate()
                wait_until(lambda: has_tor_entered() or not name_path.exists())
                attach_container(fabric, 0, successor)
            finally:
                tracer.terminate()


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
def test_successor_is_attached_while_other_processes_keep_exiting(fabric: Fabric) -> None:
    with (start_container() as container, start_container() as successor,
          subprocess.Popen([sys.executable, "-c", FORKING_CONTAINER], stdin=subprocess.PIPE,
                           stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as other):
        attach_container(fabric, 0, container)
        fabric.run("fault", "pause", "tor-0-0")
        other.stdout.readline()
        os.write(other.stdin.fileno(), b"1")
        container.communicate()
        # Each listing of /proc is outdated, so no search is conclusive until `other` has ended.
        command = subprocess.Popen(
            ["strace", "-o/dev/null", "-P/proc", "-einject=getdents64:delay_exit=5ms", SUVI,
             "netns", "add", "0", "--attach", str(successor.pid)],
            env=fabric.environment | {"ASAN_OPTIONS": "detect_leaks=0"})
        with contextlib.suppress(subprocess.TimeoutExpired):
            command.wait(3)
        fabric.run("fault", "resume", "tor-0-0")
        other.stdin.close()
        assert command.wait(TIMEOUT_S) == 0
