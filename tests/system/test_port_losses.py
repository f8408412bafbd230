"""Frames that the kernel loses between a host and its ToR are counted."""

import contextlib
import ctypes
import fcntl
import os
import select
import shutil
import socket
import struct
import subprocess
import time
from collections.abc import Iterator

import pytest

from graph_fabric import start_graph, write_graph
from harness import TIMEOUT_S, Fabric, wait_until
from installation import install_programs, install_switch_script, restore_switch_program
from namespace_hosts import (REQUIRES_DROP_COUNTERS, REQUIRES_ROOT, add_namespaces,
                             create_namespace, get_namespace, run_in_host, run_ip)
from namespace_sockets import (call_in_namespace, open_socket, open_udp_socket, receive_numbers,
                               send_numbers)
from tap_faults import assert_counted_frames, assert_kernel_drops, kill_tor
from test_supervision import kill_launcher

BPF_PROG_LOAD, BPF_MAP_GET_NEXT_ID, BPF_LINK_CREATE = 5, 12, 28
BPF_PROG_TYPE_SCHED_CLS = 3
BPF_TCX_EGRESS = 47
TUNSETIFF, IFF_TAP = 0x400454ca, 2
UDP_SEGMENT = 103


def read_counter_id(fabric: Fabric, host: int = 0) -> int:
    return int((fabric.run_directory / "fabric" / f"h{host}.tap").read_text().split()[-1])


def call_bpf(command: int, request: bytes) -> tuple[int, bytes]:
    """Returns the result of bpf(2), and `request` as the call has left it."""
    buffer = ctypes.create_string_buffer(request, len(request))
    call_number = {"x86_64": 321, "aarch64": 280}[os.uname().machine]
    return ctypes.CDLL(None).syscall(call_number, command, buffer, len(request)), buffer.raw


def find_attach_call(trace: str) -> int:
    """Returns the number of the first call in a trace of bpf(2) that attaches a program."""
    calls = [line for line in trace.splitlines() if line.startswith("bpf(")]
    return 1 + next(index for index, call in enumerate(calls) if "BPF_PROG_ATTACH" in call)


def has_bpf_map(map_id: int) -> bool:
    result, response = call_bpf(BPF_MAP_GET_NEXT_ID, struct.pack("III", map_id - 1, 0, 0))
    return result == 0 and struct.unpack("III", response)[1] == map_id


@contextlib.contextmanager
def redirect_with_tcx(namespace: str) -> Iterator[None]:
    """Appends a program to the egress hook of tap0, which redirects all frames to lo."""
    # return bpf_redirect(1, 0);
    instructions = ctypes.create_string_buffer(
        b"".join(struct.pack("BBhi", code, register, 0, value) for code, register, value
                 in ((0xb7, 1, 1), (0xb7, 2, 0), (0x85, 0, 23), (0x95, 0, 0))))
    license_name = ctypes.create_string_buffer(1)
    program, _ = call_bpf(BPF_PROG_LOAD, struct.pack(
        "IIQQ", BPF_PROG_TYPE_SCHED_CLS, 4, ctypes.addressof(instructions),
        ctypes.addressof(license_name)))
    link, _ = call_in_namespace(namespace, lambda: call_bpf(BPF_LINK_CREATE, struct.pack(
        "iII", program, socket.if_nametoindex("tap0"), BPF_TCX_EGRESS)))
    # Unlike an assertion, this raises no expected failure.
    os.close(program)
    os.fstat(link)
    try:
        yield
    finally:
        os.close(link)


