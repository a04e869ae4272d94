package io.mergeq.codehost.ci;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.Json;
import io.mergeq.codehost.JsonClient;
import io.mergeq.config.CiCancellation.Login;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Cancels the build requests of a run's branch through Buildbot's REST API. These can include requests for mainline commits,
 * which a poller attributes to the first branch on which it sees them.
 */
public final class BuildbotCanceller implements CiCanceller {
    /** If Buildbot's clock lags by more, a run is still cancelled, but its end is not confirmed. */
    private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(10);

    private static final Map<String, Object> CANCEL_CALL =
            Map.of("jsonrpc", "2.0", "id", 1, "method", "cancel", "params", Map.of("reason", "cancelled by mergeq"));

    private final String baseUrl;
    private final Optional<Login> login;

    /** {@code url} is the master's {@code buildbotURL}. Without {@code login}, anonymous users must be permitted to stop builds. */
    public BuildbotCanceller(URI url, Optional<Login> login) {
        this.baseUrl = url.toString().replaceFirst("/+$", "");
        this.login = login;
    }

    @Override
    public Map<CiRun, Progress> cancelRuns(List<CiRun> runs) {
        return readProgress(runs, /* cancels= */ true);
    }

    @Override
    public boolean readsCi() {
        return true;
    }

    /** Buildbot does not repeat a status that the code host has missed. */
    @Override
    public Set<CiRun> findEndedRuns(List<CiRun> runs) {
        return Maps.filterValues(readProgress(runs, /* cancels= */ false), Progress.ENDED::equals)
                .keySet();
    }

    private Map<CiRun, Progress> readProgress(List<CiRun> runs, boolean cancels) {
        if (runs.isEmpty()) {
            return Map.of();
        }
        JsonClient api = JsonClient.withCredentialHeader(
                baseUrl + "/api/v2", "Cookie", login.map(this::openSession).orElse(""));
        // Buildbot reads its whole history for a query by commit or branch, but not for one by time.
        Instant oldestTime =
                Collections.min(Lists.transform(runs, CiRun::createdAt)).minus(MAX_CLOCK_SKEW);
        Set<String> knownCommits =
                listResources(api, "buildsets", "submitted_at__ge=" + oldestTime.getEpochSecond()).stream()
                        .flatMap(buildset -> buildset.path("sourcestamps").findValuesAsText("revision").stream())
                        .collect(Collectors.toSet());
        // Read second, so that a known commit without an open request has ended.
        ListMultimap<String, Long> requestIdsByBranch = listOpenRequests(api);
        return CiCanceller.cancelEachRun(runs, run -> {
            if (!requestIdsByBranch.containsKey(run.branch())) {
                return knownCommits.contains(run.commit()) ? Progress.ENDED : Progress.NOT_FOUND;
            }
            if (cancels) {
                // Buildbot ignores the call between a request's claim and its build's start, so it is repeated.
                requestIdsByBranch
                        .get(run.branch())
                        .forEach(id -> api.sendJson("POST", "/buildrequests/" + id, CANCEL_CALL));
            }
            return Progress.STOPPING;
        });
    }

    /** A buildset stays open for ever if the master stops just after the end of its last request, so only the requests count. */
    private static ListMultimap<String, Long> listOpenRequests(JsonClient api) {
        ListMultimap<Long, String> branchesByBuildset = ArrayListMultimap.create();
        for (JsonNode buildset : listResources(api, "buildsets", "complete=false")) {
            branchesByBuildset.putAll(
                    Json.requireValue(buildset, "/bsid").asLong(),
                    Json.requireValue(buildset, "/sourcestamps").findValuesAsText("branch"));
        }
        ListMultimap<String, Long> requestIdsByBranch = ArrayListMultimap.create();
        for (JsonNode request : listResources(api, "buildrequests", "complete=false")) {
            for (String branch : branchesByBuildset.get(
                    Json.requireValue(request, "/buildsetid").asLong())) {
                requestIdsByBranch.put(
                        branch.replaceFirst("^refs/heads/", ""),
                        Json.requireValue(request, "/buildrequestid").asLong());
            }
        }
        return requestIdsByBranch;
    }

    private static List<JsonNode> listResources(JsonClient api, String type, String query) {
        return Json.streamElements(Json.requireValue(api.getJson("/" + type + "?" + query), "/" + type))
                .toList();
    }

    /** Returns the cookies of a new session. The REST API itself accepts no password. */
    private String openSession(Login account) {
        String credentials = Base64.getEncoder()
                .encodeToString((account.user() + ":" + account.password().value()).getBytes(UTF_8));
        List<String> cookies = JsonClient.withCredentialHeader(baseUrl, "Authorization", "Basic " + credentials)
                .readResponseHeader("/auth/login", "Set-Cookie");
        if (cookies.isEmpty()) {
            throw new CodeHostException("Buildbot at " + baseUrl + " opened no session for user " + account.user());
        }
        // Buildbot sets an anonymous session first, and then replaces it.
        return String.join(
                "; ",
                cookies.stream()
                        .map(cookie -> cookie.split(";", 2)[0])
                        .collect(Collectors.toMap(
                                pair -> pair.split("=", 2)[0], pair -> pair, (earlier, later) -> later))
                        .values());
    }
}
