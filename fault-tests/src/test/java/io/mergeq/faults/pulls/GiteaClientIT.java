package io.mergeq.faults.pulls;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import io.mergeq.cli.testing.InstalledPrograms;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.Json;
import io.mergeq.codehost.JsonClient;
import io.mergeq.codehost.MergedPullRequest;
import io.mergeq.codehost.PullRequest;
import io.mergeq.codehost.QueueBranch;
import io.mergeq.codehost.SetupChange;
import io.mergeq.codehost.SetupRequirement;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.CodeHostCredentials;
import io.mergeq.config.LandingConfig;
import io.mergeq.config.LoopbackPorts;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.config.Token;
import io.mergeq.coordinator.pullrequests.RepositoryComparison;
import io.mergeq.git.CommitFiles;
import io.mergeq.git.RemoteQuery;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The client against a real Gitea, without a cluster. */
class GiteaClientIT extends AbstractResponseFaultIT {
    private GiteaServer gitea;
    private Token administratorToken;
    private JsonClient administrator;

    @Override
    TestHost startHost(Path directory) throws IOException {
        InstalledPrograms.requireProgram("gitea");
        Path settings = Files.writeString(root.resolve("settings.ini"), "[server]\nLFS_START_SERVER = true\n");
        gitea = new GiteaServer(
                directory, GiteaServer.createLoopbackUrl(LoopbackPorts.findFreeRange(1)), Optional.of(settings));
        return gitea;
    }

    @Override
    CodeHostCredentials readCredentials(Path directory) throws IOException {
        return new CodeHostCredentials.AccessToken(new Token(Files.readString(directory.resolve("bot-token"))));
    }

