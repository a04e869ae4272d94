package io.mergeq.coordinator.submission;

import com.google.common.hash.Hashing;
import io.mergeq.codehost.reconciler.RevertPullRequests;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.tasks.OpenResults;
import io.mergeq.core.command.Control;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BranchSubmission;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.state.PendingChange;
import io.mergeq.git.CommitOptions;
import io.mergeq.git.GitChange;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.QueueRefs;
import io.mergeq.git.revert.Revert;
import io.mergeq.git.revert.RevertCalculator;
import io.mergeq.git.revert.RevertPusher;
import io.mergeq.git.submission.AcceptedBranch;
import io.mergeq.git.submission.BranchRequest;
import io.mergeq.git.submission.BranchSubmitter;
import io.mergeq.git.submission.SubmissionResult;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.InstantSource;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Pushes the revert of a landed change to a ref that depends only on that change, and submits it like any branch. The rules of branch
 * submission therefore make a repeated request harmless, on any coordinator. Thread-safe.
 */
public final class RevertService {
    private static final int REF_DIGEST_LENGTH = 12;
    private static final Pattern REVERT_REF = Pattern.compile("refs/mergeq/(branches/[^/]+/)?reverts/[0-9a-f]+");

    private final QueueService service;
    private final Mirror mirror;
    private final RevertPusher pusher;
    private final BranchSubmitter submitter;
    private final SubmissionRuns runs;
    private final OpenResults results;
    private final Executor executor;
    private final Map<Request, CompletableFuture<SubmissionResult>> runningSubmissions = new ConcurrentHashMap<>();
    private final Map<Request, CompletableFuture<String>> runningPullRequests = new ConcurrentHashMap<>();

    /** A request of the administrator {@code actor} for the change {@code id} that reverts {@code change}. */
    public record Request(
            ChangeId id,
            FinalChange change,
            String landedCommit,
            String actor,
            @Nullable String reason) {
        /** One commit can land several changes, and an id can hold any character. */
        String getRefSuffix() {
            return Hashing.sha256()
                    .hashString(landedCommit + change.outcome().spec().id(), StandardCharsets.UTF_8)
                    .toString()
                    .substring(0, REF_DIGEST_LENGTH);
        }
    }

    private interface Step<T> {
        T runStep() throws IOException;
    }

    RevertService(
            QueueService service,
            Mirror mirror,
            CommitOptions options,
            BranchSubmitter submitter,
            SubmissionRuns runs,
            OpenResults results,
            Executor executor) {
        this.service = service;
        this.mirror = mirror;
        this.pusher = new RevertPusher(mirror, options, InstantSource.system());
        this.submitter = submitter;
        this.runs = runs;
        this.results = results;
        this.executor = executor;
    }

    /** Returns whether {@code branch} comes from {@link #submitRevert}. */
    static boolean isRevert(BranchSubmission branch) {
        return branch.administrator()
                && REVERT_REF
                        .matcher(GitChange.fromPayload(branch.submission().payload())
                                .branch())
                        .matches();
    }

    /** Queues the revert, or finds its pending change, and makes that urgent. */
    public CompletableFuture<SubmissionResult> submitRevert(Request request) {
        BranchRequest branch = new BranchRequest(
                request.id(),
                mirror.getRefs().getOwnRef("reverts/" + request.getRefSuffix()),
                request.actor(),
                /* administrator= */ true);
        return joinRun(
                runningSubmissions,
                request,
                () -> startStep(() -> prepareSubmission(request, branch))
                        .thenCompose(runs::submitBranch)
                        .thenApplyAsync(result -> makeUrgent(result, request.actor()), executor));
    }

    /** Returns the URL of the revert's open pull request. */
    public CompletableFuture<String> openPullRequest(Request request, RevertPullRequests pullRequests) {
        String branch = "revert-" + request.getRefSuffix();
        return joinRun(
                runningPullRequests,
                request,
                () -> startStep(() -> {
                    Optional<String> url = pullRequests.findPullRequest(branch);
                    if (url.isPresent()) {
                        return url.get();
                    }
                    Revert revert = computeRevert(request);
                    pusher.pushRevert(revert, QueueRefs.BRANCH_PREFIX + branch, request.actor(), request.reason());
                    return pullRequests.openPullRequest(revert, branch, request.actor(), request.reason());
                }));
    }

    /** An answered request keeps its answer, although its revert may since have landed or been cancelled. */
    private BranchRequest prepareSubmission(Request request, BranchRequest branch) throws GitException {
        Optional<String> submittedCommit = submitter.findSubmittedCommit(branch);
        return branch.withExpectedCommit(
                submittedCommit.isPresent()
                        ? submittedCommit.get()
                        : pusher.pushRevert(computeRevert(request), branch.ref(), request.actor(), request.reason()));
    }

    private Revert computeRevert(Request request) throws GitException {
        return new RevertCalculator(mirror)
                .computeRevert(AcceptedBranch.fromSubmission(request.change().toSubmission()), request.landedCommit());
    }

    /** Repairs a revert that an earlier release accepted without its urgency. A retry must not undo {@code urgent --clear}. */
    private SubmissionResult makeUrgent(SubmissionResult result, String actor) {
        if (result instanceof SubmissionResult.Accepted accepted
                && service.readState(queue -> {
                            PendingChange change = queue.findUndecidedChange(accepted.id());
                            return change != null && !change.isUrgent();
                        })
                        .join()
                && service.getHistory().listChangeEvents(accepted.id(), Integer.MAX_VALUE).stream()
                        .noneMatch(logged -> logged.event() instanceof QueueEvent.ControlApplied)) {
            service.executeCommand(new Control.SetChangeUrgent(accepted.id(), true, actor))
                    .join();
        }
        return result;
    }

    private <T> CompletableFuture<T> startStep(Step<T> step) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return step.runStep();
                    } catch (IOException e) {
                        throw new CompletionException(e);
                    }
                },
                executor);
    }

    /** A client repeats its request until it has an answer, which must not start the work again. */
    private <T> CompletableFuture<T> joinRun(
            Map<Request, CompletableFuture<T>> running, Request request, Supplier<CompletableFuture<T>> starter) {
        CompletableFuture<T> run = running.computeIfAbsent(request, unused -> starter.get());
        return results.trackResult(() -> run.whenComplete((result, error) -> running.remove(request, run)));
    }
}
