package io.mergeq.api.openapi;

import static io.mergeq.api.openapi.Operation.Parameter.createQuery;
import static io.mergeq.api.openapi.Operation.createGet;
import static io.mergeq.api.openapi.Operation.createPost;

import io.mergeq.api.AddCoordinatorRequest;
import io.mergeq.api.ApiLimits;
import io.mergeq.api.BatchSubmitRequest;
import io.mergeq.api.BatchSubmitResponse;
import io.mergeq.api.BranchSubmitRequest;
import io.mergeq.api.BuildLog;
import io.mergeq.api.ChangeDetail;
import io.mergeq.api.ChangeExplanation;
import io.mergeq.api.ChangePage;
import io.mergeq.api.ChangeSearchPage;
import io.mergeq.api.ChangeState;
import io.mergeq.api.ClusterStatus;
import io.mergeq.api.ControlEndpoint;
import io.mergeq.api.ControlPage;
import io.mergeq.api.CoordinatorList;
import io.mergeq.api.EventPage;
import io.mergeq.api.MembershipDetail;
import io.mergeq.api.NodeStatus;
import io.mergeq.api.QueueStatistics;
import io.mergeq.api.QueueSummary;
import io.mergeq.api.RecoveryReport;
import io.mergeq.api.RecoveryRequest;
import io.mergeq.api.RevokedSession;
import io.mergeq.api.SessionToken;
import io.mergeq.api.ShadowReport;
import io.mergeq.api.SignInCode;
import io.mergeq.api.SignInMethods;
import io.mergeq.api.SubmitRequest;
import io.mergeq.api.SubmitResponse;
import io.mergeq.api.UserDetail;
import io.mergeq.api.openapi.Operation.Parameter;
import java.util.List;
import java.util.stream.Stream;

/** Every route of a coordinator. The coordinator's {@code OpenApiTest} compares this list with the server. */
final class Operations {
    private static final Parameter WAIT = createQuery(
            "wait_ms", int.class, "How long to wait for a verdict or an event, at most " + ApiLimits.MAX_WAIT_MS);
    private static final Parameter LIMIT = createQuery("limit", int.class, "The largest number of items in the page");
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
                    SubmitResponse.class),
            createPost(
                    "/v1/changes",
                    "submitChange",
                    "Submit a simulated change",
                    SubmitRequest.class,
                    SubmitResponse.class),
            createPost(
                    "/v1/change-batches",
                    "submitChanges",
                    "Submit changes in order",
                    BatchSubmitRequest.class,
                    BatchSubmitResponse.class),
            createGet(
                    "/v1/changes",
                    "listChanges",
                    "List pending changes, then final ones",
                    ChangePage.class,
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
            createGet(
                    "/v1/builds/{id}/log",
                    "getBuildLog",
                    "Read the log of a running or finished build",
                    BuildLog.class,
                    createQuery("offset", long.class, "The next_offset of the previous response")),
            createGet("/v1/queue", "getQueue", "Summarize the queue", QueueSummary.class),
            createGet(
                    "/v1/statistics",
                    "getStatistics",
                    "Read latency, budget and target statistics",
                    QueueStatistics.class,
                    createQuery("since_ms", Long.class, "Cover the changes that became final at or after this time"),
                    createQuery("until_ms", Long.class, "Cover the changes that became final before this time")),
            createGet(
                    "/v1/shadow-report",
                    "getShadowReport",
                    "Compare shadow mode with the host's merges",
                    ShadowReport.class),
            createGet(
                    "/v1/change-search",
                    "searchChanges",
                    "Search the pending changes and the latest final ones",
                    ChangeSearchPage.class,
                    createQuery("query", String.class, "Text in the id, title, author, submitter, branch or targets"),
                    createQuery("target", String.class, "Only changes that affect this target"),
                    createQuery("state", ChangeState.class, "Only changes in this state"),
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
            createGet("/v1/events", "listEvents", "Read the event log", EventPage.class, EVENT_CURSOR, LIMIT, WAIT),
            createGet(
                            "/v1/events/stream",
                            "streamEvents",
                            "Follow the event log. Each message has a cursor as its id and a LogEntry as its data",
                            String.class,
                            EVENT_CURSOR,
                            new Parameter("header", "Last-Event-ID", long.class, "Overrides cursor"))
                    .withMediaType("text/event-stream"),
            createGet(
                    "/v1/controls",
                    "listControls",
                    "List the uses of controls, newest first",
                    ControlPage.class,
                    createQuery("cursor", long.class, "The next_cursor of the previous page"),
                    LIMIT),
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
                CONTROL_VERSION);
    }
}
