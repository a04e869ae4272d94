"""Additions to the Gitea fixture: a small CI that polls the branches mergeq/build/* and posts commit statuses."""
import dataclasses
import threading

from lib.pulls_support import *

CI_ACCOUNT = "ci-bot"
BASE_PORT = int(os.environ.get("BASE_PORT", "19000"))
IS_CONTROL = "--control" in sys.argv


@dataclasses.dataclass
class Run:
    branch: str
    commit: str
    files: list
    message: str
    started_s: float
    ended_s: float = None

    def list_trailers(self, key):
        return [urllib.parse.unquote(value) for value in re.findall(rf"^{key}: (.*)$", self.message, re.MULTILINE)]


class PollingCi:
    """Calls self.handler(run) in a new thread, once for each branch. The default handler fails a tree with a file named defect*."""

    def __init__(self, fixture, checks=("ci/linux", "ci/windows"), repository=None, duration_s=1):
        self.fixture, self.checks, self.duration_s = fixture, list(checks), duration_s
        self.repository = repository or fixture.repository
        self.git_directory = f"{fixture.gitea_directory}/data/gitea-repositories/{self.repository}.git"
        self.runs, self.handler, self.may_finish, self.account = [], self.run_checks, threading.Event(), CI_ACCOUNT
        self.may_finish.set()
        threading.Thread(target=self.poll_branches, daemon=True).start()

    def read_git(self, *arguments):
        return subprocess.run(["git", "--git-dir", self.git_directory, *arguments], capture_output=True, text=True).stdout

    def list_branches(self):
        return dict(line.split() for line in self.read_git(
            "for-each-ref", "--format=%(refname:lstrip=2) %(objectname)", "refs/heads/mergeq/build/").splitlines())

    def list_files(self, revision):
        return self.read_git("ls-tree", "-r", "--name-only", revision).splitlines()

    def poll_branches(self):
        while not self.fixture.is_closed:
            for branch, commit in self.list_branches().items():
                if all(run.commit != commit for run in self.runs):
                    run = Run(branch, commit, self.list_files(commit), self.read_git("log", "-1", "--format=%B", commit), time.time())
                    self.runs.append(run)
                    threading.Thread(target=self.execute_run, args=(run,), daemon=True).start()
            time.sleep(0.25)

    def execute_run(self, run):
        self.handler(run)
        run.ended_s = run.ended_s or time.time()

    def post_status(self, run, check, state, description="", attempt=1, user=None):
        """Repeats the request until Gitea accepts it."""
        fields = {"context": check, "state": state, "description": description or {"pending": "Running"}.get(state, state),
                  "target_url": f"{self.fixture.url}/ci/{run.branch.rsplit('/', 1)[1]}/{urllib.parse.quote(check)}/{attempt}"}
        while not self.fixture.is_closed and self.fixture.send_request(
                "POST", f"/repos/{self.repository}/statuses/{run.commit}", fields, user or self.account)[0] != 201:
            time.sleep(0.5)

    def run_checks(self, run):
        checks = list(self.checks)
        for check in checks:
            self.post_status(run, check, "pending")
        time.sleep(self.duration_s)
        self.may_finish.wait()
        run.ended_s = time.time()
        for check in checks:
            self.post_status(run, check, "failure" if any(name.startswith("defect") for name in run.files) else "success")


