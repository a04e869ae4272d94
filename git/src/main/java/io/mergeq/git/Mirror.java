package io.mergeq.git;

import com.google.common.annotations.VisibleForTesting;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;

/**
 * A bare repository that caches objects of the remote. It holds nothing that cannot be fetched again. A command that
 * reads a damaged file throws, and the next fetch first repairs the mirror, so callers only need to retry. Thread-safe.
 */
public final class Mirror {
    /** The name of the remote in the commands of {@link #getRemoteGit}. */
    public static final String REMOTE = "mergeq";

    /** Git's errors, with and without protocol version 2, for a commit that a reachable remote does not have. */
    public static final Pattern MISSING_COMMIT_ERROR = Pattern.compile("not our ref|unadvertised object");

    private final Path directory;
    private final MirrorFiles files;
    private final Git uncheckedGit;
    private final MirrorRepair repair;
    private final RepairScheduler scheduler;
    private final StallDetector stallDetector;
    private final CloneRefs cloneRefs = new CloneRefs(this);
    private final RefLister refLister = new RefLister(this);
    private final SubmoduleMirrors submodules;
    private final MirrorFetcher fetcher;
    private final boolean allowsPushes;
    private final QueueRefs refs;

    private Mirror(Path directory, String remoteUrl, Duration minIdleTimeout, Optional<Integer> maxReadsPerSecond) {
        this.directory = directory;
        this.files = new MirrorFiles(directory, remoteUrl);
        this.uncheckedGit = new Git(directory).withVariable("GIT_DIR", ".");
        this.repair = new MirrorRepair(files, uncheckedGit);
        this.scheduler = new RepairScheduler(repair);
        this.stallDetector = new StallDetector(minIdleTimeout);
        this.submodules = new SubmoduleMirrors(directory, remoteUrl);
        this.refs = QueueRefs.DEFAULT;
        this.fetcher = new MirrorFetcher(
                this,
                uncheckedGit,
                new MirrorFetcher.SharedState(
                        files,
                        repair,
                        new MirrorMaintenance(addDamageDetection(uncheckedGit), files, directory),
                        new CompleteCommits(() -> scheduler.getReportCount() + repair.getGeneration()),
                        new RemoteReadLimiter(maxReadsPerSecond.orElse(Integer.MAX_VALUE)),
                        new ReentrantLock(true),
                        new AtomicReference<>(CloneLimiter.NONE),
                        new ConcurrentHashMap<>()));
        this.allowsPushes = true;
    }

    private Mirror(Mirror other, Git uncheckedGit, boolean allowsPushes, QueueRefs refs) {
        this.refs = refs;
        this.directory = other.directory;
        this.files = other.files;
        this.uncheckedGit = uncheckedGit;
        this.repair = other.repair;
        this.scheduler = other.scheduler;
        this.stallDetector = other.stallDetector;
        this.submodules = other.submodules;
        this.fetcher = other.fetcher.copyForView(this, uncheckedGit);
        this.allowsPushes = allowsPushes;
    }

    /**
     * Creates the mirror in {@code directory}, or opens it and removes what a crash or power loss left. It does not
     * contact {@code remoteUrl}, a URL or an absolute path.
     */
    public static Mirror open(Path directory, String remoteUrl) throws IOException {
        return open(directory, remoteUrl, Optional.empty());
    }

    /** Like {@link #open(Path, String)}, but fetches and ref listings beyond {@code maxReadsPerSecond} wait. */
    public static Mirror open(Path directory, String remoteUrl, Optional<Integer> maxReadsPerSecond)
            throws IOException {
        return open(directory, remoteUrl, StallDetector.DEFAULT_MIN_IDLE_TIMEOUT, maxReadsPerSecond);
    }

    @VisibleForTesting
    public static Mirror open(
            Path directory, String remoteUrl, Duration minIdleTimeout, Optional<Integer> maxReadsPerSecond)
            throws IOException {
        Mirror mirror = new Mirror(directory.toAbsolutePath(), remoteUrl, minIdleTimeout, maxReadsPerSecond);
        mirror.files.writeLayout();
        mirror.uncheckedGit.requireSupportedVersion();
        mirror.files.deleteLocks();
        mirror.repair.repairFiles();
        return mirror;
    }

