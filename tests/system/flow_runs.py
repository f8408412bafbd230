"""Writes flow files, runs them and reads the results."""

import csv
import json

from harness import run_suvi

HEADER = "flow_id,start_s,src_host,dst_host,size_bytes,rate_bps,packet_bytes,job,after\n"


def write_file(fabric, name, text):
    path = fabric.directory / name
    path.write_text(text)
    return path


def generate_flows(fabric, *arguments):
    output = run_suvi("workload", *arguments, "--topology", fabric.topology).stdout
    return write_file(fabric, "input.csv", output)


def read_summary(output_directory):
    return json.loads((output_directory / "summary.json").read_text())


def read_flows(output_directory):
    with open(output_directory / "flows.csv", newline="") as file:
        return {row["flow_id"]: row for row in csv.DictReader(file)}


def run_flows(fabric, flow_path, *options, **keywords):
    """Returns the summary. The result files are in the fabric's directory."""
    fabric.run("run", "--flows", flow_path, "--output-dir", fabric.directory, *options, **keywords)
    return read_summary(fabric.directory)


def assert_clean_delivery(summary):
    assert summary["flows"]["completed"] == summary["flows"]["total"] > 0
    packets = summary["packets"]
    assert packets["sent"] == packets["received"]
    assert [packets[key] for key in ("reordered", "duplicated", "corrupted", "missing")] == [0] * 4
    assert summary["promises"]["order"] == summary["promises"]["accounting"] == "pass"


def spawn_runs(machines, flow_path, start_time, *options):
    """Starts `suvi run` on each machine, with the result files in its directory."""
    return [machine.spawn("run", "--flows", flow_path, "--output-dir", machine.directory,
                          "--machine", machine.address, "--start-at", start_time, *options)
            for machine in machines]
