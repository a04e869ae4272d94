package io.mergeq.coordinator.reporting;

import static io.mergeq.api.mapping.StatusMapper.convertEnum;
import static io.mergeq.api.mapping.StatusMapper.convertNullableEnum;

import com.google.common.base.Strings;
import io.mergeq.api.BranchDetail;
import io.mergeq.api.BuildDetail;
import io.mergeq.api.ChangeDetail;
import io.mergeq.api.ChangePriority;
import io.mergeq.api.ChangeState;
import io.mergeq.api.ChangeSummary;
import io.mergeq.api.FailedTestDetail;
import io.mergeq.api.Hold;
import io.mergeq.api.JobDetail;
import io.mergeq.api.NextStep;
import io.mergeq.api.VerdictDetail;
import io.mergeq.api.mapping.PassMapper;
import io.mergeq.coordinator.storage.FinalChangeSummary;
import io.mergeq.core.model.BuildCompletion;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.JobStatus;
import io.mergeq.core.model.Priority;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.SequenceIndex;
import io.mergeq.core.model.Submission;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.RollbackState;
import io.mergeq.core.state.Run;
import io.mergeq.core.state.SubmissionView;
import io.mergeq.git.PullRequestOrigin;
import io.mergeq.git.submission.AcceptedBranch;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Converts changes to response bodies, whose lists of other changes have at most {@code maxListLength} elements. */
public record ChangeMapper(int maxListLength) {
    public static final ChangeMapper COMPLETE = new ChangeMapper(Integer.MAX_VALUE);

    public static ChangeSummary toSummary(PendingChange change, QueueName queue) {
        ChangeSpec spec = change.getSpec();
        return new ChangeSummary(
                spec.id().value(),
                queue.value(),
                ChangeState.PENDING,
                isHeld(change) ? true : null,
                findHold(change),
                change.getSequence(),
                change.isUrgent(),
                findPriority(spec),
                spec.author(),
                spec.title(),
                change.getAcceptedAtMs(),
                findQualifiedAtMs(change.getAcceptedAtMs(), spec.admissionDelayMs()),
                null,
                spec.targets().size(),
                change.countDependencies(),
                change.listRunningBuildsAndGroups().size());
    }

    public static ChangeSummary toSummary(FinalChangeSummary change) {
        return new ChangeSummary(
                change.id().value(),
                change.queue().value(),
                convertEnum(change.state(), ChangeState.class),
                null,
                null,
                change.sequence(),
                false,
                null,
                change.author(),
                change.title(),
                change.acceptedAtMs(),
                findQualifiedAtMs(change.acceptedAtMs(), change.admissionDelayMs()),
                change.resolvedAtMs(),
                change.targetCount(),
                0,
                0);
    }

    ChangeDetail toDetail(PendingChange change, QueueView queue, SubmissionView submissions) {
        Submission submission = Objects.requireNonNull(submissions.findSubmission(change.getId()));
        Map<BuildId, String> urlsByRun = new HashMap<>();
        change.listRunningBuildsAndGroups().stream()
                .flatMap(build -> build.getRuns().stream())
                .map(Run::getRecord)
                .filter(run -> !run.spec().hasSession())
                .forEach(run -> urlsByRun.put(run.spec().id(), run.url()));
        List<BuildDetail> builds = change.getBuildRecords().stream()
                .map(build -> toBuildDetail(build, build.state(), queue, urlsByRun))
                .toList();
        return toDetail(
                toSummary(change, queue.getName()),
                change.getSpec(),
                submission,
                formatIds(change.listNearestDependencies(maxListLength)),
                builds,
                null);
    }

    /**
     * The history stores the builds as they were at the verdict. One that was cancelling then has finished, with a
     * result that is not stored, unless it is in {@code chargedBuilds}.
     */
    ChangeDetail toDetail(
            FinalChange change, Set<BuildId> chargedBuilds, RollbackState rollbacks, SequenceIndex index) {
        ChangeOutcome outcome = change.outcome();
        List<BuildDetail> builds = outcome.builds().stream()
                .map(build -> toBuildDetail(
                        build,
                        chargedBuilds.contains(build.spec().id()) ? build.state() : BuildState.FINISHED,
                        index,
                        Map.of()))
                .toList();
        ChangeSummary summary = toSummary(FinalChangeSummary.fromChange(change));
        return toDetail(
                summary, outcome.spec(), change.toSubmission(), List.of(), builds, toVerdictDetail(outcome, rollbacks));
    }

