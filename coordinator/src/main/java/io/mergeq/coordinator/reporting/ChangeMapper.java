package io.mergeq.coordinator.reporting;

import static io.mergeq.api.mapping.StatusMapper.convertEnum;
import static io.mergeq.api.mapping.StatusMapper.convertNullableEnum;

import com.google.common.base.Strings;
import io.mergeq.api.BranchDetail;
import io.mergeq.api.BuildDetail;
import io.mergeq.api.ChangeDetail;
import io.mergeq.api.ChangeState;
import io.mergeq.api.ChangeSummary;
import io.mergeq.api.Hold;
import io.mergeq.api.JobDetail;
import io.mergeq.api.VerdictDetail;
import io.mergeq.coordinator.storage.FinalChangeSummary;
import io.mergeq.core.ledger.BuildCompletion;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.ledger.BuildRecord;
import io.mergeq.core.ledger.BuildSpec;
import io.mergeq.core.ledger.BuildState;
import io.mergeq.core.ledger.JobStatus;
import io.mergeq.core.mainline.HoldReason;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeOutcome;
import io.mergeq.core.queue.ChangeSpec;
import io.mergeq.core.queue.FinalChange;
import io.mergeq.core.queue.PendingChange;
import io.mergeq.core.queue.SequenceIndex;
import io.mergeq.core.queue.Submission;
import io.mergeq.core.queue.SubmissionView;
import io.mergeq.core.queue.Verdict;
import io.mergeq.git.PullRequestOrigin;
import io.mergeq.git.submission.AcceptedBranch;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Converts changes to response bodies, whose lists of other changes have at most {@code maxListLength} elements. */
public record ChangeMapper(int maxListLength) {
    public static final ChangeMapper COMPLETE = new ChangeMapper(Integer.MAX_VALUE);

    public static ChangeSummary toSummary(PendingChange change) {
        ChangeSpec spec = change.getSpec();
        return new ChangeSummary(
                spec.id().value(),
                ChangeState.PENDING,
                // Clients of release 0.4 refuse a response with an unknown value. The explanation of the wait names
                // this hold.
                change.getHoldReason() == HoldReason.CONTAINED
                        ? null
                        : convertNullableEnum(change.getHoldReason(), Hold.class),
                change.getSequence(),
                change.isUrgent(),
                spec.author(),
                spec.title(),
                change.getAcceptedAtMs(),
                null,
                spec.targets().size(),
                change.countDependencies(),
                change.getRunningBuilds().size());
    }

    public static ChangeSummary toSummary(FinalChangeSummary change) {
        return new ChangeSummary(
                change.id().value(),
                convertEnum(change.state(), ChangeState.class),
                null,
                change.sequence(),
                false,
                change.author(),
                change.title(),
                change.acceptedAtMs(),
                change.resolvedAtMs(),
                change.targetCount(),
                0,
                0);
    }

    ChangeDetail toDetail(PendingChange change, SequenceIndex index, SubmissionView submissions) {
        Submission submission = Objects.requireNonNull(submissions.findSubmission(change.getId()));
        List<BuildDetail> builds = change.getBuildRecords().stream()
                .map(build -> toBuildDetail(build, build.state(), index))
                .toList();
        return toDetail(
                toSummary(change),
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
    ChangeDetail toDetail(FinalChange change, Set<BuildId> chargedBuilds, SequenceIndex index) {
        ChangeOutcome outcome = change.outcome();
        List<BuildDetail> builds = outcome.builds().stream()
                .map(build -> toBuildDetail(
                        build, chargedBuilds.contains(build.spec().id()) ? build.state() : BuildState.FINISHED, index))
                .toList();
        ChangeSummary summary = toSummary(FinalChangeSummary.fromOutcome(outcome, FinalChangeSummary.UNKNOWN_INDEX));
        return toDetail(
                summary, outcome.spec(), change.toSubmission(), List.of(), builds, toVerdictDetail(outcome.verdict()));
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
                summary.state(),
                summary.holdReason(),
                summary.sequence(),
                summary.urgent(),
                spec.author(),
                submission.submitter(),
                spec.title(),
                spec.targets(),
                spec.linesChanged(),
                formatId(spec.parent()),
                findBranch(submission),
                summary.acceptedAtMs(),
                summary.resolvedAtMs(),
                summary.dependencyCount(),
                dependencies,
                builds,
                verdict);
    }

    private BuildDetail toBuildDetail(BuildRecord build, BuildState state, SequenceIndex index) {
        BuildSpec spec = build.spec();
        BuildCompletion completion = build.completion();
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
                build.hintedChanges().isEmpty() ? null : formatIds(build.hintedChanges()),
                convertNullableEnum(build.cancelReason(), BuildDetail.Cancellation.class),
                build.jobs().isEmpty()
                        ? null
                        : build.jobs().stream()
                                .map(job -> toJobDetail(job, state))
                                .toList());
    }

    private static JobDetail toJobDetail(JobStatus job, BuildState buildState) {
        JobDetail.State state = job.isWaiting() ? JobDetail.State.WAITING : JobDetail.State.RUNNING;
        if (job.result() != null) {
            state = convertEnum(job.result(), JobDetail.State.class);
        } else if (buildState != BuildState.RUNNING) {
            state = JobDetail.State.CANCELLED;
        }
        return new JobDetail(job.name(), state, formatId(job.run()), job.workerName(), job.url());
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
                    null);
        }
        String actor = ((Verdict.Cancelled) verdict).actor();
        ChangeId successor = ((Verdict.Cancelled) verdict).supersededBy();
        String message = successor == null ? "requested by " + actor : "superseded by " + successor;
        return new VerdictDetail(message, null, null, null, null, null, null, null, actor);
    }

    private static List<String> formatIds(List<?> ids) {
        return ids.stream().map(Object::toString).toList();
    }

    private static @Nullable String formatId(@Nullable Object id) {
        return id == null ? null : id.toString();
    }
}
