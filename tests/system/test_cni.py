"""suvi-cni, against sections 2, 3 and 5 of version 1.0.0 of the CNI specification."""

import contextlib
import json
import os
import shutil
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from graph_fabric import apply_graph, start_graph
from harness import SUVI, TIMEOUT_S
from namespace_hosts import REQUIRES_ROOT, add_namespaces, create_namespace, ping, run_ip

PLUGIN = SUVI.with_name("suvi-cni")
BASE_CONFIG = {"cniVersion": "1.0.0", "name": "fabric", "type": "suvi-cni"}


def run_plugin(config, prefix=(), **variables):
    """Returns the exit status and the parsed output. Each keyword is a variable without CNI_."""
    result = subprocess.run(
        [*prefix, PLUGIN], input=config if isinstance(config, str) else json.dumps(config),
        env=os.environ | {f"CNI_{name.upper()}": value for name, value in variables.items()},
        stdout=subprocess.PIPE, text=True, timeout=TIMEOUT_S)
    return result.returncode, json.loads(result.stdout or "null")


class Container:
    """Calls the plugin for `namespace`, whose name is also the container's ID."""

    def __init__(self, fabric, namespace):
        self.namespace = namespace
        self.config = BASE_CONFIG | {"runDirectory": str(fabric.run_directory)}
        self.variables = {"containerid": namespace, "netns": f"/run/netns/{namespace}",
                          "ifname": "net0"}

    def call(self, command, config=None, **keywords):
        return run_plugin(self.config | (config or {}), command=command,
                          **self.variables | keywords)

    def run(self, command, config=None, **keywords):
        status, output = self.call(command, config, **keywords)
        assert status == 0, output
        assert (output is None) == (command != "ADD")
        return output

    def get_error_code(self, command, config=None, **keywords):
        status, output = self.call(command, config, **keywords)
        assert status != 0 and output["msg"] and output["cniVersion"]
        return output["code"]

    def add(self, config=None, **keywords):
        """Returns the address of the new port."""
        return self.run("ADD", config, **keywords)["ips"][-1]["address"].removesuffix("/24")


@pytest.fixture
def make_container():
    with contextlib.ExitStack() as stack:
        yield lambda fabric: Container(fabric, stack.enter_context(create_namespace()))


def list_used_hosts(fabric):
    return [row["host"] for row in fabric.query("netns", "list")["namespaces"]]


@pytest.mark.parametrize("config, version", [("", "1.0.0"), ({"cniVersion": "0.4.0"}, "0.4.0")])
def test_version_repeats_the_version_of_its_input(config, version):
    assert run_plugin(config, command="VERSION") == (0, {
        "cniVersion": version, "supportedVersions": ["0.3.0", "0.3.1", "0.4.0", "1.0.0"]})


@pytest.mark.parametrize("config, variables, code, words", [
    ({"cniVersion": "0.2.0"}, {}, 1, ["0.2.0"]),
    ({"cniVersion": "0.3.1"}, {"command": "CHECK"}, 1, ["CHECK"]),
    ({"ipam": {"type": "dhcp"}}, {}, 2, ["ipam", "dhcp"]),
    ({"host": 5}, {}, 2, ["host", "5"]),
    ({}, {"netns": "/run/netns/suvi-missing"}, 3, ["CNI_NETNS"]),
    ({}, {"command": "GC"}, 4, ["CNI_COMMAND"]),
    ({}, {"containerid": "-a", "ifname": "a/b", "netns": ""}, 4,
     ["CNI_CONTAINERID", "CNI_IFNAME", "CNI_NETNS"]),
    ({}, {"ifname": "a" * 16}, 4, ["CNI_IFNAME"]),
    ({}, {"containerid": "\udcff"}, 4, ["CNI_CONTAINERID"]),
    ({}, {"netns": "/dev/null"}, 4, ["CNI_NETNS"]),
    ({}, {"netns": "/proc/self/ns/net"}, 4, ["CNI_NETNS"]),
    ('{"cniVersion": ', {}, 6, []),
    ("[]", {}, 6, []),
    pytest.param('{"args":' * 100_000, {}, 6, ["levels"], id="deep"),
    ({"name": "a b"}, {}, 7, ["name"]),
    ({"hosts": "0"}, {}, 7, ["hosts"]),
    ({"hosts": []}, {}, 7, ["hosts"]),
    ({"prevResult": {"ips": 1}}, {}, 7, ["ips"]),
    ({}, {"command": "CHECK"}, 7, ["prevResult"]),
])
def test_bad_input_gets_its_error_code(tmp_path, config, variables, code, words):
    if isinstance(config, dict):
        config = BASE_CONFIG | {"runDirectory": str(tmp_path)} | config
    status, output = run_plugin(config, **{"command": "ADD", "containerid": "a", "ifname": "eth0",
                                           "netns": "/run/netns/a"} | variables)
    assert status != 0 and output["code"] == code
    assert all(word in output["msg"] for word in words), output


