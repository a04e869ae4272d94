package io.mergeq.core.snapshot;

import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.CiLedger;
import io.mergeq.core.model.PassRecord;
import io.mergeq.core.model.RunRecord;
import io.mergeq.core.model.SequenceSet;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildSubject;
import io.mergeq.core.state.ClusterState;
import io.mergeq.core.state.DependencyAccumulator;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueState;
import io.mergeq.core.state.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Converts between the mutable state of one queue and its snapshot. Dependency edges are recomputed, not stored. */
final class QueueSnapshotConverter {
    private QueueSnapshotConverter() {}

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
                        change.holdHistory,
                        change.getStoredPosition(),
                        change.unconfirmed,
                        change.separationReason,
                        change.passRecord.equals(PassRecord.EMPTY) ? null : change.passRecord))
                .toList();
        List<BuildRecord> orphanedBuilds = state.ledger.getChargedBuilds().stream()
                .filter(build -> !build.isGroup()
                        && build.getMembers().stream().allMatch(member -> member.resolved && member.holdReason == null))
                .map(Build::getRecord)
                .toList();
        return new QueueSnapshot(
                state.getName(),
                state.hasStoredSettings() ? state.getSettings() : null,
                state.controls,
                !state.graph.orderStale,
                state.firstSequence,
                state.nextSequence,
                state.lastConclusiveResultAtMs,
                Map.copyOf(state.finalCounts),
                state.mainline.createSnapshot(),
                state.attribution.createSnapshot(state.getPendingAndHeldChanges()),
                changes,
                orphanedBuilds,
                state.ledger.getJobs().getRequiredJobs(),
                state.ledger.getRuns().stream()
                        .filter(Run::hasJob)
                        .map(Run::getRecord)
                        .toList(),
                state.groups.getGroups().stream().map(Build::getRecord).toList(),
                state.ledger.getCi().equals(CiLedger.INITIAL) ? null : state.ledger.getCi());
    }

    /** Adds the queue to {@code cluster}, and returns its runs, whose slots the caller must charge. */
    static Stream<RunRecord> restoreQueue(QueueSnapshot snapshot, ClusterState cluster) {
        QueueState state = cluster.addQueue(snapshot.name(), snapshot.firstSequence());
        Optional.ofNullable(snapshot.settings()).ifPresent(state::setSettings);
        state.controls = snapshot.controls();

        state.nextSequence = snapshot.nextSequence();

        state.lastConclusiveResultAtMs = snapshot.lastConclusiveResultAtMs();
        state.finalCounts.putAll(snapshot.finalCounts());
        state.mainline.restoreSnapshot(snapshot.mainline());

        state.ledger.getJobs().setRequiredJobs(snapshot.requiredJobs());
        state.ledger.setCi(Objects.requireNonNullElse(snapshot.ci(), CiLedger.INITIAL));

        List<Build> builds = new ArrayList<>();
        DependencyAccumulator accumulator = new DependencyAccumulator();
        for (QueueSnapshot.Change change : snapshot.changes()) {
            builds.addAll(restoreChange(change, state, accumulator).getBuilds());
        }
        state.graph.orderStale = !snapshot.orderCurrent();
        state.attribution.restoreSnapshot(snapshot.attribution(), state);
        state.attribution.quarantines.keySet().forEach(name -> state.ledger.setWorkerQuarantined(name, true));
        state.ledger.setFundingPaused(state.attribution.isFundingPaused());
        for (BuildRecord record : snapshot.orphanedBuilds()) {
            AttributionCheck check =
                    state.attribution.runningChecks.get(record.spec().id());
            if (check != null) {
                builds.add(new Build(new BuildSubject.Mainline(check.targets()), record));
            } else if (record.spec().kind() == BuildKind.MAINLINE_CHECK) {
                state.mainline.check =
                        new Build(new BuildSubject.Mainline(snapshot.mainline().checkTargets()), record);
                builds.add(state.mainline.check);
            } else {
                builds.add(new Build(
                        new BuildSubject.Changes(
                                List.of(restoreMember(record.spec().head(), state))),
                        record));
            }
        }
        for (BuildRecord record : snapshot.groups()) {
            BuildSpec spec = record.spec();
            List<PendingChange> members = spec.members().stream()
                    .map(member -> restoreMember(member.change(), state))
                    .toList();
            Build group = new Build(
                    new BuildSubject.Changes(members),
                    state.graph.findSequences(spec.assumesLanded()),
                    state.graph.findSequences(spec.assumesNotLanded()),
                    record);
            state.groups.addGroup(group);
            builds.add(group);
        }

        builds.stream()
                .filter(build -> build.getRecord().state() != BuildState.FINISHED)
                .sorted(Build.FUNDING_ORDER)
                .forEachOrdered(state.ledger::addBuild);
        return Stream.concat(
                snapshot.jobRuns().stream(),
                state.ledger.getChargedBuilds().stream().flatMap(QueueSnapshotConverter::streamCommandRun));
    }

    /** The only run of a build without jobs is not stored, because it has the state of its build. */
    private static Stream<RunRecord> streamCommandRun(Build build) {
        BuildRecord record = build.getRecord();
        return Stream.ofNullable(record.spec().findCommandRun())
                .map(spec -> new RunRecord(spec, record.cancelReason(), null, record.jobUrl()));
    }

    private static PendingChange restoreChange(
            QueueSnapshot.Change stored, QueueState state, DependencyAccumulator accumulator) {
        PendingChange change = new PendingChange(stored.submission().spec(), stored.sequence(), stored.acceptedAtMs());
        change.urgent = stored.urgent();
        change.unconfirmed = stored.unconfirmed();
        change.separationReason = stored.separationReason();
        change.passRecord = Objects.requireNonNullElse(stored.passRecord(), PassRecord.EMPTY);
        change.moveBarrier = stored.moveBarrier();
        change.landedReferrers.addAll(stored.landedReferrers());
        change.fundedBuildCount = stored.fundedBuildCount();
        change.holdReason = stored.holdReason();
        change.holdHistory = stored.holdHistory();
        change.setPosition(Objects.requireNonNullElse(stored.position(), change.getPosition()));
        if (change.holdReason == null) {
            state.addToGraph(change);
        } else {
            change.resolved = true;
            state.mainline.heldChanges.putChange(change, change.holdReason);
        }
        state.graph.displacements.addChange(change);
        state.addPendingSubmission(stored.submission());
        SequenceSet dependencies = change.resolved ? SequenceSet.EMPTY : accumulator.addChange(change);
        for (BuildRecord record : stored.builds()) {
            SequenceSet included = state.graph.findSequences(record.spec().assumesLanded());
            SequenceSet omitted =
                    record.spec().kind() == BuildKind.PROBE ? SequenceSet.EMPTY : dependencies.difference(included);
            Build build = new Build(new BuildSubject.Changes(List.of(change)), included, omitted, record);
            change.addBuild(build);
            state.graph.omissions.addBuild(build);
        }
        return change;
    }

    /** Returns the undecided change {@code id}, or a view of the final one. */
    private static PendingChange restoreMember(ChangeId id, QueueState state) {
        PendingChange member = state.findUndecidedChange(id);
        if (member == null) {
            ChangeOutcome outcome =
                    Objects.requireNonNull(state.history.findChange(id)).outcome();
            member = new PendingChange(outcome.spec(), outcome.sequence(), outcome.acceptedAtMs());
            member.resolved = true;
        }
        return member;
    }
}
