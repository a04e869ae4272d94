#!/usr/bin/env python3
"""Samples the counters of this machine as JSON Lines, or summarizes such files for a period."""

import argparse
import json
import re
import time
from pathlib import Path
from statistics import median

from latency_breakdown import print_table, read_records

SECTOR_BYTES = 512
PROCESSOR_COLUMNS = {"user": "User", "system": "System", "iowait": "Waiting for the disk", "steal": "Host", "idle": "Idle"}
RATE_COLUMNS = {"received_bytes": "Received, MB/s", "sent_bytes": "Sent", "read_bytes": "Read", "written_bytes": "Written"}


def read_rows(path: str) -> list[list[str]]:
    return [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]


def read_counters() -> dict[str, float]:
    """The formats are in proc(5). Of several interfaces or disks the busiest counts, because a tunnel repeats its traffic."""
    user, nice, system, idle, iowait, irq, softirq, steal = map(int, read_rows("/proc/stat")[0][1:9])
    interfaces = [row for row in read_rows("/proc/net/dev")[2:] if row[0] != "lo"]
    disks = read_rows("/proc/diskstats")
    return {
        "time_s": time.time(),
        "user": user + nice,
        "system": system + irq + softirq,
        "iowait": iowait,
        "steal": steal,
        "idle": idle,
        "received_bytes": max((int(row[1]) for row in interfaces), default=0),
        "sent_bytes": max((int(row[9]) for row in interfaces), default=0),
        "read_bytes": max(int(row[5]) for row in disks) * SECTOR_BYTES,
        "written_bytes": max(int(row[9]) for row in disks) * SECTOR_BYTES,
        "available_mib": int(re.findall(r"MemAvailable:\s*(\d+)", Path("/proc/meminfo").read_text())[0]) // 1024,
        "load": float(read_rows("/proc/loadavg")[0][0]),
    }


def summarize_file(path: Path, start_s: float, end_s: float) -> list[float]:
    samples = [sample for sample in read_records(path) if start_s <= sample["time_s"] <= end_s]
    deltas = {name: samples[-1][name] - samples[0][name] for name in samples[0]}
    tick_count = sum(deltas[name] for name in PROCESSOR_COLUMNS)
    return [
        *(100 * deltas[name] / tick_count for name in PROCESSOR_COLUMNS),
        *(deltas[name] / deltas["time_s"] / 1e6 for name in RATE_COLUMNS),
        min(sample["available_mib"] for sample in samples) / 1024,
        max(sample["load"] for sample in samples),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=Path, nargs="*", help="the files to summarize; without any, sample until stopped")
    parser.add_argument("--interval-s", type=float, default=5)
    parser.add_argument("--start-s", type=float, default=0, help="the period's start, in seconds since the epoch")
    parser.add_argument("--end-s", type=float, default=float("inf"))
    options = parser.parse_args()
    while not options.files:
        print(json.dumps(read_counters()), flush=True)
        time.sleep(options.interval_s)
    rows = {str(path): summarize_file(path, options.start_s, options.end_s) for path in options.files}
    rows["Median"] = [median(column) for column in zip(*rows.values())]
    percent_columns = [f"{title}, %" for title in PROCESSOR_COLUMNS.values()]
    header = ["Machine", *percent_columns, *RATE_COLUMNS.values(), "Least free memory, GiB", "Highest load"]
    print_table(header, [[name, *(f"{value:.1f}" for value in values)] for name, values in rows.items()])


if __name__ == "__main__":
    main()
