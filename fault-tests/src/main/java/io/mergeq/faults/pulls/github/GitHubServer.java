package io.mergeq.faults.pulls.github;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.javalin.Javalin;
import io.javalin.http.HttpResponseException;
import io.mergeq.codehost.Json;
import io.mergeq.codehost.WebhookHint;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.HostPort;
import io.mergeq.config.Token;
import io.mergeq.faults.pulls.TestHost;
import io.mergeq.verification.cluster.CheckResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.NoSuchAlgorithmException;
import java.security.PublicKey;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;

/** The GitHub test server and its users. They act on its state directly, so only mergeq's traffic counts against the limits. */
public final class GitHubServer implements TestHost {
    /** Names the {@code node_modules} directory with {@code @octokit/openapi} and {@code @octokit/graphql-schema}. */
    public static final String PACKAGES_VARIABLE = "OCTOKIT_NODE_MODULES";

    public static final int APP_ID = RepositoryModel.APP_ID;

    private static final long PUSH_DETECTION_INTERVAL_MS = 500;

    private final Path directory;
    private final ApiDescription description;
    private final RepositoryModel model;
    private final GitHubRoutes routes;
    private final Javalin server;
    private final Queue<String> violations;
    private final HttpClient webhookClient =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final ScheduledExecutorService pushDetector = Executors.newSingleThreadScheduledExecutor();
    private volatile boolean available = true;
    private final String repository;

