package io.mergeq.git.submission;

import com.google.common.util.concurrent.Uninterruptibles;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.state.SubmissionLog;
import io.mergeq.git.CommitOptions;
import io.mergeq.git.GitChange;
import io.mergeq.git.GitException;
import io.mergeq.git.GitTask;
import io.mergeq.git.Mirror;
import io.mergeq.git.history.CommitReader;
import io.mergeq.git.history.GraphBudget;
import io.mergeq.git.history.UnclearContentException;
import io.mergeq.git.landing.AtomicPushCheck;
import io.mergeq.git.landing.RemoteIdentity;
import io.mergeq.git.submission.SubmissionProgress.Checkpoint;
import io.mergeq.git.targets.AnalysisPriority;
import io.mergeq.git.targets.AnalysisTicket;
import io.mergeq.git.targets.TargetAnalyzer;
import java.io.IOException;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Turns branches into changes, on any coordinator. It is thread-safe, and blocks on git and on the queue.
 */
public final class BranchSubmitter {
    private static final int MAX_ANALYSES = 5;

    private static final int MAX_MAINLINE_POLLS = 600;
    private static final Duration MAINLINE_POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration PIN_LIFETIME = Duration.ofMinutes(10);

    /** All queues share one heap. */
    private static final GraphBudget GRAPH_BUDGET = new GraphBudget(GraphBudget.MAX_SUBMITTED_COMMIT_COUNT);

    private final Mirror mirror;
    private final TargetAnalyzer targets;
    private final SubmissionQueue queue;
    private final BranchFetcher fetcher;
    private final BranchReader reader;
    private final BranchAnalyzer analyzer;
    private final MainlineChangeIds mainlineIds;
    private final AtomicPushCheck atomicPushes;
    private final CommitOptions commitOptions;
    private final int maxTargetCount;
    private final Clock clock;

    private final PendingBranches pending;
    private final BranchCommitter committer;
    private final RequestAnswers answers;

    private volatile boolean mirrorCloned;

    public BranchSubmitter(
            Mirror mirror,
            TargetAnalyzer targets,
            SubmissionQueue queue,
            CommitOptions commitOptions,
            int maxTargetCount,
            Clock clock) {
        this.mirror = mirror;
        this.targets = targets;
        this.queue = queue;
        this.pending = new PendingBranches(queue);
        this.committer = new BranchCommitter(queue, pending, maxTargetCount);
        this.fetcher = new BranchFetcher(mirror);
        this.answers = new RequestAnswers(queue, pending, fetcher);
        this.reader = new BranchReader(mirror.getGit());
        this.analyzer = new BranchAnalyzer(mirror, queue, targets, commitOptions);
        this.mainlineIds = new MainlineChangeIds(mirror.getGit(), CommitReader.DEFAULT_PAGE_SIZE);
        this.atomicPushes = new AtomicPushCheck(mirror);
        this.commitOptions = commitOptions;
        this.maxTargetCount = maxTargetCount;
        this.clock = clock;
    }

    /**
     * Analyzes the fetched {@code mainlineCommit} as an empty branch and discards the result, so that the first
     * submission finds the target graph and the mainline's change ids cached, and its classes loaded.
     */
    public void warmUpCaches(String mainlineCommit) throws IOException {
        mainlineIds.advanceTip(mainlineCommit);
        FetchedBranch branch = reader.readBranch("HEAD", new BranchFetcher.Tips(mainlineCommit, mainlineCommit));
        LandedChanges landed = new LandedChanges(
                mirror, queue, commitOptions, updateIndex(), branch, GRAPH_BUDGET.createReservation());
        BranchStack stack = BranchStack.computeStack(branch, null, List.of(), landed);
        targets.analyzeDiff(mainlineCommit, mainlineCommit).computeImpact(Map.of(), maxTargetCount);
        analyzer.tryAnalyzeBranch(
                        new BranchRequest(ChangeId.MAINLINE, "HEAD", "", false),
                        branch,
                        stack,
                        landed,
                        0,
                        new AnalysisTicket(AnalysisPriority.LOW))
                .orElseThrow()
                .createChange(List.of(), maxTargetCount)
                .toPayload();
    }

    /**
     * Returns once the commit is pinned and a quorum has the change.
     *
     * @throws IOException if the repository is unavailable; the request may be repeated
     */
    public SubmissionResult submitBranch(BranchRequest request) throws IOException, InvalidBranchException {
        SubmissionProgress progress = new SubmissionProgress();
        while (true) {
            Optional<SubmissionResult> result = trySubmitBranch(request, progress, () -> 0);
            if (result.isPresent()) {
                return result.get();
            }
            GitTask.awaitResult(progress.getTicket().getReadiness());
        }
    }

