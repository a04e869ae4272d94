package io.mergeq.faults.pulls;

import com.fasterxml.jackson.databind.JsonNode;
import io.mergeq.cli.cluster.Polling;
import io.mergeq.codehost.JsonClient;
import io.mergeq.config.CiCancellation;
import io.mergeq.config.LoopbackPorts;
import io.mergeq.config.Token;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A real Buildbot that polls a Gitea and posts statuses, with the settings that the manual recommends. It would also build a fence. */
final class BuildbotServer implements TestCi {
    static final String ACCOUNT = "ci-bot";
    static final CiCancellation.Login LOGIN = new CiCancellation.Login("queue", new Token("test-password"));

    private static final String CONFIGURATION = """
            import os
            from buildbot.plugins import changes, reporters, schedulers, steps, util, worker

            url, port = os.environ["CLONE_URL"], os.environ["PORT"]
            checks = os.environ["CHECKS"].split()
            workers = [f"worker-{index}" for index in range(int(os.environ["WORKER_COUNT"]))]
            # The workers share the master's process, whose statuses would lag behind the many commands of steps.Git.
            script = 'git init -q && git fetch -q "$0" "$1" && git checkout -qf "$2" && sh test.sh "$3"'
            factory = util.BuildFactory([steps.ShellCommand(
                command=["sh", "-c", script, url, *map(util.Property, ["branch", "revision", "buildername"])],
                logEnviron=False, maxTime=int(os.environ["TIMEOUT_S"]))])
            # The scheduler misses one change for each creation of this file, as it does if the master dies after storing it.
            loss_file = os.path.join(basedir, "lose-push")

            def is_scheduled(change):
                if "\\nMergeq-Run: " in change.comments and os.path.exists(loss_file):
                    os.remove(loss_file)
                    return False
                return "\\nMergeq-Run: " in change.comments or "fence" in change.branch

            BuildmasterConfig = dict(
                buildbotNetUsageData=None,
                buildbotURL=f"http://127.0.0.1:{port}/",
                protocols={"null": {}},
                www=dict(
                    port=f"tcp:{port}:interface=127.0.0.1",
                    auth=util.UserPasswordAuth({"queue": "test-password"}),
                    authz=util.Authz(
                        allowRules=[util.AnyControlEndpointMatcher(role="operators")],
                        roleMatchers=[util.RolesFromUsername(roles=["operators"], usernames=["queue"])]),
                    avatar_methods=[]),
                workers=[worker.LocalWorker(name) for name in workers],
                change_source=[changes.GitPoller(
                    url, workdir="poller", pollInterval=2, pollAtLaunch=True,
                    branches=lambda ref: ref == "refs/heads/main" or ref.startswith("refs/heads/mergeq/"))],
                schedulers=[schedulers.AnyBranchScheduler(
                    name="merge-queue", builderNames=checks,
                    change_filter=util.ChangeFilter(filter_fn=is_scheduled))],
                builders=[util.BuilderConfig(name=check, workernames=workers, factory=factory) for check in checks],
                services=[reporters.GitHubStatusPush(
                    token=os.environ["TOKEN"], baseURL=os.environ["API_URL"], context=util.Property("buildername"))])
            """;

    private final int port = LoopbackPorts.findFreeRange(1);
    private final Path loginFile;
    private final Path lossFile;
    private final ServerProcess process;

