package io.mergeq.git.submission;

import io.mergeq.core.ChangeId;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The landed changes that matter to one analysis: those whose commits the branch may contain, and those that land meanwhile. */
final class LandedChanges {
    private final Mirror mirror;
    private final BranchReader reader;
    private final SubmissionQueue queue;
    private final String fetchedMainline;
    private final Set<ChangeId> fetchedIds;
    private final Set<ChangeId> mergedIds = new HashSet<>();
    private List<AcceptedBranch> laterChanges = List.of();
    private String queueMainline;

    /** Reads the fetched mainline. {@code queueMainline} was the queue's mainline before the fetch of {@code branch}. */
    LandedChanges(Mirror mirror, BranchReader reader, SubmissionQueue queue, FetchedBranch branch, String queueMainline)
            throws GitException {
        this.mirror = mirror;
        this.reader = reader;
        this.queue = queue;
        this.fetchedMainline = branch.mainlineCommit();
        this.queueMainline = queueMainline;
        String forkPoint = reader.findForkPoint(branch);
        fetchedIds = readChangeIds(reader, branch, forkPoint, fetchedMainline);
        for (String mergeBase : branch.mergeBases()) {
            mergedIds.addAll(readChangeIds(reader, branch, forkPoint, mergeBase));
        }
    }

    private static Set<ChangeId> readChangeIds(
            BranchReader reader, FetchedBranch branch, String excludedCommit, String tip) throws GitException {
        // A squashed commit has the author time of its change's first commit, which spares most history lookups.
        Set<String> authorTimes =
                branch.commits().stream().map(FetchedBranch.Commit::authorTime).collect(Collectors.toSet());
        return reader.readMainlineCommits(excludedCommit, tip).stream()
                .filter(commit -> authorTimes.contains(commit.authorTime()))
                .flatMap(commit -> Stream.ofNullable(commit.change()))
                .collect(Collectors.toSet());
    }

    /** Returns whether the branch has merged the squashed commit of {@code change}. */
    boolean isMergedIntoBranch(ChangeId change) {
        return mergedIds.contains(change);
    }

    /** Returns the changes on the fetched mainline whose commits the branch may contain. */
    Set<ChangeId> getFetchedIds() {
        return fetchedIds;
    }

    /** Returns the changes that landed after the fetch. */
    List<AcceptedBranch> getLaterChanges() {
        return laterChanges;
    }

    /** Returns a superset of the landed changes whose commits the branch contains. */
    List<AcceptedBranch> listRelatedChanges() {
        return Stream.concat(fetchedIds.stream().flatMap(id -> findLandedChange(id).stream()), laterChanges.stream())
                .toList();
    }

    /** Reads the landings up to {@code mainline}. Returns false if it differs from the fetched one by more than landings. */
    boolean advanceMainline(String mainline) throws GitException {
        if (mainline.equals(queueMainline)) {
            return true;
        }
        mirror.fetchCommits(List.of(mainline));
        List<BranchReader.MainlineCommit> commits = reader.readMainlineCommits(fetchedMainline, mainline);
        laterChanges = commits.stream()
                .flatMap(commit -> findLandedChange(commit.change()).stream())
                .toList();
        queueMainline = mainline;
        return laterChanges.size() == commits.size() && mirror.isAncestor(fetchedMainline, mainline);
    }

    private Optional<AcceptedBranch> findLandedChange(@Nullable ChangeId id) {
        return Optional.ofNullable(id)
                .map(queue::findFinalChange)
                .filter(change -> change.outcome().isLanded())
                .map(change -> AcceptedBranch.fromSubmission(change.toSubmission()));
    }
}
