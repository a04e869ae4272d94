package io.mergeq.faults.pulls;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import io.mergeq.cli.cluster.Polling;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.Json;
import io.mergeq.codehost.JsonClient;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.HostPort;
import io.mergeq.verification.cluster.CheckResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A real Gitea. mergeq's account starts without any permission on the repository. */
public final class GiteaServer implements TestHost {
    static final String BOT = "mergeq-bot";

    private static final String ADMINISTRATOR = "root";
    private static final String PASSWORD = "test-password";

    private final Path directory;
    private final URI url;
    private final ServerProcess process;
    private final JsonClient client;
    private final String repository;

    /** Starts a server with its files in {@code directory}, whose ancestors every user must be able to search. */
    public GiteaServer(Path directory, int port) throws IOException {
        this(directory, createLoopbackUrl(port), Optional.empty());
    }

    /** Starts a server at {@code url}, for which {@code settingsFile} may override the settings of {@code tools/start-gitea}. */
    GiteaServer(Path directory, URI url, Optional<Path> settingsFile) throws IOException {
        int port = url.getPort();
        this.directory = Files.createDirectories(directory);
        this.url = url;
        this.repository = REPOSITORY;
        this.process = new ServerProcess(
                directory.resolve("console.log"),
                port,
                Programs.resolveInCheckout("tools/start-gitea"),
                directory.toString(),
                Integer.toString(port),
                settingsFile.map(file -> file.toAbsolutePath().toString()).orElse(""));
        String token = Files.readString(directory.resolve("admin-token")).strip();
        this.client = new JsonClient(url + "/api/v1", () -> token);
        createOrganization();
    }

    private GiteaServer(GiteaServer other, String repository) {
        this.directory = other.directory;
        this.url = other.url;
        this.process = other.process;
        this.client = other.client;
        this.repository = repository;
    }

    @Override
    public GiteaServer createRepository(String name) {
        client.sendJson("POST", "/orgs/wutong/repos", Map.of("name", name, "default_branch", "main"));
        GiteaServer created = new GiteaServer(this, "wutong/" + name);
        WRITERS.forEach(user -> created.setPermission(user, "write"));
        return created;
    }

    private String getRepositoryPath() {
        return "/repos/" + repository;
    }

    static URI createLoopbackUrl(int port) {
        return URI.create("http://" + HostPort.LOOPBACK_HOST + ":" + port);
    }

    private void createOrganization() throws IOException {
        Iterables.concat(WRITERS, List.of(CONTRIBUTOR, BOT)).forEach(this::createUser);
        client.sendJson("POST", "/orgs", Map.of("username", "wutong"));
        createRepository("monorepo");
        createWriteToken();
    }

    /** Makes the repository private but visible to mergeq's account. Returns its URL with a token of the new {@code user}, who can only read. */
    String makePrivate(String user) throws IOException {
        sendAsAdministrator("PATCH", "", Map.of("private", true));
        setPermission(BOT, "read");
        createUser(user);
        setPermission(user, "read");
        return getCloneUrl().replace("://", "://" + user + ":" + createToken(user, "token", "read:repository") + "@");
    }

    private void createUser(String user) {
        client.sendJson(
                "POST",
                "/admin/users",
                Map.of(
                        "username",
                        user,
                        "email",
                        user + "@example.com",
                        "password",
                        PASSWORD,
                        "must_change_password",
                        false));
    }

    /** Creates {@code user} with write permission, and returns its token. */
    String createWriter(String user) throws IOException {
        createUser(user);
        setPermission(user, "write");
        return createToken(user, "token", "write:repository");
    }

    String getApiUrl() {
        return url + "/api/v1";
    }

    private String createToken(String user, String name, String... scopes) throws IOException {
        String response = sendTokenRequest(
                user, "POST", "", Json.MAPPER.writeValueAsString(Map.of("name", name, "scopes", scopes)));
        return Json.MAPPER.readTree(response).required("sha1").asText();
    }

    /** Returns the file with a new token of mergeq's account. */
    Path createBotToken(String name, String... scopes) throws IOException {
        return Files.writeString(directory.resolve(name), createToken(BOT, name, scopes));
    }

    /** Revokes the token of {@link #getConnectArguments}, and writes a new one to its file. */
    void replaceBotToken() throws IOException {
        sendTokenRequest(BOT, "DELETE", "/bot-token", "");
        createWriteToken();
    }

    private void createWriteToken() throws IOException {
        createBotToken("bot-token", "write:repository", "write:issue", "read:user");
    }

