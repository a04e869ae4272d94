package io.mergeq.planner.grouping;

import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.JobStatus;
import io.mergeq.core.model.Priority;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.state.HeapSizes;
import io.mergeq.core.state.JobLedger;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.ModelMemory;
import io.mergeq.planner.prior.FailurePriors;
import io.mergeq.planner.prior.MovingAverage;
import io.mergeq.planner.prior.TestPriors;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The modelled changes and their targets, and the clock and the scales that all parts of the policy share. */
final class ChangeModel {
    /** Two changes that were accepted within this many build durations were probably not tested together by their authors. */
    private static final double CONCURRENCY_WINDOW = 1.35;

    private static final int MAX_PARTNERS_PER_TARGET = 400;
    private static final int MAX_HISTORY_SIZE = 4_000;
    private static final int MAX_PASS_COUNT = 256;

    // The memory of a change and of a target, and what each of its neighbors and pairs adds to both changes.
    private static final int CHANGE_BYTES = 1_024;
    private static final int TARGET_BYTES = 256;
    private static final int NEIGHBOR_BYTES = 12;
    private static final int PAIR_BYTES = 44;

    /** In build durations. */
    private static final double FINAL_RETENTION = 4;

    private static final double ADJUSTMENT_PERIOD = 0.05;

    private static final int LATENCY_WINDOW_CHANGES = 300;
    private static final double USUAL_REFUTED_SHARE = 0.15;

    final QueueView queue;
    final FailurePriors priors;
    final TestPriors tests;
    final OverloadMonitor load;
    final CauseRates rates;
    final GroupDurations durations;
    final GroupSizeLimit sizeLimit = new GroupSizeLimit(this);

    /** The target of the changes that affect every target. */
    final ModeledTarget wildcard = new ModeledTarget(ChangeSpec.ALL_TARGETS);

    /** The share of the groups that do not get a result, because an assumption is refuted. */
    final MovingAverage refutedShare = new MovingAverage(USUAL_REFUTED_SHARE, 20, 200);
    /** The share of the failed builds that name no target. */
    final MovingAverage opaqueShare = new MovingAverage(0, 0.2, 200);

    long nowMs;
    /** The latest time at which the queue was overloaded. A later change is held only to keep the order. */
    long overloadedAtMs;
    /** When the latest build was funded that has failed for a fault of the mainline or an outage. */
    long lastFaultyBuildFundedAtMs = Long.MIN_VALUE;

    /** They follow the learned durations. */
    GroupingParameters parameters;

    private final GroupingParameters baseParameters;
    private final ModelMemory.Account memory;

    /** In order of entry, so a parent precedes its children. */
    private final Map<ChangeId, ModeledChange> changes = new LinkedHashMap<>();

    private final Map<String, ModeledTarget> targets = new HashMap<>(Map.of(wildcard.name, wildcard));

    private List<RequiredJob> jobsWithoutWorker = List.of();

    /** In build durations. */
    private double typicalLatency = 2.2;

    private long addedCount;
    private long undecidedBytes;
    private long finalBytes;
    private long lastMark;
    private long nextPruningAtMs;
    private long nextAdjustmentAtMs;

    ChangeModel(
            QueueView queue,
            GroupingParameters parameters,
            FailurePriors priors,
            OverloadMonitor load,
            ModelMemory.Account memory) {
        this.memory = memory;
        this.load = load;
        this.queue = queue;
        this.parameters = parameters;
        this.baseParameters = parameters;
        this.priors = priors;
        this.tests = priors.getTests();
        this.rates = new CauseRates(parameters);
        this.durations = load.createDurations();
        this.nowMs = queue.getTimeMs();
        this.overloadedAtMs = nowMs;
    }

    /** Updates {@link #parameters}, at most once per {@link #ADJUSTMENT_PERIOD}. */
    void adjustParameters() {
        if (nowMs < nextAdjustmentAtMs) {
            return;
        }
        nextAdjustmentAtMs = nowMs + toMs(ADJUSTMENT_PERIOD);
        parameters = ParameterAdjustments.adjustParameters(
                baseParameters,
                durations.getWorkShare(),
                opaqueShare.getMean(),
                tests.getCompleteShare(),
                load.getCapacity());
        parameters.conflictTestShare *=
                Math.exp(parameters.refutationGain * (refutedShare.getMean() - USUAL_REFUTED_SHARE));
    }

