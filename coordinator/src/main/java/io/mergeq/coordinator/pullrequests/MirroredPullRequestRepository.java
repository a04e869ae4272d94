package io.mergeq.coordinator.pullrequests;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Sets;
import io.mergeq.codehost.Caches;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.reconciler.PullRequestRepository;
import io.mergeq.coordinator.QueueService;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.RollbackState;
import io.mergeq.git.ApprovedDiff;
import io.mergeq.git.BranchRemover;
import io.mergeq.git.CommitFiles;
import io.mergeq.git.ContainedEdits;
import io.mergeq.git.GitChange;
import io.mergeq.git.GitException;
import io.mergeq.git.GitTask;
import io.mergeq.git.Mirror;
import io.mergeq.git.SquashedMessage;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** Answers the reconciler's questions about commits from the coordinator's mirror, and caches the answers that cannot change. */
public final class MirroredPullRequestRepository implements PullRequestRepository {
    private static final int MAX_CACHED_PATH_COUNT = 500_000;
    private static final int MAX_CACHED_COMPARISON_COUNT = 10_000;

    private final QueueService service;
    private final Mirror mirror;
    private final ApprovedDiff diffs;
    private final CommitFiles files;
    private final Cache<List<Object>, List<String>> pathsByQuery = CacheBuilder.newBuilder()
            .maximumWeight(MAX_CACHED_PATH_COUNT)
            .weigher((List<Object> query, List<String> paths) -> 5 + paths.size())
            .build();
    private final Cache<List<Object>, String> textsByQuery =
            CacheBuilder.newBuilder().maximumSize(2).build();
    private final Cache<List<Object>, Boolean> equalityByQuery =
            CacheBuilder.newBuilder().maximumSize(MAX_CACHED_COMPARISON_COUNT).build();
    private volatile boolean inspectedSinceStart;
    private volatile String fetchedMainline = "";

    public MirroredPullRequestRepository(QueueService service, Mirror mirror) {
        this.service = service;
        this.mirror = mirror;
        this.diffs = new ApprovedDiff(mirror);
        this.files = new CommitFiles(mirror);
    }

    @Override
    public List<String> listUnshownPaths(GitChange change, List<String> targetTips) {
        return loadPaths(List.of(change, targetTips), () -> {
            mirror.fetchCommits(targetTips);
            return diffs.listUnshownPaths(fetchChange(change), targetTips);
        });
    }

    @Override
    public List<String> listUnshownPaths(GitChange change, Instant time) {
        return loadPaths(List.of(change, time), () -> {
            String knownTip = fetchTipsSince(time);
            return diffs.listUnshownPaths(fetchChange(change), time, knownTip, landed -> hasLandedBefore(landed, time));
        });
    }

    @Override
    public boolean hasSameDiff(String approvedCommit, Instant time, String head, String targetTip) {
        return Caches.loadValue(
                equalityByQuery,
                List.of(approvedCommit, time, head, targetTip),
                () -> runTask(() -> {
                    if (targetTip.isEmpty() || !mirror.tryFetchCommits(List.of(approvedCommit, head, targetTip))) {
                        return false;
                    }
                    String knownTip = fetchTipsSince(time);
                    if (!mirror.isOnMainline(targetTip)) {
                        mirror.fetchMainline();
                    }
                    return diffs.hasSameDiff(
                            approvedCommit, head, time, knownTip, landed -> hasLandedBefore(landed, time));
                }));
    }

    /** Brings the mirror's mainline up to the recorded one, and returns a tip that it had before {@code time}. */
    private String fetchTipsSince(Instant time) throws GitException {
        String commit = fetchRecordedMainline();
        // A new leader's mirror may lag.
        if (!commit.equals(fetchedMainline) && !mirror.isOnMainline(commit)) {
            mirror.fetchMainline();
        }
        fetchedMainline = commit;
        return new RecordedTips(service.getHistory(), service.getQueueName())
                .findTipAt(time)
                .orElse(commit);
    }

    @Override
    public boolean isRecordedOnlyAfter(Instant time) {
        // Throws until the queue has a record.
        fetchRecordedMainline();
        return Caches.loadValue(
                equalityByQuery,
                List.of(time),
                () -> new RecordedTips(service.getHistory(), service.getQueueName()).startsAfter(time));
    }

    /** An unknown change belongs to an earlier cluster. */
    @Override
    public boolean hasLandedBefore(ChangeId id, Instant time) {
        if (service.readState(queue -> queue.findUndecidedChange(id) != null).join()) {
            return false;
        }
        FinalChange change = service.getHistory().findChange(id);
        return change == null || change.outcome().resolvedAtMs() < time.toEpochMilli();
    }

    @Override
    public boolean hasLandedEdits(String head, String landing) {
        return runTask(() -> {
            String tip = mirror.fetchMainline();
            return mirror.tryFetchCommits(List.of(head, landing))
                    && new ContainedEdits(mirror).hasEdits(tip, head, landing);
        });
    }

