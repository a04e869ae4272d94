package io.mergeq.codehost.ci;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.Json;
import io.mergeq.codehost.JsonClient;
import io.mergeq.config.CiCancellation.Login;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Cancels the build requests of a run's branch through Buildbot's REST API. These can include requests for mainline commits,
 * which a poller attributes to the first branch on which it sees them.
 */
public final class BuildbotCanceller implements CiCanceller {
    /** If Buildbot's clock lags by more, a run is still cancelled, but its end is not confirmed. */
    private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(10);

    /** Buildbot's times are in whole seconds, and a scheduler can reorder the changes of one instant. */
    private static final long MIN_RESTART_DURATION_S = 2;

    private static final int MAX_COMMITS_PER_QUERY = 50;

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
        if (runs.isEmpty()) {
            return Map.of();
        }
        JsonClient api = openApi();
        return readProgress(api, runs, listSourceStamps(api, runs), /* cancels= */ true);
    }

    @Override
    public boolean readsCi() {
        return true;
    }

    /** Buildbot does not repeat a status that the code host has missed. */
    @Override
    public Set<CiRun> findEndedRuns(List<CiRun> runs) {
        if (runs.isEmpty()) {
            return Set.of();
        }
        JsonClient api = openApi();
        List<JsonNode> scheduledStamps = listSourceStamps(api, runs);
        Map<CiRun, Progress> progress = readProgress(api, runs, scheduledStamps, /* cancels= */ false);
        Set<String> skippedCommits = findSkippedCommits(
                api,
                runs.stream()
                        .filter(run -> progress.get(run) == Progress.NOT_FOUND)
                        .map(CiRun::commit)
                        .toList(),
                scheduledStamps);
        return runs.stream()
                .filter(run -> progress.get(run) == Progress.ENDED || skippedCommits.contains(run.commit()))
                .collect(Collectors.toSet());
    }

    /**
     * Returns those of the unscheduled {@code commits} that Buildbot stored before a run of the same job that it has scheduled. A scheduler
     * handles the changes in order, also with a timer, so it has missed these in a crash or rejected them. A poller that has crashed too can
     * repeat a change in its next poll, which is one reason why the caller needs the same answer twice.
     */
    private static Set<String> findSkippedCommits(
            JsonClient api, List<String> commits, List<JsonNode> scheduledStamps) {
        List<JsonNode> unscheduledChanges = listChanges(api, commits);
        if (unscheduledChanges.isEmpty()) {
            return Set.of();
        }
        List<String> latestCommits = scheduledStamps.stream()
                .filter(stamp -> stamp.path("branch").asText().contains(CiSetup.BRANCH_DIRECTORY + "/"))
                .sorted(Comparator.comparingLong(
                        stamp -> -stamp.path("created_at").asLong()))
                .map(stamp -> stamp.path("revision").asText())
                .limit(MAX_COMMITS_PER_QUERY)
                .toList();
        Map<List<String>, Long> scheduledTimesByJob = listChanges(api, latestCommits).stream()
                .collect(Collectors.toMap(BuildbotCanceller::identifyJob, BuildbotCanceller::getStoredAtS, Math::max));
        return unscheduledChanges.stream()
                .filter(change -> getStoredAtS(change) + MIN_RESTART_DURATION_S
                        <= scheduledTimesByJob.getOrDefault(identifyJob(change), 0L))
                .map(change -> Json.requireValue(change, "/revision").asText())
                .collect(Collectors.toSet());
    }

    private static List<JsonNode> listChanges(JsonClient api, List<String> commits) {
        return Lists.partition(commits, MAX_COMMITS_PER_QUERY).stream()
                .flatMap(part -> listResources(api, "changes", "revision=" + String.join("&revision=", part)).stream())
                .toList();
    }

    /** Returns the repository, queue and checks of {@code change}. Any other may have another scheduler, on another master. */
    private static List<String> identifyJob(JsonNode change) {
        return Stream.concat(
                        Stream.of(change.path("repository").asText()),
                        change.path("comments")
                                .asText()
                                .lines()
                                .filter(line -> line.startsWith("Mergeq-Queue: ") || line.startsWith("Mergeq-Check: ")))
                .toList();
    }

    private static long getStoredAtS(JsonNode change) {
        return Json.requireValue(change, "/sourcestamp/created_at").asLong();
    }

    private JsonClient openApi() {
        return JsonClient.withCredentialHeader(
                baseUrl + "/api/v2", "Cookie", login.map(this::openSession).orElse(""));
    }

    /** Returns the source stamps of the buildsets that are not older than {@code runs}. */
    private static List<JsonNode> listSourceStamps(JsonClient api, List<CiRun> runs) {
        // Buildbot reads its whole history for a query by commit or branch, but not for one by time.
        Instant oldestTime =
                Collections.min(Lists.transform(runs, CiRun::createdAt)).minus(MAX_CLOCK_SKEW);
        return listResources(api, "buildsets", "submitted_at__ge=" + oldestTime.getEpochSecond()).stream()
                .flatMap(buildset -> Json.streamElements(buildset.path("sourcestamps")))
                .toList();
    }

    private static Map<CiRun, Progress> readProgress(
            JsonClient api, List<CiRun> runs, List<JsonNode> scheduledStamps, boolean cancels) {
        Set<String> knownCommits = scheduledStamps.stream()
                .map(stamp -> stamp.path("revision").asText())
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
