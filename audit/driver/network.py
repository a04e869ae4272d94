"""Loopback proxies between the nodes. A blocked link delays its bytes until it is restored, as TCP does."""

import asyncio
import multiprocessing
import re
import socket
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial
from itertools import count, permutations
from multiprocessing.sharedctypes import SynchronizedArray

from audit.driver.cluster import WORKERS, Cluster

HOST = "127.0.0.1"
PROCESSES = multiprocessing.get_context("spawn")
# The sending node and the receiving node.
Link = tuple[str, str]
# A proxy's listening socket, the link of its requests, and the port that it forwards to.
Route = tuple[socket.socket, Link, int]


class Network:
    def __init__(self, names: list[str]) -> None:
        self._link_indexes = {link: index for index, link in enumerate(permutations(names, 2))}
        self._block_counts: SynchronizedArray[int] = PROCESSES.Array("i", len(self._link_indexes))

    def _add_blocks(self, links: list[Link], increment: int) -> None:
        with self._block_counts.get_lock():
            for link in links:
                self._block_counts[self._link_indexes[link]] += increment

    @contextmanager
    def block_links(self, links: list[Link]) -> Iterator[None]:
        self._add_blocks(links, 1)
        try:
            yield
        finally:
            self._add_blocks(links, -1)

    async def _wait_for_link(self, link: Link) -> None:
        while self._block_counts[self._link_indexes[link]]:
            await asyncio.sleep(0.02)

    async def _copy_stream(self, link: Link, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(OSError):
            while data := await reader.read(1 << 16):
                await self._wait_for_link(link)
                writer.write(data)
                await writer.drain()
        await self._wait_for_link(link)
        writer.close()

    async def _forward_connection(
        self, link: Link, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        try:
            server_reader, server_writer = await asyncio.open_connection(HOST, port)
        except OSError:
            writer.close()
            return
        await asyncio.gather(
            self._copy_stream(link, reader, server_writer), self._copy_stream(link[::-1], server_reader, writer)
        )

    def _serve_routes(self, routes: list[Route]) -> None:
        loop = asyncio.new_event_loop()
        for listener, link, port in routes:
            loop.run_until_complete(asyncio.start_server(partial(self._forward_connection, link, port), sock=listener))
        if parent := multiprocessing.parent_process():
            loop.add_reader(parent.sentinel, loop.stop)
        loop.run_forever()

    @contextmanager
    def run_proxies(self, routes: list[Route]) -> Iterator[None]:
        """Uses another process, so that the clients' threads do not delay the nodes' traffic."""
        process = PROCESSES.Process(target=self._serve_routes, args=(routes,))
        process.start()
        try:
            yield
        finally:
            process.kill()
            process.join()
            for listener, _, _ in routes:
                listener.close()


def create_routes(cluster: Cluster, first_port: int | None) -> list[Route]:
    """Replaces every other node's gRPC address in each node's configuration with that of a proxy."""
    text = cluster.get_configuration_path(cluster.coordinators[0]).read_text()
    grpc_ports = dict(zip(cluster.coordinators, re.findall(r"grpc_address: \S+:(\d+)", text), strict=True))
    proxy_ports = count(first_port) if first_port else count(0, 0)
    routes = []
    for source in (*cluster.coordinators, *WORKERS):
        path = cluster.get_configuration_path(source)
        for destination, port in grpc_ports.items():
            if destination != source:
                listener = socket.create_server((HOST, next(proxy_ports)))
                path.write_text(re.sub(rf":{port}\b", f":{listener.getsockname()[1]}", path.read_text()))
                routes.append((listener, (source, destination), int(port)))
    return routes