    /** Only a password can manage tokens. */
    private String sendTokenRequest(String user, String method, String path, String body) {
        HttpRequest request = HttpRequest.newBuilder(URI.create(url + "/api/v1/users/" + user + "/tokens" + path))
                .header(
                        "Authorization",
                        "Basic " + Base64.getEncoder().encodeToString((user + ":" + PASSWORD).getBytes(UTF_8)))
                .header("Content-Type", "application/json")
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build();
        return HttpClient.newHttpClient()
                .sendAsync(request, HttpResponse.BodyHandlers.ofString())
                .join()
                .body();
    }

    public void setPermission(String user, String permission) {
        sendAsAdministrator("PUT", "/collaborators/" + user, Map.of("permission", permission));
    }

    /** Creates a team with the given permissions on the repository, whose only member is {@code user}. */
    public void createTeam(String name, String user, String codePermission, String pullsPermission) {
        JsonNode team = client.sendJson(
                "POST",
                "/orgs/wutong/teams",
                Map.of(
                        "name",
                        name,
                        "includes_all_repositories",
                        true,
                        "permission",
                        codePermission,
                        "units_map",
                        Map.of("repo.code", codePermission, "repo.pulls", pullsPermission)));
        client.sendJson("PUT", "/teams/" + team.path("id").asLong() + "/members/" + user, null);
    }

    void addOwner(String user) {
        JsonNode teams = client.getJson("/orgs/wutong/teams/search?q=Owners");
        client.sendJson("PUT", "/teams/" + teams.requiredAt("/data/0/id").asLong() + "/members/" + user, null);
    }

    /** Makes {@code main} count only the approvals of a new team, whose only member is {@code user}. */
    public void restrictApprovers(String user) {
        createTeam("approvers", user, "write", "write");
        sendAsAdministrator(
                "PATCH",
                "/branch_protections/main",
                Map.of("enable_approvals_whitelist", true, "approvals_whitelist_teams", List.of("approvers")));
    }

    @Override
    public String getCloneUrl() {
        return url + "/" + repository + ".git";
    }

    @Override
    public String getPushUrl(String user) {
        return url.getScheme() + "://" + user + ":" + PASSWORD + "@" + url.getAuthority() + "/"
                + (user.equals(CONTRIBUTOR) ? user + "/monorepo" : repository) + ".git";
    }

    @Override
    public List<String> getConnectArguments() {
        return List.of(
                "gitea",
                "--token-file=" + directory.resolve("bot-token"),
                "--admin-token-file=" + directory.resolve("admin-token"));
    }

    @Override
    public void protectMainline() {
        // Gitea processes the first push asynchronously.
        Polling.requireCondition(
                "the first push",
                () -> !client.getJson(getRepositoryPath()).path("empty").asBoolean(),
                Duration.ofMinutes(1));
        sendAsUser(CONTRIBUTOR, "POST", "/forks", Map.of());
        sendAsAdministrator(
                "POST",
                "/branch_protections",
                Map.of(
                        "rule_name",
                        "main",
                        "required_approvals",
                        1,
                        "enable_status_check",
                        true,
                        "status_check_contexts",
                        List.of("ci*")));
    }

    /** Gitea runs git inside this transaction, so concurrent calls starve one another of SQLite's single write lock. */
    @Override
    public synchronized long openPullRequest(String user, String branch, String baseBranch, String title) {
        return openConcurrentPullRequest(user, branch, baseBranch, title);
    }

    long openConcurrentPullRequest(String user, String branch, String baseBranch, String title) {
        String head = user.equals(CONTRIBUTOR) ? user + ":" + branch : branch;
        return sendAsUser(user, "POST", "/pulls", Map.of("head", head, "base", baseBranch, "title", title))
                .required("number")
                .asLong();
    }

    @Override
    public void submitReview(long number, String user, String commit, boolean approves) {
        sendAsUser(
                user,
                "POST",
                "/pulls/" + number + "/reviews",
                Map.of("commit_id", commit, "event", approves ? "APPROVED" : "REQUEST_CHANGES", "body", "Reviewed."));
    }

    @Override
    public void dismissReviews(long number) {
        String path = "/pulls/" + number + "/reviews";
        for (JsonNode review : client.getJson(getRepositoryPath() + path)) {
            sendAsAdministrator(
                    "POST", path + "/" + review.path("id").asLong() + "/dismissals", Map.of("message", "Withdrawn."));
        }
    }

    @Override
    public void setRequiredCheck(String commit, boolean passed) {
        sendAsAdministrator(
                "POST",
                "/statuses/" + commit,
                Map.of("context", REQUIRED_CHECK, "state", passed ? "success" : "failure"));
    }

    @Override
    public void setLabel(long number, String user, boolean present) {
        sendAsUser(
                user,
                "PUT",
                "/issues/" + number + "/labels",
                Map.of("labels", present ? List.of(CodeHostConfig.DEFAULT_LABEL) : List.of()));
    }

