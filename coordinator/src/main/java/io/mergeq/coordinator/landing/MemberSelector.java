package io.mergeq.coordinator.landing;

import com.google.common.base.Strings;
import io.mergeq.config.ConfigException;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.Submission;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.VerdictRules;
import io.mergeq.git.ApplyResult;
import io.mergeq.git.ChangeApplier;
import io.mergeq.git.GitException;
import io.mergeq.git.MissingCommitException;
import io.mergeq.git.landing.JobFile;
import io.mergeq.git.landing.OutdatedBuilds.BuildBase;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Creates the commits of an intent, and keeps out of it each change whose commit is not what its builds tested. */
record MemberSelector(
        LandingQueue queue, LandingRepository repository, TargetWidening widening, MemberSeparator separator) {
    /** The message of a stored pass whose tree had the reverted commits that a leader of release 0.3 or 0.4 would have landed. */
    static final String RESTORATION_MESSAGE = "the tree includes reverted commits of the branch";

    private static final int MAX_REBUILD_COUNT = 2;

    /** The commits of {@code changes} on {@code tip}, and what the {@link LandingRepository} has found out about them. */
    private record Trial(
            String tip,
            List<Submission> changes,
            ApplyResult result,
            int coveredCount,
            Map<ChangeId, String> graphErrors,
            int unchangedJobsCount) {
        ChangeId getId(int index) {
            return changes.get(index).spec().id();
        }
    }

    /**
     * Returns the changes of a prefix of {@code units}. If that is empty, it has failed or separated a change, or requested new builds of
     * one.
     */
    List<LandingIntent.Member> selectMembers(String tip, List<LandingUnit> units, long commitTimeS)
            throws GitException {
        List<Submission> changes = LandingUnit.listChanges(units);
        Set<ChangeId> overtakenIds = OvertakenChanges.findChanges(queue, changes);
        if (!overtakenIds.isEmpty()) {
            overtakenIds.forEach(id -> queue.executeCommand(new MainlineCommand.WidenTargets(id, tip)));
            return List.of();
        }
        Map<ChangeId, BuildId> groups = LandingUnit.indexGroups(units);
        ApplyResult result = repository.createCommits(tip, changes, groups, commitTimeS);
        ApplyResult.Failure failure = result.failure();
        boolean startsWithGroup = units.get(0).group() != null;
        if (!startsWithGroup && result.commits().isEmpty() && failure != null && failure.isCommitMissing()) {
            throw new MissingCommitException(failure.message());
        }
        Trial trial = new Trial(
                tip,
                changes,
                result,
                repository.countCoveredCommits(tip, result.commits(), changes),
                repository.findGraphErrors(tip, result.commits(), changes),
                repository.countCommitsBeforeJobEdit(tip, result.commits()));
        int landableCount = startsWithGroup ? countAfterGroup(trial, units.get(0)) : countAfterSingleChange(trial);
        List<LandingIntent.Member> members = new ArrayList<>();
        for (LandingUnit unit : units) {
            if (members.size() + unit.changes().size() > landableCount) {
                break;
            }
            for (ChangeId id : unit.listChangeIds()) {
                members.add(new LandingIntent.Member(id, result.commits().get(members.size()), unit.group()));
            }
        }
        return members;
    }

    /** Returns how many leading changes can land. If the first, which has its own pass, cannot, it handles that change. */
    private int countAfterSingleChange(Trial trial) throws GitException {
        String tip = trial.tip;
        List<String> commits = trial.result.commits();
        ChangeId firstId = trial.getId(0);
        String graphError = trial.graphErrors.get(firstId);
        if (graphError != null) {
            rejectChange(firstId, tip, FailureReason.INVALID_TARGET_GRAPH, graphError);
            return 0;
        }
        if (trial.unchangedJobsCount == 0 && !commits.isEmpty()) {
            try {
                repository.validateJobs(commits.get(0));
            } catch (ConfigException e) {
                rejectChange(firstId, tip, FailureReason.INVALID_JOB_FILE, String.valueOf(e.getMessage()));
                return 0;
            }
        }
        int coveredCount = trial.coveredCount;
        if (coveredCount == 0 && !commits.isEmpty()) {
            Optional<Set<ChangeId>> outdatedIds =
                    repository.findOutdatedChanges(commits.get(0), trial.changes.get(0), listBuilds(firstId));
            if (outdatedIds.isPresent() && !voidPasses(firstId, tip)) {
                return 0;
            }
            if (outdatedIds.filter(Set::isEmpty).isPresent()) {
                coveredCount = 1;
            } else if (outdatedIds.isPresent() && tryInvalidateBuilds(outdatedIds.get(), firstId, tip)) {
                return 0;
            }
        }
        // An edit of the jobs lands alone, because the changes after it need the new jobs.
        int count = countLandableChanges(trial, Math.min(coveredCount, Math.max(1, trial.unchangedJobsCount)));
        if (count == 0) {
            handleUnlandableChange(firstId, tip, trial.result);
        }
        return count;
    }

    /** Voids the passes that may lack an edit of an input which change {@code id} gains. Returns whether that change can still land. */
    private boolean voidPasses(ChangeId id, String tip) {
        return queue.readState((view, submissions) -> view.getRulesVersion() < RulesVersion.V5)
                || (queue.executeCommand(new MainlineCommand.VoidPasses(id, tip))
                        && queue.readState((view, submissions) -> Stream.ofNullable(view.findPendingChange(id))
                                .anyMatch(change -> VerdictRules.findEligiblePass(change) != null)));
    }

    /** Like {@link #countAfterSingleChange}. A member's problem may lie in the other members, so none is failed. */
    private int countAfterGroup(Trial trial, LandingUnit group) throws GitException {
        int index = countLandableChanges(trial, Math.min(trial.coveredCount, trial.unchangedJobsCount));
        if (index >= group.changes().size()) {
            return index;
        }
        ChangeId id = trial.getId(index);
        String problem;
        if (index == trial.result.commits().size()) {
            problem = Objects.requireNonNull(trial.result.failure()).message();
        } else if (trial.graphErrors.containsKey(id)) {
            problem = trial.graphErrors.get(id);
        } else if (index == trial.unchangedJobsCount) {
            problem = "it edits " + JobFile.PATH;
        } else if (trial.result.emptyChanges().contains(id)) {
            problem = ApplyResult.EMPTY_DIFF_MESSAGE;
        } else if (repository
                .findOutdatedChanges(trial.result.commits().get(index), trial.changes.get(index), List.of())
                .isPresent()) {
            problem = "its targets gain inputs that the build may have lacked";
        } else {
            widening.widenTargets(id, trial.tip);
            return 0;
        }
        separator.separateChanges(List.of(id), "it could not land with build " + group.group() + ": " + problem);
        return 0;
    }

    private int countLandableChanges(Trial trial, int maxCount) {
        return (int) IntStream.range(0, maxCount)
                .mapToObj(trial::getId)
                .takeWhile(id -> !trial.graphErrors.containsKey(id))
                // Failing an empty change would fail its stack children, so it lands as an empty commit if it has any.
                .takeWhile(id -> !trial.result.emptyChanges().contains(id) || hasChild(id))
                .takeWhile(id -> !hasPassedWithRestoration(id))
                .count();
    }

    /** Returns the builds that have change {@code id} in their tree, and can land. A group is listed for each member that needs it. */
    private List<BuildBase> listBuilds(ChangeId id) {
        return queue.readState((view, submissions) -> Stream.ofNullable(view.findPendingChange(id))
                .flatMap(change -> Stream.concat(Stream.of(change), change.getDependents().stream())
                        .flatMap(member -> Stream.concat(member.getBuilds().stream(), member.getGroups().stream())
                                .filter(build ->
                                        build.getMembers().contains(change) || build.includesDependency(change))
                                .filter(build -> build.isEligibleForLanding() && isRunningOrConclusive(build))
                                .map(build -> new BuildBase(
                                        member.getSpec(),
                                        Strings.nullToEmpty(build.getSpec().mainlineCommit())))))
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
        if (outdatedIds.contains(firstId) && countInvalidatedPasses(firstId) >= MAX_REBUILD_COUNT) {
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
        } else {
            widening.widenTargets(change, tip);
        }
    }

    boolean editsJobs(String tip, Submission change) throws GitException {
        List<String> commits = repository
                .createCommits(tip, List.of(change), Map.of(), ChangeApplier.TRIAL_TIME_S)
                .commits();
        return !commits.isEmpty() && repository.countCommitsBeforeJobEdit(tip, commits) == 0;
    }

    void rejectChange(ChangeId change, String tip, FailureReason reason, String message) {
        queue.executeCommand(new MainlineCommand.RejectChange(change, tip, reason, message));
    }

    private boolean hasChild(ChangeId parent) {
        return queue.readState((view, submissions) -> view.getPendingAndHeldChanges().stream()
                .anyMatch(change -> parent.equals(change.getSpec().parent())));
    }

    /** Such a build tested content that does not land. */
    private boolean hasPassedWithRestoration(ChangeId id) {
        return queue.readState((view, submissions) -> Stream.ofNullable(view.findPendingChange(id))
                .flatMap(change -> change.getConclusiveBuilds().stream())
                .filter(Build::isEligibleForLanding)
                .flatMap(build -> Stream.ofNullable(build.getRecord().completion()))
                .anyMatch(completion -> completion.report().message().equals(RESTORATION_MESSAGE)));
    }
}
