"""Shared code of the landing scripts: hooks on the remote, queue-aware reads, and a minimal CI for Gitea."""
import threading

from lib.git_support import (  # noqa: F401
    CONTROL,
    Queue,
    create_targets_file,
    report_result,
)
from lib.gitea_fixture import *

BASE_PORT = int(os.environ.get("BASE_PORT", "24000"))


def require(condition, message):
    if not condition:
        raise RuntimeError(message)
    return condition


def run_checked(fixture, *arguments):
    result = fixture.run_mergeq(*arguments)
    require(result.returncode == 0, f"mergeq {arguments} exited with status {result.returncode}: {result.stdout}{result.stderr}")
    return result.stdout


def print_command(fixture, *arguments):
    result = fixture.run_mergeq(*arguments)
    print(f"$ mergeq {' '.join(arguments)} -> {result.returncode}\n{result.stdout}{result.stderr}", flush=True)
    return result


def write_hook(repository, name, script):
    path = f"{repository}/hooks/{name}"
    with open(path, "w") as file:
        file.write(f"#!/bin/sh\n{script}\n")
    os.chmod(path, 0o755)


def create_file(path):
    open(path, "w").close()


def run_remote_git(fixture, *arguments):
    return subprocess.check_output(["git", "-C", fixture.remote, *arguments], encoding="utf-8").strip()


def list_remote_files(fixture, branch="main"):
    return run_remote_git(fixture, "ls-tree", "-r", "--name-only", branch).splitlines()


def send_queue_request(fixture, route, body=None, method=None):
    """Returns the parsed response. That of an HTTP error has the field http_status."""
    with open(f"{fixture.cluster}/client.yaml") as file:
        configuration = file.read()
    url, token = re.search(r"http://[\w.:]+", configuration)[0], re.search(r"token: (\S+)", configuration)[1]
    request = urllib.request.Request(url + route, None if body is None else json.dumps(body).encode(),
                                     {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}, method=method)
    try:
        return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=120))
    except urllib.error.HTTPError as error:
        return {"http_status": error.code, **json.load(error)}


def get_queue_change(fixture, change_id, queue_name="default"):
    return json.loads(fixture.run_mergeq("status", change_id, "--queue", queue_name, "--json").stdout or "{}")


def list_changes(fixture, queue_name="default"):
    return json.loads(run_checked(fixture, "list", "--queue", queue_name, "--json"))["changes"]


def describe_state(change):
    return ":".join(filter(None, (change.get("state"), (change.get("verdict") or {}).get("reason"))))


def add_repository(host, name):
    """Creates acme/NAME with the first commit and the writers of acme/app. Returns its URL."""
    host.call_api("POST", "/orgs/acme/repos", {"name": name, "default_branch": "main"})
    for user in (AUTHOR, REVIEWER, ManualCi.ACCOUNT):
        host.call_api("PUT", f"/repos/acme/{name}/collaborators/{user}", {"permission": "write"})
    host.run_git("push", host.format_push_url(AUTHOR, f"acme/{name}"), "main")
    require(wait_until(lambda: host.send_request("GET", f"/repos/acme/{name}/branches/main")[0] == 200), f"Gitea does not list main in {name}")
    return f"{host.url}/acme/{name}.git"


def select_repository(host, repository):
    host.repository = repository
    host.run_git("remote", "set-url", "origin", host.format_push_url(AUTHOR))


def restore_backup(host, backup_path):
    run_checked(host, "cluster", "down", "--data-dir", host.cluster)
    require(print_command(host, "restore", backup_path, "--data-dir", host.cluster).returncode == 0, "the restore failed")
    run_checked(host, "cluster", "up", "--data-dir", host.cluster)
    print_command(host, "resume", "--all-queues")


class ManualCi:
    """Starts one run for each pushed branch mergeq/build/ID of self.repositories. A run passes only while is_finishing is set."""

    ACCOUNT, CHECK = "ci-bot", "ci/test"

    def __init__(self, host):
        self.host, self.repositories, self.running, self.started, self.peak_count = host, [host.repository], {}, set(), 0
        self.is_finishing = threading.Event()
        host.create_user(self.ACCOUNT)
        host.call_repository_api("PUT", f"/collaborators/{self.ACCOUNT}", {"permission": "write"})
        self.options = ("--ci-check", self.CHECK, "--ci-account", self.ACCOUNT)
        threading.Thread(target=self.poll_branches, daemon=True).start()

    def post_status(self, repository, commit, state):
        self.host.send_request("POST", f"/repos/{repository}/statuses/{commit}", {"context": self.CHECK, "state": state}, self.ACCOUNT)

    def poll_branches(self):
        while True:
            time.sleep(0.5)
            for repository in list(self.repositories):
                listing = subprocess.run(["git", "ls-remote", self.host.format_push_url(self.ACCOUNT, repository), "refs/heads/mergeq/build/*"],
                                         capture_output=True, encoding="utf-8").stdout
                for commit, ref in map(str.split, listing.splitlines()):
                    if commit not in self.started:
                        self.started.add(commit)
                        self.running[commit] = (repository, ref)
                        self.peak_count = max(self.peak_count, len(self.running))
                        self.post_status(repository, commit, "pending")
            for commit in list(self.running) if self.is_finishing.is_set() else ():
                self.post_status(self.running.pop(commit)[0], commit, "success")
