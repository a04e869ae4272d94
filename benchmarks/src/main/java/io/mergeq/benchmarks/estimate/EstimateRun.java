package io.mergeq.benchmarks.estimate;

import com.google.common.collect.Iterables;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.Planner;
import io.mergeq.planner.Policy;
import io.mergeq.planner.estimate.DependencySnapshot;
import io.mergeq.planner.estimate.LandEstimate;
import io.mergeq.planner.estimate.LandEstimator;
import io.mergeq.planner.estimate.OutcomeSample;
import io.mergeq.planner.estimate.TimingModel;
import io.mergeq.simulator.Simulator;
import io.mergeq.simulator.workload.Workload;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** One simulated run in which every tenth change gets an estimate at its submission and at fixed ages. */
final class EstimateRun {
    static final List<Integer> AGES_MINUTES = List.of(0, 10, 20, 30, 45);
    private static final int SAMPLING_INTERVAL = 10;
    private static final int OUTCOMES_PER_MODEL = 10;

    /** An estimate for a change that landed. */
    record Observation(int ageMinutes, LandEstimate estimate, long landedAtMs, long latencyMs) {}

    private record Request(long dueAtMs, ChangeId change, int ageMinutes) {}

    private final PriorityQueue<Request> requests = new PriorityQueue<>(Comparator.comparingLong(Request::dueAtMs));
    private final Map<ChangeId, Map<Integer, LandEstimate>> estimates = new HashMap<>();
    private final List<OutcomeSample> samples = new ArrayList<>();
    private final List<Observation> observations = new ArrayList<>();
    private TimingModel model = new TimingModel(List.of());
    private @Nullable QueueView queue;
    private @Nullable Planner planner;

    static EstimateRun runWorkload(Workload workload) {
        EstimateRun run = new EstimateRun();
        Simulator.runWorkload(workload, run::createPlanner, run::observeTransition);
        return run;
    }

    List<Observation> listObservations(int ageMinutes) {
        return observations.stream()
                .filter(observation -> observation.ageMinutes() == ageMinutes)
                .toList();
    }

    private Planner createPlanner(QueueView view) {
        queue = view;
        planner = Policy.DEFAULT.createPlanner(view, List.of());
        return planner;
    }

    private void observeTransition(Transition transition) {
        for (QueueEvent event : transition.events()) {
            if (event instanceof QueueEvent.ChangeAccepted accepted && accepted.sequence() % SAMPLING_INTERVAL == 0) {
                AGES_MINUTES.forEach(age -> requests.add(new Request(
                        transition.timeMs() + age * 60_000L, accepted.spec().id(), age)));
            } else if (event instanceof QueueEvent.ChangeResolved resolved) {
                recordOutcome(resolved.outcome());
            }
        }
        while (!requests.isEmpty() && requests.element().dueAtMs() <= transition.timeMs()) {
            recordEstimate(requests.remove(), Objects.requireNonNull(queue));
        }
    }

    private void recordEstimate(Request request, QueueView view) {
        PendingChange change = view.findPendingChange(request.change());
        if (change == null) {
            return;
        }
        DependencySnapshot snapshot = DependencySnapshot.captureChanges(view, List.of(change));
        double[] probabilities = snapshot.nodes().stream()
                .map(node -> Objects.requireNonNull(
                        view.findPendingChange(node.spec().id())))
                .mapToDouble(Objects.requireNonNull(planner)::getLandProbability)
                .toArray();
        LandEstimate estimate = Iterables.getLast(
                LandEstimator.estimateLandTimes(snapshot, probabilities, model, view.getTimeMs()), null);
        if (estimate != null) {
            estimates
                    .computeIfAbsent(request.change(), unused -> new HashMap<>())
                    .put(request.ageMinutes(), estimate);
        }
    }

    private void recordOutcome(ChangeOutcome outcome) {
        samples.add(OutcomeSample.of(outcome));
        if (samples.size() % OUTCOMES_PER_MODEL == 0) {
            model = new TimingModel(samples);
        }
        Map<Integer, LandEstimate> estimatesByAge =
                estimates.remove(outcome.spec().id());
        if (estimatesByAge != null && outcome.isLanded()) {
            estimatesByAge.forEach((age, estimate) -> observations.add(new Observation(
                    age, estimate, outcome.resolvedAtMs(), outcome.resolvedAtMs() - outcome.acceptedAtMs())));
        }
    }
}
