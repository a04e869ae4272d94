package io.mergeq.git;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.mergeq.core.model.BuildRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.locks.ReentrantLock;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The refs that a build expects of an ordinary clone: the tags, and the default branch under its local and remote names. */
public final class CloneRefs {
    private static final Pattern DEFAULT_BRANCH = Pattern.compile("(?m)^ref: refs/heads/(.*)\tHEAD$");

    /** A listing of fewer tags is no larger than a small fetch. */
    private static final int MIN_VERSIONED_TAG_COUNT = 100;

    private static final Duration TAG_COUNT_MAX_AGE = Duration.ofMinutes(10);
    private static final Duration MAX_COORDINATOR_CLOCK_SKEW = Duration.ofSeconds(10);

    private final Mirror mirror;
    private final ReentrantLock lock = new ReentrantLock();
    private final ReentrantLock branchLock = new ReentrantLock();
    private long listingStartNs = System.nanoTime();
    private long branchListingStartNs = System.nanoTime();
    private String remoteTags = "";
    private volatile long nextVersionReadNs = System.nanoTime();
    private volatile @Nullable String defaultBranch;
    private @Nullable LocalTags localTags;
    private volatile @Nullable FetchedTags fetchedTags;

    /**
     * The result of the latest update.
     *
     * @param newestVersion that of the newest change whose commits the remote had at an update. The time of the update does not show how
     *     current its tags are, because the remote may be a mirror that lags
     */
    private record FetchedTags(
            int generation, String digest, @Nullable TagVersion newestVersion, String mainlineCommit) {
        boolean coversVersion(TagVersion version) {
            return digest.equals(version.digest())
                    || (newestVersion != null
                            && (newestVersion.digest().equals(version.digest())
                                    || version.listedAtMs() + MAX_COORDINATOR_CLOCK_SKEW.toMillis()
                                            < newestVersion.listedAtMs()));
        }
    }

    /** The mirror's tags, as lines of {@code packed-refs}, until a repair changes its {@code generation}. */
    private record LocalTags(int generation, String lines) {}

    CloneRefs(Mirror mirror) {
        this.mirror = mirror;
    }

    /** Returns the version of the remote's current tags, or nothing if it recently had few. */
    public Optional<TagVersion> readTagVersion() throws GitException {
        long requestNs = System.nanoTime();
        if (requestNs - nextVersionReadNs < 0) {
            return Optional.empty();
        }
        String lines = GitTask.runWithLock(lock, () -> listRemoteTags(requestNs));
        if (lines.lines().count() < MIN_VERSIONED_TAG_COUNT) {
            nextVersionReadNs = requestNs + TAG_COUNT_MAX_AGE.toNanos();
            return Optional.empty();
        }
        return Optional.of(new TagVersion(computeDigest(lines), System.currentTimeMillis()));
    }

    /** Fetches {@code commits}, and the remote's tags and default branch unless they are recent enough for {@code request}. */
    public void fetchCommitsAndRefs(BuildRequest request, List<String> commits) throws GitException {
        String mainlineCommit = Objects.requireNonNull(request.mainlineCommit());
        long requestNs = System.nanoTime();
        List<Future<?>> listings = new ArrayList<>();
        try {
            if (findCoveringTags(request).isEmpty()) {
                // Only the listings overlap the fetch: a concurrent fetch of tags could download the history twice.
                // updateRefs uses their results, and repeats one that has failed.
                listings.add(
                        GitProcess.THREADS.submit(() -> GitTask.runWithLock(lock, () -> listRemoteTags(requestNs))));
                listings.add(GitProcess.THREADS.submit(() -> listDefaultBranch(requestNs)));
            }
            mirror.fetchCommits(commits);
            Optional<FetchedTags> known = findCoveringTags(request);
            if (known.isEmpty() || hasDirectPush(known.get().mainlineCommit(), mainlineCommit)) {
                updateRefs(requestNs, findTagVersion(request), mainlineCommit);
            }
        } finally {
            listings.forEach(listing -> listing.cancel(true));
        }
    }