    /** Limits all views of this mirror to one fetch or ref listing a second while {@code condition} holds. */
    public void restrictReadsWhile(BooleanSupplier condition) {
        fetcher.getReadLimiter().restrictReadsWhile(condition);
    }

    /** Runs the first fetch of each mainline through {@code limiter}, in all views of this mirror. */
    public void limitClones(CloneLimiter limiter) {
        fetcher.limitClones(limiter);
    }

    /** Returns false if the next fetch would be a clone. */
    public boolean hasMainline() throws GitException {
        return fetcher.hasMainline();
    }

    /** Returns a view of this mirror whose commands get a third of the usual share of a busy CPU. */
    public Mirror withLowPriority() {
        return new Mirror(this, uncheckedGit.withCommandPrefix(List.of("nice", "-n", "5")), allowsPushes, refs);
    }

    /** Returns a view of this mirror whose {@link #pushRefs} throws. */
    public Mirror withoutPushes() {
        return new Mirror(this, uncheckedGit, /* allowsPushes= */ false, refs);
    }

    /** Returns a view of this mirror whose mainline is the branch of {@code newRefs}. */
    public Mirror withRefs(QueueRefs newRefs) {
        return new Mirror(this, uncheckedGit, allowsPushes, newRefs);
    }

    public QueueRefs getRefs() {
        return refs;
    }

    public Path getDirectory() {
        return directory;
    }

    /** Replaces the credentials of the remote with those in {@code remoteUrl}. Running commands see the old or the new ones. */
    public void replaceRemoteUrl(String remoteUrl) throws IOException {
        files.replaceRemoteUrl(remoteUrl);
        submodules.replaceParentUrl(remoteUrl);
    }

    public CloneRefs getCloneRefs() {
        return cloneRefs;
    }

    public SubmoduleMirrors getSubmodules() {
        return submodules;
    }

    /** Returns the runner for commands that use only the mirror. It throws if git prints an error. */
    public Git getGit() {
        return uncheckedGit.withResultCheck(scheduler::rejectErrors);
    }

    /** Like {@link #getGit}, for commands that run in the working tree {@code workTree}. */
    Git createWorkTreeGit(Path workTree) {
        return new Git(workTree)
                .withVariable("GIT_DIR", directory.toString())
                .withVariable("GIT_WORK_TREE", ".")
                .withResultCheck(scheduler::rejectErrors);
    }

    /** Returns the runner for commands on {@link #REMOTE}. It throws if the remote stops answering. */
    public Git getRemoteGit() {
        return getRemoteGit(List.of());
    }

    private Git getRemoteGit(List<String> subjects) {
        return addDamageDetection(
                uncheckedGit.withUserConfig().withStallDetector(stallDetector.createFactory(subjects)));
    }

    /** Returns a copy of {@code git}, which reads objects of this mirror, whose errors can cause a repair. */
    public Git addDamageDetection(Git git) {
        return git.withResultCheck(scheduler::detectDamage);
    }

    /** Checks and repairs the mirror if a command has reported damage. A long check continues in the background. */
    public void repairIfDamaged() throws GitException {
        scheduler.runRequestedCheck();
    }

    /** Repairs damage inside a pack, which only a program that reads its objects itself may have met. */
    public void verifyPacks() throws IOException {
        scheduler.checkPacks();
    }

    /** Deletes all objects, LFS files and mirrors of submodules, which later fetches download again. No checkout may use them. */
    public void evictFiles() throws IOException {
        submodules.evictFiles();
        repair.evictFiles();
    }

    /** Returns a number that each repair changes. */
    public int getGeneration() {
        return repair.getGeneration();
    }

    /** Returns false if damage or its repair may have made a command fail since {@code generation} was read. */
    public boolean isIntactSince(int generation) throws GitException {
        repairIfDamaged();
        return !scheduler.isCheckRunning() && getGeneration() == generation;
    }

    /** Fetches the mainline, and returns its tip. */
    public String fetchMainline() throws GitException {
        return fetcher.fetchMainline();
    }

    /** Records that {@code commit} was pushed to the mainline, so that the next fetch need not verify it. */
    public void recordMainline(String commit) throws GitException {
        fetcher.recordMainline(commit);
    }

    /** Records the fetched {@code commit} of a fence that is a branch, so that no later fetch or check repeats its history. */
    public void recordFenceChain(String commit) throws GitException {
        fetcher.recordFenceChain(commit);
    }