@REQUIRES_ROOT
@REQUIRES_DROP_COUNTERS
@pytest.mark.parametrize("kills_holders", [False, True])
def test_frames_in_the_queues_of_a_killed_tor_and_those_sent_later_are_counted(
        make_fabric, kills_holders: bool) -> None:
    fabric = start_graph(make_fabric())
    _, address = add_namespaces(fabric, 0, 1)
    # Without a socket, the destination would send ICMP errors.
    with (open_udp_socket(get_namespace(fabric, 0)) as sender,
          open_udp_socket(get_namespace(fabric, 1))):
        for cycle_count in (1, 2):
            fabric.run("fault", "pause", "tor-0")
            # The kill finds some in the qdisc and some in the ring.
            send_numbers(sender, address, range(400))
            kill_tor(fabric, "tor-0", kills_holders)
            send_numbers(sender, address, range(100))
            fabric.run("fault", "restart", "tor-0")
            send_numbers(sender, address, range(10))
            assert_counted_frames(fabric, 510 * cycle_count)
        fabric.run("restart", "tor-0")
        send_numbers(sender, address, range(10))
        assert_counted_frames(fabric, 1030)
    assert (fabric.get_totals()["accepted"] == 1030) != kills_holders


@REQUIRES_ROOT
@REQUIRES_DROP_COUNTERS
@pytest.mark.parametrize("command", ["ip link set eth0 down", "ip link delete eth0",
                                     "tc qdisc replace dev eth0 root pfifo"])
def test_qdisc_backlog_that_the_host_discards_is_counted(make_fabric, command: str) -> None:
    fabric = start_graph(make_fabric())
    _, address = add_namespaces(fabric, 0, 1)
    with (open_udp_socket(get_namespace(fabric, 0)) as sender,
          open_udp_socket(get_namespace(fabric, 1))):
        # The link needs 1.2 s for them.
        send_numbers(sender, address, range(1000))
        run_in_host(fabric, 0, *command.split())
        assert_counted_frames(fabric, 1000)


@REQUIRES_ROOT
@REQUIRES_DROP_COUNTERS
@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
@pytest.mark.parametrize("is_deleted_by_host", [False, True])
def test_frames_of_a_device_that_closes_during_a_handover_are_counted(
        make_fabric, is_deleted_by_host: bool) -> None:
    fabric = start_graph(make_fabric())
    _, address = add_namespaces(fabric, 0, 1)
    run_in_host(fabric, 0, *"tc qdisc replace dev eth0 root pfifo limit 0".split())
    # Each new thread of the ToR waits, as behind the RTNL lock.
    with subprocess.Popen(["strace", "-f", "-o/dev/null", "--trace=set_robust_list",
                           "--inject=set_robust_list:delay_exit=1s",
                           f"--attach={fabric.get_switch('tor-0')['pid']}"],
                          stderr=subprocess.PIPE) as tracer, contextlib.ExitStack() as stack:
        stack.callback(tracer.terminate)
        assert tracer.stderr and tracer.stderr.readline()
        with open_udp_socket(get_namespace(fabric, 0)) as sender:
            send_numbers(sender, address, range(100))
        with (fabric.spawn("netns", "exec", 0, "ip", "link", "delete", "eth0") if is_deleted_by_host
              else fabric.spawn("netns", "delete", 0)) as command:
            wait_until(lambda: not fabric.query("status")["hosts"][0]["is_connected"])
            command.kill()
        fabric.run("restart", "tor-0")
    assert_counted_frames(fabric, 100)


@REQUIRES_ROOT
@REQUIRES_DROP_COUNTERS
def test_frames_of_a_namespace_that_is_deleted_beside_a_dead_tor_are_counted(make_fabric) -> None:
    fabric = start_graph(make_fabric())
    _, address = add_namespaces(fabric, 0, 1)
    with (open_udp_socket(get_namespace(fabric, 0)) as sender,
          open_udp_socket(get_namespace(fabric, 1))):
        send_numbers(sender, address, range(10))
        assert_counted_frames(fabric, 10)
        kill_tor(fabric, "tor-0", kills_holders=True)
        wait_until(lambda: "state DOWN" in run_ip(get_namespace(fabric, 0), "link show dev eth0"))
        send_numbers(sender, address, range(100))
        fabric.run("netns", "delete", 0)
        for _ in range(2):
            fabric.run("fault", "restart", "tor-0")
            assert_counted_frames(fabric, 110)


