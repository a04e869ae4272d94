package io.mergeq.git;

import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The refs that a build expects of an ordinary clone: the tags, and the default branch under its local and remote names. */
public final class CloneRefs {
    private static final Pattern DEFAULT_BRANCH = Pattern.compile("(?m)^ref: refs/heads/(.*)\tHEAD$");

    private final Mirror mirror;
    private final ReentrantLock lock = new ReentrantLock();
    private long fetchStartNs = System.nanoTime();
    private volatile @Nullable String defaultBranch;
    private @Nullable LocalTags localTags;

    /** The mirror's tags, as lines of {@code packed-refs}, until a repair changes its {@code generation}. */
    private record LocalTags(int generation, String lines) {}

    CloneRefs(Mirror mirror) {
        this.mirror = mirror;
    }

    /** Makes the mirror's tags equal to the remote's. Concurrent calls share a fetch that starts after them. */
    public void fetchRefs() throws GitException {
        long requestNs = System.nanoTime();
        GitTask.runWithLock(lock, () -> {
            if (fetchStartNs - requestNs <= 0) {
                long startNs = System.nanoTime();
                updateTags();
                if (defaultBranch == null) {
                    Matcher line = DEFAULT_BRANCH.matcher(mirror.listRemoteRefs("HEAD"));
                    defaultBranch = line.find() ? line.group(1) : null;
                }
                fetchStartNs = startNs;
            }
            return fetchStartNs;
        });
    }

    /** Returns the content of a {@code packed-refs} file in which the default branch is at {@code mainlineCommit}. */
    public String formatPackedRefs(String mainlineCommit) throws GitException {
        StringBuilder refs = new StringBuilder(getLocalTags().lines());
        String branch = defaultBranch;
        if (branch != null) {
            for (String name : List.of("heads/" + branch, "remotes/origin/" + branch, "remotes/origin/HEAD")) {
                refs.append(mainlineCommit + " refs/" + name + "\n");
            }
        }
        return refs.toString();
    }

    /** A listing costs far less than a fetch, which inspects each tag's object, so a fetch follows only a difference. */
    private void updateTags() throws GitException {
        String remoteTags =
                mirror.readRemote(mirror.getRemoteGit(), List.of("ls-remote", "--tags", "--refs", Mirror.REMOTE));
        if (!remoteTags.replace('\t', ' ').equals(getLocalTags().lines())) {
            try {
                mirror.mirrorRefs("+refs/tags/*:refs/tags/*");
                // Each later git command would open one file for each tag. A failure only costs that time.
                mirror.getGit().withResultCheck(result -> {}).runUnchecked("", List.of("pack-refs"));
            } finally {
                forgetLocalTags();
            }
        }
    }

    private synchronized LocalTags getLocalTags() throws GitException {
        int generation = mirror.getGeneration();
        if (localTags == null || localTags.generation() != generation) {
            localTags = new LocalTags(
                    generation,
                    mirror.getGit()
                            .runCommand("for-each-ref", "--format=%(objectname) %(refname)", "refs/tags")
                            .output());
        }
        return localTags;
    }

    private synchronized void forgetLocalTags() {
        localTags = null;
    }
}
