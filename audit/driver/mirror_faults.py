"""Damage to the git mirrors of the leader and of workers."""

import subprocess
from contextlib import suppress
from pathlib import Path
from random import Random

from audit.driver.cluster import WORKERS
from audit.driver.context import Context
from audit.driver.coordinator_faults import wait_for_coordinators
from audit.driver.polling import wait_until
from audit.driver.remote import GIT_ENVIRONMENT
from audit.driver.worker_faults import record_outage

REPAIR_TIMEOUT_S = 60


def get_mirror_directory(context: Context, name: str) -> Path:
    return context.cluster.directory / name / "data" / ("mirror.git" if name in WORKERS else "mirror")


def zero_files(paths: list[Path]) -> None:
    """Keeps each file's size, as a power loss does when the inode was written but not the data."""
    for path in paths:
        with suppress(FileNotFoundError):  # A running node deletes temporary and repacked files.
            path.chmod(0o644)
            with path.open("r+b") as file:
                file.write(bytes(path.stat().st_size))


def is_mirror_intact(directory: Path) -> bool:
    return not any(
        subprocess.run(["git", f"--git-dir={directory}", command], env=GIT_ENVIRONMENT, capture_output=True).returncode
        for command in ("show-ref", "fsck")
    )


def record_repair(context: Context, name: str, file_count: int) -> None:
    is_repaired = wait_until(lambda: is_mirror_intact(get_mirror_directory(context, name)), REPAIR_TIMEOUT_S)
    context.record.mirror_repairs.append({"node": name, "file_count": file_count, "is_repaired": is_repaired})


def damage_running_mirror(context: Context, name: str) -> None:
    """Zeroes every object and pack, so that the node's next use of the mirror fails."""
    directory = get_mirror_directory(context, name)
    paths = [*directory.glob("objects/??/*"), *directory.glob("objects/pack/*.pack")]
    zero_files(paths)
    record_repair(context, name, len(paths))


def damage_stopped_mirror(context: Context, name: str, random: Random) -> int:
    """Zeroes a third of the files that git does not sync, during a restart. Returns their number."""
    context.cluster.stop_nodes(name)
    directory = get_mirror_directory(context, name)
    paths = sorted(path for pattern in ("objects/??/*", "refs/**/*") for path in directory.glob(pattern))
    # A separate generator keeps the order of later faults independent of the number of files.
    file_random = Random(random.random())
    paths = [path for path in paths if path.is_file() and file_random.random() < 1 / 3]
    zero_files(paths)
    context.cluster.start_nodes(name)
    return len(paths)


def damage_leader_mirror(context: Context, random: Random) -> None:
    damage_running_mirror(context, wait_for_coordinators(context)[0])


def kill_leader_and_damage_mirror(context: Context, random: Random) -> None:
    name = wait_for_coordinators(context)[0]
    file_count = damage_stopped_mirror(context, name, random)
    wait_for_coordinators(context)
    record_repair(context, name, file_count)


def damage_worker_mirror(context: Context, random: Random) -> None:
    damage_running_mirror(context, random.choice(WORKERS))


def kill_worker_and_damage_mirror(context: Context, random: Random) -> None:
    name = random.choice(WORKERS)
    with record_outage(context, name):
        file_count = damage_stopped_mirror(context, name, random)
    record_repair(context, name, file_count)


COORDINATOR_MIRROR_FAULTS = [damage_leader_mirror, kill_leader_and_damage_mirror]
WORKER_MIRROR_FAULTS = [damage_worker_mirror, kill_worker_and_damage_mirror]
