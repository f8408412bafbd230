"""No part of an input file is silently left out."""

import textwrap
from pathlib import Path

import pytest

from harness import FIXTURES, run_suvi

GRAPH = "switches: [{name: a, hosts: 1}, {name: b, hosts: 1}]\nlinks: ['a:b']\n"
SETTINGS = "settings: {hold_timeout: 60s}\n"


@pytest.mark.parametrize("name, text, expected", [
    ("t.yaml", textwrap.indent(GRAPH, "  ") + SETTINGS, "t.yaml:3: expected one YAML document"),
    ("t.yaml", "{links: []}\n" + SETTINGS, "t.yaml:2: expected one YAML document"),
    ("t.yaml", "{links: []}\n,\n" + SETTINGS, "t.yaml:2: expected one YAML document"),
    ("f.csv", "Title\n0.2,kill,a\nat_s,action,target\n", "f.csv:2: this row is above the header"),
    ("f.csv", "a,0,0,1,1\nflow_id,start_s,src_host,dst_host,size_bytes\nz,0,0,1,1\n",
     "f.csv:1: this row is above the header")])
def test_misplaced_content_is_refused(tmp_path: Path, name: str, text: str, expected: str) -> None:
    (tmp_path / name).write_text(text)
    assert expected in run_suvi("validate", name, cwd=tmp_path, expected_status=2).stderr


@pytest.mark.parametrize("name, prefix, suffix", [
    ("topology.yaml", "---\n", "...\n"), ("topology.yaml", "", "---\n"),
    ("faults.csv", "Faults, run 3, 2024\n#1,kill,a\n", ""),
    ("flows.csv", "0,Flows,of,run,3,,,title,1\n", "")])
def test_title_rows_and_markers_change_nothing(tmp_path: Path, name: str, prefix: str,
                                               suffix: str) -> None:
    (tmp_path / name).write_text(prefix + (FIXTURES / name).read_text() + suffix)
    expected = run_suvi("validate", name, cwd=FIXTURES).stdout
    assert run_suvi("validate", name, cwd=tmp_path).stdout == expected