@REQUIRES_ROOT
@REQUIRES_DROP_COUNTERS
@pytest.mark.parametrize("is_created_by_user, queued_count", [(False, 50), (True, 0), (True, 50)])
def test_frames_of_a_listed_device_during_a_crash_are_counted(
        make_fabric, is_created_by_user: bool, queued_count: int) -> None:
    fabric = make_fabric()
    write_graph(fabric, taps=[{"host": 0, "device": "tap0"}])
    with create_namespace() as namespace, open_udp_socket(namespace) as sender:
        prefix = ("nsenter", f"--net=/run/netns/{namespace}")
        run_ip(namespace, "link set dev lo up")
        if is_created_by_user:
            run_ip(namespace, "tuntap add tap0 mode tap", "link set dev tap0 addrgenmode none",
                   "link set dev tap0 up")
        fabric.run("up", fabric.topology, prefix=prefix)
        host, destination = fabric.query("status")["hosts"]
        run_ip(namespace, f"address add {host['ip']} peer {host['gateway_ip']} dev tap0",
               f"route add default via {host['gateway_ip']}")
        fabric.run("fault", "pause", "tor-0", prefix=prefix)
        send_numbers(sender, destination["ip"], range(queued_count))
        kill_tor(fabric, "tor-0", kills_holders=True, prefix=prefix)
        wait_until(lambda: "state DOWN" in run_ip(namespace, "link show dev tap0"))
        send_numbers(sender, destination["ip"], range(100))
        fabric.run("fault", "restart", "tor-0", prefix=prefix)
        assert_kernel_drops(fabric, queued_count + 100)
        counter_id = read_counter_id(fabric)
        fabric.run("down", prefix=prefix)
        # It would outlast the fabric on a user's device.
        wait_until(lambda: not has_bpf_map(counter_id))


@REQUIRES_ROOT
def test_tap_host_takes_frames_for_an_address_that_its_device_does_not_have(make_fabric) -> None:
    fabric = start_graph(make_fabric())
    [address] = add_namespaces(fabric, 0)
    sender = fabric.connect_host(1)
    # The ToR learns an address that the device does not have, as if it had just been changed.
    sender.mac, sender.ip, sender_ip = bytes.fromhex("020000000022"), address, sender.ip
    frame = sender.build_udp_frame(sender_ip, b"packet")
    sender.ip = sender_ip
    with (open_socket(get_namespace(fabric, 0), socket.SOCK_RAW, family=socket.AF_PACKET) as device,
          open_udp_socket(get_namespace(fabric, 0)) as receiver):
        device.sendto(bytes(6) + frame[6:], ("eth0", 0))
        assert sender.receive_udp() == b"packet"
        for number in range(20):
            sender.send_udp(address, number.to_bytes(4, "big"))
        assert receive_numbers(receiver, 20) == list(range(20))
    assert fabric.get_totals()["unread"] == 0


@pytest.mark.parametrize("step", ["none", "shutdown", "restart", "crash", "replacement",
                                  "full_shutdown"])
def test_packets_that_a_closing_client_leaves_unread_are_counted(make_fabric, step: str) -> None:
    fabric = start_graph(make_fabric())
    sender, receiver = fabric.connect_host(0), fabric.connect_host(1)
    for _ in range(20):
        sender.send_udp(receiver.ip, b"read")
        receiver.receive_udp()
    if step == "shutdown":
        receiver.socket.shutdown(socket.SHUT_WR)
    # A batch after kUnreadCheckInterval sees that those were read, before it writes the next.
    time.sleep(0.05)
    for _ in range(7):
        sender.send_udp(receiver.ip, b"unread")
    wait_until(lambda: fabric.get_totals()["delivered"] == 27)
    if step == "restart":
        fabric.run("restart", "tor-1")
    elif step == "crash":
        fabric.run("fault", "restart", "tor-1")
    elif step == "replacement":
        fabric.connect_host(1)
    elif step == "full_shutdown":
        receiver.socket.shutdown(socket.SHUT_RDWR)
        wait_until(lambda: not fabric.query("status")["hosts"][1]["is_connected"])
    receiver.close()
    assert wait_until(lambda: fabric.get_totals()["unread"]) == 7


