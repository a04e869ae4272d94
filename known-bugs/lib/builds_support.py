"""Helpers for scripts that run commands on a cluster."""
import os
import sys

BASE_PORT = os.environ.get("BASE_PORT", "28000")
CONTROL = "--control" in sys.argv


def require_mergeq(fixture, *arguments):
    result = fixture.run_mergeq(*arguments)
    if result.returncode:
        print(f"mergeq {arguments} exited with status {result.returncode}: {result.stdout}{result.stderr}", file=sys.stderr)
        sys.exit(2)
    return result.stdout
