"""The repositories on Gitea and their queues, as the git server sees them."""

import re
import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path

from audit.driver.context import Context
from audit.driver.remote import GIT_ENVIRONMENT
from audit.record import Json


@dataclass(frozen=True)
class Queue:
    name: str
    repository: str
    branch: str


# Workers build the repository audit, and the CI builds tools.
DEFAULT_QUEUE = Queue("default", "audit", "main")
TOOLS_QUEUE = Queue("tools", "tools", "main")
RELEASE_QUEUE = Queue("release", "tools", "release")
QUEUES = [DEFAULT_QUEUE, TOOLS_QUEUE, RELEASE_QUEUE]
BUILD_BRANCH_PREFIX = "refs/heads/mergeq/build/"


def get_hook_directory(context: Context) -> Path:
    """Returns the directory of the hooks' log and flags, which a restore of Gitea leaves alone."""
    return context.directory / "hooks"


def get_git_directory(context: Context, repository: str) -> Path:
    return context.get_gitea().directory / f"data/gitea-repositories/root/{repository}.git"


def run_hosted_git(context: Context, repository: str, *arguments: str) -> str:
    command = ["git", f"--git-dir={get_git_directory(context, repository)}", *arguments]
    return subprocess.run(command, env=GIT_ENVIRONMENT, capture_output=True, text=True, check=True).stdout.strip()


def install_hooks(context: Context) -> None:
    directory = get_hook_directory(context)
    directory.mkdir()
    (directory / "ref-updates.log").touch()
    # Under root, Gitea runs as another user.
    directory.chmod(0o777)
    (directory / "ref-updates.log").chmod(0o666)
    for queue in QUEUES:
        git_directory = get_git_directory(context, queue.repository)
        with (git_directory / "config").open("a") as config:
            config.write(f'[audit]\ndirectory = {directory}\n[audit "refs/heads/{queue.branch}"]\n')
            config.write(f"queue = {queue.name}\n")
        for hook in ("pre-receive", "post-receive"):
            # Hooks run in the order of their names, and Gitea's own is slow.
            shutil.copy(Path(__file__).with_name("receive-hook.sh"), git_directory / f"hooks/{hook}.d/audit")


def read_ref_updates(context: Context) -> list[Json]:
    text = (get_hook_directory(context) / "ref-updates.log").read_text()
    return [
        {"time": float(time_s), "repository": repository, "old": old, "new": new, "ref": ref}
        for time_s, repository, old, new, ref in re.findall(r"(\S+) (\S+) (\S+) (\S+) (\S+)\n", text)
    ]


def list_pushes(context: Context, queue: Queue) -> list[Json]:
    key = (queue.repository, f"refs/heads/{queue.branch}")
    return [update for update in read_ref_updates(context) if (update["repository"], update["ref"]) == key]


def list_build_branches(context: Context) -> list[str]:
    return run_hosted_git(context, "tools", "for-each-ref", "--format=%(refname)", BUILD_BRANCH_PREFIX).split()


def read_commit(context: Context, repository: str, commit: str) -> Json:
    parents, _, message = run_hosted_git(context, repository, "log", "-1", "--format=%P%x00%B", commit).partition("\0")
    trailers: dict[str, list[str]] = {}
    for key, value in re.findall(r"^(Mergeq-[\w-]+): (.+)", message, re.MULTILINE):
        trailers.setdefault(key, []).append(value)
    listing = run_hosted_git(context, repository, "ls-tree", "-rt", commit)
    entries = re.findall(r"(\w+) (\w+)\t(.+)", listing)
    return {
        "commit": commit,
        "parents": parents.split(),
        "trailers": trailers,
        "trees": {path: object_id for kind, object_id, path in entries if kind == "tree"},
        "files": {path: object_id for kind, object_id, path in entries if kind == "blob"},
    }


def read_mainline(context: Context, queue: Queue) -> list[Json]:
    commits = run_hosted_git(context, queue.repository, "rev-list", "--first-parent", "--reverse", queue.branch)
    return [read_commit(context, queue.repository, commit) for commit in commits.split()]
