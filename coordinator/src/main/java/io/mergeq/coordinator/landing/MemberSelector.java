package io.mergeq.coordinator.landing;

import io.mergeq.config.ConfigException;
import io.mergeq.core.RulesVersion;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.ledger.Build;
import io.mergeq.core.mainline.LandingIntent;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.FailureReason;
import io.mergeq.core.queue.Submission;
import io.mergeq.git.ApplyResult;
import io.mergeq.git.ChangeApplier;
import io.mergeq.git.GitException;
import io.mergeq.git.LegacyRestorer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Creates the commits of an intent, and keeps out of it each change whose commit is not what its builds tested. */
record MemberSelector(LandingQueue queue, LandingRepository repository) {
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