    /** Returns the commit of the change with which the id of {@code request} was answered, or else that of its ref's pending change. */
    public Optional<String> findSubmittedCommit(BranchRequest request) {
        return answers.findSubmission(request.id())
                .or(() -> pending.readQueue(view -> view.findChangeOfBranch(request.ref()))
                        .flatMap(answers::findSubmission))
                .map(submission -> GitChange.fromPayload(submission.payload()).commit());
    }

    /** Returns the commit that {@code ref} has on the remote now. */
    public Optional<String> findRemoteCommit(String ref) throws GitException {
        return fetcher.findRemoteCommit(ref);
    }

    /**
     * Like {@link #submitBranch}, but returns nothing instead of waiting for the target command. It must then be called again once the
     * ticket of {@code progress} is ready.
     *
     * @param admissionDelayMs supplies the {@link io.mergeq.core.model.ChangeSpec#admissionDelayMs} when the analysis has ended
     */
    public Optional<SubmissionResult> trySubmitBranch(
            BranchRequest request, SubmissionProgress progress, LongSupplier admissionDelayMs)
            throws IOException, InvalidBranchException {
        for (int count = 0; count < MAX_ANALYSES; count++) {
            Optional<Checkpoint> saved = progress.takeCheckpoint(request);
            SubmissionLog.Read state = awaitRecordedMainline();
            Optional<SubmissionResult> result = answers.findEarlierAnswer(request);
            if (result.isPresent()) {
                return result;
            }
            Optional<Checkpoint> checkpoint = saved.isPresent() ? saved : fetchBranch(request, state, progress);
            if (checkpoint.isEmpty()) {
                continue;
            }
            try (GraphBudget.Reservation reservation = GRAPH_BUDGET.createReservation()) {
                result = analyzeAndCommit(checkpoint.get(), progress, admissionDelayMs, reservation)
                        .flatMap(answer -> answers.confirmAnswer(
                                request, checkpoint.get().tips().branchCommit(), answer));
            } catch (UnclearContentException e) {
                // Only a current fetch justifies a refusal.
                if (saved.isEmpty()) {
                    throw new InvalidBranchException(request.ref(), String.valueOf(e.getMessage()));
                }
            }
            if (result.isPresent() || progress.hasCheckpoint()) {
                return result;
            }
        }
        return Optional.of(new SubmissionResult.Rejected(new Rejection(
                Rejection.Reason.STALE_ANALYSIS,
                "the mainline or the queue changed during each of " + MAX_ANALYSES + " analyses")));
    }

    /** Applies the queue's latest edits to this coordinator's index, which frees them, and returns its state. */
    public SubmissionLog.Read updateIndex() {
        return pending.readQueue(PendingBranches.View::getState);
    }

    /** Reads the queue. A new cluster has no mainline until the leader has cloned the remote. */
    private SubmissionLog.Read awaitRecordedMainline() throws IOException {
        SubmissionLog.Read state = updateIndex();
        if (state.mainlineCommit() == null) {
            // This clone takes about as long as the leader's, and names the cause if the remote is unavailable.
            mirror.fetchMainline();
        }
        for (int count = 0; state.mainlineCommit() == null && count < MAX_MAINLINE_POLLS; count++) {
            Uninterruptibles.sleepUninterruptibly(MAINLINE_POLL_INTERVAL);
            state = updateIndex();
        }
        return state;
    }

    /** Returns empty if the queue must be read again. The fetch follows the read of {@code state}, so it is no older. */
    private Optional<Checkpoint> fetchBranch(
            BranchRequest request, SubmissionLog.Read state, SubmissionProgress progress) throws IOException {
        String queueMainline = requireMainline(state);
        if (!mirrorCloned) {
            // Concurrent first submissions wait for one clone.
            mirror.fetchCommits(List.of(queueMainline));
            mirrorCloned = true;
        }
        atomicPushes.requireSupport();
        Optional<ChangeId> previousId = pending.readQueue(view -> view.findChangeOfBranch(request.ref()));
        BranchFetcher.Tips tips = fetcher.fetchTips(request.ref());
        progress.recordFetchedCommit(tips.branchCommit());
        if (!RemoteIdentity.reachesCommit(mirror, tips.mainlineCommit(), queueMainline)) {
            queue.recordMainline();
            if (!queueMainline.equals(updateIndex().mainlineCommit())) {
                return Optional.empty();
            }
            tips = replaceOutdatedMainline(tips, queueMainline);
        }
        return Optional.of(new Checkpoint(request, state, previousId, tips));
    }

