package io.mergeq.api.openapi;

import static io.mergeq.api.openapi.Operation.Parameter.createQuery;
import static io.mergeq.api.openapi.Operation.createGet;
import static io.mergeq.api.openapi.Operation.createPost;

import io.mergeq.api.AddCoordinatorRequest;
import io.mergeq.api.AddQueueRequest;
import io.mergeq.api.ApiLimits;
import io.mergeq.api.BatchSubmitRequest;
import io.mergeq.api.BatchSubmitResponse;
import io.mergeq.api.BranchSubmitRequest;
import io.mergeq.api.BuildLog;
import io.mergeq.api.BuildTests;
import io.mergeq.api.CancellationRequest;
import io.mergeq.api.ChangeDetail;
import io.mergeq.api.ChangeExplanation;
import io.mergeq.api.ChangeFlag;
import io.mergeq.api.ChangePage;
import io.mergeq.api.ChangeSearchPage;
import io.mergeq.api.ChangeState;
import io.mergeq.api.CiReleaseRequest;
import io.mergeq.api.CiRunList;
import io.mergeq.api.CiTrial;
import io.mergeq.api.ClusterStatus;
import io.mergeq.api.ConfirmationRequest;
import io.mergeq.api.ControlEndpoint;
import io.mergeq.api.ControlPage;
import io.mergeq.api.CoordinatorList;
import io.mergeq.api.EventPage;
import io.mergeq.api.MembershipDetail;
import io.mergeq.api.NodeStatus;
import io.mergeq.api.QueueDetail;
import io.mergeq.api.QueueList;
import io.mergeq.api.QueueStatistics;
import io.mergeq.api.QueueSummary;
import io.mergeq.api.ReceiverList;
import io.mergeq.api.ReceiverTestResult;
import io.mergeq.api.RecoveryReport;
import io.mergeq.api.RecoveryRequest;
import io.mergeq.api.RequiredCiChecks;
import io.mergeq.api.RevertRequest;
import io.mergeq.api.RevokedSession;
import io.mergeq.api.SessionToken;
import io.mergeq.api.ShadowReport;
import io.mergeq.api.SignInCode;
import io.mergeq.api.SignInMethods;
import io.mergeq.api.SubmitRequest;
import io.mergeq.api.SubmitResponse;
import io.mergeq.api.TestStatistics;
import io.mergeq.api.TestUploadResult;
import io.mergeq.api.UpdateQueueRequest;
import io.mergeq.api.UserDetail;
import io.mergeq.api.WhatIfReport;
import io.mergeq.api.openapi.Operation.Parameter;
import java.util.List;
import java.util.stream.Stream;

/** Every route of a coordinator. The coordinator's {@code OpenApiTest} compares this list with the server. */
final class Operations {
    private static final Parameter WAIT = createQuery(
            "wait_ms", int.class, "How long to wait for a verdict or an event, at most " + ApiLimits.MAX_WAIT_MS);
    private static final Parameter LIMIT = createQuery("limit", int.class, "The largest number of items in the page");
    private static final Parameter QUEUE = createQuery("queue", String.class, "The queue's name. Default: default");
    private static final Parameter QUEUES = createQuery(
            "queue",
            String.class,
            "A queue's name, which includes the queues of its pattern, or * for all. Default: default");
    private static final Parameter EVENT_CURSOR =
            createQuery("cursor", long.class, "The number of the last event seen");
    private static final Parameter CONTROL_VERSION = createQuery(
            "control_version",
            long.class,
            "The queue's control_version before the first attempt. With it, no attempt can undo a later request");