    /** Returns the part of the {@code hazard} of a build that costs one of its members the result. With reports, only its targets count. */
    double getMemberHazard(double hazard, int memberCount) {
        return hazard / (1 + tests.getCompleteShare() * (memberCount - 1));
    }

    void updateWorkers() {
        JobLedger jobs = queue.getLedger().getJobs();
        jobsWithoutWorker = jobs.getRequiredJobs().stream()
                .filter(job -> !jobs.hasWorker(job))
                .toList();
    }

    /** Returns whether a required job of {@code spec} had no worker at the latest {@link #updateWorkers}. */
    boolean lacksWorker(ChangeSpec spec) {
        return !jobsWithoutWorker.isEmpty()
                && !Collections.disjoint(
                        jobsWithoutWorker, queue.getLedger().getJobs().selectJobs(spec.targets()));
    }

    /** Returns whether {@code build} runs, and waits for a job that had no worker at the latest {@link #updateWorkers}. */
    boolean awaitsAbsentWorker(ModeledBuild build) {
        return build.isRunning()
                && jobsWithoutWorker.stream()
                        .anyMatch(job -> build.build.getRecord().jobs().contains(JobStatus.createWaiting(job.name())));
    }

    /** Returns a value that no temporary mark has yet. */
    long createMark() {
        return ++lastMark;
    }

    TargetMarks markTargets(List<ModeledChange> members) {
        TargetMarks marks = new TargetMarks(createMark());
        members.forEach(marks::addTargets);
        return marks;
    }

    /** Returns the undecided changes, each after its stack parent. */
    Collection<ModeledChange> getChanges() {
        return changes.values();
    }

    @Nullable
    ModeledChange findChange(@Nullable ChangeId id) {
        return changes.get(id);
    }

    @Nullable
    ModeledTarget findTarget(String name) {
        return targets.get(name);
    }

    ModeledTarget getOrCreateTarget(String name) {
        return targets.computeIfAbsent(name, ModeledTarget::new);
    }

    /** Returns the greatest number of undecided modelled changes on one target of {@code spec}. */
    int getMaxDepth(ChangeSpec spec) {
        int depth = spec.affectsAllTargets() ? changes.size() : 0;
        for (String name : spec.targets()) {
            ModeledTarget target = targets.get(name);
            depth = Math.max(depth, wildcard.undecidedCount + (target == null ? 0 : target.undecidedCount));
        }
        return depth;
    }

    /** Returns whether the memory suffices for {@code spec}. An empty model takes any change, so progress needs no memory. */
    boolean canAddChange(ChangeSpec spec) {
        return changes.isEmpty() || memory.canCharge(estimateAddedBytes(spec));
    }

    /** Like {@link #canAddChange}, for a change that cannot wait outside the model. */
    boolean canAddUnheldChange(ChangeSpec spec) {
        return changes.isEmpty() || memory.canOverdraw(estimateAddedBytes(spec));
    }

    /** Returns false if not even the smallest change fits. */
    boolean hasFreeMemory() {
        return changes.isEmpty() || memory.canCharge(CHANGE_BYTES);
    }

    private long estimateAddedBytes(ChangeSpec spec) {
        long neighborCount = spec.affectsAllTargets() ? changes.size() : wildcard.undecidedCount;
        long pairCount = MAX_PARTNERS_PER_TARGET;
        for (String name : spec.targets()) {
            ModeledTarget target = targets.get(name);
            if (target != null) {
                neighborCount += target.undecidedCount;
                pairCount += Math.min(MAX_PARTNERS_PER_TARGET, target.history.size());
            }
        }
        return estimateBytes(spec, Math.min(changes.size(), neighborCount), Math.min(addedCount, pairCount));
    }

    /** Converts {@code buildDurations} to milliseconds. */
    long toMs(double buildDurations) {
        return Math.round(buildDurations * durations.getSingleMs());
    }