    /** Returns empty if the analysis must be repeated, or if it has saved {@code checkpoint} in {@code progress} to wait. */
    private Optional<SubmissionResult> analyzeAndCommit(
            Checkpoint checkpoint,
            SubmissionProgress progress,
            LongSupplier admissionDelayMs,
            GraphBudget.Reservation reservation)
            throws IOException {
        BranchRequest request = checkpoint.request();
        SubmissionLog.Read state = checkpoint.state();
        FetchedBranch branch = reader.readBranch(request.ref(), checkpoint.tips());
        if (request.expectedCommit() != null
                && !request.expectedCommit().equals(branch.tip().id())) {
            return Optional.of(RequestAnswers.rejectContent("branch " + request.ref() + " is at "
                    + branch.tip().id() + ", not at expected_commit " + request.expectedCommit()));
        }
        LandedChanges landed = readLandedChanges(state, branch, reservation);
        BranchStack stack = BranchStack.computeStack(
                branch,
                request.findBaseChangeId(),
                pending.readQueue(view -> view.findRelatedChanges(branch, request.findBaseChangeId())),
                landed);
        if (commitOptions.mergesCommits()) {
            requireNoForgedTrailer(branch, stack, landed);
        }
        AcceptedBranch previous = stack.previous();
        if (previous != null && previous.change().commit().equals(branch.tip().id())) {
            return Optional.of(new SubmissionResult.Accepted(previous.getId()));
        }
        if (previous != null && !checkpoint.previousId().equals(Optional.of(previous.getId()))) {
            // That change was accepted during the fetch, so its commit may be the newer one.
            return Optional.empty();
        }
        mirror.fetchCommits(stack.ancestors().stream()
                .map(ancestor -> ancestor.change().commit())
                .toList());
        if (request.pullRequest() == null
                && mainlineIds.containsId(branch.mainlineCommit(), request.id())
                && analyzer.canMerge(request.id(), branch, stack, landed)) {
            // A concurrent attempt of this request may have landed since state was read.
            return answers.findSubmission(request.id()).isPresent()
                    ? Optional.empty()
                    : Optional.of(RequestAnswers.rejectContent("a change with id " + request.id()
                            + " is already on the mainline; submit branch " + request.ref() + " with a new id"));
        }
        // The queue's time does not advance while it is idle.
        long expiresAtMs = Math.max(state.timeMs(), clock.millis()) + PIN_LIFETIME.toMillis();
        AnalyzedBranch analyzed = analyzer.tryAnalyzeBranch(
                        request, branch, stack, landed, expiresAtMs, progress.getTicket())
                .orElse(null);
        if (analyzed == null) {
            progress.saveCheckpoint(checkpoint);
            return Optional.empty();
        }
        // The analysis includes the lost commits, and a failure is final.
        if (analyzed.failure() != null && queue.hasOpenRollback()) {
            throw new IOException(
                    "the remote has moved back, and branch " + request.ref()
                            + " is empty or conflicts on the tip that it has lost; submit it again once 'mergeq status' shows no rollback");
        }
        return committer.commitChange(
                analyzed, landed, expiresAtMs, admissionDelayMs.getAsLong(), progress.getAdmissionCheck());
    }

    /** The queue has not followed the fetched mainline, so the remote has moved back or a replica that lags has answered. */
    private BranchFetcher.Tips replaceOutdatedMainline(BranchFetcher.Tips tips, String queueMainline)
            throws IOException {
        if (!mirror.tryFetchCommits(List.of(queueMainline))
                || !mirror.isAncestor(tips.mainlineCommit(), queueMainline)) {
            throw new IOException("the remote's mainline is at " + tips.mainlineCommit()
                    + ", which lacks the queue's tip " + queueMainline + "; see 'mergeq status'");
        }
        return new BranchFetcher.Tips(tips.branchCommit(), queueMainline);
    }

    /**
     * First records a direct push that the lander has not seen. Builds start from the queue's mainline and would fail a branch that
     * needs the push, and the analysis reads the records of the move.
     */
    private LandedChanges readLandedChanges(
            SubmissionLog.Read state, FetchedBranch branch, GraphBudget.Reservation reservation) throws IOException {
        String queueMainline = requireMainline(state);
        String fetchedMainline = branch.mainlineCommit();
        boolean isRecorded = fetchedMainline.equals(queueMainline)
                || queue.findIntent(fetchedMainline).isPresent();
        if (!isRecorded || state.awaitsFence()) {
            queue.recordMainline();
            isRecorded |= !queueMainline.equals(updateIndex().mainlineCommit());
        }
        LandedChanges landed = new LandedChanges(mirror, queue, commitOptions, state, branch, reservation);
        if (!isRecorded && landed.dependsOnUnrecordedCommit()) {
            throw new IOException("the queue has not recorded the mainline's commit " + fetchedMainline + " yet");
        }
        return landed;
    }

    private void requireNoForgedTrailer(FetchedBranch branch, BranchStack stack, LandedChanges landed)
            throws GitException {
        Optional<UnclearContentException> refusal = new TrailerCheck(mirror, queue, mainlineIds).findRefusal(branch);
        if (refusal.isPresent()) {
            // This refuses a landing that a force-push removed, for which the other remedy is wrong.
            landed.createChange(branch.name(), stack);
            throw refusal.get();
        }
    }

    private static String requireMainline(SubmissionLog.Read state) throws IOException {
        if (state.mainlineCommit() == null) {
            throw new IOException("the leader has not cloned it yet");
        }
        return state.mainlineCommit();
    }
}
