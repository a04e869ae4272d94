"""A cluster with the default JIT and heap, bulk submissions, and a monitor that measures the latency of another queue."""

import collections
import contextlib
import json
import os
import re
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lib.raft_support import Cluster, report_result, wait_until  # noqa: F401

BATCH_SIZE = 1000
CLOCK_TICKS_PER_S = os.sysconf("SC_CLK_TCK")


def create_change(change_id, targets, duration_s=3600, simulation=None, **fields):
    return {"id": change_id, "targets": list(targets), "simulation": {"duration_s": duration_s, **(simulation or {})}, **fields}


def log(message):
    print(time.strftime("%H:%M:%S"), message, flush=True)


class LoadCluster(Cluster):
    def __init__(self, default_port=27000, **options):
        super().__init__(default_port, **options)
        for name in self.coordinators:
            self.environments[name] = {"MERGEQ_JAVA_OPTS": os.environ.get("COORDINATOR_JAVA_OPTS", "")}
        for name in self.workers:
            self.environments[name] = {"MERGEQ_JAVA_OPTS": ""}
        self.monitor, self.has_repository = None, False

    def __exit__(self, *arguments):
        if self.monitor:
            self.monitor.stop.set()
        super().__exit__(*arguments)

    def list_running_coordinators(self):
        return [name for name in self.coordinators if self.is_running(name)]

    def call(self, method, path, body=None, timeout_s=30, retry_s=60):
        """Return the body of the first successful response. Repeat the request after a transport error, 429 or 503."""
        deadline_s, attempt = time.monotonic() + retry_s, 0
        while True:
            names = self.list_running_coordinators() or self.coordinators
            status, response = self.request(names[attempt % len(names)], method, path, body, timeout_s)
            if 200 <= status < 300:
                return response
            if status not in (0, 429, 503) or time.monotonic() > deadline_s:
                raise RuntimeError(f"{method} {path} returned {status}: {response}")
            attempt += 1
            time.sleep(0.3)

    def add_queue(self, name, **options):
        self.call("POST", "/v1/queues", {"name": name, **({"branch": name} if self.has_repository else {}), **({"options": options} if options else {})})

    def set_queue_options(self, queue, **options):
        version = self.get_summary(queue)["control_version"]
        self.call("POST", f"/v1/queue/settings?queue={queue}&control_version={version}", {"options": options})

    def get_summary(self, queue="default", **options):
        return self.call("GET", f"/v1/queue?queue={queue}", **options)

    def describe_queue(self, queue="default"):
        try:
            summary = self.get_summary(queue, retry_s=5, timeout_s=10)
        except RuntimeError as error:
            return str(error)[:200]
        return " ".join(f"{key}={summary.get(key + '_count')}" for key in
                        ("pending", "landed", "failed", "cancelled", "running_build", "cancelling_build", "worker")) + (
            f" events={summary['event_cursor']} problems={str(summary.get('problems'))[:300]}")

    def submit_changes(self, changes, queue="default", batch_size=BATCH_SIZE, retry_s=60):
        for start in range(0, len(changes), batch_size):
            response = self.call("POST", f"/v1/change-batches?queue={queue}", {"changes": changes[start:start + batch_size]},
                                 retry_s=retry_s)
            errors = [result for result in response["results"] if "error" in result]
            if errors:
                raise RuntimeError(f"the batch at index {start} has {len(errors)} errors: {errors[0]}")

    def run_cli(self, *arguments, timeout_s=300):
        return subprocess.run([self.launcher, *map(str, arguments)], check=False, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
                              timeout=timeout_s, env={**os.environ, "MERGEQ_CONFIG": str(self.config_directory / "client.yaml")})

    def dump_threads(self, name):
        return subprocess.run(["jcmd", str(self.processes[name].pid), "Thread.print"], check=False, capture_output=True, text=True,
                              timeout=60).stdout

    def list_busy_stacks(self, name, depth=10):
        """Return the product's frames of each runnable thread."""
        stacks = []
        for block in self.dump_threads(name).split("\n\n"):
            frames = re.findall(r"at io\.mergeq\.(?:[a-z]+\.)+(\S+?)\(\w+\.java(:\d+)", block)
            if "State: RUNNABLE" in block and len(frames) > 2 and re.match(r'"(mergeq-(state|planner|history|snap)|queue|main)', block):
                stacks.append(block.split('"')[1] + ": " + " < ".join("".join(frame) for frame in frames[:depth]))
        return stacks

    def read_thread_cpu_s(self, name):
        cpu_s_by_thread = collections.Counter()
        with contextlib.suppress(OSError):
            for task in os.scandir(f"/proc/{self.processes[name].pid}/task"):
                with contextlib.suppress(OSError), open(task.path + "/stat") as file:
                    thread_name, fields = file.read().split("(", 1)[1].rsplit(")", 1)
                    cpu_s_by_thread[thread_name] += sum(map(int, fields.split()[11:13])) / CLOCK_TICKS_PER_S
        return cpu_s_by_thread

    def describe_resources(self, name):
        pid = self.processes[name].pid
        try:
            status = Path(f"/proc/{pid}/status").read_text()
            return (f"rss_mb={int(re.search(r'VmRSS:.*?([0-9]+)', status)[1]) // 1024} "
                    f"threads={re.search(r'Threads:.*?([0-9]+)', status)[1]} descriptors={len(os.listdir(f'/proc/{pid}/fd'))}")
        except (OSError, TypeError):
            return "not running"

    def create_probe(self, index):
        return "/v1/changes?queue=other", create_change(f"probe-{index}", [f"probe-{index}"], 0.2)

    def start_monitor(self, prints_stacks=False):
        self.add_queue("other")
        self.monitor = Monitor(self, prints_stacks)
        return self.monitor

    @contextlib.contextmanager
    def measure_phase(self, description):
        start_s = time.monotonic()
        cpu_s_before = {name: self.read_thread_cpu_s(name) for name in self.coordinators}
        try:
            yield
        except (RuntimeError, TimeoutError, subprocess.TimeoutExpired) as error:
            log(f"  ERROR {str(error)[:400]}")
        duration_s = time.monotonic() - start_s
        time.sleep(0.5)
        if any(map(self.is_running, self.workers)):
            self.monitor.wait_for_landing(float(os.environ.get("SETTLE_S", "60")))
        cpu_s = collections.Counter()
        for name in self.coordinators:
            cpu_s |= self.read_thread_cpu_s(name) - cpu_s_before[name]
        exited = {name: process.poll() for name, process in self.processes.items() if process.poll() is not None}
        log(f"{description}: {duration_s:.1f} s; {self.monitor.describe_period(start_s)}; "
            f"cpu_s={[(name, round(value, 1)) for name, value in cpu_s.most_common(4)]}{f' EXITED {exited}' if exited else ''}\n"
            f"         {self.describe_queue()}")


