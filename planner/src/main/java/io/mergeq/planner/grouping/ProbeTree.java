package io.mergeq.planner.grouping;

import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildKind;
import io.mergeq.planner.grouping.FailureCause.Kind;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Chooses what a probe includes: the ancestors of its members, and as many of their possible conflicts as its hazard allows. */
final class ProbeTree {
    private static final double MIN_HAZARD = 1e-4;

    /** The share of a suspect's hazard that counts in a probe which does not build its target. */
    private static final double UNTESTED_BLAME_SHARE = 0.3;

    /** A member with more blame has the partners of its possible causes included first. */
    private static final double MIN_PAIRED_BLAME = 0.005;

    private static final double LIKELIEST_PARTNER_FACTOR = 1e-4;
    private static final double CAUSE_PARTNER_FACTOR = 0.02;

    // A second suspect of the same failure would leave the result ambiguous, so it is seldom included.
    private static final double MIN_RIVALED_BLAME = 0.2;
    private static final double MIN_RIVAL_SHARE = 0.03;
    private static final double RIVAL_INCLUSION_RATE = 0.2;

    private record Option(ModeledChange change, double rank) {}

    private final ChangeModel model;
    private final List<ModeledChange> members;
    private final long probeNumber;
    private final TargetMarks targets;
    private final long mark;
    /** How many times more hazard the probe can have, because it reports the targets that pass. */
    private final double reportFactor;

    private final List<Option> options = new ArrayList<>();
    private final List<ModeledChange> included = new ArrayList<>();

    private ProbeTree(ChangeModel model, List<ModeledChange> members, long probeNumber) {
        this.model = model;
        this.members = members;
        this.probeNumber = probeNumber;
        this.targets = model.markTargets(members);
        this.mark = model.createMark();
        this.reportFactor = 1 / model.getMemberHazard(1, members.size());
    }

    /** Returns the command for a probe of {@code members}, and counts it as a running test of each. The first member is its reason. */
    static Command proposeProbe(ChangeModel model, List<ModeledChange> members, long probeNumber, double price) {
        ProbeTree tree = new ProbeTree(model, members, probeNumber);
        tree.collectOptions();
        if (!ChangeRisks.needsIsolatedProbe(members.get(0))) {
            tree.includeOptions(price);
        }
        double hazard = -tree.targets.computeDefectRisk(members.get(0));
        for (ModeledChange change : tree.included) {
            hazard += tree.targets.computeDefectRisk(change);
        }
        for (ModeledChange member : members) {
            hazard += member.flakeHazard + tree.targets.computeDefectRisk(member);
        }
        for (ModeledChange member : members) {
            if (member.runningTestCount == 0) {
                member.probeMates.clear();
            }
            member.probeMates.addAll(members);
            member.addRunningTest(model.getMemberHazard(hazard, members.size()), model.parameters);

            member.hasSoloProbe |= members.size() == 1;
        }
        return new Command.FundGroup(
                ModeledChange.listIds(members), BuildKind.PROBE, List.of(), ModeledChange.listIds(tree.included));
    }

    private void collectOptions() {
        for (ModeledChange member : members) {
            member.treeMark = mark;
            member.visitMark = mark;
            member.memberMark = mark;
        }
        for (ModeledChange member : members) {
            ModeledChange parent = member.getParent();
            if (parent != null) {
                includeStack(parent);
            }
            if (member.blame > MIN_PAIRED_BLAME && member.blamedCluster != null) {
                member.blamedCluster.causes.forEach(cause -> addPartnerOfCause(member, cause));
            }
            for (ChangePair pair : member.pairs) {
                if (!pair.isTested && (member == pair.later || !pair.later.awaitsAdmission)) {
                    addOption(member, pair.getPartner(member), 1);
                }
            }
        }
        for (ModeledChange member : members) {
            for (ModeledChange other : member.neighbors) {
                if (other.isQueued
                        && other.visitMark != mark
                        && (other.ordinal < member.ordinal || model.areConcurrent(member, other))
                        && ChangeRisks.isVerified(model, other)) {
                    addOption(member, other, model.parameters.probeNeighborFactor);
                }
            }
        }
    }

