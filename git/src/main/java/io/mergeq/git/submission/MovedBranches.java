package io.mergeq.git.submission;

import io.mergeq.core.model.ChangeId;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.QueueRefs;
import io.mergeq.git.landing.RefListing;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Compares accepted changes with the branches from which they were submitted. */
public final class MovedBranches {
    /** Beyond this, the request names all branches. */
    private static final int MAX_PREFIX_COUNT = 200;

    private MovedBranches() {}

    /** Returns those of {@code changes} whose ref is gone, or has another commit. It omits pull requests, whose heads the queue follows. */
    public static List<ChangeId> findChanges(Mirror mirror, List<AcceptedBranch> changes) throws GitException {
        List<AcceptedBranch> branches = changes.stream()
                .filter(change -> change.analysis().pullRequest() == null)
                .toList();
        if (branches.isEmpty()) {
            return List.of();
        }
        Set<String> prefixes = branches.stream()
                .map(MovedBranches::getRef)
                .map(ref -> branches.size() > MAX_PREFIX_COUNT && ref.startsWith(QueueRefs.BRANCH_PREFIX)
                        ? QueueRefs.BRANCH_PREFIX
                        : BranchFetcher.getListingPrefix(ref))
                .collect(Collectors.toSet());
        Map<String, String> commitsByRef =
                RefListing.readListing(mirror, prefixes).commitsByRef();
        return branches.stream()
                .filter(change -> !change.change()
                        .commit()
                        .equals(commitsByRef.getOrDefault(getRef(change) + "^{}", commitsByRef.get(getRef(change)))))
                .map(AcceptedBranch::getId)
                .toList();
    }

    private static String getRef(AcceptedBranch change) {
        return BranchFetcher.expandName(change.change().branch());
    }
}
