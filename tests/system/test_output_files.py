"""No command replaces an input or a result, or takes a file of another run or user."""

import os
import shutil

import pytest

from harness import FIXTURES, run_suvi


@pytest.fixture
def directory(tmp_path):
    return shutil.copytree(FIXTURES, tmp_path / "files")


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def assert_refused(directory, *arguments):
    files = read_files(directory)
    assert "would replace" in run_suvi(*arguments, cwd=directory, expected_status=2).stderr
    assert read_files(directory) == files


def simulate(directory, output_directory, *options):
    (directory / "short.csv").write_text(
        "flow_id,start_s,src_host,dst_host,size_bytes\na,0,0,4,50000\nb,0,1,4,50000\n")
    run_suvi("simulate", "topology.yaml", "--flows=short.csv", "--output-dir", output_directory,
             *options, cwd=directory)


@pytest.mark.parametrize("options", [
    ["-o", "result/flows.csv"], ["-o", "machine-1/../result/evidence.json"],
    ["--summary", "result/summary.json"], ["--summary", "machine-1/summary.json"],
    ["-o", "symbolic"], ["-o", "hard"], ["-o", "new", "--summary", "./new"],
    ["--summary", "result/report.html"]])
def test_report_replaces_no_result_file(directory, options):
    (directory / "symbolic").symlink_to("machine-2/flows.csv")
    os.link(directory / "result/flows.csv", directory / "hard")
    assert_refused(directory, "report", "result", *options)


@pytest.mark.parametrize("name", ["topology.yaml", "flows.csv", "faults.csv"])
@pytest.mark.parametrize("command, output", [
    (["simulate"], "out/evidence.json"), (["compare", "--policies=ecmp"], "out/report.html")])
def test_results_replace_no_input(directory, name, command, output):
    (directory / "out").mkdir()
    (directory / name).rename(directory / output)
    (directory / name).symlink_to(output)
    assert_refused(directory, *command, "topology.yaml", "--flows=flows.csv",
                   "--faults=faults.csv", "--output-dir=out")


def test_result_replaces_an_earlier_result_but_no_flow_file(directory):
    simulate(directory, "result")
    assert_refused(directory, "simulate", "topology.yaml", "--flows=short.csv", "--output-dir=.")


def test_flows_of_another_run_are_refused(directory):
    simulate(directory, "first")
    simulate(directory, "second", "--set=policy=ecmp", "--set=batch_interval=2ms")
    for source, destination in [("second", "first"), ("machine-2", "machine-1")]:
        shutil.copy(directory / source / "flows.csv", directory / destination)
        error = run_suvi("report", directory / destination, expected_status=2).stderr
        assert "another run" in error


def test_sorted_flows_with_other_line_ends_are_of_the_same_run(directory):
    simulate(directory, "first")
    expected = run_suvi("report", directory / "first").stdout
    header, *rows = (directory / "first/flows.csv").read_text().splitlines()
    (directory / "first/flows.csv").write_text("\r\n".join([header, *reversed(rows)]))
    assert run_suvi("report", directory / "first").stdout == expected


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@pytest.mark.parametrize("is_link", [False, True])
def test_run_directory_of_another_user_is_refused(make_fabric, is_link):
    fabric = make_fabric()
    fabric.generate()
    if is_link:
        fabric.run_directory.symlink_to(fabric.directory)
    else:
        fabric.run_directory.mkdir()
    os.lchown(fabric.run_directory, 54321, -1)
    try:
        for arguments in (["up", fabric.topology], ["status"], ["down"]):
            error = fabric.run(*arguments, expected_status=3).stderr
            assert "belongs to uid 54321" in error and "--run-dir" in error
    finally:
        os.lchown(fabric.run_directory, 0, -1)
