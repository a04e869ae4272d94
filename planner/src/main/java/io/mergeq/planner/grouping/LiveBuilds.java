package io.mergeq.planner.grouping;

import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.PendingChange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The builds that are unfinished or can land, what they do for each change, and which of them are no longer worth their slots. */
final class LiveBuilds {
    // A change in a tree adds to the hazard of its build from this risk and this blame on.
    private static final double MIN_HAZARDOUS_RISK = 0.15;
    private static final double MIN_HAZARDOUS_BLAME = 0.1;

    /** A probe that no new suspect threatens continues with this much information. */
    private static final double MIN_PROBE_INFORMATION = 0.05;

    private static final double MIN_REMAINING_SHARE = 0.1;
    private static final double MAX_DECIDED_BLAME = 0.01;

    private final ChangeModel model;
    private final Map<BuildId, ModeledBuild> builds = new LinkedHashMap<>();

    LiveBuilds(ChangeModel model) {
        this.model = model;
    }

    Collection<ModeledBuild> getBuilds() {
        return builds.values();
    }

    @Nullable
    ModeledBuild findBuild(BuildId id) {
        return builds.get(id);
    }

    /** Models {@code build} and the undecided changes that it names. Returns null if it has no undecided member. */
    @Nullable
    ModeledBuild addBuild(Build build) {
        List<ModeledChange> members = listChanges(build.getSpec().listMemberIds());
        if (members.isEmpty()) {
            return null;
        }
        ModeledBuild added = new ModeledBuild(
                build,
                members,
                listChanges(build.getSpec().assumesLanded().listIds(model.queue)),
                listChanges(build.getSpec().assumesNotLanded().listIds(model.queue)));
        GroupEstimate estimate = new GroupEstimate(model, members);
        added.work = estimate.getWork();
        added.expectedDuration = estimate.getDuration();
        TargetMarks targets = model.markTargets(members);
        added.baseHazard = added.flakeHazard - targets.computeDefectRisk(members.get(0));
        for (ModeledChange change : added.tree) {
            added.baseHazard += targets.computeDefectRisk(change);
        }
        builds.put(build.getId(), added);
        return added;
    }

    /** Records that a move has put {@code change} ahead of builds that lack it. */
    void observeMove(ModeledChange change) {
        for (ModeledChange neighbor : change.listNeighbors()) {
            for (ModeledBuild build : neighbor.landingBuilds) {
                if (neighbor.rank > change.rank
                        && !List.of(build.tree).contains(change)
                        && !build.omitted.contains(change)) {
                    build.omitted.add(change);
                }
            }
        }
    }

    /** Recomputes the probability and the hazard of each build, and from them the coverage and the tests of each change. */
    void updateBuilds() {
        for (ModeledChange change : model.getChanges()) {
            change.coverage = 0;
            change.runningTestCount = 0;
            change.testNeed = 1;
            change.hasSoloProbe = false;
            change.landingBuilds.clear();
        }
        builds.values().removeIf(build -> build.build.getRecord().state() == BuildState.FINISHED && !build.canLand());
        for (ModeledBuild build : builds.values()) {
            boolean canLand = build.canLand();
            if (canLand || build.isRunning()) {
                updateBuild(build, canLand);
            }
        }
    }

    /** Proposes to stop the builds that are not worth their remaining time, either to land their members or to test them. */
    void stopUselessBuilds(SlotPrice price, boolean hasSpareSlots, List<Command> commands) {
        for (ModeledBuild build : builds.values()) {
            if (build.isRunning()
                    && build.fundedAtMs < model.nowMs
                    && !(hasSpareSlots && build.isProbe && build.members.size() > 1)
                    && !isUseful(build, price)) {
                commands.add(new Command.PreemptBuild(build.id));
            }
        }
    }

    /** Proposes to stop the groups that wait for an absent platform, because most of their members may not need it. */
    void stopBlockedGroups(List<Command> commands) {
        for (ModeledBuild build : builds.values()) {
            if (build.build.isGroup()
                    && model.awaitsAbsentWorker(build)
                    && !model.queue.getLedger().isFundingPaused()) {
                commands.add(new Command.PreemptBuild(build.id));
            }
        }
    }