@pytest.mark.parametrize("is_replaced", [False, True])
def test_client_that_reads_everything_and_closes_leaves_nothing_unread(make_fabric,
                                                                       is_replaced: bool) -> None:
    fabric = start_graph(make_fabric())
    sender, receiver = fabric.connect_host(0), fabric.connect_host(1)
    sender.send_udp(receiver.ip, b"packet")
    receiver.receive_udp()
    if not is_replaced:
        receiver.close()
    fabric.connect_host(1)
    assert fabric.get_totals()["unread"] == 0


@REQUIRES_ROOT
@REQUIRES_DROP_COUNTERS
def test_frames_of_a_device_that_its_host_deletes_beside_a_dead_tor_are_counted(
        make_fabric) -> None:
    fabric = start_graph(make_fabric())
    _, address = add_namespaces(fabric, 0, 1)
    namespace = get_namespace(fabric, 0)
    with open_udp_socket(namespace) as sender:
        fabric.run("fault", "kill", "tor-0")
        send_numbers(sender, address, range(100))
    run_ip(namespace, "link delete eth0")
    fabric.run("fault", "restart", "tor-0")
    wait_until(lambda: fabric.get_totals()["refused"]["tap_kernel_drop"] == 100, timeout_s=2)


@REQUIRES_ROOT
@REQUIRES_DROP_COUNTERS
@pytest.mark.parametrize("step", ["none", "add", "delete", "namespace_deletion"])
def test_frames_of_a_deleted_device_are_counted_once(make_fabric, step: str) -> None:
    fabric = start_graph(make_fabric())
    _, address = add_namespaces(fabric, 0, 1)
    namespace = get_namespace(fabric, 0)
    with open_udp_socket(get_namespace(fabric, 1)):
        with open_udp_socket(namespace) as sender:
            send_numbers(sender, address, range(10))
            assert_counted_frames(fabric, 10)
            fabric.run("fault", "kill", "tor-0")
            send_numbers(sender, address, range(100))
        run_ip(namespace, "link delete eth0")
        if step == "namespace_deletion":
            run_ip(namespace, f"netns delete {namespace}")
        elif step != "none":
            fabric.run("netns", step, 0, expected_status=None)
        for _ in range(2):
            fabric.run("fault", "restart", "tor-0")
            assert_counted_frames(fabric, 110)
        add_namespaces(fabric, 0)
        with open_udp_socket(get_namespace(fabric, 0)) as sender:
            send_numbers(sender, address, range(10))
        assert_counted_frames(fabric, 120)


@REQUIRES_ROOT
@REQUIRES_DROP_COUNTERS
@pytest.mark.parametrize("action", ["restart", "resume"])
def test_frames_of_a_device_that_is_replaced_beside_a_paused_tor_are_counted_once(
        make_fabric, action: str) -> None:
    fabric = start_graph(make_fabric())
    _, address = add_namespaces(fabric, 0, 1)
    namespace = get_namespace(fabric, 0)
    with open_udp_socket(namespace) as sender, open_udp_socket(get_namespace(fabric, 1)):
        fabric.run("fault", "pause", "tor-0")
        send_numbers(sender, address, range(100))
        run_ip(namespace, "link delete eth0")
        fabric.run("netns", "add", 0, expected_status=None)
        fabric.run("fault", action, "tor-0")
        add_namespaces(fabric, 0)
        send_numbers(sender, address, range(10))
        assert_counted_frames(fabric, 110)
        fabric.run("fault", "restart", "tor-0")
        send_numbers(sender, address, range(10))
        assert_counted_frames(fabric, 120)


