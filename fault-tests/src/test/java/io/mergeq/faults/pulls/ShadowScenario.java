package io.mergeq.faults.pulls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.mergeq.api.ChangeState;
import io.mergeq.api.ShadowReport;
import io.mergeq.api.ShadowReport.Outcome;
import io.mergeq.cli.testing.CommandProcess;
import io.mergeq.codehost.CodeHostException;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.awaitility.Awaitility;

/** Takes a cluster off a real Gitea, and then follows that host in shadow mode with a read-only token. */
record ShadowScenario(GiteaServer server, Deployment deployment) {
    /** Returns the settings that {@code mergeq connect} edits. */
    static String readSettings(GiteaServer server) {
        return Stream.of("/branch_protections", "/labels", "/hooks", "/collaborators")
                        .map(path ->
                                server.sendAsAdministrator("GET", path, null).toPrettyString())
                        .collect(Collectors.joining())
                        .replaceAll("\"(updated_at|last_login)\".*", "")
                + server.sendAsAdministrator("GET", "", null).path("allow_manual_merge");
    }

    void verifyDisconnect(String initialSettings) {
        assertThatThrownBy(() -> deployment.connectHost("--shadow")).hasMessageContaining("mergeq disconnect first");
        assertThatThrownBy(() -> deployment.runMergeq(List.of("disconnect")))
                .hasMessageContaining("--admin-token-file is required");

        deployment.getClient().getControls().pauseLanding("test");
        TestPullRequest queued = openPullRequest(
                        "left-behind", deployment.getRepository().getInitialCommit(), "m9/file", "text")
                .enterQueue();

        assertThat(deployment.disconnectHost()).contains("Disconnected.", "statuses and comments");

        queued.awaitVerdict(ChangeState.CANCELLED);
        deployment.getClient().getControls().resumeLanding();
        assertThat(readSettings(server)).isEqualTo(initialSettings);
        assertThat(runGit("ls-remote", server.getCloneUrl())).doesNotContain("mergeq");
    }

    /** Release 0.3 recorded no modifications, and a later {@code connect} records only its own. */
    void verifyDisconnectAfterUpgrade() throws IOException {
        deployment.connectHost("--no-shadow");
        Files.delete(deployment.getClusterDirectory().root().resolve("code-host-changes.json"));
        deployment.connectHost("--label=land");

        assertThatThrownBy(deployment::disconnectHost)
                .hasMessageFindingMatch("CONFIGURED +the label land is deleted")
                .hasMessageFindingMatch("MISSING +the branch protection, labels, webhooks and permissions");

        // The protections remain without a record, as for a new directory into which a backup is restored.
        deployment.connectHost();
        assertThatThrownBy(deployment::disconnectHost)
                .hasMessageFindingMatch("MISSING +the branch protection, labels, webhooks and permissions");
    }

    private String runShadowReport() {
        return Programs.runMergeq(List.of(
                "shadow-report", "--config=" + deployment.getClusterDirectory().getClientConfigFile()));
    }

    void verifyShadowMode() throws IOException {
        server.sendAsAdministrator("DELETE", "/branch_protections/main", null);
        String settings = readSettings(server);
        long startMs = System.currentTimeMillis();
        deployment.runMergeq(List.of(
                "connect",
                "gitea",
                "--shadow",
                "--poll-interval=200ms",
                "--token-file=" + server.createBotToken("read-token", "read:repository")));
        assertThat(runShadowReport()).contains("No merge").doesNotContain("connect --shadow");
        String base = runGit("ls-remote", server.getCloneUrl(), "HEAD").substring(0, 40);
        runGit("fetch", server.getCloneUrl(), "HEAD");
        deployment.getClient().getControls().setBudget(0);
        TestPullRequest left = openPullRequest("shadow-left", base, "m10/pair.left", "text");
        TestPullRequest right = openPullRequest("shadow-right", base, "m10/pair.right", "text");
        // Its first commit does not build, so the two must count as one merge.
        TestPullRequest rebased = openPullRequest("shadow-rebased", base, "m11/a.defect", "text")
                .pushCommit(Map.of("m11/a.defect", "", "m11/file", "text"))
                .awaitHeadRef();
        TestPullRequest during = openPullRequest("shadow-during", base, "m10/during", "text");
        mergePullRequest(left, "merge");
        mergePullRequest(rebased, "rebase");
        mergePullRequest(right, "squash");
        mergePullRequest(during, "merge");
        runGit("fetch", server.getCloneUrl(), "HEAD");
        TestPullRequest fix = openPullRequest("shadow-fix", runGit("rev-parse", "FETCH_HEAD"), "m10/pair.right", "");
        mergePullRequest(fix, "merge");
        String refs = runGit("ls-remote", server.getCloneUrl());
        deployment.getClient().getControls().setBudget(4);

        deployment.waitUntil("five verdicts", () -> {
            ShadowReport report = deployment.getClient().getShadowReport();
            return report.merges().size() >= 5
                    && report.listMerges(Outcome.PENDING).isEmpty();
        });
        assertThat(deployment.getClient().getShadowReport().merges())
                .extracting(ShadowReport.Merge::pullRequest, ShadowReport.Merge::outcome)
                .containsExactly(
                        tuple(left.getNumber(), Outcome.WOULD_LAND),
                        tuple(rebased.getNumber(), Outcome.WOULD_LAND),
                        tuple(right.getNumber(), Outcome.WOULD_REJECT),
                        tuple(during.getNumber(), Outcome.NOT_JUDGED),
                        tuple(fix.getNumber(), Outcome.WOULD_LAND));
        assertThat(runShadowReport()).contains("would have landed 3 and rejected 1", "already broken");
        assertThat(runGit("ls-remote", server.getCloneUrl())).isEqualTo(refs);
        assertThat(readSettings(server)).isEqualTo(settings);
        assertThat(server.readRequestLog().requests())
                .filteredOn(request ->
                        request.startedAtMs() >= startMs && request.user().equals(GiteaServer.BOT))
                .isNotEmpty()
                .allMatch(request ->
                        request.method().equals("GET") || request.path().matches(".*/(git-upload-pack|tokens)"));
    }

    private TestPullRequest openPullRequest(String branch, String parentCommit, String path, String content) {
        return new TestPullRequest(
                deployment, TestHost.WRITERS.get(0), branch, "main", parentCommit, Map.of(path, content));
    }

    /** Gitea refuses a merge while it checks for conflicts with a new mainline. */
    private void mergePullRequest(TestPullRequest pullRequest, String style) {
        Awaitility.await()
                .atMost(CommandProcess.TIMEOUT)
                .ignoreException(CodeHostException.class)
                .untilAsserted(() -> server.sendAsAdministrator(
                        "POST", "/pulls/" + pullRequest.getNumber() + "/merge", Map.of("Do", style)));
    }

    private String runGit(String... arguments) {
        return deployment.getRepository().runGit(arguments);
    }
}
