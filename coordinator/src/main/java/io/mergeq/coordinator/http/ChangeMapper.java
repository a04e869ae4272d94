package io.mergeq.coordinator.http;

import com.google.common.collect.Lists;
import io.mergeq.api.BuildDetail;
import io.mergeq.api.ChangeDetail;
import io.mergeq.api.ChangeState;
import io.mergeq.api.ChangeSummary;
import io.mergeq.api.VerdictDetail;
import io.mergeq.coordinator.storage.FinalChangeSummary;
import io.mergeq.core.PendingChange;
import io.mergeq.core.ledger.BuildCompletion;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.ledger.BuildRecord;
import io.mergeq.core.ledger.BuildSpec;
import io.mergeq.core.ledger.BuildState;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeOutcome;
import io.mergeq.core.queue.ChangeSpec;
import io.mergeq.core.queue.SequenceIndex;
import io.mergeq.core.queue.Verdict;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Converts the state machine's changes to response bodies. None of its inputs can reach a payload. */
final class ChangeMapper {
    private ChangeMapper() {}

    static ChangeSummary toSummary(PendingChange change) {
        ChangeSpec spec = change.getSpec();
        return new ChangeSummary(
                spec.id().value(),
                ChangeState.PENDING,
                change.getHoldReason(),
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

    static ChangeSummary toSummary(FinalChangeSummary change) {
        return new ChangeSummary(
                change.id().value(),
                ChangeState.of(change.state()),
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

    static ChangeDetail toDetail(PendingChange change, SequenceIndex index) {
        ChangeSpec spec = change.getSpec();
        return new ChangeDetail(
                spec.id().value(),
                ChangeState.PENDING,
                change.getHoldReason(),
                change.getSequence(),
                change.isUrgent(),
                spec.author(),
                spec.title(),
                spec.targets(),
                spec.linesChanged(),
                formatId(spec.parent()),
                null,
                change.getAcceptedAtMs(),
                null,
                change.getDependencies().stream()
                        .map(dependency -> dependency.getId().value())
                        .toList(),
                change.getBuildRecords().stream()
                        .map(build -> toBuildDetail(build, build.state(), index))
                        .toList(),
                null);
    }

    /**
     * The history stores the builds as they were at the verdict. One that was cancelling then has finished, with a
     * result that is not stored, unless it is in {@code chargedBuilds}.
     */
    static ChangeDetail toDetail(ChangeOutcome outcome, Set<BuildId> chargedBuilds, SequenceIndex index) {
        ChangeSpec spec = outcome.spec();
        return new ChangeDetail(
                spec.id().value(),
                ChangeState.of(outcome.verdict().state()),
                null,
                outcome.sequence(),
                false,
                spec.author(),
                spec.title(),
                spec.targets(),
                spec.linesChanged(),
                formatId(spec.parent()),
                null,
                outcome.acceptedAtMs(),
                outcome.resolvedAtMs(),
                List.of(),
                outcome.builds().stream()
                        .map(build -> toBuildDetail(
                                build,
                                chargedBuilds.contains(build.spec().id()) ? build.state() : BuildState.FINISHED,
                                index))
                        .toList(),
                toVerdictDetail(outcome.verdict()));
    }

    private static BuildDetail toBuildDetail(BuildRecord build, BuildState state, SequenceIndex index) {
        BuildSpec spec = build.spec();
        BuildCompletion completion = build.completion();
        return new BuildDetail(
                spec.id().toString(),
                spec.kind(),
                state,
                spec.assumesLanded().listIds(index).stream()
                        .map(ChangeId::value)
                        .toList(),
                spec.assumesNotLanded().listIds(index).stream()
                        .map(ChangeId::value)
                        .toList(),
                spec.workerName(),
                spec.fundedAtMs(),
                completion == null ? null : completion.finishedAtMs(),
                build.result(),
                build.failedTargets(),
                build.cancelReason());
    }

    private static VerdictDetail toVerdictDetail(Verdict verdict) {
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
                    failed.reason(),
                    failed.target(),
                    formatId(failed.conflictsWith()),
                    failed.conflictCandidates().isEmpty()
                            ? null
                            : Lists.transform(failed.conflictCandidates(), ChangeId::value),
                    null);
        }
        String actor = ((Verdict.Cancelled) verdict).actor();
        ChangeId successor = ((Verdict.Cancelled) verdict).supersededBy();
        String message = successor == null ? "requested by " + actor : "superseded by " + successor;
        return new VerdictDetail(message, null, null, null, null, null, null, null, actor);
    }

    private static @Nullable String formatId(@Nullable Object id) {
        return id == null ? null : id.toString();
    }
}
