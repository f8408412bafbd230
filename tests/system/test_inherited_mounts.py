"""Commands whose /proc or /sys/fs/cgroup is not that of their own namespaces."""

import os
import subprocess

import pytest

from harness import SUVI, TIMEOUT_S

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")

# Process 1 sees a cgroup without free memory. The ToR warns when it first needs some.
FULL_CGROUP_SCRIPT = """
mkdir -p /run/netns
for directory in /run/netns /dev/shm /sys/fs/cgroup; do mount -t tmpfs tmpfs $directory; done
(cd /sys/fs/cgroup; ln -s . memory; echo 268435456 | tee memory.max >memory.current)
ip netns add machine
ip -n machine link set lo up
ip netns exec machine "$1" up fabric.yaml
ip netns exec machine "$1" run --flows flows.csv --faults faults.csv --output-dir result &
until grep -q "no memory for more packets" run/fabric/a.log; do sleep 0.05; kill -0 $!; done
"""


def test_tor_keeps_its_memory_limit_under_ip_netns_exec(tmp_path):
    (tmp_path / "fabric.yaml").write_text(
        "defaults: {link_rate: 100Mbit, host_link_rate: 100Mbit}\n"
        "switches: [{name: a, hosts: 1}, {name: b, hosts: 1}]\nlinks: [a:b]\n")
    (tmp_path / "flows.csv").write_text(
        "flow_id,start_s,src_host,dst_host,size_bytes\nbulk,0,0,1,30MB\n")
    (tmp_path / "faults.csv").write_text("at_s,action,target\n0,pause,b\n3,resume,b\n")
    # The end of process 1 ends the fabric.
    subprocess.run(["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", "sh",
                    "-ec", FULL_CGROUP_SCRIPT, "sh", SUVI], cwd=tmp_path, check=True,
                   env=os.environ | {"SUVI_RUN_DIR": str(tmp_path / "run")}, timeout=TIMEOUT_S)


def test_commands_refuse_the_proc_of_a_parent_pid_namespace(make_fabric):
    fabric = make_fabric()
    fabric.generate()
    prefix = ("unshare", "--pid", "--fork", "--kill-child")
    assert "/proc" in fabric.start(prefix=prefix, expected_status=3).stderr
    fabric.start()
    assert "/proc" in fabric.run("status", prefix=prefix, expected_status=3).stderr
