"""Reads the commits of Record.queues."""

import hashlib

from audit.record import Json


def get_change(commit: Json) -> str:
    """Returns an empty string for a commit that the queue did not create."""
    return commit["trailers"].get("Mergeq-Change-Id", [""])[-1]


def is_untested(commit: Json) -> bool:
    return commit["trailers"].get("Mergeq-Bisect") == ["skip"]


def list_differences(old: dict[str, str], new: dict[str, str]) -> dict[str, str | None]:
    return {path: new.get(path) for path in old.keys() | new.keys() if old.get(path) != new.get(path)}


def hash_blob(line: str | None) -> str | None:
    return None if line is None else hashlib.sha1(f"blob {len(line) + 1}\0{line}\n".encode()).hexdigest()
