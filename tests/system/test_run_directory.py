"""A run directory gives other users no control over the fabric or its owner's files."""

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
