"""A small repository and a one-coordinator cluster, for the scripts that land branches."""
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.parse
import urllib.request

MERGEQ = os.environ.get("MERGEQ", "./mergeq")
MERGEQ = os.path.abspath(MERGEQ) if os.sep in MERGEQ else MERGEQ


class Fixture:
    """A bare repository, a clone and a one-coordinator cluster in a temporary directory."""

    def __init__(self, files, default_branch="main"):
        self.directory = tempfile.mkdtemp(prefix="mergeq-field-")
        self.remote, self.clone, self.cluster = (f"{self.directory}/{name}" for name in ("remote.git", "clone", "cluster"))
        self.default_branch = default_branch
        os.mkdir(self.clone)
        self.run_git("init", "--bare", "-b", default_branch, self.remote)
        self.run_git("init", "-b", default_branch)
        self.run_git("remote", "add", "origin", self.remote)
        self.commit_files(files, "Initial commit")
        self.run_git("push", "origin", default_branch)

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
        return self

    def __exit__(self, *_):
        self.run_mergeq("cluster", "down", "--data-dir", self.cluster)
        shutil.rmtree(self.directory, ignore_errors=True)

    def run_git(self, *arguments):
        command = ["git", "-c", "user.name=Ines Varga", "-c", "user.email=ines@example.test", *arguments]
        result = subprocess.run(command, cwd=self.clone, capture_output=True, encoding="utf-8", errors="surrogateescape", check=False)
        if result.returncode:
            raise RuntimeError(f"git {arguments} exited with status {result.returncode}: {result.stdout}{result.stderr}")
        return result.stdout.strip()

    def run_mergeq(self, *arguments):
        environment = dict(os.environ, MERGEQ_CONFIG=f"{self.cluster}/client.yaml", MERGEQ_OWNER_PID=str(os.getpid()))
        return subprocess.run([MERGEQ, *arguments], env=environment, capture_output=True, encoding="utf-8", timeout=300, check=False)

    def start_cluster(self, build_command, *options, default_sandbox=False):
        # Most build commands here read control files outside their checkout.
        if not default_sandbox and "--sandbox" in self.run_mergeq("cluster", "up", "--help").stdout:
            options += ("--sandbox", "none")
        result = self.run_mergeq("cluster", "up", "--data-dir", self.cluster, "--coordinators", "1",
                                 "--repository", self.remote, "--build-command", build_command, *options)
        if result.returncode:
            raise RuntimeError(f"cluster up exited with status {result.returncode}: {result.stderr}")

    def commit_files(self, files, message, *options):
        for path, content in files.items():
            os.makedirs(os.path.dirname(f"{self.clone}/{path}"), exist_ok=True)
            with open(f"{self.clone}/{path}", "w", encoding="utf-8") as file:
                file.write(content)
        self.run_git("add", "-A")
        self.run_git("commit", "-m", message, *options)

    def push_branch(self, name, files, base=None, message=None):
        self.run_git("checkout", "-B", name, base or self.default_branch)
        self.commit_files(files, message or f"Apply {name}")
        self.run_git("push", "--force", "origin", name)

    def submit_branch(self, name, change_id=None):
        result = self.run_mergeq("submit", "--ref", name, "--id", change_id or name)
        if result.returncode > 1:
            raise RuntimeError(f"submit --ref {name} exited with status {result.returncode}: {result.stderr}")

    def get_json(self, route):
        with open(f"{self.cluster}/client.yaml") as file:
            configuration = file.read()
        url, token = re.search(r"http://[\w.:]+", configuration)[0], re.search(r"token: (\S+)", configuration)[1]
        request = urllib.request.Request(url + route, headers={"Authorization": f"Bearer {token}"})
        return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=20))

    def get_change(self, change_id):
        return self.get_json("/v1/changes/" + urllib.parse.quote(change_id, safe=""))

    def wait_for_states(self, change_ids, timeout_s=40):
        """Returns each change's state, with its failure reason, once none is pending or after timeout_s."""
        deadline = time.monotonic() + timeout_s
        while True:
            changes = [self.get_change(change_id) for change_id in change_ids]
            if time.monotonic() > deadline or all(change["state"] != "pending" for change in changes):
                return [f"failed:{change['verdict']['reason']}" if change["state"] == "failed" else change["state"] for change in changes]
            time.sleep(0.25)


def create_targets_file(**paths_by_target):
    targets = [{"name": name, "paths": paths} for name, paths in paths_by_target.items()]
    return {".mergeq/targets.yaml": json.dumps({"format": "mergeq-targets/1", "targets": targets}, ensure_ascii=False, indent=1)}


def report_result(expected, got):
    print(f"expected: {expected}; got: {got}", flush=True)
    return 0 if expected == got else 1