    private void addPartnerOfCause(ModeledChange member, FailureCause cause) {
        if (cause.hasPartner()
                && (cause.change == member || (cause.kind == Kind.CONFLICT && cause.partner == member))) {
            ModeledChange other = cause.change == member ? cause.partner : cause.change;
            addOption(member, other, other == member.blamedPartner ? LIKELIEST_PARTNER_FACTOR : CAUSE_PARTNER_FACTOR);
        }
    }

    private void addOption(ModeledChange member, ModeledChange other, double factor) {
        // A failure with a later change could not show that the member may be overtaken.
        boolean isExcluded = member.hadMergeFailure || (member.keepsOrder && member.precedes(other));
        if (other.visitMark != mark && other.isUndecided() && (other.isQueued || !isExcluded)) {
            other.visitMark = mark;
            ModeledChange later = other.ordinal > member.ordinal ? other : member;
            double jitter = 0.5 + drawFraction(other, 0);
            options.add(new Option(other, computeHazard(other) * jitter * factor * (1 + later.initialPartnerCount)));
        }
    }

    private void includeOptions(double price) {
        GroupingParameters parameters = model.parameters;
        ModeledChange seed = members.get(0);
        double allowance = parameters.probeHazard
                * reportFactor
                * Math.pow(price, parameters.probeHazardExponent)
                / Math.pow(
                        members.stream()
                                .mapToDouble(member -> member.ageFactor)
                                .max()
                                .orElseThrow(),
                        parameters.probeHazardAgeExponent);
        if (AcceptanceOrder.needsMinimalProbe(seed)) {
            options.removeIf(option -> option.change != seed.blamedPartner || seed.failureRisk > seed.blame / 2);
        }
        options.sort(Comparator.comparingDouble(Option::rank));
        for (Option option : options) {
            ModeledChange change = option.change;
            boolean isRival = seed.blame > MIN_RIVALED_BLAME
                    && change.blamedCluster == seed.blamedCluster
                    && change.blame > MIN_RIVAL_SHARE * (1 - seed.blame);
            double hazard = computeHazard(change);
            hazard += hazard < allowance ? parameters.pairHazardShare * computePairHazard(change) : 0;
            if (hazard < allowance && (!isRival || drawFraction(change, 1) < RIVAL_INCLUSION_RATE)) {
                allowance -= hazard;
                includeStack(change);
            }
        }
    }

    /** Returns what {@code top} and its missing ancestors add to the hazard of the probe, or infinity if it must not have one of them. */
    private double computeHazard(ModeledChange top) {
        GroupingParameters parameters = model.parameters;
        double hazard = MIN_HAZARD;
        for (ModeledChange change = top; change != null && change.treeMark != mark; change = change.getParent()) {
            if (!ChangeRisks.canShareProbe(change) || change.attempt != null) {
                return Double.POSITIVE_INFINITY;
            }
            hazard += targets.computeDefectRisk(change)
                    + (change.blame == 0
                            ? 0
                            : (targets.testsBlame(change) ? 1 : UNTESTED_BLAME_SHARE)
                                    * ModeledChange.toHazard(change.blame))

                    // These refute the whole probe, whatever it reports.
                    + reportFactor * parameters.probeCancelShare * change.cancelRisk
                    + (reportFactor - 1) * ModeledChange.toHazard(change.failureRisk);
        }
        return hazard;
    }

    /** Returns the risk that {@code change} conflicts with the mainline or with an included change, which says nothing about the members. */
    private double computePairHazard(ModeledChange change) {
        double hazard = 0;
        for (ChangePair pair : change.pairs) {
            ModeledChange partner = pair.getPartner(change);
            if (((partner.treeMark == mark && partner.memberMark != mark) || partner.isLanded())
                    && targets.containsTarget(pair.target)) {
                hazard += pair.getConflictRisk();
            }
        }
        return hazard;
    }

    private void includeStack(ModeledChange top) {
        for (ModeledChange change = top; change != null && change.treeMark != mark; change = change.getParent()) {
            change.treeMark = mark;
            included.add(change);
        }
    }

    /** Returns a pseudo-random number below 1 that differs between probes, so that equal states give equal plans. */
    private double drawFraction(ModeledChange change, int purpose) {
        return (HashCommon.murmurHash3(change.getHash() + 2 * probeNumber + purpose) >>> 11) * 0x1p-53;
    }
}
