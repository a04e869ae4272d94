"""A local cluster and a small HTTP client."""
import contextlib
import http.client
import json
import os
import re
import shutil
import signal
import socket
import socketserver
import subprocess
import sys
import tempfile
import threading
import time
import urllib.parse

MERGEQ = os.environ.get("MERGEQ", "./mergeq")
MERGEQ = os.path.abspath(MERGEQ) if os.sep in MERGEQ else MERGEQ
IS_CONTROL = "--control" in sys.argv


def quote(text):
    return urllib.parse.quote(text, safe="")


class Client:
    """Sends requests with the URLs and the token of a client.yaml."""

    def __init__(self, config_file):
        self.config_file = config_file
        with open(config_file) as file:
            text = file.read()
        self.ports = [int(port) for port in re.findall(r"http://[\w.]+:(\d+)", text)]
        self.token = re.search(r"token: (\S+)", text)[1]

    def request(self, method, path, body=None, index=0, token=None, timeout_s=20, headers=None):
        """Returns the status and the parsed body. The status is 0 if there is no response."""
        connection = http.client.HTTPConnection("127.0.0.1", self.ports[index], timeout=timeout_s)
        token = self.token if token is None else token
        headers = dict(headers or {}, **({"Authorization": f"Bearer {token}"} if token else {}))
        try:
            connection.request(method, path, body if body is None or isinstance(body, bytes) else json.dumps(body), headers)
            response = connection.getresponse()
            data = response.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            connection.close()
        try:
            return response.status, json.loads(data)
        except ValueError:
            return response.status, data

    def get(self, path, **options):
        return self.request("GET", path, **options)

    def post(self, path, body=None, **options):
        return self.request("POST", path, {} if body is None else body, **options)

    def submit(self, change_id, targets=("t",), duration_s=1, index=0, **fields):
        return self.post("/v1/changes", create_change(change_id, targets, duration_s, **fields), index=index)

    def apply_control(self, path, body=None):
        return self.post(f"{path}?control_version={self.get('/v1/queue')[1]['control_version']}", body)


def create_change(change_id, targets=("t",), duration_s=1, **fields):
    return dict({"id": change_id, "targets": list(targets), "simulation": {"duration_s": duration_s}}, **fields)


class Cluster:
    """A local cluster in a temporary directory."""

    def __init__(self, default_port):
        self.base_port = int(os.environ.get("BASE_PORT", default_port))
        self.directory = tempfile.mkdtemp(prefix="mergeq-")
        self.data = f"{self.directory}/cluster"
        self.remote, self.clone = f"{self.directory}/remote.git", f"{self.directory}/clone"
        self.paused_pids = set()

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
        return self

    def __exit__(self, *_):
        for pid in list(self.paused_pids):
            self.resume_process(pid)
        self.run_mergeq("cluster", "down", "--data-dir", self.data)
        shutil.rmtree(self.directory, ignore_errors=True)

    def create_environment(self, config=None):
        return dict(os.environ, MERGEQ_CONFIG=config or f"{self.data}/client.yaml", MERGEQ_OWNER_PID=str(os.getpid()))

    def run_mergeq(self, *arguments, config=None, timeout_s=300):
        return subprocess.run([MERGEQ, *arguments], env=self.create_environment(config), capture_output=True,
                              encoding="utf-8", errors="replace", timeout=timeout_s, check=False)

    def start_mergeq(self, *arguments, config=None):
        return subprocess.Popen([MERGEQ, *arguments], env=self.create_environment(config), stdout=subprocess.PIPE,
                                stderr=subprocess.PIPE, encoding="utf-8", errors="replace")

    def start(self, *options):
        result = self.run_mergeq("cluster", "up", "--data-dir", self.data, "--base-port", str(self.base_port), *options)
        if result.returncode:
            raise RuntimeError(f"cluster up exited with status {result.returncode}: {result.stderr}")
        return Client(f"{self.data}/client.yaml")

    def add_user(self, name):
        self.run_mergeq("cluster", "add-user", "--data-dir", self.data, name)
        return Client(f"{self.data}/users/{name}/client.yaml")

    def list_nodes(self):
        """Returns the name, the state and the pid of each node. The pid is None if the node is down."""
        rows = [re.split(r"\s{2,}", line) for line in self.run_mergeq("cluster", "status", "--data-dir", self.data).stdout.splitlines()]
        return [(row[0], row[1], int(row[2]) if row[2].isdigit() else None) for row in rows if re.match(r"(coordinator|worker)-", row[0])]

    def pause_process(self, pid):
        self.paused_pids.add(pid)
        os.kill(pid, signal.SIGSTOP)

    def resume_process(self, pid):
        self.paused_pids.discard(pid)
        os.kill(pid, signal.SIGCONT)

    def run_git(self, *arguments):
        command = ["git", "-c", "user.name=Ines Varga", "-c", "user.email=ines@example.test", *arguments]
        return subprocess.run(command, cwd=self.clone, capture_output=True, encoding="utf-8", check=True).stdout.strip()

    def create_repository(self, files):
        os.mkdir(self.clone)
        self.run_git("init", "--bare", "-b", "main", self.remote)
        self.run_git("init", "-b", "main")
        self.run_git("remote", "add", "origin", self.remote)
        self.commit_files(files, "Initial commit")
        self.run_git("push", "origin", "main")

    def commit_files(self, files, message):
        for path, content in files.items():
            os.makedirs(os.path.dirname(f"{self.clone}/{path}"), exist_ok=True)
            with open(f"{self.clone}/{path}", "w", encoding="utf-8") as file:
                file.write(content)
        self.run_git("add", "-A")
        self.run_git("commit", "-m", message)

    def push_branch(self, name, files, base="main"):
        self.run_git("checkout", "-B", name, base)
        self.commit_files(files, f"Apply {name}")
        self.run_git("push", "--force", "origin", name)

    def list_mainline_files(self):
        return self.run_git("--git-dir", self.remote, "ls-tree", "-r", "--name-only", "main").splitlines()


def wait_until(condition, timeout_s):
    deadline = time.monotonic() + timeout_s
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return result


def report_result(expected, got):
    print(f"expected: {expected}; got: {got}", flush=True)
    return 0 if expected == got else 1


class Proxy:
    """Forwards HTTP requests to a port. `handle_request(line, forward)` returns the response, or None to drop the connection."""

    def __init__(self, port, target_port, handle_request):
        class Handler(socketserver.StreamRequestHandler):
            def handle(self):
                head = b""
                while (line := self.rfile.readline()).strip():
                    head += b"" if line.lower().startswith(b"connection:") else line
                length = re.search(rb"(?i)content-length: (\d+)", head)
                request = head + b"Connection: close\r\n\r\n" + self.rfile.read(int(length[1]) if length else 0)

                def forward():
                    with socket.create_connection(("127.0.0.1", target_port), timeout=60) as upstream:
                        upstream.sendall(request)
                        return upstream.makefile("rb").read()

                with contextlib.suppress(OSError):
                    self.wfile.write((head and handle_request(head.split(b"\r\n")[0].decode(), forward)) or b"")

        socketserver.ThreadingTCPServer.allow_reuse_address = socketserver.ThreadingTCPServer.daemon_threads = True
        self.port = port
        threading.Thread(target=socketserver.ThreadingTCPServer(("127.0.0.1", port), Handler).serve_forever, daemon=True).start()


def write_client_config(path, ports, token):
    with open(path, "w") as file:
        file.write("format: mergeq-client/1\nurls:\n" + "".join(f"- http://127.0.0.1:{port}\n" for port in ports) + f"token: {token}\n")
    return path