@REQUIRES_ROOT
@REQUIRES_DROP_COUNTERS
@pytest.mark.parametrize("kills_holders", [False, True])
@pytest.mark.parametrize("host", [0, pytest.param(1, id="attached")])
def test_frames_of_a_device_that_is_deleted_beside_a_dead_tor_and_launcher_are_counted(
        fabric: Fabric, host: int, kills_holders: bool) -> None:
    with create_namespace() as attached_namespace:
        addresses = add_namespaces(fabric, 0) + add_namespaces(fabric, 1, "--attach",
                                                               attached_namespace)
        namespaces = [get_namespace(fabric, 0), attached_namespace]
        attached_counter_id = read_counter_id(fabric, 1)
        kill_tor(fabric, "tor-0-0", kills_holders)
        kill_launcher(fabric)
        with open_udp_socket(namespaces[host]) as sender:
            send_numbers(sender, addresses[1 - host], range(100))
        for namespace in namespaces:
            run_ip(namespace, "link delete eth0")
        # Linux frees a counter that nothing retains after RCU grace periods.
        time.sleep(0.5)
        fabric.run("fault", "restart", "tor-0-0")
        assert_kernel_drops(fabric, 100)
        fabric.run("netns", "delete", 1)
        wait_until(lambda: not has_bpf_map(attached_counter_id))


@REQUIRES_ROOT
@REQUIRES_DROP_COUNTERS
def test_namespace_retains_no_counter_of_a_replaced_device_or_after_its_deletion(
        fabric: Fabric) -> None:
    add_namespaces(fabric, 0)
    first_counter_id = read_counter_id(fabric)
    run_ip(get_namespace(fabric, 0), "link delete eth0")
    add_namespaces(fabric, 0)
    wait_until(lambda: not has_bpf_map(first_counter_id))
    second_counter_id = read_counter_id(fabric)
    fabric.run("down")
    wait_until(lambda: not has_bpf_map(second_counter_id))


@REQUIRES_ROOT
@REQUIRES_DROP_COUNTERS
@pytest.mark.parametrize("is_created_by_user", [True, False])
def test_frames_that_an_egress_filter_redirects_are_not_counted_as_lost(
        make_fabric, is_created_by_user: bool) -> None:
    fabric = make_fabric()
    write_graph(fabric, taps=[{"host": 0, "device": "tap0"}])
    with create_namespace() as namespace, open_udp_socket(namespace) as sender:
        prefix = ("nsenter", f"--net=/run/netns/{namespace}")
        run_ip(namespace, "link set dev lo up")
        if is_created_by_user:
            run_ip(namespace, "tuntap add tap0 mode tap", "link set dev tap0 addrgenmode none",
                   "link set dev tap0 up")
        fabric.run("up", fabric.topology, prefix=prefix)
        host, destination = fabric.query("status")["hosts"]
        run_ip(namespace, f"address add {host['ip']} peer {host['gateway_ip']} dev tap0",
               f"route add default via {host['gateway_ip']}")
        subprocess.run([*prefix, "tc", "-batch", "-"], check=True, text=True, input=(
            "qdisc replace dev tap0 root pfifo limit 0\n"
            "qdisc replace dev tap0 clsact\n"
            "filter add dev tap0 egress prio 1 protocol ip u32 match ip dst 198.18.9.9"
            " action mirred egress redirect dev lo\n"))
        send_numbers(sender, "198.18.9.9", range(100))
        # The root qdisc drops this one, so the ToR settles its account.
        send_numbers(sender, destination["ip"], [0])
        fabric.run("fault", "restart", "tor-0", prefix=prefix)
        drop_count = wait_until(lambda: fabric.get_totals()["refused"]["tap_kernel_drop"])
        fabric.run("down", prefix=prefix)
    assert drop_count == 1


