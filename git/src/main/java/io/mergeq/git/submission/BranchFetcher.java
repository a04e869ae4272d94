package io.mergeq.git.submission;

import io.mergeq.git.GitException;
import io.mergeq.git.GitResult;
import io.mergeq.git.Mirror;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** Fetches a branch and the mainline in one command. Thread-safe. */
final class BranchFetcher {
    private static final String BRANCH_PREFIX = "refs/heads/";
    private static final String INCOMING_PREFIX = "refs/mergeq/incoming/";

    private final Mirror mirror;

    /** Concurrent fetches write distinct local refs. Reusing the indexes bounds the number of those refs. */
    private final BitSet usedRefIndexes = new BitSet();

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
        // The JVM's locale may not encode the name, so the prefix ends before the first other character.
        String prefix = fullName.replaceFirst("\\P{ASCII}.*", "");
        // The commit is on the last line of an annotated tag or a symbolic ref.
        return mirror.listRemoteRefs(prefix)
                .lines()
                .filter(line -> line.endsWith("\t" + fullName) || line.endsWith("\t" + fullName + "^{}"))
                .reduce((first, second) -> second)
                .map(line -> line.substring(0, line.indexOf('\t')));
    }

    private static String expandName(String name) {
        return name.startsWith("refs/") ? name : BRANCH_PREFIX + name;
    }

    Tips fetchTips(String name) throws GitException, InvalidBranchException {
        String fullName = expandName(name);
        int index = acquireRefIndex();
        try {
            String branchRef = INCOMING_PREFIX + index + "-branch";
            String mainlineRef = INCOMING_PREFIX + index + "-mainline";
            GitResult fetch = mirror.fetchRefs(List.of("+" + fullName + ":" + branchRef, "+HEAD:" + mainlineRef));
            if (fetch.errorOutput().contains("couldn't find remote ref refs/")) {
                throw new InvalidBranchException(
                        name,
                        "does not exist in the repository; push it first, and give the branch's name on the remote, not origin/NAME or a commit id");
            }
            fetch.requireSuccess();
            // A tag is peeled to whatever it names: ^{commit} would print an error, as damage does.
            String[] fields = mirror.getGit()
                    .runWithInput(
                            branchRef + "^{}\n" + mainlineRef + "\n",
                            "cat-file",
                            "--batch-check=%(objectname) %(objecttype)")
                    .output()
                    .split("\\s", -1);
            if (List.of(fields).contains("missing")) {
                throw new GitException("a repair of the mirror deleted the fetched refs of " + name);
            }
            if (!fields[1].equals("commit")) {
                throw new InvalidBranchException(name, "does not name a commit");
            }
            mirror.recordCompleteCommits(fields[0], fields[2]);
            return new Tips(fields[0], fields[2]);
        } finally {
            releaseRefIndex(index);
        }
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
