#!/usr/bin/env python3
"""Print the tables of simulated latency in docs/performance.md: geometric means over seeds, on workers with one slot."""

import argparse
import json
import math
import os
import random
import statistics
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from latency import CHECKOUT, Row, print_table, run_simulations

REPORTS = "--test-reports=true --fixed-cost-share=0.6"
BREAKAGE = "layered --hours=3 --breakage-start-s=5400 --breakage-duration-s=2400"

# The arguments of `mergeq workload generate`. The rows in QUEUE_ROWS are then divided among QUEUE_COUNT queues.
ROWS = {
    "peak": "peak",
    "mixed": "mixed",
    "peak-reports": f"peak {REPORTS}",
    "mixed-reports": f"mixed {REPORTS}",
    "peak-4-slots": "peak --worker-slots=4",
    "peak-one-worker": "peak --worker-slots=0",
    "breakage-reports": f"{BREAKAGE} {REPORTS}",
    "queues": "peak",
    "peak-400": "peak --budget=400",
    "mixed-400": "mixed --budget=400",
    "peak-2400": "peak --changes-per-hour=2400 --hours=4",
    "selected-tests-400": "peak --budget=400 --hours=3 --fixed-cost-share=0.6",
    "breakage-400": f"{BREAKAGE} --budget=400",
    "flaky-270": "flaky --hours=3 --budget=270",
    "queues-270": "peak --hours=5 --changes-per-hour=950 --budget=270",
    "small-team": "opaque --changes-per-hour=32 --hours=10 --budget=10 --author-count=60 --target-count=8",
}
QUEUE_ROWS = {"queues", "queues-270"}
QUEUE_COUNT = 100
TARGET_COUNT = 4000


def divide_among_queues(changes: list[dict[str, Any]], seed: int) -> None:
    """Give the queues shares of `changes` by Zipf's law, and the same shares of the targets."""
    rng = random.Random(seed)
    weights = [1 / rank for rank in range(1, QUEUE_COUNT + 1)]
    total_weight = sum(weights)
    queue_indexes: dict[str, int] = {}
    for change in changes:
        defects = change["simulation"]["defects"]
        drawn_index = rng.choices(range(QUEUE_COUNT), weights)[0]
        partners = [change.get("parent"), *(defect.get("with") for defect in defects)]
        index = next((queue_indexes[partner] for partner in partners if partner), drawn_index)
        queue_indexes[change["id"]] = index
        target_count = round(TARGET_COUNT * weights[index] / total_weight)
        names = {target: f"q{index}-t{int(target[1:]) % target_count}" for target in change["targets"]}
        change["queue"] = f"q{index}"
        change["targets"] = sorted(set(names.values()))
        change["simulation"]["defects"] = [
            {**defect, "target": names[defect["target"]]}
            for defect in defects
            if queue_indexes.get(defect.get("with"), index) == index
        ]


def write_workload(directory: Path, row: str, seed: int) -> Path:
    arguments = ROWS[row].split()
    if "--worker-slots" not in ROWS[row]:
        arguments.append("--worker-slots=1")
    command = [str(CHECKOUT / "mergeq"), "workload", "generate", f"--seed={seed}", *arguments]
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    header, *changes = map(json.loads, output.splitlines())
    if row in QUEUE_ROWS:
        divide_among_queues(changes, seed)
    path = directory / f"{row}.{seed}.jsonl"
    path.write_text("".join(json.dumps(record) + "\n" for record in (header, *changes)))
    return path


def format_row(row: str, runs: list[Row]) -> list[str]:
    def format_mean(field: str) -> str:
        values = [run[field] for run in runs]
        return "" if None in values else f"{statistics.geometric_mean(values):.1f}"

    standard_error = statistics.stdev(math.log(run["p99_min"]) for run in runs) / math.sqrt(len(runs))
    return [
        row,
        format_mean("p50_min"),
        f"{format_mean('p99_min')} ({standard_error:.1%})",
        f"{max(run['p99_min'] for run in runs):.0f}",
        format_mean("small_queue_p99_min"),
        f"{sum(run['false_rejections'] for run in runs) / sum(run['changes'] for run in runs):.3%}",
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", nargs="+", choices=ROWS, default=list(ROWS))
    parser.add_argument("--first-seed", type=int, default=70001)
    parser.add_argument("--seed-count", type=int, default=12, help="at least 2")
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(os.cpu_count()) as executor:
        futures = [executor.submit(write_workload, Path(directory), row, seed) for row in arguments.rows for seed in seeds]
        runs = run_simulations(*(str(future.result()) for future in futures))
    print_table(
        ["Row", "p50", "p99 (standard error)", "Worst p99", "p99 of small queues", "False rejections"],
        [
            format_row(row, [run for run in runs if Path(run["workload"]).name.startswith(row + ".")])
            for row in arguments.rows
        ],
    )


if __name__ == "__main__":
    main()