class Monitor:
    """Periodically submits one small change to the queue `other`, and repeats it until it is accepted."""

    def __init__(self, cluster, prints_stacks):
        self.cluster, self.stop, self.samples, self.errors, self.attempt_start_s = cluster, threading.Event(), [], [], time.monotonic()
        self.leaders = []
        threading.Thread(target=self.submit_probes, daemon=True).start()
        if prints_stacks:
            threading.Thread(target=self.print_stacks, daemon=True).start()

    def submit_probes(self):
        index = 0
        while not self.stop.wait(2 if self.cluster.has_repository else 0.5):
            probe = self.cluster.create_probe(index + 1)
            index, self.attempt_start_s, attempt = index + 1, time.monotonic(), 0
            while not self.stop.is_set():
                names = self.cluster.list_running_coordinators() or self.cluster.coordinators
                status, response = self.cluster.request(names[(index + attempt) % len(names)], "POST", *probe)
                if 200 <= status < 300:
                    break
                self.errors.append((time.monotonic(), f"{status} {str(response.get('message', response))[:90]}"))
                attempt += 1
                time.sleep(0.2)
            self.samples.append((time.monotonic(), time.monotonic() - self.attempt_start_s, index))
            self.attempt_start_s = None

    def is_stalled(self):
        if (start_s := self.attempt_start_s) and time.monotonic() - start_s > 3:
            return True
        index = next((index for end_s, _, index in reversed(self.samples) if end_s < time.monotonic() - 4), None)
        names = self.cluster.list_running_coordinators()
        return (index and names and any(map(self.cluster.is_running, self.cluster.workers))
                and self.cluster.request(names[0], "GET", f"/v1/changes/probe-{index}", timeout_s=2)[1].get("state") == "pending")

    def print_stacks(self):
        while not self.stop.wait(0.5):
            if self.is_stalled():
                for name in [name for name in self.cluster.list_running_coordinators() if self.cluster.get_status(name).get("leader")] \
                        or self.cluster.list_running_coordinators()[:1]:
                    with contextlib.suppress(subprocess.TimeoutExpired):
                        for stack in self.cluster.list_busy_stacks(name):
                            log(f"    STACK {name} {stack}")
                self.stop.wait(15)

    def wait_for_landing(self, timeout_s):
        """Wait until the next change of the queue `other` has landed."""
        index = self.samples[-1][2] + 1 if self.samples else 1
        wait_until(lambda: time.sleep(0.2) or any(
            self.cluster.request(name, "GET", f"/v1/changes/probe-{index}", timeout_s=2)[1].get("state") == "landed"
            for name in self.cluster.list_running_coordinators()[:1]) or not self.cluster.list_running_coordinators(), timeout_s)

    def get_max_latency_s(self, start_s):
        attempt_start_s = self.attempt_start_s
        return max([latency_s for end_s, latency_s, _ in self.samples if end_s >= start_s] +
                   [time.monotonic() - attempt_start_s if attempt_start_s else 0])

    def get_max_landing_latency_s(self, start_s):
        indexes = [index for end_s, _, index in self.samples if end_s >= start_s]
        latencies_s = [0]
        for index in indexes[::max(1, len(indexes) // 20)]:
            change = self.cluster.call("GET", f"/v1/changes/probe-{index}", retry_s=0, timeout_s=5)
            latencies_s.append((change.get("resolved_at_ms", time.time() * 1000) - change["accepted_at_ms"]) / 1000)
        return max(latencies_s)

    def describe_period(self, start_s):
        errors = collections.Counter(re.sub(r"\d{3,} ms", "N ms", text) for time_s, text in self.errors if time_s >= start_s)
        try:
            landing = f"{self.get_max_landing_latency_s(start_s):.1f}"
        except RuntimeError:
            landing = "unknown"
        return f"other queue: max_submit_s={self.get_max_latency_s(start_s):.1f} max_land_s={landing} errors={dict(errors.most_common(3))}"


class GitLoadCluster(LoadCluster):
    """Lands on a bare repository whose directories d0, d1, ... are its targets. The monitor submits branches to the queue `other`."""

    def __init__(self, target_count=100, build_command="true", init_options=(), extra_files=None, **options):
        self.remote = None
        self.target_count, self.build_command, self.init_options, self.extra_files = target_count, build_command, init_options, extra_files
        super().__init__(**options)
        self.has_repository = True

    def run_cluster_command(self, *arguments, check=True):
        if arguments[0] == "init":
            self.remote = self.directory / "remote.git"
            subprocess.run(["git", "init", "-q", "--bare", "-b", "main", self.remote], check=True)
            files = {f"d{index}/file": "initial\n" for index in range(self.target_count)} | (self.extra_files or {})
            if self.target_count:
                files.setdefault(".mergeq/targets.yaml", json.dumps({"format": "mergeq-targets/1", "targets": [
                    {"name": f"d{index}", "paths": [f"d{index}"]} for index in range(self.target_count)]}))
            self.import_commits([("main", None, files | {"README": "initial\n"})])
            self.run_git("branch", "other", "main")
            arguments = ("init", "--repository", self.remote, "--build-command", self.build_command, "--sandbox", "none",
                         *self.init_options, *arguments[1:])
        return super().run_cluster_command(*arguments, check=check)

    def run_git(self, *arguments):
        return subprocess.run(["git", "-C", self.remote, *arguments], check=True, capture_output=True, text=True).stdout.strip()

    def import_commits(self, commits):
        """Create one commit for each (branch, parent revision or None, content by path)."""
        stream = []
        for branch, parent, files in commits:
            stream.append(f"commit refs/heads/{branch}\ncommitter Ines Varga <ines@example.test> {int(time.time())} +0000\n"
                          f"data {len(branch)}\n{branch}\n" + (f"from {parent}\n" if parent else ""))
            stream += [f"M 100644 inline {path}\ndata {len(content.encode())}\n{content}\n" for path, content in files.items()]
        subprocess.run(["git", "-C", self.remote, "fast-import", "--quiet", "--force"], input="".join(stream), text=True, check=True)

    def submit_branches(self, branches, queue="default", client_count=32, **fields):
        """Return the latency of each submission."""
        def submit_branch(branch):
            start_s = time.monotonic()
            self.call("POST", f"/v1/branch-submissions?queue={queue}", {"id": branch, "ref": branch, **fields}, retry_s=120)
            return time.monotonic() - start_s
        with ThreadPoolExecutor(client_count) as executor:
            return list(executor.map(submit_branch, branches))

    def create_probe(self, index):
        self.import_commits([(f"probe-{index}", "refs/heads/other^0", {f"d{index % max(1, self.target_count)}/probe-{index}": "probe\n"})])
        return "/v1/branch-submissions?queue=other", {"id": f"probe-{index}", "ref": f"probe-{index}"}
