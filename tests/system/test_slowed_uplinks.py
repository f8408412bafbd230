"""A rack offers more than its two slowed uplinks carry, in virtual time."""

import json
import subprocess

from harness import SUVI, TIMEOUT_S

TOPOLOGY = """version: 1
clos: {pods: 2, tors_per_pod: 2, aggs_per_pod: 2, spines_per_plane: 1, hosts_per_rack: 2,
       link_rate: 2Mbit}
settings: {probe_period: 10ms, batch_interval: 1ms}
"""
SLOWED_LINKS = ["tor-1-1:agg-1-0", "tor-1-1:agg-1-1", "agg-0-1:spine-1-0"]


def count_balance_failures(tmp_path, seeds):
    (tmp_path / "topology.yaml").write_text(TOPOLOGY)
    (tmp_path / "input.csv").write_text(
        "flow_id,start_s,src_host,dst_host,size_bytes,rate_bps,packet_bytes\n" + "".join(
            f"{index},{0.002 * index:.3f},{2 + index // 2},{index % 2},96000,128000,400\n"
            for index in range(12)))
    (tmp_path / "faults.csv").write_text("at_s,action,target,value\n" + "".join(
        f"0.5,set-rate,{link},0.2Mbit\n" for link in SLOWED_LINKS))
    failure_count = 0
    for seed in seeds:
        subprocess.run([SUVI, "simulate", "topology.yaml", "--flows=input.csv",
                        "--faults=faults.csv", f"--output-dir={seed}", f"--seed={seed}"],
                       cwd=tmp_path, capture_output=True, timeout=TIMEOUT_S)
        summary = json.loads((tmp_path / f"{seed}/summary.json").read_text())
        failure_count += summary["promises"]["balance"] == "fail"
    return failure_count


def test_balance_holds_on_uplinks_that_are_slowed_tenfold(tmp_path):
    # Without SuviPolicy::AvoidLongQueue, the load alternates in about one seed of 70.
    assert count_balance_failures(tmp_path, [*range(1, 25), *range(98, 200)]) == 0
