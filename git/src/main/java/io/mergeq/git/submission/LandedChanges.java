package io.mergeq.git.submission;

import com.google.common.collect.Lists;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.state.SubmissionLog;
import io.mergeq.git.CommitOptions;
import io.mergeq.git.GitChange;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.history.BaseCalculator;
import io.mergeq.git.history.BranchRepair;
import io.mergeq.git.history.CommitGraph;
import io.mergeq.git.history.GraphBudget;
import io.mergeq.git.history.LandedCommits;
import io.mergeq.git.history.LostEditCheck;
import io.mergeq.git.history.MoveRecords;
import io.mergeq.git.history.RevertedPushCheck;
import io.mergeq.git.history.UnclearContentException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The landed changes that matter to one analysis: those whose commits the branch may contain, and those that land meanwhile. */
final class LandedChanges {
    private final Mirror mirror;
    private final SubmissionQueue queue;
    private final String mainlineBeforeFetch;
    private final String fetchedMainline;
    private final RemovedLandings removedLandings;
    private final LandedCommits landedCommits;
    private final LandedCommits.Branch commits;

    /**
     * Maps commits of the branch to the description of a landing or a revert of which the queue has no record. Users repeat their
     * submissions after a restore, so such a commit does not land again even if it was reverted.
     */
    private final Map<String, String> forgottenLandings = new HashMap<>();

    private List<AcceptedBranch> laterChanges = List.of();
    private String queueMainline;

    /** Reads the fetched mainline. {@code state} was read before the fetch of {@code branch}. */
    LandedChanges(
            Mirror mirror,
            SubmissionQueue queue,
            CommitOptions options,
            SubmissionLog.Read state,
            FetchedBranch branch,
            GraphBudget.Reservation reservation)
            throws GitException {
        this.mirror = mirror;
        this.queue = queue;
        this.fetchedMainline = branch.mainlineCommit();
        this.mainlineBeforeFetch = Objects.requireNonNullElse(state.mainlineCommit(), fetchedMainline);
        this.queueMainline = mainlineBeforeFetch;
        this.removedLandings = new RemovedLandings(mirror, queue, options, state, branch);
        String head = branch.tip().id();
        landedCommits = new LandedCommits(mirror, fetchedMainline, List.of(head), queue::findFinalChange, reservation);
        commits = landedCommits.classifyCommits(head, fetchedMainline, List.of());
        if (!commits.unlanded().isEmpty()) {
            findForgottenLandings(state);
        }
    }

    private void findForgottenLandings(SubmissionLog.Read state) throws GitException {
        Set<String> unseenCommits =
                state.restored() && hasRevertedCommits() ? new MoveRecords(mirror).readUnseenCommits() : Set.of();
        for (Map.Entry<CommitGraph.Commit, CommitGraph.CommitSet> entry :
                commits.landings().entrySet()) {
            CommitGraph.Commit landing = entry.getKey();
            Optional<String> lostEvent = Optional.empty();
            if (!landedCommits.isRecordedPush(Objects.requireNonNull(landing.change()))) {
                lostEvent = Optional.of("that push");
            } else if (!unseenCommits.isEmpty()
                    && !entry.getValue().intersect(commits.unlanded()).isEmpty()) {
                lostEvent = landedCommits
                        .findRevert(commits, landing)
                        .filter(revert -> unseenCommits.contains(revert.id()))
                        .map(revert -> "the submissions that preceded its revert " + revert.id());
            }
            lostEvent
                    .map(event -> "landed in commit " + landing.id() + " as change " + landing.change()
                            + ", and the queue has no record of " + event)
                    .ifPresent(text -> entry.getValue().forEach(commit -> forgottenLandings.put(commit.id(), text)));
        }
    }

    private boolean hasRevertedCommits() {
        return commits.landings().values().stream()
                .anyMatch(listed -> !listed.intersect(commits.unlanded()).isEmpty());
    }

    /** Explains why the branch has no own commits, if it has reverted ones. */
    Optional<String> describeForgottenLanding() {
        CommitGraph graph = landedCommits.getGraph();
        BranchRepair repair = new BranchRepair(
                mirror, graph, commits, commits.omitRemovedCommits(graph.selectCommits(List.of())), null);
        return Optional.ofNullable(forgottenLandings.get(commits.head()))
                .map(text ->
                        text + "; to land reverted content again, run `" + repair.formatCopy() + "` on the branch");
    }

    /** Returns the changes on the fetched mainline since the branch left it. */
    Set<ChangeId> getFetchedIds() {
        return commits.mainline().stream()
                .flatMap(commit -> Stream.ofNullable(commit.change()))
                .collect(Collectors.toSet());
    }

    /** Returns whether the branch contains a mainline commit that the queue lacked before the fetch, or may undo one. */
    boolean dependsOnUnrecordedCommit() {
        CommitGraph graph = landedCommits.getGraph();
        return hasRevertedCommits()
                || !graph.findAncestors(commits.head())
                        .intersect(commits.mainline())
                        .minus(graph.findAncestors(mainlineBeforeFetch))
                        .isEmpty();
    }

    /** Returns the changes that landed after the fetch. */
    List<AcceptedBranch> getLaterChanges() {
        return laterChanges;
    }

