package io.mergeq.coordinator.landing;

import com.google.common.base.Strings;
import io.mergeq.config.ConfigException;
import io.mergeq.core.RulesVersion;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.ledger.Build;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.core.ledger.CancelReason;
import io.mergeq.core.mainline.LandingIntent;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.FailureReason;
import io.mergeq.core.queue.Submission;
import io.mergeq.git.ApplyResult;
import io.mergeq.git.ChangeApplier;
import io.mergeq.git.GitException;
import io.mergeq.git.LegacyRestorer;
import io.mergeq.git.landing.OutdatedBuilds.BuildBase;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Creates the commits of an intent, and keeps out of it each change whose commit is not what its builds tested. */
record MemberSelector(LandingQueue queue, LandingRepository repository) {
    private static final int MAX_REBUILD_COUNT = 2;

    /** Returns a prefix of {@code changes}. If that is empty, it has failed a change or requested new builds of one. */
    List<LandingIntent.Member> selectMembers(String tip, List<Submission> changes, long commitTimeS)
            throws GitException {
        Set<ChangeId> overtakenIds = OvertakenChanges.findChanges(queue, changes);
        if (!overtakenIds.isEmpty() && canWidenTargets()) {
            overtakenIds.forEach(id -> queue.executeCommand(new MainlineCommand.WidenTargets(id, tip)));
            return List.of();
        }
        ApplyResult result = repository.createCommits(tip, changes, commitTimeS);
        int coveredCount = repository.countCoveredCommits(tip, result.commits(), changes);
        Map<ChangeId, String> graphErrors = readRulesVersion() >= RulesVersion.V3
                ? repository.findGraphErrors(tip, result.commits(), changes)
                : Map.of();
        ChangeId firstId = changes.get(0).spec().id();
        String graphError = graphErrors.get(firstId);
        if (graphError != null) {
            rejectChange(firstId, tip, FailureReason.INVALID_TARGET_GRAPH, graphError);
            return List.of();
        }
        int unchangedJobsCount = repository.countCommitsBeforeJobEdit(tip, result.commits());
        if (unchangedJobsCount == 0 && !result.commits().isEmpty()) {
            try {
                repository.validateJobs(result.commits().get(0));
            } catch (ConfigException e) {
                // A replica of release 0.3 cannot decode the newer reason.
                FailureReason reason = readRulesVersion() >= RulesVersion.V3
                        ? FailureReason.INVALID_JOB_FILE
                        : FailureReason.PUSH_REJECTED;
                rejectChange(firstId, tip, reason, String.valueOf(e.getMessage()));
                return List.of();
            }
        }
        if (coveredCount == 0 && !result.commits().isEmpty()) {
            Optional<Set<ChangeId>> outdatedIds =
                    repository.findOutdatedChanges(result.commits().get(0), changes.get(0), listBuilds(firstId));
            if (outdatedIds.filter(Set::isEmpty).isPresent()) {
                coveredCount = 1;
            } else if (outdatedIds.isPresent() && tryInvalidateBuilds(outdatedIds.get(), firstId, tip)) {
                return List.of();
            }
        }
        // An edit of the jobs lands alone, because the changes after it need the new jobs.
        int maxCount = Math.min(coveredCount, Math.max(1, unchangedJobsCount));
        List<LandingIntent.Member> members = IntStream.range(0, maxCount)
                .mapToObj(index -> new LandingIntent.Member(
                        changes.get(index).spec().id(), result.commits().get(index)))
                .takeWhile(member -> !graphErrors.containsKey(member.change()))
                // Failing an empty change would fail its stack children, so it lands as an empty commit if it has any.
                .takeWhile(member -> !result.emptyChanges().contains(member.change()) || hasChild(member.change()))
                .takeWhile(member -> !hasPassedWithRestoration(member.change()))
                .toList();
        if (members.isEmpty()) {
            handleUnlandableChange(firstId, tip, result);
        }
        return members;
    }

