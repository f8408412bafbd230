"""Small fabrics that a test describes switch by switch, and changes with `suvi apply`."""

import contextlib
import fcntl
import json
import os
import socket
import struct
import subprocess
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any

from harness import DEFAULT_SETTINGS, LOOPBACK_ADDRESSES, TIMEOUT_S, Fabric, wait_until
from installation import install_programs, install_switch_script

# The host count of each switch.
SWITCHES = {"tor-0": 1, "tor-1": 1, "agg-0": 0, "agg-1": 0}
LINKS = ["tor-0:agg-0", "tor-0:agg-1", "tor-1:agg-0", "tor-1:agg-1"]
THREE_RACKS = {"switches": SWITCHES | {"tor-2": 1}, "links": [*LINKS, "tor-2:agg-0", "tor-2:agg-1"]}
# No switch takes this in its running process.
RESTART_SETTINGS = {"hold_timeout": "50s"}
# No stall of the machine makes a ToR give packets up.
SETTINGS = DEFAULT_SETTINGS | {"hold_timeout": "60s"}


def write_graph(fabric: Fabric, switches: Mapping[str, int] = SWITCHES,
                links: Sequence[object] = LINKS, machines: Mapping[str, str] | None = None,
                settings: Mapping[str, str] | None = None,
                port_offsets: Mapping[str, int] | None = None, **sections: object) -> None:
    """Writes the topology file. `machines` has the address of each switch that is not local, and
    `port_offsets` the distance of each switch's UDP port from base_port."""
    fabric.topology.write_text(json.dumps({
        "base_port": fabric.base_port, "defaults": {"link_rate": "10Mbit"},
        "settings": {**SETTINGS, **(settings or {})}, "links": links,
        "switches": [{"name": name, "machine": (machines or {}).get(name, fabric.address)}
                     | ({"hosts": host_count} if host_count else {})
                     | ({"port": fabric.base_port + port_offsets[name]} if port_offsets else {})
                     for name, host_count in switches.items()], **sections}))


def start_graph(fabric: Fabric, *options: str, **graph: Any) -> Fabric:
    write_graph(fabric, **graph)
    fabric.run("up", fabric.topology, *options)
    return fabric


def start_graph_on_two_machines(make_fabric: Callable[[], Fabric], *first_names: str,
                                **sections: Any) -> tuple[Fabric, Fabric, dict[str, Any]]:
    """Starts THREE_RACKS, with `first_names` on the first machine. Also returns the graph."""
    first, second = make_fabric(), make_fabric()
    second.address, second.base_port = LOOPBACK_ADDRESSES[1], first.base_port
    machines = (dict.fromkeys(THREE_RACKS["switches"], second.address)
                | dict.fromkeys(first_names, first.address))
    graph: dict[str, Any] = {**THREE_RACKS, "machines": machines}
    start_graph(first, "--machine", first.address, "--no-wait", **sections, **graph)
    start_graph(second, "--machine", second.address, **sections, **graph)
    return first, second, graph


def start_installed_graph(fabric: Fabric, *options: str, **graph: Any) -> tuple[Fabric, Path]:
    """Also returns the copy of suvi that has started `fabric`."""
    write_graph(fabric, **graph)
    suvi = install_programs(fabric.directory)
    subprocess.run([suvi, "up", fabric.topology, *options], check=True, env=fabric.environment,
                   timeout=TIMEOUT_S)
    return fabric, suvi


def delay_successor(suvi: Path, name: str = "tor-0") -> Path:
    """Makes the successor of `name` write its pid to the returned file and await its removal."""
    install_switch_script(suvi, f"""
if [ "$2 $3" = "{name} --take-over" ]; then
  echo $$ >"$0.new" && mv "$0.new" "$0.pid"
  while [ -e "$0.pid" ]; do sleep 0.02; done
fi
exec "$0.real" "$@"
""")
    return suvi.with_name("suvi-switch.pid")


def delay_reconfiguration(fabric: Fabric, name: str = "tor-0") -> Path:
    """The same for the next successor that `apply` starts, which runs no installed script.

    Its configuration file is a FIFO, which yields the content once the returned file is removed.
    """
    directory = Path(fabric.query("status")["directory"])
    path, pid_path = directory / f"{name}.next", fabric.directory / f"{name}.pid"
    path.unlink(missing_ok=True)
    os.mkfifo(path)

    def relay_configuration() -> None:
        text = path.read_text()
        with contextlib.suppress(BrokenPipeError), path.open("w") as fifo:
            path.unlink()
            path.write_text(text)
            with (directory / f"{name}.lock").open() as lock:
                holder = fcntl.fcntl(lock, fcntl.F_GETLK,
                                     struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_SET, 1, 1, 0))
            pid_path.with_suffix(".new").write_text(str(struct.unpack("hhqqi4x", holder)[4]))
            pid_path.with_suffix(".new").rename(pid_path)
            while pid_path.exists():
                time.sleep(0.02)
            fifo.write(text)

    threading.Thread(target=relay_configuration, daemon=True).start()
    return pid_path


def get_launcher_pid(fabric: Fabric) -> int:
    path = Path(fabric.query("status")["directory"], "launcher.sock")
    wait_until(path.exists)
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(str(path))
        credentials = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12)
    return struct.unpack("3i", credentials)[0]


def read_pid(path: Path) -> int:
    wait_until(path.exists)
    return int(path.read_text())


def wait_for_line(process: subprocess.Popen[str], text: str) -> None:
    assert process.stdout and any(text in line for line in process.stdout)


def apply_graph(fabric: Fabric, *options: str, expected_status: int | None = 0,
                **graph: Any) -> subprocess.CompletedProcess[str]:
    write_graph(fabric, **graph)
    return fabric.run("apply", fabric.topology, *options, expected_status=expected_status)


def spawn_apply(fabric: Fabric, *options: str, **graph: Any) -> subprocess.Popen[str]:
    """Both output streams of the result are in its `stdout`."""
    write_graph(fabric, **graph)
    return fabric.spawn("apply", fabric.topology, *options, stdout=subprocess.PIPE,
                        stderr=subprocess.STDOUT)
