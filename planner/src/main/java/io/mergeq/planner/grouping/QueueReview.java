package io.mergeq.planner.grouping;

import io.mergeq.core.command.Command;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.state.PendingChange;
import io.mergeq.planner.verdict.Failures;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Proposes the verdicts of the changes in the queue, and the holds of those that would delay the others. */
final class QueueReview {
    // A change that was a suspect is considered for the tail once its blame has fallen from the first value to the
    // second.
    private static final double SUSPECT_BLAME = 0.4;
    private static final double CLEARED_BLAME = 0.1;

    /** An attempt at a verdict ends below this risk. */
    private static final double MIN_ATTEMPT_RISK = 0.4;

    private final ChangeModel model;
    private final LiveBuilds builds;
    private final ChangeIntake intake;

    QueueReview(ChangeModel model, LiveBuilds builds, ChangeIntake intake) {
        this.model = model;
        this.builds = builds;
        this.intake = intake;
    }

    List<Command> proposeCommands(int capacity) {
        List<Command> commands = new ArrayList<>();
        Set<ModeledChange> heldChanges = new LinkedHashSet<>();
        for (ModeledChange change : model.getChanges()) {
            if (!change.isQueued || change.group == null) {
                continue;
            }
            PendingChange pending = change.getPending();
            if (change.attempt != null && !intake.canHoldChange(pending)) {
                // Only a hold ends an attempt that gives no verdict, so an urgent change continues as an ordinary one.
                change.attempt = null;
            }
            if (change.attempt == null && change.blame > model.parameters.holdBlame && canAwaitVerdictInPlace(change)) {
                change.beginAttempt();
            }
            int passCount = change.attempt == null ? 1 : VerdictAttempt.REQUIRED_PASS_COUNT;
            if (ChangeRisks.isCertainToFail(change) && Failures.isProposable(pending) && !isVerdictPremature(change)) {
                commands.add(ConflictPartners.createFailure(change));
            } else if (!pending.isFailureDeferred() && isHoldDue(change)) {
                heldChanges.add(change);
            } else if (pending.getRequiredPassCount() != passCount) {
                commands.add(new Command.RequirePasses(change.spec.id(), passCount));
            }
            change.wasSuspect = change.blame > (change.wasSuspect ? CLEARED_BLAME : SUSPECT_BLAME);
        }
        List.copyOf(heldChanges).forEach(change -> addDisplacedChanges(change, heldChanges));
        builds.getBuilds().forEach(build -> addBlockingChanges(build, capacity, heldChanges));
        List<ChangeId> heldIds = heldChanges.stream()
                .map(ModeledChange::getPending)
                .filter(intake::canHoldChange)
                .map(PendingChange::getId)
                .toList();
        if (!heldIds.isEmpty()) {
            commands.add(new Command.HoldChanges(heldIds, HoldReason.UNVERIFIED));
        }
        return commands;
    }

    /** If a fault of the mainline displaces {@code change}, the changes behind it that the fault affects follow, and all return in order. */
    private static void addDisplacedChanges(ModeledChange change, Set<ModeledChange> heldChanges) {
        if (change.hasMainlineFault && change.attempt == null) {
            change.wasDisplaced = true;
            for (ModeledChange other : change.neighbors) {
                if (other.isQueuedForLanding() && other.hasMainlineFault && other.rank > change.rank) {
                    other.wasDisplaced = true;
                    heldChanges.add(other);
                }
            }
        }
    }

    /** A hold would discard the failure of a build that had only this change, which is half of a verdict. */
    private boolean canAwaitVerdictInPlace(ModeledChange change) {
        PendingChange pending = change.getPending();
        return change.group != null
                && change.group.members.size() == 1
                && !change.keepsOrder
                && ChangeRisks.needsVerdict(change, MIN_ATTEMPT_RISK)
                && !Failures.listFailures(pending).isEmpty()
                && pending.getPendingChildren().isEmpty()
                && intake.canHoldChange(pending)
                && VerdictAttempt.canBegin(change);
    }

