package io.mergeq.planner.baseline;

import io.mergeq.core.command.Command;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.GroupLedger;
import io.mergeq.core.state.GroupRules;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.JobAdmission;
import io.mergeq.planner.Planner;
import io.mergeq.planner.QueueEventDispatcher;
import io.mergeq.planner.QueueObserver;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Plain batching with bisection, as commercial queues do it. When more changes wait than slots are free, consecutive ones share a build
 * that assumes every dependency to land. A failed group is halved until the cause has a build of its own.
 */
public final class BatchPlanner implements Planner {
    /** Larger batches only made the tail worse: see journal/groups-plain-batching.md. */
    private static final int MAX_BATCH_SIZE = 4;

    private final QueueView queue;
    private final QueueEventDispatcher dispatcher = new QueueEventDispatcher(new Observer());
    private final BatchBisection bisection;

    /** The state machine drops a group when it fails. */
    private final Map<BuildId, Build> unfinishedGroups = new HashMap<>();

    private boolean isSlotAwaited;

    /** A change that needs a build, and whether it directly follows the previous such change in the queue. */
    private record Candidate(PendingChange change, boolean isAdjacent) {}

    public BatchPlanner(QueueView queue) {
        this.queue = queue;
        this.bisection = new BatchBisection(queue);
        queue.getLedger().getChargedBuilds().stream()
                .filter(Build::isGroup)
                .forEach(group -> unfinishedGroups.put(group.getId(), group));
    }

    @Override
    public void observeTransition(Transition transition) {
        dispatcher.dispatchEvents(transition);
    }

    @Override
    public void setSlotAwaited(boolean isSlotAwaited) {
        this.isSlotAwaited = isSlotAwaited;
    }

    /** Failures get a round of their own, because each refutes groups and orphans stack children. */
    @Override
    public List<Command> planRound(long nowMs) {
        List<Command> failures = queue.getPendingChanges().stream()
                .filter(BaselineRules::isFailureConfirmed)
                .<Command>map(change -> new Command.FailChange(change.getId(), null))
                .toList();
        return failures.isEmpty() && queue.getLedger().getFreeSlotCount() > 0 ? planFundings() : failures;
    }

    @Override
    public double getLandProbability(PendingChange change) {
        return BaselineRules.LAND_PROBABILITY;
    }

    private List<Command> planFundings() {
        JobAdmission admission = JobAdmission.readQueue(queue, isSlotAwaited);
        int slotCount = Math.min(queue.getLedger().getFreeSlotCount(), admission.getMaxBuildCount());
        int maxSize = Math.min(MAX_BATCH_SIZE, GroupRules.getMaxGroupSize(queue));
        List<Candidate> candidates = listCandidates(admission, (long) slotCount * maxSize);
        List<Command> commands = new ArrayList<>();
        for (int start = 0; start < candidates.size() && commands.size() < slotCount; ) {
            PendingChange first = candidates.get(start).change;
            int size = bisection.findHalf(first) != null
                    ? maxSize
                    : 1 + (candidates.size() - start - 1) / (slotCount - commands.size());
            Set<PendingChange> members = new LinkedHashSet<>(List.of(first));
            while (++start < candidates.size()
                    && members.size() < Math.min(size, maxSize)
                    && canJoinBatch(candidates.get(start), first, members)) {
                members.add(candidates.get(start).change);
            }
            commands.add(
                    members.size() == 1
                            ? new Command.FundBuild(first.getId(), BuildKind.SPECULATIVE, List.of())
                            : new Command.FundGroup(
                                    members.stream().map(PendingChange::getId).toList(),
                                    BuildKind.SPECULATIVE,
                                    List.of(),
                                    List.of()));
        }
        return commands;
    }

    private List<Candidate> listCandidates(JobAdmission admission, long limit) {
        List<Candidate> candidates = new ArrayList<>();
        Map<Build, Boolean> coverage = new HashMap<>();
        boolean isAdjacent = false;
        long lastCoveredRank = Long.MIN_VALUE;
        for (PendingChange change : queue.getPendingChanges()) {
            if (candidates.size() == limit) {
                break;
            }
            for (Build group : change.getGroups()) {
                if (coverage.computeIfAbsent(group, BatchPlanner::coversMembers)) {
                    for (PendingChange member : GroupLedger.listPendingMembers(group)) {
                        lastCoveredRank = Math.max(lastCoveredRank, member.getRank());
                    }
                }
            }
            boolean isCandidate = !bisection.isWaiting(change)
                    && change.getGroups().stream().noneMatch(coverage::get)
                    && BaselineRules.needsBuild(change)
                    && admission.admitsChange(change, queue);
            if (isCandidate) {
                // The group of another policy need not be an interval, and a batch within it could form a cycle with
                // it.
                candidates.add(new Candidate(change, isAdjacent && change.getRank() > lastCoveredRank));
            }
            isAdjacent = isCandidate;
        }
        return candidates;
    }

    /** This policy builds a group only once. */
    private static boolean coversMembers(Build group) {
        return GroupRules.coversMembers(group)
                && GroupLedger.listPendingMembers(group).stream()
                        .allMatch(member -> member.getRequiredPassCount() == 1);
    }

    /** Groups that are intervals of the queue cannot wait for each other. */
    private boolean canJoinBatch(Candidate candidate, PendingChange first, Set<PendingChange> members) {
        return candidate.isAdjacent
                && isBatchable(first)
                && isBatchable(candidate.change)
                && Objects.equals(bisection.findHalf(first), bisection.findHalf(candidate.change))
                && GroupRules.canLandTogether(queue, candidate.change, members);
    }

    /** A change whose own build has failed or was lost needs further such builds for its verdict. */
    private static boolean isBatchable(PendingChange change) {
        return GroupRules.isGroupable(change)
                && change.getRequiredPassCount() == 1
                && change.getLossIncidentCount() == 0
                && change.getConclusiveBuilds().stream().noneMatch(Build::isEligibleForLanding);
    }

    private final class Observer implements QueueObserver {
        @Override
        public void observeArrival(ChangeId id) {}

        @Override
        public void observeDeparture(ChangeId id, @Nullable ChangeOutcome outcome) {
            if (outcome != null && outcome.isLanded()) {
                bisection.recordLanding(id);
            } else {
                bisection.discardFailuresWith(id);
            }
        }

        @Override
        public void observeMove(ChangeId id) {
            bisection.discardFailuresWith(id);
        }

        @Override
        public void observeUpdate(ChangeId id) {}

        @Override
        public void observeFunding(BuildSpec build) {
            Build group = queue.getGroups().findGroup(build.id());
            if (group != null) {
                unfinishedGroups.put(build.id(), group);
            }
        }

        /** A lost group is split too, because one of its members may kill the workers. */
        @Override
        public void observeCompletion(BuildSpec build, BuildReport report) {
            Build group = unfinishedGroups.remove(build.id());
            boolean hasSeparatedMember = report.mergeFailure() != null
                    && build.listMemberIds().contains(report.mergeFailure().change());
            if (group != null
                    && group.isEligibleForLanding()
                    && (report.result() == BuildResult.FAILED || report.result() == BuildResult.LOST)
                    && !hasSeparatedMember) {
                bisection.recordFailure(group);
            }
        }
    }
}
