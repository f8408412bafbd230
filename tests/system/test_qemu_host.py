"""A QEMU guest on a stream port. The guest is the network card's own iPXE boot ROM."""

import os
import select
import shutil
import struct
import subprocess
import time

import pytest

from harness import TIMEOUT_S

CONTROL_B = b"\x02"
PROMPT = b"iPXE> "
TFTP_PORT = 69


def wait_for_output(qemu, expected, key=b""):
    """Reads the console up to `expected`, and presses `key` after each piece of output."""
    output = b""
    deadline = time.monotonic() + TIMEOUT_S
    while expected not in output:
        assert select.select([qemu.stdout], [], [], max(deadline - time.monotonic(), 0))[0], output
        data = os.read(qemu.stdout.fileno(), 4096)
        assert data, output
        output += data
        if key and b"Press Ctrl-B for the iPXE command line" in output:
            qemu.stdin.write(key)
            output = b""


def type_command(qemu, command):
    """Waits for each character's echo: a busy guest stops reading a line that is typed at once."""
    for character in command:
        qemu.stdin.write(character.encode())
        wait_for_output(qemu, character.encode())
    qemu.stdin.write(b"\r")


@pytest.mark.skipif(not shutil.which("qemu-system-x86_64"), reason="needs QEMU")
@pytest.mark.parametrize("kill_count", [0, 12])
def test_guest_fetches_a_file_from_another_pod(fabric, kill_count):
    """Its ToR is killed in each round trip but the last. Without kills, it uses DHCP."""
    guest = fabric.query("status")["hosts"][0]
    server = fabric.connect_host(7)
    with subprocess.Popen(
            ["qemu-system-x86_64", "-nographic", "-monitor", "none", "-boot", "n",
             "-netdev", f"stream,id=port,server=off,addr.type=unix,addr.path={guest['socket']}",
             "-device", "virtio-net-pci,netdev=port"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as qemu:
        try:
            wait_for_output(qemu, PROMPT, CONTROL_B)
            for command in ("dhcp",) if kill_count == 0 else (
                    f"set net0/ip {guest['ip']}", "set net0/netmask 255.255.255.0",
                    f"set net0/gateway {guest['gateway_ip']}", "ifopen"):
                type_command(qemu, command)
                wait_for_output(qemu, PROMPT)
            type_command(qemu, f"imgfetch tftp://{server.ip}/hello")

            while (request := server.receive_frame())[12:14] != b"\x08\x00":
                pass
            assert request[42:44] == b"\x00\x01" and b"hello\0" in request
            previous_reply = request[42:]
            for block in range(1, kill_count + 2):
                is_last = block > kill_count
                server.send_udp(guest["ip"], struct.pack("!HH", 3, block) + bytes(512 - is_last),
                                source_port=TFTP_PORT,
                                destination_port=int.from_bytes(request[34:36], "big"))
                if not is_last:
                    fabric.run("fault", "restart", guest["switch"])
                # The guest repeats its last packet after a timeout.
                while (reply := server.receive_udp()) == previous_reply:
                    pass
                assert reply == struct.pack("!HH", 4, block)
                previous_reply = reply
        finally:
            qemu.kill()
