#!/usr/bin/env python3
"""Follows one build's log from many connections, which all start at once and poll as `mergeq logs --follow` does.

The build writes 900 kB and then a line every 0.1 s. The exit status is 1 if a read is refused or a follower's text differs
from the stored log.
"""

import argparse
import asyncio
import json
import re
import sys
import tempfile
import time
import zlib
from collections import Counter
from pathlib import Path
from urllib.parse import urlsplit

from landing import MERGEQ, create_remote, format_commit, run_command

POLL_INTERVAL_S = 0.5


def read_peak_memory_mib(data_directory: Path) -> int:
    """Returns the peak resident memory of the cluster's coordinator."""
    pid = run_command("pgrep", "-f", f"java .* coordinator .*{data_directory}").split()[0]
    return int(re.search(r"VmHWM:\s*(\d+)", Path("/proc", pid, "status").read_text())[1]) >> 10


class Followers:
    def __init__(self, client_config: str) -> None:
        self.url = urlsplit(re.search(r"http://[\w.:]+", client_config)[0])
        self.token = re.search(r'token: "?([^"\s]+)', client_config)[1]
        self.statuses: Counter[int] = Counter()
        self.poll_times_s: list[float] = []

    async def follow_log(self) -> int:
        """Returns the checksum of the text that one follower received."""
        reader, writer = await asyncio.open_connection(self.url.hostname, self.url.port)
        page, checksum = {"next_offset": 0, "complete": False}, 0
        while not page["complete"]:
            started_at, offset = time.monotonic(), page["next_offset"]
            request = f"GET /v1/builds/b1/log?offset={offset} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {self.token}"
            writer.write(f"{request}\r\n\r\n".encode())
            status, body = await read_response(reader)
            self.statuses[status] += 1
            if status == 200:
                page = json.loads(body)
                checksum = zlib.crc32(page["text"].encode(), checksum)
                if offset > 0 and len(body) < 10_000:
                    self.poll_times_s.append(time.monotonic() - started_at)
            await asyncio.sleep(POLL_INTERVAL_S)
        writer.close()
        return checksum

    async def run_followers(self, count: int) -> list[int]:
        return await asyncio.gather(*(self.follow_log() for _ in range(count)))


async def read_response(reader: asyncio.StreamReader) -> tuple[int, bytes]:
    header = (await reader.readuntil(b"\r\n\r\n")).decode()
    status = int(header.split()[1])
    if length := re.search(r"(?i)content-length: (\d+)", header):
        return status, await reader.readexactly(int(length[1]))
    parts = []
    while size := int(await reader.readline(), 16):
        parts.append((await reader.readexactly(size + 2))[:-2])
    await reader.readline()
    return status, b"".join(parts)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=MERGEQ)
    parser.add_argument("--followers", type=int, default=1_000)
    parser.add_argument("--seconds", type=int, default=20)
    options = parser.parse_args()
    command = f"seq -f 'line %094g' 9000; for i in $(seq {10 * options.seconds}); do echo $i; sleep 0.1; done"
    with tempfile.TemporaryDirectory(prefix="mergeq-logs-") as directory:
        remote, cluster = Path(directory, "remote.git"), Path(directory, "cluster")
        create_remote(remote, 1, 1)
        run_command("git", "-C", remote, "fast-import", "--quiet", input_text=format_commit("a", "main^0", {"m0/a": "a"}))
        config = cluster / "client.yaml"
        try:
            run_command(
                *(options.program, "cluster", "up", "--data-dir", cluster, "--repository", remote),
                *("--coordinators=1", "--workers=1", "--budget=1", f"--build-command={command}"),
            )
            run_command(options.program, "submit", "--config", config, "--ref", "a")
            time.sleep(2)
            idle_mib = read_peak_memory_mib(cluster)
            followers = Followers(config.read_text())
            checksums = asyncio.run(followers.run_followers(options.followers))
            peak_mib = read_peak_memory_mib(cluster)
            log = json.loads(run_command(options.program, "logs", "--config", config, "--build", "b1", "--json"))
        finally:
            run_command(options.program, "cluster", "down", "--data-dir", cluster)
    wrong_count = len(checksums) - checksums.count(zlib.crc32(log["text"].encode()))
    times_s = sorted(followers.poll_times_s) or [0]
    print(
        f"statuses {dict(followers.statuses)}, {wrong_count} wrong texts, poll p50 {times_s[len(times_s) // 2] * 1000:.0f} ms,"
        f" p99 {times_s[len(times_s) * 99 // 100] * 1000:.0f} ms, coordinator's peak memory {idle_mib} to {peak_mib} MiB"
    )
    return int(wrong_count > 0 or set(followers.statuses) != {200})


if __name__ == "__main__":
    sys.exit(main())
