package io.mergeq.git.landing;

import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.QueueRefs;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One listing of a remote's refs.
 *
 * @param defaultBranchRef the full name of the branch that HEAD names, unless that branch does not exist
 */
public record RefListing(@Nullable String defaultBranchRef, Map<String, String> commitsByRef) {
    private static final String SYMBOLIC_PREFIX = "ref: ";

    /** Lists at least HEAD and the refs that start with one of {@code prefixes}, in one request. */
    public static RefListing readListing(Mirror mirror, Collection<String> prefixes) throws GitException {
        String output = mirror.listRemoteRefs(
                Stream.concat(Stream.of("HEAD"), prefixes.stream()).distinct().toArray(String[]::new));
        String branchRef = null;
        Map<String, String> commitsByRef = new HashMap<>();
        for (String line : output.lines().toList()) {
            String[] fields = line.split("\t", 2);
            if (!fields[0].startsWith(SYMBOLIC_PREFIX)) {
                commitsByRef.put(fields[1], fields[0]);
            } else if (fields[1].equals("HEAD")) {
                branchRef = fields[0].substring(SYMBOLIC_PREFIX.length());
            }
        }
        return new RefListing(commitsByRef.containsKey("HEAD") ? branchRef : null, commitsByRef);
    }

    /** Returns the short names of the listed branches. */
    public List<String> listBranches() {
        return commitsByRef.keySet().stream()
                .filter(ref -> ref.startsWith(QueueRefs.BRANCH_PREFIX))
                .map(ref -> ref.substring(QueueRefs.BRANCH_PREFIX.length()))
                .sorted()
                .toList();
    }

    public boolean isDefaultBranch(String branch) {
        return (QueueRefs.BRANCH_PREFIX + branch).equals(defaultBranchRef);
    }

    /** Returns nothing if the queue's branch does not exist. */
    public Optional<RemoteRefs> findRefs(QueueRefs refs, String fenceRef) {
        String branchRef = refs.branch().isEmpty() ? defaultBranchRef : refs.getRemoteRef();
        String tip = commitsByRef.get(refs.getRemoteRef());
        return branchRef == null || tip == null
                ? Optional.empty()
                : Optional.of(new RemoteRefs(branchRef, tip, commitsByRef.getOrDefault(fenceRef, "")));
    }
}
