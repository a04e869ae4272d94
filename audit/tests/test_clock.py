"""A step of the wall clock is detected, and makes the run invalid."""

import io
import tempfile
import time
import unittest
from contextlib import redirect_stdout
from pathlib import Path
from unittest.mock import patch

from audit.driver.clock import StepDetector
from audit.driver.runner import Options, run_scenario
from audit.main import main
from audit.record import Json, Record
from audit.tests.example_record import create_record


def detect_step_sizes(samples: list[tuple[float, float, float]]) -> list[float]:
    """Each sample is a monotonic time, a wall-clock time and a second monotonic time."""
    readings = iter(reading for sample in samples for reading in sample)
    steps: list[Json] = []
    detector = StepDetector(steps, lambda: next(readings), lambda: next(readings))
    for _ in samples:
        detector.sample_clocks()
    return [round(step["size_s"], 3) for step in steps]


def run_audit(step_s: float, error: Exception | None = None) -> tuple[int, str]:
    """Returns the exit status and output for a correct record, during which an injected clock steps by step_s."""
    offset_s = 0.0

    def create_detector(steps: list[Json]) -> StepDetector:
        return StepDetector(steps, lambda: time.monotonic() + offset_s)

    def run_cluster(options: Options, scenario: object, record: Record) -> None:
        nonlocal offset_s
        vars(record).update(vars(create_record()), clock_steps=record.clock_steps)
        offset_s = step_s
        if error:
            raise error

    with (
        tempfile.TemporaryDirectory() as directory,
        patch.multiple("audit.driver.runner", StepDetector=create_detector, run_cluster=run_cluster),
        redirect_stdout(io.StringIO()) as output,
    ):
        record_path = run_scenario(Options("crashes", "git", 1, None, Path(), None, Path(directory, "run"), None))
        return main(["--check", str(record_path)]), output.getvalue()


class StepDetectorTest(unittest.TestCase):
    def test_reports_each_step_once_even_if_they_cancel_out(self) -> None:
        self.assertEqual(detect_step_sizes([(0, 100, 0), (1, 114, 1), (2, 115, 2), (3, 103, 3)]), [13, -13])

    def test_accumulates_steps_below_the_threshold(self) -> None:
        self.assertEqual(detect_step_sizes([(0, 100, 0), (1, 101.004, 1), (2, 102.008, 2)]), [0.008])

    def test_ignores_descheduling_between_readings(self) -> None:
        self.assertEqual(detect_step_sizes([(0, 100, 0), (1, 105, 5), (6, 106, 9), (10, 110, 10)]), [])


class ExitStatusTest(unittest.TestCase):
    def test_run_with_steady_clock_passes(self) -> None:
        self.assertEqual(run_audit(step_s=0)[0], 0)

    def test_run_with_step_is_invalid(self) -> None:
        exit_status, output = run_audit(step_s=13.5)
        self.assertEqual(exit_status, 3)
        self.assertIn("INVALID: the wall clock stepped by +13.", output)

    def test_aborted_run_fails_unless_it_is_invalid(self) -> None:
        self.assertEqual(run_audit(step_s=0, error=TimeoutError())[0], 1)
        self.assertEqual(run_audit(step_s=-1, error=TimeoutError())[0], 3)
