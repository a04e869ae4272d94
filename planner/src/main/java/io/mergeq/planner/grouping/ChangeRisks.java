package io.mergeq.planner.grouping;

import io.mergeq.core.model.BuildResult;
import io.mergeq.core.state.AttributionView;
import io.mergeq.core.state.GroupRules;
import io.mergeq.core.state.PendingChange;
import java.util.Comparator;

/** Derives the risks and the weight of each change from the posteriors, and says what a change needs next. */
final class ChangeRisks {
    /** A change is failed only if it is at least this likely to be unable to land. */
    private static final double MIN_FAILURE_RISK = 0.985;

    /** After this many failed builds in a row, a change gets builds of its own in the queue, whatever its blame. */
    private static final int MAX_FAILURE_COUNT = 8;

    private static final int MAX_SMALL_FARM_FAILURE_COUNT = 2;

    /** A change with this many lost builds in a row may kill its workers. */
    private static final int MAX_LOST_BUILD_COUNT = 2;

    /** The one bound on what the policy tries for a change, because the cause of its setbacks may lie outside the model. */
    private static final int MAX_SETBACK_COUNT = 10;

    private static final double MIN_RISK = 1e-5;
    private static final double MAX_RISK = 0.9999;
    private static final double MAX_VERIFIED_RISK = 0.08;

    /** Age excuses untested conflicts, but no missing probe: in a backlog every change is old, and its defect would refute the groups behind it. */
    private static final double MAX_VERIFIED_DEFECT_RISK = 0.026;

    private static final double MAX_CONFLICT_RISK = 0.5;
    private static final double URGENT_WEIGHT = 1e4;
    private static final double UNTRIED_FIX_WEIGHT = 1e2;
    private static final double LATE_WEIGHT_FACTOR = 30;

    /** In build durations: the {@link ModeledChange#frontTime} from which a change is late. */
    private static final double MAX_FRONT_TIME = 3;

    /** In build durations. */
    private static final double WEIGHING_PERIOD = 0.1;

    private ChangeRisks() {}

    static void updateRisks(ChangeModel model) {
        AttributionView attribution = model.queue.getAttribution();
        for (ModeledChange change : model.getChanges()) {
            if (model.nowMs >= change.nextWeighingAtMs) {
                updateWeight(model, change);
            }
            ModeledChange parent = change.getParent();
            change.isBuildable =
                    (change.isQueued || change.isHeldForVerification()) && (parent == null || parent.isBuildable);
            change.hasMainlineFault = attribution.getMainlineFault() != null
                    && change.lastPassFundedAtMs
                            < attribution.getMainlineFault().sinceMs()
                    && attribution.hasMainlineFaultOn(change.spec.targets());
            change.lacksWorker = model.lacksWorker(change.spec);
            change.defectRisk = change.defectPrior * change.unclearedCount / change.targets.length;
            if (change.isConflictRiskOutdated) {
                updateConflictRisk(model, change);
            }
            double priorRisk = change.defectRisk + change.conflictRisk + change.cancelRisk;
            change.ownRisk = change.hasMergeFailure
                    ? MAX_RISK
                    : Math.max(MIN_RISK, Math.min(MAX_RISK, 1 - (1 - priorRisk) * (1 - change.blame)));
            change.stackRisk = 1 - (1 - change.ownRisk) * (parent == null ? 1 : 1 - parent.stackRisk);
            change.hazard = ModeledChange.toHazard(change.ownRisk);
            change.keepsOrder = AcceptanceOrder.keepsOrder(model, change);
            change.awaitsAdmission = !change.isQueuedForLanding();
        }
    }

    /** Adds {@code elapsed} build durations to the time of the oldest change that could be built and could land. */
    static void advanceFrontTime(ChangeModel model, double elapsed) {
        if (model.queue.getLandingPause() == null && !model.queue.getLedger().isFundingPaused()) {
            model.getChanges().stream()
                    .filter(change -> change.isBuildable && !change.hasMainlineFault && !change.lacksWorker)
                    .min(Comparator.comparing(ModeledChange::getPending, PendingChange.ACCEPTANCE_ORDER))
                    .ifPresent(change -> change.frontTime += elapsed);
        }
    }

    /** The changes of a burst have equal ages, so without this distinction all of their probes would precede the first admission. */
    static boolean isLate(ModeledChange change) {
        return change.frontTime > MAX_FRONT_TIME;
    }

    /** Sums the risks of the untested conflicts with the changes that land before {@code change}, or may do so. */
    static void updateConflictRisk(ChangeModel model, ModeledChange change) {
        change.pairs.removeIf(pair -> pair.isTested || pair.getPartner(change).isRejected());
        double risk = 0;
        for (ChangePair pair : change.pairs) {
            ModeledChange partner = pair.getPartner(change);
            if (change.isQueuedForLanding()
                    ? AcceptanceOrder.landsFirst(partner, change)
                    : partner.isLanded() || !partner.awaitsAdmission) {
                risk += pair.getConflictRisk();
            } else if (!change.isQueued && partner == pair.earlier) {
                risk += pair.getConflictRisk() * model.parameters.heldPartnerShare * (1 - partner.blame);
            }
        }
        change.conflictRisk = Math.min(MAX_CONFLICT_RISK, risk);
        change.isConflictRiskOutdated = false;
    }

    /** Returns the risk that a passed probe would remove. */
    static double getTestRisk(ChangeModel model, ModeledChange change) {
        return change.defectRisk + change.blame + model.parameters.conflictTestShare * change.conflictRisk;
    }

