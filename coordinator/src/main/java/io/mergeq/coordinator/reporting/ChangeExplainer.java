package io.mergeq.coordinator.reporting;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import io.mergeq.api.ChangeDetail;
import io.mergeq.api.ChangeExplanation;
import io.mergeq.api.ChangeExplanation.WaitReason;
import io.mergeq.api.VerdictDetail;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.health.ClusterHealth;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.SubmissionView;
import io.mergeq.planner.Planner;
import io.mergeq.planner.estimate.DependencySnapshot;
import io.mergeq.planner.estimate.LandEstimator;
import java.time.Clock;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Explains changes from the read copy of the queue. The changes of one call share one snapshot and one simulation, and the
 * planner's thread supplies only probabilities. It is thread-safe.
 */
public final class ChangeExplainer {
    /** A busy planner costs an explanation only its forecast. */
    private static final long PLANNER_TIMEOUT_MS = 1_000;

    /** The latest ones tend to resolve last. */
    private static final int MAX_ESTIMATED_FORMER_DEPENDENCIES = 8;

    private final QueueService service;
    private final RecentOutcomes outcomes;
    private final ChangeReader changes;
    private final Clock clock;
    private final WaitClassifier waits;

    /** An undecided change. Its hold ends with the verdicts of {@code formerDependencies}. */
    private record Subject(
            ChangeDetail change,
            WaitStatus status,
            List<String> stackedChanges,
            List<ChangeId> formerDependencies,
            PauseWaits pauses,
            boolean isInOutage,
            @Nullable FailureEvidence evidence) {}

    private record Capture(Map<ChangeId, Subject> subjects, DependencySnapshot snapshot, long timeMs) {}

    public ChangeExplainer(QueueService service, ClusterHealth health, RecentOutcomes outcomes, Clock clock) {
        this.service = service;
        this.outcomes = outcomes;
        this.changes = ChangeReader.ofReadCopy(service, new ChangeMapper(ChangeExplanation.MAX_LIST_LENGTH));
        this.clock = clock;
        this.waits = new WaitClassifier(health, clock);
    }

    /** Returns the explanations of those of {@code ids} that exist on this coordinator. It blocks. */
    public Map<ChangeId, ChangeExplanation> explainChanges(Set<ChangeId> ids) {
        Capture capture = service.readCopy((queue, submissions) -> captureChanges(queue, submissions, ids))
                .join();
        // The queue's time advances only with commands.
        long nowMs = Math.max(capture.timeMs(), clock.millis());
        Optional<Forecast> forecast = readLandProbabilities(capture.snapshot())
                .map(probabilities ->
                        new Forecast(capture.snapshot(), probabilities, outcomes.getTimingModel(), nowMs));
        Map<ChangeId, ChangeExplanation> explanations = new HashMap<>();
        capture.subjects().forEach((id, subject) -> explanations.put(id, explainWait(id, subject, forecast, nowMs)));
        for (ChangeId id : Sets.difference(ids, capture.subjects().keySet())) {
            changes.findFinalChange(id).ifPresent(change -> explanations.put(id, explainVerdict(id, change, nowMs)));
        }
        return explanations;
    }

    /** Returns what those of {@code ids} that are not final wait for, without a forecast. It blocks. */
    public Map<ChangeId, WaitStatus> classifyWaits(Set<ChangeId> ids) {
        return service.readCopy((queue, submissions) -> ids.stream()
                        .flatMap(id -> Stream.ofNullable(queue.findUndecidedChange(id)))
                        .collect(Collectors.toMap(
                                PendingChange::getId, change -> waits.classifyChange(queue, submissions, change))))
                .join();
    }

    private Capture captureChanges(QueueView queue, SubmissionView submissions, Set<ChangeId> ids) {
        List<PendingChange> undecided = ids.stream()
                .flatMap(id -> Stream.ofNullable(queue.findUndecidedChange(id)))
                .toList();
        List<Build> failedBuilds = queue.getPendingChanges().stream()
                .filter(change -> !change.getConclusiveBuilds().isEmpty())
                .flatMap(change -> change.getConclusiveBuilds().stream())
                .filter(build -> build.getRecord().result() == BuildResult.FAILED)
                .toList();
        Map<ChangeId, Subject> subjects = new HashMap<>();
        Set<PendingChange> heads = new LinkedHashSet<>();
        for (PendingChange change : undecided) {
            List<PendingChange> formerDependencies = listEstimatedFormerDependencies(queue, submissions, change);
            heads.addAll(change.getHoldReason() == null ? List.of(change) : formerDependencies);
            subjects.put(
                    change.getId(),
                    new Subject(
                            changes.mapper().toDetail(change, queue, submissions),
                            waits.classifyChange(queue, submissions, change),
                            listStackedChanges(change),
                            formerDependencies.stream()
                                    .map(PendingChange::getId)
                                    .toList(),
                            PauseWaits.captureSchedule(queue, change),
                            WaitClassifier.isInOutage(queue, change),
                            FailureEvidence.findEvidence(queue, change, failedBuilds)));
        }
        return new Capture(subjects, DependencySnapshot.captureChanges(queue, List.copyOf(heads)), queue.getTimeMs());
    }

    /** Returns none if the wait of one of them has no predictable end. */
    private List<PendingChange> listEstimatedFormerDependencies(
            QueueView queue, SubmissionView submissions, PendingChange change) {
        List<PendingChange> latest = Lists.reverse(HoldWaits.listFormerDependencies(queue, change)).stream()
                .limit(MAX_ESTIMATED_FORMER_DEPENDENCIES)
                .toList();
        return latest.stream()
                        .allMatch(other ->
                                waits.classifyChange(queue, submissions, other).isPredictable())
                ? latest
                : List.of();
    }

