"""A run directory gives only its owner control over the fabric and the owner's files."""

import pytest

from harness import format_settings, start_two_machines


@pytest.mark.parametrize("mode", [0o775, 0o757, 0o1777])
def test_up_refuses_a_run_directory_that_others_can_write(make_fabric, mode):
    fabric = make_fabric()
    fabric.generate()
    fabric.run_directory.mkdir()
    fabric.run_directory.chmod(mode)
    assert "chmod go-w" in fabric.start(expected_status=3).stderr
    assert not list(fabric.run_directory.iterdir())


def test_apply_follows_no_link_in_the_run_directory(make_fabric, tmp_path):
    machine, _ = start_two_machines(make_fabric)
    private_file = tmp_path / "private"
    private_file.write_text("private")
    applied_file = machine.run_directory / "applied.yaml"
    applied_file.symlink_to(private_file)
    machine.run("apply", machine.topology, *format_settings())
    assert private_file.read_text() == "private"
    assert "tor-0-0" in applied_file.read_text()


def test_apply_changes_nothing_if_it_cannot_write_the_applied_file(make_fabric):
    machine, _ = start_two_machines(make_fabric)
    machine.run("apply", machine.topology, *format_settings())
    applied_file = machine.run_directory / "applied.yaml"
    text, pid = applied_file.read_text(), machine.get_switch("tor-0-0")["pid"]
    # Unlike a full file system, this needs no root.
    applied_file.with_suffix(".yaml.partial").mkdir()
    result = machine.run("apply", machine.topology, *format_settings({"hold_timeout": "9s"}),
                         expected_status=3)
    assert "cannot write" in result.stderr
    assert (applied_file.read_text(), machine.get_switch("tor-0-0")["pid"]) == (text, pid)


def test_commands_that_changed_the_fabric_succeed_without_usable_output(fabric):
    prefix = ("sh", "-c", 'exec "$@" >/dev/full', "sh")
    apply = ("apply", fabric.topology, *format_settings())
    fabric.run(*apply, "--dry-run", prefix=prefix, expected_status=3)
    for command in (apply, ("restart", "tor-0-0"), ("down",)):
        assert "standard output" in fabric.run(*command, prefix=prefix).stderr
