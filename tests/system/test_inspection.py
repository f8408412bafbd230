"""The commands that read a running fabric, and the example client."""

import json
import shutil
import subprocess
import sys
import time
import urllib.error
import urllib.request

import pytest

from harness import REPOSITORY, assert_delivery, wait_until


def test_example_client_exchanges_packets_between_racks(fabric):
    result = subprocess.run([sys.executable, REPOSITORY / "examples/stream_client.py"], check=True,
                            input=fabric.run("status", "--json").stdout, capture_output=True,
                            text=True)
    assert result.stdout.splitlines() == [f"tor-1-1 -> tor-0-0 PACKET {n}" for n in range(5)]
    wait_until(lambda: fabric.get_totals()["delivered"] == 10)


def test_trace_names_links_that_carry_the_flow(start_fabric):
    fabric = start_fabric(settings={"policy": "ecmp"})
    sender, receiver = fabric.connect_host(0), fabric.connect_host(7)
    expected_links = set()
    for port in (1001, 1002):
        assert_delivery(sender, receiver, source_port=port)
        trace = fabric.query("trace", 0, receiver.ip, "--src-port", port, "--dst-port", 2000)
        assert (trace["result"], trace["last_switch"]) == ("reached", "tor-1-1")
        assert [hop["distance"] for hop in trace["hops"]] == [4, 3, 2, 1]
        assert all(hop["reason"] for hop in trace["hops"])
        expected_links |= {(hop["switch"], hop["next_hop"]) for hop in trace["hops"]}
    assert expected_links == {(link["from"], link["to"]) for link in fabric.query("stats")["links"]
                              if link["tx_data_packets"] >= 20}
    assert "tor-1-1: reached" in fabric.run("trace", 0, 7).stdout


def test_trace_and_ping_report_dead_rack(fabric):
    fabric.run("fault", "kill", "tor-1-1")
    wait_until(lambda: "tor-0-0: no_route" in fabric.run("trace", 0, 7, expected_status=3).stdout)
    result = json.loads(fabric.run("ping", "--json", expected_status=3).stdout)
    assert (result["sent"], result["answered"]) == (9, 6)
    assert result["failures"] == [{"src_host": host, "dst_host": 6} for host in (0, 2, 4)]


def test_ping_leaves_attached_hosts_alone(fabric):
    sender, receiver = fabric.connect_host(0), fabric.connect_host(7)
    hosts = fabric.query("status")["hosts"]
    assert [row["index"] for row in hosts if row["is_connected"]] == [0, 7]
    assert fabric.query("ping")["answered"] == 4 * 3
    assert fabric.query("ping", "--all-hosts")["answered"] == 6 * 5
    assert "2 of 2" in fabric.run("ping", 1, 6).stdout
    assert_delivery(sender, receiver)


def test_ping_works_with_a_client_on_every_port(fabric):
    clients = [fabric.connect_host(host) for host in range(4)]
    assert fabric.query("ping", "--timeout=30s")["answered"] == 4 * 3
    clients += [fabric.connect_host(host) for host in range(4, 8)]
    assert fabric.query("ping", "--timeout=30s")["answered"] == 4 * 3
    assert fabric.query("ping", 0, 1, 7, "--timeout=30s")["answered"] == 3 * 2
    assert_delivery(clients[0], clients[7])
    for aggregation_switch in ("agg-1-0", "agg-1-1"):
        fabric.run("fault", "cut", f"tor-1-1:{aggregation_switch}")
    result = json.loads(fabric.run("ping", "--json", expected_status=3).stdout)
    assert result["answered"] == 3 * 2
    assert all(6 in failure.values() for failure in result["failures"])


def test_trace_takes_addresses_in_prefixes(make_fabric):
    fabric = make_fabric()
    fabric.generate()
    with fabric.topology.open("a") as topology:
        topology.write("hosts: [{host: 7, prefixes: [10.1.0.0/16]}]\n")
    fabric.start()
    assert fabric.query("trace", 0, "10.1.2.3")["last_switch"] == "tor-1-1"
    assert fabric.query("trace", "10.1.2.3", 0)["hops"][0]["switch"] == "tor-1-1"
    assert "no host or prefix" in fabric.run("trace", 0, "10.2.0.1", expected_status=2).stderr


