package io.mergeq.git.submission;

import io.mergeq.core.mainline.LandingIntent;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.Verdict;
import io.mergeq.git.GitChange;
import io.mergeq.git.GitException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The landed changes that matter to one analysis: those whose commits the branch may contain, and those that land meanwhile. */
final class LandedChanges {
    private final SubmissionQueue queue;
    private final String mainlineBeforeFetch;
    private final String fetchedMainline;
    private final Set<ChangeId> fetchedIds;
    private final Set<ChangeId> mergedIds;
    private List<AcceptedBranch> laterChanges = List.of();
    private String queueMainline;

    /** Reads the fetched mainline. {@code queueMainline} was the queue's mainline before the fetch of {@code branch}. */
    LandedChanges(BranchReader reader, SubmissionQueue queue, FetchedBranch branch, String queueMainline)
            throws GitException {
        this.queue = queue;
        this.fetchedMainline = branch.mainlineCommit();
        this.mainlineBeforeFetch = queueMainline;
        this.queueMainline = queueMainline;
        String forkPoint = reader.findForkPoint(branch);
        fetchedIds = readChangeIds(reader, branch, forkPoint, List.of(fetchedMainline));
        // mergedIds is a subset of fetchedIds.
        mergedIds = fetchedIds.isEmpty() ? Set.of() : readChangeIds(reader, branch, forkPoint, branch.mergeBases());
    }

    private static Set<ChangeId> readChangeIds(
            BranchReader reader, FetchedBranch branch, String excludedCommit, List<String> tips) throws GitException {
        // A squashed commit has the author time of its change's first commit, which avoids most history lookups.
        Set<String> authorTimes =
                branch.commits().stream().map(FetchedBranch.Commit::authorTime).collect(Collectors.toSet());
        return reader.readMainlineCommits(excludedCommit, tips).stream()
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

    /** Returns the elements of {@code baseCommits} that belong to a landed change with one of {@code branchCommits}. */
    List<GitChange.SquashedBase> findSquashedBases(List<String> baseCommits, Set<String> branchCommits) {
        Set<String> landedCommits = new HashSet<>();
        List<Verdict.Landed> landings = new ArrayList<>();
        for (AcceptedBranch change : listRelatedChanges()) {
            if (!Collections.disjoint(branchCommits, change.analysis().ownCommits())) {
                landedCommits.addAll(change.analysis().ownCommits());
                landings.add((Verdict.Landed) Objects.requireNonNull(queue.findFinalChange(change.getId()))
                        .outcome()
                        .verdict());
            }
        }
        return landings.stream()
                .min(Comparator.comparingLong(Verdict.Landed::mainlineIndex))
                .map(Verdict.Landed::commit)
                .stream()
                .flatMap(landing -> baseCommits.stream()
                        .filter(landedCommits::contains)
                        .map(commit -> new GitChange.SquashedBase(commit, landing)))
                .toList();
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