    public GitHubServer(Path directory, int port) throws IOException {
        Path packages = Path.of(
                Objects.requireNonNull(System.getenv(PACKAGES_VARIABLE), PACKAGES_VARIABLE + " is not set"),
                "@octokit");
        this.directory = Files.createDirectories(directory);
        this.violations = new ConcurrentLinkedQueue<>();
        this.description = new ApiDescription(packages.resolve("openapi/generated/api.github.com.json"));
        this.repository = REPOSITORY;
        this.model = new RepositoryModel(directory, this::sendWebhook);
        this.routes = new GitHubRoutes(
                model,
                description,
                new GraphQlEndpoint(packages.resolve("graphql-schema/schema.graphql")),
                writeAppKey(directory.resolve("app.pem")),
                violations::add);
        Files.writeString(directory.resolve("admin-token"), routes.getAdministratorToken());
        this.server = Javalin.create(settings -> {
                    settings.routes.before(context -> {
                        if (!available) {
                            throw new HttpResponseException(503, "unavailable");
                        }
                    });
                    routes.registerRoutes(settings.routes);
                })
                .start(HostPort.LOOPBACK_HOST, port);
        Future<?> unused = pushDetector.scheduleWithFixedDelay(
                () -> updateModel(model::detectPushes), 0, PUSH_DETECTION_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    private GitHubServer(GitHubServer other, String name) {
        this.directory = other.directory;
        this.description = other.description;
        this.repository = "wutong/" + name;
        this.routes = other.routes;
        this.server = other.server;
        this.violations = other.violations;
        this.model = new RepositoryModel(directory.resolve(name), this::sendWebhook);
        model.settings.repositoryName = name;
        routes.addRepository(name, model);
        Future<?> unused = other.pushDetector.scheduleWithFixedDelay(
                () -> updateModel(model::detectPushes), 0, PUSH_DETECTION_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    @Override
    public GitHubServer createRepository(String name) {
        try {
            Files.createDirectory(directory.resolve(name));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new GitHubServer(this, name);
    }

    @Override
    public String getCloneUrl() {
        return "http://" + HostPort.LOOPBACK_HOST + ":" + server.port() + "/" + repository + ".git";
    }

    @Override
    public String getPushUrl(String user) {
        return (user.equals(CONTRIBUTOR) ? model.forkDirectory : model.gitDirectory).toString();
    }

    @Override
    public List<String> getConnectArguments() {
        return List.of(
                "github",
                "--app-id=" + RepositoryModel.APP_ID,
                "--app-private-key=" + directory.resolve("app.pem"),
                "--admin-token-file=" + directory.resolve("admin-token"));
    }

    @Override
    public void protectMainline() {
        updateModel(() -> model.settings.publicApps.put("ci", Map.of("id", RepositoryModel.CI_APP_ID)));
        updateModel(() -> model.rulesets.add(Json.MAPPER.valueToTree(Map.of(
                "conditions", Map.of("ref_name", Map.of("include", List.of("refs/heads/main"))),
                "bypass_actors", List.of(Map.of("actor_id", RepositoryModel.APP_ID)),
                "rules",
                        List.of(
                                Map.of(
                                        "type",
                                        "pull_request",
                                        "parameters",
                                        Map.of("required_approving_review_count", 1)),
                                Map.of(
                                        "type",
                                        "required_status_checks",
                                        "parameters",
                                        Map.of(
                                                "required_status_checks",
                                                List.of(Map.of(
                                                        "context",
                                                        REQUIRED_CHECK,
                                                        "integration_id",
                                                        RepositoryModel.CI_APP_ID)))))))));
    }

    @Override
    public long openPullRequest(String user, String branch, String baseBranch, String title) {
        synchronized (model) {
            return model.addPull(title, branch, user.equals(CONTRIBUTOR), baseBranch).number;
        }
    }

    @Override
    public void submitReview(long number, String user, String commit, boolean approves) {
        editPull(
                number,
                "review-submitted",
                pull -> pull.reviewsByUser.put(
                        user,
                        Map.of(
                                "state",
                                approves ? "APPROVED" : "CHANGES_REQUESTED",
                                "submittedAt",
                                model.takeEventTime(),
                                "author",
                                createUser(user),
                                "commit",
                                Map.of("oid", commit))));
    }

    @Override
    public void dismissReviews(long number) {
        editPull(number, "review-dismissed", pull -> pull.reviewsByUser.clear());
    }

    @Override
    public void setRequiredCheck(String commit, boolean passed) {
        setCheck(commit, REQUIRED_CHECK, passed);
    }

    public void setCheck(String commit, String name, boolean passed) {
        updateModel(() -> model.createCheckRun(
                RepositoryModel.CI_APP_ID,
                Json.MAPPER.valueToTree(
                        Map.of("name", name, "head_sha", commit, "conclusion", passed ? "success" : "failure"))));
    }

    /** Adds a rule without parameters to the newest ruleset for {@code branch}. */
    public void extendRuleset(String branch, String ruleType) {
        editModel(edited -> Lists.reverse(edited.rulesets).stream()
                .filter(ruleset ->
                        ruleset.at("/conditions/ref_name/include/0").asText().equals("refs/heads/" + branch))
                .findFirst()
                .orElseThrow()
                .withArrayProperty("rules")
                .addObject()
                .put("type", ruleType));
    }

    @Override
    public void setLabel(long number, String user, boolean present) {
        editPull(number, present ? "labeled" : "unlabeled", pull -> {
            if (present && !pull.labelled) {
                model.addEvent(
                        pull,
                        "LabeledEvent",
                        Map.of("label", Map.of("name", CodeHostConfig.DEFAULT_LABEL), "actor", createUser(user)));
            }
            pull.labelled = present;
        });
    }

    @Override
    public void closePullRequest(long number) {
        editPull(number, "closed", pull -> pull.open = false);
    }

    @Override
    public void retargetPullRequest(long number, String baseBranch) {
        editPull(number, "edited", pull -> model.changeBase(pull, baseBranch, WRITERS.get(0)));
    }

    @Override
    public void enableBranchDeletion() {
        updateModel(() -> model.settings.deletesBranches = true);
    }

    @Override
    public String formatMergeSubject(long number, String title, String user, String branch) {
        return GraphQlObjects.formatMergeSubject(number, user.equals(CONTRIBUTOR), branch);
    }

    @Override
    public View readPullRequest(long number) {
        synchronized (model) {
            RepositoryModel.Pull pull = model.getPull(number);
            RepositoryModel.CheckRun status = Streams.findLast(model.getCheckRuns(pull.headCommit).stream()
                            .filter(run -> run.appId() == RepositoryModel.APP_ID))
                    .orElse(null);
            return new View(
                    pull.open,
                    pull.baseBranch,
                    pull.mergeCommit,
                    pull.labelled,
                    status == null ? "" : status.fields().at("/output/title").asText(),
                    List.copyOf(pull.comments));
        }
    }

    @Override
    public void restartServer(Duration outage) throws InterruptedException {
        available = false;
        Thread.sleep(outage.toMillis());
        available = true;
    }

    /** Its lock guards the returned model. */
    RepositoryModel getModel() {
        return model;
    }

    @Override
    public List<CheckResult> checkTraffic() {
        CheckResult schemaCheck = CheckResult.ofViolations(
                "schema",
                "code host",
                "all traffic matches GitHub's OpenAPI description and GraphQL schema",
                List.copyOf(violations));
        return Stream.concat(Stream.of(schemaCheck), routes.getLimits().checkLimits().stream())
                .toList();
    }

    @Override
    public void close() {
        pushDetector.shutdownNow();
        if (repository.equals(REPOSITORY)) {
            server.stop();
        }
    }

    void replaceInstallationToken() {
        routes.replaceInstallationToken();
    }

    void editModel(Consumer<RepositoryModel> edit) {
        updateModel(() -> edit.accept(model));
    }

    private void editPull(long number, String event, Consumer<RepositoryModel.Pull> edit) {
        updateModel(() -> {
            // A user's action never takes effect before that user's earlier push.
            model.detectPushes();
            model.editPull(number, event, edit);
        });
    }

    private void updateModel(Runnable update) {
        synchronized (model) {
            update.run();
        }
    }

    private void sendWebhook(String name, Map<String, Object> fields) {
        ObjectNode payload = Json.MAPPER.valueToTree(fields);
        payload.putObject("repository").put("full_name", repository);
        description
                .validateWebhook(name, payload)
                .forEach(problem -> violations.add("webhook " + name + ": " + problem));
        JsonNode settings = routes.getWebhookSettings();
        if (settings.has("url")) {
            byte[] body = payload.toString().getBytes(UTF_8);
            HttpRequest request = HttpRequest.newBuilder(
                            URI.create(settings.path("url").asText()))
                    .header(
                            WebhookHint.SIGNATURE_HEADER,
                            WebhookHint.computeSignature(
                                    new Token(settings.path("secret").asText()), body))
                    .POST(HttpRequest.BodyPublishers.ofByteArray(body))
                    .build();
            Future<?> unused = webhookClient.sendAsync(request, HttpResponse.BodyHandlers.discarding());
        }
    }

    /** GraphQL names an App's account without the suffix "[bot]". */
    static Map<String, String> createUser(String login) {
        return Map.of("__typename", login.endsWith("[bot]") ? "Bot" : "User", "login", login.replace("[bot]", ""));
    }

    /** Writes a new private key in PKCS #1 format, as GitHub issues it, and returns its public key. */
    private static PublicKey writeAppKey(Path file) throws IOException {
        try (JcaPEMWriter writer = new JcaPEMWriter(Files.newBufferedWriter(file))) {
            KeyPair pair = KeyPairGenerator.getInstance("RSA").generateKeyPair();
            writer.writeObject(pair.getPrivate());
            return pair.getPublic();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java platform provides RSA", e);
        }
    }
}
