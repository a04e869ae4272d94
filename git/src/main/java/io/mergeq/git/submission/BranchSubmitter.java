package io.mergeq.git.submission;

import com.google.common.util.concurrent.Uninterruptibles;
import io.mergeq.core.RulesVersion;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.SubmissionLog;
import io.mergeq.git.CommitOptions;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.history.CommitReader;
import io.mergeq.git.history.GraphBudget;
import io.mergeq.git.history.UnclearContentException;
import io.mergeq.git.landing.AtomicPushCheck;
import io.mergeq.git.targets.TargetAnalyzer;
import java.io.IOException;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Turns branches into changes, on any coordinator. It is thread-safe, and blocks on git and on the queue.
 */
public final class BranchSubmitter {
    private static final int MAX_ANALYSES = 5;

    private static final int MAX_MAINLINE_POLLS = 600;
    private static final Duration MAINLINE_POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration MIN_PIN_LIFETIME = Duration.ofMinutes(10);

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
    private final long pinLifetimeMs;
    private final Clock clock;

    private final PendingBranches pending;
    private final BranchCommitter committer;
    private final RequestAnswers answers;

    private final GraphBudget graphBudget = new GraphBudget(GraphBudget.MAX_SUBMITTED_COMMIT_COUNT);

    private volatile boolean mirrorCloned;

    public BranchSubmitter(
            Mirror mirror,
            TargetAnalyzer targets,
            SubmissionQueue queue,
            CommitOptions commitOptions,
            int maxTargetCount,
            Duration targetTimeout,
            Clock clock) {
        this.mirror = mirror;
        this.targets = targets;
        this.queue = queue;
        this.pending = new PendingBranches(queue);
        this.committer = new BranchCommitter(queue, pending, maxTargetCount);
        this.fetcher = new BranchFetcher(mirror);
        this.answers = new RequestAnswers(queue, pending, fetcher);
        this.reader = new BranchReader(mirror.getGit());
        this.analyzer = new BranchAnalyzer(mirror, queue, targets);
        this.mainlineIds = new MainlineChangeIds(mirror.getGit(), CommitReader.DEFAULT_PAGE_SIZE);
        this.atomicPushes = new AtomicPushCheck(mirror);
        this.commitOptions = commitOptions;
        this.maxTargetCount = maxTargetCount;
        // Each of two graphs may wait for the checkout and then run the target command.
        this.pinLifetimeMs =
                MIN_PIN_LIFETIME.plus(targetTimeout.multipliedBy(4)).toMillis();
        this.clock = clock;
    }

    /**
     * Analyzes the fetched {@code mainlineCommit} as an empty branch and discards the result, so that the first
     * submission finds the target graph and the mainline's change ids cached, and its classes loaded.
     */
    public void warmUpCaches(String mainlineCommit) throws IOException {
        mainlineIds.advanceTip(mainlineCommit);
        FetchedBranch branch = reader.readBranch("HEAD", new BranchFetcher.Tips(mainlineCommit, mainlineCommit));
        LandedChanges landed =
                new LandedChanges(mirror, queue, commitOptions, updateIndex(), branch, graphBudget.createReservation());
        BranchStack stack = BranchStack.computeStack(branch, null, List.of(), landed, RulesVersion.LATEST);
        targets.analyzeDiff(mainlineCommit, mainlineCommit).computeImpact(Map.of(), maxTargetCount);
        analyzer.analyzeBranch(new BranchRequest(ChangeId.MAINLINE, "HEAD", "", false), branch, stack, landed, 0)
                .createChange(List.of(), maxTargetCount)
                .toPayload(RulesVersion.V2);
    }

    /**
     * Returns once the commit is pinned and a quorum has the change.
     *
     * @throws IOException if the repository is unavailable; the request may be repeated
     */
    public SubmissionResult submitBranch(BranchRequest request) throws IOException, InvalidBranchException {
        return submitBranch(request, new AtomicReference<>());
    }

    /** Returns the commit that {@code ref} has on the remote now. */
    public Optional<String> findRemoteCommit(String ref) throws GitException {
        return fetcher.findRemoteCommit(ref);
    }

