package io.mergeq.faults.pulls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import io.mergeq.cli.testing.InstalledPrograms;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.CodeHosts;
import io.mergeq.codehost.JsonClient;
import io.mergeq.codehost.QueueBranch;
import io.mergeq.codehost.SetupRequirement;
import io.mergeq.codehost.ci.BuildbotCanceller;
import io.mergeq.codehost.ci.CheckState;
import io.mergeq.codehost.ci.CiCanceller;
import io.mergeq.codehost.ci.CiCanceller.Progress;
import io.mergeq.codehost.ci.CiHost;
import io.mergeq.codehost.ci.CiReporter;
import io.mergeq.codehost.ci.CiRun;
import io.mergeq.codehost.ci.CiRunState;
import io.mergeq.codehost.ci.CiRunState.Phase;
import io.mergeq.codehost.ci.CiWebhooks;
import io.mergeq.config.CiCancellation;
import io.mergeq.config.CiConfig;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.CodeHostCredentials;
import io.mergeq.config.LandingConfig;
import io.mergeq.config.LoopbackPorts;
import io.mergeq.config.Token;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.CiLedger;
import io.mergeq.core.model.QueueName;
import io.mergeq.faults.Directories;
import io.mergeq.git.CommitOptions;
import io.mergeq.git.Mirror;
import io.mergeq.git.ci.BuildBranches;
import io.mergeq.git.ci.BuildCommit;
import io.mergeq.git.ci.BuildFence;
import io.mergeq.git.landing.FenceOwner;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** Starts, reads and cancels runs on a real Gitea with its Actions and a real Buildbot, without a cluster. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class GiteaCiIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final FenceOwner OWNER = new FenceOwner("lineage", 1);
    private static final String WRITER = TestHost.WRITERS.get(0);
    private static final CiReporter CI_ACCOUNT = new CiReporter.Account("root");
    private static final String WORKFLOW = """
            on: [push, workflow_dispatch]
            jobs:
              compile: {runs-on: linux, steps: [{run: "true"}]}
              test: {runs-on: linux, needs: compile, steps: [{run: "true"}]}
            """;

    private final Set<String> hintedCommits = ConcurrentHashMap.newKeySet();
    private final URI url = GiteaServer.createLoopbackUrl(LoopbackPorts.findFreeRange(1));
    private Path root;
    private GiteaServer gitea;
    private HttpServer webhookServer;
    private CiHost ci;
    private Mirror mirror;
    private BuildBranches branches;
    private BuildFence fence;
    private String base;
    private long lastRunId;

    @BeforeAll
    void startGitea() throws IOException {
        InstalledPrograms.requireProgram("gitea");
        root = Deployment.createDirectory();
        Path settings = Files.writeString(
                root.resolve("settings.ini"), "[actions]\nENABLED = true\n[api]\nMAX_RESPONSE_ITEMS = 5\n");
        gitea = new GiteaServer(root.resolve("host"), url, Optional.of(settings));
        gitea.setPermission(GiteaServer.BOT, "admin");
        new TestRepository(root.resolve("clone")).runGit("push", gitea.getPushUrl(WRITER), "main");
        startWebhookServer();
        ci = createHost(TestHost.REPOSITORY).getCi();
        mirror = Mirror.open(root.resolve("mirror"), gitea.getPushUrl(GiteaServer.BOT));
        base = mirror.fetchMainline();
        branches = new BuildBranches(mirror);
        fence = branches.claimFence(OWNER, 1, CiLedger.INITIAL, getTimeS()).orElseThrow();
    }

    @AfterAll
    void stopGitea() throws IOException {
        if (webhookServer != null) {
            webhookServer.stop(0);
        }
        if (gitea != null) {
            gitea.close();
            Directories.deleteDirectory(root);
        }
    }

    @Test
    void forgedStatusesNeitherCountNorHideOthers() throws IOException {
        CiRun run = pushRun(CI_ACCOUNT, List.of("a", "b"), writeScriptTree(""));
        postStatus(WRITER, run, "a", "success");
        postStatus(WRITER, run, "b", "success");
        assertThat(readState(run).listUnreportedChecks()).containsExactly("a", "b");
        postStatus("root", run, "b", "pending");
        postStatus("root", run, "a", "failure");
        postStatus(WRITER, run, "a", "success");
        assertThat(readState(run).phase()).isEqualTo(Phase.RUNNING);
        assertThat(readState(run).failedChecks()).containsExactly("a");

        postStatus("root", run, "b", "success");

        assertThat(readState(run).phase())
                .as("with the last status on a second page")
                .isEqualTo(Phase.FAILED);
        await().atMost(TIMEOUT).until(() -> hintedCommits.contains(run.commit()));
    }

    @Test
    void missingCommitHasNotStartedButMissingRepositoryIsAnError() {
        CiRun run = createUnpushedRun();

        assertThat(readState(run).phase()).isEqualTo(Phase.NOT_STARTED);
        assertThatThrownBy(() -> createHost("wutong/absent").getCi().readStates(List.of(run)))
                .hasMessageContaining("404");
    }

    @Test
    void formerLeaderStartsNothingAndDeletionIsRepeatable() throws IOException {
        pushRun(CI_ACCOUNT, List.of("a"), writeScriptTree(""));
        BuildFence former = fence;
        fence = branches.claimFence(OWNER, 2, CiLedger.INITIAL, getTimeS()).orElseThrow();
        Set<BuildId> runs = branches.listBranches().keySet();

        assertThatThrownBy(() -> branches.updateBranches(former, Map.of(new BuildId(999), base), runs, getTimeS()))
                .hasMessageContaining("stale info");
        assertThat(branches.listBranches()).isNotEmpty().containsOnlyKeys(runs);
        fence = branches.updateBranches(fence, Map.of(), runs, getTimeS());
        fence = branches.updateBranches(fence, Map.of(), Set.of(new BuildId(lastRunId)), getTimeS());

        assertThat(branches.listBranches()).isEmpty();
    }

    @Test
    void actionsCountOnlyThePushOfTheBranch() throws IOException, InterruptedException {
        String tree = writeTree("040000 tree "
                + writeTree("040000 tree " + writeFileTree("ci.yml", WORKFLOW) + "\tworkflows") + "\t.gitea");
        GiteaRunner runner = new GiteaRunner(
                url,
                gitea.sendAsAdministrator("POST", "/actions/runners/registration-token", null)
                        .required("token")
                        .asText(),
                "linux");
        CiRun run = pushRun(new CiReporter.Actions(), List.of("test"), tree);
        assertThatThrownBy(() -> readState(run)).hasMessageContaining("team Owners");
        assertThat(listMissingRequirements(new CiConfig.Actions())).containsOnlyOnce("is an owner");
        gitea.addOwner(GiteaServer.BOT);
        assertThat(listMissingRequirements(new CiConfig.Actions())).doesNotContain("Actions");
        assertThat(awaitState(run, state -> state.checks().get("test") == CheckState.QUEUED)
                        .phase())
                .isEqualTo(Phase.NOT_STARTED);
        String task = runner.startJob();
        assertThat(readState(run).phase()).isEqualTo(Phase.RUNNING);
        runner.finishJob(task, "FAILURE");
        CiRunState failed = awaitState(run, CiRunState::hasEnded);
        assertThat(failed.phase()).isEqualTo(Phase.FAILED);
        assertThat(failed.checks()).containsEntry("test", CheckState.SKIPPED);
        assertThat(failed.url()).startsWith(url + "/" + TestHost.REPOSITORY + "/actions/runs/");

        CiRun second = pushRun(new CiReporter.Actions(), List.of("test"), tree);
        runner.finishJob(runner.startJob(), "SUCCESS");
        runner.finishJob(runner.startJob(), "SUCCESS");
        assertThat(awaitState(second, CiRunState::hasEnded).phase()).isEqualTo(Phase.PASSED);

        gitea.sendAsUser(
                WRITER, "POST", "/actions/workflows/ci.yml/dispatches", Map.of("ref", "refs/heads/" + second.branch()));
        mirror.pushRefs(List.of(second.commit() + ":refs/heads/copy"), TIMEOUT).requireSuccess();
        runner.finishJob(runner.startJob(), "FAILURE");
        runner.finishJob(runner.startJob(), "FAILURE");
        assertThat(readState(second).phase()).isEqualTo(Phase.PASSED);
        assertThat(ci.getActionsCanceller().cancelRuns(List.of(second))).containsEntry(second, Progress.UNSUPPORTED);
        await().atMost(TIMEOUT).until(() -> hintedCommits.contains(second.commit()));
    }

    @Test
    void buildbotPassesFailsAndCancelsRuns() throws IOException {
        InstalledPrograms.requireProgram("buildbot");
        try (BuildbotServer buildbot = new BuildbotServer(root.resolve("buildbot"), gitea, 1, Duration.ofMinutes(10))) {
            String readsTrailers =
                    "[ \"$(git log -1 --format='%(trailers:key=Mergeq-Base,key=Mergeq-Target,valueonly,separator=%x20)')\" = '"
                            + base + " //app:lib' ]";
            CiCanceller canceller = new BuildbotCanceller(buildbot.getUrl(), Optional.of(BuildbotServer.LOGIN));
            buildbot.loseNextPush();
            CiRun lost =
                    pushRun(new CiReporter.Account(BuildbotServer.ACCOUNT), TestCi.CHECKS, writeScriptTree("true"));
            await().atMost(TIMEOUT).until(() -> !buildbot.hasPendingLoss());
            long lostAtS = getTimeS();
            assertThat(canceller.findEndedRuns(List.of(lost))).isEmpty();
            await().atMost(TIMEOUT).until(() -> getTimeS() >= lostAtS + 2);
            CiRun passing = pushRun(
                    new CiReporter.Account(BuildbotServer.ACCOUNT), TestCi.CHECKS, writeScriptTree(readsTrailers));
            CiRunState passed = awaitState(passing, CiRunState::hasEnded);
            assertThat(passed.phase()).isEqualTo(Phase.PASSED);
            assertThat(passed.url()).startsWith(buildbot.getUrl().toString());
            assertThat(canceller.findEndedRuns(List.of(createUnpushedRun(), lost)))
                    .containsExactly(lost);

            String blockingTree = writeScriptTree("[ $1 = ci/linux ] && exit 1; exec sleep 600");
            CiRun running = pushRun(new CiReporter.Account(BuildbotServer.ACCOUNT), TestCi.CHECKS, blockingTree);
            CiRunState failing = awaitState(
                    running,
                    state -> state.checks()
                            .equals(Map.of("ci/linux", CheckState.FAILED, "ci/windows", CheckState.RUNNING)));
            assertThat(failing.phase()).isEqualTo(Phase.RUNNING);
            CiRun queued = pushRun(
                    new CiReporter.Account(BuildbotServer.ACCOUNT), TestCi.CHECKS, writeScriptTree("exec sleep 600"));
            awaitState(
                    queued,
                    state -> state.checks()
                            .equals(Map.of("ci/linux", CheckState.RUNNING, "ci/windows", CheckState.QUEUED)));
            cancelRuns(buildbot, queued, running);
            assertThat(awaitState(running, CiRunState::hasEnded).phase()).isEqualTo(Phase.FAILED);
            assertThat(awaitState(queued, CiRunState::hasEnded).phase()).isEqualTo(Phase.CANCELLED);
        }
    }

    @Test
    void setupNamesAnUnknownAccountAndAProtectionOfTheBranches() throws IOException {
        assertThat(listMissingRequirements(new CiConfig.Account(WRITER)))
                .doesNotContain("CI's account", "mergeq/build");
        assertThat(listMissingRequirements(new CiConfig.Account(TestHost.CONTRIBUTOR)))
                .contains("CI's account guest");
        gitea.sendAsAdministrator("POST", "/branch_protections", Map.of("rule_name", "mergeq/**"));
        String missing = listMissingRequirements(new CiConfig.Account("absent"));
        gitea.sendAsAdministrator("DELETE", "/branch_protections/mergeq%2F**", null);

        assertThat(missing).contains("CI's account absent", "no protection rule matches mergeq/build/*");
    }

    private String listMissingRequirements(CiConfig.Reporter reporter) throws IOException {
        return createHost(TestHost.REPOSITORY)
                .listSetupRequirements(
                        Optional.empty(),
                        List.of(),
                        Optional.of(new CiConfig(List.of("test"), reporter)),
                        List.of(new QueueBranch("", LandingConfig.DEFAULT)))
                .stream()
                .filter(requirement -> !requirement.check().getAsBoolean())
                .map(SetupRequirement::description)
                .toList()
                .toString();
    }

    private void cancelRuns(BuildbotServer buildbot, CiRun first, CiRun second) {
        CiCanceller canceller = new BuildbotCanceller(buildbot.getUrl(), Optional.of(BuildbotServer.LOGIN));
        assertThatThrownBy(() -> new BuildbotCanceller(buildbot.getUrl(), Optional.empty()).cancelRuns(List.of(first)))
                .hasMessageContaining("status 403");
        CiCancellation.Login wrongLogin = new CiCancellation.Login("queue", new Token("wrong"));
        assertThatThrownBy(() ->
                        new BuildbotCanceller(buildbot.getUrl(), Optional.of(wrongLogin)).cancelRuns(List.of(first)))
                .hasMessageContaining("status 401");
        CiRun unpushed = createUnpushedRun();
        assertThat(canceller.cancelRuns(List.of(first, unpushed)))
                .isEqualTo(Map.of(first, Progress.STOPPING, unpushed, Progress.NOT_FOUND));
        await().atMost(TIMEOUT).until(() -> canceller.cancelRuns(List.of(first)).get(first) == Progress.ENDED);
        assertThat(countRunningBuilds(buildbot)).isEqualTo(1);
        await().atMost(TIMEOUT)
                .until(() -> canceller.cancelRuns(List.of(second)).get(second) == Progress.ENDED);
        assertThat(countRunningBuilds(buildbot)).isZero();
    }

    private static int countRunningBuilds(BuildbotServer buildbot) {
        return new JsonClient(buildbot.getUrl() + "/api/v2", () -> "")
                .getJson("/builds?complete=false")
                .required("builds")
                .size();
    }

    private void startWebhookServer() throws IOException {
        webhookServer = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        webhookServer.createContext("/", exchange -> {
            CiWebhooks.findCommit(exchange.getRequestBody().readAllBytes()).ifPresent(hintedCommits::add);
            exchange.sendResponseHeaders(204, -1);
            exchange.close();
        });
        webhookServer.start();
        gitea.sendAsAdministrator(
                "POST",
                "/hooks",
                Map.of(
                        "type",
                        "gitea",
                        "active",
                        true,
                        "events",
                        List.of("status", "workflow_run"),
                        "config",
                        Map.of(
                                "content_type",
                                "json",
                                "url",
                                GiteaServer.createLoopbackUrl(
                                        webhookServer.getAddress().getPort()))));
    }

    private CodeHost createHost(String repository) throws IOException {
        CodeHostConfig config = new CodeHostConfig(
                CodeHostConfig.Type.GITEA,
                url,
                repository,
                CodeHostConfig.DEFAULT_LABEL,
                url,
                Token.generate(),
                Duration.ofHours(1),
                new CodeHostCredentials.AccessToken(new Token(Files.readString(root.resolve("host/bot-token")))),
                Optional.empty(),
                CodeHostConfig.Mode.LIVE);
        return CodeHosts.createClient(config, LandingConfig.DEFAULT);
    }

    private CiRun pushRun(CiReporter reporter, List<String> checks, String tree) throws IOException {
        BuildId id = new BuildId(++lastRunId);
        String commit = new BuildCommit(
                        id, OWNER.lineage(), QueueName.DEFAULT, base, tree, checks, List.of("//app:lib"), List.of())
                .writeCommit(mirror, CommitOptions.DEFAULT, getTimeS());
        CiRun run = new CiRun(BuildBranches.formatBranch(id), commit, checks, reporter, Instant.now());
        fence = branches.updateBranches(fence, Map.of(id, commit), Set.of(), getTimeS());
        return run;
    }

    private static CiRun createUnpushedRun() {
        return new CiRun("mergeq/build/b1000", "1".repeat(40), List.of("a"), CI_ACCOUNT, Instant.now());
    }

    private String writeScriptTree(String script) throws IOException {
        return writeFileTree("test.sh", script + "\n");
    }

    private String writeFileTree(String name, String content) throws IOException {
        return writeTree("100644 blob "
                + mirror.getGit()
                        .runWithInput(content, "hash-object", "-w", "--stdin")
                        .getFirstLine() + "\t" + name);
    }

    private String writeTree(String entry) throws IOException {
        return mirror.getGit().runWithInput(entry + "\n", "mktree").getFirstLine();
    }

    private void postStatus(String user, CiRun run, String check, String state) {
        gitea.sendAsUser(user, "POST", "/statuses/" + run.commit(), Map.of("context", check, "state", state));
    }

    private CiRunState readState(CiRun run) {
        return ci.readStates(List.of(run)).get(run);
    }

    private CiRunState awaitState(CiRun run, Predicate<CiRunState> condition) {
        return await().atMost(TIMEOUT).until(() -> readState(run), condition);
    }

    private static long getTimeS() {
        return Instant.now().getEpochSecond();
    }
}
