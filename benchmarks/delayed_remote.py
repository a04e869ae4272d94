"""A git server on the loopback interface that delays its traffic like a distant one, and counts connections."""

import os
import queue
import re
import socket
import subprocess
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

REQUEST = re.compile(rb"git-(upload-pack|receive-pack) ([^\0]+)")


def start_daemon(target: Callable[..., object], *arguments: object) -> None:
    threading.Thread(target=target, args=arguments, daemon=True).start()


def copy_delayed(
    read: Callable[[], bytes], write: Callable[[bytes], object], delay_s: float
) -> None:
    """Writes each chunk `delay_s` after it was read, until the end of the input."""
    chunks: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()

    def read_chunks() -> None:
        with suppress(OSError):
            while chunk := read():
                chunks.put((time.monotonic() + delay_s, chunk))
        chunks.put((0, b""))

    start_daemon(read_chunks)
    with suppress(OSError):
        for due_at, chunk in iter(chunks.get, (0, b"")):
            time.sleep(max(0, due_at - time.monotonic()))
            write(chunk)


class DelayedRemote:
    """Serves `repository` with the protocol of gitprotocol-pack(5)."""

    def __init__(self, repository: Path, round_trip_s: float):
        self.repository = repository
        self.round_trip_s = round_trip_s
        self.connection_count = 0
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"git://127.0.0.1:{self.listener.getsockname()[1]}/{repository.name}"
        start_daemon(self.accept_connections)

    def accept_connections(self) -> None:
        while True:
            connection, _ = self.listener.accept()
            self.connection_count += 1
            start_daemon(self.serve_connection, connection)

    def serve_connection(self, connection: socket.socket) -> None:
        with connection:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            length = int(connection.recv(4, socket.MSG_WAITALL), 16)
            request = REQUEST.match(connection.recv(length - 4, socket.MSG_WAITALL))
            if not request:
                return
            # The TCP handshake takes one round trip, and the request half of one.
            time.sleep(1.5 * self.round_trip_s)
            process = subprocess.Popen(
                ["git", request[1].decode(), self.repository],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=subprocess.DEVNULL,
                env={**os.environ, "GIT_PROTOCOL": "version=2"},
            )
            start_daemon(self.forward_requests, connection, process)
            with process.stdout:
                copy_delayed(
                    process.stdout.read1, connection.sendall, self.round_trip_s / 2
                )
            process.wait()
            with suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def forward_requests(
        self, connection: socket.socket, process: subprocess.Popen
    ) -> None:
        def write_chunk(chunk: bytes) -> None:
            process.stdin.write(chunk)
            process.stdin.flush()

        with suppress(OSError), process.stdin:
            copy_delayed(
                lambda: connection.recv(1 << 16), write_chunk, self.round_trip_s / 2
            )
