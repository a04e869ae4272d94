package io.mergeq.git;

import static io.mergeq.git.MirrorFiles.MAINLINE_REF;

import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Implements the fetches of a {@link Mirror}. They exclude repairs, and those of one mainline exclude each other. */
final class MirrorFetcher {
    private static final Duration CLONE_TIMEOUT = Duration.ofHours(1);
    private static final Duration FETCH_TIMEOUT = Duration.ofMinutes(10);

    private final Mirror mirror;
    private final Git uncheckedGit;
    private final SharedState shared;
    private final BranchState branch;
    private final String mainlineRef;

    /**
     * What all views of one mirror have in common.
     *
     * @param cloneLock lets one branch download the history that all branches share
     */
    record SharedState(
            MirrorFiles files,
            MirrorRepair repair,
            MirrorMaintenance maintenance,
            CompleteCommits completeCommits,
            RemoteReadLimiter readLimiter,
            ReentrantLock cloneLock,
            AtomicReference<CloneLimiter> cloneLimiter,
            Map<String, BranchState> statesByBranch) {}

    /**
     * What the views of one branch have in common.
     *
     * @param requestedCommits the absent commits of the threads that wait for {@code mainlineLock}
     */
    record BranchState(
            ReentrantLock mainlineLock, Set<String> requestedCommits, AtomicReference<String> recordedFence) {}

    MirrorFetcher(Mirror mirror, Git uncheckedGit, SharedState shared) {
        this.mirror = mirror;
        this.uncheckedGit = uncheckedGit;
        this.shared = shared;
        this.mainlineRef = mirror.getRefs().getLocalRef();
        this.branch = shared.statesByBranch.computeIfAbsent(
                mainlineRef,
                unused -> new BranchState(
                        new ReentrantLock(true), ConcurrentHashMap.newKeySet(), new AtomicReference<>("")));
    }

    MirrorFetcher copyForView(Mirror view, Git viewGit) {
        return new MirrorFetcher(view, viewGit, shared);
    }

    void recordCompleteCommits(Collection<String> commits) {
        shared.completeCommits.addCommits(commits);
    }

    String fetchMainline() throws GitException {
        return runWithMainlineLock(() -> {
            fetchWithMainline(List.of()).requireSuccess();
            String tip = mirror.getGit()
                    .runCommand("rev-parse", "--verify", mainlineRef)
                    .getFirstLine();
            shared.completeCommits.addCommits(List.of(tip));
            return tip;
        });
    }

    void recordMainline(String commit) throws GitException {
        runWithMainlineLock(() -> containsCommits(List.of(commit))
                && uncheckedGit
                                .runUnchecked("", List.of("update-ref", mainlineRef, commit))
                                .exitStatus()
                        == 0);
    }

    /** A failure, as in a concurrent update, only slows the next fetch. */
    void recordFenceChain(String commit) throws GitException {
        if (!branch.recordedFence.getAndSet(commit).equals(commit)) {
            runBetweenRepairs(() -> containsCommits(List.of(commit))
                    && uncheckedGit
                                    .runUnchecked("", List.of("update-ref", mainlineRef + "-fence", commit))
                                    .exitStatus()
                            == 0);
        }
    }

    void fetchCommits(Collection<String> commits) throws GitException {
        mirror.repairIfDamaged();
        // Git downloads a requested commit again unless a ref reaches it, so complete ones are not requested.
        Set<String> absentCommits = findAbsentCommits(shared.completeCommits.findUnknownCommits(commits));
        if (!absentCommits.isEmpty()) {
            branch.requestedCommits.addAll(absentCommits);
            try {
                runWithMainlineLock(
                        () -> tryFetchRequestedCommits(absentCommits) || fetchMissingCommits(absentCommits));
            } finally {
                branch.requestedCommits.removeAll(absentCommits);
            }
        }
        // An interrupted fetch can leave a commit without its trees.
        Set<String> otherCommits = Sets.difference(Set.copyOf(commits), absentCommits);
        if (!containsCommits(otherCommits)) {
            runWithMainlineLock(() -> fetchMissingCommits(otherCommits));
        }
    }

    GitResult fetchRefs(List<String> refspecs) throws GitException {
        return runBetweenRepairs(() -> runFetch(mirror.getRemoteGit(), refspecs));
    }

    boolean containsCommits(Collection<String> commits) throws GitException {
        List<String> arguments =
                List.of("rev-list", "--objects", "--quiet", "--stdin", "--not", "--glob=" + MAINLINE_REF + "*");
        Set<String> unknownCommits = shared.completeCommits.findUnknownCommits(commits);
        if (!unknownCommits.isEmpty()
                && uncheckedGit
                                .runUnchecked(joinLines(unknownCommits), arguments)
                                .exitStatus()
                        != 0) {
            return false;
        }
        shared.completeCommits.addCommits(unknownCommits);
        return true;
    }

    /** Fetches all refs that {@code patterns} match, and deletes those that the remote no longer has. */
    void mirrorRefs(String... patterns) throws GitException {
        runBetweenRepairs(
                        () -> runFetch(mirror.getRemoteGit().withTimeout(CLONE_TIMEOUT), List.of(patterns), "--prune"))
                .requireSuccess();
    }

    boolean hasMainline() throws GitException {
        return !mirror.getGit().runCommand("for-each-ref", mainlineRef).output().isEmpty();
    }

    void limitClones(CloneLimiter limiter) {
        shared.cloneLimiter.set(limiter);
    }

    RemoteReadLimiter getReadLimiter() {
        return shared.readLimiter;
    }