    /** Fetches {@code commits} with their history, unless all of it is present. */
    public void fetchCommits(Collection<String> commits) throws GitException {
        fetcher.fetchCommits(commits);
    }

    /** Like {@link #fetchCommits}, for values of a fence. They must be readable after the deletion of the mainline, which that method also fetches. */
    public void fetchFences(Collection<String> commits) throws GitException {
        try {
            fetchCommits(commits);
        } catch (GitException e) {
            if (e instanceof GitTimeoutException
                    || commits.isEmpty()
                    || fetchRefs(List.copyOf(commits)).exitStatus() != 0) {
                throw e;
            }
        }
    }

    /** Like {@link #fetchCommits}, but returns false if the remote no longer has one of {@code commits}. */
    public boolean tryFetchCommits(Collection<String> commits) throws GitException {
        try {
            fetchCommits(commits);
            return true;
        } catch (GitException e) {
            if (!MISSING_COMMIT_ERROR.matcher(String.valueOf(e.getMessage())).find()) {
                throw e;
            }
            return false;
        }
    }

    /** Fetches {@code refspecs}, concurrently with other fetches. No other thread may use their destination refs. */
    public GitResult fetchRefs(List<String> refspecs) throws GitException {
        return fetcher.fetchRefs(refspecs);
    }

    /** Returns whether {@code commits} and every object that they reach are present. It may walk a whole tree. */
    public boolean containsCommits(Collection<String> commits) throws GitException {
        return fetcher.containsCommits(commits);
    }

    MirrorFetcher getFetcher() {
        return fetcher;
    }

    /** See {@link RefLister#listRefs}. */
    public String listRemoteRefs(String... prefixes) throws GitException {
        return refLister.listRefs(prefixes);
    }

    /** Runs {@code git push --porcelain} with {@code arguments}, and returns its result whatever its exit status. */
    public GitResult pushRefs(List<String> arguments, Duration timeout) throws GitException {
        return pushRefs(arguments, timeout, List.of(String.join(" ", arguments)));
    }

    /** For a push whose retries have other {@code arguments}. One that shares any of {@code subjects} waits longer for a slow hook. */
    public GitResult pushRefs(List<String> arguments, Duration timeout, List<String> subjects) throws GitException {
        if (!allowsPushes) {
            throw new GitException("this coordinator may not push " + arguments);
        }
        List<String> command = new ArrayList<>(List.of("push", "--porcelain", "--no-verify", REMOTE));
        command.addAll(arguments);
        return getRemoteGit(subjects).withTimeout(timeout).runUnchecked("", command);
    }

    /** Returns whether {@code ancestor} is {@code descendant} or one of its ancestors. Both must be present. */
    public boolean isAncestor(String ancestor, String descendant) throws GitException {
        GitResult result = getGit().runUnchecked("", List.of("merge-base", "--is-ancestor", ancestor, descendant));
        if (result.exitStatus() > 1) {
            throw result.toException();
        }
        return result.exitStatus() == 0;
    }

    /** Returns whether {@code commit} is on the mainline, as last fetched or pushed. */
    public boolean isOnMainline(String commit) throws GitException {
        return uncheckedGit
                        .runUnchecked("", List.of("merge-base", "--is-ancestor", commit, refs.getLocalRef()))
                        .exitStatus()
                == 0;
    }

    /** Returns whether {@code commit} is the tip of the mainline, as last fetched or pushed. */
    public boolean isMainlineAt(String commit) throws GitException {
        repairIfDamaged();
        return uncheckedGit
                .runUnchecked("", List.of("rev-parse", "--verify", "--quiet", refs.getLocalRef() + "^{commit}"))
                .output()
                .strip()
                .equals(commit);
    }

    /** Returns the tree of {@code revision}, a commit or a tree. */
    public String readTreeId(String revision) throws GitException {
        return getGit().runCommand("rev-parse", "--verify", revision + "^{tree}")
                .getFirstLine();
    }

    /** Records that {@code commits} were just fetched, or created from fetched commits. */
    public void recordCompleteCommits(String... commits) {
        fetcher.recordCompleteCommits(List.of(commits));
    }

    ObjectFiles getObjectFiles() {
        return files.getObjects();
    }
}