@REQUIRES_ROOT
@pytest.mark.parametrize("version", ["0.4.0", "1.0.0"])
def test_container_is_added_checked_and_deleted(fabric, make_container, version):
    container = make_container(fabric)
    earlier = {"interfaces": [{"name": "other"}], "ips": [{"address": "192.0.2.2/24"}]}
    container.config |= {"cniVersion": version, "dns": {"domain": "test"}, "ipam": {}}
    result = container.run("ADD", {"prevResult": earlier})
    mac = run_ip(container.namespace, "link show net0").split("link/ether ")[1][:17]
    assert result == {
        "cniVersion": version, "dns": {"domain": "test"},
        "interfaces": [{"name": "other"},
                       {"name": "net0", "mac": mac, "sandbox": container.variables["netns"]}],
        "ips": [{"address": "192.0.2.2/24"},
                {"address": "198.18.0.2/24", "gateway": "198.18.0.1", "interface": 1}
                | ({"version": "4"} if version == "0.4.0" else {})],
        "routes": [{"dst": "0.0.0.0/0", "gw": "198.18.0.1"}]}
    add_namespaces(fabric, 7)
    ping(fabric, 7, "198.18.0.2")
    container.run("CHECK", {"prevResult": result})
    assert container.get_error_code("ADD") == 100
    container.run("DEL", {"name": "other-network"})
    assert list_used_hosts(fabric) == [0, 7]
    for netns in ("", container.variables["netns"]):
        container.run("DEL", netns=netns)
        assert list_used_hosts(fabric) == [7]
    assert "net0" not in run_ip(container.namespace, "link show")
    assert container.get_error_code("CHECK", {"prevResult": result}) == 101
    fabric.stop()
    container.run("DEL")
    assert container.get_error_code("ADD") == 11


@REQUIRES_ROOT
@pytest.mark.skipif(not shutil.which("cnitool"), reason="needs cnitool, of conda-forge's cni")
def test_cnitool_attaches_a_namespace(fabric, make_container, tmp_path):
    container = make_container(fabric)
    (tmp_path / "fabric.conflist").write_text(json.dumps(
        BASE_CONFIG | {"plugins": [container.config]}))
    environment = os.environ | {"NETCONFPATH": str(tmp_path), "CNI_PATH": str(PLUGIN.parent)}
    for command, hosts in (("add", [0]), ("check", [0]), ("del", [])):
        subprocess.run(["cnitool", command, "fabric", container.variables["netns"]],
                       env=environment, check=True, timeout=TIMEOUT_S)
        assert list_used_hosts(fabric) == hosts


@REQUIRES_ROOT
def test_container_gets_both_address_families(start_fabric, make_container):
    fabric = start_fabric(network6="fd00:5::/48")
    container = make_container(fabric)
    container.config |= {"cniVersion": "0.4.0"}
    result = container.run("ADD", args="IP=fd00:5:0:101::2")
    assert result["ips"] == [
        {"address": "198.18.1.3/24", "gateway": "198.18.1.1", "interface": 0, "version": "4"},
        {"address": "fd00:5:0:101::2/64", "gateway": "fd00:5:0:101::1", "interface": 0,
         "version": "6"}]
    assert result["routes"][1] == {"dst": "::/0", "gw": "fd00:5:0:101::1"}
    add_namespaces(fabric, 7)
    ping(fabric, 7, "fd00:5:0:101::2")
    container.run("CHECK", {"prevResult": result})
    run_ip(container.namespace, "address delete fd00:5:0:101::2/64 dev net0")
    assert container.get_error_code("CHECK", {"prevResult": result}) == 101