@REQUIRES_ROOT
@REQUIRES_DROP_COUNTERS
@pytest.mark.parametrize("kind", ["tcx_program", "removed_filter"])
def test_frames_that_are_redirected_unnoticed_on_a_users_device_are_not_counted_as_lost(
        make_fabric, kind: str) -> None:
    fabric = make_fabric()
    write_graph(fabric, taps=[{"host": 0, "device": "tap0"}])
    with (create_namespace() as namespace, open_udp_socket(namespace) as sender,
          contextlib.ExitStack() as stack):
        prefix = ("nsenter", f"--net=/run/netns/{namespace}")

        def run_tc(*commands: str) -> None:
            subprocess.run([*prefix, "tc", "-batch", "-"], check=True, text=True,
                           input="\n".join(commands))

        run_ip(namespace, "link set dev lo up", "tuntap add tap0 mode tap",
               "link set dev tap0 addrgenmode none", "link set dev tap0 up")
        fabric.run("up", fabric.topology, prefix=prefix)
        host, destination = fabric.query("status")["hosts"]
        run_ip(namespace, f"address add {host['ip']} peer {host['gateway_ip']} dev tap0",
               f"route add default via {host['gateway_ip']}")
        # A ToR that is not paused could take a reading at any time.
        fabric.run("fault", "pause", "tor-0", prefix=prefix)
        run_tc("qdisc replace dev tap0 root pfifo limit 0")
        # The root qdisc drops this one.
        send_numbers(sender, destination["ip"], [0])
        if kind == "tcx_program":
            stack.enter_context(redirect_with_tcx(namespace))
            send_numbers(sender, destination["ip"], range(100))
        else:
            run_tc("qdisc add dev tap0 clsact", "filter add dev tap0 egress protocol ip u32"
                   " match u32 0 0 action mirred egress redirect dev lo")
            send_numbers(sender, destination["ip"], range(100))
            run_tc("qdisc delete dev tap0 clsact")
        fabric.run("fault", "restart", "tor-0", prefix=prefix)
        drop_count = wait_until(lambda: fabric.get_totals()["refused"]["tap_kernel_drop"])
        fabric.run("down", prefix=prefix)
    assert drop_count == 1


@REQUIRES_ROOT
@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
def test_frames_of_a_killed_tor_are_counted_without_the_tcx_hook(make_fabric) -> None:
    fabric = start_graph(make_fabric())
    strace = ("strace", "--env=ASAN_OPTIONS=detect_leaks=0", "--trace=bpf")
    call_number = find_attach_call(fabric.run("netns", "add", 0, prefix=strace).stderr)
    fabric.run("netns", "delete", 0)
    # Linux refuses that call before 6.6.
    trace = fabric.run("netns", "add", 0,
                       prefix=(*strace, f"--inject=bpf:error=EINVAL:when={call_number}")).stderr
    assert any("BPF_PROG_ATTACH" in line and "INJECTED" in line for line in trace.splitlines())
    [address] = add_namespaces(fabric, 1)
    with (open_udp_socket(get_namespace(fabric, 0)) as sender,
          open_udp_socket(get_namespace(fabric, 1))):
        fabric.run("fault", "pause", "tor-0")
        send_numbers(sender, address, range(400))
        kill_tor(fabric, "tor-0", kills_holders=True)
        send_numbers(sender, address, range(100))
        fabric.run("fault", "restart", "tor-0")
        send_numbers(sender, address, range(10))
        assert_counted_frames(fabric, 510)