    /** Removes the final changes from the assumptions of {@code build}, and the omitted ones that are no longer ahead of it. */
    static void resolveAssumptions(ModeledBuild build) {
        long lastRank = build.members.get(build.members.size() - 1).rank;
        build.included.removeIf(change -> !change.isUndecided());
        build.omitted.removeIf(change -> !change.isQueued || change.rank > lastRank);
    }

    private List<ModeledChange> listChanges(List<ChangeId> ids) {
        List<ModeledChange> changes = new ArrayList<>(ids.size());
        for (ChangeId id : ids) {
            ModeledChange change = model.findChange(id);
            PendingChange pending = change == null ? model.queue.findUndecidedChange(id) : null;
            if (pending != null) {
                changes.add(model.getOrAddChange(pending));
            } else if (change != null) {
                changes.add(change);
            }
        }
        return changes;
    }

    private void updateBuild(ModeledBuild build, boolean canLand) {
        resolveAssumptions(build);
        build.probability = canLand ? PathRisks.computeProbability(model, build.included, build.omitted) : 0;
        build.signature = PathRisks.computeSignature(build.members, build.included);
        build.hazard = build.baseHazard;
        build.included.forEach(change -> addSuspectHazard(build, change));
        for (ModeledChange member : build.members) {
            if (build.members.size() > 1 && member.isUndecided()) {
                addSuspectHazard(build, member);
                build.probability *= 1 - member.blame;
            }
        }
        build.hazard = model.getMemberHazard(build.hazard, build.members.size());
        build.minHazard = Math.min(build.minHazard, build.hazard);
        // Only the current groups are known to have no cycle, and the passes of former ones may wait for each other
        // forever.
        double coverage = build.hasPassed() && !build.isOfCurrentGroup() ? 0 : build.probability;
        for (ModeledChange member : build.members) {
            if ((canLand || (build.isFailingGroup() && !build.isProbe)) && member.isUndecided()) {
                member.coverage = Math.max(member.coverage, coverage);
                member.landingBuilds.add(build);
            }
            member.hasSoloProbe |= build.isRunning() && build.isProbe && build.members.size() == 1;
            if (build.isRunning() && !build.failedMembers.contains(member)) {
                member.addRunningTest(build.hazard, model.parameters);
                member.idleSinceMs = model.nowMs;
            }
        }
    }

    private static void addSuspectHazard(ModeledBuild build, ModeledChange change) {
        FailureCluster cluster = change.blamedCluster;
        if (change.stackRisk > MIN_HAZARDOUS_RISK
                && change.blame > MIN_HAZARDOUS_BLAME
                && cluster != null
                && (cluster.target == null || build.testsTarget(cluster.target))) {
            build.hazard += ModeledChange.toHazard(change.topBlame);
        }
    }

    private boolean isUseful(ModeledBuild build, SlotPrice price) {
        GroupingParameters parameters = model.parameters;
        double information = build.computeInformation(model);
        double weight = 0;
        double coverage = 1;
        boolean isDecided = true;
        for (ModeledChange member : build.members) {
            if (!member.isUndecided()) {
                continue;
            } else if (member.attempt != null
                    || member.hasMainlineFault
                    || member.getPending().isFailureDeferred()) {
                return true;
            }
            coverage = Math.min(coverage, member.coverage);
            weight = Math.max(weight, member.group == null ? 0 : member.group.weight);
            isDecided &= member.blame < MAX_DECIDED_BLAME
                    && member.landingBuilds.stream()
                            .anyMatch(other -> other.hasPassed() && other.signature == build.signature);
        }
        double remainingShare = Math.max(MIN_REMAINING_SHARE, build.getRemainingShare(model));
        boolean helpsLanding = build.probability * price.getAlternativeFactor(build.probability, coverage)
                > parameters.cancelShare * remainingShare * price.getRequiredProbability(weight);
        // A probe that was stopped for a suspect that it had from the start would be funded again at once.
        boolean helpsTesting = information * Math.exp(-build.hazard) > parameters.cancelInformation * remainingShare
                || (build.isProbe
                        && build.hazard < build.minHazard + parameters.maxProbeHazardIncrease
                        && information > MIN_PROBE_INFORMATION);
        return !isDecided && (helpsLanding || helpsTesting);
    }
}
