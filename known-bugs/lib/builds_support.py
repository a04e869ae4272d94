"""Helpers for scripts that observe workers and their builds."""
import glob
import json
import os
import signal
import subprocess
import sys
import threading
import time

from lib.git_fixture import MERGEQ

BASE_PORT = os.environ.get("BASE_PORT", "28000")
CONTROL = "--control" in sys.argv


def wait_until(condition, timeout_s, description):
    """Returns the first true result of condition. A timeout is an error of the script, with exit status 2."""
    result = poll(condition, timeout_s)
    if not result:
        print(f"timed out waiting for {description}", file=sys.stderr)
        sys.exit(2)
    return result


def poll(condition, timeout_s):
    deadline = time.monotonic() + timeout_s
    while True:
        result = condition()
        if result or time.monotonic() > deadline:
            return result
        time.sleep(0.1)


def require_mergeq(fixture, *arguments):
    result = fixture.run_mergeq(*arguments)
    if result.returncode:
        print(f"mergeq {arguments} exited with status {result.returncode}: {result.stdout}{result.stderr}", file=sys.stderr)
        sys.exit(2)
    return result.stdout


def start_node(fixture, log_name, *arguments, **variables):
    """Starts a node in the foreground. It ends when this script does."""
    environment = dict(os.environ, MERGEQ_OWNER_PID=str(os.getpid()), **variables)
    with open(f"{fixture.directory}/{log_name}.log", "ab") as log:
        return subprocess.Popen([MERGEQ, *arguments], env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log)


def stop_node(process):
    process.terminate()
    try:
        process.wait(20)
    except subprocess.TimeoutExpired:
        process.kill()


def read_activity(data_directory):
    try:
        with open(f"{data_directory}/activity.jsonl") as file:
            return [json.loads(line) for line in file if line.endswith("\n")]
    except FileNotFoundError:
        return []


def check_mainline(fixture, command):
    """Runs command in a new clone of the mainline with an empty home directory, and returns 'passes' or 'fails'."""
    directory = f"{fixture.directory}/check-{time.monotonic_ns()}"
    os.makedirs(f"{directory}/home")
    subprocess.run(["git", "clone", "-q", fixture.remote, f"{directory}/tree"], check=True)
    result = subprocess.run(command, shell=True, cwd=f"{directory}/tree", env=dict(os.environ, HOME=f"{directory}/home"), capture_output=True, check=False)
    return "fails" if result.returncode else "passes"


class SubmoduleServer:
    """A repository `library` that `git daemon` serves on loopback."""

    def __init__(self, fixture, port):
        self.fixture, self.port, self.process = fixture, port, None
        self.root, self.url = f"{fixture.directory}/submodules", f"git://127.0.0.1:{port}/library"
        fixture.run_git("init", "-b", "main", f"{self.root}/library")

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        self.stop()

    def start(self):
        command = ["git", "daemon", "--export-all", "--reuseaddr", "--listen=127.0.0.1", f"--port={self.port}", f"--base-path={self.root}"]
        self.process = subprocess.Popen(command, start_new_session=True, stderr=subprocess.DEVNULL)
        wait_until(lambda: subprocess.run(["git", "ls-remote", self.url], capture_output=True, check=False).returncode == 0, 20, "git daemon")

    def stop(self):
        if self.process:
            os.killpg(self.process.pid, signal.SIGKILL)
            self.process.wait()
            self.process = None

    def push_new_version(self, branch):
        """Commits to the library, and pushes branch with a commit whose submodule is at that version."""
        git = self.fixture.run_git
        git("-C", f"{self.root}/library", "commit", "--allow-empty", "-m", branch)
        git("checkout", "-B", branch, "main")
        with open(f"{self.fixture.clone}/.gitmodules", "w") as file:
            file.write(f'[submodule "library"]\n\tpath = library\n\turl = {self.url}\n')
        git("add", ".gitmodules")
        git("update-index", "--add", "--cacheinfo", f"160000,{git('-C', f'{self.root}/library', 'rev-parse', 'HEAD')},library")
        os.makedirs(f"{self.fixture.clone}/library", exist_ok=True)
        git("commit", "-m", "Update the library")
        git("push", "origin", branch)


class SpoolCi:
    """A CI system. The launcher writes each ticket to a directory, and a thread starts `mergeq job` for it while `is_working`."""

    def __init__(self, fixture, **launcher_settings):
        self.fixture, self.jobs, self.job_options, self.is_working, self.is_closed = fixture, [], [], False, False
        self.spool, self.launcher_file = f"{fixture.directory}/spool", f"{fixture.directory}/launcher.yaml"
        os.mkdir(self.spool)
        command = '[ ! -e .refuse ] || exit 1; echo "$MERGEQ_LABELS $MERGEQ_TICKET" >.$$; mv .$$ $$'
        with open(self.launcher_file, "w") as file:
            json.dump({"format": "mergeq-launcher/1", "command": f"cd {self.spool}; {command}", **launcher_settings}, file)
        self.thread = threading.Thread(target=self.start_jobs, daemon=True)

    def __enter__(self):
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.is_closed = True
        self.thread.join()
        for job in self.jobs:
            stop_node(job)

    def start_working(self, *job_options, max_job_count=1000):
        require_mergeq(self.fixture, "cluster", "add-worker", "--data-dir", self.fixture.cluster, "--ci", "ci")
        self.job_options, self.max_job_count, self.is_working = job_options, max_job_count, True

    def start_jobs(self):
        while not self.is_closed:
            paths = sorted(glob.glob(f"{self.spool}/*"), key=os.path.getmtime)
            for path in paths[:self.max_job_count - len(self.jobs)] if self.is_working else []:
                with open(path) as file:
                    labels, ticket = file.read().split()
                os.remove(path)
                arguments = ["job", "--config", f"{self.fixture.cluster}/workers/ci/worker.yaml", "--label", labels, *self.job_options]
                self.jobs.append(start_node(self.fixture, "jobs", *arguments, MERGEQ_TICKET=ticket))
            time.sleep(0.1)