    private static boolean isVerdictPremature(ModeledChange change) {
        return change.attempt != null && VerdictAttempt.hasHeldPredecessor(change);
    }

    private boolean isHoldDue(ModeledChange change) {
        if (change.attempt != null) {
            boolean awaitsResult = change.hasRestoredAttempt
                    && !change.getPending().getRunningBuilds().isEmpty();
            return (!ChangeRisks.needsVerdict(change, MIN_ATTEMPT_RISK) && !awaitsResult)
                    || VerdictAttempt.hasHeldPredecessor(change);
        } else if (ChangeRisks.needsOwnBuilds(change)) {
            return false;
        }
        return (change.hasMainlineFault && change.landingBuilds.stream().noneMatch(ModeledBuild::canLand))
                || (!change.keepsOrder
                        && ((isSuspect(change) && !isInInformativeBuild(change))
                                || change.hasMergeFailure
                                || (change.wasSuspect && change.blame < CLEARED_BLAME && isMostlyOmitted(change))));
    }

    /** A hold refutes the groups behind the change, so it needs more blame until a build of the change itself has failed. */
    private boolean isSuspect(ModeledChange change) {
        double factor = change.failureCount > 0 ? 1 : model.parameters.indirectHoldFactor;
        return change.blame * (1 - model.parameters.holdBlame)
                > factor * model.parameters.holdBlame * (1 - change.blame);
    }

    /** Returns whether a hold of {@code suspect} would cancel running builds that still test unverified changes. */
    private boolean isInInformativeBuild(ModeledChange suspect) {
        double information = 0;
        for (ModeledBuild build : builds.getBuilds()) {
            if (build.isRunning() && !build.isProbe && build.included.contains(suspect)) {
                information += build.members.stream()
                                .filter(member -> member.defectRisk > member.verifiedRisk)
                                .count()
                        * Math.exp(-build.hazard);
            }
        }
        return information > model.parameters.holdInformation;
    }

    /** A cleared suspect goes to the tail if more work omits it than includes it. */
    private boolean isMostlyOmitted(ModeledChange change) {
        double balance = change.weight;
        for (ModeledBuild build : builds.getBuilds()) {
            if (build.canLand()) {
                double work = build.members.size() * (build.hasPassed() ? 1 : 1 - build.getRemainingShare(model));
                balance += build.omitted.contains(change)
                        ? -work
                        : build.included.contains(change) || build.members.contains(change) ? work : 0;
            }
        }
        return balance < 0;
    }

    /** Adds the unlikely changes for which alone the passed {@code build} waits. A change that nears its verdict gets some time. */
    private void addBlockingChanges(ModeledBuild build, int capacity, Set<ModeledChange> heldChanges) {
        if (!build.hasPassed() || build.omitted.isEmpty() || !build.canLand()) {
            return;
        }
        LiveBuilds.resolveAssumptions(build);
        if (!build.included.isEmpty()
                || build.members.stream().anyMatch(member -> member.attempt != null)
                || build.omitted.stream()
                        .anyMatch(change -> change.attempt == null
                                && (change.keepsOrder || change.stackRisk < model.parameters.overtakeRisk))) {
            return;
        }
        build.blockedSinceMs = Math.min(build.blockedSinceMs, model.nowMs);
        for (ModeledChange change : build.omitted) {
            double grace = capacity < VerdictAttempt.MIN_CONCURRENT_CAPACITY
                    ? model.parameters.smallFarmVerdictGrace
                    : model.parameters.verdictGrace;
            if (change.attempt == null) {
                heldChanges.add(change);
            } else if (model.getElapsed(build.blockedSinceMs) >= Math.scalb(grace, change.interruptionCount)
                    && heldChanges.add(change)) {
                change.interruptionCount++;
            }
        }
    }
}
