"""`suvi apply` deletes no packet with a host or a rack that it removes."""

import os
import select
import signal
from collections.abc import Callable

from graph_fabric import (SWITCHES, THREE_RACKS, apply_graph, delay_reconfiguration, read_pid,
                          spawn_apply, start_graph, start_installed_graph)
from harness import Fabric, StreamClient, assert_delivery, wait_until
from installation import install_switch_script

MakeFabric = Callable[[], Fabric]
PAYLOADS = [b"packet %d" % index for index in range(20)]


def crash_last_rack_with_packets(status: dict) -> None:
    """Kills tor-2 once it has accepted PAYLOADS for host 0. `status` is that of `suvi status`."""
    sender = StreamClient(status["hosts"][2])
    for payload in PAYLOADS:
        sender.send_udp(status["hosts"][0]["ip"], payload)
    sender.send_udp(sender.ip, b"accepted")
    sender.receive_udp()
    pid = next(row["pid"] for row in status["switches"] if row["name"] == "tor-2")
    with open(os.pidfd_open(pid)) as process:
        os.kill(pid, signal.SIGKILL)
        select.select([process], [], [])
    sender.close()


def assert_restart_delivers_packets(fabric: Fabric) -> None:
    fabric.run("restart", "tor-2")
    receiver = fabric.connect_host(0)
    assert [receiver.receive_udp() for _ in PAYLOADS] == PAYLOADS


def test_dead_rack_is_removed_only_without_packets(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric(), **THREE_RACKS)
    crash_last_rack_with_packets(fabric.query("status"))
    assert "suvi restart tor-2" in apply_graph(fabric, expected_status=3).stderr
    assert_restart_delivers_packets(fabric)
    wait_until(lambda: fabric.get_totals()["in_custody"] == 0)
    fabric.run("fault", "kill", "tor-2")
    assert "tor-2 stopped" in apply_graph(fabric).stdout


def test_dead_rack_is_not_removed_with_frames_in_its_sockets(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric(), **THREE_RACKS)
    sender = fabric.connect_host(2)
    fabric.run("fault", "kill", "tor-2")
    for payload in PAYLOADS:
        sender.send_udp(fabric.query("status")["hosts"][0]["ip"], payload)
    sender.close()
    assert f"stores {len(PAYLOADS)} of" in apply_graph(fabric, expected_status=3).stderr
    assert_restart_delivers_packets(fabric)


def test_rack_that_crashes_with_packets_during_its_removal_stays(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric(), **THREE_RACKS)
    status = fabric.query("status")
    # `apply` then waits for 4.5 s, until the last packets have crossed this link.
    fabric.run("fault", "set-delay", "tor-2:agg-0", "2s")
    with spawn_apply(fabric) as process:
        wait_until(lambda: len(fabric.query("status")["hosts"]) == 2)
        crash_last_rack_with_packets(status)
        assert "previous topology again" in process.communicate()[0]
    fabric.run("fault", "set-delay", "tor-2:agg-0", "100us")
    assert_restart_delivers_packets(fabric)


def test_host_that_connects_during_its_removal_stays(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric(), switches=SWITCHES | {"tor-1": 2})
    host = fabric.query("status")["hosts"][2]
    pid_path = delay_reconfiguration(fabric, "tor-1")
    with spawn_apply(fabric) as process:
        read_pid(pid_path)
        client = StreamClient(host)
        pid_path.unlink()
        assert "host port 1 of tor-1 has a client" in process.communicate()[0]
    assert process.returncode == 3
    assert_delivery(client, fabric.connect_host(0))
    client.close()


def test_rollback_waits_for_a_new_tor_that_is_still_starting(make_fabric: MakeFabric) -> None:
    fabric, suvi = start_installed_graph(make_fabric())
    install_switch_script(suvi, """
[ "$2" = tor-2 ] && touch "$0.spawned" && sleep 2
exec "$0.real" "$@"
""")
    with spawn_apply(fabric, **THREE_RACKS) as process:
        wait_until(suvi.with_name("suvi-switch.spawned").exists)
        process.terminate()
        assert "previous topology again" in process.communicate()[0]
