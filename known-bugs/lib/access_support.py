"""A cluster with several repositories and users."""
import json
import os
import subprocess

from lib.client_support import (  # noqa: F401
    IS_CONTROL,
    MERGEQ,
    Client,
    Cluster,
    Proxy,
    quote,
    report_result,
    wait_until,
    write_client_config,
)


class Repository:
    """A bare repository and a clone of it."""

    def __init__(self, directory, name, files=None):
        self.remote, self.clone = f"{directory}/{name}.git", f"{directory}/{name}-clone"
        if files is not None:
            os.makedirs(self.clone)
            self.run_git("init", "--bare", "-b", "main", self.remote)
            self.run_git("init", "-b", "main")
            self.run_git("remote", "add", "origin", self.remote)
            self.commit_files(files, "Initial commit")
            self.run_git("push", "origin", "main")

    def run_git(self, *arguments, author="Ines Varga <ines@example.test>"):
        name, address = author.rstrip(">").split(" <")
        command = ["git", "-c", f"user.name={name}", "-c", f"user.email={address}", *arguments]
        result = subprocess.run(command, cwd=self.clone, capture_output=True, encoding="utf-8", errors="replace", check=False)
        if result.returncode:
            raise RuntimeError(f"git {arguments} exited with status {result.returncode}: {result.stdout}{result.stderr}")
        return result.stdout.strip()

    def commit_files(self, files, message, **options):
        for path, content in files.items():
            os.makedirs(os.path.dirname(f"{self.clone}/{path}"), exist_ok=True)
            with open(f"{self.clone}/{path}", "w", encoding="utf-8") as file:
                file.write(content)
        self.run_git("add", "-A")
        self.run_git("commit", "-m", message, **options)

    def push_branch(self, name, files, base="origin/main", message=None, **options):
        self.run_git("fetch", "origin")
        self.run_git("checkout", "--detach", base)
        self.commit_files(files, message or f"Apply {name}", **options)
        self.run_git("push", "--force", "origin", f"HEAD:refs/heads/{name}")
        return self.run_git("rev-parse", "HEAD")

    def list_files(self, branch="main"):
        return self.run_git("--git-dir", self.remote, "ls-tree", "-r", "--name-only", f"refs/heads/{branch}").splitlines()


def require_success(cluster, *arguments, config=None):
    result = cluster.run_mergeq(*arguments, config=config)
    if result.returncode:
        raise RuntimeError(f"mergeq {arguments} exited with status {result.returncode}: {result.stdout}{result.stderr}")
    return result.stdout


def add_user(cluster, name, *options):
    require_success(cluster, "cluster", "add-user", "--data-dir", cluster.data, name, *options)
    client = Client(f"{cluster.data}/users/{name}/client.yaml")
    if not wait_until(lambda: client.get("/v1/user")[0] in (200, 403), 20):
        raise RuntimeError(f"the token of user {name} is not accepted")
    return client


def submit_branch(client, change_id, ref=None, queue="default", **fields):
    """Returns the status and the body of the first response other than 503."""
    for _ in range(60):
        status, body = client.post(f"/v1/branch-submissions?queue={quote(queue)}", dict(fields, id=change_id, ref=ref or change_id), timeout_s=60)
        if status != 503:
            break
    return status, body


def require_submission(client, change_id, ref=None, queue="default"):
    status, body = submit_branch(client, change_id, ref, queue)
    if status != 200:
        raise RuntimeError(f"the submission of {change_id} got status {status}: {body}")
    return body["id"]


def get_change(client, change_id):
    return client.get(f"/v1/changes/{quote(change_id)}")[1]


def wait_for_state(client, change_id, timeout_s=60):
    wait_until(lambda: get_change(client, change_id).get("state", "pending") != "pending", timeout_s)
    return get_change(client, change_id).get("state")


def require_landing(client, change_id, ref=None, queue="default"):
    state = wait_for_state(client, require_submission(client, change_id, ref, queue), 90)
    if state != "landed":
        raise RuntimeError(f"{change_id} is {state}: {json.dumps(get_change(client, change_id))}")