    @Override
    public Optional<String> findLandingOf(String head) {
        return runTask(() -> {
            String tip = mirror.fetchMainline();
            if (!mirror.tryFetchCommits(List.of(head))) {
                return Optional.empty();
            }
            String pattern = "^" + SquashedMessage.COMMIT_PREFIX + head + "$";
            return mirror.getGit()
                    .runCommand("rev-list", "-1", "--first-parent", "--grep=" + pattern, tip, "^" + head)
                    .output()
                    .lines()
                    .findFirst();
        });
    }

    @Override
    public boolean isOnMainline(String commit) {
        return runTask(() -> {
            mirror.fetchMainline();
            return mirror.isOnMainline(commit);
        });
    }

    @Override
    public boolean lacksLanding(String hostTip, String landing) {
        return !hasLanding(hostTip, landing) && isOnMainline(landing);
    }

    @Override
    public LandingStatus readLandingStatus(String hostTip, Verdict.Landed landing) {
        String commit = Objects.requireNonNull(landing.commit());
        if (readRollbacks().isLossUnresolved(landing.mainlineIndex())) {
            return LandingStatus.UNRESOLVED;
        }
        if (hasLanding(hostTip, commit) || isOnMainline(commit)) {
            return LandingStatus.CONFIRMED;
        }
        // Until the queue has followed the remote, the cause is unknown.
        if (!isMainlineInspected(/* current= */ true)) {
            return LandingStatus.UNRESOLVED;
        }
        if (readRollbacks().isLossAccepted(landing.mainlineIndex())) {
            return LandingStatus.LOST;
        }
        return LandingStatus.CONFIRMED;
    }

    private boolean hasLanding(String hostTip, String landing) {
        return runTask(() -> mirror.tryFetchCommits(List.of(hostTip, landing)) && mirror.isAncestor(landing, hostTip));
    }

    private RollbackState readRollbacks() {
        return service.readState(queue -> queue.getMainline().getRollbacks()).join();
    }

    @Override
    public List<String> listOwnPaths(GitChange change) {
        return loadPaths(List.of(change), () -> diffs.listOwnPaths(fetchChange(change)));
    }

    @Override
    public List<String> listShownPaths(String head, String targetTip) {
        return loadPaths(List.of(head, targetTip), () -> {
            mirror.fetchCommits(List.of(head, targetTip));
            return diffs.listShownPaths(head, targetTip);
        });
    }

    @Override
    public String readMainlineFile(List<String> paths) {
        String commit = fetchRecordedMainline();
        return Caches.loadValue(
                textsByQuery, List.of(commit, paths), () -> runTask(() -> files.readFirstFile(commit, paths)));
    }

    @Override
    public Set<String> selectFiles(String commit, List<String> paths) {
        return runTask(() -> {
            mirror.fetchCommits(List.of(commit));
            return Sets.union(
                    Set.copyOf(files.selectFiles(commit, paths)),
                    Set.copyOf(files.selectFiles(fetchRecordedMainline(), paths)));
        });
    }

    @Override
    public List<CommitFiles.LfsObject> listLfsObjects(String head) {
        // This file names a store that all forks share.
        if (readMainlineFile(List.of(".lfsconfig")).contains("url")) {
            return List.of();
        }
        return runTask(() -> {
            mirror.fetchCommits(List.of(head));
            return files.listLfsObjects(head, fetchRecordedMainline());
        });
    }

    @Override
    public boolean isMainlineInspected(boolean current) {
        if (!current && inspectedSinceStart) {
            return true;
        }
        Optional<String> earlierCommit = findRecordedMainline();
        Optional<String> tip = Optional.of(runTask(mirror::fetchMainline));
        boolean inspected = tip.equals(earlierCommit) || tip.equals(findRecordedMainline());
        if (inspected) {
            inspectedSinceStart = true;
        }
        return inspected;
    }

    @Override
    public boolean deleteBranch(String branch, String commit) {
        return runTask(() -> new BranchRemover(mirror).deleteBranch(branch, commit));
    }

    private GitChange fetchChange(GitChange change) throws GitException {
        mirror.fetchCommits(List.of(change.commit()));
        return change;
    }

    private Optional<String> findRecordedMainline() {
        return service.readState(
                        queue -> Optional.ofNullable(queue.getMainline().getCommit()))
                .join();
    }

    private String fetchRecordedMainline() {
        String commit = findRecordedMainline()
                .orElseThrow(() -> new CodeHostException("the leader has not cloned the repository yet"));
        return runTask(() -> {
            mirror.fetchCommits(List.of(commit));
            return commit;
        });
    }

    private List<String> loadPaths(List<Object> query, GitTask<List<String>> task) {
        return Caches.loadValue(pathsByQuery, query, () -> runTask(task));
    }

    private static <T> T runTask(GitTask<T> task) {
        try {
            return task.run();
        } catch (GitException e) {
            throw new CodeHostException(String.valueOf(e.getMessage()));
        }
    }
}
