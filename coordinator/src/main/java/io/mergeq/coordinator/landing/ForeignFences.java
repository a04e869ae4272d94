package io.mergeq.coordinator.landing;

import com.google.common.collect.Maps;
import io.mergeq.config.LandingConfig;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.QueueRefs;
import io.mergeq.git.landing.Fence;
import io.mergeq.git.landing.RefListing;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Reads the fences that other clusters or epochs may hold. The ref of a branch's fence depends on whether its cluster has a code host, and
 * on whether the branch was the default one when its queue was added.
 */
public final class ForeignFences {
    private ForeignFences() {}

    /** Returns the cause and the remedy if another cluster holds a fence of the mainline of {@code mirror}. */
    static Optional<String> findRefusal(Mirror mirror, String clusterLineage) throws GitException {
        String branch = mirror.getRefs().branch();
        if (branch.isEmpty()) {
            String ref = RefListing.readListing(mirror, List.of()).defaultBranchRef();
            branch = ref == null ? "" : ref.substring(QueueRefs.BRANCH_PREFIX.length());
        }
        return findOwnedRef(mirror, List.of(branch), clusterLineage).flatMap(FenceStatus.FOREIGN::describeRefusal);
    }

    /** Returns the ref of a fence that another cluster holds for one of {@code branches}. */
    public static Optional<String> findOwnedRef(Mirror mirror, List<String> branches, String clusterLineage)
            throws GitException {
        RefListing listing = branches.size() == 1
                ? RefListing.readListing(mirror, listFenceRefs(branches.get(0), /* isDefault= */ true))
                : readListingOfAllFences(mirror);
        List<String> refs = new ArrayList<>();
        branches.forEach(branch -> refs.addAll(listFenceRefs(branch, listing.isDefaultBranch(branch))));
        return readFences(mirror, listing, refs).entrySet().stream()
                .filter(entry -> isForeign(entry.getValue(), clusterLineage))
                .findFirst()
                .map(Map.Entry::getKey);
    }

    /** Like {@link #readAllFences}, for those of other clusters. */
    public static SortedMap<String, Fence> readForeignFences(Mirror mirror, String clusterLineage) throws GitException {
        return Maps.filterValues(readAllFences(mirror), fence -> isForeign(fence, clusterLineage));
    }

    private static boolean isForeign(Fence fence, String clusterLineage) {
        return fence.owner() != null && !QueueLineage.isOfCluster(fence.owner(), clusterLineage);
    }

    /** Returns the fences of all branches of the remote, by their refs. */
    public static SortedMap<String, Fence> readAllFences(Mirror mirror) throws GitException {
        RefListing listing = readListingOfAllFences(mirror);
        return readFences(
                mirror,
                listing,
                listing.commitsByRef().keySet().stream()
                        .filter(ref -> LandingConfig.FENCE_REFS.stream()
                                .anyMatch(defaultRef -> QueueRefs.isFenceRef(ref, defaultRef)))
                        .toList());
    }

    private static RefListing readListingOfAllFences(Mirror mirror) throws GitException {
        return RefListing.readListing(
                mirror,
                LandingConfig.FENCE_REFS.stream()
                        .flatMap(ref -> QueueRefs.listFencePrefixes(ref).stream())
                        .toList());
    }

    private static List<String> listFenceRefs(String branch, boolean isDefault) {
        Stream<String> namedRefs = LandingConfig.FENCE_REFS.stream().map(new QueueRefs(branch, false)::getFenceRef);
        return (isDefault ? Stream.concat(LandingConfig.FENCE_REFS.stream(), namedRefs) : namedRefs).toList();
    }

    private static SortedMap<String, Fence> readFences(Mirror mirror, RefListing listing, Collection<String> refs)
            throws GitException {
        Map<String, String> commitsByRef = new TreeMap<>(listing.commitsByRef());
        commitsByRef.keySet().retainAll(Set.copyOf(refs));
        // The usual fetch includes the mainline, which an empty mirror would have to clone.
        if (!mirror.containsCommits(commitsByRef.values())) {
            mirror.fetchRefs(List.copyOf(commitsByRef.values())).requireSuccess();
        }
        SortedMap<String, Fence> fences = new TreeMap<>();
        for (Map.Entry<String, String> entry : commitsByRef.entrySet()) {
            fences.put(entry.getKey(), Fence.readFence(mirror, entry.getValue()));
        }
        return fences;
    }
}
