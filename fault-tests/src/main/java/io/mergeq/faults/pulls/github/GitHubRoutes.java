package io.mergeq.faults.pulls.github;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.javalin.http.HttpResponseException;
import io.mergeq.codehost.Json;
import io.mergeq.config.Token;
import io.mergeq.faults.pulls.Programs;
import io.mergeq.faults.pulls.TestHost;
import io.mergeq.faults.pulls.github.RateLimits.Limit;
import java.io.IOException;
import java.io.InputStream;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.security.Signature;
import java.time.Instant;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;

/** Authenticates, limits, validates and answers the requests for the REST API, the GraphQL API and git. */
final class GitHubRoutes {
    private static final String REST_PREFIX = "/api/v3";
    private static final long MAX_JWT_LIFETIME_S = 600;
    private static final String SECONDARY_LIMIT_MESSAGE = "exceeded a secondary rate limit";

    /** Also holds the settings of the App and its installation. */
    private final RepositoryModel firstModel;

    private final Map<String, RepositoryModel> furtherModelsByName = new ConcurrentHashMap<>();
    private final ApiDescription description;
    private final GraphQlEndpoint graphQl;
    private final PublicKey appKey;
    private final Consumer<String> violationSink;
    private final RateLimits limits = new RateLimits();
    private volatile String installationToken = Token.generate().value();
    private final String administratorToken = Token.generate().value();

    GitHubRoutes(
            RepositoryModel model,
            ApiDescription description,
            GraphQlEndpoint graphQl,
            PublicKey appKey,
            Consumer<String> violationSink) {
        this.firstModel = model;
        this.description = description;
        this.graphQl = graphQl;
        this.appKey = appKey;
        this.violationSink = violationSink;
    }

    void addRepository(String name, RepositoryModel model) {
        furtherModelsByName.put(name, model);
    }

    JsonNode getWebhookSettings() {
        return firstModel.webhookSettings;
    }

    RateLimits getLimits() {
        return limits;
    }

    /** Invalidates the token of the installation, as an edit of its permissions does. */
    void replaceInstallationToken() {
        installationToken = Token.generate().value();
    }

    String getAdministratorToken() {
        return administratorToken;
    }

    void registerRoutes(RoutesConfig routes) {
        for (HandlerType method : List.of(HandlerType.GET, HandlerType.POST, HandlerType.PATCH, HandlerType.DELETE)) {
            routes.addHttpHandler(method, REST_PREFIX + "/*", this::serveRest);
        }
        routes.post("/api/graphql", this::serveGraphQl);
        String gitPrefix = "/wutong/{repository}/";
        routes.get(gitPrefix + "info/refs", this::advertiseRefs);
        routes.post(
                gitPrefix + "git-upload-pack",
                context -> context.contentType("application/x-git-upload-pack-result")
                        .result(runGitService(context, "upload-pack")));
        routes.post(gitPrefix + "git-receive-pack", this::receivePush);
        routes.exception(Exception.class, (failure, context) -> {
            violationSink.accept(context.path() + ": " + failure);
            context.status(500);
        });
    }

    private void serveRest(Context context) throws IOException, GeneralSecurityException {
        String path = context.req().getRequestURI().substring(REST_PREFIX.length());
        ApiDescription.Operation operation = description
                .findOperation(context.req().getMethod(), path)
                .orElseThrow(() -> new IllegalArgumentException("undocumented operation"));
        JsonNode body = Json.MAPPER.readTree(context.bodyAsBytes());
        RepositoryModel model = selectModel(operation
                .pathParameters()
                .getOrDefault("repo", body.at("/repositories/0").asText()));
        String currentName = readSetting(model, settings -> settings.repositoryName);
        String name = operation.pathParameters().getOrDefault("repo", currentName);
        if (!name.equals(currentName)) {
            context.status(context.method().equals(HandlerType.GET) ? 301 : 307)
                    .header("Location", context.fullUrl().replace("/" + name, "/" + currentName));
            return;
        }
        boolean isAdministrator = getCredential(context).equals(administratorToken);
        if (operation.id().startsWith("apps/") && !operation.id().equals("apps/get-by-slug")) {
            requireAuthentication(context, isValidJwt(getCredential(context)));
        } else if (operation.id().matches("repos/(create|delete)-repo-ruleset")) {
            requireAuthentication(context, isAdministrator);
        } else if (!isAdministrator) {
            requireAuthentication(context, getCredential(context).equals(installationToken));
            int writeCount = context.method().equals(HandlerType.GET) ? 0 : 1;
            if (writeCount > 0 && readSetting(model, settings -> settings.limitsWrites)) {
                throw new HttpResponseException(403, SECONDARY_LIMIT_MESSAGE);
            }
            synchronized (model) {
                model.settings.restRequestCount++;
            }
            chargeCost(context, Limit.REST_REQUESTS_PER_HOUR, 1);
            chargeCost(context, Limit.REST_POINTS_PER_MINUTE, 1 + 4 * writeCount);
            chargeCost(context, Limit.WRITES_PER_MINUTE, writeCount);
            chargeCost(context, Limit.CONTENT_WRITES_PER_HOUR, operation.id().startsWith("checks/") ? 0 : writeCount);
        }
        requireNoProblems(
                description.validateRequest(operation, context.queryParamMap().keySet(), body));
        JsonNode response;
        synchronized (model) {
            response = Json.MAPPER.valueToTree(
                    new RestOperations(model, formatRepositoryUrl(context), installationToken, isAdministrator)
                            .executeOperation(operation, context.queryParamMap(), body));
        }
        if (description.getSuccessStatus(operation) == 204) {
            context.status(204);
            return;
        }
        requireNoProblems(description.validateResponse(operation, removeUndocumentedRules(response)));
        context.status(description.getSuccessStatus(operation))
                .contentType("application/json")
                .result(Json.MAPPER.writeValueAsBytes(response));
    }

