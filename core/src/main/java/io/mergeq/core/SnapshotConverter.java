package io.mergeq.core;

import io.mergeq.core.attribution.AttributionCheck;
import io.mergeq.core.ledger.Build;
import io.mergeq.core.ledger.BuildKind;
import io.mergeq.core.ledger.BuildRecord;
import io.mergeq.core.ledger.BuildState;
import io.mergeq.core.queue.ChangeHistory;
import io.mergeq.core.queue.ChangeOutcome;
import io.mergeq.core.queue.DependencyAccumulator;
import io.mergeq.core.queue.PendingChange;
import io.mergeq.core.queue.SequenceSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Converts between the mutable state and its snapshot. Dependency edges are recomputed, not stored. */
final class SnapshotConverter {
    private SnapshotConverter() {}

    static QueueSnapshot createSnapshot(QueueState state) {
        List<QueueSnapshot.Change> changes = state.getPendingAndHeldChanges().stream()
                .map(change -> new QueueSnapshot.Change(
                        Objects.requireNonNull(state.getPendingSubmissions().get(change.getId())),
                        change.getSequence(),
                        change.getAcceptedAtMs(),
                        change.urgent,
                        change.holdReason,
                        change.fundedBuildCount,
                        change.getBuilds().stream().map(Build::getRecord).toList(),
                        change.moveBarrier,
                        List.copyOf(change.landedReferrers),
                        change.holdHistory))
                .toList();
        List<BuildRecord> orphanedBuilds = state.ledger.getChargedBuilds().stream()
                .filter(build -> build.getHead().resolved && build.getHead().holdReason == null)
                .map(Build::getRecord)
                .toList();
        return new QueueSnapshot(
                state.rulesVersion,
                state.initialized,
                state.controls,
                state.timeMs,
                state.nextSequence,
                state.nextBuildId,
                state.lastConclusiveResultAtMs,
                state.ledger.getBudget(),
                Map.copyOf(state.finalCounts),
                state.ledger.getSessions(),
                List.copyOf(state.closedSessions),
                List.copyOf(state.ledger.getDrainedWorkers()),
                state.mainline.createSnapshot(),
                state.attribution.createSnapshot(state.getPendingAndHeldChanges()),
                changes,
                orphanedBuilds,
                state.ledger.getJobs().getRequiredJobs(),
                state.ledger.getJobRuns().stream().map(Build::getRecord).toList());
    }

    static QueueState restoreState(QueueSnapshot snapshot, ChangeHistory history) {
        QueueState state = new QueueState(history, snapshot.rulesVersion());
        state.initialized = snapshot.initialized();
        state.controls = snapshot.controls();
        state.timeMs = snapshot.timeMs();
        state.nextSequence = snapshot.nextSequence();
        state.nextBuildId = snapshot.nextBuildId();
        state.lastConclusiveResultAtMs = snapshot.lastConclusiveResultAtMs();
        state.finalCounts.putAll(snapshot.finalCounts());
        state.mainline.restoreSnapshot(snapshot.mainline());
        state.ledger.setBudget(snapshot.budget());
        state.ledger.getJobs().setRequiredJobs(snapshot.requiredJobs());
        snapshot.drainedWorkers().forEach(name -> state.ledger.setWorkerDrained(name, true));
        snapshot.sessions().forEach(state.ledger::putSession);
        state.closedSessions.addAll(snapshot.closedSessions());
        List<Build> builds = new ArrayList<>();
        DependencyAccumulator accumulator = new DependencyAccumulator();
        for (QueueSnapshot.Change change : snapshot.changes()) {
            builds.addAll(restoreChange(change, state, accumulator).getBuilds());
        }
        state.attribution.restoreSnapshot(snapshot.attribution(), state);
        state.attribution.quarantines.keySet().forEach(name -> state.ledger.setWorkerQuarantined(name, true));
        state.ledger.setFundingPaused(state.attribution.isFundingPaused());
        for (BuildRecord record : snapshot.orphanedBuilds()) {
            AttributionCheck check =
                    state.attribution.runningChecks.get(record.spec().id());
            if (check != null) {
                builds.add(new Build(PendingChange.createMainlineHead(check.targets()), record));
            } else if (record.spec().kind() == BuildKind.MAINLINE_CHECK) {
                state.mainline.check = new Build(
                        PendingChange.createMainlineHead(snapshot.mainline().checkTargets()), record);
                builds.add(state.mainline.check);
            } else {
                builds.add(restoreOrphanedBuild(record, history));
            }
        }
        snapshot.jobRuns().forEach(run -> builds.add(Build.createJobRun(run)));
        builds.stream()
                .filter(build -> build.getRecord().state() != BuildState.FINISHED)
                .sorted(Comparator.comparingLong(build -> build.getId().value()))
                .forEachOrdered(state.ledger::chargeSlot);
        return state;
    }

    private static PendingChange restoreChange(
            QueueSnapshot.Change stored, QueueState state, DependencyAccumulator accumulator) {
        PendingChange change = new PendingChange(stored.submission().spec(), stored.sequence(), stored.acceptedAtMs());
        change.urgent = stored.urgent();
        change.moveBarrier = stored.moveBarrier();
        change.landedReferrers.addAll(stored.landedReferrers());
        change.fundedBuildCount = stored.fundedBuildCount();
        change.holdReason = stored.holdReason();
        change.holdHistory = stored.holdHistory();
        if (change.holdReason == null) {
            state.addToGraph(change);
        } else {
            change.resolved = true;
            state.mainline.heldChanges.put(change.getId(), change);
        }
        state.addPendingSubmission(stored.submission());
        SequenceSet dependencies = change.resolved ? SequenceSet.EMPTY : accumulator.addChange(change);
        for (BuildRecord record : stored.builds()) {
            SequenceSet included = state.graph.findSequences(record.spec().assumesLanded());
            SequenceSet omitted =
                    record.spec().kind() == BuildKind.PROBE ? SequenceSet.EMPTY : dependencies.difference(included);
            Build build = new Build(change, included, omitted, record);
            change.addBuild(build);
            state.graph.omissions.addBuild(build);
        }
        return change;
    }

    private static Build restoreOrphanedBuild(BuildRecord record, ChangeHistory history) {
        ChangeOutcome outcome =
                Objects.requireNonNull(history.findChange(record.spec().head())).outcome();
        PendingChange head = new PendingChange(outcome.spec(), outcome.sequence(), outcome.acceptedAtMs());
        head.resolved = true;
        return new Build(head, record);
    }
}
