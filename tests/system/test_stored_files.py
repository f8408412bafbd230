"""Files that earlier releases wrote open whole."""

import json
import shutil

import pytest

from harness import FIXTURES, run_suvi

# `suvi report` derives these by the rules of the running release, so their values may change.
REJUDGED_FIELDS = ("promises.", "promise_details.", "failover.", "balance.", "load.", "slowdown.",
                   "cpu_limited", "switches.whole_flowlet_share")


@pytest.fixture(params=["0.1.0", "0.2.0", "0.3.0", "0.4.0"])
def release_directory(request):
    return FIXTURES.parent / request.param


def flatten_json(value, path=""):
    """Returns the scalars of `value` by their paths, such as `jobs.0.name`."""
    if not isinstance(value, (dict, list)):
        return {path[1:]: value}
    items = value.items() if isinstance(value, dict) else enumerate(value)
    return {name: scalar for key, item in items
            for name, scalar in flatten_json(item, f"{path}.{key}").items()}


@pytest.mark.parametrize("name, expected", [
    ("topology.yaml", "switches 10, racks 4, links 12, hosts 8, machines 1"),
    ("two-machines.yaml", "switches 10, racks 4, links 12, hosts 8, machines 2"),
    ("flows.csv", "flows 24, jobs 3, bytes 16800000"),
    ("faults.csv", "faults 8"),
])
def test_stored_input_file_is_valid(release_directory, name, expected):
    result = run_suvi("validate", name, "--topology=topology.yaml", cwd=release_directory)
    assert expected in result.stdout and not result.stderr


@pytest.mark.parametrize("directories, summary_name", [
    (["result"], "result/summary.json"),
    (["machine-1"], "machine-1/summary.json"),
    (["machine-1", "machine-2"], "merged-summary.json"),
])
def test_stored_result_keeps_every_field_and_figure(release_directory, tmp_path, directories,
                                                    summary_name):
    result = run_suvi("report", *[release_directory / name for name in directories],
                      "--output", tmp_path / "report.html", "--summary", tmp_path / "summary.json")
    stored = flatten_json(json.loads((release_directory / summary_name).read_text()))
    actual = flatten_json(json.loads((tmp_path / "summary.json").read_text()))
    for path, value in stored.items():
        if path.startswith("settings.") and path.removeprefix("settings.") in result.stderr:
            continue  # A warning says that the setting no longer exists.
        assert path in actual
        if path.startswith(REJUDGED_FIELDS):
            assert actual[path] is not None, path
        else:
            assert actual[path] == pytest.approx(value), path
    for promise in ("order", "accounting"):
        assert actual[f"promises.{promise}"] == stored[f"promises.{promise}"]
    assert actual[f"machines.{len(directories) - 1}.cpu_limited"] is False


def test_stored_count_of_exempt_flows_is_read(release_directory, tmp_path):
    directory = shutil.copytree(release_directory / "machine-1", tmp_path / "result")
    path = directory / "evidence.json"
    path.write_text(path.read_text().replace('"excused_flow_count":0', '"excused_flow_count":3'))
    assert "3 flows lost packets" in run_suvi("report", directory).stdout
