package io.mergeq.api.client;

import com.google.common.base.Joiner;
import io.mergeq.api.ApiException;
import io.mergeq.api.ApiLimits;
import io.mergeq.api.BatchSubmitRequest;
import io.mergeq.api.BatchSubmitResponse;
import io.mergeq.api.BranchSubmitRequest;
import io.mergeq.api.BuildLog;
import io.mergeq.api.BuildTests;
import io.mergeq.api.CancellationRequest;
import io.mergeq.api.ChangeDetail;
import io.mergeq.api.ChangeExplanation;
import io.mergeq.api.ChangeFilter;
import io.mergeq.api.ChangePage;
import io.mergeq.api.CiReleaseRequest;
import io.mergeq.api.CiRunList;
import io.mergeq.api.CiTrial;
import io.mergeq.api.ClusterStatus;
import io.mergeq.api.ConfirmationRequest;
import io.mergeq.api.CoordinatorList;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.EventPage;
import io.mergeq.api.NodeStatus;
import io.mergeq.api.QueueNames;
import io.mergeq.api.QueueStatistics;
import io.mergeq.api.QueueSummary;
import io.mergeq.api.RequiredCiChecks;
import io.mergeq.api.RevertRequest;
import io.mergeq.api.SessionToken;
import io.mergeq.api.ShadowReport;
import io.mergeq.api.SignInCode;
import io.mergeq.api.SignInMethods;
import io.mergeq.api.SubmitRequest;
import io.mergeq.api.SubmitResponse;
import io.mergeq.api.TestStatistics;
import io.mergeq.api.TestUploadResult;
import io.mergeq.api.TextChecks;
import io.mergeq.api.WhatIfReport;
import io.mergeq.config.ClientConfig;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * A thread-safe client of a cluster. Every request is idempotent, and is retried on the other coordinators until the
 * retry timeout. A failed call throws an {@link ApiException}; after {@link ErrorCode#UNAVAILABLE}, a write may or may
 * not have taken effect.
 */
public final class QueueClient {
    public static final Duration DEFAULT_RETRY_TIMEOUT = Duration.ofSeconds(10);

    /** A report reads up to 10,000 final changes, and a confirmation of all changes may move the whole backlog. */
    private static final Duration BULK_COMPUTATION_TIME = Duration.ofSeconds(20);

    private static final Duration NODE_STATUS_TIMEOUT = Duration.ofSeconds(2);

    private final HttpTransport http;
    private final FailoverTransport transport;
    private final String queue;

    public QueueClient(ClientConfig config) {
        this(config, DEFAULT_RETRY_TIMEOUT);
    }

    /** Creates a client that starts with a random coordinator, which spreads clients over the cluster. */
    public QueueClient(ClientConfig config, Duration retryTimeout) {
        http = HttpTransport.create(config);
        int firstIndex = ThreadLocalRandom.current().nextInt(config.urls().size());
        transport = new FailoverTransport(config.urls(), firstIndex, http, retryTimeout);
        queue = QueueNames.DEFAULT;
    }

    private QueueClient(QueueClient source, String queue) {
        this.http = source.http;
        this.transport = source.transport;
        this.queue = queue;
    }

    /** Returns a client whose requests address {@code name}, which can also be {@link QueueNames#ALL}. Those that name a change or a build ignore it. */
    public QueueClient forQueue(String name) {
        return new QueueClient(this, name);
    }

    public QueueSettingsClient getQueues() {
        return new QueueSettingsClient(this, transport);
    }

    /** Creates a client that sends every request to the coordinator at {@code url}. */
    public static QueueClient forCoordinator(ClientConfig config, URI url, Duration retryTimeout) {
        return new QueueClient(new ClientConfig(List.of(url), config.token(), config.tls()), retryTimeout);
    }

    public MembershipClient getMembership() {
        return new MembershipClient(transport);
    }

    public NotificationClient getNotifications() {
        return new NotificationClient(transport);
    }

    public ControlClient getControls() {
        return new ControlClient(this, transport);
    }

    /** Returns once a quorum has the change on disk. */
    public SubmitResponse submitChange(SubmitRequest request) {
        return transport.sendRequest(addQueue(ApiRequest.createPost("/v1/changes", request)), SubmitResponse.class);
    }

    /** Submits {@code requests} in one commit, so that they enter the queue in order. Each has its own result. */
    public BatchSubmitResponse submitChanges(List<SubmitRequest> requests) {
        return transport.sendRequest(
                addQueue(ApiRequest.createPost("/v1/change-batches", new BatchSubmitRequest(requests))),
                BatchSubmitResponse.class);
    }

    /** Returns once the branch's commit is pinned and a quorum has the change, however long its analysis takes. */
    public SubmitResponse submitBranch(BranchSubmitRequest branch) {
        ApiRequest request = new ApiRequest(
                "POST", "/v1/branch-submissions", branch, Duration.ofMillis(ApiLimits.BRANCH_SUBMISSION_WAIT_MS));
        return transport.sendRequest(addQueue(request), SubmitResponse.class);
    }

    /** Queues the revert of the landed change {@code id}, or opens its pull request. */
    public RevertRequest.Response revertChange(String id, RevertRequest revert) {
        ApiRequest request = new ApiRequest(
                "POST", getChangePath(id) + "/revert", revert, Duration.ofMillis(ApiLimits.BRANCH_SUBMISSION_WAIT_MS));
        return transport.sendRequest(request, RevertRequest.Response.class);
    }

    public ChangeDetail getChange(String id) {
        return getChange(id, Duration.ZERO);
    }

    /** Returns the change as soon as it is final, or as it is after {@code wait}. */
    public ChangeDetail getChange(String id, Duration wait) {
        return transport.sendRequest(ApiRequest.createGet(getChangePath(id)).withServerWait(wait), ChangeDetail.class);
    }

    /** Explains the change as soon as it is final, or as it is after {@code wait}. */
    public ChangeExplanation explainChange(String id, Duration wait) {
        return transport.sendRequest(
                ApiRequest.createGet(getChangePath(id) + "/explanation").withServerWait(wait), ChangeExplanation.class);
    }

    /** Returns the pending changes in queue order, followed by the final ones, newest first. */
    public ChangePage listChanges(ChangeFilter filter, @Nullable String cursor, int limit) {
        return transport.sendRequest(
                addQueue(ApiRequest.createGet("/v1/changes"))
                        .withParameter("state", filter.state())
                        .withParameter("author", filter.author())
                        .withParameter("target", filter.target())
                        .withParameter("cursor", cursor)
                        .withParameter("limit", limit),
                ChangePage.class);
    }

    /** Confirms changes that a restore or a recovery has held. It also succeeds for a change that needs no confirmation. */
    public ConfirmationRequest.Response confirmChanges(ConfirmationRequest request) {
        return transport.sendRequest(
                addQueue(ApiRequest.createPost("/v1/change-confirmations", request))
                        .withComputationTime(request.changes() == null ? BULK_COMPUTATION_TIME : Duration.ZERO),
                ConfirmationRequest.Response.class);
    }

    /** Builds the mainline on the team's CI. A repeated attempt can start a further run. */
    public CiTrial startCiTrial(CiTrial.Request request) {
        return transport.sendRequest(addQueue(ApiRequest.createPost("/v1/ci-trials", request)), CiTrial.class);
    }

    /** Records the checks of this queue's repository. */
    public void recordCiChecks(RequiredCiChecks checks) {
        transport.sendRequest(addQueue(ApiRequest.createPost("/v1/ci-checks", checks)), RequiredCiChecks.class);
    }

    public CiRunList listCiRuns() {
        return transport.sendRequest(addQueue(ApiRequest.createGet("/v1/ci-runs")), CiRunList.class);
    }

    /** Releases the slots of runs on the team's CI, and returns those of {@code runIds} that still held one. */
    public CiRunList releaseCiRuns(List<String> runIds) {
        return transport.sendRequest(
                addQueue(ApiRequest.createPost("/v1/ci-run-releases", new CiReleaseRequest(runIds))), CiRunList.class);
    }

    /** Cancels a pending change. It also succeeds for a change that is already cancelled. */
    public ChangeDetail cancelChange(String id) {
        return transport.sendRequest(
                ApiRequest.createPost(getChangePath(id) + "/cancel", Map.of()), ChangeDetail.class);
    }

    /** Cancels changes in order. Each has its own result. */
    public CancellationRequest.Response cancelChanges(List<String> ids) {
        return transport.sendRequest(
                ApiRequest.createPost("/v1/change-cancellations", new CancellationRequest(ids)),
                CancellationRequest.Response.class);
    }

    public BuildLog getBuildLog(String build) {
        return getBuildLog(build, 0);
    }

    /** Returns the log from {@code offset} on, which is the {@link BuildLog#nextOffset} of an earlier call. */
    public BuildLog getBuildLog(String build, long offset) {
        return transport.sendRequest(
                ApiRequest.createGet(getBuildPath(build) + "/log").withParameter("offset", offset), BuildLog.class);
    }

    public BuildTests getBuildTests(String build) {
        return transport.sendRequest(ApiRequest.createGet(getBuildPath(build) + "/tests"), BuildTests.class);
    }

    /** Adds {@code tests} to an unfinished run on the team's CI. */
    public TestUploadResult uploadTests(String run, BuildTests tests) {
        return transport.sendRequest(
                ApiRequest.createPost(getBuildPath(run) + "/tests", tests), TestUploadResult.class);
    }

    public QueueStatistics getStatistics() {
        return getStatistics(null, null);
    }

    /** Covers the changes that became final from {@code sinceMs} until {@code untilMs}, or the latest ones if both are null. */
    public QueueStatistics getStatistics(@Nullable Long sinceMs, @Nullable Long untilMs) {
        return transport.sendRequest(
                createReportRequest("/v1/statistics")
                        .withParameter("since_ms", sinceMs)
                        .withParameter("until_ms", untilMs),
                QueueStatistics.class);
    }

    /** Starts a replay of the history at {@code budgets}, or returns its state. Repeat the call until that is final. */
    public WhatIfReport pollWhatIf(List<Integer> budgets, long sinceMs, long untilMs) {
        return transport.sendRequest(
                ApiRequest.createGet("/v1/what-if")
                        .withParameter("budgets", Joiner.on(',').join(budgets))
                        .withParameter("since_ms", sinceMs)
                        .withParameter("until_ms", untilMs),
                WhatIfReport.class);
    }

    public TestStatistics getTestStatistics() {
        return transport.sendRequest(createReportRequest("/v1/tests"), TestStatistics.class);
    }

    public ShadowReport getShadowReport() {
        return transport.sendRequest(createReportRequest("/v1/shadow-report"), ShadowReport.class);
    }

    private ApiRequest createReportRequest(String path) {
        return addQueue(ApiRequest.createGet(path)).withComputationTime(BULK_COMPUTATION_TIME);
    }

    public QueueSummary getQueueSummary() {
        return transport.sendRequest(addQueue(ApiRequest.createGet("/v1/queue")), QueueSummary.class);
    }

    /** Returns the events after {@code cursor}. If there are none, it waits up to {@code wait} for one. */
    public EventPage getEvents(long cursor, int limit, Duration wait) {
        return transport.sendRequest(
                addQueue(ApiRequest.createGet("/v1/events"))
                        .withParameter("cursor", cursor)
                        .withParameter("limit", limit)
                        .withServerWait(wait),
                EventPage.class);
    }

    /** Creates the code of a link that signs this client's user in to the web page. */
    public SignInCode createSignInCode() {
        return transport.sendRequest(ApiRequest.createPost("/v1/sign-in-codes", Map.of()), SignInCode.class);
    }

    public SessionToken redeemSignInCode(SignInCode code) {
        return transport.sendRequest(ApiRequest.createPost("/auth/redeem", code), SessionToken.class);
    }

    public SignInMethods getSignInMethods() {
        return transport.sendRequest(ApiRequest.createGet("/auth/methods"), SignInMethods.class);
    }

    public ClusterStatus getClusterStatus() {
        return transport.sendRequest(ApiRequest.createGet("/v1/cluster"), ClusterStatus.class);
    }

    public CoordinatorList listCoordinators() {
        return transport.sendRequest(ApiRequest.createGet("/v1/coordinators"), CoordinatorList.class);
    }

    /** Returns the status of the coordinator at {@code url}, ready or not, in one attempt. */
    public NodeStatus getNodeStatus(URI url) {
        try {
            return http.sendRequest(url, ApiRequest.createGet("/healthz"), NODE_STATUS_TIMEOUT)
                    .parseBody(NodeStatus.class);
        } catch (IOException | ApiException e) {
            throw new ApiException(ErrorCode.UNAVAILABLE, url + ": " + e.getMessage());
        }
    }

    /** Throws {@link ErrorCode#MEMBERSHIP_REFUSED} if a coordinator that {@code lostNames} names answers at one of {@code urls}. */
    public void requireNoAnswer(List<URI> urls, List<String> lostNames) {
        List<CompletableFuture<Optional<String>>> calls = urls.stream()
                .map(url -> CompletableFuture.supplyAsync(
                                () -> Optional.of(getNodeStatus(url).name()),
                                task -> new Thread(task, "mergeq-probe").start())
                        .exceptionally(error -> Optional.empty()))
                .toList();
        List<String> runningNames = calls.stream()
                .flatMap(call -> call.join().stream())
                .filter(lostNames::contains)
                .distinct()
                .toList();
        if (!runningNames.isEmpty()) {
            throw new ApiException(
                    ErrorCode.MEMBERSHIP_REFUSED,
                    "coordinators " + runningNames + " are running; repair their links, or switch them off");
        }
    }

    /** Omits the default queue, so that a coordinator of a release without queues accepts the request. */
    ApiRequest addQueue(ApiRequest request) {
        return request.withParameter("queue", queue.equals(QueueNames.DEFAULT) ? null : queue);
    }

    private static String getBuildPath(String build) {
        return "/v1/builds/b" + BuildLog.parseBuildId("build", build);
    }

    static String getChangePath(String id) {
        TextChecks.checkId("id", id);
        return "/v1/changes/" + ApiRequest.encodeComponent(id);
    }
}
