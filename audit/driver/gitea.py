"""A real Gitea on loopback, with the repository to which the cluster is connected, and one fork."""

import base64
import http.client
import json
import socket
import subprocess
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


class Gitea:
    def __init__(self, directory: Path, port: int | None) -> None:
        with socket.create_server((HOST, port or 0)) as listener:
            self._port = listener.getsockname()[1]
        self._directory = directory
        self.url = f"http://{HOST}:{self._port}/root/audit.git"
        directory.mkdir()
        with (directory / "console.log").open("wb") as log:
            command = [str(START_SCRIPT), str(directory), str(self._port)]
            self.process = subprocess.Popen(command, stdout=log, stderr=log)

    def get_push_url(self, owner: str) -> str:
        return f"http://author:{PASSWORD}@{HOST}:{self._port}/{owner}/audit.git"

    def stop_server(self) -> None:
        self.process.kill()
        self.process.wait()

    def send_request(self, method: str, path: str, body: Json | None = None, user: str = "author") -> Any:
        credentials = base64.b64encode(f"{user}:{PASSWORD}".encode()).decode()
        headers = {"Authorization": f"Basic {credentials}", "Content-Type": "application/json"}
        with closing(http.client.HTTPConnection(HOST, self._port, timeout=120)) as connection:
            connection.request(method, f"/api/v1{path}", json.dumps(body) if body else None, headers)
            response = connection.getresponse()
            content = response.read()
        if response.status >= 300:
            raise RuntimeError(f"Gitea answered {method} {path} with status {response.status}: {content!r}")
        return json.loads(content or "null")

    def _is_ready(self) -> bool:
        try:
            return bool(self.send_request("GET", "/version", user="root"))
        except TRANSPORT_ERRORS:
            return False

    def create_repositories(self, source: Remote) -> None:
        if not wait_until(self._is_ready, 120):
            raise TimeoutError(f"Gitea did not start within 120 s; see {self._directory}")
        self.send_request("POST", "/user/repos", {"name": "audit", "default_branch": "main"}, "root")
        for user in ("author", "reviewer", "queue"):
            account = {"username": user, "email": f"{user}@example.com", "password": PASSWORD}
            self.send_request("POST", "/admin/users", {**account, "must_change_password": False}, "root")
            self.send_request("PUT", f"{REPOSITORY}/collaborators/{user}", {"permission": "write"}, "root")
        source.run_git("push", self.get_push_url("root"), MAINLINE)
        wait_until(lambda: not self.send_request("GET", REPOSITORY)["empty"], 60)
        self.send_request("POST", f"{REPOSITORY}/forks", {"name": "audit"})

    def create_connection_flags(self, is_shadow: bool) -> list[object]:
        """Returns the flags of `mergeq connect gitea`. The token can write even in shadow mode, so a write shows."""
        body = {"name": "audit", "scopes": ["write:repository", "write:issue", "read:user"]}
        token_file = self._directory / "queue-token"
        token_file.write_text(self.send_request("POST", "/users/queue/tokens", body, "queue")["sha1"])
        mode_flags = ["--shadow"] if is_shadow else ["--admin-token-file", self._directory / "admin-token"]
        return ["--token-file", token_file, *mode_flags]