    private static VerdictDetail toVerdictDetail(ChangeOutcome outcome, RollbackState rollbacks) {
        Verdict verdict = outcome.verdict();
        VerdictDetail detail = toVerdictDetail(verdict);
        if (verdict instanceof Verdict.Landed landed && rollbacks.isLossAccepted(landed.mainlineIndex())) {
            return detail.withLoss(
                    "an operator has accepted the loss, so submit the branch again with a new id",
                    NextStep.Actor.AUTHOR.createStep("Queue it again, unless the mainline should stay without it."));
        } else if (verdict instanceof Verdict.Landed landed && rollbacks.isLossUnresolved(landed.mainlineIndex())) {
            return detail.withLoss(
                    "an operator must push it again or accept the loss, see 'mergeq status'",
                    NextStep.Actor.OPERATOR.createStep("It returns to the mainline with 'mergeq rollback --push'."));
        }
        return detail.withNextStep(VerdictSteps.getNextStep(outcome));
    }

    /** Returns {@code change} with the finished {@code builds} among its own, in funding order. */
    ChangeDetail addBuilds(ChangeDetail change, List<BuildRecord> builds, SequenceIndex index) {
        Map<String, BuildDetail> buildsById = new LinkedHashMap<>();
        change.builds().forEach(build -> buildsById.put(build.id(), build));
        builds.stream()
                .map(build -> toBuildDetail(build, BuildState.FINISHED, index, Map.of()))
                .forEach(build -> buildsById.put(build.id(), build));
        return change.withBuilds(buildsById.values().stream()
                .sorted(Comparator.comparingLong(BuildDetail::fundedAtMs))
                .toList());
    }

    /** Returns null for a simulated change, whose payload no response may reveal. */
    public static @Nullable BranchDetail findBranch(Submission submission) {
        if (!submission.payload().type().startsWith("git/")) {
            return null;
        }
        AcceptedBranch branch = AcceptedBranch.fromSubmission(submission);
        PullRequestOrigin pullRequest = branch.analysis().pullRequest();
        return new BranchDetail(
                branch.change().branch(),
                branch.change().commit(),
                branch.analysis().allTargetsReason(),
                pullRequest == null ? null : pullRequest.url(),
                pullRequest == null ? null : Strings.emptyToNull(pullRequest.author()));
    }

    private static ChangeDetail toDetail(
            ChangeSummary summary,
            ChangeSpec spec,
            Submission submission,
            List<String> dependencies,
            List<BuildDetail> builds,
            @Nullable VerdictDetail verdict) {
        return new ChangeDetail(
                summary.id(),
                summary.queue(),
                summary.state(),
                summary.holdReason(),
                summary.sequence(),
                summary.urgent(),
                findPriority(spec),
                spec.author(),
                submission.submitter(),
                spec.title(),
                spec.targets(),
                spec.linesChanged(),
                formatId(spec.parent()),
                findBranch(submission),
                summary.acceptedAtMs(),
                summary.qualifiedAtMs(),
                summary.resolvedAtMs(),
                summary.dependencyCount(),
                dependencies,
                builds,
                verdict,
                /* labelPending= */ null);
    }

