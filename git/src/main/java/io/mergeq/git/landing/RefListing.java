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
 * @param targetsByRef the target of each symbolic ref. Without protocol version 2, a server names only that of HEAD
 */
public record RefListing(
        @Nullable String defaultBranchRef, Map<String, String> commitsByRef, Map<String, String> targetsByRef) {
    private static final String SYMBOLIC_PREFIX = "ref: ";

    public RefListing(@Nullable String defaultBranchRef, Map<String, String> commitsByRef) {
        this(defaultBranchRef, commitsByRef, Map.of());
    }

    /** Lists at least HEAD and the refs that start with one of {@code prefixes}, in one request. */
    public static RefListing readListing(Mirror mirror, Collection<String> prefixes) throws GitException {
        String output = mirror.listRemoteRefs(
                Stream.concat(Stream.of("HEAD"), prefixes.stream()).distinct().toArray(String[]::new));
        Map<String, String> targetsByRef = new HashMap<>();
        Map<String, String> commitsByRef = new HashMap<>();
        for (String line : output.lines().toList()) {
            String[] fields = line.split("\t", 2);
            if (!fields[0].startsWith(SYMBOLIC_PREFIX)) {
                commitsByRef.put(fields[1], fields[0]);
            } else {
                targetsByRef.put(fields[1], fields[0].substring(SYMBOLIC_PREFIX.length()));
            }
        }
        return new RefListing(
                commitsByRef.containsKey("HEAD") ? targetsByRef.get("HEAD") : null, commitsByRef, targetsByRef);
    }

    /** Returns the short names of the listed branches. A symbolic ref is only another name of one. */
    public List<String> listBranches() {
        return commitsByRef.keySet().stream()
                .filter(ref -> ref.startsWith(QueueRefs.BRANCH_PREFIX) && !targetsByRef.containsKey(ref))
                .map(ref -> ref.substring(QueueRefs.BRANCH_PREFIX.length()))
                .sorted()
                .toList();
    }

    public boolean isDefaultBranch(String branch) {
        return (QueueRefs.BRANCH_PREFIX + branch).equals(defaultBranchRef);
    }

    /** Returns the short name of the branch to which {@code branch} is a symbolic ref. */
    public Optional<String> findSymbolicTarget(String branch) {
        return Optional.ofNullable(targetsByRef.get(QueueRefs.BRANCH_PREFIX + branch))
                .map(target -> target.replaceFirst("^" + QueueRefs.BRANCH_PREFIX, ""));
    }

    /** Returns nothing if the queue's branch does not exist, or is a symbolic ref, through which it would land on another queue's. */
    public Optional<RemoteRefs> findRefs(QueueRefs refs, String fenceRef) {
        String branchRef = refs.branch().isEmpty() ? defaultBranchRef : refs.getRemoteRef();
        String tip = commitsByRef.get(refs.getRemoteRef());
        return branchRef == null || tip == null || targetsByRef.containsKey(branchRef)
                ? Optional.empty()
                : Optional.of(new RemoteRefs(branchRef, tip, commitsByRef.getOrDefault(fenceRef, "")));
    }
}
