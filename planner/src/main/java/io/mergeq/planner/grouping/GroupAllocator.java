package io.mergeq.planner.grouping;

import io.mergeq.core.command.Command;
import io.mergeq.planner.JobAdmission;
import io.mergeq.planner.verdict.FailureAssessor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Spends the free slots on the best candidates of one heap: the paths and hedges of groups, probes, new groups, and verdicts. A candidate
 * is expanded only when it reaches the top, so k builds cost about k expansions.
 */
final class GroupAllocator {

    /** The builds of a change that is in the queue for its verdict precede all others, because later groups wait for it. */
    private static final double ATTEMPT_BUILD_PRIORITY = 1e3;

    private static final double ADMISSION_BLAME_SHARE = 0.8;
    private static final double MIN_CERTAIN_BLAME = 0.995;

    /** In build durations: the interval between the probes of a change that waits for its partner or for a repair of the mainline. */
    private static final double RETRY_INTERVAL = 2;

    /** {@code isDemand} is false for an upper bound, which may turn out to have no build. */
    private record Candidate(double priority, List<ModeledChange> members, boolean isDemand, Runnable expansion) {}

    /** Changes whose release has been proposed. */
    private record Admission(List<ModeledChange> members, boolean isForVerdict) {}

    private final ChangeModel model;
    private final GroupOrder order;
    private final ChangeIntake intake;
    private final SlotPrice price;
    private final FailureAssessor assessor;
    private final Queue<Candidate> candidates =
            new PriorityQueue<>(Comparator.comparingDouble(candidate -> -candidate.priority));
    private final List<ModeledChange> admissionPool = new ArrayList<>();
    private final List<ModeledChange> probePool = new ArrayList<>();
    private final List<Admission> admissions = new ArrayList<>();

    private Consumer<Command> commands = command -> {};
    private JobAdmission jobs = new JobAdmission(List.of(), List.of(), List.of(), List.of());
    private int freeSlotCount;
    private int capacity = 1;
    private double admissionLimit;
    private double secondProbeThreshold;
    private long probeCount;

    GroupAllocator(
            ChangeModel model, GroupOrder order, ChangeIntake intake, SlotPrice price, FailureAssessor assessor) {
        this.intake = intake;
        this.model = model;
        this.order = order;
        this.price = price;
        this.assessor = assessor;
    }

    boolean hasCandidates() {
        return !candidates.isEmpty();
    }

    int countUnfundedCandidates() {
        return (int) candidates.stream().filter(Candidate::isDemand).count();
    }

    /** Makes groups of the changes that the previous round has released. */
    void completeAdmissions(List<Command> output) {
        for (Admission admission : admissions) {
            List<ModeledChange> members = admission.members.stream()
                    .filter(member -> member.isQueued && member.group == null)
                    .toList();
            if (admission.isForVerdict) {
                for (ModeledChange member : members) {
                    member.beginAttempt();
                    output.add(new Command.RequirePasses(member.spec.id(), VerdictAttempt.REQUIRED_PASS_COUNT));
                }
            }
            if (!members.isEmpty()) {
                expandGroup(order.createGroup(members));
            }
        }
        admissions.clear();
    }

    /** Replaces all candidates, after the risks, the builds and the groups have been updated. */
    void collectCandidates(int slotCapacity) {
        capacity = slotCapacity;
        admissionLimit =
                model.parameters.admissionLimit / Math.pow(price.getPrice(), model.parameters.admissionExponent);
        secondProbeThreshold =
                Math.pow(price.getPrice(), model.parameters.secondProbeExponent) / model.parameters.secondProbeFactor;
        candidates.clear();
        admissionPool.clear();
        probePool.clear();
        order.getGroups().forEach(this::addGroup);

        double wait = Math.min(model.parameters.maxWait, model.parameters.waitPerPrice * price.getPrice());
        for (ModeledChange change : model.getChanges()) {
            change.isAdmissible = isAdmissible(change);
            change.awaitsAdmission = !change.isQueuedForLanding();
            boolean hasWaited = change.runningTestCount > 0 || model.getElapsed(change.idleSinceMs) >= wait;
            if (change.isAdmissible) {
                admissionPool.add(change);
                if (hasWaited) {
                    addCandidate(change.weight * model.parameters.admissionPriority, change, () -> admitGroup(change));
                }
            } else if (isAwaitingVerdict(change) && VerdictAttempt.canBegin(change)) {
                addCandidate(
                        change.weight
                                * (model.parameters.verdictPriority
                                        + (1 - change.failureRisk) * model.parameters.probePriority),
                        change,
                        () -> releaseChanges(List.of(change), true));
            } else if (needsProbe(change)) {
                probePool.add(change);
                if (hasWaited) {
                    double need = change.runningTestCount > 0 ? change.testNeed : 1;
                    addCandidate(
                            ChangeRisks.computeProbeWeight(model, change) * model.parameters.probePriority * need,
                            change,
                            () -> fundProbe(change));
                }
            }
        }
    }