@REQUIRES_ROOT
@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
def test_frames_of_a_users_device_are_counted_without_the_tcx_hook(make_fabric) -> None:
    fabric = make_fabric()
    write_graph(fabric, taps=[{"host": 0, "device": "tap0"}])
    suvi = install_programs(fabric.directory)
    with create_namespace() as namespace, open_udp_socket(namespace) as sender:
        prefix = ("nsenter", f"--net=/run/netns/{namespace}")
        run_ip(namespace, "link set dev lo up", "tuntap add tap0 mode tap",
               "link set dev tap0 addrgenmode none", "link set dev tap0 up")
        trace_path = fabric.directory / "trace"

        def start_traced_fabric(option: str) -> None:
            trace_path.unlink(missing_ok=True)
            install_switch_script(suvi, f"""
[ "$2 $3" = "tor-0 " ] && [ ! -e {trace_path} ] || exec "$0.real" "$@"
exec strace -DD -o {trace_path} --trace=bpf {option} "$0.real" "$@"
""")
            subprocess.run([*prefix, suvi, "up", fabric.topology], check=True,
                           env=fabric.environment, timeout=TIMEOUT_S)
            restore_switch_program(suvi)

        start_traced_fabric("")
        fabric.run("down", prefix=prefix)
        call_number = find_attach_call(trace_path.read_text())
        start_traced_fabric(f"--inject=bpf:error=EINVAL:when={call_number}")
        host, destination = fabric.query("status")["hosts"]
        run_ip(namespace, f"address add {host['ip']} peer {host['gateway_ip']} dev tap0",
               f"route add default via {host['gateway_ip']}")
        fabric.run("fault", "pause", "tor-0", prefix=prefix)
        send_numbers(sender, destination["ip"], range(50))
        kill_tor(fabric, "tor-0", kills_holders=True, prefix=prefix)
        fabric.run("fault", "restart", "tor-0", prefix=prefix)
        assert_kernel_drops(fabric, 50)


@REQUIRES_ROOT
@pytest.mark.parametrize("cause", ["egress_filter", "no_capabilities"])
def test_queued_frames_of_a_device_without_a_counter_are_counted_after_a_crash(
        make_fabric, cause: str) -> None:
    fabric = make_fabric()
    write_graph(fabric, taps=[{"host": 0, "device": "tap0"}])
    with create_namespace() as namespace, open_udp_socket(namespace) as sender:
        prefix = ["nsenter", f"--net=/run/netns/{namespace}"]
        run_ip(namespace, "link set dev lo up", "tuntap add tap0 mode tap user 0",
               "link set dev tap0 addrgenmode none txqueuelen 4096", "link set dev tap0 up")
        if cause == "egress_filter":
            subprocess.run([*prefix, "tc", "-batch", "-"], check=True, text=True, input=(
                "qdisc add dev tap0 clsact\n"
                "filter add dev tap0 egress protocol ip u32 match ip dst 198.18.9.9 flowid 1:1\n"))
        else:
            prefix += ["setpriv", "--bounding-set=-all"]
        fabric.run("up", fabric.topology, prefix=prefix)
        host, destination = fabric.query("status")["hosts"]
        run_ip(namespace, f"address add {host['ip']} peer {host['gateway_ip']} dev tap0",
               f"neighbor replace {host['gateway_ip']} dev tap0 lladdr {host['gateway_mac']}",
               f"route add default via {host['gateway_ip']}")
        fabric.run("fault", "pause", "tor-0", prefix=prefix)
        send_numbers(sender, destination["ip"], range(50))
        kill_tor(fabric, "tor-0", kills_holders=True, prefix=prefix)
        fabric.run("fault", "restart", "tor-0", prefix=prefix)
        assert_kernel_drops(fabric, 50)


def send_to_other_reader(namespace: str, sender: socket.socket, address: str) -> None:
    """Opens tap0 as another program would, and reads 20 datagrams from it."""
    device = call_in_namespace(namespace, lambda: os.open("/dev/net/tun", os.O_RDWR))
    try:
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"tap0", IFF_TAP))
        wait_until(lambda: "state UP" in run_ip(namespace, "link show dev tap0"))
        send_numbers(sender, address, range(20))
        for _ in range(20):
            assert select.select([device], [], [], TIMEOUT_S)[0]
            os.read(device, 2048)
    finally:
        os.close(device)