class CiFixture(GiteaFixture):
    """A Gitea with the account ci-bot, and a cluster without workers."""

    is_closed = False

    def __init__(self, files=None, base_port=BASE_PORT):
        super().__init__(base_port, files or {"README": "text\n"})

    def __exit__(self, *arguments):
        self.is_closed = True
        super().__exit__(*arguments)

    def create_repository(self):
        super().create_repository()
        self.create_user(CI_ACCOUNT)
        self.call_repository_api("PUT", f"/collaborators/{CI_ACCOUNT}", {"permission": "write"})

    def require_mergeq(self, *arguments):
        result = self.run_mergeq(*arguments)
        if result.returncode:
            raise RuntimeError(f"mergeq {arguments} exited with status {result.returncode}: {result.stdout}{result.stderr}")
        return result.stdout

    def print_mergeq(self, *arguments):
        result = self.run_mergeq(*arguments)
        print(f"$ mergeq {' '.join(arguments)} -> {result.returncode}\n{result.stdout}{result.stderr}".replace(self.directory, "."), flush=True)
        return result

    def start_ci_cluster(self, *connect_options, checks=("ci/linux", "ci/windows"), budget=4, coordinator_count=1, cluster_options=("--workers", "0")):
        self.require_mergeq("cluster", "up", "--data-dir", self.cluster, "--repository", self.remote, "--budget", str(budget),
                            "--coordinators", str(coordinator_count), "--base-port", str(self.base_port + 10), *cluster_options)
        result = self.connect_cluster(*format_checks(checks), "--ci-account", CI_ACCOUNT, *connect_options)
        if result.returncode:
            raise RuntimeError(f"connect exited with status {result.returncode}: {result.stdout}{result.stderr}")

    def format_reconnect(self, *options):
        return "connect", "--data-dir", self.cluster, "--admin-token-file", f"{self.directory}/{ADMINISTRATOR}.token", *options

    def create_branch(self, name, revision="main"):
        self.run_git("push", "origin", f"{revision}:refs/heads/{name}")
        self.wait_for_branch(name)

    def queue_pull_request(self, branch, files=None, base=None):
        """Opens, approves and labels a pull request that adds files to the remote's branch base."""
        self.run_git("fetch", "--prune", "origin")
        self.push_branch(branch, files or {f"{branch}.txt": branch}, f"origin/{base or self.default_branch}")
        number = self.open_pull_request(branch, base=base)
        self.approve_and_label(number)
        return number

    def list_ci_runs(self):
        return json.loads(self.require_mergeq("ci", "runs", "--all-queues", "--json"))["runs"]


def format_checks(checks):
    return [argument for check in checks for argument in ("--ci-check", check)]


def require_condition(predicate, description, timeout_s=60):
    if not (result := wait_until(predicate, timeout_s)):
        raise RuntimeError(f"set-up failed: {description} within timeout_s={timeout_s}")
    return result


class ActionsRunner:
    """Speaks the runner protocol of Gitea Actions. Calls handler(job_name, context) in a new thread for each task, and reports its result."""

    def __init__(self, fixture, handler):
        self.fixture, self.handler, self.headers = fixture, handler, {"Content-Type": "application/json"}
        token = fixture.call_repository_api("POST", "/actions/runners/registration-token")["token"]
        runner = self.call_service("Register", {"name": "runner", "token": token, "version": "1", "labels": ["any"]})["runner"]
        self.headers.update({"x-runner-uuid": runner["uuid"], "x-runner-token": runner["token"]})
        threading.Thread(target=self.poll_tasks, daemon=True).start()

    def call_service(self, method, body):
        request = urllib.request.Request(f"{self.fixture.url}/api/actions/runner.v1.RunnerService/{method}", json.dumps(body).encode(), self.headers)
        return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60))

    def poll_tasks(self):
        while not self.fixture.is_closed:
            try:
                task = self.call_service("FetchTask", {}).get("task")
            except OSError:
                task = None
            if task:
                threading.Thread(target=self.execute_task, args=(task,), daemon=True).start()
            else:
                time.sleep(0.5)

    def execute_task(self, task):
        result = self.handler(task["context"]["job"], task["context"])
        if not self.fixture.is_closed:
            stop_time = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
            self.call_service("UpdateTask", {"state": {"id": task["id"], "result": f"RESULT_{result.upper()}", "stoppedAt": stop_time}})


def start_actions_cluster(fixture, checks, *connect_options, budget=4):
    owners = next(team for team in fixture.call_api("GET", "/orgs/acme/teams") if team["name"] == "Owners")
    fixture.call_api("PUT", f"/teams/{owners['id']}/members/{BOT}")
    fixture.require_mergeq("cluster", "up", "--data-dir", fixture.cluster, "--repository", fixture.remote, "--budget", str(budget),
                           "--coordinators", "1", "--workers", "0", "--base-port", str(fixture.base_port + 10))
    result = fixture.connect_cluster(*format_checks(checks), *connect_options)
    if result.returncode:
        raise RuntimeError(f"connect exited with status {result.returncode}: {result.stdout}{result.stderr}")


def click_button(fixture, user, path):
    """Signs in to Gitea's pages as user, and sends the POST request of a button."""
    cookies = http.cookiejar.CookieJar()
    browser = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPCookieProcessor(cookies))

    def submit_form(form_path, **fields):
        fields["_csrf"] = next((cookie.value for cookie in cookies if cookie.name == "_csrf"), "")
        browser.open(fixture.url + form_path, urllib.parse.urlencode(fields).encode(), timeout=60).read()

    browser.open(f"{fixture.url}/user/login", timeout=60).read()
    submit_form("/user/login", user_name=user, password=PASSWORD)
    submit_form(path)