    private static List<String> listStackedChanges(PendingChange change) {
        return Streams.stream(
                        Traverser.forTree(PendingChange::getPendingChildren).breadthFirst(change))
                .skip(1)
                .limit(ChangeExplanation.MAX_LIST_LENGTH)
                .map(descendant -> descendant.getId().value())
                .toList();
    }

    private Optional<double[]> readLandProbabilities(DependencySnapshot snapshot) {
        if (snapshot.nodes().isEmpty()) {
            return Optional.empty();
        }
        return service.readPlanner((queue, planner) -> Optional.of(snapshot.nodes().stream()
                        .mapToDouble(node ->
                                getLandProbability(queue, planner, node.spec().id()))
                        .toArray()))
                .completeOnTimeout(Optional.empty(), PLANNER_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .join();
    }

    /** The change {@code id} may have become final or held since the snapshot. */
    private double getLandProbability(QueueView queue, Planner planner, ChangeId id) {
        PendingChange pending = queue.findPendingChange(id);
        if (pending != null) {
            return planner.getLandProbability(pending);
        }
        FinalChange change = service.getHistory().findChange(id);
        return change != null && change.outcome().isLanded() ? 1 : 0;
    }

    private ChangeExplanation explainWait(ChangeId id, Subject subject, Optional<Forecast> queueForecast, long nowMs) {
        WaitStatus status = subject.status();
        boolean isPredictable = status.isPredictable();
        Optional<ChangeForecast> forecast = queueForecast.flatMap(all -> all.findChange(id));
        Optional<ChangeForecast> outcome = forecast.filter(known -> !subject.isInOutage());
        String warning = outcome.map(known -> findWarning(subject, known)).orElse(null);
        Optional<ChangeExplanation.Estimate> unpausedEstimate =
                forecast.filter(known -> isPredictable).map(ChangeForecast::findEstimate);
        String freezeNotice = unpausedEstimate
                .filter(estimate -> status.reason() != WaitReason.PAUSED && status.reason() != WaitReason.LANDING)
                .map(subject.pauses()::describeComingFreeze)
                .orElse("");
        ChangeTimeline timeline = new ChangeTimeline(service.getHistory(), id);
        ChangeDetail change = addFailedGroups(subject.change(), timeline);
        return new ChangeExplanation(
                change,
                nowMs,
                status.reason(),
                status.summary(),
                status.nextStep()
                        .withDetails(freezeNotice)
                        .withDetails(warning != null && subject.evidence() != null ? WaitStatus.EARLY_FIX_ADVICE : ""),
                timeline.findNotice(),
                warning,
                outcome.map(ChangeForecast::getLandProbability).orElse(null),
                unpausedEstimate
                        .map(estimate -> status.reason() == WaitReason.LANDING
                                ? estimate
                                : subject.pauses().postponeEstimate(estimate))
                        // The forecast has no time for a check of the mainline or a push.
                        .filter(estimate -> status.reason() == WaitReason.LANDING || estimate.landAtMs() > nowMs)
                        .orElse(null),
                queueForecast
                        .filter(known -> status.reason() == WaitReason.HELD)
                        .map(known -> known.findLastVerdictTimeMs(subject.formerDependencies()))
                        .orElse(null),
                forecast.map(known -> known.listBlockers(isPredictable)).orElse(List.of()),
                forecast.map(known -> known.listNodes(isPredictable)).orElse(List.of()),
                subject.stackedChanges(),
                timeline.getEntries(),
                timeline.listBuildNotes(change));
    }

    private ChangeDetail addFailedGroups(ChangeDetail change, ChangeTimeline timeline) {
        return changes.mapper().addBuilds(change, timeline.getFailedGroups(), service.getHistory());
    }

    /** A low probability that rests only on the outcomes of other changes is no reason for a warning. */
    private static @Nullable String findWarning(Subject subject, ChangeForecast forecast) {
        FailureEvidence evidence = subject.evidence();
        if (LandEstimator.isLikely(forecast.getLandProbability())) {
            return null;
        } else if (evidence != null && !evidence.isMainlineRuledOut()) {
            return "It may fail: " + evidence.description() + ", but an outage is not ruled out yet.";
        } else if (forecast.isParentUnlikelyToLand()) {
            return "It will probably fail: its parent " + subject.change().parent() + " is unlikely to land.";
        }
        return evidence == null ? null : "It will probably fail: " + evidence.description() + ".";
    }

    private ChangeExplanation explainVerdict(ChangeId id, ChangeDetail stored, long nowMs) {
        ChangeTimeline timeline = new ChangeTimeline(service.getHistory(), id);
        ChangeDetail change = addFailedGroups(stored, timeline);
        VerdictDetail verdict = Objects.requireNonNull(change.verdict());
        String prefix = switch (change.state()) {
            case LANDED -> "Landed: ";
            case FAILED -> "Failed: ";
            default -> "Cancelled: ";
        };
        return new ChangeExplanation(
                change,
                nowMs,
                null,
                prefix + verdict.describeOutcome(),
                verdict.nextStep(),
                null,
                null,
                null,
                null,
                null,
                List.of(),
                List.of(),
                List.of(),
                timeline.getEntries(),
                timeline.listBuildNotes(change));
    }
}
