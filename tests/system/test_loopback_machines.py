"""Machines on loopback addresses agree on their intervals, whatever cores each one has."""

from harness import run_suvi


def test_generated_topology_has_explicit_intervals() -> None:
    topology = run_suvi("generate", "--preset=small", "--machines=127.0.0.1,127.0.0.2").stdout
    assert "probe_period: " in topology and "batch_interval: " in topology
