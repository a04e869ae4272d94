#!/usr/bin/env python3
"""Plot the simulated p99 latency of the policies that form groups against load and budget, on a tenth of `peak`."""

import argparse
from pathlib import Path

from latency import CHECKOUT, Row, Series, run_simulations, write_plot

POLICIES = ["adaptive", "groups-in-queue", "batch"]
RATES = [120, 240, 360, 480]
BUDGETS = [20, 30, 40, 60, 80]


def group_by_policy(points: list[tuple[float, Row]]) -> Series:
    return {
        policy: [(x, row["p99_min"]) for x, row in points if row["policy"] == policy]
        for policy in POLICIES
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", default="30001-30003")
    parser.add_argument(
        "--output-directory", type=Path, default=CHECKOUT / "docs" / "images"
    )
    arguments = parser.parse_args()
    common = ["peak", "--seeds=" + arguments.seeds, "--policy=" + ",".join(POLICIES)]
    budget_rows = run_simulations(
        *common, "--changes-per-hour=120", "--budget=" + ",".join(map(str, BUDGETS))
    )
    by_budget = group_by_policy([(row["budget"], row) for row in budget_rows])
    by_load = group_by_policy(
        [
            (rate, row)
            for rate in RATES
            for row in run_simulations(
                *common, f"--changes-per-hour={rate}", "--budget=80"
            )
        ]
    )
    print("by load:", by_load)
    print("by budget:", by_budget)
    write_plot(
        arguments.output_directory / "overload-by-load.svg",
        "Changes an hour, at budget 80",
        by_load,
    )
    write_plot(
        arguments.output_directory / "overload-by-budget.svg",
        "Budget, at 120 changes an hour",
        by_budget,
    )


if __name__ == "__main__":
    main()
