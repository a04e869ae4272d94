"""An HTTP client that records every attempt."""

import http.client
import itertools
import json
import time
from contextlib import closing
from typing import Any

from audit.record import Json, Record

RETRYABLE_STATUSES = (0, 429, 500, 503)
RETRY_TIMEOUT_S = 120
RESPONSE_TIMEOUT_S = 4
TRANSPORT_ERRORS = (OSError, http.client.HTTPException)


class PaddedBody(dict[str, Any]):
    """A request body that is sent with leading spaces, as exactly byte_count bytes."""

    def __init__(self, body: Json, byte_count: int) -> None:
        super().__init__(body)
        self.byte_count = byte_count


def encode_body(body: Json) -> str:
    return json.dumps(body).rjust(body.byte_count if isinstance(body, PaddedBody) else 0)


class Client:
    def __init__(self, addresses: list[str], token: str, record: Record) -> None:
        self.addresses = addresses
        self.headers = {"Authorization": f"Bearer {token}"}
        self._record = record
        self._nodes = itertools.cycle(range(len(addresses)))

    def open_connection(self, node: int) -> "closing[http.client.HTTPConnection]":
        return closing(http.client.HTTPConnection(self.addresses[node], timeout=RESPONSE_TIMEOUT_S))

    def send_unrecorded(self, node: int, path: str, body: Json | None = None) -> tuple[int, Json]:
        """Sends a POST, or a GET if body is None. The status is 0 if no complete response arrives."""
        try:
            with self.open_connection(node) as connection:
                method = "GET" if body is None else "POST"
                connection.request(method, path, encode_body(body) if body else None, self.headers)
                response = connection.getresponse()
                return response.status, json.loads(response.read())
        except (*TRANSPORT_ERRORS, json.JSONDecodeError) as error:
            return 0, {"code": "no_response", "message": repr(error)}

    def send_once(
        self, operation: str, path: str, body: Json | None = None, subject: str = "", node: int | None = None
    ) -> Json:
        """Sends one attempt to node, by default the next in rotation, and returns its entry in Record.requests."""
        node = next(self._nodes) if node is None else node
        request = {"operation": operation, "subject": subject, "body": body, "node": node, "start": time.time()}
        request["status"], request["response"] = self.send_unrecorded(node, path, body)
        request["end"] = time.time()
        self._record.requests.append(request)
        return request

    def send_with_retries(self, operation: str, path: str, body: Json | None = None, subject: str = "") -> Json:
        deadline = time.monotonic() + RETRY_TIMEOUT_S
        while (request := self.send_once(operation, path, body, subject))["status"] in RETRYABLE_STATUSES:
            if time.monotonic() > deadline:
                raise TimeoutError(f"{path} got no definite response in {RETRY_TIMEOUT_S} s: {request}")
            time.sleep(0.25)
        return request

    def read_queue(self) -> Json:
        return self.send_with_retries("read_queue", "/v1/queue")["response"]
