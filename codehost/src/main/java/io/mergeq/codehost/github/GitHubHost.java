package io.mergeq.codehost.github;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Lists;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.Comments;
import io.mergeq.codehost.CommitStatus;
import io.mergeq.codehost.JsonClient;
import io.mergeq.codehost.LfsCopier;
import io.mergeq.codehost.MergedPullRequest;
import io.mergeq.codehost.PullRequest;
import io.mergeq.codehost.RepositoryAccess;
import io.mergeq.codehost.SetupRequirement;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.LandingConfig;
import io.mergeq.config.Token;
import io.mergeq.git.CommitFiles;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * A GitHub repository, accessed as a GitHub App. It stays within the smallest limits of an installation: 5,000 REST requests
 * and 5,000 GraphQL points an hour, and 80 content-creating requests a minute and 500 an hour.
 */
public final class GitHubHost implements CodeHost {
    /** Keeps within GitHub's recommended maximum of 6 pushes a minute. */
    public static final Duration MIN_PUSH_INTERVAL = Duration.ofSeconds(11);

    /** GitHub's recommended maximum for a repository. The leader, the followers and the workers share it. */
    private static final int GIT_READS_PER_SECOND = 15;

    private static final int LEADER_GIT_READS_PER_SECOND = 6;

    /** At most 1,200 batches an hour, each for one or two points, and one more if it reads permissions. */
    private static final Duration MIN_READ_INTERVAL = Duration.ofSeconds(3);

    /** A further page or a failed query delays the next batch by this much, so the points of an hour do not depend on them. */
    private static final Duration EXTRA_QUERY_DELAY = Duration.ofMillis(1_500);

    private static final int MAX_EXTRA_QUERY_COUNT = 40;

    /** GitHub ends a query after 10 seconds with one of these statuses. */
    private static final Set<Integer> TIMEOUT_STATUSES = Set.of(502, 504);

    /** After a timeout, the batch size is halved. It then grows by one pull request in each such period. */
    private static final Duration BATCH_GROWTH_INTERVAL = Duration.ofMinutes(1);

    private record BatchLimit(int size, Instant since) {}

    /** A new leader does not know its predecessor's writes. With a short window, both together stay below 80 a minute. */
    private static final Duration WRITE_WINDOW = Duration.ofSeconds(5);

    private static final int MAX_WRITES_PER_WINDOW = 6;
    private static final int RESERVED_WRITES_PER_WINDOW = 3;
    private static final int MAX_COMMENTS_PER_HOUR = 400;

    /** How long GitHub may take to notice that a pushed merge commit contains a pull request. */
    private static final Duration MERGE_DETECTION_TIMEOUT = Duration.ofMinutes(10);

    private final CodeHostConfig config;
    private final LandingConfig landing;
    private final GitHubApi api;
    private final GitHubReader reader;
    private final WriteLimit writeLimit = new WriteLimit(MAX_WRITES_PER_WINDOW, WRITE_WINDOW, Ticker.systemTicker());
    private final SlidingWindowLimit commentLimit =
            new SlidingWindowLimit(MAX_COMMENTS_PER_HOUR, Duration.ofHours(1), Ticker.systemTicker());
    private final LoadingCache<String, Instant> detectionDeadlines = CacheBuilder.newBuilder()
            .expireAfterAccess(MERGE_DETECTION_TIMEOUT)
            .build(CacheLoader.from(() -> Instant.now().plus(MERGE_DETECTION_TIMEOUT)));

    private final AtomicLong extraQueryDeadlineNs = new AtomicLong(System.nanoTime());
    private final Cache<String, Boolean> existingComments =
            CacheBuilder.newBuilder().expireAfterAccess(Duration.ofDays(1)).build();
    private volatile BatchLimit batchLimit = new BatchLimit(GitHubReader.BATCH_SIZE, Instant.now());

    public GitHubHost(CodeHostConfig config, LandingConfig landing) {
        this.landing = landing;
        this.config = config;
        this.api = new GitHubApi(config);
        this.reader = new GitHubReader(api, config.label(), landing, this::recordExtraQuery);
    }

    /** Returns the git reads a second that remain for all workers. A follower only fetches once in 10 seconds. */
    public static int computeWorkerReadLimit(int coordinatorCount) {
        return GIT_READS_PER_SECOND - LEADER_GIT_READS_PER_SECOND - (coordinatorCount - 1);
    }

