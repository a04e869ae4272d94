#!/usr/bin/env python3
"""Divides the latency of landed changes into phases, and the time of the build slots into uses."""

import argparse
import gzip
import json
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from statistics import fmean
from typing import Any

Record = dict[str, Any]


@dataclass
class Build:
    funding: Record
    cancel_s: float | None = None
    end_s: float = math.inf
    result: str = "running"

    @property
    def start_s(self) -> float:
        return self.funding["time_s"]

    @property
    def members(self) -> list[str]:
        return self.funding.get("members") or [self.funding["head"]]


@dataclass
class Change:
    accepted_s: float
    builds: list[Build] = field(default_factory=list)
    final_s: float = math.inf
    landing_build: Build | None = None


class History:
    """The changes and builds of an event log."""

    def __init__(self, path: Path) -> None:
        self.changes: dict[str, Change] = {}
        self.builds: dict[str, Build] = {}
        self.budget = 0
        for event in read_records(path):
            self.apply_event(event)

    def apply_event(self, event: Record) -> None:
        match event["type"]:
            case "queue_initialized" | "budget_changed":
                self.budget = event["budget"]
            case "change_accepted":
                self.changes[event["change"]] = Change(event["time_s"])
            case "build_funded":
                build = self.builds[event["build"]] = Build(event)
                if event["kind"] != "mainline_check":
                    for member in build.members:
                        self.changes[member].builds.append(build)
            case "build_cancel_requested":
                self.builds[event["build"]].cancel_s = event["time_s"]
            case "build_finished":
                build = self.builds[event["build"]]
                build.end_s, build.result = event["time_s"], event["result"]
            case "change_landed" | "change_failed" | "change_cancelled":
                change = self.changes[event["change"]]
                change.final_s = event["time_s"]
                if event["type"] == "change_landed":
                    change.landing_build = self.builds.get(event.get("build"))

    def has_landed(self, change_id: str) -> bool:
        return self.changes[change_id].landing_build is not None

    def has_right_path(self, build: Build) -> bool:
        return all(map(self.has_landed, build.funding["assumes_landed"])) and not any(
            map(self.has_landed, build.funding["assumes_not_landed"])
        )

    def find_last_build(self, change: Change) -> tuple[Change, Build]:
        """Returns the landing build that ended last among `change` and its transitive dependencies, with its change."""
        last = change
        visited: set[str] = set()
        remaining = [change]
        while remaining:
            current = remaining.pop()
            if current.landing_build.end_s > last.landing_build.end_s:
                last = current
            for dependency in set(current.landing_build.funding["assumes_landed"]) - visited:
                visited.add(dependency)
                if self.has_landed(dependency) and self.changes[dependency].final_s >= last.landing_build.end_s:
                    remaining.append(self.changes[dependency])
        return last, last.landing_build


def read_records(path: Path) -> Iterator[Record]:
    with (gzip.open if path.suffix == ".gz" else open)(path, "rt", encoding="utf-8") as lines:
        yield from (json.loads(line) for line in lines if line.strip())


def compute_percentile(values: list[float], fraction: float) -> float:
    return sorted(values)[max(0, math.ceil(len(values) * fraction) - 1)]


def print_table(header: list[str], rows: list[list[str]]) -> None:
    for row in [header, ["---"] * len(header), *rows]:
        print("| " + " | ".join(row) + " |")
    print()


def format_percentiles(values: list[float]) -> list[str]:
    return [f"{compute_percentile(values, fraction):.1f}" for fraction in (0.5, 0.9, 0.99, 1)]


def compute_phases(change: Change) -> dict[str, float]:
    build = change.landing_build
    return {
        "Until its first build": change.builds[0].start_s - change.accepted_s,
        "From then until its landing build": build.start_s - change.builds[0].start_s,
        "Its landing build": build.end_s - build.start_s,
        "From the pass until it lands": change.final_s - build.end_s,
        "Total": change.final_s - change.accepted_s,
    }


def print_phases(landed: list[Change], slowest: list[Change], speedup: float) -> None:
    rows = []
    for phase in compute_phases(landed[0]):
        minutes, slowest_minutes = ([compute_phases(c)[phase] * speedup / 60 for c in part] for part in (landed, slowest))
        rows.append([phase, *format_percentiles(minutes), f"{fmean(minutes):.1f}", f"{fmean(slowest_minutes):.1f}"])
    print_table(["Phase, minutes", "p50", "p90", "p99", "Maximum", "Mean", "Mean of the slowest 1%"], rows)


