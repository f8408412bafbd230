"""Names, addresses and routes of hosts in network namespaces."""

import os
import pathlib
import socket
import subprocess
import sys
import time

from harness import SUVI, format_settings, wait_until
from namespace_hosts import (DATAGRAM_COUNTER, ECHO_CLIENT, ECHO_SERVER, REQUIRES_ROOT,
                             add_namespaces, create_namespace, get_namespace, ping, run_in_host,
                             run_ip, start_python)

pytestmark = REQUIRES_ROOT

# An IPv6 frame from the bridge's own MAC address, as its multicast listener reports are.
BRIDGE_FRAME_SENDER = """
import socket
link = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
link.bind(("bridge0", 0))
link.send(bytes.fromhex("333300000016") + link.getsockname()[4] + b"\\x86\\xdd" + bytes(60))
"""
NAME_PRINTER = """
import socket
print(socket.gethostname(), socket.gethostbyname(socket.gethostname()),
      socket.gethostbyname("store-a"), socket.gethostbyaddr("198.18.0.3")[0],
      socket.gethostbyname("localhost"))
"""


def start_with_hosts(make_fabric, hosts):
    fabric = make_fabric()
    fabric.generate()
    with fabric.topology.open("a") as topology:
        topology.write(f"hosts: {hosts}\n")
    fabric.start()
    return fabric


def test_silent_guest_behind_a_bridge_receives_every_datagram(fabric):
    [address] = add_namespaces(fabric, 7)
    sender = fabric.connect_host(0)
    with create_namespace() as guest:
        run_ip(get_namespace(fabric, 7), "address flush dev eth0",
               "link add bridge0 address 02:00:00:00:00:99 up type bridge",
               f"link add guest0 up master bridge0 type veth peer name eth0 netns {guest}",
               "link set dev eth0 master bridge0")
        run_ip(guest, "link set dev eth0 up", f"address add {address}/24 dev eth0",
               "route add default dev eth0")
        wait_until(lambda: "forwarding" in run_in_host(
            fabric, 7, "bridge", "link", "show", "dev", "guest0").stdout)
        with start_python(guest, DATAGRAM_COUNTER, 50) as receiver:
            run_in_host(fabric, 7, sys.executable, "-c", BRIDGE_FRAME_SENDER)
            wait_until(lambda: fabric.get_totals()["refused"]["unsupported_type"] > 0)
            for _ in range(50):
                sender.send_udp(address, b"x")
            assert receiver.wait() == 0


def test_add_restores_a_deleted_device_route_or_namespace(fabric):
    _, address = add_namespaces(fabric, 0, 7)
    namespace = get_namespace(fabric, 0)
    for arguments in (["-netns", namespace, "link", "delete", "eth0"],
                      ["-netns", namespace, "link", "set", "eth0", "down"],
                      ["-netns", namespace, "address", "flush", "eth0"],
                      ["netns", "delete", namespace]):
        subprocess.run(["ip", *arguments], check=True)
        add_namespaces(fabric, 0)
        ping(fabric, 0, address)


def test_each_host_has_a_name_that_all_resolve(make_fabric):
    machine_state = socket.gethostname(), pathlib.Path("/etc/hosts").read_text()
    fabric = start_with_hosts(make_fabric, "[{host: 7, name: store-a}]")
    add_namespaces(fabric, 0, "store-a")
    assert run_in_host(fabric, 0, sys.executable, "-c", NAME_PRINTER).stdout.split() == [
        "host-0", "198.18.0.2", "198.18.3.3", "host-1", "127.0.0.1"]
    # mpirun starts the other hosts' processes from within the first.
    assert run_in_host(fabric, 0, SUVI, "netns", "exec", "store-a", sys.executable, "-c",
                       NAME_PRINTER).stdout.split()[:2] == ["store-a", "198.18.3.3"]
    assert (socket.gethostname(), pathlib.Path("/etc/hosts").read_text()) == machine_state


def test_attached_namespace_keeps_its_own_devices_and_routes(fabric):
    add_namespaces(fabric, 0)
    with create_namespace() as container:
        run_ip(container, "link add eth0 up type veth peer name peer0", "link set peer0 up",
               "address add 192.0.2.2/24 dev eth0", "route add default via 192.0.2.1")
        with start_python(container, ECHO_SERVER) as server:
            for reference in (container, server.pid):
                [row] = fabric.query("netns", "add", 7, "--attach", reference)["namespaces"]
                run_in_host(fabric, 0, sys.executable, "-c", ECHO_CLIENT, row["ip"])
                assert "via 192.0.2.1" in run_ip(container, "route get 203.0.113.1")
                fabric.run("netns", "delete", 7)
                devices = run_ip(container, "link show")
                assert "eth0" in devices and "eth1" not in devices
    for reference in (container, "", "/"):
        fabric.run("netns", "add", 7, "--attach", reference, expected_status=2)


