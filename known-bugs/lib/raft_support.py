"""A cluster of simulated builds on the loopback interface, with one process for each node."""

import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

GROUP_ID_BASE = 61000


def wait_until(get_value, timeout_s, description=None):
    """Return the first true result of get_value. After timeout_s, raise TimeoutError, or return None without a description."""
    deadline_s = time.monotonic() + timeout_s
    while not (value := get_value()):
        if time.monotonic() > deadline_s:
            if description is None:
                return None
            raise TimeoutError(f"expected {description} within {timeout_s} s")
        time.sleep(0.05)
    return value


def enter_network_namespace():
    """Run this script again in a new network namespace, whose firewall rules affect nothing else."""
    if os.environ.get("IN_NETWORK_NAMESPACE") != "1":
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "IN_NETWORK_NAMESPACE": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def enter_mount_namespace():
    """Run this script again in a new mount namespace, whose mounts end with it."""
    if os.environ.get("IN_MOUNT_NAMESPACE") != "1":
        os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], {**os.environ, "IN_MOUNT_NAMESPACE": "1"})


def report_result(expected, got, is_correct):
    print(f"expected: {expected}; got: {got}")
    sys.exit(0 if is_correct else 1)


class Cluster:
    """Coordinator N, counted from 1, serves HTTP on base_port + 2N - 2 and gRPC on the next port."""

    def __init__(self, default_port, coordinator_count=3, worker_count=1, slots=8, budget=800, settings=None, directory=None):
        self.launcher = os.environ["MERGEQ"]
        self.base_port = int(os.environ.get("BASE_PORT", default_port))
        self.is_temporary = directory is None
        self.directory = Path(directory or tempfile.mkdtemp(prefix="mergeq-"))
        self.directory.mkdir(parents=True, exist_ok=True)
        self.config_directory = self.directory / "cluster"
        self.coordinators = [f"coordinator-{index + 1}" for index in range(coordinator_count)]
        self.workers = [f"worker-{index + 1}" for index in range(worker_count)]
        self.processes, self.environments = {}, {}
        self.run_cluster_command("init", "--base-port", self.base_port, "--slots", slots, "--budget", budget,
                                 *["127.0.0.1"] * coordinator_count)
        if self.workers:
            self.run_cluster_command("add-worker", *self.workers)
        for path in self.config_directory.rglob("*.yaml"):
            text = re.sub(r"^tls:\n(  .*\n)+", "", path.read_text(), flags=re.MULTILINE).replace("https://", "http://")
            for name, value in (settings or {}).items():
                text = re.sub(rf"^(  {name}): .*$", rf"\1: {value}", text, flags=re.MULTILINE)
            path.write_text(text)
        self.token = re.search(r"^token: (\S+)", (self.config_directory / "client.yaml").read_text(), re.MULTILINE)[1]

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
        return self

    def __exit__(self, *_):
        for name in self.processes:
            self.kill_node(name)
        if self.is_temporary:
            shutil.rmtree(self.directory, ignore_errors=True)

    def run_cluster_command(self, *arguments, check=True):
        result = subprocess.run([self.launcher, "cluster", *map(str, arguments), "--data-dir", self.config_directory], check=False,
                                stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        if check and result.returncode:
            raise RuntimeError(f"cluster {arguments[0]} exited with status {result.returncode}: {result.stdout}")
        return result

    def get_node_directory(self, name):
        return self.config_directory / ("workers" if name.startswith("worker") else "") / name

    def get_port(self, name):
        return self.base_port + 2 * int(name.split("-")[1]) - 2

    def get_group_id(self, name):
        """Each node has its own group, by which the firewall recognizes its sockets."""
        return GROUP_ID_BASE + int(name.split("-")[1]) + (100 if name.startswith("worker") else 0)

    def start_node(self, name):
        role = name.split("-")[0]
        environment = {"MERGEQ_JAVA_OPTS": "-XX:TieredStopAtLevel=1", **os.environ, "MERGEQ_OWNER_PID": str(os.getpid()),
                       **self.environments.get(name, {})}
        group = self.get_group_id(name) if os.environ.get("IN_NETWORK_NAMESPACE") == "1" else None
        with (self.directory / f"{name}.log").open("a") as log_file:
            self.processes[name] = subprocess.Popen(
                [self.launcher, role, "--config", self.get_node_directory(name) / f"{role}.yaml"],
                stdout=log_file, stderr=log_file, env=environment, group=group, start_new_session=True)

    def start_nodes(self):
        for name in self.coordinators + self.workers:
            self.start_node(name)
        self.wait_until_ready()
        wait_until(lambda: self.request(self.coordinators[0], "GET", "/v1/queue")[1].get("worker_count") == len(self.workers),
                   60, "every worker to connect")

    def is_running(self, name):
        return name in self.processes and self.processes[name].poll() is None

    def signal_node(self, name, number):
        if self.is_running(name):
            self.processes[name].send_signal(number)

    def kill_node(self, name):
        self.signal_node(name, signal.SIGKILL)
        self.processes[name].wait()

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def cut_links(self, links):
        """Drop the packets of the connections that each (source, target) pair opens, and no others."""
        assert os.environ.get("IN_NETWORK_NAMESPACE") == "1"
        rules = "".join(f"meta skgid {self.get_group_id(source)} tcp dport {self.get_port(target) + 1} drop\n"
                        for source, target in links)
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input=(
            "table inet faults\ndelete table inet faults\n"
            f"table inet faults {{\nchain output {{\ntype filter hook output priority 0\n{rules}}}\n}}\n"))

    def request(self, name, method, path, body=None, timeout_s=6):
        """Return the status and the JSON body, or status 0 after a transport error."""
        connection = http.client.HTTPConnection("127.0.0.1", self.get_port(name), timeout=timeout_s)
        try:
            connection.request(method, path, None if body is None else json.dumps(body), {"Authorization": f"Bearer {self.token}"})
            response = connection.getresponse()
            return response.status, json.loads(response.read())
        except (OSError, http.client.HTTPException, ValueError) as error:
            return 0, {"error": repr(error)}
        finally:
            connection.close()

    def get_status(self, name):
        return self.request(name, "GET", "/readyz", timeout_s=1)[1]

    def wait_until_ready(self, names=None, timeout_s=90):
        wait_until(lambda: all(self.get_status(name).get("ready") for name in names or self.coordinators), timeout_s,
                   "the coordinators to be ready")

    def find_leader(self, names=None, timeout_s=30):
        return wait_until(lambda: next((name for name in names or self.coordinators
                                        if (status := self.get_status(name)).get("leader") and status.get("ready")), None),
                          timeout_s, "a leader")

    def depose_leader(self, name):
        """Pause coordinator name until another one leads, and return that one."""
        while (leader := self.find_leader()) == name:
            self.signal_node(name, signal.SIGSTOP)
            self.find_leader([other for other in self.coordinators if other != name])
            self.signal_node(name, signal.SIGCONT)
            time.sleep(2)
            self.wait_until_ready()
        return leader

    def submit_change(self, name, change_id, targets=("a",), duration_s=1, timeout_s=6, **fields):
        simulation = {"duration_s": duration_s, **fields.pop("simulation", {})}
        return self.request(name, "POST", "/v1/changes",
                            {"id": change_id, "targets": list(targets), "simulation": simulation, **fields}, timeout_s)

    def apply_control(self, name, path, body=None):
        version = self.request(name, "GET", "/v1/queue")[1]["control_version"]
        return self.request(name, "POST", f"{path}?control_version={version}", body)

    def read_events(self, name, cursor=0):
        events = []
        while True:
            status, page = self.request(name, "GET", f"/v1/events?cursor={cursor}&limit=10000", timeout_s=30)
            if status != 200:
                raise RuntimeError(f"reading the events of {name} returned {status}: {page}")
            if not page["events"]:
                return events
            events += page["events"]
            cursor = page["next_cursor"]
