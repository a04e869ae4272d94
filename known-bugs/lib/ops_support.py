"""Clusters on loopback for the scripts that exercise the operator's commands."""
import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.parse
import urllib.request

from lib.git_fixture import MERGEQ

CONTROL = "--control" in sys.argv
os.environ.setdefault("MERGEQ_JAVA_OPTS", "-XX:TieredStopAtLevel=1")


def get_base_port(default):
    return int(os.environ.get("BASE_PORT", default))


def wait_until(get_value, timeout_s):
    """Returns the first true result of get_value, or its last result after timeout_s."""
    deadline = time.monotonic() + timeout_s
    while not (value := get_value()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return value


def require(value, description):
    if not value:
        print(f"setup failed: {description}", flush=True)
        sys.exit(2)
    return value


def read_file(path):
    with open(path, encoding="utf-8") as file:
        return file.read()


def write_file(path, text):
    with open(path, "w", encoding="utf-8") as file:
        file.write(text)


def edit_file(path, pattern, replacement):
    text, count = re.subn(pattern, replacement, read_file(path), flags=re.MULTILINE)
    require(count, f"{path} has no match of {pattern}")
    write_file(path, text)


def shorten_leases(cluster_directory):
    """Sets documented timings that shorten the wait for old leases after a restore from 65 s to 7 s."""
    for name in os.listdir(cluster_directory):
        if re.fullmatch(r"coordinator-\d+", name):
            path = f"{cluster_directory}/{name}/coordinator.yaml"
            for field, value in (("lease_duration", "6s"), ("lease_margin", "1s"), ("suspicion_timeout", "5s")):
                edit_file(path, rf"{field}: \S+", f"{field}: {value}")


def send_request(client_file, route, body=None, token=None, url=None, timeout_s=10):
    """Returns (status, JSON body) from the first coordinator in client_file that answers; (0, {}) if none does."""
    configuration = read_file(client_file)
    handlers = [urllib.request.ProxyHandler({})]
    if "trusted_certificate" in configuration:
        context = ssl.create_default_context(cafile=os.path.join(os.path.dirname(client_file), "ca.pem"))
        handlers.append(urllib.request.HTTPSHandler(context=context))
    headers = {"Authorization": "Bearer " + (token or re.search(r"^token: (\S+)", configuration, re.MULTILINE)[1])}
    for base_url in [url] if url else re.findall(r"https?://[\w.:]+", configuration):
        request = urllib.request.Request(base_url + route, None if body is None else json.dumps(body).encode(), headers)
        try:
            with urllib.request.build_opener(*handlers).open(request, timeout=timeout_s) as response:
                return response.status, json.load(response)
        except urllib.error.HTTPError as error:
            return error.code, json.load(error)
        except OSError:
            continue
    return 0, {}


class Site:
    """A temporary directory with a cluster's directory, and one further directory for each node's machine."""

    def __init__(self):
        self.directory = tempfile.mkdtemp(prefix="mergeq-ops-")
        self.cluster = f"{self.directory}/production"
        self.client_file = f"{self.cluster}/client.yaml"
        self.processes = {}

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
        return self

    def __exit__(self, *_):
        for process in self.processes.values():
            if process.poll() is None:
                process.kill()
                process.wait()
        self.run_mergeq("cluster", "down", "--data-dir", self.cluster, check=False)
        if os.environ.get("KEEP_FILES"):
            print("kept", self.directory)
        else:
            shutil.rmtree(self.directory, ignore_errors=True)

    def create_environment(self, **variables):
        return dict(os.environ, MERGEQ_CONFIG=self.client_file, MERGEQ_OWNER_PID=str(os.getpid()), **variables)

    def run_mergeq(self, *arguments, check=True, launcher=MERGEQ, **variables):
        result = subprocess.run([launcher, *map(str, arguments)], env=self.create_environment(**variables),
                                capture_output=True, encoding="utf-8", timeout=280, check=False)
        require(not check or result.returncode == 0, f"mergeq {arguments} exited with {result.returncode}: {result.stderr}")
        return result

    def run_cluster_command(self, *arguments, **options):
        return self.run_mergeq("cluster", *arguments, "--data-dir", self.cluster, **options)

    def get_machine(self, name):
        return f"{self.directory}/machines/{name}"

    def copy_to_machine(self, name):
        """Replaces the node's directory on its machine with the one in the cluster's directory."""
        shutil.rmtree(self.get_machine(name), ignore_errors=True)
        source = f"{self.cluster}/{name}" if name.startswith("coordinator") else f"{self.cluster}/workers/{name}"
        shutil.copytree(source, self.get_machine(name))

    def start_node(self, name, *options, launcher=MERGEQ, **variables):
        role = "coordinator" if name.startswith("coordinator") else "worker"
        with open(f"{self.directory}/{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen([launcher, role, "--config", f"{role}.yaml", *options], cwd=self.get_machine(name),
                                                    env=self.create_environment(**variables), stdout=log, stderr=log)
        return self.processes[name]

    def stop_nodes(self, *names, signal_number=signal.SIGTERM):
        for name in names:
            self.processes[name].send_signal(signal_number)
        for name in names:
            self.processes[name].wait()

    def send_request(self, route, body=None, **options):
        return send_request(self.client_file, route, body, **options)

    def wait_until_ready(self, timeout_s=90):
        urls = re.findall(r"https?://[\w.:]+", read_file(self.client_file))
        require(wait_until(lambda: all(self.send_request("/readyz", url=url)[0] == 200 for url in urls), timeout_s),
                "the coordinators did not become ready")

    def get_state(self, change_id):
        status, change = self.send_request("/v1/changes/" + urllib.parse.quote(change_id, safe=""))
        if status != 200:
            return f"status {status}"
        return f"failed:{change['verdict']['reason']}" if change["state"] == "failed" else change["state"]

    def wait_for_final_state(self, change_id, timeout_s=60):
        wait_until(lambda: self.get_state(change_id) != "pending", timeout_s)
        return self.get_state(change_id)


class GitSite(Site):
    """A site with a bare repository and a clone of it."""

    def __init__(self, files):
        super().__init__()
        self.remote, self.clone = f"{self.directory}/remote.git", f"{self.directory}/clone"
        os.mkdir(self.clone)
        self.run_git("init", "--bare", "-b", "main", self.remote)
        self.run_git("init", "-b", "main")
        self.run_git("remote", "add", "origin", self.remote)
        self.commit_files(files, "Initial commit")
        self.run_git("push", "origin", "main")

    def run_git(self, *arguments):
        result = subprocess.run(["git", "-c", "user.name=Ines Varga", "-c", "user.email=ines@example.test", *arguments],
                                cwd=self.clone, capture_output=True, encoding="utf-8", check=False)
        require(result.returncode == 0, f"git {arguments}: {result.stdout}{result.stderr}")
        return result.stdout.strip()

    def commit_files(self, files, message):
        """Commits files; the content None deletes one."""
        for path, content in files.items():
            if content is None:
                os.remove(f"{self.clone}/{path}")
            else:
                os.makedirs(os.path.dirname(f"{self.clone}/{path}"), exist_ok=True)
                write_file(f"{self.clone}/{path}", content)
        self.run_git("add", "-A")
        self.run_git("commit", "-m", message)

    def push_branch(self, name, files, base="main"):
        self.run_git("checkout", "-B", name, base)
        self.commit_files(files, f"Apply {name}")
        self.run_git("push", "--force", "origin", name)

    def submit_branch(self, name, change_id=None, **options):
        return self.run_mergeq("submit", "--ref", name, "--id", change_id or name, **options)

    def list_landed_ids(self):
        log = self.run_git("--git-dir", self.remote, "log", "--reverse", "--first-parent", "--format=%B", "main")
        return re.findall(r"^Mergeq-Change-Id: (.*)$", log, re.MULTILINE)

    def start_cluster(self, base_port, build_command="true"):
        """Starts one coordinator and one worker, each from a copy of its directory."""
        self.run_cluster_command("init", "--base-port", base_port, "--budget", 8, "--slots", 8, "--repository", self.remote,
                                 "--build-command", build_command, "--sandbox", "none", "127.0.0.1")
        shorten_leases(self.cluster)
        self.run_cluster_command("add-worker", "builder")
        self.deploy_nodes()

    def deploy_nodes(self):
        for name in ("coordinator-1", "builder"):
            self.copy_to_machine(name)
            self.start_node(name)
        self.wait_until_ready()

    def restore_backup(self, backup_file):
        """Follows steps 1 to 3 of the restore procedure for several machines."""
        self.stop_nodes("builder")
        self.stop_nodes("coordinator-1")
        print(self.run_mergeq("restore", backup_file, "--data-dir", self.cluster).stdout, end="")
        self.deploy_nodes()
