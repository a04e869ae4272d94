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

    CloneRefs(Mirror mirror) {
        this.mirror = mirror;
    }

    /** Makes the mirror's tags equal to the remote's. Concurrent calls share a fetch that starts after them. */
    public void fetchRefs() throws GitException {
        long requestNs = System.nanoTime();
        GitTask.runWithLock(lock, () -> {
            if (fetchStartNs - requestNs <= 0) {
                long startNs = System.nanoTime();
                mirror.mirrorRefs("+refs/tags/*:refs/tags/*");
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
        StringBuilder refs = new StringBuilder(mirror.getGit()
                .runCommand("for-each-ref", "--format=%(objectname) %(refname)", "refs/tags")
                .output());
        String branch = defaultBranch;
        if (branch != null) {
            for (String name : List.of("heads/" + branch, "remotes/origin/" + branch, "remotes/origin/HEAD")) {
                refs.append(mainlineCommit + " refs/" + name + "\n");
            }
        }
        return refs.toString();
    }
}
