"""One fabric on two machines: loopback addresses, or network namespaces joined by a veth pair."""

import os
import subprocess

import pytest

from harness import (LOOPBACK_ADDRESSES, assert_delivery, create_machines, format_settings,
                     start_two_machines, wait_until)

NAMESPACE_ADDRESSES = ["192.0.2.1", "192.0.2.2"]


def write_key(machine, key):
    (machine.directory / "suvi.key").write_text(key)
    (machine.directory / "suvi.key").chmod(0o600)


@pytest.fixture
def machines(make_fabric):
    return start_two_machines(make_fabric)


@pytest.fixture
def namespace_prefixes():
    """Returns, for each of two namespaces, the words that run a command in it."""
    if os.geteuid() != 0:
        pytest.skip("needs root")
    names = [f"suvi-test-{os.getpid()}-{index}" for index in range(2)]
    commands = [f"netns add {name}" for name in names]
    commands.append(f"link add eth0 netns {names[0]} type veth peer name eth0 netns {names[1]}")
    for name, address in zip(names, NAMESPACE_ADDRESSES):
        commands += [f"-n {name} address add {address}/24 dev eth0", f"-n {name} link set lo up",
                     f"-n {name} link set eth0 mtu 1400 up"]
    try:
        for command in commands:
            subprocess.run(["ip", *command.split()], check=True)
        yield [("ip", "netns", "exec", name) for name in names]
    finally:
        for name in names:
            subprocess.run(["ip", "netns", "delete", name])


def test_up_requires_machine_of_the_topology(make_fabric):
    machine, _ = create_machines(make_fabric, LOOPBACK_ADDRESSES[:2])
    assert "--machine" in machine.start(expected_status=2).stderr
    assert "no switch" in machine.start("--machine=127.0.0.9", expected_status=2).stderr


def test_commands_act_on_local_switches(machines):
    first, second = machines
    names = [{row["name"] for row in machine.query("status")["switches"]} for machine in machines]
    assert len(names[0]) == len(names[1]) == 6 and names[0].isdisjoint(names[1])
    assert_delivery(first.connect_host(0), second.connect_host(7))
    assert (first.get_totals()["accepted"], second.get_totals()["delivered"]) == (20, 20)

    trace = first.query("trace", 0, 7)
    assert trace["result"] == "remote"
    assert second.address in first.run("show", "routes", "tor-1-1", expected_status=2).stderr
    assert "not on this machine" in first.run("fault", "kill", "tor-1-1").stderr
    assert second.query("trace", 0, 7, "--from", "agg-1-0")["result"] == "reached"


def test_link_between_machines_is_cut_and_drained_from_one_end(machines):
    first, second = machines
    switches = second.query("status")["switches"]
    spine = next(row["name"] for row in switches if "spine" in row["name"])
    agg = "agg-0-" + spine.split("-")[1]
    sender, receiver = first.connect_host(0), second.connect_host(7)
    first.run("fault", "cut-one-way", f"{spine}:{agg}")
    wait_until(lambda: not second.get_link(spine, agg)["up"])
    first.run("fault", "heal", f"{spine}:{agg}")
    wait_until(lambda: second.get_link(spine, agg)["up"])

    first.run("drain", f"{spine}:{agg}")
    for port in range(1, 21):
        assert_delivery(sender, receiver, source_port=port)
        assert_delivery(receiver, sender, source_port=port)
    assert first.get_link(agg, spine)["tx_data_packets"] == 0
    assert second.get_link(spine, agg)["tx_data_packets"] == 0


def test_other_key_prevents_links_and_is_named(make_fabric):
    first, second = create_machines(make_fabric, LOOPBACK_ADDRESSES[:2], key_file="suvi.key")
    write_key(first, "0123456789abcdef first")
    write_key(second, "0123456789abcdef second")
    first.start("--machine", first.address, "--no-wait")
    error = second.start("--machine", second.address, "--timeout=2s", expected_status=3).stderr
    assert "another key file" in error


def test_namespaces_need_key_and_use_route_mtu(make_fabric, namespace_prefixes):
    first, second = create_machines(make_fabric, NAMESPACE_ADDRESSES)

    def start(machine, prefix, *options, **keywords):
        return machine.start("--machine", machine.address, *options, prefix=prefix, **keywords)

    assert "/dev/urandom" in start(first, namespace_prefixes[0], expected_status=2).stderr
    write_key(first, "0123456789abcdef shared\n")
    write_key(second, "0123456789abcdef shared\r\n")
    error = start(first, namespace_prefixes[1], expected_status=3).stderr
    assert "not this machine's address" in error
    start(first, namespace_prefixes[0], "--no-wait")
    assert "underlay_mtu 1400" in start(second, namespace_prefixes[1]).stdout

    sender, receiver = first.connect_host(0), second.connect_host(7)
    payload = os.urandom(1500 - 28)
    sender.send_udp(receiver.ip, payload)
    assert receiver.receive_udp() == payload


def test_copy_of_the_applied_file_uses_the_key_beside_it(make_fabric) -> None:
    first, second = machines = create_machines(make_fabric, LOOPBACK_ADDRESSES[:2],
                                               key_file="suvi.key")
    for machine in machines:
        write_key(machine, "1" * 64)
    first.start("--machine", first.address, "--no-wait")
    first.run("apply", first.topology, *format_settings())
    (first.directory / "suvi.key").unlink()
    second.topology.write_text((first.run_directory / "applied.yaml").read_text())
    second.run("up", second.topology, "--machine", second.address)
    assert_delivery(first.connect_host(0), second.connect_host(4))