    private static final List<Operation> ALL_BUT_CONTROLS = List.of(
            createPost(
                    "/v1/branch-submissions",
                    "submitBranch",
                    "Submit a branch of the repository",
                    BranchSubmitRequest.class,
                    SubmitResponse.class,
                    QUEUE),
            createPost(
                    "/v1/changes",
                    "submitChange",
                    "Submit a simulated change",
                    SubmitRequest.class,
                    SubmitResponse.class,
                    QUEUE),
            createPost(
                    "/v1/change-batches",
                    "submitChanges",
                    "Submit changes in order",
                    BatchSubmitRequest.class,
                    BatchSubmitResponse.class,
                    QUEUE),
            createGet(
                    "/v1/changes",
                    "listChanges",
                    "List pending changes, then final ones",
                    ChangePage.class,
                    QUEUES,
                    createQuery("state", ChangeState.class, "Only changes in this state"),
                    createQuery("author", String.class, "Only changes by this author, name or address"),
                    createQuery("target", String.class, "Only pending changes that affect this target"),
                    createQuery("cursor", String.class, "The next_cursor of the previous page"),
                    LIMIT),
            createGet("/v1/changes/{id}", "getChange", "Read a change", ChangeDetail.class, WAIT),
            createGet(
                    "/v1/changes/{id}/explanation",
                    "explainChange",
                    "Explain a change and estimate its land time",
                    ChangeExplanation.class,
                    WAIT),
            createPost("/v1/changes/{id}/cancel", "cancelChange", "Cancel a change", null, ChangeDetail.class),
            createPost(
                    "/v1/changes/{id}/revert",
                    "revertChange",
                    "Queue the revert of a landed change, or open its pull request (administrators only)",
                    RevertRequest.class,
                    RevertRequest.Response.class),
            createPost(
                    "/v1/change-confirmations",
                    "confirmChanges",
                    "Confirm changes after a restore or a recovery",
                    ConfirmationRequest.class,
                    ConfirmationRequest.Response.class,
                    QUEUES),
            createPost(
                    "/v1/ci-trials",
                    "startCiTrial",
                    "Build the mainline on the team's CI (administrators only)",
                    CiTrial.Request.class,
                    CiTrial.class,
                    QUEUE),
            createPost(
                    "/v1/ci-checks",
                    "recordCiChecks",
                    "Record the checks that the queue's repository requires (administrators only)",
                    RequiredCiChecks.class,
                    RequiredCiChecks.class,
                    QUEUE),
            createGet(
                    "/v1/ci-runs",
                    "listCiRuns",
                    "List the runs on the team's CI that hold slots",
                    CiRunList.class,
                    QUEUES),
            createPost(
                    "/v1/ci-run-releases",
                    "releaseCiRuns",
                    "Release the slots of runs that the CI will never end, and list those that held one",
                    CiReleaseRequest.class,
                    CiRunList.class,
                    QUEUES),
            createGet(
                    "/v1/builds/{id}/log",
                    "getBuildLog",
                    "Read the log of a running or finished build",
                    BuildLog.class,
                    createQuery("offset", long.class, "The next_offset of the previous response")),
            createGet(
                    "/v1/builds/{id}/tests",
                    "getBuildTests",
                    "Read the results of the test reports of a build or run",
                    BuildTests.class),
            createPost(
                    "/v1/builds/{id}/tests",
                    "uploadTests",
                    "Add results to an unfinished run on the team's CI",
                    BuildTests.class,
                    TestUploadResult.class),
            createPost(
                    "/v1/builds/{id}/test-reports",
                    "uploadTestReport",
                    "Add a JUnit XML report to an unfinished run on the team's CI",
                    String.class,
                    TestUploadResult.class,
                    createQuery("target", String.class, "The target to which the report belongs"),
                    createQuery("messages", Boolean.class, "Whether to keep the failures' messages, unmasked")),
            createGet("/v1/queue", "getQueue", "Summarize a queue", QueueSummary.class, QUEUES),
            createGet(
                    "/v1/queues",
                    "listQueues",
                    "List the queues that the user may read",
                    QueueList.class,
                    createQuery("queue", String.class, "Only this queue and those of its pattern"),
                    createQuery("repository", String.class, "Only queues whose repository has the path of this URL")),
            createGet(
                            "/v1/queue-metrics",
                            "getQueueMetrics",
                            "Read Prometheus metrics of the busiest queues that the user may read",
                            String.class,
                            createQuery("queue", String.class, "Only this queue and those of its pattern"))
                    .withMediaType("text/plain"),
            createPost(
                    "/v1/queues",
                    "addQueue",
                    "Add a queue (administrators only)",
                    AddQueueRequest.class,
                    QueueDetail.class,
                    CONTROL_VERSION),
            createPost(
                    "/v1/queue/settings",
                    "updateQueue",
                    "Change a queue's settings (administrators only)",
                    UpdateQueueRequest.class,
                    QueueDetail.class,
                    QUEUE,
                    CONTROL_VERSION),
            createPost(
                    "/v1/queue/remove",
                    "removeQueue",
                    "Remove a queue (administrators only)",
                    null,
                    QueueList.class,
                    QUEUE,
                    CONTROL_VERSION,
                    createQuery(
                            "force", boolean.class, "Whether to cancel the queue's changes first, without its remote")),
            createPost(
                    "/v1/change-cancellations",
                    "cancelChanges",
                    "Cancel changes",
                    CancellationRequest.class,
                    CancellationRequest.Response.class),
            createGet(
                    "/v1/statistics",
                    "getStatistics",
                    "Read latency, budget and target statistics",
                    QueueStatistics.class,
                    QUEUE,
                    createQuery("since_ms", Long.class, "Cover the changes that became final at or after this time"),
                    createQuery("until_ms", Long.class, "Cover the changes that became final before this time")),
            createGet(
                    "/v1/what-if",
                    "pollWhatIf",
                    "Replay the history at other budgets. Repeat the request while its state is running",
                    WhatIfReport.class,
                    createQuery("budgets", String.class, "Required. The budgets, separated by commas"),
                    createQuery("since_ms", Long.class, "Cover the changes that became final at or after this time"),
                    createQuery(
                            "until_ms", Long.class, "Required. Cover the changes that became final before this time")),
            createGet(
                    "/v1/tests",
                    "getTestStatistics",
                    "Read the flaky and the quarantined tests",
                    TestStatistics.class,
                    QUEUE),
            createGet(
                    "/v1/shadow-report",
                    "getShadowReport",
                    "Compare shadow mode with the host's merges",
                    ShadowReport.class,
                    QUEUE),
            createGet(
                    "/v1/change-search",
                    "searchChanges",
                    "Search the pending changes and the latest final ones",
                    ChangeSearchPage.class,
                    QUEUE,
                    createQuery("query", String.class, "Text in the id, title, author, submitter, branch or targets"),
                    createQuery("target", String.class, "Only changes that affect this target"),
                    createQuery("state", ChangeState.class, "Only changes in this state"),
                    createQuery("flag", ChangeFlag.class, "Only pending changes with this flag"),
                    createQuery("offset", int.class, "The number of matches to skip"),
                    LIMIT),
            createPost(
                    "/v1/sessions", "createSession", "Exchange a token for one that expires", null, SessionToken.class),
            createPost(
                    "/v1/sign-in-codes",
                    "createSignInCode",
                    "Create the single-use code of a sign-in link",
                    null,
                    SignInCode.class),
            createPost(
                    "/v1/sign-out",
                    "signOut",
                    "End the token's session on every coordinator",
                    null,
                    RevokedSession.class),
            createPost(
                    "/auth/redeem",
                    "redeemSignInCode",
                    "Exchange a sign-in code for a session",
                    SignInCode.class,
                    SessionToken.class),
            createGet("/auth/methods", "listSignInMethods", "List the sign-in providers", SignInMethods.class),
            createGet("/v1/user", "getUser", "Identify the token's user", UserDetail.class),
            createGet("/v1/coordinators", "listCoordinators", "Read every coordinator's status", CoordinatorList.class),
            createPost(
                    "/v1/coordinators",
                    "addCoordinator",
                    "Add or replace a coordinator (administrators only)",
                    AddCoordinatorRequest.class,
                    MembershipDetail.class),
            createPost(
                    "/v1/coordinators/{name}/remove",
                    "removeCoordinator",
                    "Remove a coordinator (administrators only)",
                    null,
                    MembershipDetail.class),
            createPost(
                    "/v1/recovery",
                    "recoverCluster",
                    "Continue without lost coordinators (administrators only)",
                    RecoveryRequest.class,
                    RecoveryReport.class),
            createGet("/v1/cluster", "getCluster", "List the workers", ClusterStatus.class),
            createGet(
                    "/v1/events",
                    "listEvents",
                    "Read the event log",
                    EventPage.class,
                    QUEUES,
                    EVENT_CURSOR,
                    LIMIT,
                    WAIT),
            createGet(
                            "/v1/events/stream",
                            "streamEvents",
                            "Follow the event log. Each message has a cursor as its id and a LogEntry as its data",
                            String.class,
                            EVENT_CURSOR,
                            QUEUES,
                            new Parameter("header", "Last-Event-ID", long.class, "Overrides cursor"))
                    .withMediaType("text/event-stream"),
            createGet(
                    "/v1/controls",
                    "listControls",
                    "List the uses of controls, newest first",
                    ControlPage.class,
                    QUEUES,
                    createQuery("cursor", long.class, "The next_cursor of the previous page"),
                    LIMIT),
            createGet(
                    "/v1/receivers",
                    "listReceivers",
                    "List the receivers of notifications (administrators only)",
                    ReceiverList.class),
            createPost(
                    "/v1/receivers/{name}/test",
                    "testReceiver",
                    "Send a test notification (administrators only)",
                    null,
                    ReceiverTestResult.class),
            createPost(
                    "/v1/receivers/{name}/discard",
                    "discardNotifications",
                    "Discard a receiver's undelivered notifications (administrators only)",
                    null,
                    ReceiverList.class,
                    createQuery(
                            "cursor",
                            String.class,
                            "The cursor of the list of receivers before the first attempt. With it, no attempt discards a later notification")),
            createGet("/v1/backup", "getBackup", "Download a backup (administrators only)", String.class)
                    .withMediaType("application/zip"),
            createGet("/healthz", "getHealth", "Read this coordinator's status", NodeStatus.class),
            createGet("/readyz", "getReadiness", "Check that this coordinator serves clients", NodeStatus.class),
            createGet("/metrics", "getMetrics", "Read Prometheus metrics", String.class)
                    .withMediaType("text/plain"),
            createGet("/openapi.json", "getOpenApi", "Read this description", Object.class));

    static final List<Operation> ALL = Stream.concat(
                    ALL_BUT_CONTROLS.stream(),
                    Stream.of(ControlEndpoint.values()).map(Operations::createControl))
            .toList();

    private Operations() {}

    private static Operation createControl(ControlEndpoint endpoint) {
        return createPost(
                endpoint.path,
                endpoint.operationId,
                endpoint.summary + " (administrators only)",
                endpoint.requestType,
                QueueSummary.class,
                endpoint.hasQueueParameter()
                        ? new Parameter[] {QUEUES, CONTROL_VERSION}
                        : new Parameter[] {CONTROL_VERSION});
    }
}
