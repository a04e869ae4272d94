package io.mergeq.coordinator.reporting;

import com.google.common.collect.Iterators;
import io.mergeq.api.ChangeDetail;
import io.mergeq.api.ChangeExplanation;
import io.mergeq.api.ChangeExplanation.WaitReason;
import io.mergeq.api.VerdictDetail;
import io.mergeq.coordinator.BuildRequestLimit;
import io.mergeq.coordinator.QueueService;
import io.mergeq.core.PendingChange;
import io.mergeq.core.QueueView;
import io.mergeq.core.ledger.BuildRequest;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.planner.Planner;
import io.mergeq.planner.estimate.DependencySnapshot;
import io.mergeq.planner.estimate.LandEstimate;
import io.mergeq.planner.estimate.LandEstimator;
import java.time.Clock;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Explains changes. The planner's thread only copies a bounded snapshot; the calling thread computes the estimate. */
public final class ChangeExplainer {
    private final QueueService service;
    private final RecentOutcomes outcomes;
    private final Function<ChangeId, ChangeDetail> changeReader;
    private final Clock clock;

    /** The state of an undecided change. A held one has no {@code snapshot}. */
    private record PendingState(
            long timeMs, WaitStatus status, @Nullable DependencySnapshot snapshot) {}

    public ChangeExplainer(
            QueueService service, RecentOutcomes outcomes, Function<ChangeId, ChangeDetail> changeReader, Clock clock) {
        this.service = service;
        this.outcomes = outcomes;
        this.changeReader = changeReader;
        this.clock = clock;
    }

    /** Returns the explanation of the change {@code id}, or throws what {@code changeReader} throws. */
    public ChangeExplanation explainChange(ChangeId id) {
        ChangeDetail change = changeReader.apply(id);
        if (change.state().isFinal()) {
            return explainVerdict(change);
        }
        return service.readPlanner((queue, planner) -> Optional.ofNullable(queue.findUndecidedChange(id))
                        .map(pending -> captureState(queue, planner, pending)))
                .join()
                .map(state -> explainWait(change, state))
                .orElseGet(() -> explainVerdict(changeReader.apply(id)));
    }

    private static PendingState captureState(QueueView queue, Planner planner, PendingChange change) {
        return new PendingState(
                queue.getTimeMs(),
                WaitStatus.of(queue, change),
                change.getHoldReason() == null ? DependencySnapshot.captureChange(queue, planner, change) : null);
    }

    private ChangeExplanation explainWait(ChangeDetail change, PendingState state) {
        // The queue's time advances only with commands.
        long nowMs = Math.max(state.timeMs(), clock.millis());
        WaitStatus status =
                state.status().reason() == WaitReason.BUILDING && hasOnlyOversizedBuilds(new ChangeId(change.id()))
                        ? WaitStatus.OVERSIZED_BUILDS
                        : state.status();
        DependencySnapshot snapshot = state.snapshot();
        if (snapshot == null) {
            return new ChangeExplanation(
                    change, nowMs, status.reason(), status.summary(), null, null, null, List.of(), List.of());
        }
        LandEstimate estimate = status.isPredictable()
                ? LandEstimator.estimateLandTime(snapshot, outcomes.getTimingModel(), nowMs)
                : null;
        ExplanationGraph graph = new ExplanationGraph(snapshot, estimate);
        return new ChangeExplanation(
                change,
                nowMs,
                status.reason(),
                status.summary(),
                snapshot.getHead().isLikelyToLand()
                        ? null
                        : "It will probably fail: " + describeEvidence(change, snapshot) + ".",
                snapshot.getHead().landProbability(),
                estimate == null
                        ? null
                        : new ChangeExplanation.Estimate(
                                estimate.medianAtMs(), estimate.p10AtMs(), estimate.p90AtMs(), snapshot.truncated()),
                graph.listBlockers(),
                graph.listNodes());
    }

    private boolean hasOnlyOversizedBuilds(ChangeId id) {
        return service.readSubmissions(view -> {
                    Iterator<BuildRequest> requests =
                            view.streamBuildRequests(id).iterator();
                    return requests.hasNext()
                            && Iterators.all(
                                    requests,
                                    request -> BuildRequestLimit.reduceRequest(request)
                                            .isEmpty());
                })
                .join();
    }

    private static String describeEvidence(ChangeDetail change, DependencySnapshot snapshot) {
        if (snapshot.nodes().stream()
                .anyMatch(node -> node.spec().id().value().equals(change.parent()) && !node.isLikelyToLand())) {
            return "its parent " + change.parent() + " is unlikely to land";
        }
        return change.builds().stream()
                .filter(build -> build.result() == BuildResult.FAILED)
                .reduce((earlier, later) -> later)
                .map(build -> "build " + build.id() + " failed"
                        + (build.failedTargets().isEmpty()
                                ? ""
                                : " on " + build.failedTargets().get(0)))
                .orElse("none of its own builds has failed, but other builds and recent outcomes indicate a failure");
    }

    private ChangeExplanation explainVerdict(ChangeDetail change) {
        VerdictDetail verdict = Objects.requireNonNull(change.verdict());
        String prefix = switch (change.state()) {
            case LANDED -> "Landed: ";
            case FAILED -> "Failed: ";
            default -> "Cancelled: ";
        };
        return new ChangeExplanation(
                change,
                clock.millis(),
                null,
                prefix + verdict.describeOutcome(),
                null,
                null,
                null,
                List.of(),
                List.of());
    }
}
