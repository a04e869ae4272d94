package io.mergeq.git.landing;

import com.google.common.collect.Iterables;
import io.mergeq.core.model.ChangeId;
import io.mergeq.git.GitChange;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.ModifiedPaths;
import io.mergeq.git.TreeMerger;
import io.mergeq.git.submission.AcceptedBranch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the pull requests that a code host has squashed or rebased onto the mainline. Only their content identifies such commits. */
record HostMergeRecognizer(Mirror mirror) {
    private static final int MAX_COMMIT_COUNT = 1_000;

    /**
     * Maps each pull request of {@code changes} whose diff {@code tip} has to the last of the commits that added exactly that diff.
     *
     * @param parentsById the parent of each new commit that is neither a merge nor a landing, newest first
     */
    Map<ChangeId, String> findMerges(String tip, Map<String, String> parentsById, List<AcceptedBranch> changes)
            throws GitException {
        Map<ChangeId, String> merges = new HashMap<>();
        Map<Integer, Map<ModifiedPaths.Diff, String>> digestsByLength = new HashMap<>();
        for (AcceptedBranch change : changes) {
            if (change.analysis().pullRequest() == null) {
                continue;
            }
            for (int length : List.of(1, change.analysis().ownCommits().size())) {
                if (!digestsByLength.containsKey(length)) {
                    digestsByLength.put(length, computePathDigests(parentsById, length));
                }
                for (Map.Entry<ModifiedPaths.Diff, String> candidate :
                        digestsByLength.get(length).entrySet()) {
                    if (!merges.containsKey(change.getId())
                            && candidate.getValue().equals(change.change().pathDigest())
                            && appliesChange(candidate.getKey(), change.change(), tip)) {
                        merges.put(change.getId(), candidate.getKey().commit());
                    }
                }
            }
        }
        return merges;
    }

    /** Returns the path digest of each sequence of {@code length} commits, newest first. */
    private Map<ModifiedPaths.Diff, String> computePathDigests(Map<String, String> parentsById, int length)
            throws GitException {
        List<ModifiedPaths.Diff> diffs = new ArrayList<>();
        for (String commit : Iterables.limit(parentsById.keySet(), MAX_COMMIT_COUNT)) {
            String base = commit;
            for (int count = 0; count < length && base != null; count++) {
                base = parentsById.get(base);
            }
            if (base != null) {
                diffs.add(new ModifiedPaths.Diff(base, commit));
            }
        }
        List<Set<String>> paths = ModifiedPaths.readPaths(mirror.getGit(), diffs);
        Map<ModifiedPaths.Diff, String> digests = new LinkedHashMap<>();
        for (int index = 0; index < diffs.size(); index++) {
            if (!paths.get(index).isEmpty()) {
                digests.put(diffs.get(index), ModifiedPaths.computeDigest(paths.get(index)));
            }
        }
        return digests;
    }

    /** A commit that was reverted must not count, because {@code change} may be what restores it. */
    private boolean appliesChange(ModifiedPaths.Diff diff, GitChange change, String tip) throws GitException {
        TreeMerger merger = new TreeMerger(mirror);
        String tipTree = mirror.readTreeId(tip);
        return mirror.tryFetchCommits(List.of(change.commit()))
                && merger.mergeChange(mirror.readTreeId(diff.base()), diff.base(), change)
                        .hasTree(mirror.readTreeId(diff.commit()))
                && (diff.commit().equals(tip)
                        || merger.mergeChange(tipTree, tip, change).hasTree(tipTree));
    }
}
