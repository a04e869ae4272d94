"""Additions to the Gitea fixture: an HTTP proxy in front of Gitea's API, and a few reads."""
import html
import http.client
import http.cookiejar
import http.server
import threading

from lib.gitea_fixture import *


class Proxy:
    """Forwards requests to Gitea. handler(method, path, forward) returns (status, headers, body), usually that of forward()."""

    def __init__(self, port, target_port):
        self.url, self.handler, self.requests = f"http://127.0.0.1:{port}", lambda method, path, forward: forward(), []
        proxy = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def read_body(self):
                if self.headers.get("Transfer-Encoding") != "chunked":
                    return self.rfile.read(int(self.headers.get("Content-Length", 0)))
                body = b""
                while size := int(self.rfile.readline(), 16):
                    body += self.rfile.read(size + 2)[:-2]
                self.rfile.readline()
                return body

            def serve(self):
                body = self.read_body()

                def forward():
                    connection = http.client.HTTPConnection("127.0.0.1", target_port, timeout=120)
                    try:
                        headers = {name: value for name, value in self.headers.items() if name.lower() != "transfer-encoding"}
                        connection.request(self.command, self.path, body or None, headers)
                        response = connection.getresponse()
                        return response.status, response.getheaders(), response.read()
                    except (OSError, http.client.HTTPException):
                        return 502, [], b"Bad Gateway"
                    finally:
                        connection.close()

                status, headers, content = proxy.handler(self.command, self.path, forward)
                proxy.requests.append((time.time(), self.command, self.path, status))
                try:
                    self.send_response_only(status)
                    for name, value in headers:
                        if name.lower() not in ("transfer-encoding", "content-length", "connection"):
                            self.send_header(name, value)
                    self.send_header("Content-Length", str(len(content)))
                    self.end_headers()
                    self.wfile.write(content)
                except OSError:
                    self.close_connection = True

            do_GET = do_POST = do_PUT = do_PATCH = do_DELETE = serve

            def log_message(self, *_):
                pass

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 128

            def handle_error(self, *_):
                pass

        self.server = Server(("127.0.0.1", port), Handler)
        threading.Thread(target=self.server.serve_forever, daemon=True).start()


def start_proxy(fixture):
    """Makes the fixture's cluster reach Gitea through a proxy on base_port + 9. Call it before the cluster starts."""
    proxy = Proxy(fixture.base_port + 9, fixture.base_port)
    fixture.remote = f"{proxy.url}/{fixture.repository}.git"
    return proxy


def list_comments(fixture, number):
    return [comment["body"] for comment in fixture.call_repository_api("GET", f"/issues/{number}/comments")]


def describe_change(fixture, change_id):
    change = fixture.get_change(change_id)
    verdict = change.get("verdict") or {}
    return " ".join(filter(None, (change["state"], verdict.get("reason"), verdict.get("actor"))))


def register_oauth_application(fixture):
    """Returns the options of 'mergeq connect' for a new OAuth application."""
    fields = {"name": "mergeq", "confidential_client": True, "redirect_uris": [f"http://127.0.0.1:{fixture.base_port + 1}/auth/callback"]}
    application = fixture.call_api("POST", "/user/applications/oauth2", fields)
    with open(f"{fixture.directory}/client-secret", "w", opener=lambda path, flags: os.open(path, flags, 0o600)) as file:
        file.write(application["client_secret"])
    return "--oauth-client-id", application["client_id"], "--oauth-secret-file", f"{fixture.directory}/client-secret"


def call_queue(fixture, method, route, token=None, body=None):
    """Returns the status and the parsed body of a request to the first coordinator."""
    headers = {"Content-Type": "application/json", **({"Authorization": f"Bearer {token}"} if token else {})}
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(f"http://127.0.0.1:{fixture.base_port + 1}{route}", data, headers, method=method)
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30) as response:
            return response.status, json.load(response)
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


def sign_in(fixture, user):
    """Signs in through Gitea's forms, as a browser does. Returns the session's token, or None if mergeq refuses the user."""
    browser = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPCookieProcessor(http.cookiejar.CookieJar()))

    def submit_form(path, page, **fields):
        hidden = {name: html.unescape(value) for name, value in re.findall(r'<input type="hidden" name="(\w+)" value="([^"]*)"', page)}
        return browser.open(fixture.url + path, urllib.parse.urlencode({**hidden, **fields}).encode(), timeout=60).read().decode()

    submit_form("/user/login", browser.open(f"{fixture.url}/user/login", timeout=60).read().decode(), user_name=user, password=PASSWORD)
    try:
        page = browser.open(f"http://127.0.0.1:{fixture.base_port + 1}/auth/login?cli=1", timeout=60).read().decode()
        if "/login/oauth/grant" in page:
            page = submit_form("/login/oauth/grant", page, granted="true")
    except urllib.error.HTTPError as error:
        if error.code != 403:
            raise
        return None
    return call_queue(fixture, "POST", "/auth/redeem", body={"code": page.split()[-1]})[1]["token"]
