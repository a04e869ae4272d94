package io.mergeq.planner.grouping;

import io.mergeq.core.event.AttributionEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.QueueEventDispatcher;
import io.mergeq.planner.QueueObserver;
import io.mergeq.planner.prior.CancellationPrior;
import io.mergeq.planner.prior.DurationPrior;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Applies the queue's events to the model. It derives groups and attempts from the builds, so it also follows another leader. */
final class QueueFollower implements QueueObserver {
    private final ChangeModel model;
    private final QueueView queue;
    private final FailureInference inference;
    private final LiveBuilds builds;
    private final GroupOrder order;
    private final ChangeIntake intake;
    private final FaultPeriods faults;
    private final BuildResults results;
    private final DurationPrior cancelledDurations = new DurationPrior();
    private final CancellationPrior cancellations = new CancellationPrior(cancelledDurations);
    private final QueueEventDispatcher dispatcher = new QueueEventDispatcher(this);

    /** The arrivals, departures and results since {@link #resetEventCount}. */
    private int eventCount;

    QueueFollower(
            ChangeModel model, FailureInference inference, LiveBuilds builds, GroupOrder order, ChangeIntake intake) {
        this.model = model;
        this.queue = model.queue;
        this.inference = inference;
        this.builds = builds;
        this.order = order;
        this.intake = intake;
        this.faults = new FaultPeriods(queue, inference);
        this.results = new BuildResults(model, inference, faults);
    }

    /** Reads the changes and the builds of a queue in any state. Only the results of finished probes of held changes are lost. */
    void restoreState() {
        Set<Build> knownBuilds = new TreeSet<>(Build.FUNDING_ORDER);
        knownBuilds.addAll(queue.getGroups().getGroups());
        List<PendingChange> changes = new ArrayList<>(queue.getPendingAndHeldChanges());
        changes.sort(PendingChange.ACCEPTANCE_ORDER);
        for (PendingChange change : changes) {
            knownBuilds.addAll(change.getRunningBuilds());
            knownBuilds.addAll(change.getConclusiveBuilds());
            if (!change.getRunningBuilds().isEmpty()
                    || !change.getConclusiveBuilds().isEmpty()
                    || !change.getGroups().isEmpty()) {
                model.getOrAddChange(change);
            }
            intake.observeChange(change);
        }
        for (Build build : knownBuilds) {
            ModeledBuild restored = addBuild(build);
            BuildRecord record = build.getRecord();
            if (restored != null && build.isGroup() && restored.canLand()) {
                restored.members.forEach(ModeledChange::assumeVerified);
            }
            // A change that has left the queue may have caused the failure of a contradicted build.
            if (restored != null && record.completion() != null && (restored.hasPassed() || !record.isContradicted())) {
                results.observeResult(restored, record.completion());
            }
        }
    }

    /** Returns whether the farm stops a build before its end. */
    boolean canStopBuilds() {
        return cancellations.getFreedShare() > 0;
    }

    int getEventCount() {
        return eventCount;
    }

    void resetEventCount() {
        eventCount = 0;
    }

    void observeTransition(Transition transition) {
        dispatcher.dispatchEvents(transition);
        faults.updatePeriods();
        for (QueueEvent event : transition.events()) {
            if (event instanceof AttributionEvent.FailuresDiscarded discarded) {
                inference.discardFailures(
                        (cluster, failure) -> discarded.builds().contains(failure.id));
            } else if (event instanceof AttributionEvent.WorkerQuarantined quarantined) {
                inference.discardFailures((cluster, failure) ->
                        failure.build.getSpec().getWorkerKey().equals(quarantined.workerName()));
            }
        }
    }

    @Override
    public void observeArrival(ChangeId id) {
        eventCount++;
        readChange(id);
    }

    @Override
    public void observeDeparture(ChangeId id, @Nullable ChangeOutcome outcome) {
        ModeledChange change = model.findChange(id);
        if (outcome == null) {
            if (change != null) {
                if (change.group != null && !change.hasMainlineFault) {
                    change.recordSetback();
                }
                // The same transition may have released it again.
                change.group = null;
                change.idleSinceMs = model.nowMs;
            }
            readChange(id);
            return;
        }
        eventCount++;
        intake.removeChange(id);
        if (change != null) {
            inference.invalidateClusters(change);
            model.removeChange(
                    change,
                    outcome.verdict() instanceof Verdict.Landed landed ? landed.mainlineIndex() : Long.MAX_VALUE);
        }
    }

    @Override
    public void observeMove(ChangeId id) {
        observeArrival(id);
        ModeledChange change = model.findChange(id);
        if (change != null) {
            builds.observeMove(change);
        }
    }

    @Override
    public void observeUpdate(ChangeId id) {
        observeArrival(id);
    }

    @Override
    public void observeFunding(BuildSpec spec) {
        Build build = queue.getLedger().findChargedBuild(spec.id());
        if (build != null && spec.kind() != BuildKind.MAINLINE_CHECK) {
            addBuild(build);
        }
    }

    @Override
    public void observeCancelRequest(BuildSpec build, CancelReason reason) {
        if (reason != CancelReason.SESSION_SUSPECTED) {
            cancellations.observeRequest(build, model.nowMs);
        }
    }

    @Override
    public void observeCompletion(BuildSpec spec, BuildReport report) {
        eventCount++;
        cancelledDurations.learnLowerBound(model.durations.getSingleMs());
        cancellations.observeCompletion(spec.id(), model.nowMs);
        model.tests.learnReport(report);
        ModeledBuild build = builds.findBuild(spec.id());
        if (build != null) {
            results.observeResult(
                    build, Objects.requireNonNull(build.build.getRecord().completion()));
        } else if (spec.kind() == BuildKind.MAINLINE_CHECK && report.result() == BuildResult.FAILED) {
            results.observeFaultyBuild(spec);
        }
    }

    @Override
    public void observeReportedFailure(BuildSpec spec) {
        ModeledBuild build = builds.findBuild(spec.id());
        if (build != null) {
            eventCount++;
            results.observeReportedFailures(build);
        }
    }

    private void readChange(ChangeId id) {
        PendingChange pending = queue.findUndecidedChange(id);
        if (pending == null) {
            return;
        }
        ModeledChange change = model.findChange(id);
        if (change != null && !change.spec.equals(pending.getSpec())) {
            // Its targets were widened.
            model.removeChange(change, Long.MAX_VALUE);
        } else if (change != null) {
            change.readPosition();
            change.nextWeighingAtMs = Long.MIN_VALUE;
            inference.invalidateClusters(change);
        }
        intake.observeChange(pending);
    }

    private @Nullable ModeledBuild addBuild(Build build) {
        ModeledBuild added = builds.addBuild(build);
        if (added == null || !added.members.stream().allMatch(member -> member.isQueued)) {
            return added;
        }
        ModeledChange first = added.members.get(0);
        PendingChange pending = first.getPending();
        if (added.isProbe
                && !build.isGroup()
                && first.group == null
                && pending.wasReleased()
                && pending.getPendingChildren().isEmpty()) {
            first.beginAttempt();
            first.hasRestoredAttempt = true;
            order.createGroup(added.members);
        } else if (added.canLand() && (first.group == null || !first.group.members.equals(added.members))) {
            order.createGroup(added.members);
        }
        return added;
    }
}
