"""No client makes `suvi exporter` hold much memory, or keeps it from answering others."""

import contextlib
import gzip
import http.client
import socket
import subprocess
import urllib.parse
from collections.abc import Iterator

import pytest

from harness import Fabric

Address = tuple[str, int]


@pytest.fixture
def address(fabric: Fabric) -> Iterator[Address]:
    with fabric.spawn("exporter", "--port=0", stdout=subprocess.PIPE) as process:
        yield "127.0.0.1", urllib.parse.urlsplit(process.stdout.readline()).port
        process.kill()


def fetch_metrics(address: Address, headers: dict[str, str]) -> tuple[int, bytes]:
    with contextlib.closing(http.client.HTTPConnection(*address, timeout=20)) as connection:
        connection.request("GET", "/metrics", headers=headers)
        response = connection.getresponse()
        return response.status, response.read()


def test_ranges_and_brotli_are_ignored(address: Address) -> None:
    status, page = fetch_metrics(address, {"Range": "bytes=" + ",".join(["0-"] * 2600),
                                           "Accept-Encoding": "br, gzip"})
    assert status == 200
    assert gzip.decompress(page).count(b'suvi_switch_accepted_total{switch="tor-0-0"}') == 1


@pytest.mark.parametrize("start", [
    b"GET /", b"POST /metrics HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n8000000\r\n"])
def test_long_request_is_not_read(address: Address, start: bytes) -> None:
    with socket.create_connection(address, timeout=20) as client, pytest.raises(ConnectionError):
        client.sendall(start + b"a" * (64 << 20))
    assert fetch_metrics(address, {})[0] == 200


def test_unfinished_requests_block_no_scrape(address: Address) -> None:
    with contextlib.ExitStack() as stack:
        for _ in range(100):
            stack.enter_context(socket.create_connection(address, timeout=20)).send(b"G")
        assert fetch_metrics(address, {})[0] == 200