    @Override
    public ReadLimits getReadLimits() {
        BatchLimit limit = batchLimit;
        long size =
                limit.size() + Duration.between(limit.since(), Instant.now()).dividedBy(BATCH_GROWTH_INTERVAL);
        return new ReadLimits(
                (int) Math.max(1, Math.min(size, GitHubReader.BATCH_SIZE)),
                1,
                MIN_READ_INTERVAL.plusNanos(Math.max(0, extraQueryDeadlineNs.get() - System.nanoTime())),
                Optional.of(LEADER_GIT_READS_PER_SECOND),
                1);
    }

    @Override
    public List<String> listUnsupportedRules() {
        return reader.getRules().unsupportedRules();
    }

    @Override
    public String getDefaultBranch() {
        return reader.getDefaultBranch();
    }

    @Override
    public String getGitCredentials() {
        return "x-access-token:" + JsonClient.encodeText(api.app.getInstallationToken());
    }

    @Override
    public Map<Long, String> listLabelledVersions() {
        return reader.listLabelledVersions();
    }

    @Override
    public Optional<String> readSettingsVersion() {
        return Optional.empty();
    }

    @Override
    public Map<Long, PullRequest> readPullRequests(List<Long> numbers) {
        return Lists.partition(numbers, getReadLimits().batchSize()).stream()
                .flatMap(batch -> readBatch(batch).stream())
                .collect(Collectors.toMap(PullRequest::number, Function.identity()));
    }

    private List<PullRequest> readBatch(List<Long> numbers) {
        try {
            return reader.readBatch(numbers);
        } catch (CodeHostException e) {
            if (e.getHttpStatus() != 429) {
                recordExtraQuery();
            }
            if (TIMEOUT_STATUSES.contains(e.getHttpStatus()) && numbers.size() > 1) {
                batchLimit = new BatchLimit(numbers.size() / 2, Instant.now());
            }
            throw e;
        }
    }

    private void recordExtraQuery() {
        long nowNs = System.nanoTime();
        long delayNs = EXTRA_QUERY_DELAY.toNanos();
        extraQueryDeadlineNs.updateAndGet(deadlineNs ->
                nowNs + Math.min(Math.max(0, deadlineNs - nowNs) + delayNs, MAX_EXTRA_QUERY_COUNT * delayNs));
    }

    @Override
    public Optional<MergedPullRequest> findMergedPullRequest(String commit) {
        return MergedPullRequest.findByCommit(
                api.listPages("/commits/" + commit + "/pulls").stream().map(this::addMergeCommit),
                commit,
                api::listPages);
    }

    /** Version 2026-03-10 of the REST API has no {@code merge_commit_sha}. */
    private JsonNode addMergeCommit(JsonNode pull) {
        if (pull instanceof ObjectNode fields && !fields.has("merge_commit_sha")) {
            String selection = "pullRequest(number: " + pull.path("number").asLong() + ") { mergeCommit { oid } }";
            fields.put(
                    "merge_commit_sha",
                    api.queryRepository(selection, Map.of())
                            .at("/pullRequest/mergeCommit/oid")
                            .asText());
        }
        return pull;
    }

    @Override
    public void requireReadAccess() {
        reader.listLabelledVersions();
    }

    @Override
    public void requireAvailability() {
        api.queryRepository("defaultBranchRef { name }", Map.of());
    }

    @Override
    public boolean isAdministrator(String user) {
        return RepositoryAccess.isAdministrator(api.repository, user);
    }

    @Override
    public boolean isPrivate() {
        return RepositoryAccess.isPrivate(api.repository);
    }

    @Override
    public void setStatus(PullRequest pullRequest, CommitStatus status) {
        Map<String, Object> fields = new HashMap<>(Map.of(
                "name",
                STATUS_NAME,
                "details_url",
                status.url(),
                "output",
                Map.of("title", status.description(), "summary", "See [the merge queue](" + status.url() + ").")));
        fields.putAll(
                status.state() == CommitStatus.State.PENDING
                        ? Map.of("status", "in_progress")
                        : Map.of(
                                "status",
                                "completed",
                                "conclusion",
                                Ascii.toLowerCase(status.state().name())));
        writeLimit.acquirePermit(pullRequest.number());
        Long checkRunId = reader.findCheckRunId(pullRequest.headCommit());
        // A completed check run cannot be reopened, but a new one with the same name replaces it.
        if (checkRunId != null && pullRequest.hasPendingStatus()) {
            api.repositoryWrites.sendJson("PATCH", "/check-runs/" + checkRunId, fields);
        } else {
            fields.put("head_sha", pullRequest.headCommit());
            reader.recordCheckRunId(
                    pullRequest.headCommit(),
                    api.repositoryWrites
                            .sendJson("POST", "/check-runs", fields)
                            .path("id")
                            .asLong());
        }
    }