    private void updateRefs(long requestNs, @Nullable TagVersion version, String mainlineCommit) throws GitException {
        listDefaultBranch(requestNs);
        GitTask.runWithLock(lock, () -> {
            int generation = mirror.getGeneration();
            updateTags(listRemoteTags(requestNs));
            TagVersion newestVersion = Stream.of(version, fetchedTags == null ? null : fetchedTags.newestVersion())
                    .filter(Objects::nonNull)
                    .max(Comparator.comparingLong(TagVersion::listedAtMs))
                    .orElse(null);
            fetchedTags =
                    new FetchedTags(generation, computeDigest(getLocalTags().lines()), newestVersion, mainlineCommit);
            return true;
        });
    }

    /** Updates {@code defaultBranch}. Concurrent callers share a listing that starts after their {@code requestNs}. */
    private boolean listDefaultBranch(long requestNs) throws GitException {
        return GitTask.runWithLock(branchLock, () -> {
            if (branchListingStartNs - requestNs <= 0) {
                long startNs = System.nanoTime();
                Matcher line = DEFAULT_BRANCH.matcher(mirror.listRemoteRefs("HEAD"));
                defaultBranch = line.find() ? line.group(1) : null;
                branchListingStartNs = startNs;
            }
            return true;
        });
    }

    /** Makes the mirror's tags equal to the remote's. */
    void fetchTags() throws GitException {
        long requestNs = System.nanoTime();
        GitTask.runWithLock(lock, () -> {
            updateTags(listRemoteTags(requestNs));
            return true;
        });
    }

    /** Returns the latest update, if it has the tags that existed at the submission of the head of {@code request}. */
    private Optional<FetchedTags> findCoveringTags(BuildRequest request) {
        TagVersion version = findTagVersion(request);
        return Optional.ofNullable(fetchedTags)
                .filter(known -> version != null
                        && known.generation() == mirror.getGeneration()
                        && known.coversVersion(version));
    }

    private static @Nullable TagVersion findTagVersion(BuildRequest request) {
        return request.changes().isEmpty()
                ? null
                : GitChange.fromPayload(request.head().payload()).tagVersion();
    }

    /** A commit that bypassed the queue may need tags that are newer than every submission. */
    private boolean hasDirectPush(String oldCommit, String newCommit) throws GitException {
        return !oldCommit.equals(newCommit)
                && !mirror.getGit()
                        .runCommand(
                                "rev-list",
                                "--max-count=1",
                                "--first-parent",
                                "--ignore-missing",
                                "--invert-grep",
                                "--grep=^" + SquashedMessage.CHANGE_ID_PREFIX,
                                newCommit,
                                "^" + oldCommit)
                        .output()
                        .isEmpty();
    }

    /** Concurrent callers, which hold {@code lock}, share a listing that starts after their {@code requestNs}. */
    private String listRemoteTags(long requestNs) throws GitException {
        if (listingStartNs - requestNs <= 0) {
            long startNs = System.nanoTime();
            remoteTags = mirror.getFetcher()
                    .readRemote(mirror.getRemoteGit(), List.of("ls-remote", "--tags", "--refs", Mirror.REMOTE))
                    .replace('\t', ' ');
            listingStartNs = startNs;
        }
        return remoteTags;
    }

    private static String computeDigest(String lines) {
        return Hashing.sha256().hashString(lines, UTF_8).toString();
    }

    /** Returns the content of a {@code packed-refs} file in which {@code mainlineBranch}, or if that is empty the default branch, is at {@code mainlineCommit}. */
    public String formatPackedRefs(String mainlineBranch, String mainlineCommit) throws GitException {
        StringBuilder refs = new StringBuilder(getLocalTags().lines());
        String branch = mainlineBranch.isEmpty() ? defaultBranch : mainlineBranch;
        if (branch != null) {
            for (String name : List.of("heads/" + branch, "remotes/origin/" + branch, "remotes/origin/HEAD")) {
                refs.append(mainlineCommit + " refs/" + name + "\n");
            }
        }
        return refs.toString();
    }

    /** A listing costs far less than a fetch, which inspects each tag's object, so a fetch follows only a difference. */
    private void updateTags(String listedTags) throws GitException {
        if (!listedTags.equals(getLocalTags().lines())) {
            try {
                mirror.getFetcher().mirrorRefs("+refs/tags/*:refs/tags/*");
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