    /** Returns the time since {@code timeMs}, in build durations. */
    double getElapsed(long timeMs) {
        return Math.max(0, nowMs - timeMs) / durations.getSingleMs();
    }

    /** Returns the recent mean time from acceptance to landing, in build durations. */
    double getTypicalLatency() {
        return typicalLatency;
    }

    boolean areConcurrent(ModeledChange first, ModeledChange second) {
        return Math.abs(first.acceptedAtMs - second.acceptedAtMs) < CONCURRENCY_WINDOW * durations.getSingleMs();
    }

    /** Returns the model of the undecided {@code change}, which it adds with its stack ancestors if necessary. */
    ModeledChange getOrAddChange(PendingChange change) {
        tryAddChange(change, unused -> true);
        return Objects.requireNonNull(changes.get(change.getId()));
    }

    /** Adds the missing stack ancestors of {@code change} and then {@code change}, while {@code hasRoom} holds. Returns whether it is modelled. */
    boolean tryAddChange(PendingChange change, Predicate<PendingChange> hasRoom) {
        Deque<PendingChange> missingChanges = new ArrayDeque<>();
        PendingChange ancestor = change;
        while (ancestor != null && !changes.containsKey(ancestor.getId())) {
            missingChanges.push(ancestor);
            ChangeId parentId = ancestor.getSpec().parent();
            ancestor = parentId == null ? null : queue.findUndecidedChange(parentId);
        }
        for (PendingChange missing : missingChanges) {
            if (!hasRoom.test(missing)) {
                return false;
            }
            addChange(missing);
        }
        return true;
    }

    /** {@code mainlineIndex} is {@link Long#MAX_VALUE} unless the change has landed. */
    void removeChange(ModeledChange change, long mainlineIndex) {
        changes.remove(change.spec.id());
        memory.releaseBytes(change.chargedBytes);
        undecidedBytes -= change.chargedBytes;
        // Admission no longer counts its targets, which the histories retain.
        change.chargedBytes = CHANGE_BYTES + HeapSizes.estimateBytes(change.spec);
        change.mainlineIndex = mainlineIndex;
        change.markFinal(nowMs);
        for (ModeledTarget target : change.targets) {
            target.undecidedCount--;
            change.chargedBytes += target.history.size() == 1 ? TARGET_BYTES : 0;
        }
        setFinalBytes(finalBytes + change.chargedBytes);
        if (change.isLanded()) {
            typicalLatency +=
                    (Math.max(1, getElapsed(change.waitingSinceMs)) - typicalLatency) / LATENCY_WINDOW_CHANGES;
        }
    }

    /**
     * Forgets, about once per build duration, the final changes and the passes that can explain no further failure. It forgets all final
     * changes when they take more memory than the undecided ones and than remains free.
     */
    void pruneHistory() {
        boolean lacksMemory = finalBytes > undecidedBytes && !memory.canCharge(finalBytes);
        if (nowMs < nextPruningAtMs && !lacksMemory) {
            return;
        }
        nextPruningAtMs = nowMs + toMs(1);
        if (lacksMemory) {
            for (ModeledTarget target : targets.values()) {
                target.history.removeIf(change -> !change.isUndecided());
                target.passes.removeIf(pass -> Stream.of(pass.tree).noneMatch(ModeledChange::isUndecided));
            }
        }
        targets.values().removeIf(target -> pruneTarget(target) && target != wildcard);
        long mark = createMark();
        long retainedBytes = 0;
        for (ModeledTarget target : targets.values()) {
            for (ModeledChange change : target.history) {
                retainedBytes += change.isUndecided() || change.visitMark == mark ? 0 : change.chargedBytes;
                change.visitMark = mark;
            }
        }
        setFinalBytes(retainedBytes);
    }

    private void setFinalBytes(long byteCount) {
        memory.chargeBytes(byteCount - finalBytes);
        finalBytes = byteCount;
    }

