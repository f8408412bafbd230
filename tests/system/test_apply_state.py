"""The state of links and prefixes while `suvi apply` runs, and after its rollback."""

from collections.abc import Callable

from graph_fabric import (LINKS, RESTART_SETTINGS, SWITCHES, apply_graph, delay_reconfiguration,
                          read_pid, spawn_apply, start_graph)
from harness import Fabric, wait_until

MakeFabric = Callable[[], Fabric]


def test_rollback_restores_drains_faults_and_counters(make_fabric: MakeFabric) -> None:
    fabric = start_graph(make_fabric())
    fabric.run("drain", "tor-1:agg-1")
    fabric.run("fault", "set-loss", "tor-1:agg-1", "1%")
    fabric.run("fault", "set-rate", "tor-1:agg-0", "5Mbit")
    fabric.run("fault", "set-delay", "tor-1:agg-0", "1ms")
    before = fabric.query("stats")["links"]
    pid_path = delay_reconfiguration(fabric)
    links = [{"link": link, "rate": "20Mbit", "delay": "200us"} for link in LINKS[:-1]]
    with spawn_apply(fabric, links=links, settings=RESTART_SETTINGS) as process:
        read_pid(pid_path)
        process.terminate()
        assert "previous topology again" in process.communicate()[0]
    for previous, link in zip(before, fabric.query("stats")["links"], strict=True):
        for field in ("to", "drained", "loss_fraction", "rate_bps", "delay_s"):
            assert link[field] == previous[field]
        assert link["tx_bytes"] > previous["tx_bytes"]

    # After a finished removal, the link is a new one.
    apply_graph(fabric, links=LINKS[:-1])
    apply_graph(fabric)
    assert not fabric.get_link("tor-1", "agg-1")["drained"]


def test_commands_name_the_right_links_during_apply(make_fabric: MakeFabric) -> None:
    links = [{"link": link, "rate": f"1{link[-1]}Mbit"} for link in LINKS]
    fabric = start_graph(make_fabric(), links=links)
    pid_path = delay_reconfiguration(fabric)
    switches = {name: SWITCHES[name] for name in SWITCHES if name != "agg-0"}
    with spawn_apply(fabric, switches=switches, links=links[1::2]) as process:
        try:
            read_pid(pid_path)
            # tor-0 still has agg-0 at its first port.
            assert fabric.get_link("tor-0", "agg-1")["rate_bps"] == 11e6
            assert {row["rate_bps"] for row in fabric.query("top", "--interval=10ms")["links"]
                    } == {11e6}
            assert [(row["neighbor"], row["port"]) for row in
                    fabric.query("show", "neighbors", "tor-0")["neighbors"]] == [("agg-1", 1)]
            wait_until(lambda: fabric.run("health", expected_status=None).returncode == 0)
            wait_until(lambda: "reached" in fabric.run("trace", 0, 1, expected_status=None).stdout)
        finally:
            process.terminate()


def test_both_owners_may_send_from_a_prefix_while_it_moves(make_fabric: MakeFabric) -> None:
    previous, moved = ([{"host": host, "prefixes": ["10.1.0.0/16"]}] for host in (1, 0))
    fabric = start_graph(make_fabric(), hosts=previous)
    hosts = [fabric.connect_host(0), fabric.connect_host(1)]
    pid_path = delay_reconfiguration(fabric)
    with spawn_apply(fabric, hosts=moved, settings=RESTART_SETTINGS):
        read_pid(pid_path)
        # Each ToR now takes the other's host for the owner.
        for sender, receiver in (hosts, hosts[::-1]):
            for sender.ip in ("10.2.0.1", "10.1.0.1", sender.host["ip"]):
                sender.send_udp(receiver.host["ip"], sender.ip.encode())
        sources = [{host.receive_udp(), host.receive_udp()} for host in hosts]
        pid_path.unlink()
    assert sources == [{b"10.1.0.1", host.ip.encode()} for host in hosts[::-1]]
    hosts[1].ip = "10.1.0.1"
    hosts[1].send_udp(hosts[0].ip, b"after the move")
    wait_until(lambda: fabric.get_totals()["refused"]["invalid_source"] == 3)
