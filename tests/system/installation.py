"""Copies of the programs, which a test may replace while a fabric runs them."""

import shutil
import subprocess

from harness import SUVI, TIMEOUT_S, format_settings


def install_programs(directory):
    """Copies suvi and suvi-switch into `directory`, and returns the path of the first."""
    directory.mkdir(exist_ok=True)
    shutil.copy(SUVI.with_name("suvi-switch"), directory)
    return directory / shutil.copy(SUVI, directory)


def install_switch_script(suvi, script):
    """Replaces suvi-switch as a package manager does, and keeps it as suvi-switch.real."""
    path = suvi.with_name("suvi-switch")
    path.rename(path.with_suffix(".real"))
    path.write_text(f"#!/bin/sh\n{script}\n")
    path.chmod(0o755)


def restore_switch_program(suvi):
    suvi.with_name("suvi-switch.real").rename(suvi.with_name("suvi-switch"))


def start_installed_fabric(make_fabric, settings=None, **shape):
    """Returns a running Fabric, and the copy of suvi that started it."""
    fabric = make_fabric()
    fabric.generate(**shape)
    suvi = install_programs(fabric.directory)
    subprocess.run([suvi, "up", fabric.topology, *format_settings(settings)], check=True,
                   env=fabric.environment, timeout=TIMEOUT_S)
    return fabric, suvi