    /** Returns whether nothing remains. */
    private boolean pruneTarget(ModeledTarget target) {
        long oldestAtMs = nowMs;
        for (ModeledChange change : target == wildcard ? getChanges() : target.history) {
            oldestAtMs = change.isUndecided() ? Math.min(oldestAtMs, change.acceptedAtMs) : oldestAtMs;
        }
        long minAcceptedAtMs = target.history.size() > MAX_HISTORY_SIZE ? nowMs : oldestAtMs - toMs(CONCURRENCY_WINDOW);
        long minResolvedAtMs = nowMs - toMs(FINAL_RETENTION);
        target.history.removeIf(change -> !change.isUndecided()
                && change.acceptedAtMs < minAcceptedAtMs
                && change.resolvedAtMs < minResolvedAtMs);
        target.passes.removeIf(pass -> pass.fundedAtMs < Math.min(minAcceptedAtMs, minResolvedAtMs));
        target.passes
                .subList(0, Math.max(0, target.passes.size() - MAX_PASS_COUNT))
                .clear();
        return target.history.isEmpty() && target.cluster == null;
    }

    private void addChange(PendingChange pending) {
        ChangeSpec spec = pending.getSpec();
        ModeledTarget[] ownTargets =
                spec.targets().stream().map(this::getOrCreateTarget).toArray(ModeledTarget[]::new);
        ModeledChange change = new ModeledChange(pending, addedCount++, ownTargets, changes.get(spec.parent()));
        if (spec.priority() == Priority.LOW) {
            change.waitingSinceMs = nowMs;
        }
        long mark = createMark();
        if (spec.affectsAllTargets()) {
            linkChanges(change, new ArrayList<>(getChanges()), wildcard, mark);
        } else {
            // The rotation spreads the targets that stand for the pairs.
            for (int index = 0; index < ownTargets.length; index++) {
                ModeledTarget target = ownTargets[(int) ((index + change.ordinal) % ownTargets.length)];
                linkChanges(change, target.history, target, mark);
            }
            linkChanges(change, wildcard.history, ownTargets[0], mark);
        }
        for (ModeledTarget target : ownTargets) {
            target.history.add(change);
            target.undecidedCount++;
        }
        change.chargedBytes = estimateBytes(spec, change.neighbors.size(), change.pairs.size());
        memory.chargeBytes(change.chargedBytes);
        undecidedBytes += change.chargedBytes;
        change.initialPartnerCount = change.pairs.size();
        change.defectPrior = priors.getDefectProbability(spec);
        change.flakeHazard = rates.computeFlakeHazard(change);
        change.conflictPrior = rates.computeConflictPrior(change);
        change.idleSinceMs = nowMs;
        change.enteredAtMs = nowMs;
        rates.addChange();
        changes.put(spec.id(), change);
    }

    private static long estimateBytes(ChangeSpec spec, long neighborCount, long pairCount) {
        long targetBytes = 2L * HeapSizes.REFERENCE_BYTES + (neighborCount == 0 ? 0 : HeapSizes.PROBED_TARGET_BYTES);
        return CHANGE_BYTES
                + targetBytes * spec.targets().size()
                + NEIGHBOR_BYTES * neighborCount
                + PAIR_BYTES * pairCount;
    }

    /** Adds the neighbors and the partners of {@code change} among {@code earlierChanges}, which share {@code target} with it. */
    private void linkChanges(
            ModeledChange change, List<ModeledChange> earlierChanges, ModeledTarget target, long mark) {
        for (int index = earlierChanges.size() - 1; index >= 0; index--) {
            ModeledChange other = earlierChanges.get(index);
            if (other.visitMark == mark) {
                continue;
            }
            other.visitMark = mark;
            if (other.isUndecided()) {
                change.neighbors.add(other);
                other.neighbors.add(change);
            }
            if (earlierChanges.size() - index <= MAX_PARTNERS_PER_TARGET
                    && !other.isRejected()
                    && areConcurrent(change, other)) {
                ChangePair pair = new ChangePair(other, change, target == wildcard ? other.targets[0] : target);
                change.pairs.add(pair);
                if (other.isUndecided()) {
                    other.pairs.add(pair);
                }
            }
        }
    }
}