    @Override
    public void closePullRequest(long number) {
        sendAsAdministrator("PATCH", "/pulls/" + number, Map.of("state", "closed"));
    }

    @Override
    public void retargetPullRequest(long number, String baseBranch) {
        sendAsAdministrator("PATCH", "/pulls/" + number, Map.of("base", baseBranch));
    }

    @Override
    public void enableBranchDeletion() {
        sendAsAdministrator("PATCH", "", Map.of("has_pull_requests", true, "default_delete_branch_after_merge", true));
    }

    @Override
    public String formatMergeSubject(long number, String title, String user, String branch) {
        return "Merge pull request '" + title + "' (#" + number + ") from "
                + (user.equals(CONTRIBUTOR) ? user + "/monorepo:" : "") + branch + " into main";
    }

    @Override
    public View readPullRequest(long number) {
        JsonNode pull = client.getJson(getRepositoryPath() + "/pulls/" + number);
        JsonNode statuses = client.getJson(
                        getRepositoryPath() + "/commits/" + pull.at("/head/sha").asText() + "/status")
                .path("statuses");
        return new View(
                pull.path("state").asText().equals("open"),
                pull.at("/base/ref").asText(),
                pull.path("merged").asBoolean() ? pull.path("merge_commit_sha").asText() : null,
                Json.containsName(pull.path("labels"), CodeHostConfig.DEFAULT_LABEL),
                Json.streamElements(statuses)
                        .filter(status -> status.path("context").asText().equals(CodeHost.STATUS_NAME))
                        .map(status -> status.path("description").asText())
                        .collect(Collectors.joining()),
                client.getJson(getRepositoryPath() + "/issues/" + number + "/comments")
                        .findValuesAsText("body"));
    }

    @Override
    public void restartServer(Duration outage) throws IOException, InterruptedException {
        process.restartProcess(outage);
    }

    @Override
    public void killServer(Duration outage) throws IOException, InterruptedException {
        process.killProcess(outage);
    }

    @Override
    public List<CheckResult> checkTraffic() {
        return List.of();
    }

    @Override
    public void close() {
        if (repository.equals(REPOSITORY)) {
            process.close();
        }
    }

    /**
     * Switches the repository's git hooks with {@code names}. Each starts a Gitea process for 0.1 s, although {@code update} does
     * nothing for a branch, and none does anything when Gitea creates the ref of a pull request.
     */
    void setHooksEnabled(boolean enabled, String... names) throws IOException {
        for (String name : names) {
            Files.setPosixFilePermissions(
                    getRepositoryDirectory().resolve("hooks/" + name),
                    PosixFilePermissions.fromString(enabled ? "rwxr-xr-x" : "rw-r--r--"));
        }
    }

    /** Adds the shell commands {@code script} to the repository's hook {@code name}. They run in {@link #getRepositoryDirectory}. */
    void addHook(String name, String script) throws IOException {
        Path file = getRepositoryDirectory().resolve("hooks/" + name + ".d/test");
        Files.setPosixFilePermissions(
                Files.writeString(file, "#!/bin/sh\n" + script), PosixFilePermissions.fromString("rwxr-xr-x"));
    }

    /** Runs the {@code commands} of git fast-import in the repository's files. A push takes quadratic time in its refs. */
    void importCommits(String commands) {
        Programs.runProgram(
                getRepositoryDirectory(),
                commands,
                "sh",
                "-c",
                "git --git-dir=. fast-import --quiet && git --git-dir=. pack-refs --all && chown -R --reference=. .");
    }

    Path getRepositoryDirectory() {
        return directory.resolve("data/gitea-repositories/" + repository + ".git");
    }

    /** Packs the refs and objects, as Gitea's periodic maintenance does. */
    void collectGarbage() {
        client.sendJson("POST", "/admin/cron/git_gc_repos", null);
    }

    Set<Long> listMergedNumbers() {
        return client.listPages(getRepositoryPath() + "/issues?type=pulls&state=closed&limit=50", 50, "").stream()
                .filter(issue -> issue.at("/pull_request/merged").asBoolean())
                .map(issue -> issue.path("number").asLong())
                .collect(Collectors.toSet());
    }

    void runWhileStopped(Runnable action) throws IOException {
        process.runWhileStopped(action);
    }

    RequestLog readRequestLog() {
        try {
            return RequestLog.readFile(directory.resolve("requests.log"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    JsonNode sendAsAdministrator(String method, String path, @Nullable Object body) {
        return sendAsUser(ADMINISTRATOR, method, path, body);
    }

    /** Sends a request to {@code path} of the repository. */
    JsonNode sendAsUser(String user, String method, String path, @Nullable Object body) {
        return client.sendJson(method, getRepositoryPath() + path + "?sudo=" + user, body);
    }
}
