"""Extends the git fixture with a fixed port, direct API calls, and a gate that keeps chosen builds running."""
import json
import os
import re
import subprocess
import sys
import urllib.error
import urllib.request

from lib.git_fixture import Fixture, create_targets_file, report_result  # noqa: F401

CONTROL = "--control" in sys.argv


class Queue(Fixture):
    """A build waits while the file gates/ID exists for its change, and then runs the given command."""

    def start(self, default_port, command="true", *options):
        self.gates = f"{self.directory}/gates"
        os.mkdir(self.gates)
        script = f"{self.directory}/build.sh"
        with open(script, "w") as file:
            file.write(f'n=0\nwhile [ -f "{self.gates}/$MERGEQ_CHANGE_ID" ] && [ $n -lt 1500 ]; do sleep 0.2; n=$((n+1)); done\n{command}\n')
        self.build_command = f"sh {script}"
        self.start_cluster(self.build_command, "--base-port", os.environ.get("BASE_PORT", str(default_port)), *options)

    def close_gate(self, change_id):
        open(f"{self.gates}/{change_id}", "w").close()

    def open_gate(self, change_id):
        os.remove(f"{self.gates}/{change_id}")

    def post_json(self, route, body):
        with open(f"{self.cluster}/client.yaml") as file:
            configuration = file.read()
        url, token = re.search(r"http://[\w.:]+", configuration)[0], re.search(r"token: (\S+)", configuration)[1]
        request = urllib.request.Request(url + route, json.dumps(body).encode(),
                                         {"Authorization": f"Bearer {token}", "Content-Type": "application/json"})
        try:
            return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=120))
        except urllib.error.HTTPError as error:
            return {"status": error.code, **json.load(error)}

    def land_branch(self, name, change_id=None, timeout_s=60):
        """Submits the branch and returns its state."""
        self.submit_branch(name, change_id)
        return self.wait_for_states([change_id or name], timeout_s)[0]

    def require_landing(self, name, change_id=None):
        state = self.land_branch(name, change_id)
        if state != "landed":
            raise RuntimeError(f"{name} is {state}: {self.get_change(change_id or name).get('verdict')}")

    def update_mainline(self):
        self.run_git("fetch", "origin")
        self.run_git("checkout", "-B", self.default_branch, f"origin/{self.default_branch}")

    def commit_and_push(self, branch, message):
        self.run_git("add", "-A")
        self.run_git("commit", "-m", message)
        self.run_git("push", "--force", "origin", branch)

    def read_mainline(self):
        """Returns the content of each file of the remote's mainline, except those in .mergeq."""
        git = lambda *arguments: subprocess.check_output(["git", "-C", self.remote, *arguments], encoding="utf-8")
        paths = git("ls-tree", "-rz", "--name-only", "HEAD").split("\0")[:-1]
        return {path: git("cat-file", "blob", f"HEAD:{path}") for path in paths if not path.startswith(".mergeq/")}

    def describe_verdict(self, change_id):
        return (self.get_change(change_id).get("verdict") or {}).get("message", "")

    def restart_with_landing(self, **settings):
        """Restarts the cluster with these settings under repository.landing."""
        self.run_mergeq("cluster", "down", "--data-dir", self.cluster)
        path = f"{self.cluster}/coordinator-1/coordinator.yaml"
        with open(path) as file:
            text = file.read()
        with open(path, "w") as file:
            file.write(text.replace("\nrepository:\n", f"\nrepository:\n  landing: {json.dumps(settings)}\n"))
        result = self.run_mergeq("cluster", "up", "--data-dir", self.cluster)
        if result.returncode:
            raise RuntimeError(f"cluster up exited with status {result.returncode}: {result.stderr}")
