"""The manual's procedure for adding a pod and a machine."""

from collections.abc import Callable

from harness import (LOOPBACK_ADDRESSES, Fabric, assert_delivery, create_machines, format_settings,
                     run_suvi)


def test_new_machine_gets_the_new_pod(make_fabric: Callable[[], Fabric]) -> None:
    machines = create_machines(make_fabric, LOOPBACK_ADDRESSES[:2], pods=3)
    for machine, options in zip(machines, (["--no-wait"], [])):
        machine.start("--machine", machine.address, *options)
    added = make_fabric()
    added.generate(machines=",".join(LOOPBACK_ADDRESSES), base_port=machines[0].base_port, pods=4)
    for machine in machines:
        machine.run("apply", added.topology, *format_settings())
    added.run("up", machines[0].run_directory / "applied.yaml", "--machine", LOOPBACK_ADDRESSES[2])
    assert_delivery(added.connect_host(15), machines[0].connect_host(0))


def test_written_topology_keeps_room_for_more_racks() -> None:
    output = run_suvi("generate", "--preset=small", "--network=10.0.0.0/12", "--explicit").stdout
    assert "network: 10.0.0.0/12\n" in output
