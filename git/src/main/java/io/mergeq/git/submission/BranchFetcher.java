package io.mergeq.git.submission;

import io.mergeq.git.GitException;
import io.mergeq.git.GitResult;
import io.mergeq.git.Mirror;
import io.mergeq.git.QueueRefs;
import io.mergeq.git.landing.RemoteRefs;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** Fetches a branch and the mainline in one command, which concurrent calls share. Thread-safe. */
final class BranchFetcher {
    private static final String BRANCH_PREFIX = "refs/heads/";

    private final Mirror mirror;

    /** Concurrent fetches write distinct local refs. Reusing the indexes bounds the number of those refs. */
    private final BitSet usedRefIndexes = new BitSet();

    private final RequestBatcher<String, Tips> fetches = new RequestBatcher<>(this::fetchBranches);
    private final RequestBatcher<String, String> listings = new RequestBatcher<>(this::listRefs);

    record Tips(String branchCommit, String mainlineCommit) {}

    BranchFetcher(Mirror mirror) {
        this.mirror = mirror;
    }

    /** Returns the one name under which {@code ref} is stored: a branch's short name, unless that is ambiguous. */
    static String normalizeRef(String ref) {
        return ref.startsWith(BRANCH_PREFIX) && !ref.startsWith(BRANCH_PREFIX + "refs/")
                ? ref.substring(BRANCH_PREFIX.length())
                : ref;
    }

    /** Returns the commit of the branch {@code name} on the remote, without fetching it. */
    Optional<String> findRemoteCommit(String name) throws GitException {
        String fullName = expandName(name);
        String prefix = getListingPrefix(fullName);
        // The commit is on the last line of an annotated tag or a symbolic ref.
        return listings.executeRequest(prefix)
                .lines()
                .filter(line -> line.endsWith("\t" + fullName) || line.endsWith("\t" + fullName + "^{}"))
                .reduce((first, second) -> second)
                .map(line -> line.substring(0, line.indexOf('\t')));
    }

    /** Returns one listing of all {@code prefixes} for each of them. */
    private List<String> listRefs(List<String> prefixes) throws GitException {
        return Collections.nCopies(prefixes.size(), mirror.listRemoteRefs(prefixes.toArray(String[]::new)));
    }

    /** The JVM's locale may not encode {@code ref}, so the prefix ends before its first character outside ASCII. */
    static String getListingPrefix(String ref) {
        return ref.replaceFirst("\\P{ASCII}.*", "");
    }

    static String expandName(String name) {
        return name.startsWith("refs/") ? name : BRANCH_PREFIX + name;
    }

    Tips fetchTips(String name) throws GitException, InvalidBranchException {
        return fetches.executeRequest(name);
    }

    /** Only the error of a single branch reaches its submitter. */
    private List<Tips> fetchBranches(List<String> names) throws GitException {
        List<Integer> indexes = names.stream().map(name -> acquireRefIndex()).toList();
        try {
            QueueRefs refs = mirror.getRefs();
            List<String> localRefs =
                    new ArrayList<>(List.of(refs.getOwnRef("incoming/" + indexes.get(0) + "-mainline")));
            List<String> refspecs = new ArrayList<>();
            for (int index = 0; index < names.size(); index++) {
                String branchRef = refs.getOwnRef("incoming/" + indexes.get(index) + "-branch");
                localRefs.add(branchRef);
                refspecs.add("+" + expandName(names.get(index)) + ":" + branchRef);
            }
            refspecs.add("+" + refs.getRemoteRef() + ":" + localRefs.get(0));
            GitResult fetch = mirror.fetchRefs(refspecs);
            if (fetch.errorOutput().contains("couldn't find remote ref " + refs.getRemoteRef() + "\n")) {
                throw new GitException(RemoteRefs.describeAbsentMainline(refs));
            }
            if (fetch.errorOutput().contains("couldn't find remote ref refs/")) {
                throw new InvalidBranchException(
                        names.get(0),
                        "does not exist in the repository; push it first, and give the branch's name on the remote, not origin/NAME or a commit id");
            }
            fetch.requireSuccess();
            List<String> commits = resolveCommits(localRefs, names.get(0));
            mirror.recordCompleteCommits(commits.toArray(String[]::new));
            return commits.stream()
                    .skip(1)
                    .map(commit -> new Tips(commit, commits.get(0)))
                    .toList();
        } finally {
            indexes.forEach(this::releaseRefIndex);
        }
    }

    /** Returns the commit of each of {@code localRefs}. Errors name the branch {@code name}. */
    private List<String> resolveCommits(List<String> localRefs, String name) throws GitException {
        // A tag is peeled to whatever it names: ^{commit} would print an error, as damage does.
        List<String> lines = mirror.getGit()
                .runWithInput(
                        String.join("^{}\n", localRefs) + "^{}\n",
                        "cat-file",
                        "--batch-check=%(objectname) %(objecttype)")
                .output()
                .lines()
                .toList();
        if (lines.stream().anyMatch(line -> line.endsWith(" missing"))) {
            throw new GitException("a repair of the mirror deleted the fetched refs of " + name);
        }
        if (!lines.stream().allMatch(line -> line.endsWith(" commit"))) {
            throw new InvalidBranchException(name, "does not name a commit");
        }
        return lines.stream().map(line -> line.substring(0, line.indexOf(' '))).toList();
    }

    private synchronized int acquireRefIndex() {
        int index = usedRefIndexes.nextClearBit(0);
        usedRefIndexes.set(index);
        return index;
    }

    private synchronized void releaseRefIndex(int index) {
        usedRefIndexes.clear(index);
    }
}
