#!/usr/bin/env python3
"""Prints the resources of the coordinators and workers below a directory as JSON Lines, until it is stopped.

The heap is the size of the reachable objects, for which jcmd pauses a coordinator for about 0.3 s.
"""

import argparse
import json
import re
import subprocess
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

LISTED_CLASS_COUNT = 40


def find_nodes(directory: Path) -> Iterator[tuple[int, Path]]:
    """Yields the pid and the directory of each JVM whose --config is below `directory`."""
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            command_line = (process / "cmdline").read_text().replace("\0", " ")
            match = re.search(r"mergeq\.jar (?:coordinator|worker) .*--config[ =](\S+)", command_line)
            if match and Path(match[1]).is_relative_to(directory):
                yield int(process.name), Path(match[1]).parent


def read_output(*command: object) -> str:
    # du exits with status 1 if a node deletes a file meanwhile.
    return subprocess.run([str(argument) for argument in command], capture_output=True, text=True, check=False).stdout


def sample_node(pid: int, directory: Path) -> dict[str, object]:
    # After a collection, Shenandoah's used size still includes the garbage of regions that it has not compacted.
    histogram = read_output("jcmd", pid, "GC.class_histogram")
    classes = re.findall(r"\d+: +\d+ +(\d+) +(\S+)", histogram)[:LISTED_CLASS_COUNT]
    status = Path(f"/proc/{pid}/status").read_text()
    paths = [path for path in [*directory.glob("data/*"), *directory.iterdir()] if path.name != "data"]
    disk_lines = [line.split("\t") for line in read_output("du", "-sk", *paths).splitlines()]
    return {
        "time_s": round(time.time()),
        "node": directory.name,
        "pid": pid,
        "heap_mib": round(int(re.findall(r"Total +\d+ +(\d+)", histogram)[0]) / 2**20, 1),
        "resident_mib": int(re.findall(r"VmRSS:\s*(\d+)", status)[0]) // 1024,
        "thread_count": int(re.findall(r"Threads:\s*(\d+)", status)[0]),
        "descriptor_count": len(list(Path(f"/proc/{pid}/fd").iterdir())),
        "disk_kib": {Path(path).name: int(size_kib) for size_kib, path in disk_lines},
        "class_kib": {name: int(byte_count) // 1024 for byte_count, name in classes},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="holds the nodes' directories, at any depth")
    parser.add_argument("--interval-s", type=float, default=300)
    options = parser.parse_args()
    while True:
        started_at = time.monotonic()
        for pid, directory in find_nodes(options.directory.resolve()):
            # A node may exit during its sample.
            with suppress(OSError, IndexError):
                print(json.dumps(sample_node(pid, directory)), flush=True)
        time.sleep(max(0, started_at + options.interval_s - time.monotonic()))


if __name__ == "__main__":
    main()
