"""A Gitea server on loopback and a connected one-coordinator cluster, for the bars that land pull requests."""
import base64
import pwd
import socket
import urllib.error

from lib.git_fixture import *

PASSWORD = "fixture-password-1"
ADMINISTRATOR, BOT, AUTHOR, REVIEWER, CODE_OWNER = "operator", "queue-bot", "ines", "tomas", "noor"
GITEA_CONFIGURATION = """RUN_MODE = prod
WORK_PATH = {directory}
[server]
HTTP_ADDR = 127.0.0.1
HTTP_PORT = {port}
ROOT_URL = http://127.0.0.1:{port}/
DISABLE_SSH = true
OFFLINE_MODE = true
[database]
DB_TYPE = sqlite3
PATH = {directory}/gitea.db
SQLITE_JOURNAL_MODE = WAL
SQLITE_TIMEOUT = 20000
[security]
INSTALL_LOCK = true
PASSWORD_HASH_ALGO = pbkdf2_v1
[webhook]
ALLOWED_HOST_LIST = loopback
[cron.update_checker]
ENABLED = false
[log]
LEVEL = Warn
"""


def find_gitea():
    """Returns the path of gitea on PATH, or else of a copy that micromamba installs from conda-forge."""
    path = shutil.which("gitea")
    if path:
        return path
    prefix = os.path.join(tempfile.gettempdir(), f"mergeq-bars-gitea-{os.getuid()}")
    if not os.path.exists(f"{prefix}/bin/gitea"):
        if not shutil.which("micromamba"):
            sys.exit("neither gitea nor micromamba is on PATH")
        subprocess.run(["micromamba", "create", "-y", "-q", "-p", prefix, "--override-channels", "-c", "conda-forge", "gitea=1.25"],
                       check=True, stdout=subprocess.DEVNULL)
    return f"{prefix}/bin/gitea"


def wait_until(predicate, timeout_s=40):
    """Returns the first true result of predicate, or its last result after timeout_s."""
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(0.5)
    return result