    @Override
    public boolean hasSpareWriteCapacity() {
        return writeLimit.countSparePermits() > RESERVED_WRITES_PER_WINDOW;
    }

    /** Omits the comment beyond the hourly limit. The check run has the same reason and link. */
    @Override
    public void addCommentOnce(long number, String key, String markdown) {
        String path = "/issues/" + number + "/comments";
        if (existingComments.getIfPresent(path + key) != null || commentLimit.countRemaining() == 0) {
            return;
        }
        writeLimit.acquirePermit(number);
        if (!Comments.containsKey(api.listPages(path), key)) {
            api.repositoryWrites.sendJson("POST", path, Comments.createRequestBody(key, markdown));
            commentLimit.tryAcquire();
        }
        existingComments.put(path + key, true);
    }

    @Override
    public void removeLabel(PullRequest pullRequest) {
        long number = pullRequest.number();
        writeLimit.acquirePermit(number);
        // A user can add the label again during that wait.
        if (readBatch(List.of(number)).stream()
                .noneMatch(current -> Objects.equals(current.labelEvent(), pullRequest.labelEvent()))) {
            throw new CodeHostException("the label of pull request " + number + " has changed since it was read");
        }
        api.repositoryWrites.sendJson(
                "DELETE", "/issues/" + number + "/labels/" + JsonClient.encodeText(config.label()), null);
    }

    @Override
    public void retargetPullRequest(long number) {
        // Landing waits for this write, so it may use the margin between writeLimit and GitHub's limit.
        writeLimit.recordUrgentWrite();
        Runnable update =
                () -> api.repositoryWrites.sendJson("PATCH", "/pulls/" + number, Map.of("base", getDefaultBranch()));
        try {
            update.run();
        } catch (CodeHostException e) {
            // GitHub refuses a new base for the member of a native stack, and can only dissolve the whole stack.
            JsonNode stack = e.getHttpStatus() == 422
                    ? api.repository.getJson("/pulls/" + number).at("/stack/number")
                    : MissingNode.getInstance();
            if (!stack.isNumber()) {
                throw e;
            }
            api.repositoryWrites.sendJson("POST", "/stacks/" + stack.asLong() + "/unstack", null);
            update.run();
        }
    }

    @Override
    public BranchUsage readBranchUsage(PullRequest pullRequest, String branch) {
        // The call is repeated until GitHub has detected the merge.
        return awaitsDetection(pullRequest) ? BranchUsage.NONE : reader.readBranchUsage(pullRequest, branch);
    }

    @Override
    public boolean tryDeleteBranch(PullRequest pullRequest, String branch) {
        writeLimit.acquirePermit(pullRequest.number());
        // A pull request can start to use the branch during that wait. The deletion itself fails if the branch has
        // moved.
        BranchUsage usage = reader.readBranchUsage(pullRequest, branch);
        if (!usage.moved() && !(usage.deletable() && usage.childNumbers().isEmpty())) {
            throw new CodeHostException("the use of branch " + branch + " has changed since it was read");
        }
        return api.tryDeleteRef("refs/heads/" + branch, pullRequest.headCommit());
    }

    /** No request marks a pull request as merged. GitHub detects a merge commit, and a squashed pull request is closed. */
    @Override
    public boolean markMerged(PullRequest pullRequest, String landedCommit) {
        if (awaitsDetection(pullRequest)) {
            return false;
        }
        writeLimit.acquirePermit(pullRequest.number());
        if (!reader.readHeadCommit(pullRequest.number()).equals(pullRequest.headCommit())) {
            return false;
        }
        api.repositoryWrites.sendJson("PATCH", "/pulls/" + pullRequest.number(), Map.of("state", "closed"));
        return true;
    }

    @Override
    public Optional<String> copyLfsObjects(long number, List<CommitFiles.LfsObject> objects) {
        return new LfsCopier(config, getGitCredentials())
                .copyObjects(api.repository.getJson("/pulls/" + number), objects);
    }

    @Override
    public List<SetupRequirement> listSetupRequirements(Optional<Token> administratorToken, List<URI> webhookUrls) {
        JsonClient administrator = administratorToken
                .map(token -> JsonClient.forRepository(config, token::value))
                .orElse(api.repository);
        return new GitHubSetup(config, landing, api, administrator).listRequirements(webhookUrls);
    }

    private boolean awaitsDetection(PullRequest landed) {
        return landed.open()
                && landing.mergeMethod() == LandingConfig.MergeMethod.MERGE
                && Instant.now().isBefore(detectionDeadlines.getUnchecked(landed.headCommit()));
    }
}