    /** Each of the {@code workerCount} workers can run every check at once, and stops one after {@code timeout}. */
    BuildbotServer(Path directory, GiteaServer gitea, int workerCount, Duration timeout) throws IOException {
        // The REST API needs the web plugin "base", which Debian does not package.
        Path plugin = Files.createDirectories(directory.resolve("empty_page-1.dist-info"));
        Files.writeString(plugin.resolve("METADATA"), "Name: empty_page\nVersion: 1\n");
        Files.writeString(plugin.resolve("entry_points.txt"), "[buildbot.www]\nbase = empty_page:application\n");
        Files.writeString(directory.resolve("empty_page.py"), """
                from types import SimpleNamespace
                from twisted.web.resource import Resource
                application = SimpleNamespace(resource=Resource(), static_dir=".", description="No web page", version="1")
                """);
        Files.writeString(directory.resolve("master.cfg"), CONFIGURATION);
        lossFile = directory.resolve("lose-push");
        loginFile = Files.writeString(
                directory.resolve("login"),
                LOGIN.user() + ":" + LOGIN.password().value());
        Programs.runProgram(directory, "", "buildbot", "create-master", "--quiet", ".");
        process = new ServerProcess(
                directory.resolve("console.log"),
                port,
                "env",
                "PYTHONPATH=" + directory,
                "PORT=" + port,
                "CLONE_URL=" + gitea.getPushUrl(ACCOUNT),
                "API_URL=" + gitea.getApiUrl(),
                "TOKEN=" + gitea.createWriter(ACCOUNT),
                "CHECKS=" + String.join(" ", CHECKS),
                "WORKER_COUNT=" + workerCount,
                "TIMEOUT_S=" + timeout.toSeconds(),
                "buildbot",
                "start",
                "--nodaemon",
                directory.toString());
        // Buildbot builds nothing that its first poll finds.
        Polling.requireCondition(
                "Buildbot's first poll",
                () -> Files.exists(directory.resolve("poller/refs/buildbot")),
                Duration.ofMinutes(1));
    }

    URI getUrl() {
        return GiteaServer.createLoopbackUrl(port);
    }

    @Override
    public List<String> getConnectArguments(boolean cancels) {
        List<String> arguments = new ArrayList<>(List.of("--ci-account=" + ACCOUNT));
        if (cancels) {
            arguments.addAll(List.of("--ci-buildbot-url=" + getUrl(), "--ci-buildbot-login-file=" + loginFile));
        }
        return arguments;
    }

    /** Makes Buildbot store the next run's change without scheduling it. */
    void loseNextPush() throws IOException {
        Files.writeString(lossFile, "");
    }

    boolean hasPendingLoss() {
        return Files.exists(lossFile);
    }

    /**
     * A run ends with the last request of its buildset, because a kill can leave the buildset itself incomplete for ever. A request stays
     * incomplete while Buildbot repeats its build. Times are in whole seconds.
     */
    @Override
    public List<Run> listRuns() {
        JsonClient api = new JsonClient(getUrl() + "/api/v2", () -> "");
        JsonNode buildsets = api.getJson("/buildsets").required("buildsets");
        // Buildbot stores a buildset and its requests in one transaction, so each of the above has them now.
        Map<Long, Long> endTimesMs = new HashMap<>();
        for (JsonNode request : api.getJson("/buildrequests").required("buildrequests")) {
            endTimesMs.merge(request.required("buildsetid").asLong(), getEndMs(request), Math::max);
        }
        List<Run> runs = new ArrayList<>();
        for (JsonNode buildset : buildsets) {
            runs.add(new Run(
                    buildset.requiredAt("/sourcestamps/0/branch").asText().replace("refs/heads/", ""),
                    buildset.requiredAt("/sourcestamps/0/revision").asText(),
                    1_000 * buildset.required("submitted_at").asLong(),
                    buildset.required("complete").asBoolean()
                            ? getEndMs(buildset)
                            : endTimesMs.getOrDefault(buildset.required("bsid").asLong(), Long.MAX_VALUE)));
        }
        return runs;
    }

    private static long getEndMs(JsonNode resource) {
        return resource.required("complete").asBoolean()
                ? 1_000 * resource.required("complete_at").asLong()
                : Long.MAX_VALUE;
    }

    @Override
    public void killServer(Duration outage) throws IOException, InterruptedException {
        process.killProcess(outage);
    }

    @Override
    public void close() {
        process.close();
    }
}
