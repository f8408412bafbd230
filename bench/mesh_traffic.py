"""Uneven all-to-some traffic, and its run on the outside client in bench/mesh_client."""

import collections
import itertools
import json
import math
import random
import resource
import subprocess
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from experiment import DEFAULT_PROGRAM, FlowRow
from outside_client import HostEntry

DEFAULT_CLIENT = DEFAULT_PROGRAM.with_name("mesh-client")
FLOWS_PER_HOST = 12
FRAME_OVERHEAD = 14 + 20 + 8
BIN_S = 0.05


def generate_mesh_flows(host_count: int, host_rate_bps: float, load: float, duration_s: float,
                        seed: int, payload_size: int = 1400) -> list[FlowRow]:
    """Return 12 permutations of paced flows, whose rates are as 1, 1/2, ... 1/12."""
    generator = random.Random(seed)
    weights = [1 / rank for rank in range(1, FLOWS_PER_HOST + 1)]
    frames_per_s = load * host_rate_bps / 8 / (payload_size + FRAME_OVERHEAD)
    flows: list[FlowRow] = []
    for weight in weights:
        interval_s = sum(weights) / weight / frames_per_s
        for source, destination in enumerate(generator.sample(range(host_count), host_count)):
            if source != destination:
                flows.append(dict(flow_id=len(flows), src_host=source, dst_host=destination,
                                  start_s=round(generator.uniform(0, interval_s), 6),
                                  size_bytes=payload_size * math.ceil(duration_s / interval_s),
                                  rate_bps=round(8 * payload_size / interval_s),
                                  packet_bytes=payload_size))
    return flows


@dataclass
class GroupRecord:
    """What the receivers saw of some flows. A delay counts from the packet's due time."""

    expected_count: int = 0
    received_count: int = 0
    misordered_count: int = 0
    # Entry N counts the delays of at most 1.02^N microseconds.
    delay_counts: list[int] = field(default_factory=list)
    # Both are indexed by the arrival time in units of BIN_S.
    bin_packet_counts: list[int] = field(default_factory=list)
    bin_max_delays_s: list[float] = field(default_factory=list)

    def __add__(self, other: "GroupRecord") -> "GroupRecord":
        def combine_lists(name: str, combine: Callable[..., Any]) -> list[Any]:
            return list(map(combine, itertools.zip_longest(getattr(self, name),
                                                           getattr(other, name), fillvalue=0)))
        return GroupRecord(self.expected_count + other.expected_count,
                           self.received_count + other.received_count,
                           self.misordered_count + other.misordered_count,
                           combine_lists("delay_counts", sum),
                           combine_lists("bin_packet_counts", sum),
                           combine_lists("bin_max_delays_s", max))

    @property
    def lost_count(self) -> int:
        return self.expected_count - self.received_count

    @property
    def max_delay_s(self) -> float:
        return max(self.bin_max_delays_s, default=math.nan)

    def get_delay_quantile(self, fraction: float) -> float:
        """Return seconds, up to 2% too high."""
        return next((1e-6 * 1.02**index
                     for index, count in enumerate(itertools.accumulate(self.delay_counts))
                     if count >= fraction * self.received_count), math.nan)


@dataclass
class MeshRecord:
    groups: Mapping[int, GroupRecord]
    damaged_count: int
    # The client's own longest stall, which is part of the delays.
    max_poll_interval_s: float
    # The stream connections that the fabric has closed.
    disconnect_count: int = 0


def run_mesh_client(hosts: Sequence[HostEntry], addresses: Sequence[str], flows: Sequence[FlowRow],
                    start_unix_s: float, get_group: Callable[[FlowRow], int] = lambda flow: 0,
                    thread_count: int = 1, poll_interval_s: float = 0.001,
                    idle_timeout_s: float = 8, client: Path = DEFAULT_CLIENT) -> MeshRecord:
    """Run the ends of `flows` that are among this machine's `hosts`.

    `addresses` has every host of the fabric. A host with the key `namespace_path` is a TAP host.
    Every machine passes the same flows, and the same instant on its own clock.
    """
    plan = dict(hosts=hosts, start_unix_s=start_unix_s, thread_count=thread_count, bin_s=BIN_S,
                poll_interval_s=poll_interval_s, idle_timeout_s=idle_timeout_s,
                payload_size=flows[0]["packet_bytes"],
                flows=[(flow["src_host"], flow["dst_host"], addresses[flow["dst_host"]],
                        flow["start_s"], 8 * flow["packet_bytes"] / flow["rate_bps"],
                        flow["size_bytes"] // flow["packet_bytes"], get_group(flow))
                       for flow in flows])
    file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    workers = json.loads(subprocess.check_output([client], input=json.dumps(plan), text=True))
    groups: dict[int, GroupRecord] = collections.defaultdict(GroupRecord)
    for worker in workers:
        for group, record in worker["groups"]:
            groups[group] += GroupRecord(**record)
    return MeshRecord(groups, sum(worker["damaged_count"] for worker in workers),
                      max(worker["max_poll_interval_s"] for worker in workers),
                      sum(worker["disconnect_count"] for worker in workers))