    /** Returns the builds that have change {@code id} in their tree, and can land their head. */
    private List<BuildBase> listBuilds(ChangeId id) {
        return queue.readState((view, submissions) -> Stream.ofNullable(view.findPendingChange(id))
                .flatMap(change -> Stream.concat(Stream.of(change), change.getDependents().stream())
                        .flatMap(head -> head.getBuilds().stream())
                        .filter(build -> build.getHead() == change || build.includesDependency(change)))
                .filter(build -> build.isEligibleForLanding() && isRunningOrConclusive(build))
                .map(build -> new BuildBase(
                        build.getHead().getSpec(),
                        Strings.nullToEmpty(build.getSpec().mainlineCommit())))
                .toList());
    }

    private static boolean isRunningOrConclusive(Build build) {
        BuildResult result = build.getRecord().result();
        return result == null || result.isConclusive();
    }

    /**
     * Discards the builds of {@code outdatedIds}, which keep their order. It refuses after {@link #MAX_REBUILD_COUNT} rebuilds of
     * {@code firstId}, because its new input may be edited during each of its builds.
     */
    private boolean tryInvalidateBuilds(Set<ChangeId> outdatedIds, ChangeId firstId, String tip) {
        if (readRulesVersion() < RulesVersion.V4
                || (outdatedIds.contains(firstId) && countInvalidatedPasses(firstId) >= MAX_REBUILD_COUNT)) {
            return false;
        }
        queue.executeCommands(outdatedIds.stream()
                .<MainlineCommand>map(id -> new MainlineCommand.InvalidateBuilds(id, tip))
                .toList());
        return true;
    }

    /** Counts the passes that started from one mainline commit as one. */
    private long countInvalidatedPasses(ChangeId id) {
        return queue.readState((view, submissions) -> Stream.ofNullable(view.findPendingChange(id))
                .flatMap(change -> change.getBuildRecords().stream())
                .filter(build ->
                        build.result() == BuildResult.PASSED && build.cancelReason() == CancelReason.INVALIDATED)
                .map(build -> build.spec().mainlineCommit())
                .distinct()
                .count());
    }

    /** Handles only the first change of {@code result}, because the problem of a later one may end with an earlier one. */
    private void handleUnlandableChange(ChangeId change, String tip, ApplyResult result) {
        if (result.commits().isEmpty()) {
            rejectChange(
                    change,
                    tip,
                    FailureReason.MERGE_CONFLICT,
                    Objects.requireNonNull(result.failure()).message());
        } else if (result.emptyChanges().contains(change)) {
            rejectChange(change, tip, FailureReason.EMPTY_DIFF, ApplyResult.EMPTY_DIFF_MESSAGE);
        } else if (canWidenTargets()) {
            queue.executeCommand(new MainlineCommand.WidenTargets(change, tip));
        } else {
            // Only a cluster with a node of release 0.2 gets here.
            rejectChange(
                    change,
                    tip,
                    FailureReason.MERGE_CONFLICT,
                    "it would land content that was not built; rebase it and submit it again");
        }
    }

    boolean editsJobs(String tip, Submission change) throws GitException {
        List<String> commits = repository
                .createCommits(tip, List.of(change), ChangeApplier.TRIAL_TIME_S)
                .commits();
        return !commits.isEmpty() && repository.countCommitsBeforeJobEdit(tip, commits) == 0;
    }

    void rejectChange(ChangeId change, String tip, FailureReason reason, String message) {
        queue.executeCommand(new MainlineCommand.RejectChange(change, tip, reason, message));
    }

    private boolean canWidenTargets() {
        return readRulesVersion() >= RulesVersion.V2;
    }

    private int readRulesVersion() {
        return queue.readState((view, submissions) -> view.getRulesVersion());
    }

    private boolean hasChild(ChangeId parent) {
        return queue.readState((view, submissions) -> view.getPendingAndHeldChanges().stream()
                .anyMatch(change -> parent.equals(change.getSpec().parent())));
    }

    /** Such a build had reverted commits in its tree for release 0.3 or 0.4, so it tested content that does not land. */
    private boolean hasPassedWithRestoration(ChangeId id) {
        return queue.readState((view, submissions) -> Stream.ofNullable(view.findPendingChange(id))
                .flatMap(change -> change.getConclusiveBuilds().stream())
                .filter(Build::isEligibleForLanding)
                .flatMap(build -> Stream.ofNullable(build.getRecord().completion()))
                .anyMatch(completion -> completion.report().message().equals(LegacyRestorer.RESTORATION_MESSAGE)));
    }
}
