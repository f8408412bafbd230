"""A result replaces another whole or not at all, and its page does not outlive it."""

import resource
import shutil
import signal
from pathlib import Path

import pytest

from harness import FIXTURES, run_suvi


@pytest.fixture
def directory(tmp_path: Path) -> Path:
    """Has a stored result with its page in `result`, and a short flow file."""
    copy = shutil.copytree(FIXTURES, tmp_path / "files")
    (copy / "short.csv").write_text("flow_id,start_s,src_host,dst_host,size_bytes\na,0,0,4,50000\n")
    run_suvi("report", "result", cwd=copy)
    return copy


def simulate_flows(directory: Path, output_name: str = "result", **keywords: object) -> None:
    run_suvi("simulate", "topology.yaml", "--flows=short.csv", "--output-dir", output_name,
             cwd=directory, **keywords)


def read_entries(directory: Path) -> dict[Path, bytes | None]:
    return {path: path.read_bytes() if path.is_file() else None for path in directory.rglob("*")}


def limit_file_size() -> None:
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (2048, 2048))


def test_failed_write_keeps_the_earlier_result(directory: Path) -> None:
    expected = read_entries(directory)
    simulate_flows(directory, expected_status=3, preexec_fn=limit_file_size)
    assert read_entries(directory) == expected


@pytest.mark.parametrize("options", [[], ["--summary=merged-summary.json"]])
def test_failed_report_keeps_the_earlier_files(directory: Path, options: list[str]) -> None:
    expected = read_entries(directory)
    run_suvi("report", "result", *options, cwd=directory, expected_status=3,
             preexec_fn=limit_file_size)
    assert read_entries(directory) == expected


def test_result_of_a_writer_that_died_after_its_commit_is_whole(directory: Path) -> None:
    simulate_flows(directory, "new")
    expected = run_suvi("report", "new", "-o", "page.html", cwd=directory).stdout
    (directory / "new/flows.csv").rename(directory / "result/flows.csv")
    (directory / "new").rename(directory / "result/.suvi-committed")
    assert run_suvi("report", "result", "-o", "page.html", cwd=directory).stdout == expected
    simulate_flows(directory, expected_status=3, preexec_fn=limit_file_size)
    assert run_suvi("report", "result", "-o", "page.html", cwd=directory).stdout == expected


def test_new_result_removes_the_earlier_page(directory: Path) -> None:
    simulate_flows(directory)
    assert sorted(path.name for path in (directory / "result").iterdir()) == [
        "evidence.json", "flows.csv", "summary.json"]


def test_new_result_keeps_permissions_and_the_page_of_another_program(directory: Path) -> None:
    (directory / "result/report.html").write_text("<title>Notes</title>")
    (directory / "result/flows.csv").chmod(0o600)
    simulate_flows(directory)
    assert (directory / "result/report.html").exists()
    assert (directory / "result/flows.csv").stat().st_mode & 0o777 == 0o600


def test_page_of_the_parent_directory_does_not_outlive_a_result(directory: Path) -> None:
    shutil.copytree(directory / "result", directory / "runs/first")
    run_suvi("report", "runs", cwd=directory)
    simulate_flows(directory, "runs/first")
    assert not (directory / "runs/report.html").exists()


def test_new_result_keeps_a_parent_page_that_does_not_show_it(directory: Path) -> None:
    for name in ("first", "second"):
        shutil.copytree(directory / "result", directory / "runs" / name)
    run_suvi("report", "runs/first", "-o", "runs/report.html", cwd=directory)
    simulate_flows(directory, "runs/second")
    assert (directory / "runs/report.html").exists()
