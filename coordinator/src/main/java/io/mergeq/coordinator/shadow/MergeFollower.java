package io.mergeq.coordinator.shadow;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.config.ConfigException;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.landing.LandingCheck;
import io.mergeq.coordinator.pullrequests.RepositoryComparison;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.MainlineBreakage;
import io.mergeq.core.model.Submission;
import io.mergeq.git.GitException;
import io.mergeq.git.Mirror;
import io.mergeq.git.landing.JobFile;
import io.mergeq.git.landing.JobTargets;
import io.mergeq.git.submission.MainlineMerge;
import io.mergeq.git.targets.TargetAnalyzer;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one change in the queue for each merge on the host, and says where the queue's mainline moves next. Each step starts from
 * replicated state, so it may stop anywhere. Not thread-safe.
 *
 * <p>That mainline can only take the host's commits, in the host's order. It therefore passes a merge that does not land as a direct
 * push. Until then, the later merges that share a target with it are withdrawn, because their builds would lack its diff.
 */
public final class MergeFollower implements LandingCheck {
    /** In place of a sequence number, it marks a merge whose dependents must wait outside the queue. */
    private static final long BLOCKED = Long.MAX_VALUE;

    private final Mirror mirror;
    private final JobFile jobFile;
    private final ShadowQueue queue;
    private final MergeHistory history;
    private final RepositoryComparison comparison;
    private boolean isRepositoryVerified;

    /** The only change that may land. */
    private @Nullable ChangeId nextChange;

    /** The commits of the queue's mainline since the latest landing, which may have been a fix. */
    private final Set<String> commitsSinceLanding = new HashSet<>();

    public MergeFollower(
            CoordinatorConfig config, CodeHost host, QueueService service, Mirror mirror, TargetAnalyzer analyzer) {
        Duration pollInterval = config.repository()
                .flatMap(RepositoryConfig::codeHost)
                .orElseThrow()
                .pollInterval();
        this.mirror = mirror;
        this.comparison = new RepositoryComparison(config.repository().orElseThrow(), host);
        this.jobFile = new JobFile(mirror.getGit(), new JobTargets(analyzer), /* ci= */ Optional.empty());
        this.queue = new ShadowQueue(service, analyzer, config.limits().maxTargetsPerChange());
        this.history = new MergeHistory(mirror, host, pollInterval, InstantSource.system());
    }

    /** Submits and withdraws changes, and returns the commit at which the queue's mainline should be. */
    public String followHost() throws GitException {
        nextChange = null;
        verifyRepository();
        ShadowQueue.State state = queue.readState();
        String mainlineCommit = state.mainlineCommit();
        Optional<List<MainlineMerge>> merges =
                mainlineCommit == null ? Optional.empty() : history.listMerges(mainlineCommit);
        withdrawObsoleteChanges(state, merges.orElse(List.of()));
        if (mainlineCommit == null || merges.isEmpty()) {
            return mirror.fetchMainline();
        }
        if (!commitsSinceLanding.contains(mainlineCommit)) {
            commitsSinceLanding.clear();
            commitsSinceLanding.add(mainlineCommit);
        }
        if (merges.get().isEmpty() || !synchronizeChanges(state, merges.get())) {
            return mainlineCommit;
        }
        MainlineMerge first = merges.get().get(0);
        Attempt attempt = Lists.reverse(queue.listAttempts(state, first)).get(0);
        if (!attempt.isPending()) {
            commitsSinceLanding.add(first.commit());
            return first.commit();
        }
        if ((attempt.failsOnBrokenMainline() && isStillBroken(state.breakage())) || hasInvalidJobs(mainlineCommit)) {
            queue.cancelAttempt(attempt, Attempt.BREAKAGE_ACTOR);
        }
        nextChange = attempt.getSpec().id();
        return mainlineCommit;
    }

    @Override
    public Set<ChangeId> findBlockedChanges(List<Submission> changes) {
        return changes.stream()
                .map(change -> change.spec().id())
                .filter(id -> !id.equals(nextChange))
                .collect(Collectors.toSet());
    }

