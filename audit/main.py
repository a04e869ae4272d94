"""Runs clusters under load and faults, and checks the records against the promises."""

import argparse
import gc
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from audit.driver.runner import Options, run_scenario
from audit.driver.scenarios import create_scenarios
from audit.driver.upgrade import build_release
from audit.record import read_record
from audit.report import Outcome, print_report

CHECKOUT = Path(__file__).parent.parent
MODES = ["simulated", "git"]
SCENARIOS = create_scenarios("git") | create_scenarios("simulated")
PORTS_PER_CLUSTER = 45


def parse_arguments(command_line: list[str]) -> argparse.Namespace:
    epilog = "Exit status: 0 if every run passed, 1 if one failed, otherwise 3 if the wall clock stepped during one."
    parser = argparse.ArgumentParser(prog="audit/run", description=__doc__, epilog=epilog)
    parser.add_argument("--scenario", action="append", choices=SCENARIOS, help="repeatable (default: all, in turn)")
    parser.add_argument("--seed", type=int, default=1, help="selects the requests and the order of faults (default: 1)")
    parser.add_argument("--mode", choices=MODES, help="default: both, concurrently")
    parser.add_argument("--seconds", type=int, help="the load's duration (default: until every fault has run)")
    parser.add_argument(
        "--base-port", type=int, help=f"the first of {len(MODES) * PORTS_PER_CLUSTER} ports (default: free ports)"
    )
    parser.add_argument("--mergeq", type=Path, default=CHECKOUT / "mergeq", help="the executable")
    parser.add_argument(
        "--previous-mergeq", type=Path, help="the executable to upgrade from (default: a build of that release)"
    )
    parser.add_argument("--keep", action="store_true", help="keep the records and node logs of a passing run too")
    parser.add_argument("--check", type=Path, metavar="RECORD", help="only check this record.json.gz")
    return parser.parse_args(command_line)


def list_runs(arguments: argparse.Namespace, scenario: str, output_directory: Path) -> list[Options]:
    previous_executable = None
    if release := SCENARIOS[scenario].previous_release:
        previous_executable = arguments.previous_mergeq or build_release(CHECKOUT, release, output_directory / release)
    return [
        Options(
            scenario=scenario,
            mode=mode,
            seed=arguments.seed,
            load_seconds=arguments.seconds,
            executable=arguments.mergeq.resolve(),
            previous_executable=previous_executable and previous_executable.resolve(),
            directory=output_directory / f"{scenario}-{mode}",
            base_port=arguments.base_port and arguments.base_port + index * PORTS_PER_CLUSTER,
        )
        for index, mode in enumerate([arguments.mode] if arguments.mode else MODES)
        if scenario in create_scenarios(mode)
    ]


def main(command_line: list[str]) -> Outcome:
    arguments = parse_arguments(command_line)
    if arguments.check:
        return print_report(read_record(arguments.check))
    output_directory = Path(tempfile.mkdtemp(prefix="mergeq-audit-"))
    output_directory.chmod(0o711)  # Under root, Gitea runs as another user.
    print(f"Seed {arguments.seed}; records and node logs are in {output_directory}", flush=True)
    outcomes = {}
    for scenario in dict.fromkeys(arguments.scenario or SCENARIOS):
        runs = list_runs(arguments, scenario, output_directory)
        # A garbage collection of a large record stops every client, and would count as a delay of the cluster.
        with ProcessPoolExecutor(len(MODES), initializer=gc.disable) as executor:
            for path in executor.map(run_scenario, runs):
                outcomes[path.parent.name] = print_report(read_record(path))
                sys.stdout.flush()
    print("", *(f"{outcome.name:8} {name}" for name, outcome in outcomes.items()), sep="\n")
    outcome = Outcome.FAILED if Outcome.FAILED in outcomes.values() else max(outcomes.values())
    if outcome == Outcome.PASSED and not arguments.keep:
        # The overlays of the workers' caches leave directories without any permission.
        subprocess.run(["chmod", "-R", "u+rwX", output_directory], check=True)
        shutil.rmtree(output_directory)
    return outcome


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