class GiteaFixture(Fixture):
    """The repository acme/app with three writers. Gitea listens on base_port, and the coordinator on the next two ports."""

    def __init__(self, base_port, files):
        self.directory = tempfile.mkdtemp(prefix="mergeq-field-")
        self.clone, self.cluster, self.gitea_directory, self.build_lock = (
            f"{self.directory}/{name}" for name in ("clone", "cluster", "gitea", "build.lock"))
        self.base_port, self.files, self.default_branch, self.repository = base_port, files, "main", "acme/app"
        self.url = f"http://127.0.0.1:{base_port}"
        self.remote = f"{self.url}/{self.repository}.git"
        self.tokens, self.gitea_process = {}, None

    def __enter__(self):
        super().__enter__()
        try:
            self.start_gitea()
            self.create_repository()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.run_mergeq("cluster", "down", "--data-dir", self.cluster)
        if self.gitea_process:
            self.gitea_process.kill()
            self.gitea_process.wait()
        shutil.rmtree(self.directory, ignore_errors=True)

    def start_gitea(self):
        # This raises OSError if base_port is in use, so that no request reaches another server.
        socket.create_server(("127.0.0.1", self.base_port)).close()
        os.mkdir(self.gitea_directory)
        configuration_path = f"{self.gitea_directory}/app.ini"
        with open(configuration_path, "w") as file:
            file.write(GITEA_CONFIGURATION.format(directory=self.gitea_directory, port=self.base_port))
        # Gitea refuses to run as root.
        account = pwd.getpwnam("nobody") if os.getuid() == 0 else pwd.getpwuid(os.getuid())
        options = {"cwd": self.gitea_directory, "env": {"PATH": os.environ["PATH"], "HOME": self.gitea_directory, "USER": account.pw_name}}
        if os.getuid() == 0:
            os.chmod(self.directory, 0o711)
            for path in (self.gitea_directory, configuration_path):
                os.chown(path, account.pw_uid, account.pw_gid)
            options.update(user=account.pw_uid, group=account.pw_gid, extra_groups=[])
        command = [find_gitea(), "--config", configuration_path]
        with open(f"{self.directory}/gitea.log", "w") as log_file:
            options.update(stdout=log_file, stderr=log_file)
            subprocess.run([*command, "migrate"], check=True, **options)
            subprocess.run([*command, "admin", "user", "create", "--admin", "--username", ADMINISTRATOR, "--password", PASSWORD,
                            "--email", f"{ADMINISTRATOR}@example.test", "--must-change-password=false"], check=True, **options)
            self.gitea_process = subprocess.Popen([*command, "web"], **options)
        if not wait_until(lambda: self.send_request("GET", "/version", user=None)[0] == 200, 60):
            raise RuntimeError(f"Gitea did not answer on port {self.base_port} within 60 s")

    def create_repository(self):
        self.create_token(ADMINISTRATOR)
        self.call_api("POST", "/orgs", {"username": "acme"})
        self.call_api("POST", "/orgs/acme/repos", {"name": "app", "default_branch": self.default_branch})
        self.create_user(BOT, ["write:repository", "write:issue", "read:user"])
        for user in (AUTHOR, REVIEWER, CODE_OWNER):
            self.create_user(user)
            self.call_repository_api("PUT", f"/collaborators/{user}", {"permission": "write"})
        os.mkdir(self.clone)
        self.run_git("init", "-b", self.default_branch)
        self.run_git("remote", "add", "origin", self.format_push_url(AUTHOR))
        self.commit_files(self.files, "Initial commit")
        self.run_git("push", "origin", self.default_branch)
        self.wait_for_branch(self.default_branch)

    def create_user(self, user, scopes=("all",)):
        self.call_api("POST", "/admin/users",
                      {"username": user, "email": f"{user}@example.test", "password": PASSWORD, "must_change_password": False})
        self.create_token(user, scopes)

    def create_token(self, user, scopes=("all",)):
        self.tokens[user] = self.call_api("POST", f"/users/{user}/tokens", {"name": "fixture", "scopes": scopes}, user)["sha1"]
        with open(f"{self.directory}/{user}.token", "w", opener=lambda path, flags: os.open(path, flags, 0o600)) as file:
            file.write(self.tokens[user])

    def format_push_url(self, user, repository=None):
        return f"http://{user}:{self.tokens[user]}@127.0.0.1:{self.base_port}/{repository or self.repository}.git"

    def send_request(self, method, route, body=None, user=ADMINISTRATOR):
        """Returns the HTTP status and the parsed body. Status 0 is a transport error."""
        headers = {"Content-Type": "application/json"}
        if user:
            headers["Authorization"] = "Basic " + base64.b64encode(f"{user}:{self.tokens.get(user, PASSWORD)}".encode()).decode()
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(f"{self.url}/api/v1{route}", data, headers, method=method)
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60) as response:
                return response.status, json.loads(response.read() or "null")
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode().strip()
        except OSError as error:
            return 0, str(error)

    def call_api(self, method, route, body=None, user=ADMINISTRATOR):
        status, response = self.send_request(method, route, body, user)
        if status // 100 != 2:
            raise RuntimeError(f"{method} {route} as {user} returned status {status}: {response}")
        return response

    def call_repository_api(self, method, route, body=None, user=ADMINISTRATOR):
        return self.call_api(method, f"/repos/{self.repository}{route}", body, user)

    def start_connected_cluster(self, *connect_options, build_command="true", cluster_options=()):
        """Starts and connects a cluster whose builds run build_command once self.build_lock does not exist."""
        self.start_cluster(f"while [ -e '{self.build_lock}' ]; do sleep 0.2; done\n{build_command}",
                           "--base-port", str(self.base_port + 1), "--workers", "1", *cluster_options)
        result = self.connect_cluster(*connect_options)
        if result.returncode:
            raise RuntimeError(f"connect exited with status {result.returncode}: {result.stdout}{result.stderr}")

    def connect_cluster(self, *options):
        return self.run_mergeq("connect", "gitea", "--data-dir", self.cluster, "--token-file", f"{self.directory}/{BOT}.token",
                               "--admin-token-file", f"{self.directory}/{ADMINISTRATOR}.token", "--poll-interval", "2s", *options)

    def block_builds(self):
        open(self.build_lock, "w").close()

    def unblock_builds(self):
        os.remove(self.build_lock)

    def update_protection(self, **fields):
        self.call_repository_api("PATCH", f"/branch_protections/{self.default_branch}", fields)
        time.sleep(3)  # mergeq caches the branch protection for 2 s.

    def has_branch(self, name):
        return self.send_request("GET", f"/repos/{self.repository}/branches/{name}")[0] == 200

    def wait_for_branch(self, name):
        if not wait_until(lambda: self.has_branch(name)):
            raise RuntimeError(f"Gitea does not list branch {name}")

    def open_pull_request(self, branch, files=None, base=None, title=None, description=""):
        """Returns the number of a new pull request from branch. With files, first pushes them to branch as a commit on base."""
        if files:
            self.push_branch(branch, files, base)
        self.wait_for_branch(branch)
        fields = {"head": branch, "base": base or self.default_branch, "title": title or f"Apply {branch}", "body": description}
        return self.call_repository_api("POST", "/pulls", fields, AUTHOR)["number"]

    def get_pull_request(self, number):
        return self.call_repository_api("GET", f"/pulls/{number}")

    def submit_review(self, number, event="APPROVED", user=REVIEWER):
        fields = {"event": event, "body": "Reviewed.", "commit_id": self.get_pull_request(number)["head"]["sha"]}
        return self.call_repository_api("POST", f"/pulls/{number}/reviews", fields, user)["id"]

    def add_label(self, number, user=AUTHOR):
        self.call_repository_api("POST", f"/issues/{number}/labels", {"labels": ["mergeq"]}, user)

    def approve_and_label(self, number):
        self.submit_review(number)
        self.add_label(number)

    def set_check(self, number, context, state):
        self.call_repository_api("POST", f"/statuses/{self.get_pull_request(number)['head']['sha']}", {"context": context, "state": state})

    def get_queue_status(self, number):
        """Returns 'STATE: DESCRIPTION' of the latest status named mergeq on the head commit, or an empty string."""
        route = f"/commits/{self.get_pull_request(number)['head']['sha']}/statuses?sort=leastindex&limit=50"
        statuses = [status for status in self.call_repository_api("GET", route) if status["context"] == "mergeq"]
        latest = max(statuses, key=lambda status: status["id"], default=None)
        return f"{latest['status']}: {latest['description']}" if latest else ""

    def wait_for_status(self, number, pattern="^(success|failure|error)", timeout_s=40):
        """Returns the mergeq status once it matches the regular expression pattern, or after timeout_s."""
        wait_until(lambda: re.search(pattern, self.get_queue_status(number)), timeout_s)
        return self.get_queue_status(number)

    def wait_for_merge(self, number, timeout_s=40):
        return wait_until(lambda: self.get_pull_request(number)["merged"], timeout_s)

    def merge_with_gitea(self, number, method="merge", user=BOT):
        """Sends the request of Gitea's merge button, and returns its HTTP status and body. Retries during Gitea's conflict check."""
        for _ in range(20):
            status, response = self.send_request("POST", f"/repos/{self.repository}/pulls/{number}/merge", {"Do": method}, user)
            if "try again later" not in str(response):
                break
            time.sleep(0.5)
        return status, response

    def fetch_mainline(self):
        self.run_git("fetch", "origin", self.default_branch)
        return self.run_git("rev-parse", "FETCH_HEAD")

    def list_mainline_files(self):
        return self.run_git("ls-tree", "-r", "--name-only", self.fetch_mainline()).splitlines()
