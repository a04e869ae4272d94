"""The git remote, a bare repository that the cluster reaches through a symbolic link."""

import json
import os
import re
import shutil
import subprocess
from pathlib import Path

from audit.driver.polling import wait_until
from audit.record import JOBS_FILE, TARGETS_FILE, Json

MAINLINE = "refs/heads/main"
TARGETS = [f"t{index}" for index in range(24)]
GIT_ENVIRONMENT = {**os.environ, "GIT_CONFIG_GLOBAL": os.devnull, "GIT_CONFIG_NOSYSTEM": "1"}


class Remote:
    def __init__(self, run_directory: Path) -> None:
        self._repository = run_directory / "repository.git"
        self._link = run_directory / "remote.git"
        self.url = self._link.as_uri()

    def run_git(self, *arguments: str, input_text: str = "") -> str:
        command = ["git", "-C", str(self._repository), *arguments]
        return subprocess.run(
            command, input=input_text, env=GIT_ENVIRONMENT, capture_output=True, text=True, check=True
        ).stdout.strip()

    def create_repository(self) -> None:
        self._repository.mkdir()
        self.run_git("init", "--bare", "--initial-branch=main")
        self.run_git("config", "core.logAllRefUpdates", "true")
        self.run_git("config", "gc.auto", "0")
        shutil.copy(Path(__file__).with_name("pre-receive.sh"), self._repository / "hooks/pre-receive")
        graph = {"format": "mergeq-targets/1", "targets": [{"name": name, "paths": [name]} for name in TARGETS]}
        files = {f"{name}/source": name for name in TARGETS}
        self.create_commit("main", None, {TARGETS_FILE: json.dumps(graph), **files})
        self.set_reachable(True)

    def set_reachable(self, reachable: bool) -> None:
        if reachable:
            self._link.symlink_to(self._repository)
        else:
            self._link.unlink()

    def read_tip(self) -> str:
        return self.run_git("rev-parse", MAINLINE)

    def create_commit(self, branch: str, parent: str | None, files: dict[str, str | None]) -> str:
        """Force-updates branch to a new commit. A value of None in files deletes that path."""
        lines = [
            f"commit refs/heads/{branch}",
            "committer Audit <audit@example.com> now",
            f"data <<E\nEdit {branch}\nE",
        ]
        lines += [f"from {parent}"] if parent else []
        for path, content in files.items():
            lines.append(f"D {path}" if content is None else f"M 100644 inline {path}\ndata <<E\n{content}\nE")
        self.run_git("fast-import", "--quiet", "--force", "--date-format=now", input_text="\n".join(lines) + "\n")
        return self.run_git("rev-parse", f"refs/heads/{branch}")

    def push_directly(self, files: dict[str, str | None]) -> None:
        def try_push() -> bool:
            commit = self.create_commit("direct", self.read_tip(), files)
            try:
                self.run_git("push", ".", f"{commit}:{MAINLINE}")
            except subprocess.CalledProcessError:
                return False
            return True

        if not wait_until(try_push, 60):
            raise TimeoutError(f"the direct push of {list(files)} failed for 60 s")

    def list_pins(self) -> list[str]:
        return self.run_git("for-each-ref", "--format=%(refname)", "refs/mergeq/changes").split()

    def read_pushed_pins(self) -> dict[str, list[str]]:
        pins: dict[str, list[str]] = {}
        updates = (self._repository / "ref-updates.log").read_text()
        for commit, name in re.findall(r"^0+ (\w+) (refs/mergeq/changes/.+)", updates, re.MULTILINE):
            pins.setdefault(commit, []).append(name)
        return pins

    def read_mainline(self) -> list[Json]:
        commits = []
        log = self.run_git("log", "--first-parent", "--reverse", "--format=%x00%H %P%n%B", MAINLINE)
        for entry in log.split("\0")[1:]:
            commit, *parents = entry.splitlines()[0].split()
            trailer = re.search(r"^Mergeq-Change-Id: (.+)\Z", entry.strip(), re.MULTILINE)
            files = self.run_git("ls-tree", "-r", "--name-only", commit).split()
            jobs = json.loads(self.run_git("show", f"{commit}:{JOBS_FILE}"))["jobs"] if JOBS_FILE in files else []
            change = trailer and trailer[1]
            commits.append({"commit": commit, "parents": parents, "change": change, "files": files, "jobs": jobs})
        return commits

    def read_pushes(self) -> list[Json]:
        reflog = self.run_git("reflog", "show", "--date=unix", "--format=%H %gd", MAINLINE)
        return [{"commit": commit, "time": int(time)} for commit, time in re.findall(r"(\w+) .*\{(\d+)", reflog)][::-1]