    /** Proposes the commands that use up to {@code slotCount} slots. A release takes the slot that its group gets in the next round. */
    void fundCandidates(int slotCount, JobAdmission jobAdmission, List<Command> output) {
        jobs = jobAdmission;
        commands = output::add;
        freeSlotCount = Math.min(slotCount, jobs.getMaxBuildCount());
        List<Candidate> refusedCandidates = new ArrayList<>();
        while (freeSlotCount > 0 && !candidates.isEmpty()) {
            Candidate candidate = candidates.remove();
            if (!candidate.members.stream().allMatch(member -> member.isBuildable)) {
                continue;
            }
            if (candidate.members.stream().allMatch(member -> jobs.admitsChange(member.getPending(), model.queue))) {
                candidate.expansion.run();
            } else {
                refusedCandidates.add(candidate);
            }
        }
        candidates.addAll(refusedCandidates);
    }

    private void addCandidate(double priority, ModeledChange change, Runnable expansion) {
        candidates.add(new Candidate(priority, List.of(change), true, expansion));
    }

    private void proposeBuild(Command command) {
        commands.accept(command);
        freeSlotCount--;
    }

    private void addGroup(Group group) {
        ModeledChange first = group.members.get(0);
        if (first.attempt != null) {
            expandGroup(group);
            return;
        } else if (first.getPending().isFailureDeferred()
                || (group.members.size() == 1 && ChangeRisks.awaitsDependencies(first.getPending(), capacity))
                || (ChangeRisks.isCertainToFail(first)
                        && first.failureCount > 1
                        && first.getPending().hasDependencies())) {
            return;
        }
        double maxProbability = group.coverage < 0.5 ? 1 : (1 - group.coverage) * model.parameters.alternativeFactor;
        if (first.landingBuilds.stream().noneMatch(ModeledBuild::hasPassed)) {
            double flakeHazard = group.members.stream()
                    .mapToDouble(member -> member.flakeHazard)
                    .sum();
            maxProbability = Math.max(maxProbability, Math.min(1, flakeHazard * model.parameters.hedgeFactor));
        }
        if (maxProbability > price.getRequiredProbability(group.weight)) {
            candidates.add(
                    new Candidate(maxProbability * getPriority(group), group.members, false, () -> expandGroup(group)));
        }
    }

    private void expandGroup(Group group) {
        if (!group.isIntact()) {
            return;
        }
        ModeledChange first = group.members.get(0);
        if (first.attempt != null) {
            // The priorities keep the order, because a hedge must follow its path.
            double priority = ATTEMPT_BUILD_PRIORITY;
            for (Command command : first.attempt.listMissingBuilds(model, assessor, first, capacity)) {
                addCandidate(priority--, first, () -> {
                    if (first.attempt != null) {
                        proposeBuild(command);
                    }
                });
            }
            return;
        }
        GroupPaths paths = new GroupPaths(model, price, group);
        if (paths.advanceToPath()) {
            addPath(paths);
        }
    }

    private void addPath(GroupPaths paths) {
        candidates.add(new Candidate(paths.getYield() * getPriority(paths.group), paths.group.members, true, () -> {
            if (paths.group.isIntact()) {
                proposeBuild(paths.createCommand());
                if (paths.advancePastBuild()) {
                    addPath(paths);
                }
            }
        }));
    }

    private double getPriority(Group group) {
        return group.weight * Math.pow(group.members.size(), model.parameters.sizePriorityExponent - 1);
    }

    /**
     * A change enters the queue if it is verified, if few builds would come to include it, or if its later neighbors must wait for it anyway.
     * A stack enters one change per group.
     */
    private boolean isAdmissible(ModeledChange change) {
        ModeledChange parent = change.getParent();
        if (change.isQueued
                || !change.isBuildable
                || (parent != null && (!parent.isQueued || parent.attempt != null))) {
            return false;
        } else if (ChangeRisks.needsOwnBuilds(change)) {
            return true;
        }
        return !change.hasMainlineFault
                && !isAwaitingVerdict(change)
                && change.blame < ADMISSION_BLAME_SHARE * model.parameters.holdBlame
                && (ChangeRisks.isVerified(model, change)
                        || change.keepsOrder
                        || change.acceptedAtMs > model.overloadedAtMs
                        || ChangeRisks.getTestRisk(model, change) * (change.initialPartnerCount + 1) < admissionLimit);
    }