def test_gateway_host_carries_tcp_to_a_network_outside_the_fabric(make_fabric):
    fabric = start_with_hosts(make_fabric, "[{host: 7, prefixes: [0.0.0.0/0]}]")
    add_namespaces(fabric, 0, 7)
    with create_namespace() as outside:
        run_ip(get_namespace(fabric, 7),
               f"link add uplink up type veth peer name eth0 netns {outside}",
               "address add 192.0.2.1/24 dev uplink")
        run_ip(outside, "link set dev eth0 up", "address add 192.0.2.2/24 dev eth0",
               "route add default via 192.0.2.1")
        run_in_host(fabric, 7, "sh", "-c", "echo 1 >/proc/sys/net/ipv4/ip_forward")
        with start_python(outside, ECHO_SERVER):
            run_in_host(fabric, 0, sys.executable, "-c", ECHO_CLIENT, "192.0.2.2")
    assert not any(fabric.get_totals()["refused"].values())


def test_routes_follow_the_applied_prefixes(fabric):
    def apply_hosts(hosts):
        changed_topology.write_text(f"{fabric.topology.read_text()}hosts: {hosts}\n")
        fabric.run("apply", changed_topology, *format_settings())

    changed_topology = fabric.directory / "changed.yaml"
    add_namespaces(fabric, 5, 7)
    gateway, bridged = get_namespace(fabric, 7), get_namespace(fabric, 5)
    run_ip(bridged, "address flush dev eth0")
    with create_namespace() as container:
        fabric.run("netns", "add", 0, "--attach", container)
        run_ip(container, "route add 10.9.0.0/16 dev eth0")
        original_routes = run_ip(container, "route")
        apply_hosts("[{host: 2, prefixes: [10.1.0.0/16]}]")
        assert all("10.1.0.0/16" in run_ip(name, "route") for name in (container, gateway))
        apply_hosts("[{host: 7, prefixes: [10.1.0.0/16, 0.0.0.0/0]}]")
        assert {"10.1.0.0/16", "default"}.isdisjoint(run_ip(gateway, "route").split())
        apply_hosts("[]")
        assert run_ip(container, "route") == original_routes
        assert "default" in run_ip(gateway, "route")
    assert "inet" not in run_ip(bridged, "address show dev eth0")


def test_namespace_ends_with_its_last_process(make_fabric):
    fabric = make_fabric()
    fabric.generate()
    # The capabilities of the systemd unit.
    fabric.start(prefix=["setpriv", "--bounding-set=-all,+net_admin,+sys_admin"])

    def start_container():
        process = subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE)
        wait_until(lambda: not os.path.samefile(f"/proc/{process.pid}/ns/net", "/proc/self/ns/net"))
        return process

    with create_namespace() as runtime:
        with start_container() as container:
            run_ip(runtime, f"link add runtime0 type veth peer name eth0 netns {container.pid}")
            [row] = fabric.query("netns", "add", 0, "--attach", container.pid)["namespaces"]
            assert row["is_connected"]
            with start_python(row["namespace"], ECHO_SERVER):
                container.communicate()
                time.sleep(2)  # The ToR checks once a second.
                fabric.run("ping", 0, 7, "--timeout=30s")
        wait_until(lambda: "runtime0" not in run_ip(runtime, "link show"))
    assert not fabric.query("netns", "list")["namespaces"][0]["is_connected"]
    fabric.run("ping", "--timeout=30s")
    for _ in range(2):
        with start_container() as successor:
            fabric.run("netns", "add", 0, "--attach", successor.pid)
            fabric.run("ping", 0, 7, "--timeout=30s")


def test_port_of_another_fabric_with_the_same_network_is_refused(fabric, start_fabric):
    with create_namespace() as container:
        fabric.run("netns", "add", 0, "--attach", container)
        result = start_fabric().run("netns", "add", 1, "--attach", container, expected_status=3)
        assert "not a port of this fabric" in result.stderr
        assert "eth1" not in run_ip(container, "link show")
        fabric.run("ping", 0, 7, "--timeout=30s")


def test_concurrent_adds_of_one_host_all_succeed(fabric):
    for host in range(4):
        processes = [fabric.spawn("netns", "add", host, stdout=subprocess.DEVNULL)
                     for _ in range(4)]
        assert [process.wait() for process in processes] == [0] * 4
        fabric.run("ping", host, 7, "--timeout=30s")


def test_add_replaces_an_unmounted_namespace_file(fabric):
    _, address = add_namespaces(fabric, 0, 7)
    subprocess.run(["umount", f"/run/netns/{get_namespace(fabric, 0)}"], check=True)
    add_namespaces(fabric, 0)
    ping(fabric, 0, address)


def test_host_name_overrides_the_same_name_of_the_machine(make_fabric, tmp_path):
    fabric = start_with_hosts(make_fabric, "[{host: 7, name: store-a}]")
    add_namespaces(fabric, 0)
    (tmp_path / "hosts").write_text("127.0.1.1\tStore-A machine  # comment\n")
    prefix = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"',
              tmp_path / "hosts"]
    for name, address in (("store-a", "198.18.3.3"), ("machine", "127.0.1.1")):
        output = run_in_host(fabric, 0, "getent", "ahostsv4", name, prefix=prefix).stdout
        assert {line.split()[0] for line in output.splitlines()} == {address}