    @Override
    void prepareHost() throws IOException {
        administratorToken =
                new Token(Files.readString(root.resolve("host/admin-token")).strip());
        administrator = new JsonClient(getServerUrl() + "/api/v1", administratorToken::value);
        gitea.setPermission(GiteaServer.BOT, "admin");
        gitea.sendAsAdministrator("POST", "/labels", Map.of("name", CodeHostConfig.DEFAULT_LABEL, "color", "#000000"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"wutong/monorepo", "guest/monorepo"})
    void renamedBranchIsNotDeletableWhileAnotherPullRequestUsesIt(String target) throws IOException {
        String branch = "fix-" + target.charAt(0);
        long number = openPullRequest(branch, true);
        administrator.sendJson(
                "POST",
                "/repos/" + target + "/pulls",
                Map.of("head", "wutong:" + branch, "base", "release", "title", "Backport"));
        gitea.closePullRequest(number);
        CodeHost client = createClient();
        PullRequest closed = readPullRequest(client, number);
        assertThat(client.readBranchUsage(closed, branch).deletable()).isFalse();
        assertThat(client.listOpenBases(branch).values())
                .hasSize(target.startsWith("wutong/") ? 1 : 0)
                .allMatch("release"::equals);
        gitea.sendAsAdministrator("PATCH", "/branches/" + branch, Map.of("name", branch + "-login"));
        assertThat(client.readBranchUsage(closed, branch + "-login").deletable())
                .isFalse();
    }

    @Test
    void landedPullRequestThatStillTargetsItsParentIsClosed() throws IOException {
        String commit = repository.createCommit("stacked", repository.getInitialCommit(), Map.of("stacked", "text"));
        repository.runGit("push", gitea.getPushUrl(AUTHOR), "stacked");
        long number = gitea.openPullRequest(AUTHOR, "stacked", "release", "Stacked");
        CodeHost client = createClient();
        assertThat(client.markMerged(readPullRequest(client, number), commit)).isTrue();
        assertThat(readPullRequest(client, number).open()).isFalse();
    }

    @Test
    void dependencyBlocksWithoutAnIssueTracker() throws IOException {
        long blocker = openPullRequest("blocker", true);
        long number = openPullRequest("dependent", true);
        gitea.sendAsAdministrator("PATCH", "", Map.of("has_issues", false));
        gitea.sendAsAdministrator(
                "POST",
                "/issues/" + number + "/dependencies",
                Map.of("owner", "wutong", "repo", "monorepo", "index", blocker));
        assertThat(findUnmetRequirement(createClient(), number).orElse("")).startsWith("it depends on");
    }

    @Test
    void dependencyThatTheQueueCannotReadBlocksOnlyWhileItIsOpen() throws IOException {
        long number = openPullRequest("hidden", true);
        administrator.sendJson("POST", "/orgs/wutong/repos", Map.of("name", "backend", "private", true));
        administrator.sendJson("POST", "/repos/wutong/backend/issues", Map.of("title", "Endpoint"));
        gitea.sendAsAdministrator(
                "POST",
                "/issues/" + number + "/dependencies",
                Map.of("owner", "wutong", "repo", "backend", "index", 1));
        assertThat(findUnmetRequirement(createClient(), number).orElse("")).endsWith("account cannot read");
        administrator.sendJson("PATCH", "/repos/wutong/backend/issues/1", Map.of("state", "closed"));
        assertThat(findUnmetRequirement(createClient(), number)).isEmpty();
    }

    /** The timeline omits code comments, so they empty whole pages. No request counts those of a pending review. */
    @ParameterizedTest
    @CsvSource({"COMMENT, 0", "COMMENT, 150", "PENDING, 150"})
    void dependencyOnALaterPageOfTheTimelineBlocks(String reviewEvent, int codeCommentCount) throws IOException {
        String branch = "timeline-" + reviewEvent + codeCommentCount;
        // Other tests disable the tracker.
        gitea.sendAsAdministrator(
                "PATCH", "", Map.of("has_issues", true, "internal_tracker", Map.of("enable_issue_dependencies", true)));
        long blocker = gitea.sendAsAdministrator("POST", "/issues", Map.of("title", "Blocker"))
                .path("number")
                .asLong();
        long number = openPullRequest(branch, true);
        for (int index = 0; index < 30; index++) {
            gitea.sendAsAdministrator("POST", "/issues/" + number + "/comments", Map.of("body", "Comment " + index));
        }
        List<Map<String, Object>> codeComments =
                Collections.nCopies(codeCommentCount, Map.of("path", branch, "new_position", 1, "body", "Typo"));
        gitea.sendAsUser(
                TestHost.WRITERS.get(2),
                "POST",
                "/pulls/" + number + "/reviews",
                Map.of("event", reviewEvent, "body", "Review", "comments", codeComments));
        if (reviewEvent.equals("PENDING")) {
            Instant reviewTime = Instant.now();
            await().until(() -> Instant.now().getEpochSecond() > reviewTime.getEpochSecond() + 1);
        }
        gitea.sendAsAdministrator(
                "POST",
                "/issues/" + number + "/dependencies",
                Map.of("owner", "wutong", "repo", "monorepo", "index", blocker));
        proxy.setPagesByDefault(true);
        try {
            assertThat(findUnmetRequirement(createClient(), number).orElse("")).startsWith("it depends on");
        } finally {
            proxy.setPagesByDefault(false);
        }
    }

    @Test
    void mergeNamesTheTipFromWhichItMovedTheBranch() throws IOException {
        String tip = repository.createCommit("trunk", repository.getInitialCommit(), Map.of("pushed", "text"));
        String head = repository.createCommit("forwarded", tip, Map.of("forwarded", "text"));
        repository.runGit("push", gitea.getPushUrl(AUTHOR), "trunk", "forwarded");
        long number = gitea.openPullRequest(AUTHOR, "forwarded", "trunk", "Forwarded");
        gitea.sendAsAdministrator(
                "PATCH", "", Map.of("has_pull_requests", true, "allow_fast_forward_only_merge", true));
        await().ignoreExceptionsInstanceOf(CodeHostException.class)
                .untilAsserted(() -> gitea.sendAsAdministrator(
                        "POST", "/pulls/" + number + "/merge", Map.of("Do", "fast-forward-only")));

        MergedPullRequest merged = createClient().findMergedPullRequest(head).orElseThrow();

        assertThat(merged.fastForward()).isTrue();
        assertThat(merged.formerTip().get()).contains(tip);
    }

    @Test
    void gitUrlOfAForkOrOfACopyWithOtherCommitsIsAnotherRepository() throws IOException {
        assertThat(findRepositoryDifference(gitea.getPushUrl(AUTHOR))).isEmpty();
        assertThat(findRepositoryDifference(gitea.getPushUrl(TestHost.CONTRIBUTOR)))
                .contains("the cluster builds and lands on guest/monorepo");

        Path copy = root.resolve("copy.git");
        repository.runGit("clone", "--bare", gitea.getPushUrl(AUTHOR), copy.toString());
        assertThat(findRepositoryDifference(copy.toString()).orElse("")).endsWith("one is a copy of the other");
        String alias = gitea.getPushUrl(AUTHOR).replace("127.0.0.1", "localhost");
        assertThat(findRepositoryDifference(alias)).isEmpty();
        assertThat(repository.runGit("ls-remote", alias, "refs/mergeq/comparison-*"))
                .isEmpty();
        String commit = repository.createCommit("copied", repository.getInitialCommit(), Map.of("copied", "text"));
        repository.runGit("push", "--force", copy.toString(), "copied:main");
        assertThat(findRepositoryDifference(copy.toString()).orElse("")).startsWith("refs/heads/main is at " + commit);
    }

    private Optional<String> findRepositoryDifference(String url) throws IOException {
        RepositoryConfig config = RepositoryConfig.of(url).withCodeHost(createConfig(), LandingConfig.DEFAULT);
        return RemoteQuery.queryRemote(url, new RepositoryComparison(config, createClient())::findDifferenceByPush);
    }

    @Test
    void messageRefersToThePullRequestDespiteAnExternalTracker() throws IOException {
        long number = openPullRequest("tracked", true);
        gitea.sendAsAdministrator(
                "PATCH",
                "",
                Map.of(
                        "has_issues",
                        true,
                        "external_tracker",
                        Map.of("external_tracker_url", "https://tracker.example.test/")));
        assertThat(readPullRequest(createClient(), number).commitMessage().get())
                .contains("(!" + number + ")");
    }

    /** An open bug: see journal/bugs/clients-gitea-message-differs.md. */
    @Test
    void messageNamesTheTopicOfAnAgitPullRequest() throws IOException {
        repository.createCommit("agit", repository.getInitialCommit(), Map.of("agit", "text"));
        repository.runGit("push", "-o", "title=Pushed", gitea.getPushUrl(AUTHOR), "agit:refs/for/main/login-form");
        long number = Json.streamElements(gitea.sendAsAdministrator("GET", "/pulls?limit=50", null))
                .filter(pull -> pull.path("title").asText().equals("Pushed"))
                .findFirst()
                .orElseThrow()
                .path("number")
                .asLong();
        String message = readPullRequest(createClient(), number).commitMessage().get();

        assertThatThrownBy(() -> assertThat(message).contains("login-form"))
                .as("expected to fail")
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void siteAdministratorCanQueueWithoutBeingACollaborator() throws IOException {
        long number = openPullRequest("administered", true);
        gitea.setLabel(number, REVIEWER, false);
        Map<String, Object> account = Map.of(
                "username",
                "operator",
                "email",
                "operator@example.test",
                "password",
                Token.generate().value(),
                "must_change_password",
                false);
        administrator.sendJson("POST", "/admin/users", account);
        administrator.sendJson("PATCH", "/admin/users/operator", Map.of("admin", true, "login_name", "operator"));
        gitea.setLabel(number, "operator", true);
        assertThat(readPullRequest(createClient(), number).labelEvent())
                .extracting(PullRequest.LabelEvent::user, PullRequest.LabelEvent::userCanWrite)
                .containsExactly("operator", true);
    }

    @Test
    void statusThatMovesBetweenTwoPagesIsNotSkipped() throws IOException {
        long number = openPullRequest("paged", true);
        CodeHost client = createClient();
        String commit = readPullRequest(client, number).headCommit();
        for (int index = 0; index < 50; index++) {
            gitea.sendAsAdministrator(
                    "POST", "/statuses/" + commit, Map.of("context", "job-" + index, "state", "success"));
        }
        proxy.setRequestListener(url -> {
            if (url.contains("/status?") && url.endsWith("page=2")) {
                gitea.setRequiredCheck(commit, false);
            }
        });
        try {
            assertThatThrownBy(() -> readPullRequest(client, number)).hasMessageContaining("between two pages");
        } finally {
            proxy.setRequestListener(url -> {});
        }
        assertThat(findUnmetRequirement(client, number).orElse("")).endsWith("has failed");
    }

    @Test
    void pullRequestStopsQualifyingAsSoonAsItsBranchIsDeleted() throws IOException {
        long number = openPullRequest("removed", true);
        // Without this hook, Gitea never closes the pull request.
        gitea.setHooksEnabled(false, "post-receive");
        repository.runGit("push", gitea.getPushUrl(AUTHOR), ":removed");
        gitea.setHooksEnabled(true, "post-receive");
        assertThat(findUnmetRequirement(createClient(), number)).contains("its branch was deleted");
    }

    @Test
    void tipOfTheBaseIsCurrentEvenIfGiteaMissesThePush() throws IOException {
        repository.runGit("push", gitea.getPushUrl(AUTHOR), "main:refs/heads/advanced");
        repository.createCommit("behind", repository.getInitialCommit(), Map.of("behind", "text"));
        repository.runGit("push", gitea.getPushUrl(AUTHOR), "behind");
        long number = gitea.openPullRequest(AUTHOR, "behind", "advanced", "Behind");
        String tip = repository.createCommit("advanced", repository.getInitialCommit(), Map.of("advanced", "text"));
        gitea.setHooksEnabled(false, "post-receive");
        repository.runGit("push", gitea.getPushUrl(AUTHOR), "advanced");
        gitea.setHooksEnabled(true, "post-receive");
        assertThat(readPullRequest(createClient(), number).base().commit()).isEqualTo(tip);
    }

    @ParameterizedTest
    @ValueSource(strings = {"refs/heads/probe/fence", "refs/probe/fence"})
    void findsTheCommitOfExactlyTheNamedRef(String ref) throws IOException {
        CodeHost client = createClient();
        assertThat(client.findRefCommit(ref)).isEmpty();
        repository.runGit("push", gitea.getPushUrl(AUTHOR), "main:" + ref + "-longer");
        assertThat(client.findRefCommit(ref)).isEmpty();

        repository.runGit("push", gitea.getPushUrl(AUTHOR), repository.getInitialCommit() + ":" + ref);

        assertThat(client.findRefCommit(ref)).contains(repository.getInitialCommit());
    }

    @Test
    void requestedReviewerMustApproveTheLatestCommit() throws IOException {
        String owner = TestHost.WRITERS.get(2);
        long number = openPullRequest("owned", true);
        String first = readPullRequest(createClient(), number).headCommit();
        gitea.sendAsAdministrator(
                "PATCH", "/branch_protections/main", Map.of("block_on_official_review_requests", true));
        gitea.sendAsAdministrator(
                "POST", "/pulls/" + number + "/requested_reviewers", Map.of("reviewers", List.of(owner)));
        gitea.submitReview(number, owner, first, true);
        String second = repository.createCommit("owned", first, Map.of("unreviewed", "text"));
        repository.runGit("push", gitea.getPushUrl(AUTHOR), "owned");
        gitea.setRequiredCheck(second, true);
        gitea.submitReview(number, REVIEWER, second, true);
        CodeHost client = createClient();
        await().until(() -> readPullRequest(client, number).headCommit().equals(second));
        assertThat(findUnmetRequirement(client, number))
                .contains("the latest commit lacks the requested approval by " + owner);
        gitea.submitReview(number, owner, second, true);
        assertThat(findUnmetRequirement(client, number)).isEmpty();
    }

    @Test
    void requestForChangesOutlastsANewRequestForAReview() throws IOException {
        String objector = TestHost.WRITERS.get(2);
        long number = openPullRequest("objected", true);
        gitea.sendAsAdministrator(
                "PATCH", "/branch_protections/main", Map.of("block_on_official_review_requests", false));
        CodeHost client = createClient();
        String commit = readPullRequest(client, number).headCommit();
        gitea.submitReview(number, objector, commit, false);
        gitea.sendAsAdministrator(
                "POST", "/pulls/" + number + "/requested_reviewers", Map.of("reviewers", List.of(objector)));
        assertThat(findUnmetRequirement(client, number)).contains(objector + " has requested changes");
        gitea.sendAsUser(
                objector, "POST", "/pulls/" + number + "/reviews", Map.of("event", "COMMENT", "body", "Not yet"));
        assertThat(findUnmetRequirement(client, number)).contains(objector + " has requested changes");
        gitea.submitReview(number, objector, commit, true);
        assertThat(findUnmetRequirement(client, number)).isEmpty();
    }

    @Test
    void teamThatWritesOnlyIssuesCanAddLabels() throws IOException {
        gitea.createTeam("writers", TestHost.WRITERS.get(3), "write", "write");
        administrator.sendJson(
                "POST",
                "/orgs/wutong/teams",
                Map.of(
                        "name",
                        "support",
                        "includes_all_repositories",
                        true,
                        "permission",
                        "read",
                        "units_map",
                        Map.of("repo.code", "read", "repo.pulls", "read", "repo.issues", "write")));
        List<SetupRequirement.Result> results = evaluateSetup(false, new ArrayList<>());
        for (JsonNode created : administrator.listElements("/orgs/wutong/teams")) {
            if (created.path("name").asText().matches("writers|support")) {
                administrator.sendJson("DELETE", "/teams/" + created.path("id"), null);
            }
        }
        assertThat(results).anyMatch(result -> result.requirement().contains("is in team writers"));
    }

    @Test
    void connectLocksNothingWhileABranchOrAnAllowlistIsInTheWayAndDisconnectKeepsATeam() throws IOException {
        String path = "/branch_protections/main";
        List<SetupChange> changes = new ArrayList<>();
        repository.runGit("push", gitea.getPushUrl(AUTHOR), "main:mergeq");
        gitea.sendAsAdministrator(
                "PATCH", path, Map.of("enable_merge_whitelist", true, "merge_whitelist_usernames", List.of(REVIEWER)));
        assertThat(evaluateSetup(true, changes))
                .filteredOn(result -> !result.isSatisfied())
                .map(SetupRequirement.Result::requirement)
                .anyMatch(text -> text.startsWith("no branch is named mergeq"))
                .anyMatch(text -> text.contains("existing merge allowlist"))
                .anyMatch(text -> text.startsWith("branch main is protected"));

        repository.runGit("push", gitea.getPushUrl(AUTHOR), ":mergeq");
        gitea.sendAsAdministrator("PATCH", path, Map.of("enable_merge_whitelist", false));
        assertThat(evaluateSetup(true, changes)).allMatch(SetupRequirement.Result::isSatisfied);
        assertThatThrownBy(() -> repository.runGit("push", gitea.getPushUrl(AUTHOR), "main:mergeq/fence/a"))
                .hasMessageContaining("protected");

        gitea.sendAsAdministrator("PATCH", path, Map.of("push_whitelist_teams", List.of("Owners")));
        JsonClient undoClient =
                new JsonClient(getServerUrl() + "/api/v1/repos/" + TestHost.REPOSITORY, administratorToken::value);
        assertThat(changes.get(changes.size() - 1).undoChange(undoClient).error())
                .endsWith("edited push_whitelist_teams");
    }

    @Test
    void lfsObjectOfAForkIsCopiedAndAMissingOneIsNamed() throws Exception {
        String content = "the pixels of a logo";
        CommitFiles.LfsObject object = new CommitFiles.LfsObject(
                Hashing.sha256().hashString(content, UTF_8).toString(), content.length());
        repository.createCommit("logo", repository.getInitialCommit(), Map.of("logo", "text"));
        repository.runGit("push", gitea.getPushUrl(TestHost.CONTRIBUTOR), "logo");
        long number = gitea.openPullRequest(TestHost.CONTRIBUTOR, "logo", "main", "Logo");
        assertThat(createClient().copyLfsObjects(number, List.of(object)).orElseThrow())
                .contains(object.oid());

        String path = "/monorepo.git/info/lfs/objects/" + object.oid();
        sendLfsRequest("PUT", "/" + TestHost.CONTRIBUTOR + path + "/" + object.size(), content);
        assertThat(createClient().copyLfsObjects(number, List.of(object))).isEmpty();
        assertThat(sendLfsRequest("GET", "/wutong" + path, "")).isEqualTo(content);
    }

    private String sendLfsRequest(String method, String path, String body) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create(getServerUrl() + path))
                .header(
                        "Authorization",
                        "Basic "
                                + Base64.getEncoder()
                                        .encodeToString(("root:" + administratorToken.value()).getBytes(UTF_8)))
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build();
        return HttpClient.newHttpClient()
                .send(request, HttpResponse.BodyHandlers.ofString())
                .body();
    }

    private List<SetupRequirement.Result> evaluateSetup(boolean repairs, List<SetupChange> changes) throws IOException {
        return SetupRequirement.evaluateAll(
                createClient()
                        .listSetupRequirements(
                                Optional.of(administratorToken),
                                List.of(),
                                Optional.empty(),
                                List.of(new QueueBranch("", LandingConfig.DEFAULT))),
                repairs,
                changes::add);
    }
}