def test_show_prints_tables_of_one_switch(start_fabric):
    fabric = start_fabric(settings={"hold_timeout": "60s"})
    sender, receiver = fabric.connect_host(0), fabric.connect_host(7)
    neighbors = fabric.query("show", "neighbors", "tor-0-0")["neighbors"]
    assert [row["neighbor"] for row in neighbors] == ["agg-0-0", "agg-0-1"]
    routes = fabric.query("show", "routes", "agg-0-1")["routes"]
    assert [(row["distance"], row["next_hop"]) for row in routes if row["rack"] == "tor-1-0"] == [
        (3, "spine-1-0"), (3, "spine-1-1")]

    fabric.run("fault", "pause", "tor-1-1")
    assert "tor-1-1 is paused" in fabric.run("show", "routes", "tor-1-1", expected_status=3).stderr
    sender.send_udp(receiver.ip, b"held")
    channels = wait_until(lambda: fabric.query("show", "channels", "tor-0-0")["channels"])
    assert [row["ip"] for row in channels] == [receiver.ip]

    def list_occupied_queues():
        queues = fabric.query("show", "queues", "tor-0-0")["queues"]
        return [(row["queue"], row["peer"], row["packets"]) for row in queues
                if row["packets"] and row["queue"] != "link"]

    assert list_occupied_queues() in ([("ingress", sender.ip, 1)], [("hold", None, 1)])
    wait_until(lambda: list_occupied_queues() == [("hold", None, 1)])
    for table in ("neighbors", "routes", "queues", "channels"):
        assert len(fabric.run("show", table, "tor-0-0").stdout.splitlines()) > 1


def test_top_lists_busiest_links_first(start_fabric):
    fabric = start_fabric(settings={"policy": "ecmp"})
    sender, receiver = fabric.connect_host(0), fabric.connect_host(2)
    with fabric.spawn("top", "--json", "--links=2", stdout=subprocess.PIPE) as process:
        while process.poll() is None:
            sender.send_udp(receiver.ip, bytes(1400))
            receiver.receive_udp()
        sample = json.loads(process.stdout.read())
    links = sample["links"]
    hosts = {row["host"]: row for row in sample["hosts"][:2]}
    assert hosts[0]["sent_bps"] > 0 == hosts[0]["received_bps"] and hosts[2]["received_bps"] > 0
    assert "tor-0-0" in {link["from"] for link in links}
    assert "tor-0-1" in {link["to"] for link in links}
    assert links[0]["load_fraction"] >= links[1]["load_fraction"] > 0


def test_stats_show_a_host_that_does_not_read(fabric):
    sender, receiver = fabric.connect_host(0), fabric.connect_host(7)

    def send_until_blocked():
        for _ in range(100):
            sender.send_udp(receiver.ip, bytes(1400))
        return fabric.query("stats")["hosts"][7]["blocked_writes"]

    wait_until(send_until_blocked)
    hosts = fabric.query("stats")["hosts"]
    assert hosts[0]["sent_frames"] >= hosts[7]["received_frames"] > 1
    assert hosts[0]["blocked_writes"] == hosts[1]["sent_frames"] == 0
    assert "BLOCKED_WRITES" in fabric.run("stats", "--hosts").stdout


def test_events_order_fault_before_its_detection(fabric):
    start_time = time.time()
    fabric.run("fault", "cut", "agg-0-0:spine-0-1")
    wait_until(lambda: not fabric.get_link("spine-0-1", "agg-0-0")["up"])
    events = [event for event in fabric.query("events", "spine-0-1")["events"]
              if event["unix_time_s"] > start_time]
    summaries = [(event["event"], event["details"].get("neighbor")) for event in events]
    assert summaries.index(("cut", "spine-0-1")) < summaries.index(("link_down", "agg-0-0"))
    assert "link_down" in fabric.run("events", "--since=1min").stdout


@pytest.fixture
def metrics_url(fabric):
    with fabric.spawn("exporter", "--port=0", stdout=subprocess.PIPE) as process:
        yield process.stdout.readline().strip()
        process.terminate()


def fetch_text(url):
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as response:
        return response.read().decode()


def test_exporter_serves_counters_of_current_fabric(fabric, metrics_url):
    assert metrics_url.startswith("http://127.0.0.1:")
    assert_delivery(fabric.connect_host(0), fabric.connect_host(7))
    lines = fetch_text(metrics_url).splitlines()
    assert 'suvi_switch_accepted_total{switch="tor-0-0"} 20' in lines
    assert 'suvi_switch_dropped_total{switch="tor-0-0",reason="too_big"} 0' in lines
    assert 'suvi_link_rate_bps{from="agg-0-0",to="tor-0-1"} 10000000' in lines
    # An ARP request of 42 bytes, and 20 packets of 50 or 51.
    assert 'suvi_host_sent_bytes_total{host="0",name="host-0",switch="tor-0-0"} 1052' in lines
    assert any('suvi_switch_build_info{switch="tor-0-0",version="' in line for line in lines)
    port = metrics_url.split(":")[2].split("/")[0]
    assert "in use" in fabric.run("exporter", "--port", port, expected_status=3).stderr

    fabric.stop()
    with pytest.raises(urllib.error.HTTPError, match="503"):
        fetch_text(metrics_url)
    fabric.start()
    assert 'suvi_switch_accepted_total{switch="tor-0-0"} 0' in fetch_text(metrics_url)


@pytest.mark.skipif(not shutil.which("promtool"), reason="needs promtool")
def test_promtool_accepts_metrics(metrics_url):
    subprocess.run(["promtool", "check", "metrics"], input=fetch_text(metrics_url), text=True,
                   check=True)