@REQUIRES_ROOT
def test_check_finds_each_missing_resource(fabric, make_container):
    container = make_container(fabric)
    for change in ("link set net0 down", "address flush dev net0", "link delete net0",
                   "link set net0 address 02:00:00:00:00:01", "route delete default"):
        result = container.run("ADD")
        run_ip(container.namespace, change)
        assert container.get_error_code("CHECK", {"prevResult": result}) == 101, change
        if change != "route delete default":
            container.run("DEL")
    # A later plugin has removed the route.
    container.run("CHECK", {"prevResult": result | {"routes": []}})
    fabric.run("fault", "kill", "tor-0-0")
    container.run("CHECK", {"prevResult": result | {"routes": []}})


@REQUIRES_ROOT
def test_port_is_the_named_one_or_a_free_one(fabric, make_container):
    fabric.connect_host(0)
    add_namespaces(fabric, 1)
    fabric.run("fault", "kill", "tor-0-1")
    assert make_container(fabric).add() == "198.18.2.2"
    assert make_container(fabric).add(args="IgnoreUnknown=1;SUVI_HOST=host-7") == "198.18.3.3"
    assert make_container(fabric).add({"runtimeConfig": {"ips": ["198.18.3.2/24"]}}) == "198.18.3.2"
    container = make_container(fabric)
    assert container.get_error_code("ADD", {"hosts": [0, 1, 7]}) == 11
    assert container.get_error_code("ADD", {"hosts": [5]}, args="IP=198.18.0.2") == 7
    assert container.get_error_code("ADD", args="SUVI_HOST=8") == 7
    assert container.add({"hosts": [0, "198.18.2.3"]}) == "198.18.2.3"


@REQUIRES_ROOT
def test_further_interfaces_are_the_rails_of_one_server(start_fabric, make_container):
    fabric = start_fabric(rails=2)
    containers = [make_container(fabric) for _ in range(2)]
    addresses = [container.add(ifname=name) for name in ("net0", "net1")
                 for container in containers]
    assert addresses == ["198.18.0.2", "198.18.0.3", "198.18.1.2", "198.18.1.3"]
    for address in addresses[1::2]:
        ping(fabric, 0, address)


@REQUIRES_ROOT
def test_concurrent_calls_use_each_port_once(fabric, make_container):
    containers = [make_container(fabric) for _ in range(10)]
    with ThreadPoolExecutor(2 * len(containers)) as executor:
        outputs = [output for _, output in executor.map(lambda item: item.call("ADD"), containers)]
        assert [output["code"] for output in outputs if "code" in output] == [11, 11]
        assert len({output["ips"][0]["address"] for output in outputs if "ips" in output}) == 8
        fabric.run("ping", "--timeout=30s")
        list(executor.map(lambda item: item.run("DEL"), 2 * containers))
    assert list_used_hosts(fabric) == []


@REQUIRES_ROOT
def test_port_of_a_container_that_ended_without_del_is_reused(fabric, make_container):
    with create_namespace() as namespace:
        ended = Container(fabric, namespace)
        ended.add({"hosts": [3]})
    container = make_container(fabric)
    result = container.run("ADD", {"hosts": [3]})
    ended.run("DEL")
    container.run("CHECK", {"prevResult": result})


@REQUIRES_ROOT
@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
@pytest.mark.parametrize("command, system_call", [
    ("ADD", "rename"), ("ADD", "wait4"), ("ADD", "connect"),
    ("DEL", "rename"), ("DEL", "connect"), ("DEL", "umount2"), ("DEL", "unlink")])
