#!/usr/bin/env python3
"""Print tables of simulated latency by profile and policy, and write plots against load and budget."""

import argparse
import json
import math
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

Row = dict[str, Any]
Series = dict[str, list[tuple[float, float]]]

CHECKOUT = Path(__file__).resolve().parent.parent
PROFILES = "peak sparse fail-fast high-failure flaky flaky-targets many-targets opaque low-budget prerequisites".split()
IRREGULAR_PROFILES = (
    "bursts overload backlog drift failure-waves long-stacks wide-changes flaky-periods variable-durations "
    "multi-target-failures"
).split()
POLICIES = ["oracle", "adaptive", "best-first", "single-path", "no-speculation"]
PLOT_COLORS = {"best-first": "#c2410c", "adaptive": "#1d4ed8", "oracle": "#6b7280"}
GROUP_COLORS = {"groups-in-queue": "#15803d", "batch": "#c2410c"}
RATES = [300, 600, 900, 1200, 1500, 1800]
BUDGETS = [500, 600, 800, 1000, 1200, 1600]


def run_simulations(*arguments: str) -> list[Row]:
    command = [str(CHECKOUT / "mergeq"), "simulate", "--json", *arguments]
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    return [json.loads(line) for line in output.splitlines()]


def print_table(header: list[str], rows: list[list[str]]) -> None:
    for cells in [header, ["---"] * len(header), *rows]:
        print("| " + " | ".join(cells) + " |")
    print(flush=True)


def print_default_policy(rows: list[Row]) -> None:
    print_table(
        ["Profile", "p50", "p99", "Worst p99", "False rejections", "Build minutes per change"],
        [
            [
                f"`{row['workload']}`",
                f"{row['p50_min']:.1f}",
                f"{row['p99_min']:.1f}",
                f"{max(run['p99_min'] for run in row['runs']):.1f}",
                f"{sum(run['false_rejections'] / run['changes'] for run in row['runs']) / len(row['runs']):.3%}",
                f"{row['build_minutes_per_change']:.1f}",
            ]
            for row in rows
        ],
    )


def print_comparison(rows: list[Row]) -> None:
    p99_minutes = {(row["workload"], row["policy"]): row["p99_min"] for row in rows}
    print_table(
        ["Profile", *(f"`{policy}`" for policy in POLICIES)],
        [[f"`{profile}`", *(f"{p99_minutes[profile, policy]:,.0f}" for policy in POLICIES)] for profile in PROFILES],
    )


def write_plot(path: Path, x_label: str, series: Series) -> None:
    """Write an SVG of p99 latency, on a logarithmic axis from 20 to 2,000 minutes."""
    x_values = sorted({x for points in series.values() for x, _ in points})

    def scale_x(x: float) -> float:
        return round(70 + 470 * (x - x_values[0]) / (x_values[-1] - x_values[0]), 1)

    def scale_y(minutes: float) -> float:
        return round(290 - 125 * math.log10(minutes / 20), 1)

    elements = [
        '<svg xmlns="http://www.w3.org/2000/svg" width="680" height="340" font-family="sans-serif" font-size="13">',
        '<rect width="680" height="340" fill="white"/>',
        '<text x="20" y="20" font-weight="bold">p99 submit-to-land latency (minutes)</text>',
        f'<text x="305" y="332" text-anchor="middle">{x_label}</text>',
    ]
    for minutes in (20, 50, 100, 200, 500, 1000, 2000):
        elements.append(f'<path d="M60 {scale_y(minutes)}H550" stroke="#e5e7eb"/>')
        elements.append(f'<text x="52" y="{scale_y(minutes) + 4}" text-anchor="end">{minutes:,}</text>')
    elements += [f'<text x="{scale_x(x)}" y="310" text-anchor="middle">{x:,}</text>' for x in x_values]
    for policy, points in series.items():
        color = (PLOT_COLORS | GROUP_COLORS)[policy]
        coordinates = " ".join(f"{scale_x(x)},{scale_y(y)}" for x, y in points)
        elements.append(f'<polyline points="{coordinates}" fill="none" stroke="{color}" stroke-width="2"/>')
        elements.append(f'<text x="556" y="{scale_y(points[-1][1]) + 4}" fill="{color}">{policy}</text>')
        if policy != "oracle":
            elements += [
                f'<text x="{scale_x(x)}" y="{scale_y(y) - 6}" fill="{color}" text-anchor="middle">{y:.0f}</text>'
                for x, y in points
            ]
    path.write_text("\n".join([*elements, "</svg>\n"]), encoding="utf-8")


def group_by_policy(points: list[tuple[float, Row]]) -> Series:
    return {policy: [(x, row["p99_min"]) for x, row in points if row["policy"] == policy] for policy in PLOT_COLORS}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", default="101-105", help="the seeds of the default policy's table")
    parser.add_argument("--output-directory", type=Path, default=CHECKOUT / "docs" / "images")
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    plot_arguments = ["peak", "--seeds=101", "--hours=4", "--policy=" + ",".join(PLOT_COLORS)]
    with ThreadPoolExecutor(max_workers=4) as pool:
        default_rows = pool.submit(run_simulations, *PROFILES, *IRREGULAR_PROFILES, "--check", "--seeds=" + arguments.seeds)
        comparison_rows = pool.submit(run_simulations, *PROFILES, "--seeds=101", "--hours=2", "--policy=" + ",".join(POLICIES))
        budget_rows = pool.submit(run_simulations, *plot_arguments, "--budget=" + ",".join(map(str, BUDGETS)))
        rate_rows = pool.map(lambda rate: run_simulations(*plot_arguments, f"--changes-per-hour={rate}"), RATES)
        print_default_policy(default_rows.result())
        print_comparison(comparison_rows.result())
        rate_points = [(rate, row) for rate, rows in zip(RATES, rate_rows) for row in rows]
        budget_points = [(row["budget"], row) for row in budget_rows.result()]
    write_plot(arguments.output_directory / "latency-by-load.svg", "Changes an hour, at budget 800", group_by_policy(rate_points))
    write_plot(arguments.output_directory / "latency-by-budget.svg", "Budget, at 1,200 changes an hour", group_by_policy(budget_points))


if __name__ == "__main__":
    main()
