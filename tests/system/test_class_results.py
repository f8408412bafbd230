"""Traffic hosts with several classes, and what the results say about them."""

from flow_runs import assert_clean_delivery, read_flows, read_summary, run_flows, write_file
from harness import run_suvi
from test_report import read_run, simulate

# Host 0 has a bulk flow in an incast on host 4, and a training flow to an idle host.
FLOWS = [*(f"bulk-{host},0,{host},4,400000,CS1" for host in (0, 1, 2, 3)),
         "step,0.5,0,6,100000,AF41"]


def test_paused_bulk_class_holds_no_training_flow_of_its_host(tmp_path):
    directory = simulate(tmp_path / "run", FLOWS, columns=",dscp")
    flows, summary = read_flows(directory), read_summary(directory)
    assert_clean_delivery(summary)
    assert float(flows["bulk-0"]["slowdown"]) > 3 and float(flows["step"]["slowdown"]) < 1.1
    assert summary["classes"]["training"]["flows"] == 1
    assert summary["priority_inversions"]["count"] == 0
    run = read_run(directory)
    assert run["distributions"]["Class bulk"]["flow_count"] == 4
    assert list(run["class_loads"]) == ["training", "bulk"]


def test_real_hosts_deliver_every_class_across_a_tor_crash(fabric):
    flows = write_file(fabric, "input.csv", "\n".join(
        ["flow_id,start_s,src_host,dst_host,size_bytes,dscp", *FLOWS, "plain,0,0,5,100000,"]))
    faults = write_file(fabric, "faults.csv",
                        "at_s,action,target,value\n0.1,kill,tor-0-0,\n0.3,restart,tor-0-0,\n")
    run_flows(fabric, flows, "--faults", faults)
    summary = read_summary(fabric.directory)
    assert_clean_delivery(summary)
    assert [entry["completed"] for entry in summary["classes"].values()] == [0, 1, 1, 4]


def test_training_job_beside_storage_stays_above_its_bounds(tmp_path):
    topology = tmp_path / "topology.yaml"
    topology.write_text(run_suvi(
        "generate", "--pods=2", "--tors-per-pod=2", "--aggs-per-pod=2", "--spines-per-plane=1",
        "--hosts-per-rack=2", "--link-rate=10Mbit").stdout)
    rows = run_suvi("workload", "training", "--topology", topology, "--tp=2", "--pp=2", "--ep=2",
                    "--steps=2", "--duration=500ms", "--beside=rpc,checkpoint,rebuild"
                    ).stdout.splitlines()
    directory = simulate(tmp_path / "run", rows[1:], topology=topology,
                         columns=rows[0].partition("size_bytes")[2])
    summary = read_summary(directory)
    assert_clean_delivery(summary)
    assert [job["name"] for job in summary["jobs"]] == [
        "step-0", "step-1", "checkpoint", "rebuild", "rpc"]
    assert all(job["duration_s"] >= job["lower_bound_s"] > 0 for job in summary["jobs"])
    assert all(float(flow["slowdown"]) >= 1 for flow in read_flows(directory).values())