    /** GitHub returns repository policies and the parameter for unattributed changes, although its description omits them. */
    private static JsonNode removeUndocumentedRules(JsonNode response) {
        JsonNode copy = response.deepCopy();
        JsonNode rules = copy.isArray() ? copy : copy.path("rules");
        Iterables.removeIf(rules, rule -> rule.path("type").asText().startsWith("repository_"));
        rules.findValues("parameters")
                .forEach(parameters ->
                        ((ObjectNode) parameters).remove("require_extra_approval_for_unattributed_changes"));
        return copy;
    }

    private void serveGraphQl(Context context) throws IOException {
        requireAuthentication(context, getCredential(context).equals(installationToken));
        chargeCost(context, Limit.GRAPHQL_QUERIES_PER_MINUTE, 1);
        JsonNode request = Json.MAPPER.readTree(context.bodyAsBytes());
        RepositoryModel model = selectModel(request.at("/variables/name").asText());
        synchronized (model) {
            model.settings.queryCount++;
        }
        if (readSetting(model, settings -> settings.limitsQueries)) {
            context.result(Json.MAPPER.writeValueAsBytes(
                    Map.of("errors", List.of(Map.of("message", SECONDARY_LIMIT_MESSAGE)))));
            return;
        }
        if (readSetting(model, settings -> settings.lacksRunAttempt)
                && request.path("query").asText().contains("runAttempt")) {
            context.result(Json.MAPPER.writeValueAsBytes(Map.of(
                    "errors", List.of(Map.of("message", "Field 'runAttempt' doesn't exist on type 'WorkflowRun'")))));
            return;
        }
        if (Pattern.compile("pullRequest\\(number|object\\(oid")
                        .matcher(request.path("query").asText())
                        .results()
                        .count()
                > readSetting(model, settings -> settings.maxBatchSize)) {
            throw new HttpResponseException(502, "the query timed out");
        }
        GraphQlEndpoint.Response response;
        synchronized (model) {
            response =
                    graphQl.executeQuery(request, new GraphQlObjects(model, formatRepositoryUrl(context)).createRoot());
        }
        requireNoProblems(response.result().getErrors());
        chargeCost(context, Limit.GRAPHQL_POINTS_PER_HOUR, response.points());
        Map<String, Object> body = new HashMap<>(response.result().toSpecification());
        if (!response.forbiddenPaths().isEmpty()) {
            body.put(
                    "errors",
                    Lists.transform(
                            response.forbiddenPaths(),
                            path -> Map.of(
                                    "type", "FORBIDDEN", "path", path, "message", "not accessible by integration")));
        }
        context.contentType("application/json").result(Json.MAPPER.writeValueAsBytes(body));
    }

    private static <T> T readSetting(RepositoryModel model, Function<ServerSettings, T> reader) {
        synchronized (model) {
            return reader.apply(model.settings);
        }
    }

    private RepositoryModel selectModel(String name) {
        return furtherModelsByName.getOrDefault(name, firstModel);
    }

    private RepositoryModel selectGitModel(Context context) {
        return selectModel(getGitRepositoryName(context));
    }

    private static String getGitRepositoryName(Context context) {
        return context.pathParam("repository").replaceFirst("\\.git$", "");
    }

