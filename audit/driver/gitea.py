"""A real Gitea on loopback, with the repository to which the cluster is connected, and one fork."""

import base64
import http.client
import json
import shutil
import socket
import subprocess
import threading
import time
from contextlib import closing
from pathlib import Path
from typing import Any

from audit.driver.client import TRANSPORT_ERRORS
from audit.driver.network import HOST
from audit.driver.polling import wait_until
from audit.driver.remote import MAINLINE, Remote
from audit.record import Json

START_SCRIPT = Path(__file__).parents[2] / "tools/start-gitea"
# The password that START_SCRIPT gives the administrator. The other test users get it too.
PASSWORD = "test-password"
REPOSITORY = "/repos/root/audit"

START_TIMEOUT_S = 120


class GiteaError(RuntimeError):
    """A response with an error status."""


class Gitea:
    def __init__(self, directory: Path, port: int | None) -> None:
        with socket.create_server((HOST, port or 0)) as listener:
            self._port = listener.getsockname()[1]
        self.directory = directory
        self.url = self.get_url("audit")
        # Held while a restore replaces the repositories on disk.
        self.restore_lock = threading.Lock()
        directory.mkdir()
        self._start_server()

    def _start_server(self) -> None:
        with (self.directory / "console.log").open("ab") as log:
            command = [str(START_SCRIPT), str(self.directory), str(self._port)]
            self.process = subprocess.Popen(command, stdout=log, stderr=log)

    def get_url(self, repository: str) -> str:
        return f"http://{HOST}:{self._port}/root/{repository}.git"

    def get_push_url(self, owner: str, repository: str = "audit") -> str:
        return f"http://author:{PASSWORD}@{HOST}:{self._port}/{owner}/{repository}.git"

    def stop_server(self) -> None:
        self.process.kill()
        self.process.wait()

    def _stop_gracefully(self) -> None:
        """Lets running pushes end, so that nothing writes to the directory afterwards."""
        self.process.terminate()
        self.process.wait(START_TIMEOUT_S)

    def create_backup(self) -> float:
        """Returns a time at which the server was stopped."""
        self._stop_gracefully()
        shutil.rmtree(self.directory / "backup", ignore_errors=True)
        subprocess.run(["cp", "--archive", self.directory / "data", self.directory / "backup"], check=True)
        return self._restart_server()

    def restore_backup(self) -> float:
        """Returns a time at which the server was stopped."""
        self._stop_gracefully()
        with self.restore_lock:
            (self.directory / "data").rename(self.directory / f"lost-{time.time_ns()}")
            (self.directory / "backup").rename(self.directory / "data")
        return self._restart_server()

    def _restart_server(self) -> float:
        stop_time = time.time()
        self._start_server()
        self._wait_for_server()
        return stop_time

    def send_request(self, method: str, path: str, body: Json | None = None, user: str = "author") -> Any:
        credentials = base64.b64encode(f"{user}:{PASSWORD}".encode()).decode()
        headers = {"Authorization": f"Basic {credentials}", "Content-Type": "application/json"}
        with closing(http.client.HTTPConnection(HOST, self._port, timeout=120)) as connection:
            connection.request(method, f"/api/v1{path}", json.dumps(body) if body else None, headers)
            response = connection.getresponse()
            content = response.read()
        if response.status >= 300:
            raise GiteaError(f"Gitea answered {method} {path} with status {response.status}: {content!r}")
        return json.loads(content or "null")

    def send_with_retries(self, method: str, path: str, body: Json | None, user: str) -> None:
        """Repeats the request while the server is down."""

        def try_request() -> bool:
            try:
                self.send_request(method, path, body, user)
            except TRANSPORT_ERRORS:
                return False
            return True

        if not wait_until(try_request, START_TIMEOUT_S):
            raise TimeoutError(f"Gitea did not answer within {START_TIMEOUT_S} s; see {self.directory}")

    def _wait_for_server(self) -> None:
        self.send_with_retries("GET", "/version", None, "root")

    def create_user(self, user: str) -> None:
        account = {"username": user, "email": f"{user}@example.com", "password": PASSWORD}
        self.send_request("POST", "/admin/users", {**account, "must_change_password": False}, "root")

    def create_repository(self, name: str, writers: list[str]) -> None:
        self.send_request("POST", "/user/repos", {"name": name, "default_branch": "main"}, "root")
        for user in writers:
            self.send_request("PUT", f"/repos/root/{name}/collaborators/{user}", {"permission": "write"}, "root")

    def create_repositories(self, source: Remote) -> None:
        self._wait_for_server()
        users = ["author", "reviewer", "queue"]
        for user in users:
            self.create_user(user)
        self.create_repository("audit", users)
        source.run_git("push", self.get_push_url("root"), MAINLINE)
        wait_until(lambda: not self.send_request("GET", REPOSITORY)["empty"], 60)
        self.send_request("POST", f"{REPOSITORY}/forks", {"name": "audit"})

    def create_connection_flags(self, is_shadow: bool) -> list[object]:
        """Returns the flags of `mergeq connect gitea`. The token can write even in shadow mode, so a write shows."""
        body = {"name": "audit", "scopes": ["write:repository", "write:issue", "read:user"]}
        token_file = self.directory / "queue-token"
        token_file.write_text(self.send_request("POST", "/users/queue/tokens", body, "queue")["sha1"])
        mode_flags = ["--shadow"] if is_shadow else ["--admin-token-file", self.directory / "admin-token"]
        return ["--token-file", token_file, *mode_flags]
