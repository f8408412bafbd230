"""`suvi trace` of a flow that follows a source route."""

from collections.abc import Callable

from harness import Fabric, assert_delivery, wait_until


def get_packet_counts(fabric: Fabric) -> dict[tuple[str, str], int]:
    return {(link["from"], link["to"]): link["tx_data_packets"]
            for link in fabric.query("stats")["links"]}


def test_every_traced_link_of_a_detour_carries_the_flow(make_fabric: Callable[[], Fabric]) -> None:
    fabric = make_fabric()
    fabric.generate(tors_per_pod=3, hosts_per_rack=1)
    fabric.start(settings={"policy": "ecmp", "hold_timeout": "1h", "probe_period": "100ms"})
    for link in ("tor-0-0:agg-0-0", "tor-1-0:agg-1-1"):
        fabric.run("fault", "cut", link)
    wait_until(lambda: sum(not link["up"] for link in fabric.query("stats")["links"]) == 4)
    sender, receiver = fabric.connect_host(0), fabric.connect_host(3)
    assert_delivery(sender, receiver)

    def is_traced_path_used(port: int) -> bool:
        before = get_packet_counts(fabric)
        assert_delivery(sender, receiver, source_port=port)
        after = get_packet_counts(fabric)
        hops = fabric.query("trace", 0, 3, "--src-port", port, "--dst-port", 2000)["hops"]
        links = [(hop["switch"], hop["next_hop"]) for hop in hops]
        assert len(links) == 6
        return all(after[link] > before[link] for link in links)

    # A stall can make a hop overdue between the packet and its trace. A wrong trace stays wrong.
    for port in range(1000, 1008):
        wait_until(lambda: is_traced_path_used(port))
    assert "source route" in fabric.run("trace", 0, 3).stdout