    /** Begins a fetch or a push, as gitprotocol-http(5) describes. */
    private void advertiseRefs(Context context) throws IOException {
        String service = "git-receive-pack".equals(context.queryParam("service")) ? "receive-pack" : "upload-pack";
        if (service.equals("receive-pack")) {
            requireGitAuthentication(context);
        } else {
            chargeGitRequest(context, Limit.GIT_READS_PER_SECOND);
        }
        String header = "# service=git-" + service + "\n";
        byte[] prefix = "%04x%s0000".formatted(header.length() + 4, header).getBytes(UTF_8);
        context.contentType("application/x-git-" + service + "-advertisement")
                .result(Bytes.concat(prefix, runGitService(context, service, "--advertise-refs")));
    }

    private void receivePush(Context context) throws IOException {
        RepositoryModel model = selectGitModel(context);
        requireGitAuthentication(context);
        chargeGitRequest(context, Limit.PUSHES_PER_MINUTE);
        if (readSetting(model, settings -> settings.classicProtection.containsKey("requiredStatusCheckContexts"))) {
            throw new HttpResponseException(
                    403, "GH006: the required status checks of classic protection apply to every push");
        }
        Map<String, String> oldTips;
        synchronized (model) {
            oldTips = model.readBaseTips();
        }
        context.contentType("application/x-git-receive-pack-result").result(runGitService(context, "receive-pack"));
        synchronized (model) {
            oldTips.forEach(model::detectMerges);
            model.announcePushes();
        }
    }

    private byte[] runGitService(Context context, String... arguments) throws IOException {
        ProcessBuilder builder = new ProcessBuilder("git");
        builder.command().addAll(List.of(arguments));
        builder.command()
                .addAll(List.of(
                        "--stateless-rpc", selectGitModel(context).gitDirectory.toString()));
        builder.environment().put("GIT_PROTOCOL", Objects.toString(context.header("Git-Protocol"), ""));
        InputStream body = "gzip".equals(context.header("Content-Encoding"))
                ? new GZIPInputStream(context.bodyInputStream())
                : context.bodyInputStream();
        return Programs.runProcess(builder, body.readAllBytes());
    }

    private boolean isValidJwt(String token) throws IOException, GeneralSecurityException {
        String[] parts = token.split("\\.", 3);
        Signature signature = Signature.getInstance("SHA256withRSA");
        signature.initVerify(appKey);
        signature.update((parts[0] + "." + parts[1]).getBytes(UTF_8));
        JsonNode claims = Json.MAPPER.readTree(Base64.getUrlDecoder().decode(parts[1]));
        long nowS = Instant.now().getEpochSecond();
        long remainingS = claims.path("exp").asLong() - nowS;
        return signature.verify(Base64.getUrlDecoder().decode(parts[2]))
                && claims.path("iss").asInt() == RepositoryModel.APP_ID
                && claims.path("iat").asLong() <= nowS
                && remainingS > 0
                && remainingS <= MAX_JWT_LIFETIME_S;
    }

    private void requireGitAuthentication(Context context) {
        String expected = Base64.getEncoder().encodeToString(("x-access-token:" + installationToken).getBytes(UTF_8));
        requireAuthentication(context, getCredential(context).equals(expected));
    }

    private void chargeCost(Context context, Limit limit, int cost) {
        chargeCost(context, limit, "", cost);
    }

    private void chargeGitRequest(Context context, Limit limit) {
        chargeCost(context, limit, getGitRepositoryName(context), 1);
    }

    private void chargeCost(Context context, Limit limit, String scope, int cost) {
        long retryAfterS = limits.chargeCost(limit, scope, cost);
        if (retryAfterS > 0) {
            context.header("Retry-After", Long.toString(retryAfterS));
            throw new HttpResponseException(429, "exceeded the rate limit " + limit);
        }
    }

    private static String getCredential(Context context) {
        return Objects.toString(context.header("Authorization"), "").replaceFirst("^(Bearer|Basic) ", "");
    }

    private static void requireAuthentication(Context context, boolean authenticated) {
        if (!authenticated) {
            context.header("WWW-Authenticate", "Basic realm=\"test\"");
            throw new HttpResponseException(401, "Bad credentials");
        }
    }

    private static void requireNoProblems(List<?> problems) {
        if (!problems.isEmpty()) {
            throw new IllegalArgumentException(problems.toString());
        }
    }

    private static String formatRepositoryUrl(Context context) {
        return "http://" + context.host() + "/" + TestHost.REPOSITORY;
    }
}
