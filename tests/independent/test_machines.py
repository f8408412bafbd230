"""The check on several machines, with loopback addresses as the machines."""

import concurrent.futures
import copy
import ipaddress
import json
import os
import subprocess
import time

import pytest

from .checks import Violation
from .fabric import Fabric
from .machine_record import Recorder
from .machine_verdict import check_records
from .test_independent import SHAPE, SUVI

HOST_IPS = [f"198.18.{rack}.{port + 2}" for rack in (0, 2, 4) for port in range(2)]
FAULTS = [{"at_s": 0.5, "action": "kill", "target": "spine-0-0"},
          {"at_s": 0.6, "action": "cut", "target": "agg-0-1:spine-1-0"}]


@pytest.fixture(scope="module", name="original_records")
def record_three_machines(tmp_path_factory):
    directory = tmp_path_factory.mktemp("machines")
    machines = [str(ipaddress.IPv4Address("127.64.0.0") + os.getpid() + (index << 22))
                for index in range(3)]
    topology = directory / "fabric.yaml"
    topology.write_bytes(subprocess.check_output(
        [SUVI, "generate", *SHAPE, "--link-rate", "2Mbit", "--machines", ",".join(machines),
         "--set=probe_period=70ms"]))

    def start_machine(machine):
        subprocess.run([SUVI, "up", topology, "--machine", machine, "--run-dir",
                        directory / machine], check=True, timeout=120)
        return Fabric(SUVI, directory / machine)

    def record_machine(fabric):
        return Recorder(fabric, start_at).record_run(HOST_IPS, 1e6, 2.5, 3, FAULTS)

    try:
        with concurrent.futures.ThreadPoolExecutor(len(machines)) as executor:
            fabrics = list(executor.map(start_machine, machines))
            start_at = time.time() + 1.5
            return json.loads(json.dumps(list(executor.map(record_machine, fabrics))))
    finally:
        for machine in machines:
            subprocess.run([SUVI, "down", "--run-dir", directory / machine], check=True)


@pytest.fixture(name="records")
def copy_records(original_records):
    return copy.deepcopy(original_records)


def find_received_sequences(records):
    return next(sequences for _, _, sequences in records[0]["flows"] if len(sequences) > 1)


def test_fabric_keeps_the_promises(records):
    assert " 0 missing" in check_records(records)


@pytest.mark.parametrize("corrupt_sequences", [
    list.reverse, list.pop, lambda sequences: sequences.append(sequences[-1]),
    lambda sequences: sequences.append(10**6)])
def test_order_fails_on_a_changed_record(records, corrupt_sequences):
    corrupt_sequences(find_received_sequences(records))
    with pytest.raises(Violation, match="^order"):
        check_records(records)


def test_restart_of_a_tor_exempts_no_accepted_packet(records):
    find_received_sequences(records).pop()
    for record in records:
        record["plan"]["faults"] += [{"at_s": 1, "action": action, "target": host["tor"]}
                                     for action in ("kill", "restart")
                                     for host in records[0]["hosts"]]
    with pytest.raises(Violation, match="^(order|accounting)"):
        check_records(records)


def test_accounting_fails_on_an_uncounted_packet(records):
    next(switch for switch in records[0]["switches"] if switch["accepted"])["confirmed"] -= 1
    with pytest.raises(Violation, match="^accounting"):
        check_records(records)


def test_failover_fails_if_a_machine_in_use_is_declared_down(records):
    start_at = records[0]["plan"]["start_at"]
    with pytest.raises(Violation, match="^failover"):
        check_records(records, machine_outages=[(records[1]["machine"], start_at, start_at + 3)])


def test_missing_record_needs_lost_machine(records):
    with pytest.raises(ValueError, match="no record has the hosts"):
        check_records(records[1:])
    assert check_records(records[1:], lost_machine=records[0]["machine"]).startswith("2 machines")
