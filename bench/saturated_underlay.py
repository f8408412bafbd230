#!/usr/bin/python3
"""Measures how much of a limited network between machines carries hosts' packets. Needs root.

Each machine is a network namespace whose output a token bucket limits to a part of the load that
its hosts offer. Links are sealed, and the MTU is 1,500.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from experiment import DEFAULT_PROGRAM
from figures import Figure, FigureTable

RACKS_PER_POD = 2
HOSTS_PER_RACK = 2
HOST_LOAD = 0.8
PACKET_SIZE = 1500
PAYLOAD_SIZE = 1472


def run_command(*command: object) -> str:
    return subprocess.run([str(word) for word in command], stdout=subprocess.PIPE, text=True,
                          check=True).stdout


def list_addresses(options: argparse.Namespace) -> list[str]:
    return [f"192.0.2.{index + 1}" for index in range(options.machine_count)]


def create_machines(addresses: list[str]) -> None:
    Path("/run/netns").mkdir(exist_ok=True)
    run_command("mount", "-t", "tmpfs", "tmpfs", "/run/netns")
    run_command("ip", "link", "add", "underlay", "up", "type", "bridge")
    for index, address in enumerate(addresses):
        run_command("ip", "netns", "add", address)
        run_command("ip", "link", "add", f"port{index}", "up", "master", "underlay", "type", "veth",
                    "peer", "name", "eth0", "netns", address)
        for device in ("lo", "eth0"):
            run_command("ip", "-n", address, "link", "set", device, "up")
        run_command("ip", "-n", address, "address", "add", f"{address}/24", "dev", "eth0")


def write_inputs(options: argparse.Namespace) -> None:
    """Each machine has one pod, whose hosts send to the next. Uplinks are local, and each
    aggregation switch has a link to that of every other pod."""
    pods = range(options.machine_count)
    racks = [[f"tor-{pod}-{index}" for index in range(RACKS_PER_POD)] for pod in pods]
    agg_names = [[f"agg-{pod}-{plane}" for plane in range(2)] for pod in pods]
    links = [f"{tor}:{agg}" for pod in pods for tor in racks[pod] for agg in agg_names[pod]]
    links += [f"{left}:{right}" for pod in pods for other in pods[:pod]
              for left, right in zip(agg_names[pod], agg_names[other])]
    host_rate = f"{options.host_mbit}Mbit"
    Path("fabric.yaml").write_text(json.dumps({
        "key_file": "suvi.key",
        "defaults": {"link_rate": f"{4 * options.host_mbit}Mbit", "host_link_rate": host_rate},
        "settings": {"probe_period": options.probe_period, "underlay_mtu": 1500},
        "switches": [{"name": name, "hosts": HOSTS_PER_RACK} for names in racks for name in names]
        + [{"name": name} for names in agg_names for name in names],
        "links": links,
        "machines": [{"address": address, "switches": racks[pod] + agg_names[pod]}
                     for pod, address in enumerate(list_addresses(options))]}))
    Path("suvi.key").touch(mode=0o600)
    Path("suvi.key").write_text(os.urandom(32).hex())
    pod_size = RACKS_PER_POD * HOSTS_PER_RACK
    host_count = pod_size * options.machine_count
    rate_bps = HOST_LOAD * options.host_mbit * 1e6
    rows = [f"{host},0,{host},{(host + pod_size) % host_count},"
            f"{int(rate_bps * options.duration_s / 8)},{rate_bps},{PAYLOAD_SIZE}\n"
            for host in range(host_count)]
    Path("flows.csv").write_text(
        "flow_id,start_s,src_host,dst_host,size_bytes,rate_bps,packet_bytes\n" + "".join(rows))


def measure(options: argparse.Namespace) -> list[Figure]:
    addresses = list_addresses(options)
    offered_bps = RACKS_PER_POD * HOSTS_PER_RACK * HOST_LOAD * options.host_mbit * 1e6
    limit_bps = options.fraction * offered_bps

    def build_command(address: str, *arguments: object) -> list[str]:
        return ["nsenter", f"--net=/run/netns/{address}", str(options.suvi),
                *map(str, arguments), f"--run-dir=run-{address}"]

    def read_statistics() -> list[Any]:
        return [json.loads(run_command(*build_command(address, "stats", "--json")))
                for address in addresses]

    runs: list[subprocess.Popen[bytes]] = []
    try:
        for address in addresses:
            run_command("tc", "-n", address, "qdisc", "add", "dev", "eth0", "root", "tbf",
                        "rate", int(limit_bps), "burst", "16kb", "latency", options.queue_delay)
            run_command(*build_command(address, "up", "fabric.yaml", "--machine", address,
                                       *["--no-wait"] * (address != addresses[-1])))
        start_time = time.time() + 1
        runs = [subprocess.Popen(
            build_command(address, "run", "--flows=flows.csv", f"--output-dir=result-{address}",
                          "--machine", address, "--start-at", start_time),
            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for address in addresses]
        time.sleep(1 + options.duration_s)
        machines = read_statistics()
        elapsed_s = time.time() - start_time
        qdisc = json.loads(run_command("tc", "-n", addresses[0], "-s", "-j", "qdisc", "show", "dev",
                                       "eth0"))[0]
    finally:
        for run in runs:
            run.kill()
            run.wait()
        for address in addresses:
            run_command(*build_command(address, "down"))
            run_command("tc", "-n", address, "qdisc", "delete", "dev", "eth0", "root")
    totals = [machine["totals"] for machine in machines]
    links = [link for machine in machines for link in machine["links"]]
    delivered_count = sum(total["delivered"] for total in totals)
    delivered_bps = 8 * PACKET_SIZE * delivered_count / elapsed_s / len(addresses)
    return [Figure("hosts' IP packets, % of the limit", 100 * delivered_bps / limit_bps,
                   at_least=85),
            Figure("all frames of the first machine, % of the limit",
                   100 * 8 * qdisc["bytes"] / elapsed_s / limit_bps),
            Figure("its mean frame size", qdisc["bytes"] / qdisc["packets"]),
            Figure("resent, % of delivered",
                   100 * sum(total["retransmitted"] for total in totals) / delivered_count),
            Figure("link ends that went down", sum(link["down_transitions"] for link in links)),
            Figure("lost datagrams", sum(link["lost_datagrams"] for link in links))]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--suvi", type=lambda text: Path(text).resolve(), default=DEFAULT_PROGRAM)
    parser.add_argument("--machine-count", type=int, default=3)
    parser.add_argument("--host-mbit", type=int, default=50)
    parser.add_argument("--fraction", type=float, default=0.5, help="limit over offered load")
    parser.add_argument("--queue-delay", default="250ms", help="the network's longest queue")
    parser.add_argument("--probe-period", default="10ms")
    parser.add_argument("--duration-s", type=float, default=10)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--isolated", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not options.isolated:
        os.execvp("unshare",
                  ["unshare", "--net", "--mount", sys.executable, *sys.argv, "--isolated"])
    create_machines(list_addresses(options))
    table = FigureTable()
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        write_inputs(options)
        for _ in range(options.runs):
            table.add_figures(measure(options))
    print(table.format_header(), *table.format_lines(), sep="\n")
    sys.exit(1 if table.count_misses() else 0)


if __name__ == "__main__":
    main()