    /** Like {@link #submitBranch(BranchRequest)}. It sets {@code fetchedCommit} to the commit that it analyzes, if any. */
    public SubmissionResult submitBranch(BranchRequest request, AtomicReference<@Nullable String> fetchedCommit)
            throws IOException, InvalidBranchException {
        if (request.pullRequest() != null && updateIndex().rulesVersion() < RulesVersion.V2) {
            throw new IOException("pull requests can be submitted once every coordinator is upgraded");
        }
        for (int count = 0; count < MAX_ANALYSES; count++) {
            SubmissionLog.Read state = awaitRecordedMainline();
            Optional<SubmissionResult> result = answers.findEarlierAnswer(request);
            if (result.isPresent()) {
                return result.get();
            }
            try (GraphBudget.Reservation reservation = graphBudget.createReservation()) {
                result = analyzeAndCommit(request, state, fetchedCommit, reservation)
                        .flatMap(answer -> answers.confirmAnswer(request, fetchedCommit.get(), answer, state));
            } catch (UnclearContentException e) {
                throw new InvalidBranchException(request.ref(), String.valueOf(e.getMessage()));
            }
            if (result.isPresent()) {
                return result.get();
            }
        }
        return new SubmissionResult.Rejected(new Rejection(
                Rejection.Reason.STALE_ANALYSIS,
                "the mainline or the queue changed during each of " + MAX_ANALYSES + " analyses"));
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

    /** Returns empty if the analysis must be repeated. The fetch follows the read of {@code state}, so it is no older. */
    private Optional<SubmissionResult> analyzeAndCommit(
            BranchRequest request,
            SubmissionLog.Read state,
            AtomicReference<@Nullable String> fetchedCommit,
            GraphBudget.Reservation reservation)
            throws IOException {
        String queueMainline = requireMainline(state);
        if (!mirrorCloned) {
            // Concurrent first submissions wait for one clone.
            mirror.fetchCommits(List.of(queueMainline));
            mirrorCloned = true;
        }
        atomicPushes.requireSupport();
        Optional<ChangeId> previousId = pending.readQueue(view -> view.findChangeOfBranch(request.ref()));
        BranchFetcher.Tips tips = fetcher.fetchTips(request.ref());
        fetchedCommit.set(tips.branchCommit());
        FetchedBranch branch = reader.readBranch(request.ref(), tips);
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
                landed,
                state.rulesVersion());
        if (commitOptions.mergesCommits()) {
            requireNoReservedTrailer(branch, stack, landed);
        }
        AcceptedBranch previous = stack.previous();
        if (previous != null && previous.change().commit().equals(branch.tip().id())) {
            return Optional.of(new SubmissionResult.Accepted(previous.getId()));
        }
        if (previous != null && !previousId.equals(Optional.of(previous.getId()))) {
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
        long expiresAtMs = Math.max(state.timeMs(), clock.millis()) + pinLifetimeMs;
        AnalyzedBranch analyzed = analyzer.analyzeBranch(request, branch, stack, landed, expiresAtMs);
        if (analyzed.change().computedBase().differsFromGit() && state.rulesVersion() < RulesVersion.V4) {
            throw new InvalidBranchException(
                    request.ref(),
                    "has a base that earlier releases compute wrongly; rebase it, or submit it once every coordinator is upgraded");
        }
        return committer.commitChange(analyzed, landed, expiresAtMs);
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

    private void requireNoReservedTrailer(FetchedBranch branch, BranchStack stack, LandedChanges landed)
            throws GitException {
        Optional<String> commit = reader.findReservedTrailer(branch);
        if (commit.isPresent()) {
            // This refuses a landing that a force-push removed, for which the next remedy is wrong.
            landed.createChange(branch.name(), stack);
            throw new InvalidBranchException(
                    branch.name(),
                    "has a Mergeq- trailer in the message of commit " + commit.get() + "; remove that line");
        }
    }

    private static String requireMainline(SubmissionLog.Read state) throws IOException {
        if (state.mainlineCommit() == null) {
            throw new IOException("the leader has not cloned it yet");
        }
        return state.mainlineCommit();
    }
}
