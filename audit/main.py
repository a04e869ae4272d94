"""Runs clusters under load and faults, and checks the records against the promises."""

import argparse
import shutil
import sys
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from audit.checks import check_record
from audit.driver.scenario import Options, run_scenario
from audit.record import Record, read_record

MODES = ["simulated", "git"]
PORTS_PER_CLUSTER = 6
MAX_PRINTED_VIOLATIONS = 5


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="audit/run", description=__doc__)
    parser.add_argument("--seed", type=int, default=1, help="selects the requests and the order of faults (default: 1)")
    parser.add_argument("--mode", choices=MODES, help="default: both, concurrently")
    parser.add_argument("--seconds", type=int, help="the load's duration (default: 210, or until every fault has run)")
    parser.add_argument("--base-port", type=int, help="the first of 12 consecutive ports (default: free ports)")
    parser.add_argument("--mergeq", type=Path, default=Path(__file__).parent.parent / "mergeq", help="the executable")
    parser.add_argument("--keep", action="store_true", help="keep the records and node logs of a passing run too")
    parser.add_argument("--check", type=Path, metavar="RECORD", help="only check this record.json.gz")
    return parser.parse_args()


def print_report(record: Record) -> int:
    """Returns the number of violations."""
    verdicts = (change.get("verdict", {}).get("reason", change["state"]) for change in record.changes.values())
    tallies = {
        "faults": (fault["name"] for fault in record.faults),
        "responses": (request["response"].get("code", "ok") for request in record.requests),
        "changes": verdicts,
        "events": (event["type"] for event in record.event_logs[0]),
    }
    print(f"\n{record.mode} mode")
    for title, names in tallies.items():
        print(f"{title}: " + ", ".join(f"{count} {name}" for name, count in sorted(Counter(names).items())))
    print(f"{'CASES':>8} {'VIOLATIONS':>10}  PROMISE")
    results = check_record(record)
    for promise, result in results.items():
        print(f"{result.case_count:8} {len(result.violations):10}  {promise.value}")
        for violation in result.violations[:MAX_PRINTED_VIOLATIONS]:
            print(f"{'':23}{violation:.500}")
    return sum(len(result.violations) for result in results.values())


def main() -> int:
    arguments = parse_arguments()
    if arguments.check:
        return 1 if print_report(read_record(arguments.check)) else 0
    output_directory = Path(tempfile.mkdtemp(prefix="mergeq-audit-"))
    print(f"Seed {arguments.seed}; records and node logs are in {output_directory}", flush=True)
    scenarios = [
        Options(
            mode=mode,
            seed=arguments.seed,
            load_seconds=arguments.seconds,
            executable=arguments.mergeq.resolve(),
            directory=output_directory / mode,
            base_port=arguments.base_port and arguments.base_port + index * PORTS_PER_CLUSTER,
        )
        for index, mode in enumerate([arguments.mode] if arguments.mode else MODES)
    ]
    with ProcessPoolExecutor(len(scenarios)) as executor:
        violation_count = sum(print_report(read_record(path)) for path in executor.map(run_scenario, scenarios))
    print(f"\n{violation_count} violations")
    if not violation_count and not arguments.keep:
        shutil.rmtree(output_directory)
    return 1 if violation_count else 0


if __name__ == "__main__":
    sys.exit(main())