    /** {@code urlsByRun} has the pages of the unfinished runs on the team's CI, which {@code build} lacks. */
    private BuildDetail toBuildDetail(
            BuildRecord build, BuildState state, SequenceIndex index, Map<BuildId, String> urlsByRun) {
        BuildSpec spec = build.spec();
        BuildCompletion completion = build.completion();
        List<FailedTestDetail> failedTests = build.listFailedTests().stream()
                .filter(test -> !test.name().isEmpty())
                .map(test -> new FailedTestDetail(
                        Strings.emptyToNull(test.target()), test.name(), Strings.emptyToNull(test.message())))
                .toList();
        return new BuildDetail(
                spec.id().toString(),
                convertEnum(spec.kind(), BuildDetail.Kind.class),
                convertEnum(state, BuildDetail.State.class),
                spec.assumesLanded().size(),
                formatIds(spec.assumesLanded().listFirstIds(index, maxListLength)),
                spec.assumesNotLanded().size(),
                formatIds(spec.assumesNotLanded().listFirstIds(index, maxListLength)),
                spec.workerName(),
                build.jobUrl(),
                spec.fundedAtMs(),
                completion == null ? null : completion.finishedAtMs(),
                convertNullableEnum(build.result(), BuildDetail.Result.class),
                build.failedTargets(),
                failedTests.isEmpty() ? null : failedTests,
                build.hintedChanges().isEmpty() ? null : formatIds(build.hintedChanges()),
                convertNullableEnum(build.cancelReason(), BuildDetail.Cancellation.class),
                build.jobs().isEmpty()
                        ? null
                        : build.jobs().stream()
                                .map(job -> toJobDetail(job, state, urlsByRun))
                                .toList(),
                spec.members().size() < 2 ? null : formatIds(spec.listMemberIds()),
                PassMapper.toReusedPasses(spec));
    }

    private static JobDetail toJobDetail(JobStatus job, BuildState buildState, Map<BuildId, String> urlsByRun) {
        JobDetail.State state = job.isWaiting() ? JobDetail.State.WAITING : JobDetail.State.RUNNING;
        if (job.result() != null) {
            state = convertEnum(job.result(), JobDetail.State.class);
        } else if (buildState != BuildState.RUNNING) {
            state = JobDetail.State.CANCELLED;
        }
        return new JobDetail(
                job.name(),
                state,
                formatId(job.run()),
                job.workerName(),
                job.isRunning() ? urlsByRun.get(job.run()) : job.url());
    }

    public static VerdictDetail toVerdictDetail(Verdict verdict) {
        if (verdict instanceof Verdict.Landed landed) {
            boolean hasBuild = !landed.build().equals(BuildId.UNKNOWN);
            return new VerdictDetail(
                    (hasBuild ? "build " + landed.build() + " passed" : "found on the mainline")
                            + (landed.commit() == null ? "" : ", commit " + landed.commit()),
                    hasBuild ? landed.build().toString() : null,
                    landed.mainlineIndex(),
                    landed.commit(),
                    null,
                    null,
                    null,
                    null,
                    null,
                    null,
                    null);
        } else if (verdict instanceof Verdict.Failed failed) {
            return new VerdictDetail(
                    failed.message(),
                    formatId(failed.build()),
                    null,
                    null,
                    convertEnum(failed.reason(), VerdictDetail.Reason.class),
                    failed.target(),
                    formatId(failed.conflictsWith()),
                    failed.conflictCandidates().isEmpty() ? null : formatIds(failed.conflictCandidates()),
                    null,
                    null,
                    null);
        }
        String actor = ((Verdict.Cancelled) verdict).actor();
        ChangeId successor = ((Verdict.Cancelled) verdict).supersededBy();
        String message = successor == null ? "requested by " + actor : "superseded by " + successor;
        return new VerdictDetail(message, null, null, null, null, null, null, null, actor, null, null);
    }

    /** A change that waits for its verification is being built like any other, so users do not see that as a hold. */
    static boolean isHeld(PendingChange change) {
        return change.isUnconfirmed() || !change.needsBuilds();
    }

    /** Clients of release 0.5 refuse a response with an unknown value, so only the explanation of the wait names a newer hold. */
    private static @Nullable Hold findHold(PendingChange change) {
        if (change.isUnconfirmed()) {
            return Hold.UNCONFIRMED;
        }
        HoldReason reason = change.getHoldReason();
        return reason == HoldReason.CONTAINED || reason == HoldReason.DEFERRED || reason == HoldReason.UNVERIFIED
                ? null
                : convertNullableEnum(reason, Hold.class);
    }

    private static @Nullable Long findQualifiedAtMs(long acceptedAtMs, long admissionDelayMs) {
        return admissionDelayMs == 0 ? null : acceptedAtMs - admissionDelayMs;
    }

    private static @Nullable ChangePriority findPriority(ChangeSpec spec) {
        return spec.priority() == Priority.LOW ? ChangePriority.LOW : null;
    }

    private static List<String> formatIds(List<?> ids) {
        return ids.stream().map(Object::toString).toList();
    }

    private static @Nullable String formatId(@Nullable Object id) {
        return id == null ? null : id.toString();
    }
}