    static boolean isVerified(ChangeModel model, ModeledChange change) {
        return getTestRisk(model, change) < change.verifiedRisk && change.defectRisk < MAX_VERIFIED_DEFECT_RISK;
    }

    /** Returns whether {@code change} is to fail, if it is at least {@code minRisk} likely to be unable to land. */
    static boolean needsVerdict(ModeledChange change, double minRisk) {
        return !change.hasMainlineFault
                && (change.failureRisk > minRisk || change.hasMergeFailure || change.failureCount >= MAX_FAILURE_COUNT);
    }

    /**
     * Returns whether {@code change} has failed so often that its next build must wait until its dependencies are final. Further
     * failures may count for nothing, and would keep the slots from those dependencies. A failure with a refuted
     * assumption says nothing about the next build.
     */
    static boolean awaitsDependencies(PendingChange change, int capacity) {
        int maxFailureCount =
                capacity < VerdictAttempt.MIN_CONCURRENT_CAPACITY ? MAX_SMALL_FARM_FAILURE_COUNT : MAX_FAILURE_COUNT;
        return change.hasDependencies()
                && change.getConclusiveBuilds().stream()
                                .filter(build -> build.getRecord().result() == BuildResult.FAILED
                                        && !build.getRecord().isContradicted())
                                .count()
                        >= maxFailureCount;
    }

    /** Returns whether the model has no need of further failures of {@code change}. Those that the rules count must still match. */
    static boolean isCertainToFail(ModeledChange change) {
        return change.blame > MIN_FAILURE_RISK && change.failureRisk > change.blame / 2;
    }

    /**
     * Returns whether the policy has given up on {@code change}. It then enters the queue, stays there, and gets only builds of its
     * own. The ordinary rules for failed and lost builds count only those, and end it. Setbacks have that effect only on the oldest
     * change, because many unverified changes in the queue would fail each other's builds.
     */
    static boolean needsOwnBuilds(ModeledChange change) {
        return change.lostBuildCount >= MAX_LOST_BUILD_COUNT
                || (change.setbackCount >= MAX_SETBACK_COUNT && change.frontTime > 0 && !change.hasMainlineFault);
    }

    /**
     * Returns whether the next probe of {@code change} must have only its stack. It may be the fix of the mainline, and while that is broken, no
     * failure shows that another change in the probe is defective. Such probes follow 2, 4, 8 and so on failures.
     */
    static boolean needsIsolatedProbe(ModeledChange change) {
        return change.hasMainlineFault
                && change.totalFailureCount > 1
                && Integer.bitCount(change.totalFailureCount) == 1;
    }

    /**
     * Returns the weight of {@code change} as the reason for a probe. On a broken mainline, the oldest changes would repeat theirs in every
     * slot and never leave one to the fix. So there an untried change comes first, and the others take turns.
     */
    static double computeProbeWeight(ChangeModel model, ModeledChange change) {
        if (!change.hasMainlineFault) {
            return change.weight;
        }
        return change.totalFailureCount == 0
                ? change.weight + UNTRIED_FIX_WEIGHT
                : computeAgeWeight(model, model.getElapsed(change.lastFailureAtMs));
    }

    /** Returns whether {@code change} may share a probe. Suspects that always fail together keep equal shares of the blame, so that must end. */
    static boolean canShareProbe(ModeledChange change) {
        return change.isBuildable
                && !needsOwnBuilds(change)
                && !change.hadMergeFailure
                && change.failureCount < MAX_FAILURE_COUNT;
    }

    /** Returns whether {@code change} may share a build that lands it. */
    static boolean isGroupable(ModeledChange change) {
        PendingChange pending = change.getPending();
        return change.attempt == null
                && change.failureCount < MAX_FAILURE_COUNT
                && !change.lacksWorker
                && !needsOwnBuilds(change)
                && GroupRules.isGroupable(pending)
                && pending.getHoldHistory().separableContainers().isEmpty();
    }

    private static double computeAgeWeight(ChangeModel model, double age) {
        return Math.pow((age + 1) / model.getTypicalLatency(), model.parameters.ageExponent);
    }

    private static void updateWeight(ChangeModel model, ModeledChange change) {
        GroupingParameters parameters = model.parameters;
        double age = model.getElapsed(change.waitingSinceMs);
        change.nextWeighingAtMs = model.nowMs + model.toMs(WEIGHING_PERIOD);
        change.weight = computeAgeWeight(model, age) * (isLate(change) ? LATE_WEIGHT_FACTOR : 1)
                + (change.getPending().isUrgent() || change.getPending().isPrioritized() ? URGENT_WEIGHT : 0);
        change.ageFactor = Math.min(
                parameters.maxAgeFactor, 1 + age / Math.max(1, model.getTypicalLatency() * parameters.ageScale));
        change.verifiedRisk = Math.min(
                MAX_VERIFIED_RISK,
                parameters.verifiedRisk * Math.pow(change.ageFactor, parameters.verifiedAgeExponent));
        change.cancelRisk = model.priors.getCancelProbability((double) Math.max(0, model.nowMs - change.acceptedAtMs));
        change.flakeHazard = model.rates.computeFlakeHazard(change);
        change.conflictPrior = model.rates.computeConflictPrior(change);
        change.isConflictRiskOutdated = true;
        change.listNeighbors();
    }
}