    private boolean isAwaitingVerdict(ModeledChange change) {
        return !change.isQueued && change.isBuildable && ChangeRisks.needsVerdict(change, model.parameters.verdictRisk);
    }

    private boolean needsProbe(ModeledChange change) {
        ModeledChange parent = change.getParent();
        if (!change.isBuildable
                || change.isAdmissible
                || change.hasSoloProbe
                || change.attempt != null
                || (parent != null && (parent.stackRisk > 0.5 || parent.attempt != null))
                // A change that may be sound does not wait for the verdicts of earlier ones.
                || (isAwaitingVerdict(change)
                        && (((ChangeRisks.isCertainToFail(change)
                                                || 1 - change.failureRisk
                                                        < model.parameters.doubtPerPrice * price.getPrice())
                                        && !change.keepsOrder)
                                || change.hasMergeFailure
                                || change.failureRisk < model.parameters.verdictRisk
                                || VerdictAttempt.canBegin(change)))
                || ChangeRisks.needsOwnBuilds(change)
                // A probe cannot decide such a change, and its failure cannot take it out of the queue.
                || (change.isQueued && !intake.canHoldChange(change.getPending()))) {
            return false;
        }
        boolean isRetryDue = change.lastFailureAtMs < model.nowMs - model.toMs(RETRY_INTERVAL);
        if (change.hasMainlineFault) {
            return !change.isQueued && change.testNeed == 1 && isRetryDue;
        } else if (ChangeRisks.isVerified(model, change)
                || (change.isQueued && change.getPending().isFailureDeferred())) {
            return false;
        } else if (change.blame > model.parameters.soloBlame) {
            return change.runningTestCount == 0
                    && change.testNeed > 0.99
                    && (change.blame < MIN_CERTAIN_BLAME || isRetryDue);
        }
        return change.runningTestCount == 0
                || (change.runningTestCount + 1 <= model.parameters.maxProbeCount
                        && change.testNeed * change.weight > secondProbeThreshold);
    }

    private void fundProbe(ModeledChange seed) {
        if (needsProbe(seed)) {
            List<ModeledChange> members = MemberSelector.selectMembers(
                    model,
                    MemberCost.ofProbe(model, price.getPrice()),
                    true,
                    seed,
                    probePool,
                    change -> change.blame <= model.parameters.soloBlame
                            && change.hasMainlineFault == seed.hasMainlineFault
                            && !ChangeRisks.needsIsolatedProbe(seed)
                            && !ChangeRisks.needsIsolatedProbe(change)
                            && ChangeRisks.canShareProbe(change)
                            && needsProbe(change)
                            && jobs.admitsChange(change.getPending(), model.queue));
            proposeBuild(ProbeTree.proposeProbe(model, members, ++probeCount, price.getPrice()));
        }
    }

    private void admitGroup(ModeledChange seed) {
        if (canAdmitNow(seed)) {
            releaseChanges(
                    MemberSelector.selectMembers(
                            model,
                            MemberCost.ofLanding(model, price.getPrice()),
                            false,
                            seed,
                            admissionPool,
                            change -> change.isAdmissible
                                    && change.blame <= model.parameters.mergeBlame
                                    && ChangeRisks.isGroupable(change)
                                    && canAdmitNow(change)
                                    && jobs.admitsChange(change.getPending(), model.queue)),
                    false);
        }
    }

    /** The releases since the latest refresh may have put untested partners ahead of {@code change}. */
    private boolean canAdmitNow(ModeledChange change) {
        if (change.isAdmissible) {
            ChangeRisks.updateConflictRisk(model, change);
            change.isAdmissible = isAdmissible(change);
        }
        return change.isAdmissible && !AcceptanceOrder.overtakesNeighbor(model, change);
    }

    private void releaseChanges(List<ModeledChange> members, boolean isForVerdict) {
        for (ModeledChange member : members) {
            member.isAdmissible = false;
            member.awaitsAdmission = isForVerdict;
        }
        admissions.add(new Admission(members, isForVerdict));
        proposeBuild(new Command.ReleaseChanges(ModeledChange.listIds(members)));
    }
}