    /** Returns the commits of the branch that have not landed or were reverted, except removed ones below {@code pending}. */
    Set<String> findUnlandedCommits(List<AcceptedBranch> pending) {
        CommitGraph.CommitSet pendingCommits = landedCommits
                .getGraph()
                .selectCommits(Stream.concat(pending.stream(), laterChanges.stream())
                        .flatMap(change -> change.analysis().ownCommits().stream())
                        .toList())
                .intersect(landedCommits.getGraph().findAncestors(commits.head()));
        Set<String> ids = new HashSet<>(
                forgottenLandings.containsKey(commits.head())
                        ? List.of()
                        : commits.omitRemovedCommits(pendingCommits).listIds());
        laterChanges.forEach(change -> change.analysis().ownCommits().forEach(ids::remove));
        return ids;
    }

    /** Returns the change with which {@code commit} of the branch last landed, if the queue has a record of it. */
    Optional<AcceptedBranch> findOwner(String commit) {
        return commits.landings().entrySet().stream()
                .filter(landing -> landing.getValue().contains(commit))
                .flatMap(landing -> Stream.ofNullable(landing.getKey().change()))
                .reduce((first, second) -> second)
                .flatMap(this::findLandedChange);
    }

    /** Returns the branch {@code name} with the base that excludes everything but the own commits of {@code stack}. */
    GitChange createChange(String name, BranchStack stack) throws GitException {
        CommitGraph graph = landedCommits.getGraph();
        CommitGraph.CommitSet ownCommits =
                graph.selectCommits(Lists.transform(stack.ownCommits(), FetchedBranch.Commit::id));
        BranchRepair repair = createRepair(stack);
        landedCommits.requireKnownLandings(
                repair, ownCommits, Set.copyOf(Lists.transform(stack.ancestors(), AcceptedBranch::getId)));
        boolean isRemoved = removedLandings.checkRemovedCommits(
                repair,
                commits.landings().values().stream().reduce(ownCommits, CommitGraph.CommitSet::minus),
                graph.getForkPoint(),
                stack.previous() == null
                        ? List.of()
                        : stack.previous().analysis().ownCommits());
        for (CommitGraph.Commit commit : ownCommits) {
            String landing = forgottenLandings.get(commit.id());
            if (landing != null) {
                throw repair.createRefusal(
                        "contains the reverted commit " + commit.id() + ", which " + landing,
                        graph.selectCommits(forgottenLandings.keySet()));
            }
        }
        landedCommits.requireNoReapplication(repair, ownCommits);
        GitChange change;
        try {
            change = BaseCalculator.createChange(name, repair, ownCommits);
        } catch (UnclearContentException e) {
            // A merge that has kept reverted content looks wrong, and the remedy for that would drop the content.
            LostEditCheck.requireNoLostEdits(landedCommits, repair, fetchedMainline, /* areMergesValid= */ false);
            throw e;
        }
        // Only the superseded change shows that these commits were on the mainline before a force-push.
        return change.withRemovedCommits(
                graph.selectCommits(
                                stack.previous() == null
                                        ? List.of()
                                        : stack.previous().change().mergeBases())
                        .addAncestors()
                        .intersect(commits.unlanded().minus(ownCommits))
                        .findTips()
                        .listIds(),
                isRemoved);
    }

    /** Throws if {@code result}, the mainline with what {@code stack} lands, lacks a landed edit that the branch has. */
    void requireNoLostEdits(BranchStack stack, String result) throws GitException {
        BranchRepair repair = createRepair(stack);
        LostEditCheck.requireNoLostEdits(landedCommits, repair, result, /* areMergesValid= */ true);
        RevertedPushCheck.requireNoRevertedPush(repair, result);
    }

    /** Continues the message of a conflict. Its usual remedy, a plain rebase, would skip the reverted commits of {@code stack}. */
    String describeRebase(BranchStack stack) {
        BranchRepair repair = createRepair(stack);
        return hasRevertedCommits() && !repair.commits().isEmpty()
                ? "; to keep its reverted commits, run `" + repair.formatCopy() + "` on the branch"
                : "";
    }

    private BranchRepair createRepair(BranchStack stack) {
        CommitGraph graph = landedCommits.getGraph();
        Stream<String> ids = Stream.concat(
                stack.ownCommits().stream().map(FetchedBranch.Commit::id),
                stack.ancestors().stream().flatMap(ancestor -> ancestor.analysis().ownCommits().stream()));
        return new BranchRepair(
                mirror,
                graph,
                commits,
                graph.selectCommits(ids.toList()).intersect(commits.unlanded()),
                stack.findParentId());
    }

    /**
     * Reads the landings up to {@code mainline} from their intents, which avoids a second fetch. Returns false unless
     * {@code mainline} is known to differ from the fetched one by landings alone.
     */
    boolean advanceMainline(String mainline) {
        if (mainline.equals(queueMainline)) {
            return true;
        }
        List<ChangeId> laterIds = new ArrayList<>();
        for (String commit = mainline; !commit.equals(fetchedMainline); ) {
            Optional<LandingIntent> intent = queue.findIntent(commit);
            if (intent.isEmpty() || commit.equals(mainlineBeforeFetch)) {
                // The fetch may have seen a push that the queue has not recorded yet.
                return queue.findIntent(fetchedMainline)
                        .filter(open -> open.baseCommit().equals(mainline))
                        .isPresent();
            }
            laterIds.addAll(0, intent.get().getChanges());
            commit = intent.get().baseCommit();
        }
        laterChanges =
                laterIds.stream().flatMap(id -> findLandedChange(id).stream()).toList();
        queueMainline = mainline;
        return laterChanges.size() == laterIds.size();
    }

    private Optional<AcceptedBranch> findLandedChange(ChangeId id) {
        return Optional.ofNullable(queue.findFinalChange(id))
                .filter(change -> change.outcome().isLanded())
                .map(change -> AcceptedBranch.fromSubmission(change.toSubmission()));
    }
}
