"""Command-line arguments arrive unchanged."""

import shutil

import pytest

from harness import FIXTURES, run_suvi
from namespace_hosts import REQUIRES_ROOT


@REQUIRES_ROOT
def test_netns_exec_passes_every_argument_unchanged(fabric):
    arguments = ["[1,2]", "[]", "[[a]]", "", "a b", "a,b", "++", "%%", "{}", "--", "--name=", "-h",
                 "--run-dir", "list", "'a'", '"a"', "a\nb", "\u00e9"]
    fabric.run("netns", "add", 0)
    for separator in ([], ["--"]):
        result = fabric.run("netns", "exec", 0, *separator, "printf", "<%s>", *arguments)
        assert result.stdout == "".join(f"<{argument}>" for argument in arguments)


@pytest.mark.parametrize("name", ["[a,b]", "++", "{}", "a b"])
def test_path_is_not_parser_syntax(tmp_path, name):
    shutil.copytree(FIXTURES / "result", tmp_path / name)
    run_suvi("report", name, "--output", "[page]", cwd=tmp_path)
    assert (tmp_path / "[page]").exists()


@pytest.mark.parametrize("option", [["--topology", ""], ["--topology="]])
def test_empty_option_value_is_refused(option):
    result = run_suvi("validate", *option, FIXTURES / "flows.csv", expected_status=2)
    assert "--topology: the value is empty" in result.stderr
