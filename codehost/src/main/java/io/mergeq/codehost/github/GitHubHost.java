package io.mergeq.codehost.github;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.annotations.VisibleForTesting;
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
import io.mergeq.codehost.Json;
import io.mergeq.codehost.JsonClient;
import io.mergeq.codehost.LfsCopier;
import io.mergeq.codehost.MergedPullRequest;
import io.mergeq.codehost.PullRequest;
import io.mergeq.codehost.QueueBranch;
import io.mergeq.codehost.RepositoryAccess;
import io.mergeq.codehost.SetupRequirement;
import io.mergeq.codehost.ci.CiHost;
import io.mergeq.config.CiConfig;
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
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * A GitHub repository, accessed as a GitHub App within its {@link InstallationLimits}.
 */
public final class GitHubHost implements CodeHost {
    /** Keeps within GitHub's recommended maximum of 6 pushes a minute. */
    public static final Duration MIN_PUSH_INTERVAL = Duration.ofSeconds(11);

    /** GitHub's recommended maximum for a repository. The leader, the followers and the workers share it. */
    private static final int GIT_READS_PER_SECOND = 15;

    private static final int LEADER_GIT_READS_PER_SECOND = 6;

    private static final int RESERVED_WRITES_PER_WINDOW = 3;

    /** Cancellations of workflows count against the limit on comments, and leave this part of it. */
    private static final int RESERVED_COMMENTS_PER_HOUR = 100;

    /** How long GitHub may take to notice that a pushed merge commit contains a pull request. */
    private static final Duration MERGE_DETECTION_TIMEOUT = Duration.ofMinutes(10);

    private final CodeHostConfig config;
    private final LandingConfig landing;
    private final GitHubApi api;
    private final GitHubReader reader;
    private final GitHubCi ci;
    private final InstallationLimits limits;
    private final long writeKeyOffset;
    private final LoadingCache<String, Instant> detectionDeadlines = CacheBuilder.newBuilder()
            .expireAfterAccess(MERGE_DETECTION_TIMEOUT)
            .build(CacheLoader.from(() -> Instant.now().plus(MERGE_DETECTION_TIMEOUT)));

    private final Cache<String, Boolean> existingComments =
            CacheBuilder.newBuilder().expireAfterAccess(Duration.ofDays(1)).build();
    private final BatchSizeLimit batchLimit = new BatchSizeLimit(GitHubReader.BATCH_SIZE);

    public GitHubHost(CodeHostConfig config, LandingConfig landing) {
        this(config, landing, Ticker.systemTicker());
    }

    /** {@code ciTicker} is the clock for the read limits and the delays of {@link #getCi}. */
    @VisibleForTesting
    public GitHubHost(CodeHostConfig config, LandingConfig landing, Ticker ciTicker) {
        this(config, landing, new InstallationLimits(ciTicker));
    }

    public GitHubHost(CodeHostConfig config, LandingConfig landing, InstallationLimits limits) {
        this.landing = landing;
        this.config = config;
        this.limits = limits;
        this.writeKeyOffset = limits.addRepository(config.repository());
        this.api = new GitHubApi(config);
        this.reader = new GitHubReader(api, config.label(), landing, limits::recordExtraQuery);
        this.ci = new GitHubCi(api, this::tryAcquireCancellationPermit, limits);
    }

    private GitHubHost(GitHubHost other, String branch, LandingConfig landing) {
        this.landing = landing;
        this.config = other.config;
        this.limits = other.limits;
        this.writeKeyOffset = other.writeKeyOffset;
        this.api = other.api;
        this.reader = other.reader.forBranch(branch, landing);
        this.ci = other.ci;
    }

    @Override
    public CodeHost forBranch(String branch, LandingConfig branchLanding) {
        return new GitHubHost(this, branch, branchLanding);
    }

    @Override
    public Duration getMinPollInterval() {
        return limits.getMinPollInterval();
    }

    @Override
    public void acquireReadPermit() throws InterruptedException {
        Thread.sleep(limits.reserveRead().toMillis());
    }

    /** Returns the git reads a second that remain for all workers. A follower is limited to one. */
    public static int computeWorkerReadLimit(int coordinatorCount) {
        return GIT_READS_PER_SECOND - LEADER_GIT_READS_PER_SECOND - (coordinatorCount - 1);
    }

    @Override
    public ReadLimits getReadLimits() {
        return new ReadLimits(
                batchLimit.getSize(), 1, limits.getReadInterval(), Optional.of(LEADER_GIT_READS_PER_SECOND), 1);
    }

    @Override
    public CiHost getCi() {
        return ci;
    }