def test_killed_call_leaks_no_port(fabric, make_container, command, system_call):
    """The plugin is killed at each of these system calls in turn."""
    container = make_container(fabric)
    container.config["hosts"] = [0]
    for call_number in range(1, 100):
        if command == "DEL":
            container.add()
        status, _ = container.call(command, prefix=[
            "strace", "-o/dev/null", "-ELSAN_OPTIONS=detect_leaks=0",
            f"-einject={system_call}:signal=KILL:when={call_number}"])
        container.run("DEL")
        assert list_used_hosts(fabric) == []
        assert "net0" not in run_ip(container.namespace, "link show")
        assert not Path(f"/run/netns/suvi{fabric.base_port}-h0").exists()
        if status == 0:
            break
    assert status == 0 and call_number > 1
    fabric.connect_host(0)


@REQUIRES_ROOT
@pytest.mark.parametrize("is_mounted_by_runtime", [False, True])
def test_runtime_in_a_slave_mount_namespace_gets_a_working_port(fabric, make_container,
                                                                is_mounted_by_runtime):
    add_namespaces(fabric, 7)
    container = make_container(fabric)
    with subprocess.Popen(["unshare", "--mount", "--propagation=slave", "sh", "-c", "echo; cat"],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as runtime:
        runtime.stdout.readline()
        prefix = ["nsenter", f"--target={runtime.pid}", "--mount"]
        if is_mounted_by_runtime:
            path = fabric.directory / "netns"
            path.touch()
            subprocess.run([*prefix, "unshare", f"--net={path}", "true"], check=True)
            container.variables["netns"] = str(path)
        # The plugin's parent stays in the runtime's mount namespace.
        with subprocess.Popen([*prefix, "sh", "-c", f'echo "$0" | {PLUGIN}; echo $?; cat',
                               json.dumps(container.config)], text=True, stdin=subprocess.PIPE,
                              stdout=subprocess.PIPE, env=os.environ | {"CNI_COMMAND": "ADD"} | {
                                  f"CNI_{name.upper()}": value
                                  for name, value in container.variables.items()}) as parent:
            assert next(line for line in parent.stdout if line[0].isdigit()) == "0\n"
            # The ToR checks once a second whether the namespace has ended.
            time.sleep(2.5)
            ping(fabric, 7, "198.18.0.2")
        container.run("DEL", prefix=prefix)
        assert "net0" not in subprocess.check_output(
            [*prefix, "nsenter", f"--net={container.variables['netns']}", "ip", "link"], text=True)
    assert list_used_hosts(fabric) == [7] and not os.path.exists(
        f"/run/netns/suvi{fabric.base_port}-h0")


@REQUIRES_ROOT
def test_container_gets_the_requested_address_or_none(start_fabric, make_container):
    container = make_container(start_fabric(network6="fd00:5::/48"))
    assert container.get_error_code("ADD", {"runtimeConfig": {"ips": ["fd00:5:0:1::77/64"]}}) == 7
    assert container.get_error_code("ADD", args="IP=198.18.0.3,fd00:5:0:1::77") == 7
    result = container.run("ADD", {"args": {"cni": {"ips": ["198.18.1.3"]}}})
    assert result["ips"][0]["address"] == "198.18.1.3/24"


@REQUIRES_ROOT
def test_routes_that_a_later_plugin_moves_to_another_table_stay_there(make_fabric, make_container):
    fabric = start_graph(make_fabric())
    container = make_container(fabric)
    result = container.run("ADD")
    # As the plugin sbr does.
    routes = sorted(run_ip(container.namespace, "route").splitlines(), key=lambda row: "via" in row)
    run_ip(container.namespace, "rule add from 198.18.0.2 table 100",
           *(f"route add {route} table 100" for route in routes), "route flush table main")
    container.run("CHECK", {"prevResult": result})
    assert "warning" not in apply_graph(
        fabric, hosts=[{"host": 1, "prefixes": ["10.1.0.0/16"]}]).stderr
    assert "10.1.0.0/16" in run_ip(container.namespace, "route show table 100")
    assert run_ip(container.namespace, "route") == ""


@REQUIRES_ROOT
def test_port_with_only_a_class_connection_is_not_free(fabric, make_container):
    with socket.socket(socket.AF_UNIX) as connection:
        connection.bind(f"\0{os.getpid()}-suvi-class=bulk")
        connection.connect(fabric.query("status")["hosts"][0]["socket"])
        assert make_container(fabric).add() == "198.18.0.3"