def classify_delay(history: History, change: Change) -> str:
    """Names why the build that `change` waited for last did not start sooner."""
    last, build = history.find_last_build(change)
    if change.final_s - build.end_s > 0.05 * (change.final_s - change.accepted_s):
        return "All builds had passed, and a dependency awaited its verdict"
    owner = "Its own" if last is change else "A dependency's"
    earlier = [other for other in last.builds if other.start_s < build.start_s and other.funding["kind"] != "probe"]
    right_results = {other.result for other in earlier if history.has_right_path(other)}
    if "failed" in right_results:
        return f"{owner} right path had failed before"
    if right_results:
        return f"{owner} right path had been cancelled or lost, or needed a further pass"
    return f"{owner} earlier paths were all wrong" if earlier else f"{owner} first path started late"


def classify_build(history: History, build: Build) -> str:
    if build.funding["kind"] in ("probe", "mainline_check"):
        return "Probes and mainline checks"
    if any(history.changes[member].landing_build is build for member in build.members):
        return "Landing builds"
    if not all(map(history.has_landed, build.members)):
        return "Builds of a change that did not land"
    return "Other builds of a right path" if history.has_right_path(build) else "Wrong paths"


def print_slot_use(history: History, start_s: float, end_s: float) -> None:
    def compute_overlap(first_s: float, last_s: float) -> float:
        return max(0, min(last_s, end_s) - max(first_s, start_s))

    seconds: Counter[str] = Counter()
    for build in history.builds.values():
        stop_s = build.end_s if build.cancel_s is None else build.cancel_s
        seconds[classify_build(history, build)] += compute_overlap(build.start_s, stop_s)
        seconds["Cancelling"] += compute_overlap(stop_s, build.end_s)
    total = history.budget * (end_s - start_s)
    seconds["Free"] = total - seconds.total()
    print_table(["Use of the slots", "Share"], [[use, f"{value / total:.1%}"] for use, value in seconds.most_common()])


def print_overheads(history: History, directory: Path) -> None:
    """Prints the real time of the steps between processes. The machines' clocks must agree."""
    delays_ms: dict[str, list[float]] = defaultdict(list)
    for path in directory.rglob("activity.jsonl*"):
        for record in read_records(path):
            build = history.builds.get(record.get("build"))
            if build and record["type"] == "build_started":
                delays_ms["Funding until the worker starts"].append(record["time_ms"] - build.start_s * 1000)
            elif build and record["type"] == "build_stopped":
                delays_ms["The worker's result until the leader logs it"].append(build.end_s * 1000 - record["time_ms"])
    for path in directory.rglob("history*.jsonl"):
        request_times_ms = {}
        for record in read_records(path):
            if record.get("type") == "verdict":
                delays_ms["A verdict until the client reads it"].append(record["time_ms"] - record["event"]["time_s"] * 1000)
            elif record.get("operation") == "submit" and record["type"] == "request":
                request_times_ms[record["change"]] = record["time_ms"]
            elif record.get("operation") == "submit":
                delays_ms["Submission"].append(record["time_ms"] - request_times_ms[record["change"]])
    rows = [[step, str(len(values)), *format_percentiles(values)] for step, values in delays_ms.items()]
    print_table(["Step, real milliseconds", "Count", "p50", "p90", "p99", "Maximum"], rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("events", type=Path, help="the log of 'simulate --events' or 'verify --save-events'")
    parser.add_argument("--speedup", type=float, default=1, help="that of the replay, for a cluster's log")
    parser.add_argument("--warmup-s", type=float, default=3600, help="the workload time to omit at the start")
    parser.add_argument("--records", type=Path, help="a directory with the activity logs and client histories of that cluster")
    arguments = parser.parse_args()

    history = History(arguments.events)
    accepted_times_s = [change.accepted_s for change in history.changes.values()]
    start_s = min(accepted_times_s) + arguments.warmup_s / arguments.speedup
    landed = [change for change in history.changes.values() if change.landing_build and change.accepted_s >= start_s]
    if not landed:
        parser.error(f"no change that was submitted after --warmup-s {arguments.warmup_s} has landed")
    landed.sort(key=lambda change: change.final_s - change.accepted_s)
    slowest = landed[-math.ceil(len(landed) / 100) :]

    print_phases(landed, slowest, arguments.speedup)
    causes = Counter(classify_delay(history, change) for change in slowest)
    print_table(["Last wait of the slowest 1%", "Changes"], [[cause, str(count)] for cause, count in causes.most_common()])
    print_slot_use(history, start_s, max(accepted_times_s))
    if arguments.records:
        print_overheads(history, arguments.records)


if __name__ == "__main__":
    main()