@REQUIRES_ROOT
def test_device_without_a_counter_counts_only_its_own_losses_and_each_once(make_fabric) -> None:
    fabric = make_fabric()
    write_graph(fabric, taps=[{"host": 0, "device": "tap0"}])
    with create_namespace() as namespace, open_udp_socket(namespace) as sender:
        prefix = ["nsenter", f"--net=/run/netns/{namespace}", "setpriv", "--bounding-set=-all"]
        run_ip(namespace, "link set dev lo up", "tuntap add tap0 mode tap user 0",
               "link set dev tap0 addrgenmode none txqueuelen 4096", "link set dev tap0 up")
        fabric.run("up", fabric.topology, prefix=prefix)
        host, destination = fabric.query("status")["hosts"]
        run_ip(namespace, f"address add {host['ip']} peer {host['gateway_ip']} dev tap0",
               f"neighbor replace {host['gateway_ip']} dev tap0 lladdr {host['gateway_mac']}",
               f"route add default via {host['gateway_ip']}")
        fabric.run("down", prefix=prefix)
        send_to_other_reader(namespace, sender, destination["ip"])
        fabric.run("up", fabric.topology, prefix=prefix)
        sender.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, 100)
        for cycle_count in (1, 2):
            # Each send has 10 segments.
            sender.sendto(bytes(1000), (destination["ip"], 9))
            assert_counted_frames(fabric, 20 * cycle_count - 10)
            fabric.run("restart", "tor-0", prefix=prefix)
            fabric.run("fault", "pause", "tor-0", prefix=prefix)
            sender.sendto(bytes(1000), (destination["ip"], 9))
            kill_tor(fabric, "tor-0", kills_holders=True, prefix=prefix)
            fabric.run("fault", "restart", "tor-0", prefix=prefix)
            assert_counted_frames(fabric, 20 * cycle_count)
        assert fabric.get_totals()["refused"]["tap_kernel_drop"] == 20


@REQUIRES_ROOT
@REQUIRES_DROP_COUNTERS
@pytest.mark.parametrize("cause", ["later_filter", "noqueue", "later_sends"])
@pytest.mark.parametrize("kills_holders", [False, True])
def test_frames_that_the_root_qdisc_does_not_show_are_counted_after_a_crash(
        make_fabric, cause: str, kills_holders: bool) -> None:
    fabric = make_fabric()
    write_graph(fabric, taps=[{"host": 0, "device": "tap0"}])
    with create_namespace() as namespace, open_udp_socket(namespace) as sender:
        prefix = ("nsenter", f"--net=/run/netns/{namespace}")

        def run_tc(*commands: str) -> None:
            subprocess.run([*prefix, "tc", "-batch", "-"], check=True, text=True,
                           input="\n".join(commands))

        filter_commands = ("qdisc add dev tap0 clsact", "filter add dev tap0 egress protocol ip"
                           " u32 match ip dst 198.18.9.9 flowid 1:1")
        run_ip(namespace, "link set dev lo up", "tuntap add tap0 mode tap",
               "link set dev tap0 addrgenmode none", "link set dev tap0 up")
        if cause == "noqueue":
            run_tc("qdisc replace dev tap0 root noqueue")
        if cause != "later_filter":
            run_tc(*filter_commands)
        fabric.run("up", fabric.topology, prefix=prefix)
        if cause == "later_filter":
            run_tc(*filter_commands)
        host, destination = fabric.query("status")["hosts"]
        run_ip(namespace, f"address add {host['ip']} peer {host['gateway_ip']} dev tap0",
               f"neighbor replace {host['gateway_ip']} dev tap0 lladdr {host['gateway_mac']}",
               f"route add default via {host['gateway_ip']}")
        fabric.run("fault", "pause", "tor-0", prefix=prefix)
        send_numbers(sender, destination["ip"], range(50))
        kill_tor(fabric, "tor-0", kills_holders, prefix)
        later_count = 100 if cause == "later_sends" else 0
        if kills_holders:
            wait_until(lambda: "state DOWN" in run_ip(namespace, "link show dev tap0"))
        send_numbers(sender, destination["ip"], range(later_count))
        fabric.run("fault", "restart", "tor-0", prefix=prefix)
        assert_counted_frames(fabric, 50 + later_count)
        assert_kernel_drops(fabric, 50 + later_count if kills_holders else 0)