    /** Runs {@code git}, which reads from {@link Mirror#REMOTE}, within the limit on reads, and returns its output. */
    String readRemote(Git git, List<String> arguments) throws GitException {
        return shared.readLimiter
                .runRead(() -> git.runUnchecked("", arguments))
                .requireSuccess()
                .output();
    }

    private Set<String> findAbsentCommits(Collection<String> commits) throws GitException {
        if (commits.isEmpty()) {
            return Set.of();
        }
        // For an absent object, the line is its id and then "missing".
        GitResult result =
                uncheckedGit.runUnchecked(joinLines(commits), List.of("cat-file", "--batch-check=%(objectname)"));
        return Sets.difference(Set.copyOf(commits), result.output().lines().collect(Collectors.toSet()));
    }

    /**
     * Fetches {@code commits} together with those of the waiting threads, so that a burst of builds needs two fetches. Returns
     * whether it did. After an error each thread fetches alone, because one missing commit makes a whole fetch fail.
     */
    private boolean tryFetchRequestedCommits(Set<String> commits) {
        Set<String> batch = shared.completeCommits.findUnknownCommits(
                Stream.concat(commits.stream(), branch.requestedCommits.stream())
                        .toList());
        if (commits.containsAll(batch) || Collections.disjoint(commits, batch)) {
            return false;
        }
        branch.requestedCommits.removeAll(batch);
        try {
            return fetchMissingCommits(batch);
        } catch (GitException e) {
            return false;
        }
    }

    /** Returns false if another thread has fetched {@code commits} meanwhile. */
    private boolean fetchMissingCommits(Collection<String> commits) throws GitException {
        if (containsCommits(commits)) {
            return false;
        }
        GitResult fetch = fetchWithMainline(commits);
        // Without protocol version 2 only the tips of refs can be requested, so older mainline commits must be left
        // out.
        if (fetch.errorOutput().contains("unadvertised object")) {
            fetchWithMainline(List.of()).requireSuccess();
            fetch = fetchWithMainline(listIncompleteCommits(commits));
        }
        // The commit of a pending change is no tip if its pin is shared and its branch has moved.
        if (fetch.errorOutput().contains("unadvertised object")) {
            String prefix = mirror.getRefs().getSharedPinPrefix();
            // A pattern is resolved in the fetch's own connection, so a concurrent replacement of a pin cannot fail it.
            String localPrefix = mirror.getRefs().getOwnRef("incoming/shared-");
            runFetch(
                            mirror.getRemoteGit().withTimeout(FETCH_TIMEOUT),
                            List.of("+" + prefix + "*:" + localPrefix + "*"),
                            "--prune")
                    .requireSuccess();
            fetch = fetchWithMainline(listIncompleteCommits(commits));
        }
        fetch.requireSuccess();
        shared.completeCommits.addCommits(commits);
        return true;
    }

    private List<String> listIncompleteCommits(Collection<String> commits) throws GitException {
        List<String> incompleteCommits = new ArrayList<>();
        for (String commit : commits) {
            if (!containsCommits(List.of(commit))) {
                incompleteCommits.add(commit);
            }
        }
        return incompleteCommits;
    }

    /** Updates the mainline ref too, which tells the remote what the next fetch can omit. */
    private GitResult fetchWithMainline(Collection<String> commits) throws GitException {
        List<String> refspecs = Stream.concat(
                        Stream.of("+" + mirror.getRefs().getRemoteRef() + ":" + mainlineRef), commits.stream())
                .toList();
        // With --keep even a small clone is stored as a pack, which git syncs. Without a commit graph, which
        // git otherwise writes only in a garbage collection, each search for a merge base parses commits.
        GitTask<GitResult> clone = () ->
                runFetch(mirror.getRemoteGit().withTimeout(CLONE_TIMEOUT), refspecs, "--keep", "--write-commit-graph");
        return hasMainline()
                ? runFetch(mirror.getRemoteGit().withTimeout(FETCH_TIMEOUT), refspecs)
                : GitTask.runWithLock(
                        shared.cloneLock,
                        () -> Objects.requireNonNull(shared.cloneLimiter.get()).runClone(clone));
    }

    private GitResult runFetch(Git git, List<String> refspecs, String... options) throws GitException {
        shared.maintenance.requestRun();
        for (String refspec : refspecs) {
            if (refspec.contains(":")) {
                shared.files.deleteRefLock(refspec.substring(refspec.indexOf(':') + 1));
            }
        }
        List<String> arguments = new ArrayList<>(List.of(
                "fetch", "--quiet", "--no-write-fetch-head", "--no-show-forced-updates", "--stdin", Mirror.REMOTE));
        arguments.addAll(List.of(options));
        GitResult fetch = shared.readLimiter.runRead(() -> git.runUnchecked(joinLines(refspecs), arguments));
        // In this case git keeps the old value of the ref, and exits with status 0.
        if (fetch.errorOutput().contains("shallow roots are not allowed")) {
            throw new GitException("the remote is a shallow repository, but mergeq needs its whole history");
        }
        return fetch;
    }

    private <T> T runWithMainlineLock(GitTask<T> task) throws GitException {
        return GitTask.runWithLock(branch.mainlineLock, () -> runBetweenRepairs(task));
    }

    private <T> T runBetweenRepairs(GitTask<T> task) throws GitException {
        mirror.repairIfDamaged();
        return GitTask.runWithLock(shared.repair.getSharedLock(), task);
    }

    private static String joinLines(Collection<String> lines) {
        return lines.stream().distinct().map(line -> line + "\n").collect(Collectors.joining());
    }
}
