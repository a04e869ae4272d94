package io.mergeq.git.landing;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.Submission;
import io.mergeq.core.model.Verdict;
import io.mergeq.git.ApplyResult;
import io.mergeq.git.ChangeApplier;
import io.mergeq.git.CommitOptions;
import io.mergeq.git.GitChange;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.history.GraphBudget;
import io.mergeq.git.history.LandedCommits;
import io.mergeq.git.history.OwnDiffCheck;
import io.mergeq.git.history.UnclearContentException;
import io.mergeq.git.submission.AcceptedBranch;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Creates the commits of a landing, and checks that each holds the own diff of its change and nothing else. */
record LandingCommits(Mirror mirror, LandedCommits.ChangeLookup history, CommitOptions options) {
    private static final int MAX_ANCESTOR_DEPTH = 100;

    /** The mainline grows while a change is pending. */
    private static final int MAX_GRAPH_SIZE = GraphBudget.MAX_SUBMITTED_COMMIT_COUNT + 100_000;

    /** Creates one commit on {@code tip} for each of {@code changes}, up to the first that cannot land. */
    ApplyResult createCommits(String tip, List<Submission> changes, long commitTimeS) throws GitException {
        List<AcceptedBranch> branches = AcceptedBranch.fromSubmissions(changes);
        int availableCount = countAvailableChanges(listCommits(branches));
        ApplyResult result = new ChangeApplier(mirror, options)
                .applyChanges(
                        tip,
                        Lists.transform(changes.subList(0, availableCount), Submission::toTreeChange),
                        commitTimeS);
        int commitCount = result.commits().size();
        if (commitCount > 0) {
            OwnDiffCheck check = createCheck(tip, branches.subList(0, commitCount), branches, result.tip());
            for (int index = 0; index < commitCount; index++) {
                AcceptedBranch branch = branches.get(index);
                Optional<String> problem = check.findProblem(
                        branch.change(),
                        branch.analysis().ownCommits(),
                        List.of(),
                        index == 0 ? tip : result.commits().get(index - 1),
                        result.commits().get(index));
                if (problem.isPresent()) {
                    return result.truncateCommits(tip, index, new ApplyResult.Failure(branch.getId(), problem.get()));
                }
            }
        }
        if (result.failure() != null || commitCount == changes.size()) {
            return result;
        }
        AcceptedBranch missing = branches.get(commitCount);
        return result.truncateCommits(
                tip,
                commitCount,
                new ApplyResult.Failure(
                        missing.getId(),
                        "the repository no longer has commit "
                                + missing.change().commit() + "; push the branch and submit it again",
                        /* isCommitMissing= */ true));
    }

    /** Returns the elements of {@code changes} whose base is invalid on {@code tip}, if their {@code undecided} ancestors land. */
    Set<ChangeId> findInvalidChanges(String tip, List<AcceptedBranch> changes, List<AcceptedBranch> undecided)
            throws GitException {
        if (changes.isEmpty()) {
            return Set.of();
        }
        Map<ChangeId, AcceptedBranch> undecidedById = Maps.uniqueIndex(undecided, AcceptedBranch::getId);
        OwnDiffCheck check;
        try {
            check = createCheck(tip, changes, undecided, tip);
        } catch (UnclearContentException e) {
            // The force-push has rewritten more commits than a graph may have.
            return Set.copyOf(Lists.transform(changes, AcceptedBranch::getId));
        }
        Set<ChangeId> invalidIds = new HashSet<>();
        for (AcceptedBranch change : changes) {
            List<String> pendingCommits = listPendingCommits(change, undecidedById);
            if (check.findProblem(change.change(), change.analysis().ownCommits(), pendingCommits, tip, null)
                    .isPresent()) {
                invalidIds.add(change.getId());
            }
        }
        return invalidIds;
    }

    /** Returns the new forms of those of {@code containers} whose diff is wrong now that a part of it has landed on {@code tip}. */
    List<AcceptedBranch> rebaseChanges(String tip, List<AcceptedBranch> containers, List<AcceptedBranch> undecided)
            throws GitException {
        Map<ChangeId, AcceptedBranch> undecidedById = Maps.uniqueIndex(undecided, AcceptedBranch::getId);
        List<AcceptedBranch> rebased = new ArrayList<>();
        for (AcceptedBranch container : containers) {
            if (!mirror.tryFetchCommits(List.of(container.change().commit()))) {
                continue;
            }
            try {
                createCheck(tip, List.of(container), undecided, tip)
                        .findRemainder(
                                container.change(),
                                container.analysis().ownCommits(),
                                listPendingCommits(container, undecidedById),
                                tip)
                        .ifPresent(remainder ->
                                rebased.add(container.withOwnDiff(remainder.change(), remainder.ownCommits())));
            } catch (UnclearContentException e) {
                // The check before its own landing reports that.
            }
        }
        return rebased;
    }

    /** Returns the own commits of the stack ancestors of {@code change} that are in {@code undecidedById}. */
    private static List<String> listPendingCommits(AcceptedBranch change, Map<ChangeId, AcceptedBranch> undecidedById) {
        return Stream.iterate(
                        undecidedById.get(change.spec().parent()),
                        Objects::nonNull,
                        ancestor -> undecidedById.get(ancestor.spec().parent()))
                .flatMap(ancestor -> ancestor.analysis().ownCommits().stream())
                .toList();
    }

    private OwnDiffCheck createCheck(
            String tip, List<AcceptedBranch> changes, List<AcceptedBranch> undecided, String lastCommit)
            throws GitException {
        List<String> tips = new ArrayList<>(listCommits(changes));
        tips.add(lastCommit);
        LandedCommits landed =
                new LandedCommits(mirror, tip, tips, history, new GraphBudget(MAX_GRAPH_SIZE).createReservation());
        undecided.forEach(change -> addLandedAncestors(landed, change));
        return new OwnDiffCheck(mirror, landed, options.mergesCommits());
    }

    /** Only the queue's record says which commits of a pull request the code host has squashed. */
    private void addLandedAncestors(LandedCommits landed, AcceptedBranch change) {
        ChangeId id =
                change.analysis().pullRequest() == null ? null : change.spec().parent();
        for (int depth = 0; id != null && depth < MAX_ANCESTOR_DEPTH; depth++) {
            FinalChange ancestor = history.findChange(id);
            if (ancestor == null || !(ancestor.outcome().verdict() instanceof Verdict.Landed verdict)) {
                return;
            }
            landed.addLanding(
                    Objects.requireNonNull(verdict.commit()),
                    GitChange.parsePayload(ancestor.payload()).getAnalysis().getOwnCommitsList());
            id = ancestor.outcome().spec().parent();
        }
    }

    /** Returns how many leading {@code commits} the remote has. The pins of a restored queue may have been deleted. */
    private int countAvailableChanges(List<String> commits) throws GitException {
        if (mirror.tryFetchCommits(commits)) {
            return commits.size();
        }
        int count = 0;
        while (count < commits.size() && mirror.tryFetchCommits(commits.subList(count, count + 1))) {
            count++;
        }
        return count;
    }

    private static List<String> listCommits(List<AcceptedBranch> changes) {
        return Lists.transform(changes, change -> change.change().commit());
    }
}