    private boolean tryAcquireCancellationPermit() {
        return limits.comments.countRemaining() > RESERVED_COMMENTS_PER_HOUR
                && limits.writes.tryAcquireSparePermit()
                && limits.comments.tryAcquire();
    }

    @Override
    public List<String> listUnsupportedRules() {
        return reader.getRules().unsupportedRules();
    }

    @Override
    public String getMainlineBranch() {
        return reader.getMainlineBranch();
    }

    @Override
    public LandingConfig.MergeMethod getMergeMethod() {
        return landing.mergeMethod();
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
                limits.recordExtraQuery();
            }
            batchLimit.recordFailure(e, numbers.size());
            throw e;
        }
    }

    private void acquireWritePermit(long number) {
        limits.writes.acquirePermit(writeKeyOffset + number);
    }

    @Override
    public Optional<MergedPullRequest> findMergedPullRequest(String commit) {
        return MergedPullRequest.findByCommit(
                api.listPages("/commits/" + commit + "/pulls").stream().map(this::addMergeCommit),
                commit,
                api::listPages,
                pull -> Optional.empty());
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
    public Optional<String> findRefCommit(String ref) {
        return Optional.ofNullable(
                api.queryRepository("ref(qualifiedName: $ref) { target { oid } }", Map.of("ref", ref))
                        .at("/ref/target/oid")
                        .textValue());
    }

    @Override
    public void requireAvailability() {
        api.queryRepository("defaultBranchRef { name }", Map.of());
    }

    @Override
    public Optional<Long> findRepositoryId(String name) {
        return RepositoryAccess.findRepositoryId(api.server, name);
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
        acquireWritePermit(pullRequest.number());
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
        return limits.writes.countSparePermits() > RESERVED_WRITES_PER_WINDOW;
    }

    /** Omits the comment beyond the hourly limit. The check run has the same reason and link. */
    @Override
    public void addCommentOnce(long number, String key, String markdown) {
        String path = "/issues/" + number + "/comments";
        if (existingComments.getIfPresent(path + key) != null || limits.comments.countRemaining() == 0) {
            return;
        }
        acquireWritePermit(number);
        if (!Comments.containsKey(api.listPages(path), key)) {
            api.repositoryWrites.sendJson("POST", path, Comments.createRequestBody(key, markdown));
            limits.comments.tryAcquire();
        }
        existingComments.put(path + key, true);
    }

    @Override
    public void removeLabel(PullRequest pullRequest) {
        long number = pullRequest.number();
        acquireWritePermit(number);
        // A user can add the label again during that wait.
        if (readBatch(List.of(number)).stream()
                .noneMatch(current -> Objects.equals(current.labelEvent(), pullRequest.labelEvent()))) {
            throw new CodeHostException("the label of pull request " + number + " has changed since it was read");
        }
        api.repositoryWrites.sendJson(
                "DELETE", "/issues/" + number + "/labels/" + JsonClient.encodeText(config.label()), null);
    }

    @Override
    public String openPullRequest(String headBranch, String title, String body) {
        limits.writes.recordUrgentWrite();
        JsonNode pull = api.repositoryWrites.sendJson(
                "POST",
                "/pulls",
                Map.of("head", headBranch, "base", getMainlineBranch(), "title", title, "body", body));
        return Json.requireValue(pull, "/html_url").asText();
    }

    @Override
    public void retargetPullRequest(long number) {
        // Landing waits for this write, so it may use the margin between limits.writes and GitHub's limit.
        limits.writes.recordUrgentWrite();
        Runnable update =
                () -> api.repositoryWrites.sendJson("PATCH", "/pulls/" + number, Map.of("base", getMainlineBranch()));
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
    public Map<Long, String> listOpenBases(String headBranch) {
        return reader.listOpenBases(headBranch);
    }

    @Override
    public boolean tryDeleteBranch(PullRequest pullRequest, String branch) {
        acquireWritePermit(pullRequest.number());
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
        acquireWritePermit(pullRequest.number());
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
    public List<SetupRequirement> listSetupRequirements(
            Optional<Token> administratorToken,
            List<URI> webhookUrls,
            Optional<CiConfig> ciConfig,
            List<QueueBranch> branches) {
        JsonClient administrator = administratorToken
                .map(token -> JsonClient.forRepository(config, token::value))
                .orElse(api.repository);
        return new GitHubSetup(config, landing, api, administrator).listRequirements(webhookUrls, ciConfig, branches);
    }

    private boolean awaitsDetection(PullRequest landed) {
        return landed.open()
                && landing.mergeMethod() == LandingConfig.MergeMethod.MERGE
                && Instant.now().isBefore(detectionDeadlines.getUnchecked(landed.headCommit()));
    }
}