    /** With another repository's pull requests, every merge would count as a direct push. */
    private void verifyRepository() throws GitException {
        try {
            Optional<String> difference = isRepositoryVerified ? Optional.empty() : comparison.findDifference(mirror);
            if (difference.isPresent()) {
                throw new GitException("repository.code_host names another repository than repository.url: "
                        + difference.get() + "; run mergeq connect with the cluster's --web-url");
            }
            isRepositoryVerified = true;
        } catch (CodeHostException e) {
            throw new GitException("the code host's repository cannot be read: " + e.getMessage());
        }
    }

    private boolean isStillBroken(@Nullable MainlineBreakage breakage) {
        return breakage != null && commitsSinceLanding.contains(breakage.commit());
    }

    /** Nothing lands on such a commit. */
    private boolean hasInvalidJobs(String commit) throws GitException {
        try {
            jobFile.readDeclaredJobs(commit);
            return false;
        } catch (ConfigException e) {
            return true;
        }
    }

    /** Cancels the changes that a force-push removed, or that were submitted before shadow mode began. */
    private void withdrawObsoleteChanges(ShadowQueue.State state, List<MainlineMerge> merges) {
        Set<String> commits = merges.stream().map(MainlineMerge::commit).collect(Collectors.toSet());
        state.pendingAttempts().values().stream()
                .filter(attempt -> MainlineMerge.fromSubmission(attempt.submission())
                        .filter(merge -> commits.contains(merge.commit()))
                        .isEmpty())
                .forEach(attempt -> queue.cancelAttempt(attempt, Attempt.WITHDRAWAL_ACTOR));
    }

    /**
     * Makes the changes that share a target follow the order of {@code merges}, which a hold or an urgency can reverse. Returns
     * whether {@code state} already agreed with it.
     */
    private boolean synchronizeChanges(ShadowQueue.State state, List<MainlineMerge> merges) throws GitException {
        TargetMaximums sequences = new TargetMaximums();
        List<Submission> earlierChanges = new ArrayList<>();
        boolean agreed = true;
        for (MainlineMerge merge : merges) {
            List<Attempt> attempts = queue.listAttempts(state, merge);
            Attempt attempt = Iterables.getLast(attempts, null);
            if (attempt == null || needsNewAttempt(merge, attempt, sequences.getMaximum(attempt.getSpec()))) {
                if (attempt != null && attempt.isPending()) {
                    queue.cancelAttempt(attempt, Attempt.WITHDRAWAL_ACTOR);
                }
                attempt = queue.submitAttempt(merge, attempts.size() + 1, earlierChanges)
                        .orElse(null);
                if (attempt == null) {
                    return false;
                }
                agreed = false;
            }
            boolean blocked = sequences.getMaximum(attempt.getSpec()) == BLOCKED;
            if (attempt.isPending() && history.isAmbiguous(merge)) {
                queue.cancelAttempt(attempt, Attempt.AMBIGUITY_ACTOR);
                return false;
            }
            if (blocked && attempt.isPending() && !attempt.heldForBreakage()) {
                queue.cancelAttempt(attempt, Attempt.WITHDRAWAL_ACTOR);
                agreed = false;
            }
            sequences.recordValue(attempt.getSpec(), blocked || !attempt.isPending() ? BLOCKED : attempt.sequence());
            earlierChanges.add(attempt.submission());
        }
        return agreed;
    }

    /**
     * A failure behind a blocking merge proves nothing. It is replaced by a withdrawn attempt, which a new leader can tell from a valid failure.
     *
     * @param dependencySequence the largest sequence number of the earlier merges that share a target with {@code attempt}
     */
    private static boolean needsNewAttempt(MainlineMerge merge, Attempt attempt, long dependencySequence) {
        if (!merge.matchesSubmission(attempt.submission())) {
            return true;
        }
        if (dependencySequence == BLOCKED) {
            return attempt.hasFailed();
        }
        return (attempt.isPending() || attempt.hasFailed())
                ? attempt.sequence() < dependencySequence || attempt.urgent()
                : !attempt.isSkipped();
    }
}
